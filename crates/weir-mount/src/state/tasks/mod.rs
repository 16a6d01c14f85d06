//! Tasks: one `weir run` with its descendants, or one process outside any.

pub mod callers;
pub mod identity;
pub mod made;
pub mod removals;

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use weir_core::{DirId, GenId, Name};

use crate::state::coverage::Reads;
use crate::state::link::NamedFile;
use crate::state::tasks::identity::Identity;
use crate::state::write::Draft;

/// A task may end with tens of thousands of files, and each takes memory while its end is logged.
pub(crate) const ENDED_AT_ONCE: usize = 1024;
pub(crate) const PATHS_REPORTED: usize = 100;
const DIRECTORIES_REMEMBERED: usize = 1 << 16;
const FAILURES_REMEMBERED: usize = 1 << 16;
/// Reads of about this size cost the same with and without the page cache, the first time.
const BULK_BYTES: u64 = 96 << 10;

/// What became of a task's files. The lists hold the first hundred.
#[derive(Clone, Debug, Default)]
pub struct TaskReport {
    pub committed: Vec<Name>,
    pub committed_count: u64,
    /// Files that were deleted or written again since are left out.
    pub failed: Vec<crate::failures::Failed>,
    pub failed_count: u64,
    /// Whether `weir run` may exit 0.
    pub ok: bool,
    /// Why not, although the command did.
    pub cause: Option<String>,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub bytes_written: AtomicU64,
    pub bytes_read: AtomicU64,
    /// A moving average of what its programs' own reads ask for. 0 before the first.
    read_call_bytes: AtomicU64,
}

impl Totals {
    /// Two threads may overwrite each other's sample, which does an average no harm.
    pub fn note_read_call(&self, bytes: u64) {
        let average = match self.read_call_bytes.load(Relaxed) {
            0 => BULK_BYTES,
            average => average,
        };
        self.read_call_bytes.store(average - average / 64 + bytes.div_ceil(64), Relaxed);
    }

    /// True until the step has shown otherwise.
    pub fn reads_in_bulk(&self) -> bool {
        !(1..BULK_BYTES / 2).contains(&self.read_call_bytes.load(Relaxed))
    }
}

/// What the mount keeps about a task.
pub(crate) struct TaskState {
    pub key: u64,
    /// `None` outside `weir run`.
    pub step: Option<Arc<str>>,
    /// How many steps come before its own.
    pub rank: u8,
    pub identity: Identity,
    pub reads: Reads,
    pub totals: Arc<Totals>,
    /// Set under `weir run`.
    pub gatherer: OnceLock<weir_node::Gatherer>,
    pub locks: crate::state::locks::TaskLocks,
    /// The first path whose error failed it.
    pub failed_input: OnceLock<Name>,
    /// Turns to log its files' commits, and their failures, which must not wait behind those.
    pub turns_to_commit: Semaphore,
    pub turns_to_fail: Semaphore,
    /// False where many processes may hide behind it, so that every look is a first one.
    remembers: bool,
    synced: Mutex<HashSet<DirId>>,
    /// The directories whose names it has checked, after the kernel may have skipped them.
    checked: Mutex<HashSet<DirId>>,
    pub ledger: Mutex<Ledger>,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub drafts: HashMap<GenId, Arc<Draft>>,
    pub report: TaskReport,
    /// Each with its cause, and whether other tasks wrote it too.
    pub failures: Vec<(Arc<NamedFile>, GenId, Arc<str>, bool)>,
    /// Files that another task opened, and that it writes through an inherited descriptor.
    borrowed: HashMap<GenId, Arc<Draft>>,
    /// Completes "it …".
    failure: Option<Arc<str>>,
    ended: bool,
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
        let (key, (gatherer, synced, checked, ledger)) =
            (NEXT_KEY.fetch_add(1, Relaxed), Default::default());
        Arc::new(Self {
            key,
            step,
            rank,
            identity,
            reads: Reads::default(),
            totals,
            gatherer,
            locks: Default::default(),
            failed_input: OnceLock::new(),
            turns_to_commit: Semaphore::new(ENDED_AT_ONCE),
            turns_to_fail: Semaphore::new(ENDED_AT_ONCE),
            remembers,
            synced,
            checked,
            ledger,
        })
    }

    pub fn lone(totals: Arc<Totals>, remembers: bool) -> Arc<Self> {
        Self::new(None, 0, Identity::default(), totals, remembers)
    }

    pub fn has_synced(&self, dir: DirId) -> bool {
        self.synced.lock().contains(&dir)
    }

    pub fn note_synced(&self, dir: DirId) {
        self.remember(&self.synced, dir);
    }

    /// Its next look at any directory is a first one again.
    pub fn forget_synced(&self) {
        self.synced.lock().clear();
        self.checked.lock().clear();
    }

    pub fn has_checked(&self, dir: DirId) -> bool {
        self.checked.lock().contains(&dir)
    }

    pub fn note_checked(&self, dir: DirId) {
        self.remember(&self.checked, dir);
    }

    fn remember(&self, dirs: &Mutex<HashSet<DirId>>, dir: DirId) {
        let mut dirs = dirs.lock();
        if dirs.len() == DIRECTORIES_REMEMBERED {
            dirs.clear();
        }
        dirs.extend(self.remembers.then_some(dir));
    }

    /// Makes this one of the tasks that write `draft`. False if its end cannot be reported.
    pub fn adopt(&self, draft: &Arc<Draft>) -> bool {
        let mut ledger = self.ledger.lock();
        let is_running = self.remembers && !ledger.ended;
        ledger.drafts.extend(is_running.then(|| (draft.id, draft.clone())));
        is_running
    }

    /// Some of the growing files that it writes.
    pub fn drafts(&self, most: usize) -> Vec<Arc<Draft>> {
        self.ledger.lock().drafts.values().take(most).cloned().collect()
    }

    /// Has `draft` fail with this task, which writes it without having opened it.
    pub fn borrow(&self, draft: &Arc<Draft>) {
        self.ledger.lock().borrowed.insert(draft.id, draft.clone());
    }

    /// Fails the task, whatever its status: it commits nothing more. `cause` completes "it …".
    ///
    /// Outside `weir run` only the files that it is writing now fail. A shell or a notebook has no
    /// step to say that it handles errors, and could never write again.
    pub fn fail(&self, cause: &str) {
        let mut ledger = self.ledger.lock();
        if self.step.is_some() {
            ledger.failure.get_or_insert_with(|| cause.into());
        }
        let drafts: Vec<_> =
            ledger.drafts.values().chain(ledger.borrowed.values()).cloned().collect();
        drop(ledger);
        let cause = format!("its task {cause}");
        drafts.iter().for_each(|draft| draft.fail(&cause));
    }

    /// Why it has failed, if [`TaskState::fail`] has been called.
    pub fn failure(&self) -> Option<Arc<str>> {
        self.ledger.lock().failure.clone()
    }

    /// Records that a draft's end is in the log.
    pub fn settled(&self, draft: &Draft, failure: Option<&Arc<str>>) {
        let (is_deleted, is_shared) = (draft.is_deleted(), draft.is_shared());
        let mut ledger = self.ledger.lock();
        if ledger.borrowed.remove(&draft.id).is_some() & ledger.drafts.remove(&draft.id).is_none() {
            return;
        }
        self.identity.wrote(&draft.link);
        self.identity.made.wrote(draft.id);
        match failure {
            _ if self.step.is_none() || is_deleted => {}
            Some(cause) if ledger.failures.len() < FAILURES_REMEMBERED => {
                ledger.failures.push((draft.link.clone(), draft.id, cause.clone(), is_shared));
            }
            Some(_) => ledger.report.failed_count += 1,
            None => {
                ledger.report.committed_count += 1;
                if ledger.report.committed.len() < PATHS_REPORTED {
                    ledger.report.committed.push(draft.link.path());
                }
            }
        }
    }

    /// Tells the task's growing files that it is over. `mishap` says how, if badly.
    pub fn conclude(&self, mishap: impl FnOnce() -> Option<String>) -> Vec<Arc<Draft>> {
        let mut ledger = self.ledger.lock();
        let was_running = !std::mem::replace(&mut ledger.ended, true);
        let drafts: Vec<_> = ledger.drafts.values().filter(|_| was_running).cloned().collect();
        drop(ledger);
        if !drafts.is_empty() {
            let mishap = mishap();
            drafts.iter().for_each(|draft| draft.task_ended(mishap.as_deref()));
        }
        drafts
    }
}
