//! The queues of `weir work`, and how they follow tasks, steps and members.
//!
//! An attempt's outputs commit all or none. Its node has two copies of each sealed, and logs them here
//! with its success. It then commits them. If it is lost first, the entry that retires it puts them in
//! the roster, and each shard commits them in the entry in which it would have failed them.
//! Until they have all committed, the success is provisional, and frees nothing.

mod claims;
mod dispatch;
mod given_up;
mod invariants;
mod load;
mod moving;
mod queue;
mod side_inputs;
mod successes;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::claims::Slot;
pub use self::moving::Mover;
use self::queue::{Queue, Stage, Worker};
use super::Root;
use crate::{
    Answer, Attempt, AttemptEnd, Condition, Ending, Launch, Level, Member, Name, NodeId, Orders,
    Outcome, QueueOp, QueueQuery, Refusal, Report, RootOp, Scouting, Sighting, Slowness,
    StepReport, StepState, TaskId, Unattended, Verdict, WorkerId,
};
use weir_proto::change::Change;
use weir_proto::output::Output;

/// How many of the matches that were given up a worker is told of.
const CAUSES_TOLD: usize = 20;
/// Beyond this many of a worked step's other tasks, the next are taken for attempts.
const MOST_OTHER_TASKS: usize = 1 << 14;
/// About what a match takes in memory, before and after its success.
const OPEN_BYTES: usize = 320;
const DONE_BYTES: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Queues(BTreeMap<Arc<str>, Queue>);

/// What a request means for the queues, if it is not refused.
pub(super) enum Event {
    Starts(Arc<str>, u64, TaskId, bool),
    StartsUnnamed(Arc<str>, u64),
    /// A task that no worker has started is an attempt of this match.
    StartsByHand(ByHand),
    /// The provisional success of this match has been taken back, for this cause.
    TakenBack(ByHand, String),
    Ends(TaskId, Result<(), String>, AttemptEnd),
    Reset(Vec<Arc<str>>),
    Other,
}

pub(super) struct ByHand {
    step: Arc<str>,
    key: u64,
    path: Name,
    task: TaskId,
    is_repeat: bool,
}

impl Queues {
    pub fn heap_bytes(&self) -> usize {
        let versions = |it: &Queue| {
            2 * it.done.len()
                + it.own.len()
                + it.remembered.done_before.len()
                + it.remembered.unopened.len()
                + it.remembered.unreported.len()
                + it.remembered.originals.len()
                + it.remembered.other_tasks.len()
                + 12 * it.remembered.side_inputs.len()
        };
        let bytes = |it: &Queue| it.open.len() * OPEN_BYTES + versions(it) * DONE_BYTES;
        self.0.values().map(bytes).sum()
    }

    /// Comes after a snapshot is read.
    pub fn derive(&mut self) {
        for queue in self.0.values_mut() {
            Vec::from_iter(queue.workers.keys().copied())
                .into_iter()
                .for_each(|it| queue.recount(it));
        }
    }

    pub fn is_working(&self, step: &str) -> bool {
        self.0.get(step).is_some_and(Queue::is_in_use)
    }

    pub fn has_side_inputs(&self, step: &str) -> bool {
        self.0.get(step).is_some_and(|it| !it.remembered.side_inputs.is_empty())
    }

    /// Comes before each entry is applied.
    pub fn speak(&mut self, level: Level) {
        self.0.values_mut().for_each(|queue| queue.is_settled = level >= Level::SETTLED);
    }

    /// See [`Started::each`](crate::Started::each).
    pub fn pattern_of(&self, step: &str, launch: &Launch) -> Option<Arc<str>> {
        let queue = self.0.get(step).filter(|it| it.is_settled && it.is_in_use())?;
        let id = launch.id.as_ref().filter(|_| launch.claim.is_none())?;
        queue.matches(id).then(|| queue.each.clone())
    }

    fn note_other_task(&mut self, step: &str, key: u64) {
        if let Some(queue) = self.0.get_mut(step).filter(|it| it.is_settled && !it.each.is_empty())
            && queue.remembered.other_tasks.len() < MOST_OTHER_TASKS
        {
            queue.remembered.other_tasks.insert(key);
        }
    }

    fn claim_by_hand(&mut self, by_hand: ByHand, number: u64) -> Option<&mut Queue> {
        let ByHand { step, key, path, task, is_repeat } = by_hand;
        let queue = self.0.get_mut(&step)?;
        queue.claim_by_hand(key, path, is_repeat);
        queue.claims.start(key, task, number);
        Some(queue)
    }

    fn of_task(&mut self, task: TaskId) -> Option<(&mut Queue, u64)> {
        self.0.values_mut().find_map(|queue| queue.key_of(task).map(|key| (queue, key)))
    }
}

impl Root {
    /// What the matches that have not succeeded take of its memory.
    pub fn backlog_bytes(&self) -> usize {
        self.queues.0.values().map(|it| it.open.len() * OPEN_BYTES).sum()
    }

    /// Refuses a start under a claim that is void, or a success that may not stand. Says what `op` means for the queues.
    pub(super) fn admit(&self, op: &mut RootOp) -> Result<Event, Refusal> {
        Ok(match op {
            RootOp::StartTask { task, step, launch: Some(launch) } if launch.id.is_some() => {
                self.check_claim(step, launch, *task)?;
                let (step, key, task) = (step.clone(), launch.key, *task);
                match self.queues.pattern_of(&step, launch).and(launch.id.clone()) {
                    Some(path) => {
                        let is_repeat = self.steps.has_success(&step, launch);
                        Event::StartsByHand(ByHand { step, key, path, task, is_repeat })
                    }
                    None => Event::Starts(step, key, task, launch.claim.is_some()),
                }
            }
            RootOp::Settle { task, succeeded: true, ending }
                if !ending.read.is_empty() && self.roster.level >= Level::SETTLED =>
            {
                self.steps.check_not_replaced(*task).map(|()| Event::Other)?
            }
            RootOp::Settle { task, succeeded: false, ending } => {
                let done = self.done_for_now(*task);
                done.map_or(Event::Other, |done| Event::TakenBack(done, ending.cause.clone()))
            }
            RootOp::EndTask { task, succeeded, ending } => {
                let pipeline = &self.roster.rules.pipeline;
                if ending.caveats.may_be_overtaken && self.steps.may_count_twice(*task, pipeline) {
                    return Err(Refusal::Changed);
                }
                let result = if *succeeded { Ok(()) } else { Err(ending.cause.clone()) };
                let mut end = ending.attempt.clone();
                if let Some(end) = &mut end
                    && let Some(queue) =
                        self.queues.0.values().find(|it| it.key_of(*task).is_some())
                {
                    end.opened = end.opened.map(|it| queue.original(it));
                }
                if result.is_ok() && end.is_some() && !self.may_succeed(*task, end.as_deref()) {
                    return Err(Refusal::Invalid(
                        "worked on a match that another task has taken".into(),
                    ));
                }
                Event::Ends(*task, result, end.map(|end| *end).unwrap_or_default())
            }
            RootOp::StartTask { step, launch: Some(launch), .. } => {
                Event::StartsUnnamed(step.clone(), launch.key)
            }
            RootOp::Oust { task, .. } if let Some(cause) = self.roster.fenced.get(task) => {
                Event::Ends(*task, Err(format!("it {cause}")), AttemptEnd::default())
            }
            RootOp::Reset { steps } => Event::Reset(steps.clone()),
            _ => Event::Other,
        })
    }

    /// See [`RootOp::Move`]. The task runs on until its node answers, or the next attempt ousts it.
    pub(super) fn move_attempt(&mut self, task: TaskId, cause: &str) -> Result<(), Refusal> {
        let is_free = self.steps.is_running(task) && !self.roster.fenced.contains_key(&task);
        let (queue, key) = self.queues.of_task(task).filter(|_| is_free).ok_or(Refusal::Changed)?;
        queue.move_away(key, task, format!("it {cause}"))
    }

    /// A silent node's claims that have not started go back.
    pub(super) fn set_slow(&mut self, node: NodeId, cause: Option<Slowness>, output: &mut Output) {
        if self.roster.slow.get(&node) == cause.as_ref() {
            return;
        }
        for queue in self.queues.0.values_mut().filter(|_| cause == Some(Slowness::Silent)) {
            queue.recall(|worker| worker.is_some_and(|it| it.0.node.node() == node));
        }
        self.change(Change::Slow(node, cause), output);
    }

    /// See [`RootOp::Anchor`].
    pub(super) fn anchor(&mut self, number: u64) -> Result<(), Refusal> {
        let task = self.steps.running_as(number).filter(|it| !self.roster.fenced.contains_key(it));
        let task = task.ok_or(Refusal::Fenced)?;
        let claim = self.queues.0.values_mut().find_map(|queue| queue.claim_of(task));
        claim.into_iter().for_each(|claim| claim.is_anchored = true);
        Ok(())
    }

    /// The match that counts as done for the provisional success of `task`.
    fn done_for_now(&self, task: TaskId) -> Option<ByHand> {
        let (step, launch) = self.steps.pledged(task)?;
        let (queue, key) = (self.queues.0.get(step)?, launch.key);
        let (step, path) = (step.clone(), launch.id.clone()?);
        let is_done = queue.is_settled && queue.done.contains_key(&key);
        is_done.then_some(ByHand { step, key, path, task, is_repeat: true })
    }

    fn take_back(&mut self, done: ByHand, cause: String, version: u64) {
        let (key, attempts) = (done.key, self.roster.rules.pipeline.attempts(&done.step));
        if let Some(queue) = self.queues.claim_by_hand(done, version) {
            queue.fail(key, cause, AttemptEnd::default(), attempts);
        }
    }

    fn check_claim(&self, step: &str, launch: &Launch, task: TaskId) -> Result<(), Refusal> {
        let claimed = self.queues.0.get(step).and_then(|queue| queue.claims.get(&launch.key));
        let problem = match (&launch.claim, claimed) {
            (Some(claim), Some(it))
                if it.number == claim.number
                    && it.task.is_none()
                    && it.worker.is_some_and(|worker| worker.0.node == task.node) =>
            {
                return Ok(());
            }
            (Some(_), _) => "its claim has been taken back",
            (None, Some(it)) if it.sealed.is_some() => {
                "`weir work` is committing the outputs of this very task"
            }
            (None, _) => return Ok(()),
        };
        Err(Refusal::Invalid(problem.into()))
    }

    /// Not if another task has taken its claim over, or what it has read has had a success.
    fn may_succeed(&self, task: TaskId, end: Option<&AttemptEnd>) -> bool {
        let opened = end.and_then(|end| end.opened.as_ref());
        // A task with ranks seals its outputs though it has no match.
        let is_of_no_match = opened.is_none()
            && self.families.contains_key(&task)
            && self.steps.launch_of(task).is_some_and(|(.., launch)| launch.claim.is_none());
        is_of_no_match
            || self.queues.0.values().any(|queue| {
                let key = queue.key_of(task);
                key.is_some_and(|key| opened.is_none() || queue.done.get(&key) != opened)
            })
    }

    pub(super) fn holds_claim(&self, task: TaskId) -> bool {
        self.queues.0.values().any(|queue| queue.key_of(task).is_some())
    }

    /// Comes after every request that has taken effect.
    pub(super) fn follow_event(&mut self, event: Event, output: &mut Output) {
        let pipeline = self.roster.rules.pipeline.clone();
        match event {
            Event::StartsUnnamed(step, key) => self.queues.note_other_task(&step, key),
            Event::Starts(step, key, task, has_claim) => {
                if !has_claim {
                    self.queues.note_other_task(&step, key);
                }
                if let Some(queue) = self.queues.0.get_mut(&step) {
                    if !has_claim {
                        queue.claim(key, None, Slot::Held);
                    } else {
                        queue.remembered.other_tasks.remove(&key);
                    }
                    queue.claims.start(key, task, output.version);
                }
            }
            Event::StartsByHand(by_hand) => _ = self.queues.claim_by_hand(by_hand, output.version),
            Event::TakenBack(done, cause) => self.take_back(done, cause, output.version),
            Event::Ends(task, result, end) => match (self.queues.of_task(task), result) {
                (Some((queue, key)), Ok(())) => {
                    let others =
                        end.other_matches().iter().map(|it| crate::task_key(&queue.step, it));
                    queue.remembered.unreported.extend(others.filter(|other| {
                        !queue.open.contains_key(other)
                            && !queue.done.contains_key(other)
                            && !self.steps.id_has_success(&queue.step, *other)
                    }));
                    queue.succeed(key, end, self.families.contains_key(&task))
                }
                (Some((queue, key)), Err(cause)) => {
                    let is_freed = end.freed.is_some();
                    queue.fail(key, cause, end, pipeline.attempts(&queue.step));
                    if is_freed && queue.open.get(&key).is_none_or(|it| !it.was_tried) {
                        self.steps.excuse(&queue.step, key);
                    }
                }
                (None, _) => {}
            },
            Event::Reset(steps) => {
                let queues = self.queues.0.values_mut();
                queues
                    .filter(|it| steps.is_empty() || steps.contains(&it.step))
                    .for_each(Queue::reset);
            }
            Event::Other => {}
        }
        self.follow_families(output);
        // The end of one step may end the next, whatever the order of their names.
        while self.advance_queues(output) {}
    }

    /// True if a step's state has changed.
    fn advance_queues(&mut self, output: &mut Output) -> bool {
        let mut has_changed = false;
        for step in Vec::from_iter(self.queues.0.keys().cloned()) {
            let is_finished = self.steps.finished(&step).is_some();
            let (Some(queue), roster) = (self.queues.0.get_mut(&step), &self.roster) else {
                continue;
            };
            let mut states = queue.sources.iter().map(|source| roster.step(source));
            queue.follow(
                !queue.sources.is_empty() && states.all(StepState::has_ended),
                &roster.slow,
            );
            if is_finished {
                queue.recall(|_| true);
            }
            queue.dispatch(!is_finished, &roster.slow);
            let (before, is_worked) = (roster.step(&step), queue.is_in_use());
            if roster.worked.contains(&step) != is_worked {
                self.change(Change::Worked(step.clone(), is_worked), output);
            }
            self.publish_step(step.clone(), output);
            has_changed |= self.roster.step(&step) != before;
            let has_ended = self.has_verdict(&step);
            if let Some(queue) = self.queues.0.get_mut(&step)
                && std::mem::replace(&mut queue.has_ended, has_ended) != has_ended
            {
                Vec::from_iter(queue.workers.keys().copied())
                    .into_iter()
                    .for_each(|it| queue.tell(Some(it)));
            }
        }
        has_changed
    }

    /// The state of any step.
    pub(super) fn step_state(&self, step: &str) -> StepState {
        let counted = self.steps.state(step, &self.roster.rules.pipeline);
        let Some(queue) = self.queues.0.get(step).filter(|it| it.is_in_use()) else {
            return counted;
        };
        let is_counted_out = queue.sources.is_empty() && counted.has_ended();
        let has_awaited =
            || queue.spent > 0 && (!queue.is_settled || queue.spent > self.steps.written_off(step));
        if self.steps.finished(step).is_some() {
            counted
        } else if queue.is_idle()
            && !self.steps.has_running(step)
            && (queue.is_closed || is_counted_out)
        {
            let is_whole = queue.open.is_empty()
                && self.failed_source(queue).is_none()
                && !(is_counted_out && counted == StepState::Failed);
            if is_whole { StepState::Succeeded } else { StepState::Failed }
        } else if has_awaited() || queue.workers.is_empty() && counted == StepState::Troubled {
            StepState::Troubled
        } else {
            StepState::Open
        }
    }

    /// A step that has had only workers has a report too.
    pub(super) fn report_queues(&self, reports: &mut BTreeMap<Arc<str>, StepReport>) {
        for (step, queue) in self.queues.0.iter().filter(|(_, queue)| queue.is_in_use()) {
            let report = reports.entry(step.clone()).or_default();
            report.state = self.step_state(step);
            report.workers = Some(queue.workers.len() as u64);
        }
    }

    fn failed_source<'q>(&self, queue: &'q Queue) -> Option<&'q Arc<str>> {
        queue.sources.iter().find(|source| self.roster.step(source) == StepState::Failed)
    }

    /// A worker that comes after the end looks for new matches before it goes.
    fn has_verdict(&self, step: &str) -> bool {
        self.queues.0.get(step).is_some_and(|it| it.is_surveyed && it.claims.is_empty())
            && self.roster.step(step).has_ended()
    }

    /// Comes before the change that retires `member`'s earlier incarnations.
    pub(super) fn lose_workers(&mut self, member: &Member, output: &mut Output) {
        let (node, floor) = (member.incarnation.node(), member.floor());
        let is_lost = |task: TaskId| task.node.node() == node && task.node < floor;
        let cause = format!("its node {} was lost", member.host.name);
        let mut orphans = Vec::new();
        for queue in self.queues.0.values_mut() {
            let workers = queue.workers.keys().copied().filter(|worker| is_lost(worker.0));
            Vec::from_iter(workers).into_iter().for_each(|worker| queue.leave(worker));
            let started = queue.claims.iter().filter_map(|(&key, it)| Some((key, it.task?.0)));
            for (key, task) in Vec::from_iter(started.filter(|&(_, task)| is_lost(task))) {
                match queue.claims[&key].sealed.clone() {
                    Some(sealed) => {
                        orphans.push(Change::Sealed(task, sealed));
                        queue.tell(queue.scout);
                    }
                    None => {
                        let attempts = self.roster.rules.pipeline.attempts(&queue.step);
                        queue.fail(key, cause.clone(), AttemptEnd::default(), attempts);
                    }
                }
            }
        }
        let pledged = self.steps.unsealed_pledges().filter(|&&task| is_lost(task));
        for done in Vec::from_iter(pledged.filter_map(|&task| self.done_for_now(task))) {
            self.take_back(done, cause.clone(), output.version);
        }
        orphans.into_iter().for_each(|change| self.change(change, output));
    }

    pub(super) fn apply_queue(
        &mut self,
        step: Arc<str>,
        op: QueueOp,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if let QueueOp::Join { worker, each, slots, sources } = op {
            return self.add_worker(step, worker, each, slots, sources, output.version);
        }
        if let QueueOp::Remember(..) = op {
            self.queues.0.entry(step.clone()).or_default().step = step.clone();
        }
        let queue = self.queues.0.get_mut(&step).ok_or(Refusal::NotFound)?;
        let see_all = |queue: &mut Queue, all: Vec<Sighting>, see: fn(&mut Queue, Sighting)| {
            for mut seen in all {
                seen.version = queue.original(seen.version);
                queue.adopt(&seen, |key| self.steps.id_has_success(&step, key));
                see(queue, seen);
            }
        };
        match op {
            QueueOp::Join { .. } => {}
            QueueOp::Leave(worker) => queue.leave(worker),
            QueueOp::Return(worker, number) => {
                if queue.claims.values().any(|it| it.number == number && it.task.is_none()) {
                    queue.leave(worker);
                }
            }
            QueueOp::Stalled(worker, attempts) => {
                for key in Vec::from_iter(queue.claims.of_worker(worker).map(|(key, _)| key)) {
                    let Some(claim) = queue.claims.get_mut(&key) else { continue };
                    claim.is_stalled = claim.task.is_some_and(|it| attempts.contains(&it.1));
                }
            }
            QueueOp::Report(round, _) if round != queue.round => return Err(Refusal::Changed),
            QueueOp::Report(_, Report::Seen(all)) => see_all(queue, all, Queue::see),
            QueueOp::Report(_, Report::Earlier(all)) => see_all(queue, all, Queue::see_earlier),
            QueueOp::Remember(matched, version, paths) => queue.remember(matched, version, paths),
            QueueOp::Report(_, Report::Surveyed) => queue.surveyed(),
            QueueOp::Report(_, Report::Input(path, state)) => queue.judge_input(&path, state),
            QueueOp::Park(task) => queue.park(task),
            QueueOp::Pace(worker, pace) => queue.set_pace(worker, pace),
            QueueOp::Resume(task) => {
                let claim = queue.claim_of(task).filter(|claim| claim.slot == Slot::Parked);
                claim.into_iter().for_each(|claim| claim.slot = Slot::Wanted);
            }
            QueueOp::Copied { original, copy } => queue.note_copy(original, copy),
            QueueOp::Own(versions) => queue.own.extend(versions),
            QueueOp::Committed(task, failure) => {
                let attempts = self.roster.rules.pipeline.attempts(&step);
                self.end_commits(&step, task, failure, attempts, output)?;
            }
            QueueOp::CommittedInPart(task, cause) => {
                self.end_commits(&step, task, Some(cause), 1, output)?;
            }
        }
        Ok(())
    }

    /// After a `failure`, the match is run again unless it has had so many `attempts`.
    pub(super) fn end_commits(
        &mut self,
        step: &str,
        task: TaskId,
        failure: Option<String>,
        attempts: u32,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let queue = self.queues.0.get_mut(step).ok_or(Refusal::NotFound)?;
        let key = queue.key_of(task).filter(|key| queue.claims[key].sealed.is_some());
        match (key.ok_or(Refusal::NotFound)?, failure.clone()) {
            (key, None) => queue.committed(key),
            (key, Some(cause)) => queue.fail(key, cause, AttemptEnd::default(), attempts),
        }
        if self.roster.sealed.contains_key(&task) {
            queue.tell(queue.scout);
            self.change(Change::Sealed(task, Vec::new()), output);
        }
        self.settle_sealed(task, failure, output);
        Ok(())
    }

    /// Makes a success final whose sealed outputs have committed, or takes it back for their `failure`.
    pub(super) fn settle_sealed(
        &mut self,
        task: TaskId,
        failure: Option<String>,
        output: &mut Output,
    ) {
        let read = self.steps.take_sealed(task);
        if read.is_some() || failure.is_some() && self.roster.level >= Level::SETTLED {
            let (succeeded, read) = (failure.is_none(), read.unwrap_or_default());
            let ending = Ending { cause: failure.unwrap_or_default(), read, ..Ending::default() };
            self.settle(task, succeeded, ending, output);
        }
    }

    fn add_worker(
        &mut self,
        step: Arc<str>,
        worker: WorkerId,
        each: Arc<str>,
        slots: u32,
        sources: Vec<Arc<str>>,
        version: u64,
    ) -> Result<(), Refusal> {
        // A node sends what it could not send before its retirement under its next incarnation.
        if self.roster.level >= Level::SETTLED && self.roster.is_retired(worker.0.node) {
            return Err(Refusal::Retired);
        }
        let queue = self.queues.0.entry(step.clone()).or_default();
        if queue.each != each && (!queue.workers.is_empty() || !queue.open.is_empty()) {
            return Err(Refusal::Invalid(format!(
                "step {step:?} works on {:?}; to change that, stop its workers and run `weir reset` for it",
                queue.each
            )));
        }
        if queue.each.is_empty() && self.roster.level >= Level::SETTLED {
            queue.remembered.worked_since = version;
        }
        if queue.each != each || queue.sources != sources {
            (queue.step, queue.each, queue.sources, queue.is_closed) = (step, each, sources, false);
            queue.begin_round();
        }
        // What was given up may have been mended since. The next step's workers must wait for that look.
        if queue.is_settled && queue.workers.is_empty() && !queue.open.is_empty() {
            queue.is_closed = false;
        }
        let news = queue.tick();
        queue.workers.insert(worker, Worker { slots, news, pace: None });
        queue.recount(worker);
        Ok(())
    }

    /// See [`QueueQuery::Tried`].
    pub fn is_trying(&self, attempt: Attempt) -> bool {
        let mut queues = self.queues.0.values().filter(|it| attempt.is_of(&it.step));
        queues.any(|it| it.is_trying(attempt.key) && self.steps.finished(&it.step).is_none())
    }

    /// Whether the answer to `query` is worth sending yet.
    pub fn has_news(&self, query: &QueueQuery) -> bool {
        match query {
            QueueQuery::Orders(step, worker, news) => {
                let worker = self.queues.0.get(step).and_then(|queue| queue.workers.get(worker));
                worker.is_none_or(|worker| worker.news != *news)
            }
            QueueQuery::Slot(step, task) => self.queues.0.get(step).is_none_or(|queue| {
                queue.key_of(*task).is_none_or(|key| {
                    let claim = &queue.claims[&key];
                    // The attempts of a worker that has left have no slots to share.
                    claim.slot == Slot::Held
                        || claim.worker.is_none_or(|it| !queue.workers.contains_key(&it))
                })
            }),
            QueueQuery::Ended(number) => self.steps.running_as(*number).is_none(),
            QueueQuery::SideInputs(..) | QueueQuery::WasAttempt(..) | QueueQuery::Crew(_) => true,
            QueueQuery::Repeated(task) => {
                !matches!(self.steps.check_not_replaced(*task), Err(Refusal::Busy { .. }))
            }
            &QueueQuery::Ranks { head, asker, awaited } => {
                self.check_milestone(head, asker, awaited) != Err(Refusal::Changed)
            }
            QueueQuery::Tried(attempt) => !self.is_trying(*attempt),
        }
    }

    pub fn answer_queue(&self, query: &QueueQuery) -> Answer {
        match query {
            QueueQuery::Orders(step, worker, _) => {
                let orders = self.queues.0.get(step).and_then(|queue| self.orders(queue, *worker));
                orders.map(|it| Outcome::Orders(it.into())).ok_or(Refusal::NotFound)
            }
            QueueQuery::SideInputs(step, path, version) => {
                let inputs =
                    self.queues.0.get(step).filter(|it| it.matches(path)).and_then(|queue| {
                        let version = version
                            .map(|it| queue.original(it))
                            .or(queue.last_success(crate::task_key(step, path)))?;
                        queue.remembered.side_inputs.get(&version)
                    });
                Ok(Outcome::Names(inputs.map(|it| it.beside(path)).unwrap_or_default()))
            }
            QueueQuery::Crew(step) => {
                let queue = self.queues.0.get(step).ok_or(Refusal::NotFound)?;
                let parts = crate::Each::parts_of(&queue.each).ok_or(Refusal::NotFound)?.1;
                let workers =
                    queue.workers.iter().map(|(id, it)| (id.0.node.node(), it.slots, it.pace()));
                Ok(Outcome::Crew(crate::Crew::new(parts, workers.collect(), &self.roster)))
            }
            QueueQuery::WasAttempt(step, task) => {
                let known = &self.queues.0.get(step).ok_or(Refusal::NotFound)?.remembered;
                let was =
                    task.number > known.worked_since && !known.other_tasks.contains(&task.key);
                was.then_some(Outcome::Done).ok_or(Refusal::NotFound)
            }
            &QueueQuery::Ranks { head, asker, awaited } => self.answer_ranks(head, asker, awaited),
            _ if self.has_news(query) => Ok(Outcome::Done),
            _ => Err(Refusal::Changed),
        }
    }

    fn orders(&self, queue: &Queue, worker: WorkerId) -> Option<Orders> {
        let idle = queue.claims.idle_of(worker);
        let mut claims =
            Vec::from_iter(idle.map(|(key, it)| (it.number, queue.open[&key].seen.path.clone())));
        claims.sort_unstable();
        let scouting = (queue.scout == Some(worker)).then(|| self.scouting(queue));
        let verdict = queue.has_ended.then(|| self.verdict(queue));
        let unattended = match queue.has_ended && self.roster.level >= Level::SETTLED {
            true => self.unattended_before(queue),
            false => Vec::new(),
        };
        Some(Orders {
            news: queue.workers.get(&worker)?.news,
            claims,
            scouting,
            verdict,
            unattended,
        })
    }

    fn scouting(&self, queue: &Queue) -> Scouting {
        let orphans = self.roster.sealed.iter().filter(|(task, _)| queue.key_of(**task).is_some());
        Scouting {
            round: queue.round,
            inputs: queue.blocked.iter().map(|(path, it)| (path.clone(), it.0)).collect(),
            orphans: orphans
                .map(|(&task, all)| (task, all.iter().map(|it| it.generation).collect()))
                .collect(),
        }
    }

    /// Among its sources, and theirs in turn.
    fn unattended_before(&self, queue: &Queue) -> Vec<Unattended> {
        let has_failed = |it: &&Queue| {
            self.roster.step(&it.step) == StepState::Failed
                && self.steps.finished(&it.step).is_none()
        };
        let mut failed = Vec::from_iter(self.queues.0.values().filter(has_failed));
        let (mut later, mut found) = (vec![queue], Vec::new());
        while let Some(queue) = later.pop() {
            later.extend(failed.extract_if(.., |it| queue.sources.contains(&it.step)));
            if queue.workers.is_empty() {
                let (step, each) = (queue.step.clone(), queue.each.clone());
                found.push(Unattended { step, each, scouting: self.scouting(queue) });
            }
        }
        found
    }

    fn verdict(&self, queue: &Queue) -> Verdict {
        let causes = queue.open.values().take(CAUSES_TOLD).map(|found| {
            let cause = match &found.stage {
                Stage::Spent
                    if found.seen.condition == Condition::Freed && found.cause.is_empty() =>
                {
                    "its `keep` rule freed it before any attempt had succeeded".into()
                }
                Stage::Spent
                    if found.seen.condition != Condition::Gone && found.failed_on.is_empty() =>
                {
                    found.cause.clone()
                }
                Stage::Spent if found.failed_on.is_empty() => {
                    format!(
                        "it has gone, or been restored, since an attempt failed: {}",
                        found.cause
                    )
                }
                Stage::Spent => {
                    format!("attempt {} failed: {}", found.failed_on.len(), found.cause)
                }
                Stage::Blocked(_) if self.roster.level >= Level::SETTLED && !found.was_tried => {
                    found.cause.clone()
                }
                Stage::Blocked(input) => format!("its input {input} has failed, or will not come"),
                _ if found.seen.condition == Condition::Failed => "it has failed".into(),
                _ => "`weir finish` ended the step first".into(),
            };
            (found.seen.path.clone(), cause)
        });
        Verdict {
            succeeded: queue.succeeded,
            given_up: queue.open.len() as u64,
            causes: causes.collect(),
            finished: self.steps.finished(&queue.step),
            failed_source: self.failed_source(queue).cloned(),
        }
    }
}

#[cfg(test)]
mod nights;
#[cfg(test)]
mod tests;
