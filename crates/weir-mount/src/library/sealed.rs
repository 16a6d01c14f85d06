//! Lending a sealed copy of a committed file to the listed readers that map it.
//!
//! Its pages cannot be taken back. No lock brings a listed reader's handle up to date, so only its own task's
//! change could outdate them. The file's rule must therefore say `read_only`, which refuses that.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use weir_core::GenId;
use weir_preload::Sealed;
use weir_preload::ring::{LEAST_SEALED_BYTES, Order};

use crate::calls::call::Call;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::handles::handle::Handle;
use crate::waits::waiters::Awaited;

/// The copies take at most this fraction of a node's memory.
const MEMORY_SHARE: u64 = 8;
/// And at most this, since each piece that the arena leaves empty for them may split its mapping.
const MOST_BYTES: u64 = 8 << 30;
/// Each holds a descriptor.
const MOST_COPIES: usize = 256;
const FILLERS: u64 = 4;
const SPAN_BYTES: u64 = 8 << 20;
const READ_BYTES: usize = 2 << 20;
/// If bytes take longer to come, the mapping is left to the mount, where only those that are touched are awaited.
const READ_LIMIT: Duration = Duration::from_secs(2);
/// A copy is kept this long after it was last asked for, and is then looked at this often.
const KEPT_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct SealedCopies(Mutex<HashMap<GenId, Lent>>);

struct Lent {
    /// The file's, and those of the hard links that have been made to it since.
    inodes: Vec<u64>,
    bytes: u64,
    asked_at: Instant,
    /// It holds `None` if the copy could not be made.
    memory: Arc<SetOnce<Option<Sealed>>>,
}

fn is_read_only(call: &Call, named: &NamedFile) -> bool {
    let pipeline = call.fs.node.pipeline();
    pipeline.files.iter().any(|rule| rule.read_only)
        && pipeline.file_rule(&named.path()).is_some_and(|rule| {
            rule.read_only
                && call.is_step(|step| rule.is_reader(step) && rule.writer.as_deref() != Some(step))
        })
}

/// Comes before a file is opened for writing, or resized by its name. A mapping outlasts a new name or rule.
pub(crate) fn refuse_change(call: &Call, named: &NamedFile) -> Result<()> {
    let is_mapped = || {
        let copies = call.fs.sealed.0.lock();
        let same = copies.values().filter(|lent| lent.inodes.contains(&named.inode));
        let mut made = same.filter_map(|lent| lent.memory.get()?.as_ref());
        made.any(|it| it.is_mapped_with(lock_byte(call)))
    };
    match is_read_only(call, named) || is_mapped() {
        true => Err(Why::ReadOnlyInput.at(&named.path())),
        false => Ok(()),
    }
}

/// The byte that the caller's task locks.
fn lock_byte(call: &Call) -> u64 {
    call.process().task.key % (1 << 62)
}

/// Answers [`Order::MAP`]. A refusal only leaves the mapping on the mount.
pub(crate) async fn lend(call: &Call, handle: &Handle, order: Order) -> Option<Order> {
    let (fs, named, reader) = (&call.fs, &handle.file.named, handle.file.reader()?);
    let bytes = reader.try_size()?.ok().filter(|&bytes| bytes >= LEAST_SEALED_BYTES)?;
    let (offset, len) = (order.offset, order.call_bytes.min(bytes.saturating_sub(order.offset)));
    // A look at a small part would pay for the whole.
    let is_most = len >= bytes / 2 && order.call_bytes <= MOST_BYTES;
    // `until-read` must know which pages are touched.
    let is_unwatched = reader.coverage.get().is_none() && reader.guards.told_bytes.is_none();
    let is_own = handle.opener.task.key == call.process().task.key && call.uid == fs.owner.0;
    let may_write = |it: &Arc<Handle>| it.may_write && it.file.named.inode == named.inode;
    if !(is_most && is_unwatched && is_own && is_read_only(call, named) && fs.node.is_serving())
        || named.last_entry().file().is_none_or(|file| !file.current.twins.is_empty())
        || handle.task_handles().iter().any(may_write)
    {
        return None;
    }
    let memory = fs.sealed.find_or_start(fs, &reader.reading, named.inode, bytes)?;
    let made = call.wait(&named.path(), Awaited::Cluster, memory.wait()).await.ok()?.as_ref()?;
    let read = ReadRequest { offset, len: len as usize, for_cache: true, is_probe: false };
    handle.note_read(&reader, read, Ok(read.len));
    Some(Order { ring: made.address(), offset: lock_byte(call), ..order })
}

impl SealedCopies {
    pub fn note_link(&self, inode: u64, link: u64) {
        let mut copies = self.0.lock();
        let same = copies.values_mut().filter(|lent| lent.inodes.contains(&inode));
        same.for_each(|lent| lent.inodes.push(link));
    }

    fn find_or_start(
        &self,
        fs: &Arc<Fs>,
        reading: &weir_node::Reader,
        inode: u64,
        bytes: u64,
    ) -> Option<Arc<SetOnce<Option<Sealed>>>> {
        let mut copies = self.0.lock();
        if let Some(lent) = copies.get_mut(&reading.id()) {
            lent.asked_at = Instant::now();
            return Some(lent.memory.clone());
        }
        let most_bytes = MOST_BYTES.min(fs.node.net().settings().memory_bytes / MEMORY_SHARE);
        let all_bytes = bytes + copies.values().map(|lent| lent.bytes).sum::<u64>();
        (all_bytes <= most_bytes && copies.len() < MOST_COPIES).then_some(())?;
        let memory = Arc::<SetOnce<_>>::default();
        let lent =
            Lent { inodes: vec![inode], bytes, asked_at: Instant::now(), memory: memory.clone() };
        copies.insert(reading.id(), lent);
        fs.runtime.spawn(keep(fs.clone(), reading.clone(), bytes, memory.clone()));
        Some(memory)
    }

    /// True if it has gone.
    fn retire(&self, id: GenId, made: Option<&Sealed>) -> bool {
        let mut copies = self.0.lock();
        let is_idle = copies.get(&id).is_some_and(|lent| lent.asked_at.elapsed() >= KEPT_FOR);
        is_idle && made.is_none_or(Sealed::retire) && copies.remove(&id).is_some()
    }
}

/// Makes a copy, and has it count against the node's memory until nobody maps it.
async fn keep(
    fs: Arc<Fs>,
    reading: weir_node::Reader,
    bytes: u64,
    memory: Arc<SetOnce<Option<Sealed>>>,
) {
    let (id, node) = (reading.id(), fs.node.clone());
    let loan = fs.runtime.spawn_blocking(move || node.lend(bytes as usize)).await.ok().flatten();
    let made = if loan.is_some() { make(&fs, reading, bytes).await } else { None };
    let loan = loan.filter(|_| made.is_some());
    drop(memory.set(made));
    loop {
        sleep(LOOK_EVERY).await;
        if fs.sealed.retire(id, memory.get().and_then(Option::as_ref)) {
            break;
        }
    }
    fs.runtime.spawn_blocking(move || drop((memory, loan)));
}

async fn make(fs: &Fs, reading: weir_node::Reader, bytes: u64) -> Option<Sealed> {
    let shared = Arc::new((Sealed::new(bytes).ok()?, AtomicU64::new(0)));
    let fillers = (0..FILLERS.min(bytes.div_ceil(SPAN_BYTES))).map(|_| {
        let (shared, reading, runtime) = (shared.clone(), reading.clone(), fs.runtime.clone());
        fs.runtime.spawn_blocking(move || {
            let (memory, next) = &*shared;
            let filled = runtime.block_on(fill(memory, &reading, next));
            // After a failure, the others stop too.
            next.fetch_max(bytes, Relaxed);
            filled
        })
    });
    join_all(fillers).await.into_iter().try_for_each(|filled| filled.ok()?)?;
    Arc::into_inner(shared).map(|(memory, _)| memory).filter(|memory| memory.seal().is_ok())
}

/// Takes one span after another from `next`.
async fn fill(memory: &Sealed, reading: &weir_node::Reader, next: &AtomicU64) -> Option<()> {
    loop {
        let mut offset = next.fetch_add(SPAN_BYTES, Relaxed);
        let len = memory.address().bytes.saturating_sub(offset).min(SPAN_BYTES) as usize;
        if len == 0 {
            return Some(());
        }
        // SAFETY: `next` gives each span out once.
        let mut span = unsafe { memory.span(offset, len) }.ok()?;
        for mut part in span.bytes().chunks_mut(READ_BYTES) {
            let slices = timeout(READ_LIMIT, reading.read_slices(offset, part.len()));
            for slice in slices.await.ok()?.ok()? {
                part.split_off_mut(..slice.len())?.copy_from_slice(&slice);
                offset += slice.len() as u64;
            }
            part.is_empty().then_some(())?;
        }
    }
}
