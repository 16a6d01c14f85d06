//! When other steps have filled a folder that has no directory rule with the caller's inputs.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use weir_core::{
    Attempt, Author, DirId, DirView, Entry, Generation, Kind, Name, Outcome, Query, Refusal,
    Request, State, StepState, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{
    self, Place, Rest, Source, Walk, await_settled, running, seal, take_whole, walk, writer_of,
};
use weir_rules::{FileRule, Filler, Filling, Pipeline};
use weir_tasks::Excuse;

use crate::calls::call::Call;
use crate::calls::caller::inputs::{self, LONGEST_PAUSE, is_writer_for};
use crate::calls::caller::scans::Scan;
use crate::error::{Result, Why};
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

/// A script that runs its writers one after another leaves a shorter gap between two.
const GAP: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const NO_INPUTS: &str = "the folder has no inputs yet, and its writer is held up by a full node";

/// Whom a task's listing of a folder waits for.
pub(crate) struct Fillers<'a> {
    steps: Vec<Filler<'a>>,
    /// The rule under which it waits for the folder's maker.
    rule: Option<&'a FileRule>,
    /// The one under which it waits for whoever has written there.
    anybodys: Option<&'a FileRule>,
    reader: Option<Attempt>,
}

impl<'a> Fillers<'a> {
    pub fn of(task: &TaskState, pipeline: &'a Pipeline, path: &Name) -> Self {
        let of = |step| (pipeline.fillers(step, path), pipeline.awaited_folder(step, path));
        let (steps, rule) = task.step.as_deref().map(of).unwrap_or_default();
        let anybodys = task.step.as_deref().and_then(|step| pipeline.anybodys_rule(step, path));
        Self { steps, rule, anybodys, reader: task.identity.attempt }
    }

    pub fn are_none(&self) -> bool {
        self.steps.is_empty() && self.rule.is_none() && self.anybodys.is_none()
    }

    /// The steps that it may wait for, each with whether that is for all of its running tasks.
    pub fn writers(&self) -> impl Iterator<Item = (&str, bool)> {
        let steps = self.steps.iter().map(|it| (it.step, it.filling != Filling::OneTask));
        let rules = self.rule.into_iter().chain(self.anybodys);
        steps.chain(rules.map(|rule| (rule.writer.as_deref().unwrap_or_default(), false)))
    }

    /// The running tasks of other steps than `step` that have written in `dir` under a rule with no writer.
    async fn anybody(&self, node: &Node, dir: DirId, step: &str) -> Vec<u64> {
        let Some(rule) = self.anybodys else { return Vec::new() };
        let pipeline = node.pipeline();
        let writers = |view: &DirView| {
            let is_input =
                |name: &Name| pipeline.file_rule(&view.info().path.join(name)) == Some(rule);
            let inputs = view.entries().filter(|(name, _)| is_input(name));
            BTreeSet::from_iter(inputs.filter_map(|(_, entry)| writer_of(&entry)))
        };
        node.sync(Topic::Dir(dir)).await;
        let (writers, mut all) = (node.look(dir, writers).await, Vec::new());
        let Ok(Outcome::Steps(steps)) = node.call(Request::Query(Query::Steps)).await else {
            return all;
        };
        for (other, _) in steps.iter().filter(|(other, it)| ***other != *step && it.running > 0) {
            all.extend(running(node, other).await.unwrap_or_default());
        }
        all.retain(|task| writers.contains(task));
        all
    }

    async fn maker(&self, node: &Node, dir: DirId) -> Option<(Attempt, &'a FileRule)> {
        let maker = node.look(dir, |view| view.info().last_maker()).await;
        maker.zip(self.rule).filter(|&(maker, rule)| is_writer_for(self.reader, rule, maker))
    }

    /// Those whose running tasks are waited for, since nothing tells which of them matter.
    fn uncounted(&self, has_maker: bool) -> impl Iterator<Item = &Filler<'a>> {
        self.steps.iter().filter(move |it| match it.filling {
            Filling::Counted => false,
            Filling::Uncounted => true,
            Filling::OneTask => !has_maker,
        })
    }
}

/// The number of a task for whose end `task`'s listing of `path` is waiting.
pub(crate) async fn awaited_task(node: &Node, task: &TaskState, path: &Name) -> Option<u64> {
    let pipeline = node.pipeline();
    let rule = pipeline.dir_rule(path);
    if rule.is_some_and(|rule| task.step.as_ref().is_some_and(|step| rule.is_reader(step))) {
        return None;
    }
    let dir = match path.is_empty() {
        true => DirId::ROOT,
        false => match walk(node, path, false).await.ok()? {
            Walk::Found(_, entry) if let Kind::Dir(dir) = entry.kind => dir,
            _ => return None,
        },
    };
    let fillers = Fillers::of(task, &pipeline, path);
    let maker = fillers.maker(node, dir).await;
    for filler in Vec::from_iter(fillers.uncounted(maker.is_some())) {
        if let Some(&oldest) = running(node, filler.step).await.ok()?.first() {
            return Some(oldest);
        }
    }
    if let Some(&writer) = fillers.anybody(node, dir, task.step.as_deref()?).await.first() {
        return Some(writer);
    }
    let (maker, rule) = maker?;
    match node.call(Request::Query(Query::Peers(maker.number))).await {
        Err(Refusal::Busy { .. }) => {
            running(node, rule.writer.as_ref()?).await.ok()?.first().copied()
        }
        _ => Some(maker.number),
    }
}

/// The folder of one listing.
pub(crate) struct Folder<'a> {
    pub call: &'a Call,
    pub dir: DirId,
    pub path: &'a Name,
    /// If not, it is refused where it would have waited.
    pub may_wait: bool,
    /// The writers that it has gone on without.
    pub passed: Mutex<Vec<(u64, Excuse)>>,
}

impl Folder<'_> {
    /// Returns once this node's view has all that `fillers` are known to bring.
    pub async fn await_filled(&self, fillers: &Fillers<'_>) -> Result<()> {
        let before = self.call.look(self.dir, self.path, DirView::snapshot).await?;
        for filler in fillers.steps.iter().filter(|it| it.filling == Filling::Counted) {
            self.within(filler.limit, self.await_step(filler)).await?;
        }
        let maker =
            self.call.wait(self.path, Awaited::Cluster, fillers.maker(self.node(), self.dir));
        let has_maker = maker.await?.is_some();
        for filler in Vec::from_iter(fillers.uncounted(has_maker)) {
            self.within(filler.limit, self.await_lull(filler)).await?;
        }
        if let Some(rule) = fillers.anybodys {
            self.within(rule.wait_limit, self.await_anybody(fillers)).await?;
        }
        if let Some(rule) = fillers.rule {
            self.within(rule.wait_limit, self.await_maker(fillers)).await?;
        }
        self.within(fillers.rule.and_then(|it| it.wait_limit), self.hold_to_it(fillers)).await?;
        if fillers.steps.iter().any(|it| it.filling == Filling::Uncounted) {
            let listed = self.call.look(self.dir, self.path, DirView::snapshot).await?;
            self.task().listed.listed(self.dir, self.path, before, listed);
        }
        Ok(())
    }

    /// Sees to it that a name which comes all the same is not missed in silence.
    async fn hold_to_it(&self, fillers: &Fillers<'_>) -> Result<()> {
        let (node, dir) = (self.node(), self.dir);
        while self.passed.lock().is_empty()
            && fillers.steps.iter().any(|it| it.filling == Filling::OneTask)
            && let Rest::Task(writer) = take_whole(node, dir, self.path, fillers.reader).await?
        {
            if !self.await_task(writer).await? {
                return Err(Why::MemberFailed.at(self.path));
            }
        }
        let passed = self.passed.lock().clone();
        passed.iter().for_each(|(_, excuse)| self.task().listed.uses(excuse));
        let stalled = passed.iter().filter(|(_, excuse)| *excuse == Excuse::Stalled);
        if !passed.is_empty() {
            node.sync(Topic::Dir(dir)).await;
        }
        match stalled.map(|&(number, _)| number).max() {
            Some(_) if !self.has_input().await => {
                Err(Why::Deadlock(NO_INPUTS.into()).at(self.path))
            }
            Some(newest) => seal(node, dir, newest).await.map_err(|it| Why::from(it).at(self.path)),
            None => Ok(()),
        }
    }

    fn task(&self) -> &TaskState {
        &self.call.process().task
    }

    fn scan<'s>(&'s self, step: &'s str) -> Scan<'s> {
        Scan { node: self.node(), dir: self.dir, path: self.path, step }
    }

    fn node(&self) -> &Node {
        &self.call.fs.node
    }

    fn check_may_wait(&self) -> Result<()> {
        self.may_wait.then_some(()).ok_or(Why::Unmet(awaiting::Why::Unfilled).at(self.path))
    }

    async fn within(
        &self,
        limit: Option<Duration>,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.call.wait_within(self.path, Awaited::Directory, limit, wait).await
    }

    /// Whether the tasks that `query` is about end well, unless the listing is `excused` first.
    async fn await_tasks(&self, query: Query, excused: impl Future<Output = ()>) -> Result<bool> {
        let answer = async {
            match self.node().call(Request::Query(query.clone())).await {
                Err(Refusal::Busy { .. }) => self.check_may_wait()?,
                answer => return Ok(answer.is_ok()),
            }
            Ok(inputs::await_answer(self.node(), query).await.is_ok())
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = excused => Ok(true),
        }
    }

    async fn await_task(&self, number: u64) -> Result<bool> {
        self.await_tasks(Query::Attempt(number), self.until_excused_from(number)).await
    }

    /// Goes on without these tasks, if it may for each. One whose name has come is at work again.
    async fn pass(&self, tasks: &[u64]) -> bool {
        let mut each = Vec::new();
        for &task in tasks {
            let excuse = self.task().listed.excuses.borrow().get(&task).cloned();
            match excuse {
                Some(Excuse::Polls { name, .. })
                    if let Ok(Walk::Found(..)) = walk(self.node(), &name, true).await =>
                {
                    return false;
                }
                Some(excuse) => each.push((task, excuse)),
                None => return false,
            }
        }
        self.passed.lock().extend(each);
        true
    }

    async fn until_excused_from(&self, number: u64) {
        let mut changes = self.task().listed.excuses.subscribe();
        while !self.pass(&[number]).await {
            drop(changes.changed().await);
        }
    }

    /// Returns once it need wait for none of the running tasks of `step`. A failed one is still owed.
    async fn until_excused_from_all(&self, step: &str) {
        drop(self.task().listed.excuses.subscribe().wait_for(|all| !all.is_empty()).await);
        loop {
            let tasks = running(self.node(), step).await.unwrap_or_default();
            let is_open = self.node().roster(|all| all.step(step)) == StepState::Open;
            if is_open && !tasks.is_empty() && self.pass(&tasks).await {
                return;
            }
            sleep(LONGEST_PAUSE).await;
        }
    }

    async fn await_anybody(&self, fillers: &Fillers<'_>) -> Result<()> {
        let (step, mut seen) = (self.task().step.as_deref().unwrap_or_default(), BTreeSet::new());
        loop {
            let mut writers = fillers.anybody(self.node(), self.dir, step).await;
            writers.retain(|&writer| seen.insert(writer));
            if writers.is_empty() {
                return Ok(());
            }
            for writer in writers {
                if !self.await_task(writer).await? {
                    return Err(Why::MemberFailed.at(self.path));
                }
            }
        }
    }

    async fn await_step(&self, filler: &Filler<'_>) -> Result<()> {
        if !self.may_wait {
            self.node().sync(Topic::Roster).await;
            let state = self.node().roster(|all| all.step(filler.step));
            if !matches!(state, StepState::Succeeded | StepState::Failed) {
                self.check_may_wait()?;
            }
        }
        tokio::select! {
            ended = self.step_ends(filler) => ended,
            () = self.until_excused_from_all(filler.step) => Ok(()),
        }
    }

    async fn step_ends(&self, filler: &Filler<'_>) -> Result<()> {
        let source = Source { writer: Some(filler.step.into()), limit: filler.limit };
        let why = source.given_up(self.node(), true).await;
        self.node().sync(Topic::Dir(self.dir)).await;
        match why {
            awaiting::Why::NeverWritten(_) => Ok(()),
            awaiting::Why::StepFailed(_) if self.scan(filler.step).is_spared().await => Ok(()),
            why => Err(why.at(self.path).into()),
        }
    }

    /// Waits for the step's running tasks, and then for any new ones as long as the folder changes. So
    /// a step that runs all night does not hold up the folders that it has left behind.
    async fn await_lull(&self, filler: &Filler<'_>) -> Result<()> {
        let (node, dir) = (self.node(), self.dir);
        let changed_ns = async || {
            node.sync(Topic::Dir(dir)).await;
            node.look(dir, |view| view.changed_ns()).await
        };
        let lull = async {
            let (mut before, mut pause) = (changed_ns().await, Duration::from_millis(10));
            let (scan, mut changed_at) = (self.scan(filler.step), None::<Instant>);
            loop {
                let has_begun = self.has_begun(filler).await;
                let tasks = running(node, filler.step).await;
                for task in tasks.map_err(|refusal| Why::from(refusal).at(self.path))? {
                    if !self.await_task(task).await? && !scan.was_elsewhere(task).await {
                        return Err(Why::MemberFailed.at(self.path));
                    }
                }
                let (now, has_passed) = (changed_ns().await, !self.passed.lock().is_empty());
                changed_at = if now == before { changed_at } else { Some(Instant::now()) };
                let is_in_gap = changed_at.is_some_and(|at| at.elapsed() < GAP) && self.may_wait;
                if now == before && (has_passed || has_begun && !is_in_gap) {
                    let since = self.task().identity.attempt.map_or(0, |own| own.number);
                    let is_short = scan.has_lost_a_task(since).await;
                    return if is_short { Err(Why::MemberFailed.at(self.path)) } else { Ok(()) };
                } else if !has_begun {
                    self.check_may_wait()?;
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                } else if now == before {
                    sleep(LOOK_EVERY).await;
                }
                before = now;
            }
        };
        node.sync(Topic::Roster).await;
        match node.roster(|all| all.step(filler.step)) {
            StepState::Succeeded | StepState::Failed => self.step_ends(filler).await,
            _ => tokio::select! {
                ended = self.step_ends(filler) => ended,
                lull = lull => lull,
            },
        }
    }

    /// False if the folder has no input, and none of the step's tasks has succeeded: the reader has
    /// only started first.
    async fn has_begun(&self, filler: &Filler<'_>) -> bool {
        if filler.filling == Filling::OneTask || self.has_input().await {
            return true;
        }
        let steps = self.node().call(Request::Query(Query::Steps)).await;
        matches!(steps, Ok(Outcome::Steps(all)) if all.get(filler.step).is_some_and(|it| it.succeeded > 0))
    }

    async fn has_input(&self) -> bool {
        let pipeline = self.node().pipeline();
        let is_input = |name: Name| {
            let path = self.path.join(&name);
            self.call
                .is_step(|it| pipeline.awaits_name(it, &path) || pipeline.awaits_below(it, &path))
        };
        self.node().look(self.dir, |view| view.entries().any(|(name, _)| is_input(name))).await
    }

    /// Waits until the writer's task that made the folder has ended, with those that ran beside it, and none
    /// of that step's files grows in it. `Why::MemberFailed` if that task failed, and has left it unfinished.
    async fn await_maker(&self, fillers: &Fillers<'_>) -> Result<()> {
        let (node, dir) = (self.node(), self.dir);
        let Some((maker, rule)) = fillers.maker(node, dir).await else { return Ok(()) };
        let is_awaited = |it: Attempt| {
            is_writer_for(fillers.reader, rule, it)
                && !self.passed.lock().iter().any(|(task, _)| *task == it.number)
        };
        let grows = |file: &Generation| {
            file.state == State::Growing
                && matches!(file.author, Some(Author::Task(it)) if is_awaited(it))
        };
        let any_file = |view: &DirView, is_it: &dyn Fn(&Generation) -> bool| {
            let mut files =
                view.entries().filter_map(|(name, it)| Some((name, it.file()?.current.clone())));
            files.find(|(_, file)| is_it(file))
        };
        let step = rule.writer.as_deref().unwrap_or_default();
        let has_ended_well = self.await_task(maker.number).await?
            && self
                .await_tasks(Query::Peers(maker.number), self.until_excused_from_all(step))
                .await?;
        node.sync(Topic::Dir(dir)).await;
        while let Some((name, file)) = node.look(dir, |view| any_file(view, &grows)).await {
            self.check_may_wait()?;
            let Some(Author::Task(author)) = file.author else { continue };
            let place = Place { dir, path: self.path.join(&name), name };
            tokio::select! {
                _ = await_settled(node, &place, file.id) => {}
                () = self.until_excused_from(author.number) => {}
            }
        }
        let has_failed = |file: &Generation| file.failed_attempt() == Some(maker);
        let is_whole = node.look(dir, |view| any_file(view, &has_failed)).await.is_none()
            && (has_ended_well || self.is_taken_over(maker, rule).await);
        is_whole.then_some(()).ok_or(Why::MemberFailed.at(self.path))
    }

    /// Whether others have gone on with a folder whose maker failed. The first task to reach a shared
    /// folder makes it, and a mended command line is no retry.
    async fn is_taken_over(&self, maker: Attempt, rule: &FileRule) -> bool {
        let node = self.node();
        if node.pipeline().takes_whole(rule, self.path) {
            return false;
        }
        let has_succeeded =
            |step: &String| node.roster(|all| all.step(step)) == StepState::Succeeded;
        if rule.writer.as_ref().is_some_and(has_succeeded) {
            return true;
        }
        let is_later = |entry: Entry| {
            entry
                .file()
                .and_then(|it| it.current.signature)
                .is_some_and(|it| it.number > maker.number)
        };
        let look = |view: &DirView| {
            let subdirs = view.entries().filter_map(|(_, entry)| match entry.kind {
                Kind::Dir(dir) => Some(dir),
                _ => None,
            });
            (view.entries().any(|(_, entry)| is_later(entry)), Vec::from_iter(subdirs))
        };
        let mut pending = vec![self.dir];
        while let Some(dir) = pending.pop() {
            node.sync(Topic::Dir(dir)).await;
            match node.look(dir, look).await {
                (true, _) => return true,
                (false, subdirs) => pending.extend(subdirs),
            }
        }
        false
    }
}
