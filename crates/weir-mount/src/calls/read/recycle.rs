//! Taking files that a task has read once out of the kernel's page cache.
//!
//! Their pages then serve for its next inputs. New ones would push other things out of memory, and
//! on a virtual machine the first use of a page costs far more than the copy into it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::fs::Fs;
use crate::handles::handle::Handle;
use crate::ids::inode::Inode;

/// Files go in batches of this much, since each batch wakes a thread.
const BATCH_BYTES: u64 = 4 << 20;
const PAGE_BYTES: u64 = 4096;

/// For a handle that has been released without writing.
pub(crate) fn recycle_pages(fs: &Arc<Fs>, handle: &Handle) {
    let is_cached = handle.file.reader().is_some_and(|reader| !reader.is_direct);
    let fuse_ino = handle.file.fuse_ino;
    let Some(bytes) = size_if_opened_once(fs, fuse_ino) else { return };
    if !is_cached || handle.opener.task.step.is_none() {
        return;
    }
    let mut batch = fs.read_once.lock();
    batch.0.push(fuse_ino);
    batch.1 += bytes + PAGE_BYTES;
    if batch.1 >= BATCH_BYTES {
        let (runtime, fs, (ids, _)) = (&fs.runtime, fs.clone(), std::mem::take(&mut *batch));
        runtime.spawn_blocking(move || {
            let ids = ids.into_iter().filter(|&id| size_if_opened_once(&fs, id).is_some());
            ids.for_each(|id| fs.drop_pages_here(id));
        });
    }
}

fn size_if_opened_once(fs: &Fs, fuse_ino: u64) -> Option<u64> {
    let inode = fs.inodes.get(fuse_ino).ok()?;
    let Inode::File(node) = &*inode else { return None };
    node.final_size.filter(|_| node.opens.load(Relaxed) == 1)
}
