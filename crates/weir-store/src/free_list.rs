//! Which parts of the arena are free.
//!
//! The arena is a row of pieces. A small block is cut from a piece, and when all of a piece's
//! blocks are back it is whole again, so memory moves freely between large and small files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::PIECE_BYTES;

/// Every block's size is a multiple of this.
pub const GRAIN_BYTES: usize = 128;
const MAX_LEAD_PIECES: usize = (64 << 20) / PIECE_BYTES;

#[derive(Default)]
pub struct FreeList {
    pieces: usize,
    /// Pieces from this one on have never been handed out.
    untouched: usize,
    /// Taken from the end, where they may still be in the cache.
    recycled: Vec<usize>,
    scraps_by_start: BTreeMap<usize, usize>,
    scraps_by_len: BTreeSet<(usize, usize)>,
    scrap_bytes: usize,
}

impl FreeList {
    pub fn new(pieces: usize) -> Self {
        Self { pieces, ..Self::default() }
    }

    pub fn whole_pieces(&self) -> usize {
        self.pieces - self.untouched + self.recycled.len()
    }

    pub fn free_bytes(&self) -> usize {
        self.whole_pieces() * PIECE_BYTES + self.scrap_bytes
    }

    pub fn touched_bytes(&self) -> usize {
        self.untouched * PIECE_BYTES
    }

    /// Whether more pages should be backed ahead of use. The lead grows with what is in use, so that
    /// an idle server stays small.
    pub fn wants_faulting(&self) -> bool {
        let in_use = self.untouched - self.recycled.len();
        self.untouched < self.pieces && self.recycled.len() < in_use.min(MAX_LEAD_PIECES)
    }

    /// Takes the pieces that have never been used, up to the next multiple of `align_bytes`.
    pub fn take_untouched(&mut self, align_bytes: usize) -> Range<usize> {
        let start = self.untouched * PIECE_BYTES;
        self.untouched = self.pieces.min((start + 1).next_multiple_of(align_bytes) / PIECE_BYTES);
        start..self.untouched * PIECE_BYTES
    }

    /// The start of `len` free bytes, if at least `floor` whole pieces are left afterwards.
    ///
    /// Below the floor even scraps are refused: a block that stays would keep a piece which was
    /// borrowed from the reserve from ever becoming whole again.
    pub fn take(&mut self, len: usize, floor: usize) -> Option<usize> {
        let (found_len, start) = match self.scraps_by_len.range((len, 0)..).next() {
            Some(&(found_len, start)) if self.whole_pieces() >= floor => {
                self.remove_scrap(start, found_len);
                (found_len, start)
            }
            _ if self.whole_pieces() > floor => (PIECE_BYTES, self.take_piece()),
            _ => return None,
        };
        self.give(start + len, found_len - len);
        Some(start)
    }

    pub fn give(&mut self, mut start: usize, mut len: usize) {
        if len == 0 {
            return;
        }
        if !(start + len).is_multiple_of(PIECE_BYTES)
            && let Some(&next_len) = self.scraps_by_start.get(&(start + len))
        {
            self.remove_scrap(start + len, next_len);
            len += next_len;
        }
        if !start.is_multiple_of(PIECE_BYTES)
            && let Some((&before, &before_len)) = self.scraps_by_start.range(..start).next_back()
            && before + before_len == start
        {
            self.remove_scrap(before, before_len);
            (start, len) = (before, before_len + len);
        }
        if len == PIECE_BYTES {
            self.recycled.push(start);
        } else {
            self.scraps_by_start.insert(start, len);
            self.scraps_by_len.insert((len, start));
            self.scrap_bytes += len;
        }
    }

    fn take_piece(&mut self) -> usize {
        self.recycled.pop().unwrap_or_else(|| {
            self.untouched += 1;
            (self.untouched - 1) * PIECE_BYTES
        })
    }

    fn remove_scrap(&mut self, start: usize, len: usize) {
        self.scraps_by_start.remove(&start);
        self.scraps_by_len.remove(&(len, start));
        self.scrap_bytes -= len;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn blocks_never_overlap_and_pieces_become_whole(
            steps in prop::collection::vec((0..13u32, 1..=4096usize, any::<bool>()), 0..300),
        ) {
            let mut list = FreeList::new(8);
            let mut held: Vec<(usize, usize)> = Vec::new();
            for (scale, grains, takes) in steps {
                let len = (grains >> scale).max(1) * GRAIN_BYTES;
                if !takes && !held.is_empty() {
                    let (start, len) = held.swap_remove(grains % held.len());
                    list.give(start, len);
                } else if let Some(start) = list.take(len, 2) {
                    prop_assert!(list.whole_pieces() >= 2 && start + len <= 8 * PIECE_BYTES);
                    prop_assert!(held.iter().all(|&(s, l)| s + l <= start || start + len <= s));
                    held.push((start, len));
                }
            }
            held.into_iter().for_each(|(start, len)| list.give(start, len));
            prop_assert_eq!((list.whole_pieces(), list.free_bytes()), (8, 8 * PIECE_BYTES));
        }
    }
}
