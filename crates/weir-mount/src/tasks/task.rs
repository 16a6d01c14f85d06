//! One task, and what becomes of its files.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use weir_core::{GenId, Name};
use weir_fs::stores::Stores;
use weir_fs::{Earlier, Identity, Spared};
use weir_node::Gatherer;
use weir_node::awaiting::Place;
use weir_node::coverage::Reads;
use weir_tasks::Failed;

use crate::files::gaps::Gaps;
use crate::files::named::NamedFile;
use crate::files::sources::Sources;
use crate::files::told_sizes::ToldSizes;
use crate::kept::Ticket;
use crate::tasks::brought::Brought;
use crate::tasks::directories::Directories;
use crate::tasks::gate::Gate;
use crate::tasks::links::Vacated;
use crate::tasks::locks::TaskLocks;
use crate::tasks::made::Made;
use crate::tasks::missing::MissingResults;
use crate::tasks::others::OtherAttempts;
use crate::tasks::remade::Remade;
use crate::tasks::run::Run;
use crate::tasks::stale::StaleAnswers;
use crate::tasks::timing::Timing;
use crate::tasks::totals::Totals;
use crate::tasks::views::Views;
use crate::tasks::work::Work;

/// A task may end with tens of thousands of files, and each takes memory while its end is logged.
pub(crate) const ENDED_AT_ONCE: usize = 1024;
pub(crate) const PATHS_REPORTED: usize = 100;
const FAILURES_REMEMBERED: usize = 1 << 16;

/// What became of a task's files. The lists hold the first hundred.
#[derive(Clone, Debug, Default)]
pub struct TaskReport {
    pub committed: Vec<Name>,
    pub committed_count: u64,
    /// Files that were deleted or written again since are left out.
    pub failed: Vec<Failed>,
    pub failed_count: u64,
    /// Whether `weir run` may exit 0.
    pub ok: bool,
    /// Why not, although the command did.
    pub cause: Option<String>,
    /// What to do about an earlier attempt's file that was in its way.
    pub advice: Option<String>,
}

/// A growing file, as the tasks that write it know it.
pub(crate) trait Output: Send + Sync {
    fn named(&self) -> &Arc<NamedFile>;
    fn fail(&self, cause: &str);
    /// `mishap` says how, if badly.
    fn task_ended(&self, mishap: Option<&str>);
    fn is_deleted(&self) -> bool;
    fn is_excused(&self) -> bool;
    fn is_shared(&self) -> bool;
}

/// The tasks that follow one in a shell's pipeline. They are looked for once, when it is first marked.
pub(crate) struct Piped {
    pub find: Arc<dyn Fn() -> Vec<Weak<TaskState>> + Send + Sync>,
    pub found: tokio::sync::OnceCell<Vec<Weak<TaskState>>>,
}

impl Piped {
    pub async fn tasks(&self) -> impl Iterator<Item = Arc<TaskState>> {
        let find = self.find.clone();
        let look = async || tokio::task::spawn_blocking(move || find()).await.unwrap_or_default();
        self.found.get_or_init(look).await.iter().filter_map(Weak::upgrade)
    }
}

/// What the mount keeps about a task.
pub(crate) struct TaskState {
    pub key: u64,
    /// `None` outside `weir run`.
    pub step: Option<Arc<str>>,
    /// The process id of its `weir run`, if it is a task of another node of this host.
    pub guest: OnceLock<u32>,
    /// Set if it has come back, to the tag that its programs have had since it first began.
    pub resumed_tag: OnceLock<u64>,
    /// The file that it printed into until then.
    pub lost_output: OnceLock<Name>,
    /// How many steps come before its own.
    pub rank: u8,
    pub identity: Identity,
    /// `None` outside `weir run`.
    pub run: Option<Arc<Run>>,
    pub gate: Gate,
    pub made: Made,
    /// Empty under `weir run`.
    pub directories: Directories,
    pub links: Vacated,
    /// Only those where that was a file of another task, and both paths of another's folder that it has moved.
    pub removed_files: Vacated,
    pub brought: Brought,
    pub remade: Remade,
    pub sources: Sources,
    pub stores: Stores,
    pub gaps: Gaps,
    /// Set under `weir run`.
    pub piped: OnceLock<Box<Piped>>,
    pub others: OtherAttempts,
    pub reads: Reads,
    /// The last that it opened of the files that a rule is to free.
    pub last_input: Mutex<Option<Place>>,
    pub totals: Arc<Totals>,
    pub locks: TaskLocks,
    pub stale: StaleAnswers,
    pub missing: MissingResults,
    pub told_sizes: ToldSizes,
    /// The first path whose error failed it.
    pub failed_input: OnceLock<Name>,
    /// Turns to log its files' commits, and their failures, which must not wait behind those.
    pub turns_to_commit: Semaphore,
    pub turns_to_fail: Semaphore,
    /// False where many processes may hide behind it.
    remembers: bool,
    pub views: Views,
    ledger: Mutex<Ledger>,
}

/// Completes "it …".
type Mishap = Option<Arc<str>>;
/// A file that has failed, with its cause, and whether other tasks wrote it too.
pub(crate) type FailedFile = (Arc<NamedFile>, GenId, Arc<str>, bool);

/// A task's files and its end, which change under one lock.
#[derive(Default)]
struct Ledger {
    growing_files: HashMap<GenId, Arc<dyn Output>>,
    /// Those that are not among them for now, since they rest.
    resting: HashSet<GenId>,
    report: TaskReport,
    failures: Vec<FailedFile>,
    /// Files that another task opened, and that it writes through an inherited descriptor.
    borrowed: HashMap<GenId, Arc<dyn Output>>,
    /// The directories of those, also once they have ended.
    lent_in: HashSet<Name>,
    /// The paths of those that have failed.
    failed_borrowed: HashSet<Name>,
    /// And of the first few that have committed.
    committed_borrowed: Vec<Name>,
    /// Completes "it …".
    failure: Option<Arc<str>>,
    /// Set once it is over, with its mishap if it ended badly.
    end: Option<Mishap>,
}

impl TaskState {
    pub fn timing(&self) -> Option<&Arc<Timing>> {
        self.run.as_ref().map(|run| &run.timing)
    }

    pub fn new(
        run: Option<Arc<Run>>,
        rank: u8,
        identity: Identity,
        totals: Arc<Totals>,
        remembers: bool,
    ) -> Arc<Self> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        let made = Made::by(identity.attempt);
        let (directories, links, gaps, others, ledger) = Default::default();
        let sources = Sources::default();
        let shelf = sources.shelf.clone();
        Arc::new(Self {
            key: NEXT_KEY.fetch_add(1, Relaxed),
            step: run.as_ref().map(|run| run.step.clone()),
            guest: OnceLock::new(),
            resumed_tag: OnceLock::new(),
            lost_output: OnceLock::new(),
            rank,
            identity,
            run,
            gate: Gate::new(shelf.clone()),
            made,
            directories,
            links,
            removed_files: Vacated::default(),
            brought: Brought::default(),
            remade: Remade::default(),
            sources,
            stores: Stores::default(),
            gaps,
            piped: OnceLock::new(),
            others,
            reads: Reads::default(),
            last_input: Mutex::default(),
            totals,
            locks: Default::default(),
            stale: StaleAnswers::default(),
            missing: MissingResults::default(),
            told_sizes: ToldSizes::default(),
            failed_input: OnceLock::new(),
            turns_to_commit: Semaphore::new(ENDED_AT_ONCE),
            turns_to_fail: Semaphore::new(ENDED_AT_ONCE),
            remembers,
            views: Views::new(remembers, shelf),
            ledger,
        })
    }

    pub fn lone(totals: Arc<Totals>, remembers: bool) -> Arc<Self> {
        Self::new(None, 0, Identity::default(), totals, remembers)
    }

    /// Under `weir run --task`.
    pub fn earlier(&self) -> Option<&Earlier> {
        self.run.as_ref()?.earlier.as_deref()
    }

    /// Runs a change of this task's. A repeat may have the shards refuse those, if it has an id.
    pub fn signed<F: Future>(&self, change: F) -> impl Future<Output = F::Output> + use<F> {
        weir_fs::in_name_of(self.earlier().and(self.identity.task), change)
    }

    /// See [`Stores::end`].
    pub async fn end_stores(&self, node: &weir_node::Node, mishap: Option<&str>) {
        if let Some(by) = self.identity.attempt {
            self.stores.end(node, by, mishap).await;
        }
    }

    /// If it is an attempt of `weir work`, a branch, or a head whose command has ended well.
    pub fn work(&self) -> Option<&Work> {
        let run = self.run.as_ref()?;
        run.work.as_ref().or(run.late_work.get()).map(|work| &**work)
    }

    /// Whether no other task may join its files. A clean task only ends as an attempt does, and lets them.
    pub fn writes_alone(&self) -> bool {
        self.run.as_ref().is_some_and(|it| it.work.is_some())
            || self.work().is_some() && self.has_kin()
    }

    /// Whether it has ranks, or is made of some.
    pub fn has_kin(&self) -> bool {
        self.run.as_ref().is_some_and(|run| run.kin.is_several())
    }

    /// If it may come back after its node's loss.
    pub fn ticket(&self) -> Option<&Arc<Ticket>> {
        self.gaps.ticket.get()
    }

    pub fn spared(&self) -> Option<&Spared> {
        self.run.as_ref()?.spared.as_ref()
    }

    /// Under `weir run`.
    pub fn gatherer(&self) -> Option<&Gatherer> {
        self.run.as_ref().map(|run| &run.gatherer)
    }

    /// Makes this one of the tasks that write `growing`. False if its end cannot be reported.
    pub fn adopt(&self, id: GenId, growing: Arc<dyn Output>) -> bool {
        let mut ledger = self.ledger.lock();
        let is_running = self.remembers && ledger.end.is_none();
        ledger.growing_files.extend(is_running.then_some((id, growing)));
        is_running
    }

    /// Undoes that, unless the file has been told of its end.
    pub fn disown(&self, id: GenId) -> bool {
        let mut ledger = self.ledger.lock();
        ledger.end.is_none() && ledger.growing_files.remove(&id).is_some()
    }

    /// Lets go of one of its files if `rests`, which is asked while it can tell that file nothing.
    pub fn lay_to_rest(&self, id: GenId, rests: impl FnOnce() -> bool) {
        let mut ledger = self.ledger.lock();
        let is_well = ledger.end.is_none() && ledger.failure.is_none();
        if is_well && ledger.growing_files.contains_key(&id) && rests() {
            ledger.growing_files.remove(&id);
            ledger.resting.insert(id);
        }
    }

    /// Takes a resting file back. Gives the news that it has missed: the task's failure, and its end.
    pub fn wake(&self, id: GenId, growing: Arc<dyn Output>) -> (Mishap, Option<Mishap>) {
        let mut ledger = self.ledger.lock();
        ledger.resting.remove(&id);
        ledger.growing_files.insert(id, growing);
        (ledger.failure.clone(), ledger.end.clone())
    }

    pub fn resting_files(&self) -> Vec<GenId> {
        self.ledger.lock().resting.iter().copied().collect()
    }

    /// Some of the growing files that it writes, of those that are awake.
    pub fn growing_files(&self, most: usize) -> Vec<GenId> {
        self.ledger.lock().growing_files.keys().take(most).copied().collect()
    }

    pub fn borrowed_files(&self) -> Vec<GenId> {
        self.ledger.lock().borrowed.keys().copied().collect()
    }

    /// Has `growing` fail with this task, which writes it without having opened it.
    pub fn borrow(&self, id: GenId, growing: Arc<dyn Output>) {
        let (directory, mut ledger) = (growing.named().path().split().0.into(), self.ledger.lock());
        ledger.lent_in.insert(directory);
        ledger.borrowed.insert(id, growing);
    }

    /// The files that it has borrowed and that have failed, so that what it wrote there may be lost.
    pub fn failed_borrowed(&self) -> HashSet<Name> {
        self.ledger.lock().failed_borrowed.clone()
    }

    pub fn committed_borrowed(&self) -> Vec<Name> {
        self.ledger.lock().committed_borrowed.clone()
    }

    /// The directories of the files that it has borrowed.
    pub fn lent_in(&self) -> HashSet<Name> {
        self.ledger.lock().lent_in.clone()
    }

    /// Fails the task, whatever its status: it commits nothing more. `cause` completes "it …".
    pub fn fail(&self, cause: &str) {
        self.ticket().inspect(|ticket| ticket.void());
        let mut ledger = self.ledger.lock();
        if self.remembers {
            ledger.failure.get_or_insert_with(|| cause.into());
        }
        let growing_files: Vec<_> =
            ledger.growing_files.values().chain(ledger.borrowed.values()).cloned().collect();
        drop(ledger);
        let cause = format!("its task {cause}");
        growing_files.iter().for_each(|growing| growing.fail(&cause));
    }

    pub fn is_over(&self) -> bool {
        self.ledger.lock().end.is_some()
    }

    /// Why it has failed, if [`TaskState::fail`] has been called.
    pub fn failure(&self) -> Option<Arc<str>> {
        self.ledger.lock().failure.clone()
    }

    /// Records that a growing file's end is in the log.
    pub fn settled(&self, id: GenId, growing: &dyn Output, failure: Option<&Arc<str>>) {
        let is_void = if failure.is_some() { growing.is_excused() } else { growing.is_deleted() };
        let is_shared = growing.is_shared();
        let failed_path = failure.filter(|_| !is_void).map(|_| growing.named().path());
        let mut ledger = self.ledger.lock();
        if ledger.borrowed.remove(&id).is_some() & ledger.growing_files.remove(&id).is_none() {
            ledger.failed_borrowed.extend(failed_path);
            if failure.is_none() && !is_void && ledger.committed_borrowed.len() < PATHS_REPORTED {
                ledger.committed_borrowed.push(growing.named().path());
            }
            return;
        }
        self.made.wrote(id, is_shared);
        match failure {
            _ if self.step.is_none() || is_void => {}
            Some(cause) if ledger.failures.len() < FAILURES_REMEMBERED => {
                ledger.failures.push((growing.named().clone(), id, cause.clone(), is_shared));
            }
            Some(_) => ledger.report.failed_count += 1,
            None => {
                ledger.report.committed_count += 1;
                if ledger.report.committed.len() < PATHS_REPORTED {
                    ledger.report.committed.push(growing.named().path());
                }
            }
        }
    }

    /// The failures that [`Self::take_settled`] has yet to take.
    pub fn failed_files(&self) -> Vec<FailedFile> {
        self.ledger.lock().failures.clone()
    }

    /// Takes the commits and failures that have been [settled](Self::settled) since the last call.
    pub fn take_settled(&self) -> (TaskReport, Vec<FailedFile>) {
        let mut ledger = self.ledger.lock();
        (std::mem::take(&mut ledger.report), std::mem::take(&mut ledger.failures))
    }

    /// Tells the task's growing files that it is over, but for those that rest. `mishap` says how, if badly.
    pub fn conclude(&self, mishap: impl FnOnce() -> Option<String>) {
        let mut ledger = self.ledger.lock();
        if ledger.end.is_some() {
            return;
        }
        let has_files = !ledger.growing_files.is_empty() || !ledger.resting.is_empty();
        let mishap: Mishap = has_files.then(mishap).flatten().map(Into::into);
        ledger.end = Some(mishap.clone());
        let growing_files = Vec::from_iter(ledger.growing_files.values().cloned());
        drop(ledger);
        growing_files.iter().for_each(|growing| growing.task_ended(mishap.as_deref()));
    }
}
