//! Files that tasks share under locks.
//!
//! A handle ordinarily stays on the generation that it opened, and sees another task's file only
//! once that is committed. A program that takes a lock expects to see what the last holder wrote,
//! so its handles *track* their files: they move to each new generation.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use weir_core::{DirId, GenId, Name};

use crate::error::Why;
use crate::state::handles::{Content, Handle, OpenFile};
use crate::state::link::NamedFile;
use crate::state::locks::Claim;
use crate::state::tasks::callers::Process;
use crate::state::write::Draft;

/// A file is taken to be guarded by at most this many of its writers' latest locks.
const GUARDS_REMEMBERED: usize = 16;
const DIRECTORIES_REMEMBERED: usize = 1 << 16;
const LOCKED_FILES_REMEMBERED: usize = 1024;
const ANCESTORS_SEARCHED: usize = 256;

/// A task's locks, and the files that its next lock brings up to date.
#[derive(Default)]
pub(crate) struct TaskLocks {
    /// Spares the mutex to tasks that take no locks.
    is_used: AtomicBool,
    /// Oldest first.
    claims: Mutex<Vec<Weak<Claim>>>,
    locked_dirs: Mutex<HashSet<DirId>>,
    handles: Mutex<Vec<Weak<Handle>>>,
    /// The file whose lock it has lost.
    lost: OnceLock<Name>,
}

/// Who shares one file on this node.
#[derive(Default)]
pub(crate) struct Sharers {
    /// What is open of it for writing or under locks, each with its task's key.
    open: Mutex<Vec<(Weak<OpenFile>, u64)>>,
    /// The inodes of the locks under which its growing generation was written.
    guards: Mutex<(Option<GenId>, Vec<u64>)>,
    pub has_had_record_lock: AtomicBool,
    has_had_exclusive_lock: AtomicBool,
    changes: AtomicU64,
}

/// What the handles on one node id have seen of their file.
#[derive(Default)]
pub(crate) struct Seen {
    is_tracking: AtomicBool,
    has_read: AtomicBool,
    /// A lock has found it on an old generation, which it cannot leave.
    is_left_behind: AtomicBool,
    /// Its part of [`Sharers::changes`].
    own_changes: AtomicU64,
    /// The other part, when the kernel first cached a page.
    cached_at: OnceLock<u64>,
}

/// Processes outside `weir run` that have lost a lock. Their children are tasks of their own, yet
/// work under that lock, as with `flock FILE COMMAND`.
#[derive(Default)]
pub(crate) struct LostHolders {
    is_used: AtomicBool,
    processes: Mutex<Vec<Arc<Process>>>,
}

/// The latest files to be kept under locks here. The kernel forgets a file as soon as it is closed.
#[derive(Default)]
pub(crate) struct LockedFiles(Mutex<VecDeque<Arc<NamedFile>>>);

/// Drops the dead whenever the list would otherwise have to grow.
fn push_pruning<T>(list: &mut Vec<T>, item: T, is_live: impl FnMut(&T) -> bool) {
    if list.len() == list.capacity() {
        list.retain(is_live);
        list.reserve(list.len());
    }
    list.push(item);
}

impl TaskLocks {
    pub fn opened(&self, handle: &Arc<Handle>) {
        push_pruning(&mut self.handles.lock(), Arc::downgrade(handle), |it| it.strong_count() > 0);
    }

    pub fn took(&self, claim: &Arc<Claim>) {
        self.is_used.store(true, Relaxed);
        push_pruning(&mut self.claims.lock(), Arc::downgrade(claim), |it| it.strong_count() > 0);
        let mut dirs = self.locked_dirs.lock();
        if dirs.len() == DIRECTORIES_REMEMBERED {
            dirs.clear();
        }
        dirs.insert(claim.dir);
    }

    /// The latest `most` of the locks that it holds.
    pub fn spans(&self, most: usize) -> Vec<weir_core::LockSpan> {
        let claims = self.claims.lock();
        claims.iter().rev().filter_map(Weak::upgrade).take(most).map(|it| it.taken.span()).collect()
    }

    pub fn holds(&self, suits: impl Fn(&Claim) -> bool) -> bool {
        self.is_used.load(Relaxed)
            && self.claims.lock().iter().rev().filter_map(Weak::upgrade).any(|it| suits(&it))
    }

    /// The handles that a lock in `dir` may be meant to guard. A directory that has a lock of its
    /// own, such as a casacore table, is left to that.
    pub fn guarded_from(&self, dir: DirId) -> Vec<Arc<Handle>> {
        let mut handles: Vec<_> = self.handles.lock().iter().filter_map(Weak::upgrade).collect();
        let locked_dirs = self.locked_dirs.lock();
        handles.retain(|handle| {
            let own_dir = handle.file.link.dir();
            own_dir == dir || handle.may_write && !locked_dirs.contains(&own_dir)
        });
        handles
    }

    /// Lets the writes that are still in rings count as made under its locks.
    pub fn before_unlock(&self) {
        let handles: Vec<_> = self.handles.lock().iter().filter_map(Weak::upgrade).collect();
        for writer in handles.iter().filter_map(|handle| handle.write_handle.get()) {
            writer.draft.ring_slot.catch_up();
        }
    }

    pub fn lost(&self) -> Option<Name> {
        if !self.is_used.load(Relaxed) {
            return None;
        }
        // Its watcher may not have run yet.
        let oldest = self.claims.lock().iter().find_map(Weak::upgrade);
        let lost = oldest.filter(|claim| claim.taken.is_lost()).map(|claim| claim.path.clone());
        self.lost.get().cloned().or(lost)
    }
}

impl LostHolders {
    pub fn add(&self, holder: &Arc<Process>, path: &Name) {
        drop(holder.task.locks.lost.set(path.clone()));
        holder.task.fail(&format!("lost its lock on {path} while its node was cut off"));
        if holder.task.step.is_none() {
            self.processes.lock().push(holder.clone());
            self.is_used.store(true, Relaxed);
        }
    }

    pub fn above(&self, process: &Process) -> Option<Name> {
        if !self.is_used.load(Relaxed) || process.task.step.is_some() {
            return None;
        }
        let mut holders = self.processes.lock();
        holders.retain(|holder| weir_process::is_thread_of(holder.pid, holder.pid));
        self.is_used.store(!holders.is_empty(), Relaxed);
        std::iter::successors(Some(process.pid), |&pid| Some(weir_process::family(pid).ok()?.1))
            .take(ANCESTORS_SEARCHED)
            .find_map(|pid| holders.iter().find(|holder| holder.pid == pid)?.task.locks.lost())
    }
}

impl LockedFiles {
    pub fn add(&self, link: &Arc<NamedFile>, claim: &Claim) {
        let (sharers, mut links) = (&link.sharers, self.0.lock());
        let was_known = sharers.is_kept_under_lock();
        sharers.has_had_record_lock.fetch_or(!claim.is_flock, Relaxed);
        sharers.has_had_exclusive_lock.fetch_or(claim.is_exclusive, Relaxed);
        if !was_known && sharers.is_kept_under_lock() {
            links.truncate(LOCKED_FILES_REMEMBERED - 1);
            links.push_front(link.clone());
        }
    }
}

impl Sharers {
    /// A shared `flock` says nothing: HDF5 takes one on whatever it reads.
    pub fn is_kept_under_lock(&self) -> bool {
        self.has_had_record_lock.load(Relaxed) || self.has_had_exclusive_lock.load(Relaxed)
    }

    pub fn is_guarded_by(&self, generation: GenId, inode: u64) -> bool {
        let (guarded, guards) = &*self.guards.lock();
        *guarded == Some(generation) && guards.contains(&inode)
    }

    pub fn add(&self, handle: &Handle) {
        let (file, mut open) = (Arc::downgrade(&handle.file), self.open.lock());
        let task = handle.opener.task.key;
        if !open.iter().any(|known| known.0.ptr_eq(&file) && known.1 == task) {
            push_pruning(&mut open, (file, task), |it| it.0.strong_count() > 0);
        }
    }
}

impl OpenFile {
    fn is_tracking(&self) -> bool {
        self.seen.is_tracking.load(Relaxed)
    }

    fn foreign_changes(&self) -> u64 {
        self.link.sharers.changes.load(Relaxed).wrapping_sub(self.seen.own_changes.load(Relaxed))
    }

    /// A program reads it, or asks where it ends.
    pub fn note_look(&self, for_cache: bool) {
        self.seen.has_read.store(true, Relaxed);
        if for_cache {
            self.seen.cached_at.get_or_init(|| self.foreign_changes());
        }
    }

    /// Whether a write to `current` could undo an update that its program has not seen.
    pub fn has_read_older_than(&self, current: GenId) -> bool {
        self.seen.has_read.load(Relaxed)
            && self.content().generation().is_some_and(|id| id != current)
    }

    pub fn has_pages(&self) -> bool {
        self.seen.cached_at.get().is_some()
    }

    /// The kernel keeps pages for each node id apart, and writes them back whole.
    pub fn has_outdated_pages(&self) -> bool {
        self.seen.cached_at.get().is_some_and(|&changes| changes != self.foreign_changes())
    }

    pub fn move_to(&self, content: Content) {
        if let Content::Reader(_) = content {
            self.link.sharers.changes.fetch_add(1, Relaxed);
        }
        let generation = content.generation();
        let old = std::mem::replace(&mut *self.content.write(), content);
        if !matches!(&old, Content::Draft(draft) if Some(draft.id) == generation) {
            old.ring_slot().inspect(|slot| slot.close());
        }
    }

    /// Makes its reads fail from now on.
    pub fn leave_behind(&self) {
        self.seen.is_left_behind.store(true, Relaxed);
        self.move_to(Content::Unreadable(Why::Outdated));
    }

    pub fn is_left_behind(&self) -> bool {
        self.seen.is_left_behind.load(Relaxed)
    }
}

impl Handle {
    /// From now on it moves to each generation that starts here.
    pub fn track(&self) {
        self.file.seen.is_tracking.store(true, Relaxed);
        self.file.link.sharers.add(self);
    }

    /// It has begun to write `draft`. Its task's other handles move there, with all that track.
    pub fn joined(&self, draft: &Arc<Draft>) {
        self.note_guards(draft);
        for (file, task) in &*draft.link.sharers.open.lock() {
            let moves = |file: &Arc<OpenFile>| *task == self.opener.task.key || file.is_tracking();
            if let Some(file) = file.upgrade().filter(moves) {
                file.move_to(Content::Draft(draft.clone()));
            }
        }
    }

    pub fn note_change(&self, draft: &Draft) {
        self.file.seen.own_changes.fetch_add(1, Relaxed);
        self.file.link.sharers.changes.fetch_add(1, Relaxed);
        self.note_guards(draft);
    }

    /// An exclusive lock may guard any file. A shared one is taken to if it is a record lock beside
    /// the file, as SQLite's is while it makes its journals.
    fn note_guards(&self, draft: &Draft) {
        let locks = &self.opener.task.locks;
        if !locks.is_used.load(Relaxed) {
            return;
        }
        let (dir, claims) = (draft.link.dir(), locks.claims.lock());
        let (guarded, guards) = &mut *draft.link.sharers.guards.lock();
        if guarded.replace(draft.id) != Some(draft.id) {
            guards.clear();
        }
        for claim in claims.iter().rev().filter_map(Weak::upgrade).take(GUARDS_REMEMBERED) {
            if (claim.is_exclusive || claim.is_record_in(dir)) && !guards.contains(&claim.inode) {
                guards.insert(0, claim.inode);
                guards.truncate(GUARDS_REMEMBERED);
            }
        }
    }
}
