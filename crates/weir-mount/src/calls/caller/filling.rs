//! Waiting until other steps have filled a folder that has no directory rule with the caller's inputs.

mod maker;
mod passing;

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use weir_core::{DirId, DirView, Name, Outcome, Query, Request, StepState, Topic};
use weir_node::Node;
use weir_node::awaiting::{self, Rest, Source, running, seal, take_whole};
use weir_rules::{FileRule, Filler, Filling};
use weir_tasks::Excuse;

use crate::calls::call::Call;
use crate::calls::caller::fillers::Fillers;
use crate::calls::caller::inputs::LONGEST_PAUSE;
use crate::calls::caller::scans::Scan;
use crate::error::{Error, Result, Why};
use crate::tasks::listed::Owed;
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

/// A script that runs its writers one after another leaves a shorter gap between two.
const GAP: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const NO_INPUTS: &str = "the folder has no inputs yet, and its writer is held up by a full node, or by a later step; \
    open the inputs by name, give the folder a directory rule, or add the reader to `poll`";
const BEHIND_SCRIPT: &str = "it waits for all `tasks` of its writer step, and the script that starts those \
    has waited for this reader for 10 minutes; start the reader in the background, open the inputs by name, or leave `tasks` out";
/// Why a listing that has gone on without its writers gets `EDEADLK` all the same.
pub(crate) const REFUSALS: [&str; 2] = [NO_INPUTS, BEHIND_SCRIPT];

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
        for &(path, step, rule) in &fillers.named {
            self.within(rule.wait_limit, self.await_named(&path.into(), step)).await?;
        }
        if let Some(rule) = fillers.anybodys {
            self.within(rule.wait_limit, self.await_anybody(fillers, rule)).await?;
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
        // It would look as if the inputs that are freed and forgotten had never come.
        if node.look(dir, |view| view.info().forgotten.is_some()).await {
            return Err(Why::Freed.at(self.path));
        }
        let passed = self.passed.lock().clone();
        for (_, excuse) in &passed {
            if let Excuse::Polls { name, readers } = excuse.clone() {
                let listed = node.look(dir, DirView::snapshot).await;
                self.task().listed.owes(Owed { name, readers, dir, listed });
            }
        }
        let stalled = passed.iter().filter(|(_, excuse)| *excuse == Excuse::Stalled);
        if !passed.is_empty() {
            node.sync(Topic::Dir(dir)).await;
        }
        if passed.iter().any(|(_, excuse)| matches!(excuse, Excuse::Scripted(_))) {
            return Err(Why::Deadlock(BEHIND_SCRIPT.into()).at(self.path));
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

    /// Waits for an input that a rule spells out, while a task that may write it is running or is sure to.
    async fn await_named(&self, path: &Name, step: &str) -> Result<()> {
        let (node, name) = (self.node(), path.split().1);
        let is_there = |view: &DirView| view.get(name).map(drop);
        let lull = async {
            let (mut seen, mut pause) = (BTreeSet::new(), Duration::from_millis(10));
            loop {
                let is_owed = self.owes_a_task(step).await;
                let mut tasks = running(node, step).await.unwrap_or_default();
                tasks.retain(|&task| seen.insert(task));
                if tasks.is_empty() && !(is_owed && self.passed.lock().is_empty()) {
                    return Ok::<_, Error>(true);
                } else if tasks.is_empty() {
                    self.check_may_wait()?;
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
                for task in tasks {
                    if !self.await_task(task).await? {
                        return Ok(false);
                    }
                }
            }
        };
        node.sync(Topic::Dir(self.dir)).await;
        let is_well = tokio::select! {
            biased;
            () = node.wait_for(self.dir, Some(name), |view, _| is_there(view)) => return Ok(()),
            is_well = lull => is_well?,
        };
        node.sync(Topic::Dir(self.dir)).await;
        node.sync(Topic::Roster).await;
        let state = node.roster(|all| all.step(step));
        let is_well = is_well && !matches!(state, StepState::Troubled | StepState::Failed);
        let is_whole = is_well || node.look(self.dir, is_there).await.is_some();
        is_whole.then_some(()).ok_or(Why::MemberFailed.at(self.path))
    }

    /// Whether `step` is open, and none of its tasks has succeeded: the reader has only started first.
    async fn owes_a_task(&self, step: &str) -> bool {
        self.node().sync(Topic::Roster).await;
        self.node().roster(|all| all.step(step)) == StepState::Open
            && !self.has_succeeded_once(step).await
    }

    async fn has_succeeded_once(&self, step: &str) -> bool {
        let steps = self.node().call(Request::Query(Query::Steps)).await;
        matches!(steps, Ok(Outcome::Steps(all)) if all.get(step).is_some_and(|it| it.succeeded > 0))
    }

    async fn await_anybody(&self, fillers: &Fillers<'_>, rule: &FileRule) -> Result<()> {
        let mut seen = BTreeSet::new();
        loop {
            let mut writers = fillers.anybody(self.node(), self.dir).await;
            writers.retain(|&writer| seen.insert(writer));
            if writers.is_empty() {
                let is_short = self.scan("").has_lost_a_writer(rule).await;
                return if is_short { Err(Why::MemberFailed.at(self.path)) } else { Ok(()) };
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
                    if !self.await_task(task).await? {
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
        filler.filling == Filling::OneTask
            || self.has_input().await
            || self.has_succeeded_once(filler.step).await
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
}
