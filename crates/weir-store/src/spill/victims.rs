//! Choosing what leaves memory: first what costs nothing to drop, then what will be read last.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use weir_data_logic::eviction::{self, Order, Outlook};

use crate::blob::Shared;
use crate::blob::extents::{Extent, PIECE, Piece};
use crate::{Blob, Class};

const MAX_WINDOW_BYTES: u64 = 16 << 20;

pub struct Victim {
    order: Order,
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
    /// They could be dropped, but a reader has yet to come to them.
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
            readers += state.readers.active(now_ms).filter(|&at| at < state.len).count();
            let age_ms = (now_ms.wrapping_sub(blob.born_ms) as i32).max(0) as u32;
            let life_ms = shared.lifetimes.remaining_ms(state.class, age_ms);
            let mut is_resident = false;
            for piece in state.extents.pieces() {
                if piece.iter().any(|extent| extent.memory.is_some()) {
                    is_resident = true;
                    let range = piece[0].start..piece[piece.len() - 1].end();
                    let is_growing = state.is_growing_in(range.start);
                    let facts = eviction::Piece { range, serial: blob.serial, is_growing, life_ms };
                    let order = state.readers.order(&facts, now_ms, window_bytes);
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
        order: Order,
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
            if order.0 >= Outlook::Unread { &mut self.wanted } else { &mut self.to_drop };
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

fn can_drop(class: Class, extent: &Extent) -> bool {
    let is_idle = extent.memory.as_ref().is_some_and(|span| !span.is_being_read());
    is_idle && (class == Class::Cache || extent.disk.is_some())
}

impl Victim {
    pub fn outlook(&self) -> Outlook {
        self.order.0
    }

    /// Drops what it can of the piece, and says how much that was.
    pub fn drop_memory(&self) -> usize {
        let Some(blob) = self.blob.upgrade() else { return 0 };
        let state = &mut *blob.state.lock();
        // A read may have begun to wait for it since it was chosen.
        if self.outlook() < Outlook::Awaited
            && state.readers.awaits(&(self.start..self.start + PIECE))
        {
            return 0;
        }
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
