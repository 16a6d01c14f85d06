//! Files that tasks share under locks.
//!
//! A handle ordinarily stays on the generation that it opened, and sees another task's file only
//! once that is committed. A program that takes a lock expects to see what the last holder wrote,
//! so its handles *track* their files: they move to each new generation.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use weir_core::GenId;

use crate::error::Why;
use crate::files::sharers::GUARDS_REMEMBERED;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Content, Handle, OpenFile, Openers, Sharing};
use crate::handles::mappers::still_open;
use crate::tasks::task::TaskState;
use crate::weak_collections::{Member, push_pruning};

impl Sharing {
    pub fn openers_of(&self, inode: u64) -> Option<Arc<Member<Openers>>> {
        self.by_inode.get(inode)
    }

    pub fn handles_of(&self, task: u64) -> Vec<Arc<Handle>> {
        self.by_task.get(task).map_or_else(Vec::new, |handles| still_open(&handles))
    }

    /// A file has lost its name, and lives on as these `twins`.
    pub fn note_removed_twin(&self, inode: u64, twins: &[GenId]) {
        if let Some(openers) = self.openers_of(inode).filter(|_| !twins.is_empty()) {
            let removed = (Arc::downgrade(&openers), twins.to_vec());
            push_pruning(&mut self.removed_twins.lock(), removed, |it| it.0.strong_count() > 0);
        }
    }

    /// The readers of such files, one of whose twins `is_changed`.
    pub fn readers_of_removed_twins(&self, is_changed: impl Fn(GenId) -> bool) -> Vec<Arc<Handle>> {
        let removed = self.removed_twins.lock();
        let changed = removed.iter().filter(|it| it.1.iter().any(|&twin| is_changed(twin)));
        changed.filter_map(|it| it.0.upgrade()).flat_map(|it| it.able_readers()).collect()
    }
}

impl Openers {
    fn able_readers(&self) -> Vec<Arc<Handle>> {
        still_open(&self.readers).into_iter().filter(|it| !it.file.is_left_behind()).collect()
    }
}

impl OpenFile {
    pub fn is_for_appenders(&self) -> bool {
        let handles = self.handles();
        handles.iter().all(|handle| !handle.may_read)
            && handles.iter().any(|handle| handle.appends.load(Relaxed))
    }

    fn is_tracking(&self) -> bool {
        self.seen.is_tracking.load(Relaxed)
    }

    /// Whether a write to `current` could undo an update that its program has not seen.
    pub fn has_read_older_than(&self, current: GenId) -> bool {
        self.seen.has_read.load(Relaxed)
            && self.content().generation().is_some_and(|id| id != current)
    }

    pub fn reading_tasks(&self) -> Vec<Arc<TaskState>> {
        let readers = self.handles().into_iter().filter(|handle| handle.may_read);
        readers.map(|handle| handle.opener.task.clone()).collect()
    }

    pub fn move_to(self: &Arc<Self>, content: Content) {
        match &content {
            Content::Reader(_) => self.outdate_pages(),
            Content::Growing(growing) => {
                self.reading_tasks().iter().for_each(|task| growing.note_reader(task))
            }
            Content::Unreadable(_) => {}
        }
        self.seen
            .is_left_behind
            .store(matches!(content, Content::Unreadable(Why::Outdated)), Relaxed);
        let generation = content.generation();
        let old = std::mem::replace(&mut *self.content.write(), content);
        old.ring_slot().filter(|slot| !self.has_ring_slot(slot)).inspect(|slot| slot.close());
        if !matches!(&old, Content::Growing(growing) if Some(growing.id) == generation) {
            self.seen.is_misled.fetch_or(old.generation() != generation, SeqCst);
            self.follow();
        }
    }

    pub fn is_left_behind(&self) -> bool {
        self.seen.is_left_behind.load(Relaxed)
    }
}

impl Handle {
    /// From now on it moves to each generation that starts here.
    pub fn track(&self) {
        self.file.seen.is_tracking.store(true, Relaxed);
        self.note_sharer();
    }

    pub fn note_sibling(self: &Arc<Self>) {
        push_pruning(&mut self.siblings.lock(), Arc::downgrade(self), |it| it.strong_count() > 0);
    }

    pub fn note_sharer(&self) {
        let (file, mut open) = (Arc::downgrade(&self.file), self.file.openers.tasks.lock());
        let task = self.opener.task.key;
        if !open.iter().any(|known| known.0.ptr_eq(&file) && known.1 == task) {
            push_pruning(&mut open, (file, task), |it| it.0.strong_count() > 0);
        }
    }

    pub fn task_handles(&self) -> Vec<Arc<Handle>> {
        still_open(&self.siblings)
    }

    /// Its task's handles that only read its file, and still can.
    pub fn own_readers(&self) -> Vec<Arc<Handle>> {
        self.readers_of(self.opener.task.key)
    }

    /// The same for the task with this key.
    pub fn readers_of(&self, task: u64) -> Vec<Arc<Handle>> {
        self.readers().into_iter().filter(|it| it.opener.task.key == task).collect()
    }

    /// The same for all tasks.
    pub fn readers(&self) -> Vec<Arc<Handle>> {
        self.file.openers.able_readers()
    }

    /// Its task's handles that any lock on it is likely to be meant for: those beside it, and
    /// read-write ones in a directory that has no lock of its own, as a casacore table has.
    pub fn neighbours(&self) -> Vec<Arc<Handle>> {
        let (dir, mut handles) = (self.file.named.dir(), self.task_handles());
        let locked_dirs = self.opener.task.locks.locked_dirs.lock();
        handles.retain(|handle| {
            let own_dir = handle.file.named.dir();
            own_dir == dir || handle.may_write && !locked_dirs.contains(&own_dir)
        });
        handles
    }

    /// Lets the writes that are still in its task's rings and mappings count as made under its locks.
    pub fn before_unlock(&self) {
        for handle in self.task_handles().iter().filter(|handle| handle.may_write) {
            handle.write_handle.get().inspect(|writer| _ = writer.growing.ring_slot.catch_up());
            if handle.file.has_pages() {
                *handle.file.seen.given_up.lock() = handle.guards();
                handle.file.seen.unlocks.fetch_add(1, SeqCst);
            }
        }
    }

    /// Whether `holds` of its file, or of the same file as another of its task's handles may write it.
    pub fn any_in_task(&self, holds: impl Fn(&OpenFile) -> bool) -> bool {
        let is_same =
            |it: &&Arc<Self>| it.may_write && Arc::ptr_eq(&it.file.named, &self.file.named);
        let openers = self.file.openers.tasks.lock().len();
        holds(&self.file)
            || openers > 1 && self.task_handles().iter().filter(is_same).any(|it| holds(&it.file))
    }

    /// It has begun to write `growing`. Its task's other handles move there, with all that track. But
    /// one that has missed a generation stays behind, so that its write is refused until its next lock.
    pub fn joined(&self, growing: &Arc<GrowingFile>) {
        self.note_guards(growing);
        let Some(openers) = self.file.openers.sibling(growing.named.inode) else { return };
        let before =
            growing.named.last_entry().file().and_then(|it| Some(it.previous.as_ref()?.id));
        let has_missed = |file: &OpenFile| {
            file.has_read_older_than(growing.id)
                && before.is_some_and(|id| file.has_read_older_than(id))
        };
        for (file, task) in &*openers.tasks.lock() {
            let moves = |file: &Arc<OpenFile>| {
                !file.is_left_behind()
                    && (*task == self.opener.task.key || file.is_tracking() && !has_missed(file))
            };
            if let Some(file) = file.upgrade().filter(moves) {
                file.move_to(Content::Growing(growing.clone()));
            }
        }
    }

    pub fn note_change(&self, growing: &GrowingFile) {
        self.note_passing_change(growing, &[]);
    }

    /// The FUSE inodes that it has `passed` will write nothing back over it, and so stay up to date.
    pub fn note_passing_change(&self, growing: &GrowingFile, passed: &[Arc<OpenFile>]) {
        let mut changes = self.file.named.sharers.changes.lock();
        for file in passed.iter().chain([&self.file]) {
            file.seen.own_changes.fetch_add(1, Relaxed);
        }
        *changes += 1;
        drop(changes);
        self.note_guards(growing);
    }

    fn note_guards(&self, growing: &GrowingFile) {
        if self.opener.task.locks.is_used.load(Relaxed) {
            growing.named.sharers.guard(growing.id, self.guards());
        }
    }

    /// The inodes of its task's locks that may be meant for it. An exclusive lock may guard any file. A
    /// shared one is taken to if it is a record lock beside the file, as SQLite's is while it makes its journals.
    fn guards(&self) -> Vec<u64> {
        let (dir, claims) = (self.file.named.dir(), self.opener.task.locks.claims.lock());
        let latest = claims.iter().rev().filter_map(Weak::upgrade).take(GUARDS_REMEMBERED);
        latest.filter(|it| it.is_exclusive || it.is_record_in(dir)).map(|it| it.inode).collect()
    }
}
