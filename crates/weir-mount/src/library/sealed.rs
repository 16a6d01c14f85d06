//! Lending a sealed copy of a committed file to the listed readers that map it.
//!
//! Its pages cannot be taken back. No lock brings a listed reader's handle up to date, so only its own task's
//! change could outdate them. The file's rule must therefore say `read_only`, which refuses that.

use weir_core::Fate;
use weir_preload::ring::{LEAST_SEALED_BYTES, Order};

use crate::calls::call::Call;
use crate::calls::caller::read_only::{is_read_only, lock_byte};
use crate::calls::read::bookkeeping::ReadRequest;
use crate::handles::handle::Handle;
use crate::shared_memory::sealed::MOST_BYTES;
use crate::waits::waiters::Awaited;

/// Answers [`Order::MAP`]. A refusal only leaves the mapping on the mount.
pub(crate) async fn lend(call: &Call, handle: &Handle, order: Order) -> Option<Order> {
    let (fs, named, reader) = (&call.fs, &handle.file.named, handle.file.reader()?);
    let Fate::Committed { sum, .. } = reader.reading.try_fate()? else { return None };
    let bytes = Some(sum.bytes).filter(|&bytes| bytes >= LEAST_SEALED_BYTES)?;
    let (offset, len) = (order.offset, order.call_bytes.min(bytes.saturating_sub(order.offset)));
    // A look at a small part would pay for the whole.
    let is_most = len >= bytes / 2 && order.call_bytes <= MOST_BYTES;
    // `until-read` must know which pages are touched.
    let is_unwatched = reader.coverage.get().is_none() && reader.guards.told_bytes.is_none();
    let is_own = handle.opener.task.key == call.process().task.key && call.uid == fs.owner.0;
    let may_write = |it: &Handle| it.may_write && it.file.named.inode == named.inode;
    if !(is_most && is_unwatched && is_own && is_read_only(call, named) && fs.node.is_serving())
        || named.last_entry().file().is_none_or(|file| !file.current.twins.is_empty())
        || !fs.handles.matching(may_write).is_empty()
    {
        return None;
    }
    let memory = fs.sealed.find_or_start(&fs.node, &reader.reading, named, sum)?;
    let made = call.wait(&named.path(), Awaited::Cluster, memory.wait()).await.ok()?.as_ref()?;
    if order.ring == made.address() {
        let read = ReadRequest { offset, len: len as usize, for_cache: true, is_probe: false };
        handle.note_read(&reader, read, Ok(read.len));
    }
    Some(Order { ring: made.address(), offset: lock_byte(call), ..order })
}
