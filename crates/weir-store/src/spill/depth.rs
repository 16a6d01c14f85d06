//! How much spill may be on its way to the disk at once: the least that keeps writers going.
//!
//! The catalog's log shares the disk, and each of its syncs waits for all that is on its way there.
//! Readers need several syncs for each file that they free, so a deep queue keeps them behind.

use crate::PIECE_BYTES;
use crate::disk::MAX_BATCH_BYTES;
use crate::memory::budget::Budget;
use crate::memory::free_list::FreeList;

/// The most batches that are written at once.
pub const SPILLERS: usize = 4;
const MAX_PIECES: usize = SPILLERS * MAX_BATCH_BYTES / PIECE_BYTES;
/// A burst of writes that this many batches clear is no sign that the disk is too slow.
const PATIENCE_BATCHES: usize = 16;

#[derive(Default)]
pub struct Depth {
    /// Beyond the first.
    pieces: usize,
    /// How many batches in a row have begun with writers about to wait.
    pressed_batches: usize,
}

impl Depth {
    pub fn batches(&self) -> usize {
        SPILLERS.min(self.pieces + 1)
    }

    pub fn batch_bytes(&self) -> usize {
        (self.pieces + 1) / self.batches() * PIECE_BYTES
    }

    /// Takes a step, as a batch begins.
    pub fn follow(&mut self, budget: &Budget, free: &FreeList) {
        self.pressed_batches = if budget.is_pressed(free) { self.pressed_batches + 1 } else { 0 };
        if self.pressed_batches > PATIENCE_BATCHES {
            self.pieces = (self.pieces + 1).min(MAX_PIECES - 1);
        } else if budget.deficit_bytes(free) <= budget.headroom_bytes() / 2 {
            self.pieces /= 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_one_piece_unless_writers_are_about_to_wait() {
        let (budget, mut depth) = (Budget::new(128 * PIECE_BYTES), Depth::default());
        let mut after = |batches, free_pieces| {
            (0..batches).for_each(|_| depth.follow(&budget, &FreeList::new(free_pieces)));
            (depth.batches(), depth.batch_bytes())
        };
        assert_eq!(after(100, 12), (1, PIECE_BYTES));
        assert_eq!(after(PATIENCE_BATCHES, 8), (1, PIECE_BYTES));
        assert_eq!(after(1, 8), (2, PIECE_BYTES));
        assert_eq!(after(100, 8), (SPILLERS, MAX_BATCH_BYTES));
        assert_eq!(after(100, 12), (SPILLERS, MAX_BATCH_BYTES));
        assert_eq!(after(5, 20), (1, PIECE_BYTES));
    }
}
