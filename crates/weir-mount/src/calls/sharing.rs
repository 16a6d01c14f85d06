//! What a caller sees of files that tasks share under locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{GenId, Name};

use crate::calls::Call;
use crate::error::{Result, Why};
use crate::state::handles::Handle;
use crate::state::ids::Key;
use crate::state::link::NamedFile;
use crate::state::locks::Claim;
use crate::state::write::Draft;

impl Call {
    /// A rule promises its listed readers committed bytes, whatever locks they hold.
    pub fn is_listed_for(&self, link: &NamedFile) -> bool {
        let pipeline = self.fs.node.pipeline();
        self.is_step(|step| pipeline.file_rule(&link.path()).is_some_and(|it| it.is_reader(step)))
    }

    /// Records a new handle of the caller's.
    pub fn note_handle(&self, handle: &Arc<Handle>) {
        let locks = &self.process().task.locks;
        locks.opened(handle);
        if !handle.may_write {
            return;
        }
        match locks.holds(|_| true) && !self.is_listed_for(&handle.file.link) {
            true => handle.track(),
            false => handle.file.link.sharers.add(handle),
        }
        handle.write_handle.get().inspect(|write_handle| handle.joined(&write_handle.draft));
    }

    /// Whether `stat` tells the caller a growing file's real size. A database must be looked at
    /// before it can be locked, and commits only when nobody uses it.
    pub fn sees_size(&self, draft: &Draft) -> bool {
        let is_database = draft.link.sharers.has_had_record_lock.load(Relaxed);
        self.shares(draft) || is_database && !self.is_listed_for(&draft.link)
    }

    /// Whether a read-only handle should have a node id of its own, so that a lock can move it.
    pub fn reads_under_lock(&self, link: &NamedFile) -> bool {
        let is_beside = |claim: &Claim| claim.is_record_in(link.dir());
        (link.sharers.is_kept_under_lock() || self.process().task.locks.holds(is_beside))
            && !self.is_listed_for(link)
    }

    /// Whether the caller sees a growing file as on a disk: its task writes it, or holds a lock
    /// under which it was written.
    pub fn shares(&self, draft: &Draft) -> bool {
        let (process, link) = (self.process(), &draft.link);
        let guards = |claim: &Claim| {
            claim.inode == link.inode || link.sharers.is_guarded_by(draft.id, claim.inode)
        };
        draft.is_written_by(process)
            || process.task.locks.holds(guards) && !self.is_listed_for(link)
    }

    /// Whether the caller is likely to update this file under locks.
    pub fn updates_under_lock(&self, link: &NamedFile) -> bool {
        link.sharers.is_kept_under_lock() || self.process().task.locks.holds(|_| true)
    }

    /// The node id for a handle that may write to a committed generation. Those who are likely to
    /// write it together get the same, and so the same mapped pages.
    pub fn writers_key(&self, link: &NamedFile, generation: GenId) -> Key {
        let task = &self.process().task;
        match &task.step {
            _ if self.is_listed_for(link) => Key::Writable(generation, task.key),
            _ if self.updates_under_lock(link) => Key::Draft(generation),
            Some(step) => Key::WritableByStep(generation, step.clone()),
            None => Key::Writable(generation, task.key),
        }
    }

    /// Refuses a caller that believes it holds a lock which another node may have taken since.
    pub fn check_locks(&self, path: &Name) -> Result<()> {
        let process = self.process();
        match process.task.locks.lost().or_else(|| self.fs.lost_holders.above(process)) {
            Some(locked) => Err(Why::LockLost(locked).at(path)),
            None => Ok(()),
        }
    }
}
