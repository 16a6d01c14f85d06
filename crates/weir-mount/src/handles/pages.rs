//! What the kernel has of an open file. It keeps pages and a size for each FUSE inode apart, and hears
//! nothing of what is written through another.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use weir_core::GenId;

use crate::handles::handle::{Content, Handle, OpenFile, Openers};
use crate::handles::mappers::still_open;
use crate::weak_collections::push_pruning;

impl OpenFile {
    pub(super) fn foreign_changes(&self) -> u64 {
        let changes = self.named.sharers.changes.lock();
        changes.wrapping_sub(self.seen.own_changes.load(Relaxed))
    }

    /// A program reads it, or asks where it ends.
    pub fn note_look(&self, for_cache: bool) {
        self.seen.has_read.store(true, Relaxed);
        if for_cache && !self.has_pages() {
            let _no_unseen_write = self.openers.followers.write();
            self.seen.cached_at.lock().get_or_insert_with(|| self.foreign_changes());
        }
    }

    pub fn has_pages(&self) -> bool {
        self.seen.cached_at.lock().is_some()
    }

    /// The kernel writes pages back whole, which would undo what has changed since it read them.
    pub fn has_outdated_pages(&self) -> bool {
        let cached_at = *self.seen.cached_at.lock();
        cached_at.is_some_and(|changes| changes != self.foreign_changes())
    }

    /// Its pages are up to date once `drop_all` has run.
    pub async fn renew_pages<T>(&self, drop_all: impl Future<Output = T>) -> T {
        let changes = self.foreign_changes();
        let dropped = drop_all.await;
        if let Some(cached_at) = &mut *self.seen.cached_at.lock() {
            *cached_at = changes.max(*cached_at);
        }
        dropped
    }

    /// As [`OpenFile::renew_pages`], where `drop_some` makes up for one change alone.
    pub async fn mend_pages(&self, drop_some: impl Future<Output = ()>) {
        let changes = self.foreign_changes();
        drop_some.await;
        let mut cached_at = self.seen.cached_at.lock();
        if let Some(at) = cached_at.as_mut().filter(|at| **at < changes) {
            *at += 1;
        }
    }

    /// Counts a change that no other FUSE inode here has made, or has to know of.
    pub fn outdate_pages(&self) {
        self.seen.own_changes.fetch_sub(1, Relaxed);
    }

    /// Whether the kernel's pages and size may be another generation's. The caller is to mend that.
    pub fn take_misled(&self) -> bool {
        self.seen.is_misled.swap(false, SeqCst)
    }

    /// Counts it among those that must hear of changes, if it is on a growing file.
    pub(super) fn follow(self: &Arc<Self>) {
        let Content::Growing(growing) = self.content() else { return };
        let (this, mut followers) = (Arc::downgrade(self), self.openers.followers.write());
        if !followers.iter().any(|known| known.ptr_eq(&this)) {
            push_pruning(&mut followers, this, |it| it.strong_count() > 0);
        }
        if self.peers_among(&followers, growing.id).next().is_some() {
            self.seen.is_misled.store(true, SeqCst);
            growing.ring_slot.close();
        }
    }

    fn peers_among(
        &self,
        followers: &[Weak<Self>],
        generation: GenId,
    ) -> impl Iterator<Item = Arc<Self>> {
        followers.iter().filter_map(Weak::upgrade).filter(move |it| {
            it.fuse_ino != self.fuse_ino && it.content.read().generation() == Some(generation)
        })
    }

    /// What is open of a growing generation under other FUSE inodes.
    pub fn peers(&self, generation: GenId) -> Vec<Arc<Self>> {
        self.peers_among(&self.openers.followers.read(), generation).collect()
    }

    /// Given only if the kernel need not be told of a change. That stays so while it is kept.
    pub fn if_alone(&self, generation: GenId) -> Option<impl Sized> {
        let followers = self.openers.followers.read();
        let is_alone = !self.has_pages()
            && !self.seen.is_misled.load(SeqCst)
            && self.peers_among(&followers, generation).next().is_none();
        is_alone.then_some(followers)
    }

    /// Old pages are on their way into a FUSE inode. A handle that has been left behind on it could
    /// read them without asking, so its task has failed.
    pub fn note_refill(&self) {
        let is_here = |it: &Arc<Handle>| it.file.fuse_ino == self.fuse_ino;
        for handle in still_open(&self.openers.left_behind).into_iter().filter(is_here) {
            let path = self.named.path();
            handle.opener.task.fail(&format!(
                "may have read old bytes of {path}, which has been written since it was opened; \
                 open it again after each change or lock"
            ));
        }
    }
}

impl Openers {
    fn files(&self, suits: impl Fn(&OpenFile, u64) -> bool) -> Vec<Arc<OpenFile>> {
        let open = self.tasks.lock().clone();
        let open =
            open.iter().filter_map(|(file, task)| file.upgrade().filter(|it| suits(it, *task)));
        let mut open = Vec::from_iter(open);
        open.sort_unstable_by_key(|it| it.fuse_ino);
        open.dedup_by_key(|it| it.fuse_ino);
        open
    }

    /// What a task has open in a way that lets it change pages.
    pub fn mappable_by(&self, task: u64) -> Vec<Arc<OpenFile>> {
        let is_own = |handle: &Arc<Handle>| handle.opener.task.key == task;
        self.files(|file, by| by == task && file.mappable_handles().iter().any(is_own))
    }

    /// Those of [`Openers::mappable_by`] that have pages.
    pub fn mapped_by(&self, task: u64) -> Vec<Arc<OpenFile>> {
        self.mappable_by(task).into_iter().filter(|file| file.has_pages()).collect()
    }

    /// What a task only reads, has pages of, and would take along to a generation that it writes.
    pub fn read_by(&self, task: u64) -> Vec<Arc<OpenFile>> {
        let only_reads = |handle: &Arc<Handle>| handle.opener.task.key == task && !handle.may_write;
        self.files(|file, by| {
            let handles = file.handles();
            by == task && file.has_pages() && !handles.is_empty() && handles.iter().all(only_reads)
        })
    }

    /// Where a lock's last holder may have changed pages. Those that are still in use are left alone:
    /// they may hold a locked mutex.
    pub fn handed_on(&self) -> Vec<Arc<OpenFile>> {
        self.files(|file, _| file.seen.unlocks.load(SeqCst) > 0)
    }
}

impl Handle {
    /// Where its task may have changed pages that it is to show, and that are not its FUSE inode's.
    pub fn mappings_ahead(&self) -> Vec<Arc<OpenFile>> {
        let (openers, task) = (&self.file.openers, self.opener.task.key);
        let is_this = |it: &(Weak<OpenFile>, u64)| it.0.as_ptr() == Arc::as_ptr(&self.file);
        let goes_along = |open: &[_]| open.len() > 1 && open.iter().any(is_this);
        if !goes_along(&openers.tasks.lock()) {
            return Vec::new();
        }
        let mut mapped = openers.mapped_by(task);
        mapped.retain(|file| file.fuse_ino != self.file.fuse_ino);
        mapped
    }

    /// The other FUSE inodes under which its task can change a growing generation's pages.
    pub fn mappable_peers(&self, generation: GenId) -> Vec<Arc<OpenFile>> {
        let is_own = |handle: &Arc<Self>| handle.opener.task.key == self.opener.task.key;
        let mut peers = self.file.peers(generation);
        peers.retain(|peer| peer.mappable_handles().iter().any(is_own));
        peers
    }

    /// Whether its file is open for appending under another FUSE inode.
    pub fn has_rival_appender(&self) -> bool {
        let is_rival = |file: &OpenFile, _| {
            file.fuse_ino != self.file.fuse_ino
                && file.handles().iter().any(|it| it.may_write && it.appends.load(Relaxed))
        };
        !self.file.openers.files(is_rival).is_empty()
    }

    /// Whether a write at `offset` may be an `RWF_APPEND` that is not at the file's end by the time it is made.
    /// The kernel sends that as a plain write, at the size that it knows, which is at least `least_end`.
    pub fn may_append_amiss(&self, offset: u64, least_end: u64) -> bool {
        let is_rival = |file: &OpenFile, _| {
            file.fuse_ino != self.file.fuse_ino && file.handles().iter().any(|it| it.may_write)
        };
        let size = self.size();
        offset >= least_end.min(size)
            && (offset != size
                || self.write_handle.get().is_none()
                || !self.file.openers.files(is_rival).is_empty())
    }

    /// It has asked for its FUSE inode's first page. A ring would not see that changed.
    pub fn close_siblings_rings(&self) {
        let is_same = |it: &&Arc<Self>| Arc::ptr_eq(&it.file.named, &self.file.named);
        self.task_handles().iter().filter(is_same).for_each(|it| it.close_ring());
    }

    /// Makes its reads fail from now on.
    pub fn leave_behind(self: &Arc<Self>) {
        self.file.move_to(Content::Unreadable(crate::error::Why::Outdated));
        let mut behind = self.file.openers.left_behind.lock();
        push_pruning(&mut behind, Arc::downgrade(self), |it| it.strong_count() > 0);
    }
}

impl crate::handles::handle::Sharing {
    /// Whether a read-only handle is on this generation of a file.
    pub fn has_reader(&self, inode: u64, generation: GenId) -> bool {
        let shows = |reader: &Arc<Handle>| reader.file.content().generation() == Some(generation);
        let openers = self.by_inode.get(inode);
        openers.is_some_and(|openers| still_open(&openers.readers).iter().any(shows))
    }

    /// Whether `task` has a handle that has been left behind on one of a file's FUSE inodes.
    pub fn has_left_behind(
        &self,
        inode: u64,
        fuse_ino: u64,
        task: &crate::tasks::task::TaskState,
    ) -> bool {
        let is_its = |handle: &Arc<Handle>| {
            handle.file.fuse_ino == fuse_ino && handle.opener.task.key == task.key
        };
        let openers = self.by_inode.get(inode);
        openers.is_some_and(|openers| still_open(&openers.left_behind).iter().any(is_its))
    }
}
