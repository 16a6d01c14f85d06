//! Who may take memory, and how those who may not wait their turn.
//!
//! There are two tests. A class's share of the [`Room`] limits the bytes that cannot be dropped. A
//! *floor* of free pieces keeps memory for reads whatever writers do.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as Queue, Notify};
use weir_core::GenId;
use weir_data_logic::room::{Class, MAX_RANK, Ranks, Reserve, Room};

use crate::PIECE_BYTES;
use crate::memory::free_list::{FreeList, Pool};
use crate::workers::Bell;

/// Queues come in fours: those that have no rank, and then each rank's.
const QUEUE_SETS: usize = MAX_RANK as usize + 2;
/// The whole pieces that writers leave free. The largest call needs five.
pub const RESERVED_PIECES: usize = 8;

/// What a waiting call lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    /// Its class has had its share of memory and spill. Only freeing files will help.
    Room,
    /// Memory, which spilling will free.
    Memory,
}

/// A call that is waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub generation: GenId,
    /// `Cache` for any read.
    pub class: Class,
    pub lacks: Shortage,
    pub waited: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Write(Class),
    /// A write at this rank, for one of the [next](Reserve::next_bytes) scans.
    WriteNext(u8),
    Load,
    ReadAhead,
    /// Memory that is left unused, to make up for what the heap takes.
    Overhead,
}

impl Claim {
    pub fn is_kept(self) -> bool {
        !matches!(self, Self::Write(Class::Cache) | Self::Load | Self::ReadAhead)
    }

    pub fn floor_pieces(self) -> usize {
        match self {
            Self::Load => 0,
            Self::Write(Class::Cache) => RESERVED_PIECES - 5,
            Self::ReadAhead => 6,
            Self::Write(_) | Self::WriteNext(_) | Self::Overhead => RESERVED_PIECES,
        }
    }

    /// Blocks of one pool are likely to be freed at about the same age.
    pub fn pool(self) -> Pool {
        match self {
            Self::Write(
                Class::Home { rank } | Class::Second { rank } | Class::Overdue { rank },
            )
            | Self::WriteNext(rank) => rank.min(MAX_RANK),
            Self::Write(Class::Repair) => MAX_RANK + 1,
            Self::Write(Class::Cache) | Self::Load | Self::ReadAhead | Self::Overhead => {
                MAX_RANK + 2
            }
        }
    }

    fn queue(self) -> usize {
        match self {
            Self::Load | Self::ReadAhead | Self::Overhead => 0,
            Self::Write(Class::Cache) => 1,
            Self::Write(Class::Repair) => 2,
            Self::Write(Class::Home { rank }) => 4 + 4 * rank.min(MAX_RANK) as usize,
            Self::Write(Class::Second { rank }) => 5 + 4 * rank.min(MAX_RANK) as usize,
            Self::Write(Class::Overdue { rank }) => 6 + 4 * rank.min(MAX_RANK) as usize,
            Self::WriteNext(rank) => 7 + 4 * rank.min(MAX_RANK) as usize,
        }
    }
}

#[derive(Default)]
pub struct Budget {
    /// A whole number of pieces.
    pub memory_bytes: usize,
    pub kept_memory_bytes: AtomicU64,
    pub spilled_bytes: AtomicU64,
    /// How much small files that are only in memory may grow, when they take whole pages on disk.
    pub padding_bytes: AtomicU64,
    /// How many extents those bytes are in.
    pub records: AtomicUsize,
    /// What may be spilled in all: the allowance, or less while the disk is full or failing.
    pub spill_limit_bytes: AtomicU64,
    pub repair_bytes: AtomicU64,
    pub last_writer: AtomicU8,
    pub has_later: AtomicBool,
    /// The parts of a [`Reserve`]. With none, the rank is 0.
    pub reserve_rank: AtomicU8,
    pub reserve_limit_bytes: AtomicU64,
    pub reserve_next_bytes: AtomicU64,
    /// All that has ever been taken for keeping.
    pub taken_bytes: AtomicU64,
    /// Once that has passed `judged_bytes`, writers below `judged_rank` wait.
    pub judged_bytes: AtomicU64,
    pub judged_rank: AtomicU8,
    /// `filled` is notified as it passes this.
    pub ring_at_bytes: AtomicU64,
    pub filled: Notify,
    pub evictor: Bell,
    queues: [[Queue<()>; 4]; QUEUE_SETS],
    queued: [[AtomicUsize; 4]; QUEUE_SETS],
    /// Where the heads of the writers' queues take turns while the disk sets the pace.
    memory_queue: Queue<()>,
    memory_queued: AtomicUsize,
    freed: Notify,
    next_ticket: AtomicU64,
    stalls: Mutex<BTreeMap<u64, (GenId, Claim, Instant)>>,
    stall_began: Notify,
    stalled_ns: AtomicU64,
}

impl Budget {
    pub fn new(memory_bytes: usize) -> Self {
        Self { memory_bytes: memory_bytes / PIECE_BYTES * PIECE_BYTES, ..Self::default() }
    }

    pub fn room(&self) -> Room {
        let spill_bytes = self.spill_limit_bytes.load(Relaxed);
        let padded_bytes = self.spilled_bytes.load(Relaxed) + self.padding_bytes.load(Relaxed);
        let spilled_bytes = padded_bytes.min(spill_bytes);
        Room {
            memory_bytes: (self.memory_bytes - RESERVED_PIECES * PIECE_BYTES) as u64,
            spill_bytes,
            kept_bytes: self.kept_memory_bytes.load(Relaxed) + spilled_bytes,
            spilled_bytes,
            repair_bytes: self.repair_bytes.load(Relaxed),
            ranks: Ranks {
                last_writer: self.last_writer.load(Relaxed),
                has_later: self.has_later.load(Relaxed),
            },
            reserve: Some(self.reserve_rank.load(SeqCst)).filter(|&rank| rank > 0).map(|rank| {
                Reserve {
                    rank,
                    limit_bytes: self.reserve_limit_bytes.load(SeqCst),
                    next_bytes: self.reserve_next_bytes.load(SeqCst),
                }
            }),
        }
    }

    /// How much more `class` may keep, in memory and spill together.
    pub fn room_bytes(&self, class: Class) -> u64 {
        self.room().bytes_for(class)
    }

    pub fn admit(&self, claim: Claim, bytes: usize) -> Result<(), Shortage> {
        let room_bytes = match claim {
            Claim::Write(Class::Home { rank }) | Claim::WriteNext(rank)
                if self.awaits_judging(rank) =>
            {
                0
            }
            Claim::Write(class) => self.room_bytes(class),
            Claim::WriteNext(rank) => self.room().bytes_for_next(rank),
            Claim::Load | Claim::ReadAhead | Claim::Overhead => u64::MAX,
        };
        if room_bytes < bytes as u64 { Err(Shortage::Room) } else { Ok(()) }
    }

    pub fn awaits_judging(&self, rank: u8) -> bool {
        rank < self.judged_rank.load(Relaxed)
            && self.taken_bytes.load(SeqCst) > self.judged_bytes.load(SeqCst)
    }

    /// Whether `bytes` that are in memory as a cache may come to be kept.
    pub fn admit_loaded(&self, class: Class, bytes: usize) -> Result<(), Shortage> {
        self.admit(Claim::Write(class), bytes)?;
        let fits = self.kept_memory_bytes.load(Relaxed) + bytes as u64 <= self.room().memory_bytes;
        fits.then_some(()).ok_or(Shortage::Memory)
    }

    pub fn taken(&self, claim: Claim, bytes: usize, free: &FreeList) {
        if claim.is_kept() {
            self.kept_memory_bytes.fetch_add(bytes as u64, Relaxed);
            let before = self.taken_bytes.fetch_add(bytes as u64, SeqCst);
            if (before..before + bytes as u64).contains(&self.ring_at_bytes.load(SeqCst)) {
                self.filled.notify_one();
            }
        }
        if self.deficit_bytes(free) > 0 || free.wants_faulting() {
            self.evictor.ring();
        }
    }

    pub fn freed(&self) {
        self.freed.notify_waiters();
    }

    /// How much the evictor tries to keep free for writers.
    pub fn headroom_bytes(&self) -> usize {
        (self.memory_bytes / 8).min(512 << 20)
    }

    /// How much the evictor should free, so that writers need not wait for it.
    pub fn deficit_bytes(&self, free: &FreeList) -> usize {
        let goal_bytes = RESERVED_PIECES * PIECE_BYTES + self.headroom_bytes();
        let bytes = goal_bytes.saturating_sub(free.free_bytes());
        bytes.max((RESERVED_PIECES + 5).saturating_sub(free.whole_pieces()) * PIECE_BYTES)
    }

    /// Whether writers are about to wait, or do.
    pub fn is_pressed(&self, free: &FreeList) -> bool {
        let margin_pieces = (self.memory_bytes / 64).min(128 << 20) / PIECE_BYTES;
        free.whole_pieces() <= RESERVED_PIECES + margin_pieces
            || self.writers_wait_for_memory()
            || self.readers_wait()
    }

    /// Whether a call that has not waited would be passing one that has.
    pub fn has_queue(&self, claim: Claim) -> bool {
        self.queued.as_flattened()[claim.queue()].load(SeqCst) > 0
            || claim.is_kept() && self.memory_queued.load(SeqCst) > 0
    }

    pub fn readers_wait(&self) -> bool {
        self.has_queue(Claim::Load) || self.has_queue(Claim::Write(Class::Cache))
    }

    pub fn writers_wait_for_memory(&self) -> bool {
        self.memory_queued.load(SeqCst) > 0
    }

    pub fn anyone_waits(&self) -> bool {
        self.queued.as_flattened().iter().any(|queued| queued.load(SeqCst) > 0)
    }

    /// Waits behind earlier calls of the same claim, then repeats `attempt` until it succeeds.
    pub async fn wait<T>(
        &self,
        generation: GenId,
        claim: Claim,
        mut attempt: impl FnMut() -> Result<T, Shortage>,
    ) -> T {
        let _listed = self.list(generation, claim);
        let _queued = Counted::new(&self.queued.as_flattened()[claim.queue()]);
        let _turn = self.queues.as_flattened()[claim.queue()].lock().await;
        let mut memory_turn = None;
        loop {
            let mut freed = pin!(self.freed.notified());
            freed.as_mut().enable();
            let must_queue = claim.is_kept() && memory_turn.is_none();
            let outcome = if must_queue && self.writers_wait_for_memory() {
                Err(Shortage::Memory)
            } else {
                attempt()
            };
            match outcome {
                Ok(value) => return value,
                Err(Shortage::Memory) if must_queue => {
                    let queued = Counted::new(&self.memory_queued);
                    memory_turn = Some((queued, self.memory_queue.lock().await));
                    continue;
                }
                Err(Shortage::Memory) => {}
                Err(Shortage::Room) => memory_turn = None,
            }
            self.evictor.ring();
            freed.await;
        }
    }

    /// The waiting calls, oldest first.
    pub fn stalls(&self) -> Vec<Stall> {
        let stalls = self.stalls.lock();
        let describe = |&(generation, claim, since): &(GenId, Claim, Instant)| {
            let class = match claim {
                Claim::Write(class) => class,
                Claim::WriteNext(rank) => Class::Home { rank },
                Claim::Load | Claim::ReadAhead | Claim::Overhead => Class::Cache,
            };
            let fits = self.admit(claim, crate::MAX_CALL_BYTES).is_ok();
            let lacks = if fits { Shortage::Memory } else { Shortage::Room };
            Stall { generation, class, lacks, waited: since.elapsed() }
        };
        stalls.values().map(describe).collect()
    }

    pub async fn any_stall(&self) {
        while self.stalls.lock().is_empty() {
            self.stall_began.notified().await;
        }
    }

    /// The time that writes have spent in waits that are over.
    pub fn stalled(&self) -> Duration {
        Duration::from_nanos(self.stalled_ns.load(Relaxed))
    }

    fn list(&self, generation: GenId, claim: Claim) -> Listed<'_> {
        let ticket = self.next_ticket.fetch_add(1, Relaxed);
        self.stalls.lock().insert(ticket, (generation, claim, Instant::now()));
        self.stall_began.notify_one();
        Listed { budget: self, ticket }
    }
}

struct Listed<'a> {
    budget: &'a Budget,
    ticket: u64,
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        if let Some((_, claim, since)) = self.budget.stalls.lock().remove(&self.ticket)
            && claim.is_kept()
        {
            self.budget.stalled_ns.fetch_add(since.elapsed().as_nanos() as u64, Relaxed);
        }
    }
}

struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, SeqCst);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}
