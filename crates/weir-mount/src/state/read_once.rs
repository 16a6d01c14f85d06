//! Taking files that a task has read once out of the kernel's page cache.
//!
//! Their pages then serve for its next inputs. New ones would push other things out of memory, and
//! on a virtual machine the first use of a page costs far more than the copy into it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::state::Fs;
use crate::state::handles::Handle;
use crate::state::ids::Inode;

/// Files go in batches of this much, since each batch wakes a thread.
const BATCH_BYTES: u64 = 4 << 20;
const PAGE_BYTES: u64 = 4096;

/// Node ids, and the bytes behind them.
#[derive(Default)]
pub(crate) struct ReadOnce(Mutex<(Vec<u64>, u64)>);

impl Fs {
    /// For a handle that has been released without writing.
    pub fn recycle_pages(self: &Arc<Self>, handle: &Handle) {
        let is_cached = handle.file.reader().is_some_and(|reader| !reader.is_direct);
        let node_id = handle.file.node_id;
        let Some(bytes) = self.size_if_opened_once(node_id) else { return };
        if !is_cached || handle.opener.task.step.is_none() {
            return;
        }
        let mut batch = self.read_once.0.lock();
        batch.0.push(node_id);
        batch.1 += bytes + PAGE_BYTES;
        if batch.1 >= BATCH_BYTES {
            let (fs, (ids, _)) = (self.clone(), std::mem::take(&mut *batch));
            self.runtime.spawn_blocking(move || {
                let ids = ids.into_iter().filter(|&id| fs.size_if_opened_once(id).is_some());
                ids.for_each(|id| fs.drop_pages_here(id));
            });
        }
    }

    fn size_if_opened_once(&self, node_id: u64) -> Option<u64> {
        let inode = self.inodes.get(node_id).ok()?;
        let Inode::File(node) = &*inode else { return None };
        node.final_size.filter(|_| node.opens.load(Relaxed) == 1)
    }
}
