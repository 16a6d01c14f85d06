//! Choosing what leaves memory: first what costs nothing to drop, then what will be read last.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use crate::blob::State;
use crate::extents::{Extent, PIECE, Piece};
use crate::store::Shared;
use crate::{Blob, Class, MAX_CALL_BYTES};

/// A reader that has been quiet for this long is taken to have left.
const READER_PATIENCE_MS: u32 = 2000;
const MAX_WINDOW_BYTES: u64 = 16 << 20;

/// Where a blob's latest readers are, and when each was last seen.
#[derive(Default)]
pub struct Cursors {
    /// A time of 0 marks an empty place.
    readers: [(u64, u32); 3],
    /// The furthest that anyone has read.
    read_to: u64,
}

impl Cursors {
    /// Notes a read, and says whether it carries on from an earlier one.
    pub fn advance(&mut self, read: &Range<u64>, now_ms: u32) -> bool {
        self.read_to = if read.is_empty() { self.read_to } else { self.read_to.max(read.end) };
        let gap = |(at, seen_ms): (u64, u32)| {
            Some(at.abs_diff(read.start))
                .filter(|&gap| seen_ms != 0 && gap <= MAX_CALL_BYTES as u64)
        };
        let likeliest = self.readers.iter_mut().min_by_key(|reader| {
            (gap(**reader).unwrap_or(u64::MAX), reader.1 != 0, !now_ms.wrapping_sub(reader.1))
        });
        likeliest
            .is_some_and(|reader| gap(std::mem::replace(reader, (read.end, now_ms | 1))).is_some())
    }

    fn active(&self, now_ms: u32) -> impl Iterator<Item = u64> {
        let is_active = move |seen_ms: u32| {
            seen_ms != 0 && (now_ms.wrapping_sub(seen_ms) as i32) < READER_PATIENCE_MS as i32
        };
        self.readers.iter().filter(move |reader| is_active(reader.1)).map(|reader| reader.0)
    }
}

/// What is known about a piece's future, in the order in which such pieces leave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outlook {
    /// Its readers, or the second copy, have had it. The oldest blob goes first.
    Passed,
    /// Nobody is reading it. Readers take files in order, so the newest blob goes first.
    Unopened,
    /// Nobody is reading it, but files like it get freed. The longest to live goes first.
    Transient,
    /// It is far ahead of a reader. The furthest goes first.
    Ahead,
    /// It is still being filled, and would make a small write.
    Growing,
    /// A reader is about to need it.
    Wanted,
}

pub struct Victim {
    order: (Outlook, u64, u64),
    pub blob: Weak<Blob>,
    pub start: u64,
    bytes: usize,
    /// Files like its own get freed.
    pub is_transient: bool,
}

/// Pieces in memory, with the one that should leave first at the end of each list.
#[derive(Default)]
pub struct Victims {
    /// They are cached, or on disk as well.
    pub to_drop: Vec<Victim>,
    pub to_spill: Vec<Victim>,
    /// They could be dropped, but a reader is about to need them.
    pub wanted: Vec<Victim>,
}

impl Victims {
    /// Looks over everything in memory, for enough to make up the deficit and some more.
    pub fn choose(shared: &Shared, deficit_bytes: usize, spares_transient: bool) -> Self {
        let blobs: Vec<Weak<Blob>> = shared.resident.lock().values().cloned().collect();
        let (now_ms, window_bytes) = (shared.now_ms(), shared.window_bytes.load(Relaxed));
        let mut victims = Self::default();
        let mut readers = 0;
        for blob in blobs.iter().filter_map(Weak::upgrade) {
            let mut state = blob.state.lock();
            readers += state.cursors.active(now_ms).filter(|&at| at < state.len).count();
            let age_ms = (now_ms.wrapping_sub(blob.born_ms) as i32).max(0) as u32;
            let life_ms = shared.lifetimes.remaining_ms(state.class, age_ms);
            let mut is_resident = false;
            for piece in state.extents.pieces() {
                if piece.iter().any(|extent| extent.memory.is_some()) {
                    is_resident = true;
                    let order = order(&blob, &state, piece, life_ms, now_ms, window_bytes);
                    victims.add(&blob, state.class, piece, order, life_ms.is_some());
                }
            }
            if !is_resident {
                state.is_resident = false;
                shared.resident.lock().remove(&blob.serial);
            }
        }
        shared.window_bytes.store(window_for(shared.budget.memory_bytes, readers), Relaxed);
        if victims.to_drop.iter().map(|victim| victim.bytes).sum::<usize>() >= deficit_bytes.max(1)
        {
            victims.to_spill.clear();
        }
        victims.to_spill.retain(|victim| !(spares_transient && victim.is_transient));
        let bytes = deficit_bytes.max(shared.budget.memory_bytes / 16);
        for list in [&mut victims.to_drop, &mut victims.to_spill, &mut victims.wanted] {
            list.sort_unstable_by_key(|victim| victim.order);
            let mut total = 0;
            list.retain(|victim| {
                total += victim.bytes;
                total - victim.bytes < bytes
            });
            list.shrink_to_fit();
            list.reverse();
        }
        victims
    }

    fn add(
        &mut self,
        blob: &Arc<Blob>,
        class: Class,
        piece: &Piece,
        order: (Outlook, u64, u64),
        is_transient: bool,
    ) {
        let (mut spare_bytes, mut only_bytes) = (0, 0);
        for extent in piece {
            if can_drop(class, extent) {
                spare_bytes += extent.len as usize;
            } else if class != Class::Cache && extent.disk.is_none() && extent.ticket == 0 {
                only_bytes += extent.len as usize;
            }
        }
        let droppable =
            if order.0 == Outlook::Wanted { &mut self.wanted } else { &mut self.to_drop };
        for (list, bytes) in [(droppable, spare_bytes), (&mut self.to_spill, only_bytes)] {
            if bytes > 0 {
                let start = piece[0].start / PIECE * PIECE;
                list.push(Victim { order, blob: Arc::downgrade(blob), start, bytes, is_transient });
            }
        }
    }
}

/// How far to load ahead of each reader, so that together they hold a quarter of memory at most.
pub fn window_for(memory_bytes: usize, readers: usize) -> u64 {
    ((memory_bytes / 4 / readers.max(1)) as u64).min(MAX_WINDOW_BYTES)
}

fn order(
    blob: &Blob,
    state: &State,
    piece: &Piece,
    life_ms: Option<u64>,
    now_ms: u32,
    window: u64,
) -> (Outlook, u64, u64) {
    let (start, end) = (piece[0].start, piece[piece.len() - 1].end());
    let (serial, is_passed) = (blob.serial, end <= state.cursors.read_to);
    let behind = state.cursors.active(now_ms).filter(|&at| at < end);
    match behind.map(|at| start.saturating_sub(at)).min() {
        Some(gap) if gap <= window => (Outlook::Wanted, !gap, 0),
        Some(gap) => (Outlook::Ahead, !gap, 0),
        None if state.is_growing_in(start) => (Outlook::Growing, start, serial),
        // What is still to be read would cost a read as well as a write.
        None if let Some(ms) = life_ms => {
            (Outlook::Transient, !(ms << u8::from(is_passed)), !start)
        }
        None if is_passed => (Outlook::Passed, serial, start),
        None => (Outlook::Unopened, !serial, !start),
    }
}

fn can_drop(class: Class, extent: &Extent) -> bool {
    let is_idle = extent.memory.as_ref().is_some_and(|span| !span.is_being_read());
    is_idle && (class == Class::Cache || extent.disk.is_some())
}

impl Victim {
    /// Drops what it can of the piece, and says how much that was.
    pub fn drop_memory(&self) -> usize {
        let Some(blob) = self.blob.upgrade() else { return 0 };
        let state = &mut *blob.state.lock();
        let mut dropped = Vec::new();
        for extent in state.extents.piece_mut(self.start) {
            if can_drop(state.class, extent) {
                extent.memory = None;
                dropped.push(extent.start..extent.end());
            }
        }
        if state.class == Class::Cache {
            state.trim(self.start);
            for range in &dropped {
                state.prefix = state.prefix.min(range.start);
                state.extents.remove(range.clone());
            }
        }
        dropped.iter().map(|range| (range.end - range.start) as usize).sum()
    }
}
