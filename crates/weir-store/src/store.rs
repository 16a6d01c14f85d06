//! All the blobs on one node.

use std::collections::HashMap;
use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use weir_core::{GenId, Sum};

use crate::blob::Shared;
use crate::disk::about;
use crate::held::{Held, WaitingRoom};
use crate::spill::depth::SPILLERS;
use crate::spill::savers::Savers;
use crate::spill::victims::window_for;
use crate::spill::{evictor, saved, writeback};
use crate::{Blob, Class, MIN_MEMORY_BYTES, Stall, Vouched};

/// A node's blobs, under one cap on memory and one on spill. Clones share them.
#[derive(Clone)]
pub struct Store(Arc<Owner>);

struct Owner {
    shared: Arc<Shared>,
    waiting_room: Arc<WaitingRoom>,
    savers: Savers,
    blobs: RwLock<HashMap<GenId, Arc<Blob>>>,
}

/// What a store holds, and who is waiting for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub memory_cap_bytes: u64,
    /// In use, cached bytes included.
    pub memory_bytes: u64,
    /// In use by bytes that are nowhere else on this node and cannot be dropped.
    pub kept_memory_bytes: u64,
    /// The part of that which holds nothing, and is left empty to make up for the heap.
    pub withheld_bytes: u64,
    /// The allowance.
    pub spill_cap_bytes: u64,
    /// The allowance, or less while the disk is full or failing.
    pub spill_limit_bytes: u64,
    pub spill_bytes: u64,
    /// Since the store was opened, as are the next two.
    pub disk_written_bytes: u64,
    pub disk_read_bytes: u64,
    /// The time that writes have spent stalled, summed over writers.
    pub stalled: Duration,
    pub blobs: u64,
    /// The calls that are waiting, oldest first.
    pub stalls: Vec<Stall>,
    /// Why the last write to disk failed, until one succeeds.
    pub disk_error: Option<String>,
}

impl Store {
    /// Opens a store that spills to the folder `dir`, and lists the copies that were saved there.
    pub fn open(
        dir: &Path,
        memory_bytes: u64,
        spill_bytes: u64,
    ) -> io::Result<(Self, Vec<(GenId, Sum)>)> {
        if !(MIN_MEMORY_BYTES..1 << 46).contains(&memory_bytes) {
            let message = format!("a memory cap of {memory_bytes} bytes is out of range");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(|e| about(dir, e))?;
        let shared = Arc::new(Shared::new(dir, memory_bytes, spill_bytes, SPILLERS)?);
        shared.window_bytes.store(window_for(shared.budget.memory_bytes, 1), Relaxed);
        let blobs = saved::restore(&shared)?;
        let whole = blobs.iter().filter(|blob| blob.vouched().is_none());
        let copies = whole.filter_map(|blob| Some((blob.id(), blob.sum()?))).collect();
        let blobs = RwLock::new(blobs.into_iter().map(|blob| (blob.id(), blob)).collect());
        let waiting_room = Arc::new(WaitingRoom::new(&shared));
        let store = Self(Arc::new(Owner { shared, waiting_room, savers: Savers::new(), blobs }));
        evictor::start(&store.0.shared)?;
        writeback::start(&store.0.shared)?;
        Ok((store, copies))
    }

    /// An empty blob, in place of any that had this id.
    pub fn create(&self, id: GenId, class: Class) -> Arc<Blob> {
        let blob = self.detached(id, class);
        let old = self.0.blobs.write().insert(id, blob.clone());
        old.iter().for_each(|old| old.discarded());
        blob
    }

    /// An empty blob that cannot be looked up, and goes with its last reference.
    pub fn detached(&self, id: GenId, class: Class) -> Arc<Blob> {
        let blob = Blob::new(&self.0.shared, id, class);
        if blob.serial.is_multiple_of(256) {
            // Files cost heap even while they are empty.
            self.0.shared.budget.evictor.ring();
        }
        blob
    }

    pub fn get(&self, id: GenId) -> Option<Arc<Blob>> {
        self.0.blobs.read().get(&id).cloned()
    }

    /// The generations that it has a blob for.
    pub fn ids(&self) -> Vec<GenId> {
        self.0.blobs.read().keys().copied().collect()
    }

    /// Seals a blob that is not whole, so that it is saved. It takes the place of any other.
    pub fn keep_remains(&self, blob: &Arc<Blob>, vouched: Vouched) {
        let old = self.0.blobs.write().insert(blob.id(), blob.clone());
        old.filter(|old| !Arc::ptr_eq(old, blob)).inspect(|old| old.discarded());
        blob.state.lock().is_discarded = false;
        blob.seal_as_remains(vouched);
    }

    /// Stops holding a blob. Its bytes stay for as long as someone has a reference to it.
    pub fn discard(&self, id: GenId) {
        let old = self.0.blobs.write().remove(&id);
        if let Some(old) = old {
            if old.sum().is_some() {
                let shared = &self.0.shared;
                shared.lifetimes.note(old.class(), shared.now_ms().wrapping_sub(old.born_ms));
            }
            old.discarded();
        }
    }

    /// How much more can be written in `class` before it stalls.
    pub fn room_bytes(&self, class: Class) -> u64 {
        self.0.shared.budget.room_bytes(class)
    }

    pub fn room(&self) -> crate::Room {
        self.0.shared.budget.room()
    }

    pub fn overflow(&self) -> crate::Overflow {
        crate::Overflow(self.0.shared.clone())
    }

    /// The calls that are waiting, oldest first.
    pub fn stalls(&self) -> Vec<Stall> {
        self.0.shared.budget.stalls()
    }

    /// Returns once a call is waiting. One task at a time may ask.
    pub async fn any_stall(&self) {
        self.0.shared.budget.any_stall().await
    }

    /// Counts `bytes` of other memory against the cap, if they can be spared now.
    pub fn lend(&self, bytes: usize) -> Option<crate::Loan> {
        self.lend_again(Vec::new(), bytes)
    }

    /// The same in place of the `old`, whose memory must have been freed.
    pub fn lend_again(&self, old: Vec<crate::Loan>, bytes: usize) -> Option<crate::Loan> {
        crate::Loan::take(&self.0.shared, old, bytes)
    }

    /// Copies the bytes of a write that may have to wait, without exceeding the cap.
    pub fn hold(&self, bytes: &[u8]) -> Held {
        Held::new(&self.0.waiting_room, bytes)
    }

    pub fn set_ranks(&self, ranks: crate::Ranks) {
        self.0.shared.budget.last_writer.store(ranks.last_writer, Relaxed);
        self.0.shared.budget.has_later.store(ranks.has_later, Relaxed);
        self.0.shared.budget.freed();
    }

    pub fn set_reserve(&self, reserve: Option<crate::Reserve>) {
        let budget = &self.0.shared.budget;
        if budget.room().reserve != reserve {
            reserve.inspect(|it| budget.reserve_limit_bytes.store(it.limit_bytes, SeqCst));
            reserve.inspect(|it| budget.reserve_next_bytes.store(it.next_bytes, SeqCst));
            budget.reserve_rank.store(reserve.map_or(0, |it| it.rank), SeqCst);
            budget.freed();
        }
    }

    /// All that has ever been taken for keeping.
    pub fn taken_bytes(&self) -> u64 {
        self.0.shared.budget.taken_bytes.load(SeqCst)
    }

    /// Returns once more than `bytes` have been [taken](Self::taken_bytes). One task at a time may ask.
    pub async fn has_taken(&self, bytes: u64) {
        let budget = &self.0.shared.budget;
        budget.ring_at_bytes.store(bytes, SeqCst);
        while self.taken_bytes() <= bytes {
            budget.filled.notified().await
        }
    }

    /// Has the writers below `rank` wait once more than `bytes` have been [taken](Self::taken_bytes).
    pub fn set_judged(&self, rank: u8, bytes: u64) {
        let budget = &self.0.shared.budget;
        budget.judged_bytes.store(bytes, SeqCst);
        budget.judged_rank.store(rank, SeqCst);
        budget.freed();
    }

    /// Shrinks the arena whenever the rest of this process would take it more than
    /// [`OVERHEAD_BYTES`](crate::OVERHEAD_BYTES) over the cap. For a process with one store.
    pub fn cap_process(&self) {
        if crate::overhead::is_tight(&self.0.shared) {
            crate::memory::process::divide_program();
        }
        if crate::memory::process::resident_bytes().is_none() {
            tracing::warn!(
                "cannot read /proc/self/statm, so only files' bytes count towards the memory limit"
            );
        }
        self.0.shared.caps_process.store(true, Relaxed);
        self.0.shared.budget.evictor.ring();
    }

    /// By how much it has shrunk the arena, or could.
    pub fn spare_bytes(&self) -> u64 {
        let Shared { budget, withheld_bytes, .. } = &*self.0.shared;
        crate::overhead::spare_bytes(budget, withheld_bytes.load(Relaxed)) as u64
    }

    /// Whether the process is at least `bytes` below its limit now.
    pub fn is_below_limit_by(&self, bytes: usize) -> bool {
        crate::overhead::leaves(&self.0.shared, bytes)
    }

    /// Has [`Self::cap_process`] leave room for the heap to grow by this much at any moment.
    pub fn expect_burst(&self, bytes: usize) {
        let Shared { burst_bytes, budget, .. } = &*self.0.shared;
        if burst_bytes.swap(bytes, Relaxed) >> 20 != bytes >> 20 {
            budget.evictor.ring();
        }
    }

    /// Whether the heap has grown faster than the arena could shrink, so that a call which adds to it
    /// should wait a little. Each such call asks, which has the process measured as often as it needs.
    pub fn is_short_of_heap(&self) -> bool {
        let Shared { pressure, budget, .. } = &*self.0.shared;
        if pressure.count_call() {
            budget.evictor.ring();
        }
        pressure.is_short.load(Relaxed)
    }

    /// Has the kernel back all of its memory, in the background.
    pub fn prefault(&self) {
        self.0.shared.arena.free.lock().prefaults = true;
        self.0.shared.budget.evictor.ring();
    }

    pub fn usage(&self) -> Usage {
        let Shared { arena, budget, disk, errands, .. } = &*self.0.shared;
        let free_bytes = arena.free.lock().free_bytes();
        let blobs = self.0.blobs.read().len() as u64;
        let disk_error = errands.failure.lock().as_ref().map(|failure| failure.1.clone());
        Usage {
            memory_cap_bytes: budget.memory_bytes as u64,
            memory_bytes: (budget.memory_bytes - free_bytes) as u64,
            kept_memory_bytes: budget.kept_memory_bytes.load(Relaxed),
            withheld_bytes: self.0.shared.withheld_bytes.load(Relaxed) as u64,
            spill_cap_bytes: disk.allowance_bytes,
            spill_limit_bytes: budget.spill_limit_bytes.load(Relaxed),
            spill_bytes: budget.spilled_bytes.load(Relaxed),
            disk_written_bytes: disk.written_bytes.load(Relaxed),
            disk_read_bytes: disk.read_bytes.load(Relaxed),
            stalled: budget.stalled(),
            blobs,
            stalls: budget.stalls(),
            disk_error,
        }
    }

    /// Puts a sealed copy on disk now, if it fits in the allowance and `spare_bytes` beyond.
    pub async fn save(&self, id: GenId, spare_bytes: u64) -> io::Result<()> {
        let Some(blob) = self.get(id) else { return Ok(()) };
        self.0.savers.save(blob, spare_bytes).await
    }

    /// Saves every sealed copy for the next [`open`](Self::open), even beyond the allowance. After
    /// an error the store still holds them all, and those that fitted are saved.
    pub async fn persist_all(&self) -> io::Result<()> {
        let owner = self.0.clone();
        self.0
            .shared
            .stoppers
            .call(move || {
                let mut blobs: Vec<_> = owner.blobs.read().values().cloned().collect();
                blobs.retain(|blob| blob.class() != Class::Cache && blob.sum().is_some());
                blobs.sort_unstable_by_key(|blob| blob.serial);
                saved::save(&owner.shared, &blobs)
            })
            .await
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        let mut index = self.shared.index.lock();
        self.shared.strike_and_reclaim(&mut index);
        self.shared.disk.close();
        self.shared.overflow.is_closed.store(true, Relaxed);
        self.shared.budget.evictor.ring();
    }
}
