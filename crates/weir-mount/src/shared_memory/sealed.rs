//! A node's sealed copies of committed files. Each counts against its memory for as long as it is mapped.

use std::collections::HashMap;
use std::ops::Range;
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
use weir_core::{Fate, GenId, Sum};
use weir_node::{Loan, Node, Reader};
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
/// Asking for huge pages waits for every core, so each thread does so as seldom as it can.
const SPAN_BYTES: Range<u64> = 8 << 20..128 << 20;
const READ_BYTES: usize = 2 << 20;
/// If bytes take longer to come, the mapping is left to the mount, where only those that are touched are awaited.
const READ_LIMIT: Duration = Duration::from_secs(2);
/// A copy is kept this long after it was last asked for, and is then looked at this often.
pub(crate) const KEPT_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// It holds `None` if the copy could not be made.
type Memory = Arc<SetOnce<Option<Sealed>>>;

#[derive(Default)]
pub(crate) struct SealedCopies(Mutex<HashMap<GenId, Lent>>);

/// A copy that nobody maps makes room for any that is needed more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A program has had it.
    Served,
    Guessed,
    /// A program is about to map it.
    Asked,
}

struct Lent {
    /// Set once a program has mapped it.
    named: Option<Arc<NamedFile>>,
    sum: Sum,
    need: Need,
    asked_at: Instant,
    memory: Memory,
    loan: Option<Loan>,
}

impl Lent {
    fn sealed(&self) -> Option<&Sealed> {
        self.memory.get()?.as_ref()
    }

    /// True if it is finished with. Nobody can then map it.
    fn retire(&self) -> bool {
        self.memory.get().is_some_and(|made| made.as_ref().is_none_or(Sealed::retire))
    }
}

impl SealedCopies {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn has(&self, id: GenId) -> bool {
        self.0.lock().contains_key(&id)
    }

    /// A program has locked it, and is about to be told that it may map it.
    pub fn note_mapped(&self, id: GenId, named: &Arc<NamedFile>) {
        if let Some(lent) = self.0.lock().get_mut(&id) {
            (lent.named, lent.need) = (Some(named.clone()), Need::Served);
        }
    }

    /// The files that a program which was told to lock this byte has mapped, of those that have
    /// this inode or one of these sums.
    pub fn mapped(&self, byte: u64, inode: u64, sums: &[Sum]) -> Vec<Arc<NamedFile>> {
        let if_mapped = |lent: &Lent| {
            let named =
                lent.named.as_ref().filter(|it| it.inode == inode || sums.contains(&lent.sum))?;
            lent.sealed()?.is_mapped_with(byte).then(|| named.clone())
        };
        self.0.lock().values().filter_map(if_mapped).collect()
    }

    pub fn find_or_start(
        self: &Arc<Self>,
        node: &Node,
        reading: &Reader,
        need: Need,
    ) -> Option<Memory> {
        let Fate::Committed { sum, .. } = reading.try_fate()? else { return None };
        let (mut copies, asked_at) = (self.0.lock(), Instant::now());
        if let Some(lent) = copies.get_mut(&reading.id()) {
            (lent.asked_at, lent.need) = (asked_at, lent.need.max(need));
            return Some(lent.memory.clone());
        }
        let most_bytes = MOST_BYTES.min(node.net().settings().memory_bytes / MEMORY_SHARE);
        let room_bytes = most_bytes.checked_sub(sum.bytes)?;
        let fits = |copies: &HashMap<_, Lent>| {
            copies.len() < MOST_COPIES
                && copies.values().map(|it| it.sum.bytes).sum::<u64>() <= room_bytes
        };
        let lesser = copies.iter().filter(|(_, lent)| lent.need < need);
        let mut lesser = Vec::from_iter(lesser.map(|(&id, lent)| (lent.need, lent.asked_at, id)));
        lesser.sort_unstable();
        let mut retired = Vec::new();
        for (.., id) in lesser {
            if !fits(&copies) && copies[&id].retire() {
                retired.extend(copies.remove(&id));
            }
        }
        if !fits(&copies) {
            spawn_blocking(move || drop(retired));
            return None;
        }
        let memory = Memory::default();
        let lent = Lent { named: None, sum, need, asked_at, memory: memory.clone(), loan: None };
        copies.insert(reading.id(), lent);
        tokio::spawn(self.clone().keep(node.clone(), reading.clone(), sum.bytes, retired));
        Some(memory)
    }

    /// Makes a copy in place of the `retired`, and has it count against the node's memory until nobody maps it.
    async fn keep(self: Arc<Self>, node: Node, reading: Reader, bytes: u64, retired: Vec<Lent>) {
        let id = reading.id();
        // Their loans are passed on, which spares the arena from taking pages back only to give them up again.
        let borrow = move || {
            node.lend_again(retired.into_iter().filter_map(|it| it.loan).collect(), bytes as usize)
        };
        let loan = spawn_blocking(borrow).await.ok().flatten();
        let made = if loan.is_some() { make(reading, bytes).await } else { None };
        let memory = self.0.lock().get_mut(&id).map(|lent| {
            lent.loan = loan.filter(|_| made.is_some());
            drop(lent.memory.set(made));
            Arc::downgrade(&lent.memory)
        });
        while memory.as_ref().is_some_and(|memory| memory.strong_count() > 0) {
            sleep(LOOK_EVERY).await;
            let mut copies = self.0.lock();
            if copies
                .get(&id)
                .is_some_and(|lent| lent.asked_at.elapsed() >= KEPT_FOR && lent.retire())
            {
                let lent = copies.remove(&id);
                spawn_blocking(move || drop(lent));
            }
        }
    }
}

async fn make(reading: Reader, bytes: u64) -> Option<Sealed> {
    let shared = Arc::new((Sealed::new(bytes).ok()?, AtomicU64::new(0)));
    let fillers = (0..FILLERS.min(bytes.div_ceil(SPAN_BYTES.start))).map(async |_| {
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
async fn fill(memory: &Sealed, reading: &Reader, next: &AtomicU64) -> Option<()> {
    let bytes = memory.address().bytes;
    let span_bytes = bytes.div_ceil(FILLERS).next_multiple_of(READ_BYTES as u64);
    let span_bytes = span_bytes.clamp(SPAN_BYTES.start, SPAN_BYTES.end);
    loop {
        let mut offset = next.fetch_add(span_bytes, Relaxed);
        let len = bytes.saturating_sub(offset).min(span_bytes) as usize;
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
