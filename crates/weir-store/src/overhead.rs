//! Making the cap hold for what is outside the arena, by leaving as much of the arena empty.
//!
//! Open files, the catalog and the records of spilled extents live on the heap, and sockets' queues
//! in the kernel. They all grow with the load. Up to a point they fit in the allowance beside the cap.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::blob::Shared;
use crate::memory::arena::Blank;
use crate::memory::budget::{Budget, Claim};
use crate::memory::process::{
    cpu_time, divide_program, program_bytes, resident_bytes, socket_bytes, trim_heap, trim_program,
};
use crate::{Class, OVERHEAD_BYTES, PIECE_BYTES};

/// What the record of one spilled extent takes on the heap, with its list's spare room.
const RECORD_BYTES: usize = 160;
/// The part of the allowance that is for such records.
const FREE_RECORD_BYTES: usize = 16 << 20;
/// The allowance, less what the heap may grow by before it is measured again. A node that is given a
/// replica cannot foresee the snapshot that comes with it. Only whole pieces are withheld, and the
/// process comes to rest a little above this, so it aims lower than the 40 MiB that must stay free.
const ALLOWED_BYTES: usize = OVERHEAD_BYTES as usize - (42 << 20);
/// What of that margin is left by writes that have nowhere else to wait.
const LAST_MARGIN_BYTES: usize = 24 << 20;
/// With less of the margin left than this, calls that add to the heap wait for the arena to shrink.
const WAITING_MARGIN_BYTES: usize = 28 << 20;
/// A crowd of tasks can outgrow that before anything is spilled. With spill to spare, this is added.
const WIDER_MARGIN_BYTES: usize = 16 << 20;
/// The arena gives up more than half, for as much as the excess is over this.
const PRESSING_BYTES: usize = 8 << 20;
/// It keeps this much even then, or an eighth if that is more.
const LEAST_KEPT_BYTES: usize = 10 << 20;
/// The part of the margin which an expected burst may use.
const FREE_BURST_BYTES: usize = 12 << 20;
/// The heap's free pages go back to the kernel each time that the excess has grown by this.
const TRIM_STEP_BYTES: usize = 4 << 20;
/// And this often while there is any excess, since a heap that has shrunk looks no smaller.
const TRIM_EVERY: Duration = Duration::from_secs(2);
/// An arena of this size can make up for the whole program, even when it is full.
const AMPLE_MEMORY_BYTES: usize = 4 << 30;
/// One of this size can while it is nearly empty, so its program is divided only when it gets busy.
const ROOMY_MEMORY_BYTES: usize = 64 << 20;
/// It is busy once the arena and the heap use this much between them.
const BUSY_BYTES: usize = 24 << 20;
/// Once so much of the program is resident, what only a start needs is let go.
const STARTED_PROGRAM_BYTES: usize = 16 << 20;
/// The catalog can grow while nothing happens in the store.
pub const MEASURE_EVERY: Duration = Duration::from_millis(500);
/// A process that uses less of a core than this is idle, and its queues do not grow.
const IDLE_SHARE: f64 = 0.02;
/// Looking at each of its sockets would then be much of its work, so that is done only this often.
const IDLE_SURVEY_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Overhead {
    /// Whole pieces, whose pages the kernel has back.
    withheld: Vec<Blank>,
    /// How far the rest of the process was over its allowance when last measured.
    excess_bytes: usize,
    /// What was left of that after the heap was last trimmed.
    trimmed_bytes: usize,
    trimmed_at: Option<Instant>,
    /// The most of the program that has been resident. What was trimmed can come back at any moment.
    program_bytes: usize,
    /// How much of it is resident now, for as long as the whole stays at the second figure.
    mapped: Option<(usize, Option<usize>)>,
    survey: Survey,
    has_been_busy: bool,
}

/// What is in the sockets' queues. It takes a call for each to find out.
#[derive(Default)]
struct Survey {
    queued_bytes: usize,
    at: Option<Instant>,
    /// When another was last considered, and the process's CPU time then.
    considered: Option<(Instant, Duration)>,
}

impl Survey {
    fn queued_bytes(&mut self) -> usize {
        if self.considered.is_none_or(|(at, _)| at.elapsed() >= MEASURE_EVERY) {
            let worked = cpu_time();
            let is_idle =
                self.considered.replace((Instant::now(), worked)).is_some_and(|(at, before)| {
                    worked.saturating_sub(before) < at.elapsed().mul_f64(IDLE_SHARE)
                });
            if !is_idle
                || self.queued_bytes >= PIECE_BYTES
                || self.at.is_none_or(|at| at.elapsed() >= IDLE_SURVEY_EVERY)
            {
                self.queued_bytes = socket_bytes().unwrap_or(self.queued_bytes);
                self.at = Some(Instant::now());
            }
        }
        self.queued_bytes
    }
}

impl Overhead {
    pub fn measure(&mut self, shared: &Shared) {
        if !shared.caps_process.load(Relaxed) {
            return;
        }
        let queued_bytes = self.survey.queued_bytes();
        let touched_bytes = shared.arena.free.lock().touched_bytes();
        let budget = &shared.budget;
        let can_spare =
            budget.room_bytes(Class::Home { rank: 0 }) >= 2 * budget.memory_bytes as u64;
        let allowed_bytes = touched_bytes - self.withheld.len() * PIECE_BYTES + ALLOWED_BYTES
            - WIDER_MARGIN_BYTES * usize::from(can_spare);
        let burst_bytes = shared.burst_bytes.load(Relaxed).saturating_sub(FREE_BURST_BYTES);
        let resident = resident_bytes();
        self.mapped.take_if(|(_, then)| *then != resident);
        let measure = || (program_bytes().unwrap_or(self.program_bytes), resident);
        let (mapped_bytes, _) = *self.mapped.get_or_insert_with(measure);
        if !self.has_been_busy && !is_tight(shared) && budget.memory_bytes < AMPLE_MEMORY_BYTES {
            if resident.unwrap_or(0).saturating_sub(mapped_bytes) + queued_bytes + burst_bytes
                < BUSY_BYTES
            {
                return;
            }
            // It takes a lock that all processes of this program share, thousands of times.
            divide_program();
            (self.has_been_busy, self.mapped) = (true, None);
            return self.measure(shared);
        }
        if is_tight(shared)
            && (self.program_bytes + 1..=mapped_bytes).contains(&STARTED_PROGRAM_BYTES)
        {
            trim_program();
        }
        self.program_bytes = self.program_bytes.max(mapped_bytes);
        let unseen_bytes = queued_bytes + self.program_bytes - mapped_bytes;
        shared.pressure.unseen_bytes.store(unseen_bytes, Relaxed);
        let unseen_bytes = unseen_bytes + burst_bytes;
        let excess_bytes =
            || (resident_bytes().unwrap_or(0) + unseen_bytes).saturating_sub(allowed_bytes);
        self.excess_bytes = excess_bytes();
        let is_due = self.is_over() && self.trimmed_at.is_none_or(|at| at.elapsed() >= TRIM_EVERY);
        if is_due || self.excess_bytes > self.trimmed_bytes + TRIM_STEP_BYTES {
            trim_heap();
            self.trimmed_at = Some(Instant::now());
            self.excess_bytes = excess_bytes();
            self.trimmed_bytes = self.excess_bytes;
            if self.excess_bytes > PRESSING_BYTES {
                trim_program();
            }
        }
        self.trimmed_bytes = self.trimmed_bytes.min(self.excess_bytes);
    }

    /// Whether there are pages that the heap's growth could call for.
    pub fn is_watched(&self, shared: &Shared) -> bool {
        shared.caps_process.load(Relaxed) && shared.arena.free.lock().touched_bytes() > 0
    }

    fn is_over(&self) -> bool {
        self.excess_bytes > 0
    }

    pub fn withhold(&mut self, shared: &Shared) {
        let Shared { arena, budget, withheld_bytes, pressure, .. } = shared;
        let most_bytes = spare_bytes(budget, self.withheld.len() * PIECE_BYTES);
        let wanted_bytes = self.excess_bytes.max(record_bytes(budget)).min(budget.memory_bytes / 2);
        let needed_bytes = self.excess_bytes.saturating_sub(PRESSING_BYTES);
        let pieces = wanted_bytes.max(needed_bytes).min(most_bytes) / PIECE_BYTES;
        for mut piece in self.withheld.drain(pieces.min(self.withheld.len())..) {
            // Measuring takes every piece that is not withheld to be resident.
            piece.fill(0);
        }
        while self.withheld.len() < pieces
            && let Ok(mut blanks) = arena.take(&[PIECE_BYTES], Claim::Overhead)
        {
            blanks.iter_mut().for_each(Blank::release_pages);
            self.withheld.extend(blanks);
        }
        withheld_bytes.store(self.withheld.len() * PIECE_BYTES, Relaxed);
        let owed_pieces = pieces - self.withheld.len();
        let mut free = arena.free.lock();
        free.withheld_pieces = self.withheld.len();
        let owed_before = std::mem::replace(&mut free.owed_pieces, owed_pieces);
        drop(free);
        if owed_before > owed_pieces {
            budget.freed();
        }
        let is_short = owed_pieces > 0 && !leaves(shared, WAITING_MARGIN_BYTES);
        pressure.is_short.store(is_short, Relaxed);
    }
}

/// Whether the program must be kept small from the start. With no spill, an arena can give up little for it.
pub fn is_tight(Shared { budget, disk, .. }: &Shared) -> bool {
    budget.memory_bytes
        < if disk.allowance_bytes == 0 { AMPLE_MEMORY_BYTES } else { ROOMY_MEMORY_BYTES }
}

/// The most that the arena can give up for the heap, with what it has given up already.
pub fn spare_bytes(budget: &Budget, withheld_bytes: usize) -> usize {
    let capacity =
        budget.spill_limit_bytes.load(Relaxed).saturating_add(budget.memory_bytes as u64);
    // On a full node it may take only a little of the room that later steps need to drain it.
    let room_bytes = withheld_bytes as u64 + budget.room_bytes(Class::Home { rank: 0 });
    let most_bytes =
        budget.memory_bytes.saturating_sub(LEAST_KEPT_BYTES.max(budget.memory_bytes / 8));
    // With little or no spill, writers need most of the arena to get anywhere.
    most_bytes.min(room_bytes.clamp(capacity / 64, capacity / 4) as usize)
}

/// Whether the heap can take `bytes` more, though the arena may be too full to make up for them.
pub fn can_take(shared: &Shared, bytes: usize) -> bool {
    let untouched_bytes = shared.budget.memory_bytes - shared.arena.free.lock().touched_bytes();
    leaves(shared, untouched_bytes + bytes + LAST_MARGIN_BYTES)
}

/// Whether the process is at least `bytes` below its limit.
pub fn leaves(Shared { budget, caps_process, pressure, .. }: &Shared, bytes: usize) -> bool {
    let used_bytes = || resident_bytes().unwrap_or(0) + pressure.unseen_bytes.load(Relaxed);
    !caps_process.load(Relaxed)
        || used_bytes() + bytes <= budget.memory_bytes + OVERHEAD_BYTES as usize
}

/// Whether the arena could make up for the records of more spilled extents.
pub fn can_record_more(budget: &Budget) -> bool {
    record_bytes(budget) < budget.memory_bytes / 2
}

fn record_bytes(budget: &Budget) -> usize {
    (budget.records.load(Relaxed) * RECORD_BYTES).saturating_sub(FREE_RECORD_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_half_is_given_up_only_for_a_heap_that_needs_it() {
        let dir = tempfile::tempdir().unwrap();
        let shared = Shared::new(dir.path(), 64 << 20, 1 << 30, 1).unwrap();
        shared.budget.spill_limit_bytes.store(1 << 30, Relaxed);
        let mut overhead = Overhead::default();
        let given_mib = [20, 40, 48, 100, 0].map(|excess_mib| {
            overhead.excess_bytes = excess_mib << 20;
            overhead.withhold(&shared);
            shared.withheld_bytes.load(Relaxed) >> 20
        });
        assert_eq!(given_mib, [20, 32, 40, 54, 0]);
    }
}
