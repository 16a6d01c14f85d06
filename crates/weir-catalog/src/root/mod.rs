//! The root group's state: who is a member, the shard map, the rules and the steps.

mod families;
mod invariants;
mod leases;
mod level;
mod marks;
mod node_death;
mod queues;
mod steps;
mod unmended;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::leases::Leases;
pub use self::queues::Mover;
use self::steps::Steps;
use crate::{
    Answer, Attempt, Config, Ending, FailedTask, GroupId, Host, Incarnation, Level, MIN_NODES,
    Member, Membership, NodeId, Outcome, QueueOp, QueueQuery, Refusal, RootOp, Roster, Rules,
    ShardId, Standing, Started, StepReport, StepState, TaskId, Topic,
};
use weir_proto::change::Change;
use weir_proto::night::{ALL_STEPS, Dusk, Nights};
use weir_proto::output::Output;

#[derive(Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Root {
    pub roster: Roster,
    /// The version of the roster's last change.
    pub version: u64,
    /// The nonce of each node's latest join.
    joins: BTreeMap<NodeId, u64>,
    steps: Steps,
    #[serde(default, deserialize_with = "crate::added")]
    pub marks: marks::Marks,
    #[serde(default, deserialize_with = "crate::added")]
    queues: queues::Queues,
    #[serde(default, deserialize_with = "crate::added")]
    families: families::Families,
}

impl Serialize for Root {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

/// Builds the indexes that a snapshot leaves out.
impl<'de> Deserialize<'de> for Root {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut root = Self::deserialize(from)?;
        root.steps.derive();
        root.queues.derive();
        Ok(root)
    }
}

impl Root {
    pub fn apply(&mut self, mut op: RootOp, output: &mut Output) -> Answer {
        self.queues.speak(self.roster.level);
        op = match op {
            RootOp::For(task, _) if self.roster.fenced.contains_key(&task) => {
                return Err(Refusal::Fenced);
            }
            RootOp::For(_, op) => *op,
            op => op,
        };
        if let Some(answer) = self.apply_to_family(&mut op, output) {
            return answer.inspect(|_| self.follow_event(queues::Event::Other, output));
        }
        let event = self.admit(&mut op)?;
        let slot = match &op {
            RootOp::Queue(step, QueueOp::Resume(task)) => {
                Some(QueueQuery::Slot(step.clone(), *task))
            }
            _ => None,
        };
        let outcome = self.carry_out(op, output)?;
        self.follow_event(event, output);
        Ok(slot.map_or(outcome, |slot| Outcome::Settled(self.has_news(&slot))))
    }

    fn carry_out(&mut self, op: RootOp, output: &mut Output) -> Answer {
        let mut outcome = Outcome::Done;
        match op {
            RootOp::For(..) => {
                return Err(Refusal::Invalid("a command can run in only one task".into()));
            }
            RootOp::Ranks(..) => {}
            RootOp::Apply { rules } => self.apply_rules(rules, output)?,
            RootOp::StartTask { task, .. } if self.roster.is_retired(task.node) => {
                return Err(Refusal::Retired);
            }
            // A repeat takes back what the earlier run has read, so the shards must have heard of that.
            RootOp::StartTask { step, launch: Some(launch), .. }
                if self.roster.level >= Level::SETTLED
                    && self.marks.has(&launch.reader(&step, self.roster.level)) =>
            {
                return Err(Refusal::Changed);
            }
            RootOp::StartTask { task, step, launch } => {
                let pipeline = &self.roster.rules.pipeline;
                launch.iter().try_for_each(|it| self.steps.check_comeback(&step, it, pipeline))?;
                let had_success =
                    launch.as_ref().is_some_and(|it| self.steps.had_success(&step, it));
                let each = launch.as_ref().and_then(|it| self.queues.pattern_of(&step, it));
                let key = launch.as_ref().map_or(0, |launch| launch.key);
                let attempt = Attempt {
                    key,
                    number: output.version,
                    step: crate::digest(0, [step.as_bytes()]),
                };
                let is_new_id = launch.as_ref().is_some_and(|it| self.steps.is_new_id(&step, it));
                let is_repeat = launch.as_ref().is_some_and(|it| self.steps.has_success(&step, it));
                let mut earlier =
                    launch.as_ref().map(|it| self.steps.earlier(it)).unwrap_or_default();
                for &earlier in &earlier {
                    self.fence(
                        earlier,
                        "was replaced by a later run with its --task".into(),
                        output,
                    );
                }
                earlier.extend(launch.iter().flat_map(|it| self.earlier_branches(it)));
                let has_succeeded = self.roster.succeeded_at.contains_key(&step);
                let begins_round = launch.as_ref().is_some_and(|launch| {
                    launch.claim.is_none()
                        && self.roster.level >= Level::SETTLED
                        && !self.queues.is_working(&step)
                        && self.steps.enter_round(&step, launch, has_succeeded, output.version)
                });
                if begins_round {
                    self.change(Change::SucceededAt(step.clone(), None), output);
                }
                let is_retry = self.steps.start(task, step.clone(), launch, output.version);
                self.publish_step(step.clone(), output);
                let lost = self.steps.last_lost(&step);
                let is_first = is_new_id && !self.steps.may_have_failed(key);
                let has_side_inputs = self.queues.has_side_inputs(&step);
                let (step, night_began) = (self.roster.step(&step), self.roster.night_began(&step));
                return Ok(Outcome::Started(Started {
                    attempt,
                    is_retry,
                    step: if begins_round { StepState::Succeeded } else { step },
                    had_success,
                    has_peers: false,
                    is_new_id,
                    night_began,
                    beside: if is_retry { self.steps.running_beside(task) } else { Vec::new() },
                    is_repeat,
                    earlier,
                    each,
                    lost,
                    is_first,
                    has_side_inputs,
                }));
            }
            RootOp::Fence { task, cause } => {
                self.fence(task, cause, output);
                return Ok(outcome);
            }
            RootOp::Move { task, cause } => {
                self.move_attempt(task, &cause)?;
                self.fence(task, cause, output);
                return Ok(outcome);
            }
            RootOp::Slow(member, cause) => {
                self.live_member(member).ok_or(Refusal::Retired)?;
                self.set_slow(member.node(), cause, output);
                return Ok(outcome);
            }
            RootOp::Anchor(number) => return self.anchor(number).map(|()| outcome),
            RootOp::Oust { task, at_ns } => {
                let Some(cause) = self.roster.fenced.get(&task) else { return Ok(outcome) };
                let ending = Ending { cause: format!("it {cause}"), at_ns, ..Ending::default() };
                let pipeline = &self.roster.rules.pipeline;
                if let Ok(step) = self.steps.end(task, false, ending, pipeline, output.version) {
                    self.publish_step(step, output);
                }
                return Ok(outcome);
            }
            RootOp::EndTask { task, succeeded, mut ending } => {
                self.steps.bar_comeback(task);
                if let Some(cause) = self.roster.fenced.get(&task) {
                    if succeeded {
                        return Err(Refusal::Invalid(cause.to_string()));
                    }
                    ending.cause = format!("it {cause}");
                    self.change(Change::Fenced(task, None), output);
                    if !self.steps.is_running(task) {
                        return Ok(outcome);
                    }
                }
                let read = std::mem::take(&mut ending.read);
                let has_sealed = succeeded && self.succeed_with_ranks(task, &ending)
                    || ending.attempt.as_ref().is_some_and(|it| !it.sealed.is_empty());
                let awaits_commits =
                    has_sealed && !ending.is_provisional && self.roster.level >= Level::SETTLED;
                ending.is_provisional |= awaits_commits;
                let reader = self.steps.reader(task, self.roster.level);
                let pipeline = &self.roster.rules.pipeline;
                let step = self.steps.end(task, succeeded, ending, pipeline, output.version)?;
                if awaits_commits {
                    self.steps.note_sealed(task, read);
                } else if succeeded {
                    self.marks.add(task, reader.unwrap_or(step.clone()), read);
                }
                self.publish_step(step, output);
                return Ok(outcome);
            }
            RootOp::Repeat { task, earlier } => {
                self.steps
                    .repeat(task, earlier)
                    .into_iter()
                    .for_each(|it| self.publish_step(it, output));
                return Ok(outcome);
            }
            RootOp::Settle { task, ending: Ending { is_provisional: true, .. }, .. } => {
                self.steps.let_directories_fire(task)
            }
            RootOp::Settle { task, succeeded, ending } => {
                let was_provisional = self.settle(task, succeeded, ending, output);
                return if was_provisional { Ok(outcome) } else { Err(Refusal::Changed) };
            }
            RootOp::Marked { task, shard, moved } => {
                self.marks.done(task, shard, moved);
                return Ok(outcome);
            }
            RootOp::Queue(step, op) => return self.apply_queue(step, op, output).map(|()| outcome),
            RootOp::Tick => return Ok(Outcome::Numbers(vec![output.version])),
            RootOp::ForgetIdleSteps => {
                for step in self.steps.idle(&self.roster.rules.pipeline) {
                    self.steps.forget(&step);
                    self.publish_step(step, output);
                }
            }
            RootOp::Finish { step, succeeded } => {
                self.steps.finish(step.clone(), succeeded);
                if succeeded && self.roster.level >= Level::SETTLED {
                    self.steps.forgive_failures(&step, output.version);
                }
                self.change(Change::SucceededAt(step, succeeded.then_some(output.version)), output);
            }
            RootOp::Reset { steps } => self.reset(&steps, output),
            RootOp::LastWords(number, words) => self.steps.add_last_words(number, words),
            RootOp::Fed(task) => self.steps.note_fed(task),
            RootOp::StopAwaiting(numbers) => self
                .steps
                .stop_awaiting(&numbers)
                .into_iter()
                .for_each(|it| self.publish_step(it, output)),
            RootOp::WriteOff { tasks } => self.steps.write_off(tasks),
            RootOp::Drain { node } => self.drain(node, output)?,
            RootOp::Remove { node } => {
                let member = self.roster.members.get(&node).ok_or(Refusal::NotFound)?.clone();
                if member.standing == Standing::Up {
                    return Err(Refusal::Invalid(format!(
                        "{} is up, so drain it first",
                        member.host.name
                    )));
                }
                self.set_member(Member { standing: Standing::Removed, ..member }, output);
            }
            RootOp::Membership(Membership::Join { node, nonce, after, host, at_ns, edition }) => {
                host.levels.check_reach(self.roster.level).map_err(Refusal::Invalid)?;
                if self.steps.edition < 2 && edition >= 2 {
                    self.catch_up(output);
                }
                if self.steps.edition < 3 && edition >= 3 {
                    self.steps.go_by_names();
                }
                self.steps.edition = self.steps.edition.max(edition);
                outcome = Outcome::Joined(self.join(node, nonce, after, host, at_ns, output)?);
            }
            RootOp::Membership(Membership::Retire { incarnation, at_ns }) => {
                if let Some(member) = self.live_member(incarnation) {
                    self.set_member(
                        Member { standing: Standing::Retired, since_ns: at_ns, ..member.clone() },
                        output,
                    );
                }
            }
            RootOp::Membership(Membership::Found { shards, rules, rules_date }) => {
                self.found(shards, rules, rules_date, output)?
            }
            RootOp::Membership(Membership::Replicas { group, nodes }) => {
                self.change(Change::Replicas(group, nodes), output)
            }
        }
        self.publish_steps(output);
        Ok(outcome)
    }

    /// Makes a provisional success final, which lets its inputs go, or takes it back. False if a repeat
    /// has taken its place.
    fn settle(
        &mut self,
        task: TaskId,
        succeeded: bool,
        mut ending: Ending,
        output: &mut Output,
    ) -> bool {
        let (read, reader) =
            (std::mem::take(&mut ending.read), self.steps.reader(task, self.roster.level));
        let Some(step) = self.steps.settle(task, succeeded, ending) else { return false };
        if let Some(reader) = reader.filter(|_| succeeded) {
            self.marks.add(task, reader, read);
        }
        self.publish_step(step, output);
        true
    }

    fn fence(&mut self, task: TaskId, cause: Arc<str>, output: &mut Output) {
        if self.steps.is_running(task) && !self.roster.fenced.contains_key(&task) {
            self.steps.bar_comeback(task);
            self.change(Change::Fenced(task, Some(cause)), output);
        }
    }

    /// Edition 0 kept its resets from the roster, and forgot a failure as soon as a retry began.
    fn catch_up(&mut self, output: &mut Output) {
        self.steps.remember_failures();
        let pipeline = self.roster.rules.pipeline.clone();
        for name in pipeline.directories.iter().filter_map(|rule| rule.writer.as_deref()) {
            let began = self.steps.reset_at(name);
            if began > self.roster.night_began(name) {
                let nights = Nights { began, ..Nights::default() };
                self.change(Change::Nights(name.into(), nights), output);
            }
        }
    }

    fn reset(&mut self, steps: &[Arc<str>], output: &mut Output) {
        let pipeline = self.roster.rules.pipeline.clone();
        let writers = pipeline.directories.iter().filter_map(|rule| rule.writer.as_deref());
        let writers =
            writers.filter(|&step| steps.is_empty() || steps.iter().any(|it| **it == *step));
        let mut names = Vec::from_iter(std::collections::BTreeSet::from_iter(writers));
        // Last, since it is where the others' nights began.
        names.extend(steps.is_empty().then_some(ALL_STEPS));
        names.retain(|_| self.steps.edition > 0);
        for name in names {
            let nights = self.roster.next_night(name, output.version);
            self.change(Change::Nights(name.into(), nights), output);
        }
        let ruled = pipeline.step_names();
        let dated = steps.iter().map(|it| &**it).filter(|it| ruled.contains(it));
        for step in dated.chain(steps.is_empty().then_some(ALL_STEPS)) {
            self.date_night(
                step,
                Dusk { at_ns: output.at_ns, is_first: false, is_latest: false },
                output,
            );
        }
        let remembers =
            |step: &str| self.roster.level >= Level::SETTLED && pipeline.may_outlast_read(step);
        self.steps.reset_remembering(steps, output.version, remembers);
    }

    fn date_night(&mut self, step: &str, dusk: Dusk, output: &mut Output) {
        if self.roster.level >= Level::SETTLED {
            let nights = self.roster.nights.get(step).cloned().unwrap_or_default();
            self.change(Change::Nights(step.into(), Nights { dusk: Some(dusk), ..nights }), output);
        }
    }

    fn publish_steps(&mut self, output: &mut Output) {
        for name in self.step_reports().into_keys() {
            self.publish_step(name, output);
        }
    }

    fn publish_step(&mut self, name: Arc<str>, output: &mut Output) {
        let state = self.step_state(&name);
        let has_credit = match self.queues.is_working(&name) {
            true => state == StepState::Succeeded,
            false => self.steps.has_credit(&name),
        };
        let is_told = state == StepState::Succeeded && self.roster.level >= Level::SETTLED;
        let provisional = is_told.then(|| self.steps.provisional(&name)).flatten();
        if self.roster.provisional.get(&name).copied() != provisional {
            self.change(Change::Provisional(name.clone(), provisional), output);
        }
        let is_new = self.roster.step(&name) != state;
        match self.roster.succeeded_at.contains_key(&name) {
            false if is_new && state == StepState::Succeeded => {
                self.change(Change::SucceededAt(name.clone(), Some(output.version)), output)
            }
            true if !has_credit => self.change(Change::SucceededAt(name.clone(), None), output),
            _ => {}
        }
        if is_new {
            self.change(Change::Step(name, state), output);
        }
    }

    /// Retires every incarnation that may have been granted, and takes up the latest rules that any
    /// node had.
    pub fn reform(&mut self, rules: Option<&Rules>, config: &Config, output: &mut Output) {
        for (node, member) in self.roster.members.clone() {
            let standing = if member.is_live() { Standing::Retired } else { member.standing };
            let incarnation = Incarnation::new(node, output.version);
            self.set_member(Member { incarnation, standing, ..member }, output);
        }
        // Shards may exist all the same. Any that do not are formed by their own roll calls.
        let no_replicas = vec![Vec::new(); config.shards.max(1).into()];
        if let Err(refusal) =
            self.found(no_replicas, config.rules.clone(), Some(config.rules_date), output)
        {
            tracing::error!("cannot found the cluster: {refusal}");
        }
        if let Some(rules) = rules.filter(|rules| rules.version >= self.roster.rules.version) {
            self.change(Change::Rules(rules.clone()), output);
        }
        self.publish_steps(output);
        self.version = output.version;
    }

    pub fn step_reports(&self) -> BTreeMap<Arc<str>, StepReport> {
        let mut reports = self.steps.reports(&self.roster.rules.pipeline);
        self.report_queues(&mut reports);
        reports
    }

    pub fn check_over(&self, attempt: u64) -> Result<(), Refusal> {
        self.steps.check_over(attempt)
    }

    pub fn check_own_end(&self, attempt: u64) -> Result<(), Refusal> {
        self.steps.check_own_end(attempt)
    }

    pub fn check_maker(&self, maker: Attempt) -> Result<(), Refusal> {
        self.steps.check_maker(maker).map_err(|refusal| match refusal {
            Refusal::Invalid(_) if self.is_trying(maker) => Refusal::Busy { home: Incarnation(0) },
            refusal => refusal,
        })
    }

    pub fn check_peers_over(&self, attempt: u64) -> Result<(), Refusal> {
        self.steps.check_peers_over(attempt)
    }

    pub fn failed_tasks(&self, after: u64) -> Vec<FailedTask> {
        self.steps.failed_tasks(after)
    }

    pub fn heap_bytes(&self) -> usize {
        self.steps.heap_bytes() + self.queues.heap_bytes()
    }

    fn live_member(&self, incarnation: Incarnation) -> Option<&Member> {
        self.roster
            .members
            .get(&incarnation.node())
            .filter(|member| member.incarnation == incarnation && member.is_live())
    }

    fn change(&mut self, change: Change, output: &mut Output) {
        self.roster.apply(&change);
        self.version = output.version;
        output.changes.push((Topic::Roster, change));
    }

    fn set_member(&mut self, member: Member, output: &mut Output) {
        self.lose_workers(&member, output);
        self.set_slow(member.incarnation.node(), None, output);
        self.steps.lose(&member, &self.roster.rules.pipeline, output.version);
        self.lose_branches(&member, output);
        self.follow_families(output);
        self.change(Change::Member(member), output);
        self.raise_level(output);
        let lost = self.roster.fenced.keys().filter(|task| self.roster.is_retired(task.node));
        for task in Vec::from_iter(lost.copied()) {
            self.change(Change::Fenced(task, None), output);
        }
    }

    fn next_rules(&self, text: Arc<str>) -> Result<Rules, Refusal> {
        Rules::try_from((self.roster.rules.version + 1, text)).map_err(Refusal::Invalid)
    }

    /// A node that is down counts, since it may come back.
    fn apply_rules(&mut self, text: Arc<str>, output: &mut Output) -> Result<(), Refusal> {
        let rules = self.next_rules(text)?;
        self.check_copies(&rules, |it| matches!(it.standing, Standing::Up | Standing::Retired))?;
        self.set_rules(rules, output);
        Ok(())
    }

    fn check_copies(&self, rules: &Rules, stays: impl Fn(&Member) -> bool) -> Result<(), Refusal> {
        let staying = self.roster.members.iter().filter(|(_, member)| stays(member));
        let nodes = Vec::from_iter(staying.map(|(&node, _)| node));
        let (copies, shards) = (rules.pipeline.most_copies(), self.roster.founders.len());
        let checked = self.roster.racks().check_copies(copies, shards, &nodes);
        checked.map_err(|why| Refusal::Invalid(format!("{why}; `weir add` more first")))
    }

    fn set_rules(&mut self, rules: Rules, output: &mut Output) {
        self.change(Change::Rules(rules), output);
        // A step that is given more tasks has yet to succeed.
        for (name, report) in self.step_reports() {
            if self.roster.step(&name) == StepState::Succeeded
                && report.state != StepState::Succeeded
            {
                self.change(Change::SucceededAt(name, None), output);
            }
        }
    }

    fn join(
        &mut self,
        node: NodeId,
        nonce: u64,
        after: Option<Incarnation>,
        host: Host,
        at_ns: i64,
        output: &mut Output,
    ) -> Result<Incarnation, Refusal> {
        let is_repeat = self.joins.get(&node) == Some(&nonce);
        match self.roster.members.get(&node) {
            Some(last) if is_repeat && last.is_live() => return Ok(last.incarnation),
            Some(last) if last.host.name != host.name && last.standing != Standing::Removed => {
                return Err(Refusal::Invalid(format!(
                    "{} has the same number as {}",
                    host.name, last.host.name
                )));
            }
            Some(last) if after != Some(last.incarnation) => {
                return Err(Refusal::Busy { home: last.incarnation });
            }
            Some(_) | None => self.joins.insert(node, nonce),
        };
        let incarnation = Incarnation::new(node, output.version);
        self.set_member(
            Member { incarnation, host, standing: Standing::Up, since_ns: at_ns },
            output,
        );
        Ok(incarnation)
    }

    fn drain(&mut self, node: NodeId, output: &mut Output) -> Result<(), Refusal> {
        let member = self.roster.members.get(&node).ok_or(Refusal::NotFound)?.clone();
        if member.standing == Standing::Up {
            if self.roster.staying().count() <= MIN_NODES {
                return Err(Refusal::Invalid(format!(
                    "fewer than {MIN_NODES} nodes would be left"
                )));
            }
            let stays = |it: &Member| it.standing == Standing::Up && *it != member;
            self.check_copies(&self.roster.rules, stays)?;
            self.set_member(Member { standing: Standing::Draining, ..member }, output);
        }
        Ok(())
    }

    fn found(
        &mut self,
        shards: Vec<Vec<Incarnation>>,
        rules: Arc<str>,
        rules_date: Option<u64>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if self.roster.founders.is_empty() {
            self.set_rules(self.next_rules(rules)?, output);
            if rules_date.is_some() {
                self.change(Change::FirstRulesDate(rules_date), output);
            }
            for (shard, voters) in (0..).map(ShardId).zip(&shards) {
                let nodes = voters.iter().map(|voter| voter.node()).collect();
                self.change(Change::Replicas(GroupId::Shard(shard), nodes), output);
            }
            self.change(Change::Founders(Arc::new(shards)), output);
            self.raise_level(output);
            if let Some(at_ns) = self.roster.members.values().map(|it| it.since_ns).min() {
                self.date_night(
                    ALL_STEPS,
                    Dusk { at_ns, is_first: true, is_latest: false },
                    output,
                );
            }
        }
        Ok(())
    }
}
