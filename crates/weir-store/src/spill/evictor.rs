//! The thread that keeps free memory ahead of the writers. It sleeps until it is rung.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use weir_data_logic::eviction::Outlook;

use crate::blob::Shared;
use crate::disk::MAX_BATCH_BYTES;
use crate::memory::budget::RESERVED_PIECES;
use crate::overhead::{self, Overhead};
use crate::spill::batch::{self, Batch};
use crate::spill::depth::{Depth, SPILLERS};
use crate::spill::victims::{Victim, Victims};
use crate::{Blob, Class, PIECE_BYTES};

/// How long a choice of victims, or a figure for the disk's free space, is trusted.
const TRUST: Duration = Duration::from_millis(100);
/// How long a failing disk is left alone.
const RETRY: Duration = Duration::from_secs(1);

/// How long a file that was spilled before its time shows that readers lag, unless it is freed.
const LAG: Duration = Duration::from_secs(1);

/// How often space that no write has taken over goes back to the file system.
const RECLAIM_EVERY: Duration = Duration::from_millis(500);
/// With less room than this it goes back at once, since it counts against the allowance.
const AMPLE_BYTES: u64 = 2 * (SPILLERS * MAX_BATCH_BYTES) as u64;

struct Evictor {
    shared: Arc<Shared>,
    victims: Victims,
    chosen_at: Instant,
    /// When it may look over memory again, which is costly if it finds nothing.
    rest_until: Instant,
    measured_at: Instant,
    reclaimed_at: Instant,
    /// What the allowance and the file system let the folder hold.
    disk_limit_bytes: u64,
    depth: Depth,
    overhead: Overhead,
    /// The last file to be spilled though its kind gets freed, and when.
    laggard: (Weak<Blob>, Instant),
}

pub fn start(shared: &Arc<Shared>) -> io::Result<()> {
    let now = Instant::now();
    let mut evictor = Evictor {
        shared: shared.clone(),
        victims: Victims::default(),
        chosen_at: now,
        rest_until: now,
        measured_at: now,
        reclaimed_at: now,
        disk_limit_bytes: 0,
        depth: Depth::default(),
        overhead: Overhead::default(),
        laggard: (Weak::new(), now),
    };
    evictor.measure_disk();
    let thread = thread::Builder::new().name("weir-evictor".into()).spawn(move || evictor.run())?;
    shared.budget.evictor.answered_by(thread.thread().clone());
    Ok(())
}

impl Evictor {
    fn run(mut self) {
        while !self.shared.disk.is_closed() {
            self.reclaim();
            let is_due = self.measured_at.elapsed() > TRUST;
            if is_due {
                self.measure_disk();
                self.overhead.measure(&self.shared);
            }
            self.overhead.withhold(&self.shared);
            if self.free_memory() || self.shared.arena.fault_ahead() {
                continue;
            }
            // Nothing rings when a reader lets go of a slice, or another program frees the disk.
            let budget = &self.shared.budget;
            if budget.readers_wait() || budget.writers_wait_for_memory() {
                thread::park_timeout(Duration::from_millis(1));
            } else if budget.anyone_waits()
                || self.shared.disk.has_vacancies()
                || self.shared.pressure.is_short.load(Relaxed)
            {
                thread::park_timeout(TRUST);
            } else if !is_due || self.overhead.is_watched(&self.shared) {
                thread::park_timeout(overhead::MEASURE_EVERY);
            } else {
                thread::park();
            }
        }
    }

    fn measure_disk(&mut self) {
        let Shared { budget, disk, errands, .. } = &*self.shared;
        let spilled = budget.spilled_bytes.load(Relaxed);
        let can_record = overhead::can_record_more(budget);
        let free = if can_record { disk.free_bytes().unwrap_or(0) } else { 0 };
        self.disk_limit_bytes = disk.allowance_bytes.min(spilled + free);
        self.measured_at = Instant::now();
        let usable = if errands.failure.lock().is_some() { spilled } else { u64::MAX };
        let limit = self.disk_limit_bytes.min(usable);
        if budget.spill_limit_bytes.swap(limit, Relaxed) < limit {
            budget.freed();
        }
    }

    fn reclaim(&mut self) {
        let Shared { budget, disk, errands, .. } = &*self.shared;
        let disk_room_bytes =
            self.disk_limit_bytes.saturating_sub(budget.spilled_bytes.load(Relaxed));
        let room_bytes = budget.room_bytes(Class::Home { rank: 0 }).min(disk_room_bytes);
        let can_wait = room_bytes >= AMPLE_BYTES && self.reclaimed_at.elapsed() < RECLAIM_EVERY;
        let is_due = disk.has_released() || !can_wait && disk.has_vacancies();
        if is_due && !errands.is_reclaiming.swap(true, SeqCst) {
            self.reclaimed_at = Instant::now();
            let shared = self.shared.clone();
            self.shared.spillers.run(true, move || {
                shared.reclaim();
                shared.errands.is_reclaiming.store(false, SeqCst);
                shared.budget.evictor.ring();
            });
        }
    }

    /// Drops some pieces or starts one batch, if memory is short. Says whether it did.
    fn free_memory(&mut self) -> bool {
        let shared = self.shared.clone();
        let Shared { arena, budget, errands, .. } = &*shared;
        let deficit_bytes = budget.deficit_bytes(&arena.free.lock());
        let failed_at = errands.failure.lock().as_ref().map(|failure| failure.0);
        let is_probe = failed_at.is_some_and(|at| at.elapsed() > RETRY) && budget.anyone_waits();
        if deficit_bytes == 0 && !is_probe {
            return false;
        }
        let max_batches = failed_at.map_or(self.depth.batches(), |_| usize::from(is_probe));
        let may_spill = errands.batches.load(SeqCst) < max_batches
            && (is_probe || errands.memory_bytes.load(SeqCst) < deficit_bytes + self.batch_bytes());
        if self.chosen_at.elapsed() < TRUST && self.use_victims(may_spill) {
            return true;
        }
        let started = Instant::now();
        if started < self.rest_until {
            return false;
        }
        // While readers keep up, what they will free leaves memory last, and at the last moment.
        let spares_transient = !(is_probe || self.readers_lag());
        let is_idle = errands.batches.load(SeqCst) == 0;
        self.victims = Victims::choose(&shared, deficit_bytes, spares_transient);
        if spares_transient
            && is_idle
            && self.victims.to_drop.is_empty()
            && self.victims.to_spill.is_empty()
            && budget.is_pressed(&arena.free.lock())
        {
            self.victims = Victims::choose(&shared, deficit_bytes, false);
        }
        self.chosen_at = Instant::now();
        let progressed = self.use_victims(may_spill) || self.drop_wanted();
        if !progressed {
            self.rest_until = self.chosen_at + 4 * (self.chosen_at - started);
        }
        progressed
    }

    fn readers_lag(&self) -> bool {
        self.laggard.0.strong_count() > 0 && self.laggard.1.elapsed() < LAG
    }

    fn use_victims(&mut self, may_spill: bool) -> bool {
        if let Some(victim) = self.victims.to_drop.pop() {
            victim.drop_memory();
            return true;
        }
        may_spill && self.spill()
    }

    /// The last resort, when calls wait or are about to, and no spill will help them in time.
    fn drop_wanted(&mut self) -> bool {
        let Shared { arena, budget, errands, .. } = &*self.shared;
        let is_spilling = errands.batches.load(SeqCst) > 0;
        let is_needed = |victim: &mut Victim| {
            let free = arena.free.lock();
            let is_below = |spare_pieces| free.whole_pieces() < RESERVED_PIECES + spare_pieces;
            let writers_wait = budget.writers_wait_for_memory() && !is_spilling && is_below(5);
            let readers_wait = budget.readers_wait() && is_below(2);
            match victim.outlook() {
                Outlook::Unread => budget.is_pressed(&free),
                Outlook::Awaited => writers_wait || readers_wait && !is_spilling,
                _ => writers_wait || readers_wait,
            }
        };
        let mut dropped_bytes = 0;
        while dropped_bytes < PIECE_BYTES
            && let Some(victim) = self.victims.wanted.pop_if(is_needed)
        {
            dropped_bytes += victim.drop_memory();
        }
        dropped_bytes > 0
    }

    fn batch_bytes(&self) -> usize {
        batch::most_bytes(&self.shared.budget).min(self.depth.batch_bytes())
    }

    fn spill(&mut self) -> bool {
        let Shared { arena, budget, errands, spillers, .. } = &*self.shared;
        let promised = errands.disk_bytes.load(SeqCst) as u64;
        let room_bytes =
            self.disk_limit_bytes.saturating_sub(promised + budget.spilled_bytes.load(SeqCst));
        let mut batch = Batch::default();
        while !batch.is_full(self.batch_bytes())
            && room_bytes > batch.disk_bytes() as u64
            && let Some(victim) = self.victims.to_spill.pop()
        {
            if let Some(blob) = victim.blob.upgrade() {
                batch.add(&blob, victim.start, room_bytes);
            }
            if victim.is_transient {
                self.laggard = (victim.blob, Instant::now());
            }
        }
        if batch.is_empty() {
            return false;
        }
        self.depth.follow(budget, &arena.free.lock());
        let (memory_bytes, disk_bytes) = (batch.memory_bytes, batch.disk_bytes());
        errands.batches.fetch_add(1, SeqCst);
        errands.memory_bytes.fetch_add(memory_bytes, SeqCst);
        errands.disk_bytes.fetch_add(disk_bytes, SeqCst);
        let shared = self.shared.clone();
        spillers.run(false, move || {
            let Shared { budget, disk, errands, .. } = &*shared;
            errands.note(batch.write(disk));
            errands.disk_bytes.fetch_sub(disk_bytes, SeqCst);
            errands.memory_bytes.fetch_sub(memory_bytes, SeqCst);
            errands.batches.fetch_sub(1, SeqCst);
            budget.evictor.ring();
        });
        true
    }
}
