//! What a caller sees of files that tasks share under locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::GenId;

use crate::calls::call::Call;
use crate::files::named::NamedFile;
use crate::growing::file::GrowingFile;
use crate::handles::handle::Handle;
use crate::ids::inode::{Inode, Key};
use crate::tasks::task::TaskState;

/// A rule promises its listed readers committed bytes, whatever locks they hold.
pub(crate) fn is_listed_for(call: &Call, named: &NamedFile) -> bool {
    let pipeline = call.fs.node.pipeline();
    call.is_step(|step| pipeline.file_rule(&named.path()).is_some_and(|it| it.is_reader(step)))
}

/// Records a new handle of the caller's.
pub(crate) fn note_handle(call: &Call, handle: &Arc<Handle>) {
    let locks = &call.process().task.locks;
    handle.note_sibling();
    handle.note_open();
    if !handle.may_write {
        return;
    }
    if !handle.may_read && handle.file.is_for_appenders() {
        handle.file.named.sharers.appenders_id.store(handle.file.node_id, Relaxed);
    }
    match locks.holds(|_| true) && !is_listed_for(call, &handle.file.named) {
        true => handle.track(),
        false => handle.note_sharer(),
    }
    handle.write_handle.get().inspect(|write_handle| handle.joined(&write_handle.growing));
}

/// Whether `stat` tells the caller a growing file's real size. A database must be looked at
/// before it can be locked, and commits only when nobody uses it.
pub(crate) fn sees_size(call: &Call, growing: &GrowingFile) -> bool {
    let is_database = growing.named.sharers.is_database.load(Relaxed);
    shares(call, growing) || is_database && !is_listed_for(call, &growing.named)
}

/// Whether a read-only handle should have a node id of its own, so that a lock can move it.
pub(crate) fn reads_under_lock(call: &Call, named: &NamedFile) -> bool {
    (named.sharers.is_kept_under_lock() || holds_lock_beside(call, named))
        && !is_listed_for(call, named)
}

fn holds_lock_beside(call: &Call, named: &NamedFile) -> bool {
    call.process().task.locks.holds(|claim| claim.is_record_in(named.dir()))
}

/// The node id for a caller whose `open` would otherwise have to walk the path again for one.
pub(crate) fn readers_key(call: &Call, named: &NamedFile, generation: GenId) -> Option<Key> {
    (holds_lock_beside(call, named) && !is_listed_for(call, named)).then_some(())?;
    let key = Key::LockedReaders(generation, call.process().task.key);
    let known = call.fs.inodes.id_of(&key).and_then(|id| call.fs.inodes.get(id).ok());
    let has_moved = matches!(known.as_deref(), Some(Inode::File(node))
        if node.open_file().is_some_and(|file| file.content().generation() != Some(generation)));
    (!has_moved).then_some(key)
}

/// Whether the caller sees a growing file as on a disk: its task writes it, or holds a lock
/// under which it was written.
pub(crate) fn shares(call: &Call, growing: &GrowingFile) -> bool {
    let (process, named) = (call.process(), &growing.named);
    growing.is_written_by(process)
        || guards(&process.task, named, growing.id) && !is_listed_for(call, named)
}

/// Whether a task holds a lock on a file, or one under which this generation was written here.
pub(crate) fn guards(task: &TaskState, named: &NamedFile, generation: GenId) -> bool {
    task.locks.holds(|claim| {
        claim.inode == named.inode || named.sharers.is_guarded_by(generation, claim.inode)
    })
}

/// Whether the caller is likely to update this file under locks.
pub(crate) fn updates_under_lock(call: &Call, named: &NamedFile) -> bool {
    named.sharers.is_kept_under_lock() || call.process().task.locks.holds(|_| true)
}

/// The node id for a handle that may write to a committed generation. Those who are likely to
/// write it together get the same, and so the same mapped pages.
pub(crate) fn writers_key(call: &Call, named: &NamedFile, generation: GenId) -> Key {
    let task = &call.process().task;
    match &task.step {
        _ if is_listed_for(call, named) => Key::Writable(generation, task.key),
        _ if updates_under_lock(call, named) => Key::Writers(generation),
        Some(step) => Key::WritableByStep(generation, step.clone()),
        None => Key::Writable(generation, task.key),
    }
}

/// The node id under which the caller's task can map a generation already. Two would each have pages.
pub(crate) fn mappers_id(call: &Call, named: &NamedFile, generation: GenId) -> Option<u64> {
    let mut open = call.fs.sharing.openers_of(named.inode)?.mappable_by(call.process().task.key);
    open.retain(|file| {
        let is_waiting = file.reader().is_some_and(|reader| reader.try_size().is_none());
        file.content().generation() == Some(generation) && !is_waiting
    });
    open.iter().max_by_key(|file| file.has_pages()).map(|file| file.node_id)
}

/// The node id of those who have a file open only to append. The kernel cuts a large write into
/// pieces, and keeps them together only against writers with the same id.
pub(crate) fn appenders_id(call: &Call, named: &NamedFile) -> Option<u64> {
    let id = named.sharers.appenders_id.load(Relaxed);
    let Inode::File(node) = &*call.fs.inodes.get(id).ok()? else { return None };
    node.open_file().is_some_and(|file| file.is_for_appenders()).then_some(id)
}
