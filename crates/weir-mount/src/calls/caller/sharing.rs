//! What a caller sees of files that tasks share under locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_core::GenId;

use crate::calls::call::Call;
use crate::files::named::NamedFile;
use crate::files::sharers::Tenant;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Handle, OpenFile};
use crate::ids::inode::{Inode, Key};
use crate::tasks::task::TaskState;

/// The readers of a larger file share its pages, since many copies of it might not fit in memory.
const MOST_UNSHARED_BYTES: u64 = 64 << 20;
/// How long after a LOOKUP its OPEN is expected.
const OPEN_LAG: Duration = Duration::from_secs(1);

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
    if let Some(tenant) = &mut *handle.file.named.sharers.tenant.lock()
        && tenant.task == handle.opener.task.key
    {
        tenant.opens_by = None;
    }
    if !handle.may_write {
        return;
    }
    if !handle.may_read && handle.file.is_for_appenders() {
        handle.file.named.sharers.appenders_id.store(handle.file.fuse_ino, Relaxed);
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

/// Whether a read-only handle should have a FUSE inode of its own, so that a lock can move it.
pub(crate) fn reads_under_lock(call: &Call, named: &NamedFile) -> bool {
    (named.sharers.is_kept_under_lock() || holds_lock_beside(call, named))
        && !is_listed_for(call, named)
}

fn holds_lock_beside(call: &Call, named: &NamedFile) -> bool {
    call.process().task.locks.holds(|claim| claim.is_record_in(named.dir()))
}

/// The FUSE inode for a caller whose `open` would otherwise have to walk the path again for one.
pub(crate) fn readers_key(call: &Call, named: &NamedFile, generation: GenId) -> Option<Key> {
    (holds_lock_beside(call, named) && !is_listed_for(call, named)).then_some(())?;
    let key = Key::LockedReaders(generation, call.process().task.key);
    let known = call.fs.inodes.id_of(&key).and_then(|id| call.fs.inodes.get(id).ok());
    let has_moved = matches!(known.as_deref(), Some(Inode::File(node))
        if node.open_file().is_some_and(|file| file.content().generation() != Some(generation)));
    (!has_moved).then_some(key)
}

/// The FUSE inode for a reader of a committed generation. A lock can move a handle only if no other task
/// has its id, so tasks that have a file open at once get one each. Its listed readers never move.
pub(crate) fn committed_key(call: &Call, named: &NamedFile, generation: GenId, bytes: u64) -> Key {
    let task = call.process().task.key;
    let pipeline = call.fs.node.pipeline();
    let is_input = pipeline.file_rule(&named.path()).is_some_and(|rule| !rule.readers.is_empty());
    if bytes > MOST_UNSHARED_BYTES || is_listed_for(call, named) {
        return Key::Committed(generation);
    }
    let shared = if is_input { Key::Unlisted(generation) } else { Key::Committed(generation) };
    let (mut tenant, now) = (named.sharers.tenant.lock(), Instant::now());
    let is_in_the_way = |tenant: &Tenant| {
        let is_on =
            |id| call.fs.sharing.handles_of(tenant.task).iter().any(|it| it.file.fuse_ino == id);
        (tenant.generation, tenant.task != task) == (generation, true)
            && (tenant.opens_by > Some(now) || call.fs.inodes.id_of(&shared).is_some_and(is_on))
    };
    if tenant.as_ref().is_some_and(is_in_the_way) {
        return Key::CommittedFor(generation, task);
    }
    *tenant = Some(Tenant { generation, task, opens_by: Some(now + OPEN_LAG) });
    shared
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

/// The FUSE inode for a handle that may write to a committed generation. Those who are likely to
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

/// What the caller's task has open of a generation, in a way that lets it change pages.
fn mappable(call: &Call, named: &NamedFile, generation: GenId) -> Option<Arc<OpenFile>> {
    let mut open = call.fs.sharing.openers_of(named.inode)?.mappable_by(call.process().task.key);
    open.retain(|file| {
        let is_waiting = file.reader().is_some_and(|reader| reader.try_size().is_none());
        file.content().generation() == Some(generation) && !is_waiting
    });
    open.into_iter().max_by_key(|file| file.has_pages())
}

/// The FUSE inode under which the caller's task can map a generation already. Two would each have pages.
pub(crate) fn mappers_id(call: &Call, named: &NamedFile, generation: GenId) -> Option<u64> {
    mappable(call, named, generation).map(|file| file.fuse_ino)
}

/// Whether a handle that only reads must pass the page cache by, so that it can show a mapping.
pub(crate) fn reads_beside_mapping(call: &Call, named: &NamedFile, generation: GenId) -> bool {
    mappable(call, named, generation).is_some_and(|it| it.has_pages())
}

/// As [`mappers_id`], if no other task has it.
pub(crate) fn own_mappers_id(call: &Call, named: &NamedFile, generation: GenId) -> Option<u64> {
    let is_own = |handle: &Arc<Handle>| handle.opener.task.key == call.process().task.key;
    let file = mappable(call, named, generation)?;
    file.handles().iter().all(is_own).then_some(file.fuse_ino)
}

/// The FUSE inode for a handle that only reads, if it is to have the pages of the caller's mapping.
pub(crate) fn own_mapping_id(call: &Call, named: &NamedFile, generation: GenId) -> Option<u64> {
    (has_to_itself(call, named) && mappable(call, named, generation)?.has_pages()).then_some(())?;
    own_mappers_id(call, named, generation)
}

/// Whether all of the caller's handles on a file are to have the same pages, even those that only read.
pub(crate) fn has_to_itself(call: &Call, named: &NamedFile) -> bool {
    call.process().task.locks.holds(|claim| claim.is_exclusive) && !is_listed_for(call, named)
}

/// The FUSE inode of the caller's read-only handles, for one that may map the file. Their cached reads
/// send no request, and so show a changed page only if it is theirs too.
pub(crate) fn own_readers_id(call: &Call, named: &NamedFile, generation: GenId) -> Option<u64> {
    let writers = Key::Writers(generation);
    let known = call.fs.inodes.id_of(&writers).and_then(|id| call.fs.inodes.get(id).ok());
    let is_taken = matches!(known.as_deref(), Some(Inode::File(it)) if it.open_file().is_some());
    (has_to_itself(call, named) && !is_taken).then_some(())?;
    let open = call.fs.sharing.openers_of(named.inode)?.read_by(call.process().task.key);
    let is_current = |file: &&Arc<OpenFile>| file.content().generation() == Some(generation);
    let fuse_ino = open.iter().find(is_current)?.fuse_ino;
    call.fs.inodes.rekey(fuse_ino, writers);
    Some(fuse_ino)
}

/// The FUSE inode of those who have a file open only to append. The kernel cuts a large write into
/// pieces, and keeps them together only against writers with the same id.
pub(crate) fn appenders_id(call: &Call, named: &NamedFile) -> Option<u64> {
    let id = named.sharers.appenders_id.load(Relaxed);
    let Inode::File(node) = &*call.fs.inodes.get(id).ok()? else { return None };
    node.open_file().is_some_and(|file| file.is_for_appenders()).then_some(id)
}
