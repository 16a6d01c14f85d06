//! When other steps have filled a folder that has no directory rule with the caller's inputs.

use std::time::Duration;

use weir_core::{
    Attempt, Author, DirId, DirView, Entry, Generation, Kind, Name, Outcome, Query, Refusal,
    Request, State, StepState, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{self, Place, Source, Walk, await_settled, walk};
use weir_process::idleness;
use weir_rules::{FileRule, Filler, Filling, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::inputs::{self, LONGEST_PAUSE, is_writer_for};
use crate::error::{Result, Why};
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

/// One look at a task's processes can fall between two of its commands.
const IDLE_LOOKS: u32 = 3;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Whom a task's listing of a folder waits for.
pub(crate) struct Fillers<'a> {
    steps: Vec<Filler<'a>>,
    /// The rule under which it waits for the folder's maker.
    rule: Option<&'a FileRule>,
    reader: Option<Attempt>,
}

impl<'a> Fillers<'a> {
    pub fn of(task: &TaskState, pipeline: &'a Pipeline, path: &Name) -> Self {
        let of = |step| (pipeline.fillers(step, path), pipeline.awaited_folder(step, path));
        let (steps, rule) = task.step.as_deref().map(of).unwrap_or_default();
        Self { steps, rule, reader: task.identity.attempt }
    }

    pub fn are_none(&self) -> bool {
        self.steps.is_empty() && self.rule.is_none()
    }

    /// The steps that it may wait for, each with whether that is for all of its running tasks.
    pub fn writers(&self) -> impl Iterator<Item = (&str, bool)> {
        let steps = self.steps.iter().map(|it| (it.step, it.filling != Filling::OneTask));
        steps.chain(self.rule.and_then(|rule| Some((rule.writer.as_deref()?, false))))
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
    let (maker, rule) = maker?;
    match node.call(Request::Query(Query::Peers(maker.number))).await {
        Err(Refusal::Busy { .. }) => {
            running(node, rule.writer.as_ref()?).await.ok()?.first().copied()
        }
        _ => Some(maker.number),
    }
}

async fn running(node: &Node, step: &str) -> std::result::Result<Vec<u64>, Refusal> {
    match node.call(Request::Query(Query::Running(step.into()))).await? {
        Outcome::Numbers(numbers) => Ok(numbers),
        _ => Err(Refusal::Retired),
    }
}

/// The folder of one listing.
pub(crate) struct Folder<'a> {
    pub call: &'a Call,
    pub dir: DirId,
    pub path: &'a Name,
    /// If not, it is refused where it would have waited.
    pub may_wait: bool,
}

impl Folder<'_> {
    /// Returns once this node's view has all that `fillers` are known to bring.
    pub async fn await_filled(&self, fillers: &Fillers<'_>) -> Result<()> {
        for filler in fillers.steps.iter().filter(|it| it.filling == Filling::Counted) {
            self.within(filler.limit, self.await_step(filler)).await?;
        }
        let maker =
            self.call.wait(self.path, Awaited::Cluster, fillers.maker(self.node(), self.dir));
        let has_maker = maker.await?.is_some();
        for filler in Vec::from_iter(fillers.uncounted(has_maker)) {
            self.within(filler.limit, self.await_lull(filler)).await?;
        }
        match fillers.rule {
            Some(rule) => self.within(rule.wait_limit, self.await_maker(fillers)).await,
            None => Ok(()),
        }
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

    /// Whether the tasks that `query` is about end well.
    async fn await_tasks(&self, query: Query) -> Result<bool> {
        match self.node().call(Request::Query(query.clone())).await {
            Err(Refusal::Busy { .. }) => self.check_may_wait()?,
            answer => return Ok(answer.is_ok()),
        }
        let Query::Attempt(number) = query else {
            return Ok(inputs::await_answer(self.node(), query).await.is_ok());
        };
        tokio::select! {
            answer = inputs::await_answer(self.node(), query) => Ok(answer.is_ok()),
            () = self.until_awaited_by(number) => Ok(true),
        }
    }

    /// Returns once task `number`, if it has started the caller's, does nothing but wait for that.
    /// What it writes later is meant to come after this listing.
    async fn until_awaited_by(&self, number: u64) {
        let tasks = &self.call.fs.callers.tasks;
        let parent = |&pid: &u32| Some(weir_process::family(pid).ok()?.1).filter(|&it| it > 0);
        let ancestors = std::iter::successors(Some(self.call.process().pid), parent);
        let above = Vec::from_iter(ancestors.skip_while(|pid| !tasks.contains_key(pid)).skip(1));
        let number_of = |pid| Some(tasks.get(pid)?.identity.attempt?.number);
        let Some(at) = above.iter().position(|pid| number_of(pid) == Some(number)) else {
            return std::future::pending().await;
        };
        let mut looks = 0;
        while looks < IDLE_LOOKS {
            tokio::time::sleep(LOOK_EVERY).await;
            let waits = |pid: &u32| idleness::only_awaits_child(*pid, tasks.contains_key(pid));
            let is_idle = above[..=at].iter().all(waits);
            looks = if is_idle { looks + 1 } else { 0 };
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
        self.step_ends(filler).await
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
            loop {
                let has_begun = self.has_begun(filler).await;
                let tasks = running(node, filler.step).await;
                for task in tasks.map_err(|refusal| Why::from(refusal).at(self.path))? {
                    if !self.await_tasks(Query::Attempt(task)).await? {
                        return Err(Why::MemberFailed.at(self.path));
                    }
                }
                let now = changed_ns().await;
                if has_begun && now == before {
                    return Ok(());
                } else if !has_begun {
                    self.check_may_wait()?;
                    tokio::time::sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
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
        let pipeline = self.node().pipeline();
        let is_input = |name: Name| {
            let path = self.path.join(&name);
            self.call
                .is_step(|it| pipeline.awaits_name(it, &path) || pipeline.awaits_below(it, &path))
        };
        let has_input = |view: &DirView| view.entries().any(|(name, _)| is_input(name));
        if filler.filling == Filling::OneTask || self.node().look(self.dir, has_input).await {
            return true;
        }
        let steps = self.node().call(Request::Query(Query::Steps)).await;
        matches!(steps, Ok(Outcome::Steps(all)) if all.get(filler.step).is_some_and(|it| it.succeeded > 0))
    }

    /// Waits until the writer's task that made the folder has ended, with those that ran beside it, and none
    /// of that step's files grows in it. `Why::MemberFailed` if that task failed, and has left it unfinished.
    async fn await_maker(&self, fillers: &Fillers<'_>) -> Result<()> {
        let (node, dir) = (self.node(), self.dir);
        let Some((maker, rule)) = fillers.maker(node, dir).await else { return Ok(()) };
        let grows = |file: &Generation| {
            file.state == State::Growing
                && matches!(file.author, Some(Author::Task(it)) if is_writer_for(fillers.reader, rule, it))
        };
        let any_file = |view: &DirView, is_it: &dyn Fn(&Generation) -> bool| {
            let mut files =
                view.entries().filter_map(|(name, it)| Some((name, it.file()?.current.clone())));
            files.find(|(_, file)| is_it(file))
        };
        let has_ended_well = self.await_tasks(Query::Attempt(maker.number)).await?
            && self.await_tasks(Query::Peers(maker.number)).await?;
        node.sync(Topic::Dir(dir)).await;
        while let Some((name, file)) = node.look(dir, |view| any_file(view, &grows)).await {
            self.check_may_wait()?;
            await_settled(node, &Place { dir, path: self.path.join(&name), name }, file.id).await;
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
