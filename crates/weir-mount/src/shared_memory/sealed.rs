//! A node's sealed copies of committed files. Each counts against its memory for as long as it is mapped.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use weir_core::{GenId, Sum};
use weir_node::Node;
use weir_preload::Sealed;

use crate::files::named::NamedFile;

/// The copies take at most this fraction of a node's memory.
const MEMORY_SHARE: u64 = 8;
/// And at most this, since each piece that the arena leaves empty for them may split its mapping.
pub(crate) const MOST_BYTES: u64 = 8 << 30;
/// Each holds a descriptor.
const MOST_COPIES: usize = 256;
/// The threads that fill one copy, and those that fill all.
const FILLERS: u64 = 4;
static ALL_FILLERS: Semaphore = Semaphore::const_new(8);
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
    named: Arc<NamedFile>,
    sum: Sum,
    asked_at: Instant,
    /// It holds `None` if the copy could not be made.
    memory: Arc<SetOnce<Option<Sealed>>>,
}

impl SealedCopies {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The files that a program which was told to lock this byte has mapped, of those that have
    /// this inode or one of these sums.
    pub fn mapped(&self, byte: u64, inode: u64, sums: &[Sum]) -> Vec<Arc<NamedFile>> {
        let is_mapped = |lent: &&Lent| {
            (lent.named.inode == inode || sums.contains(&lent.sum))
                && lent
                    .memory
                    .get()
                    .and_then(Option::as_ref)
                    .is_some_and(|it| it.is_mapped_with(byte))
        };
        self.0.lock().values().filter(is_mapped).map(|lent| lent.named.clone()).collect()
    }

    pub fn find_or_start(
        self: &Arc<Self>,
        node: &Node,
        reading: &weir_node::Reader,
        named: &Arc<NamedFile>,
        sum: Sum,
    ) -> Option<Arc<SetOnce<Option<Sealed>>>> {
        let (mut copies, bytes) = (self.0.lock(), sum.bytes);
        if let Some(lent) = copies.get_mut(&reading.id()) {
            lent.asked_at = Instant::now();
            return Some(lent.memory.clone());
        }
        let most_bytes = MOST_BYTES.min(node.net().settings().memory_bytes / MEMORY_SHARE);
        let all_bytes = bytes + copies.values().map(|lent| lent.sum.bytes).sum::<u64>();
        (all_bytes <= most_bytes && copies.len() < MOST_COPIES).then_some(())?;
        let memory = Arc::<SetOnce<_>>::default();
        let lent =
            Lent { named: named.clone(), sum, asked_at: Instant::now(), memory: memory.clone() };
        copies.insert(reading.id(), lent);
        tokio::spawn(keep(self.clone(), node.clone(), reading.clone(), bytes, memory.clone()));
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
    all: Arc<SealedCopies>,
    node: Node,
    reading: weir_node::Reader,
    bytes: u64,
    memory: Arc<SetOnce<Option<Sealed>>>,
) {
    let id = reading.id();
    let loan = spawn_blocking(move || node.lend(bytes as usize)).await.ok().flatten();
    let made = if loan.is_some() { make(reading, bytes).await } else { None };
    let loan = loan.filter(|_| made.is_some());
    drop(memory.set(made));
    loop {
        sleep(LOOK_EVERY).await;
        if all.retire(id, memory.get().and_then(Option::as_ref)) {
            break;
        }
    }
    spawn_blocking(move || drop((memory, loan)));
}

async fn make(reading: weir_node::Reader, bytes: u64) -> Option<Sealed> {
    let shared = Arc::new((Sealed::new(bytes).ok()?, AtomicU64::new(0)));
    let fillers = (0..FILLERS.min(bytes.div_ceil(SPAN_BYTES))).map(async |_| {
        let _place = ALL_FILLERS.acquire().await;
        let (shared, reading, runtime) = (shared.clone(), reading.clone(), Handle::current());
        spawn_blocking(move || {
            let (memory, next) = &*shared;
            let filled = runtime.block_on(fill(memory, &reading, next));
            // After a failure, the others stop too.
            next.fetch_max(bytes, Relaxed);
            filled
        })
        .await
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
