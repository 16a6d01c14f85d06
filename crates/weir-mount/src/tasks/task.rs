//! One task, and what becomes of its files.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use weir_core::{GenId, Name};
use weir_node::awaiting::Place;
use weir_node::coverage::Reads;
use weir_tasks::Failed;

use crate::files::named::NamedFile;
use crate::files::told_sizes::ToldSizes;
use crate::tasks::earlier::Earlier;
use crate::tasks::gate::Gate;
use crate::tasks::identity::Identity;
use crate::tasks::locks::TaskLocks;
use crate::tasks::stale::StaleAnswers;
use crate::tasks::totals::Totals;
use crate::tasks::views::Views;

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
    fn is_shared(&self) -> bool;
}

/// What the mount keeps about a task.
pub(crate) struct TaskState {
    pub key: u64,
    /// `None` outside `weir run`.
    pub step: Option<Arc<str>>,
    /// The process id of its `weir run`, if it is a task of another node of this host.
    pub guest: OnceLock<u32>,
    /// Set if it is an attempt of `weir work`.
    pub work: OnceLock<Box<crate::tasks::work::Work>>,
    /// How many steps come before its own.
    pub rank: u8,
    pub identity: Identity,
    /// Set under `weir run --task`.
    pub earlier: OnceLock<Box<Earlier>>,
    pub gate: Gate,
    /// Set under `weir run`.
    pub run: OnceLock<Arc<crate::tasks::run::Run>>,
    pub reads: Reads,
    /// The last that it opened of the files that a rule is to free.
    pub last_input: Mutex<Option<Place>>,
    pub totals: Arc<Totals>,
    /// Set under `weir run`.
    pub gatherer: OnceLock<weir_node::Gatherer>,
    pub locks: TaskLocks,
    pub stale: StaleAnswers,
    pub told_sizes: ToldSizes,
    /// The first path whose error failed it.
    pub failed_input: OnceLock<Name>,
    /// Turns to log its files' commits, and their failures, which must not wait behind those.
    pub turns_to_commit: Semaphore,
    pub turns_to_fail: Semaphore,
    /// False where many processes may hide behind it.
    remembers: bool,
    pub views: Views,
    pub ledger: Mutex<Ledger>,
}

/// Completes "it …".
type Mishap = Option<Arc<str>>;

#[derive(Default)]
pub(crate) struct Ledger {
    pub growing_files: HashMap<GenId, Arc<dyn Output>>,
    /// Those that are not among them for now, since they rest.
    resting: HashSet<GenId>,
    pub report: TaskReport,
    /// Each with its cause, and whether other tasks wrote it too.
    pub failures: Vec<(Arc<NamedFile>, GenId, Arc<str>, bool)>,
    /// Files that another task opened, and that it writes through an inherited descriptor.
    borrowed: HashMap<GenId, Arc<dyn Output>>,
    /// The directories of those, also once they have ended.
    pub lent_in: HashSet<Name>,
    /// Completes "it …".
    failure: Option<Arc<str>>,
    /// Set once it is over, with its mishap if it ended badly.
    end: Option<Mishap>,
}

impl TaskState {
    pub fn new(
        step: Option<Arc<str>>,
        rank: u8,
        identity: Identity,
        totals: Arc<Totals>,
        remembers: bool,
    ) -> Arc<Self> {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        let (key, (gatherer, ledger)) = (NEXT_KEY.fetch_add(1, Relaxed), Default::default());
        let shelf = identity.sources.shelf.clone();
        Arc::new(Self {
            key,
            step,
            guest: OnceLock::new(),
            work: OnceLock::new(),
            rank,
            identity,
            earlier: OnceLock::new(),
            gate: Gate::new(shelf.clone()),
            run: OnceLock::new(),
            reads: Reads::default(),
            last_input: Mutex::default(),
            totals,
            gatherer,
            locks: Default::default(),
            stale: StaleAnswers::default(),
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

    /// Fails the task, whatever its status: it commits nothing more. `cause` completes "it …".
    pub fn fail(&self, cause: &str) {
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
        let (is_deleted, is_shared) = (growing.is_deleted(), growing.is_shared());
        let mut ledger = self.ledger.lock();
        if ledger.borrowed.remove(&id).is_some() & ledger.growing_files.remove(&id).is_none() {
            return;
        }
        self.identity.made.wrote(id);
        match failure {
            _ if self.step.is_none() || is_deleted => {}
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
