//! Step 5, for a small committed file: its bytes go into the kernel's page cache with the OPEN.
//!
//! A request costs more than copying such a file, and now its reads make none.

use std::sync::atomic::Ordering::Relaxed;

use weir_node::Reader;

use crate::calls::call::Call;
use crate::calls::open::opening::Opened;
use crate::fs::Fs;
use crate::ids::inode::{FileNode, Inode, Role};
use crate::waits::waiters::Awaited;

/// Above this, the extra copy costs more than the requests that it saves.
pub(crate) const SMALL_BYTES: u64 = 256 << 10;

impl FileNode {
    pub fn small_size(&self) -> Option<u64> {
        let is_committed = matches!(self.role, Role::Committed(_));
        self.final_size.filter(|&size| is_committed && size <= SMALL_BYTES)
    }
}

/// What fails here is left to the reads.
///
/// The kernel makes a store wait for any page that is being read, even through a mapping of a handle
/// that passes its cache by. So only a FUSE inode's first open stores, and the others wait for that.
pub(crate) async fn fill_cache(call: &Call, fuse_ino: u64, opened: &Opened) -> Option<()> {
    let Inode::File(node) = &*call.fs.inodes.get(fuse_ino).ok()? else { return None };
    let size = node.small_size()?;
    let handle = call.fs.handles.get(opened.handle).ok()?;
    let reader = handle.file.reader().filter(|_| opened.keep_cache && !opened.direct);
    let filled = node.filled.get_or_init(async || match &reader {
        Some(reader) => store(&call.fs, fuse_ino, &reader.reading, size).await.is_some(),
        None => false,
    });
    let is_filled = *call.wait(&node.named.path(), Awaited::Cluster, filled).await.ok()?;
    if is_filled && reader.is_some() && node.opens.load(Relaxed) == 1 {
        handle.opener.task.totals.bytes_read.fetch_add(size, Relaxed);
    }
    Some(())
}

/// Only while [`FileNode::filled`] is being set.
pub(crate) async fn store(fs: &Fs, fuse_ino: u64, reading: &Reader, size: u64) -> Option<()> {
    let slices = reading.read_slices(0, size as usize).await.ok()?;
    let kernel = fs.kernel.get()?;
    let id = fuser::INodeNo(fuse_ino);
    match &slices[..] {
        [whole] => kernel.store(id, 0, whole),
        parts => kernel.store(id, 0, &Vec::from_iter(parts.iter().map(|it| &**it)).concat()),
    }
    .ok()
}
