//! Step 5, for a small committed file: its bytes go into the kernel's page cache with the OPEN.
//!
//! A request costs more than copying such a file, and now its reads make none.

use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::oneshot;

use crate::calls::call::Call;
use crate::calls::open::opening::Opened;
use crate::ids::inode::{FileNode, Inode, Role};
use crate::waits::waiters::Awaited;

/// Above this, the extra copy costs more than the requests that it saves.
const SMALL_BYTES: u64 = 256 << 10;

impl FileNode {
    pub fn small_size(&self) -> Option<u64> {
        let is_committed = matches!(self.role, Role::Committed(_));
        self.final_size.filter(|&size| is_committed && size <= SMALL_BYTES)
    }
}

/// What fails here is left to the reads.
pub(crate) async fn fill_cache(call: &Call, node_id: u64, opened: &Opened) -> Option<()> {
    let inode = call.fs.inodes.get(node_id).ok().filter(|_| opened.keep_cache && !opened.direct)?;
    let Inode::File(node) = &*inode else { return None };
    let (size, handle) = (node.small_size()?, call.fs.handles.get(opened.handle).ok()?);
    let (reader, kernel) = (handle.file.reader()?, call.fs.kernel.get()?);
    // Other opens wait for this, since it would block on a page that one of them is reading.
    let filled = node.filled.get_or_init(async || {
        let (kernel, (done, is_stored)) = (kernel.clone(), oneshot::channel());
        let store = move |bytes: &[u8]| kernel.store(fuser::INodeNo(node_id), 0, bytes).is_ok();
        reader.reading.read(0, size as usize, false, move |parts| {
            let _ = done.send(parts.is_ok_and(|parts| match parts {
                [whole] => store(whole),
                parts => store(&parts.iter().map(|part| &**part).collect::<Vec<_>>().concat()),
            }));
        });
        if is_stored.await == Ok(true) {
            handle.opener.task.totals.bytes_read.fetch_add(size, Relaxed);
        }
    });
    call.wait(&node.named.path(), Awaited::Cluster, filled).await.ok().copied()
}
