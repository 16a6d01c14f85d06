//! Keeping the kernel's pages and sizes in step with a file, under each of its node ids.
//!
//! To drop a changed page, the kernel first writes it back and waits for that. So no caller may hold
//! what a write needs, such as the file's `starting` lock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;

use crate::calls::call::Call;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Content, Handle, OpenFile};
use crate::ids::inode::{FileNode, Inode, Role};

/// How long a change waits for another node id, where that may in turn be waiting for the change.
const MUTUAL_PATIENCE: Duration = Duration::from_secs(1);
const ALL: Range<u64> = 0..i64::MAX as u64;

/// After a write past the page cache. The kernel has dropped its pages before it, and may have read
/// them again too soon.
pub(crate) async fn written(fs: &Arc<Fs>, file: &OpenFile, growing: &GrowingFile, at: Range<u64>) {
    tell(fs, file, at.clone(), false).await;
    tell_peers(fs, file, growing, at).await;
}

/// After a change that the kernel knows of under `file`'s node id, and for which it holds up that
/// id's pages: a write-back, or with `None` a truncation.
pub(crate) async fn changed_in_kernel(
    fs: &Arc<Fs>,
    file: &Arc<OpenFile>,
    growing: &Arc<GrowingFile>,
    at: Option<Range<u64>>,
) {
    if !file.peers(growing.id).is_empty() {
        let (fs, file, growing) = (fs.clone(), file.clone(), growing.clone());
        let told = async move { tell_peers(&fs, &file, &growing, at.unwrap_or(ALL)).await };
        drop(tokio::time::timeout(MUTUAL_PATIENCE, tokio::spawn(told)).await);
    }
}

/// After an `open`, which may have moved other handles to a new generation, or emptied this one.
pub(crate) async fn opened(fs: &Arc<Fs>, file: &Arc<OpenFile>, has_emptied: bool) {
    let Content::Growing(growing) = file.content() else { return };
    if !has_emptied {
        tell(fs, file, 0..0, false).await;
    }
    changed_in_kernel(fs, file, &growing, (!has_emptied).then_some(0..0)).await;
}

/// Before a lock: what its last holder has left in a mapping is part of the file.
pub(crate) async fn collect(fs: &Arc<Fs>, file: &OpenFile) {
    for other in file.handed_on() {
        let unlocks = other.seen.unlocks.load(SeqCst);
        fs.drop_pages(other.node_id).await;
        let _ = other.seen.unlocks.compare_exchange(unlocks, 0, SeqCst, SeqCst);
    }
}

/// After a lock. Under an exclusive one, a program may write what it works out from its mapping.
pub(crate) async fn locked(fs: &Arc<Fs>, file: &OpenFile, is_exclusive: bool) {
    let at = if file.has_outdated_pages() { ALL } else { 0..0 };
    let told = tell(fs, file, at.clone(), false);
    if is_exclusive && at == ALL { file.renew_pages(told).await } else { told.await }
}

async fn tell_peers(fs: &Arc<Fs>, file: &OpenFile, growing: &GrowingFile, at: Range<u64>) {
    let (peers, may_have_grown) = (file.peers(growing.id), !at.is_empty());
    join_all(peers.iter().map(|peer| tell(fs, peer, at.clone(), may_have_grown))).await;
}

/// Has the kernel drop a node id's pages `at` some bytes, and learn how far the file reaches.
async fn tell(fs: &Arc<Fs>, file: &OpenFile, at: Range<u64>, may_have_grown: bool) {
    let is_misled = file.take_misled();
    let at = Some(if is_misled { ALL } else { at }).filter(|at| !at.is_empty() && file.has_pages());
    let last = if is_misled || may_have_grown { last_byte(fs, file).await } else { None };
    if at.is_none() && last.is_none() {
        return;
    }
    let (fs, id) = (fs.clone(), fuser::INodeNo(file.node_id));
    let told = tokio::task::spawn_blocking(move || {
        let Some(kernel) = fs.kernel.get() else { return };
        let forget = |at: Range<u64>| {
            let len = if at == ALL { 0 } else { at.end - at.start };
            drop(kernel.inval_inode(id, at.start as i64, len as i64));
        };
        at.into_iter().for_each(forget);
        // The only way to give the kernel a size is to store a byte there.
        if let Some((offset, byte)) = last {
            drop(kernel.store(id, offset, &[byte]));
            forget(offset..offset + 1);
        }
    });
    drop(told.await);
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

/// Takes a committed generation's node id away from other readers, so that its pages and size can
/// follow the file. That is possible only if its handles are one task's, and that `suits`.
pub(crate) async fn make_private(
    call: &Call,
    node_id: u64,
    suits: impl Fn(&[Arc<Handle>]) -> bool,
) -> bool {
    // A reader that has just closed the file may not have been heard of yet.
    weir_process::takers::caught_up().await;
    call.fs.inodes.replace_if_idle(node_id, |inode| {
        let named = inode.committed()?;
        let handles = call.fs.handles.matching(|it| it.file.node_id == node_id);
        let handle = handles.first()?;
        let is_akin = |it: &Arc<Handle>| it.opener.task.key == handle.opener.task.key;
        let may_follow = |it: &Arc<Handle>| is_akin(it) && !it.file.is_left_behind();
        (suits(&handles) && handles.iter().all(may_follow)).then_some(())?;
        for handle in &handles {
            // Its pages may have been stored, or read for an earlier handle.
            handle.file.note_look(true);
            handle.note_sharer();
        }
        let node = FileNode::new(named.clone(), Role::Private, None);
        *node.open.lock() = Arc::downgrade(&handle.file);
        Some(Inode::File(node))
    })
}
