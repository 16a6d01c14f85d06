//! Keeping the kernel's pages and sizes in step with a file, under each of its FUSE inodes.
//!
//! To drop a changed page, the kernel first writes it back and waits for that. So no caller may hold
//! what a write needs, such as the file's `starting` lock.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use futures_util::future::join_all;

use crate::calls::call::Call;
use crate::calls::caller::sharing;
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Content, Handle, OpenFile, Openers};
use crate::ids::inode::{FileNode, Inode, Role};
use crate::tasks::task::TaskState;

/// How long a write waits for a shelf's holder to end. That may wait for the directory's lock in the kernel,
/// behind a removal that waits for this write.
const HOLDER_PATIENCE: Duration = Duration::from_secs(10);

/// How long a change waits for another FUSE inode, where that may in turn be waiting for the change.
pub(crate) const MUTUAL_PATIENCE: Duration = Duration::from_secs(1);
/// The same, where it is known to be waiting for some FUSE inode.
const BRIEF_PATIENCE: Duration = Duration::from_millis(20);
/// The same for a `stat` of it, which has a process to start first.
const REFRESH_PATIENCE: Duration = Duration::from_secs(10);
pub(crate) const ALL: Range<u64> = 0..i64::MAX as u64;

/// Before a write through `by`, at an offset or else at the end. What its task has changed in a mapping
/// under another FUSE inode came first.
pub(crate) async fn will_write(fs: &Arc<Fs>, by: &Handle, offset: Option<u64>, len: u64) {
    let is_first = by.write_handle.get().is_none();
    for file in by.file.openers.mapped_by(by.opener.task.key) {
        // An append takes its own FUSE inode's pages to a generation that they may not have seen.
        if file.fuse_ino != by.file.fuse_ino || is_first && offset.is_none() {
            let at = offset.map_or(by.size()..ALL.end, |at| at..at.saturating_add(len));
            let at = if is_first || file.seen.is_misled.load(SeqCst) { ALL } else { at };
            in_kernel(fs, file.fuse_ino, move |kernel, id| forget(kernel, id, at)).await;
        }
    }
}

/// Before a read: what its task has changed there in a mapping is written back.
pub(crate) async fn will_read(fs: &Arc<Fs>, mappings: Vec<Arc<OpenFile>>, offset: u64, len: u64) {
    for file in mappings {
        let at = offset..offset.saturating_add(len);
        in_kernel(fs, file.fuse_ino, move |kernel, id| forget(kernel, id, at)).await;
    }
}

/// After a write past the page cache. The kernel has dropped its pages before it, and may have read
/// them again too soon. The answer raises its size to `kernels_end`, which is too little for an append
/// that another has overtaken.
pub(crate) async fn written(
    fs: &Arc<Fs>,
    by: &Handle,
    growing: &GrowingFile,
    at: Range<u64>,
    kernels_end: u64,
) {
    drop_padding(fs, &by.file, at.start).await;
    tell(fs, &by.file, at.clone(), kernels_end < at.end).await;
    tell_peers(fs, &by.file, growing, at, None).await;
}

/// Before an answer that gives the kernel the size of a FUSE inode.
pub(crate) async fn will_tell_size(fs: &Arc<Fs>, fuse_ino: u64, size: u64) {
    let file = match fs.inodes.get(fuse_ino).as_deref() {
        Ok(Inode::File(node)) => node.open_file(),
        _ => None,
    };
    if let Some(file) = file {
        Box::pin(drop_padding(fs, &file, size)).await;
    }
}

/// Has the kernel drop the pages whose padding a `size` would uncover, ahead of the writes that are to.
async fn drop_padding(fs: &Arc<Fs>, file: &OpenFile, size: u64) {
    let Content::Growing(growing) = file.content() else { return };
    for at in growing.extensions.below(size).into_iter().filter(|_| file.has_pages()) {
        in_kernel(fs, file.fuse_ino, move |kernel, id| forget(kernel, id, at)).await;
    }
}

/// After a write-back.
pub(crate) async fn written_back(
    fs: &Arc<Fs>,
    file: &Arc<OpenFile>,
    growing: &Arc<GrowingFile>,
    at: Range<u64>,
) {
    let mut tasks = file.mappable_handles().into_iter().map(|handle| handle.opener.task.key);
    // Of several tasks, nothing says whose change it is.
    let task = tasks.next().filter(|&first| tasks.all(|task| task == first));
    tell_peers_briefly(fs, file, growing, at, task).await;
}

/// Before a task opens or resizes a file. What it has left in a mapping is part of the file. Under a
/// lock, so is what the last holder has. The pages of `own`, which the call goes through, are left alone.
pub(crate) async fn will_use(
    fs: &Arc<Fs>,
    task: &TaskState,
    inode: u64,
    own: Option<Arc<OpenFile>>,
) {
    let id = own.as_ref().map(|file| file.fuse_ino);
    let Some(openers) = fs.sharing.openers_of(inode) else { return };
    let (fs, mapped, is_locked) =
        (fs.clone(), openers.mapped_by(task.key), task.locks.holds(|_| true));
    if mapped.is_empty() && !is_locked {
        return;
    }
    let dropped = async move {
        for file in mapped.iter().filter(|file| Some(file.fuse_ino) != id) {
            fs.drop_pages(file.fuse_ino).await;
        }
        if is_locked {
            collect(&fs, &openers, id).await;
        }
    };
    // A truncation holds up its own FUSE inode's pages, and the other's may be doing the same.
    match own.is_some_and(|file| file.has_pages()) {
        true => drop(tokio::time::timeout(MUTUAL_PATIENCE, tokio::spawn(dropped)).await),
        false => dropped.await,
    }
}

/// After an `open` that has emptied the file, which the kernel knows of under the handle's own FUSE inode.
async fn emptied(fs: &Arc<Fs>, by: &Handle, growing: &Arc<GrowingFile>) {
    tell_peers_briefly(fs, &by.file, growing, ALL, Some(by.opener.task.key)).await;
    lower_sizes(by.file.peers(growing.id), None).await;
}

/// After a file may have been cut, for FUSE inodes that know nothing of that. The kernel puts an append's
/// position after the size that it holds, and fills its cache up to there. It takes a lower one only as the answer
/// to a program's call.
pub(crate) async fn lower_sizes(files: Vec<Arc<OpenFile>>, caller: Option<u32>) {
    let mut stale = BTreeSet::new();
    for handle in files.iter().flat_map(|file| file.handles()) {
        let is_cached = !handle.may_write && handle.file.has_pages();
        if is_cached || handle.may_write && handle.appends.load(SeqCst) {
            let (inodes, size) = ([handle.file.fuse_ino, handle.file.named.inode], handle.size());
            let opener = Some(handle.opener.pid).filter(|_| handle.opener.life.is_running());
            stale.extend(opener.or(caller).map(|pid| (pid, inodes, size)));
        }
    }
    if !stale.is_empty() {
        let refresh = |(pid, inodes, size)| weir_process::appends::refresh_size(pid, inodes, size);
        let refreshed = tokio::task::spawn_blocking(move || stale.into_iter().for_each(refresh));
        drop(tokio::time::timeout(REFRESH_PATIENCE, refreshed).await);
    }
}

/// After an `open`, which may have moved other handles to a new generation, or emptied this one.
pub(crate) async fn opened(fs: &Arc<Fs>, handle: &Handle, has_emptied: bool) {
    let file = &handle.file;
    // It has come too late for the lock to renew its pages.
    if !has_emptied
        && handle.may_write
        && file.has_outdated_pages()
        && handle.opener.task.locks.holds(|claim| claim.is_exclusive)
    {
        locked(fs, file, true).await;
    }
    let Content::Growing(growing) = file.content() else { return };
    if has_emptied {
        return emptied(fs, handle, &growing).await;
    }
    tell(fs, file, 0..0, false).await;
    tell_peers_briefly(fs, file, &growing, 0..0, None).await;
}

/// Before a lock's holder uses FUSE inode `id`: what the last one has left in a mapping is part of the file.
pub(crate) async fn collect(fs: &Arc<Fs>, openers: &Openers, id: Option<u64>) {
    for other in openers.handed_on().iter().filter(|other| Some(other.fuse_ino) != id) {
        let unlocks = other.seen.unlocks.load(SeqCst);
        fs.drop_pages(other.fuse_ino).await;
        let _ = other.seen.unlocks.compare_exchange(unlocks, 0, SeqCst, SeqCst);
    }
}

/// After a lock. Under an exclusive one, a program may write what it works out from its mapping.
pub(crate) async fn locked(fs: &Arc<Fs>, file: &OpenFile, is_exclusive: bool) {
    let at = if file.has_outdated_pages() { ALL } else { 0..0 };
    let told = tell(fs, file, at.clone(), false);
    if is_exclusive && at == ALL { file.renew_pages(told).await } else { told.await }
}

/// For a change that holds up its own FUSE inode's pages.
async fn tell_peers_briefly(
    fs: &Arc<Fs>,
    file: &Arc<OpenFile>,
    growing: &Arc<GrowingFile>,
    at: Range<u64>,
    task: Option<u64>,
) {
    let peers = file.peers(growing.id);
    if !peers.is_empty() {
        let (fs, file, growing) = (fs.clone(), file.clone(), growing.clone());
        let told = async move { tell_peers(&fs, &file, &growing, at, task).await };
        drop(tokio::time::timeout(MUTUAL_PATIENCE, unless_waiting(&peers, told)).await);
    }
}

/// Has the kernel drop a FUSE inode's pages, for a call that holds up another's.
pub(crate) async fn take_from(fs: &Arc<Fs>, file: &Arc<OpenFile>, at: Range<u64>) {
    let (fs, id) = (fs.clone(), file.fuse_ino);
    let dropped = async move { in_kernel(&fs, id, move |kernel, id| forget(kernel, id, at)).await };
    unless_waiting(std::slice::from_ref(file), dropped).await;
}

/// Waits for `work` on the pages of `files`. If one of those may be waiting for the caller, it goes on alone.
async fn unless_waiting(files: &[Arc<OpenFile>], work: impl Future<Output = ()> + Send + 'static) {
    let mut work = tokio::spawn(work);
    while tokio::time::timeout(BRIEF_PATIENCE, &mut work).await.is_err()
        && !files.iter().any(|file| file.seen.handovers.is_waiting())
    {}
}

/// With the key of the `task` that has made one change, that task's own pages stay up to date.
pub(crate) async fn tell_peers(
    fs: &Arc<Fs>,
    file: &OpenFile,
    growing: &GrowingFile,
    at: Range<u64>,
    task: Option<u64>,
) {
    // A size that is stored in vain could land in a page that has been changed.
    let may_have_grown = !at.is_empty() && at.end >= growing.len();
    let tell_one = async |peer: Arc<OpenFile>| {
        let is_own = peer.handles().iter().any(|it| Some(it.opener.task.key) == task);
        let told = tell(fs, &peer, at.clone(), may_have_grown);
        if is_own { peer.mend_pages(told).await } else { told.await }
    };
    join_all(file.peers(growing.id).into_iter().map(tell_one)).await;
}

/// Has the kernel drop a FUSE inode's pages `at` some bytes, and learn how far the file reaches.
async fn tell(fs: &Arc<Fs>, file: &OpenFile, at: Range<u64>, may_have_grown: bool) {
    let is_misled = file.take_misled();
    let at = Some(if is_misled { ALL } else { at }).filter(|at| !at.is_empty() && file.has_pages());
    let last = if is_misled || may_have_grown { last_byte(fs, file).await } else { None };
    if at.is_none() && last.is_none() {
        return;
    }
    if let Some((offset, _)) = last {
        drop_padding(fs, file, offset + 1).await;
    }
    let told = in_kernel(fs, file.fuse_ino, move |kernel, id| {
        at.into_iter().for_each(|at| forget(kernel, id, at));
        // The only way to give the kernel a size is to store a byte there.
        if let Some((offset, byte)) = last {
            drop(kernel.store(id, offset, &[byte]));
            forget(kernel, id, offset..offset + 1);
        }
    });
    told.await
}

/// On a thread that may wait for a page.
async fn in_kernel(fs: &Arc<Fs>, id: u64, tell: impl FnOnce(&Notifier, INodeNo) + Send + 'static) {
    let fs = fs.clone();
    let told = move || fs.kernel.get().map(|kernel| tell(kernel, INodeNo(id)));
    drop(tokio::task::spawn_blocking(told).await);
}

fn forget(kernel: &Notifier, id: INodeNo, at: Range<u64>) {
    let len = if at.end >= ALL.end { 0 } else { at.end - at.start };
    drop(kernel.inval_inode(id, at.start as i64, len as i64));
}

/// With its offset.
async fn last_byte(fs: &Fs, file: &OpenFile) -> Option<(u64, u8)> {
    let (offset, bytes) = match file.content() {
        Content::Growing(growing) => {
            growing.ring_slot.catch_up();
            let offset = growing.len().checked_sub(1)?;
            (offset, growing.writer.read(offset, 1).await.ok()?)
        }
        Content::Reader(reader) if fs.node.is_serving() => {
            let offset = reader.try_size()?.ok()?.checked_sub(1)?;
            (offset, reader.reading.read_vec(offset, 1, false).await.ok()?)
        }
        _ => return None,
    };
    Some((offset, *bytes.first()?))
}

/// Before a task that holds an exclusive lock maps a file: its read-only handles can then have the same pages.
pub(crate) async fn enlist_readers(call: &Call, task: &TaskState, named: &Arc<NamedFile>) {
    if !task.locks.holds(|_| true) || sharing::is_listed_for(call, named) {
        return;
    }
    for handle in call.fs.sharing.handles_of(task.key) {
        let file = &handle.file;
        if !handle.may_write && Arc::ptr_eq(&file.named, named) && !file.is_left_behind() {
            if is_private(call, file) {
                handle.note_sharer();
            } else {
                take_id(call, file).await;
            }
        }
    }
}

/// As [`make_private`], for a file that is about to change.
pub(crate) async fn take_id(call: &Call, file: &OpenFile) -> bool {
    let is_taken = make_private(call, file.fuse_ino, |_| true).await;
    if is_taken {
        // Its cached reads are to ask for the attributes from now on.
        in_kernel(&call.fs, file.fuse_ino, |kernel, id| drop(kernel.inval_inode(id, -1, 0))).await;
    }
    is_taken
}

pub(crate) fn is_private(call: &Call, file: &OpenFile) -> bool {
    matches!(call.fs.inodes.get(file.fuse_ino).as_deref(),
        Ok(Inode::File(node)) if node.role == Role::Private)
}

/// Before a file is written. Handles that nobody has asked for must not be in the writer's way.
pub(crate) async fn recall_shelves(call: &Call, fuse_ino: u64) {
    if let Ok(Inode::File(node)) = call.fs.inodes.get(fuse_ino).as_deref() {
        let (dir, inode) = (node.named.dir(), node.named.inode);
        call.fs
            .shelves
            .recall(|it| it.dir == dir && it.state.lock().held.values().any(|it| it.0 == inode))
            .await;
    }
}

/// Takes a committed generation's FUSE inode away from other readers, so that its pages and size can
/// follow the file. That is possible only if its handles are one task's, and that `suits`.
pub(crate) async fn make_private(
    call: &Call,
    fuse_ino: u64,
    suits: impl Fn(&[Arc<Handle>]) -> bool,
) -> bool {
    drop(Box::pin(tokio::time::timeout(HOLDER_PATIENCE, recall_shelves(call, fuse_ino))).await);
    // A reader that has just closed the file may not have been heard of yet.
    weir_process::takers::caught_up().await;
    call.fs.inodes.replace_if_idle(fuse_ino, |inode| {
        let Inode::File(shared) = inode else { return None };
        let named = inode.committed().filter(|_| shared.expected.lock().is_empty())?;
        let handles = call.fs.handles.matching(|it| it.file.fuse_ino == fuse_ino);
        let handle = handles.first()?;
        let is_akin = |it: &Arc<Handle>| it.opener.task.key == handle.opener.task.key;
        let may_follow = |it: &Arc<Handle>| is_akin(it) && !it.file.is_left_behind();
        (suits(&handles) && handles.iter().all(may_follow)).then_some(())?;
        for handle in &handles {
            // Its pages may have been stored, or read for an earlier handle.
            handle.file.note_look(true);
            handle.note_sharer();
        }
        let taken_with = handles.iter().map(|it| Arc::downgrade(&it.file)).collect();
        let node = FileNode { taken_with, ..FileNode::new(named.clone(), Role::Private, None) };
        *node.open.lock() = Arc::downgrade(&handle.file);
        Some(Inode::File(node))
    })
}
