//! Which parts of the arena are free.
//!
//! The arena is a row of pieces. A small block is cut from a piece, and when all of a piece's
//! blocks are back it is whole again, so memory moves freely between large and small files.
//! A piece that is cut serves one pool. Otherwise small files that stay would settle in the ends of
//! large ones that go, and soon no piece would be whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::PIECE_BYTES;

/// Every block's size is a multiple of this.
pub const GRAIN_BYTES: usize = 128;
const MAX_LEAD_PIECES: usize = (64 << 20) / PIECE_BYTES;

pub type Pool = u8;

#[derive(Default)]
pub struct FreeList {
    pieces: usize,
    /// Pieces from this one on have never been handed out.
    untouched: usize,
    /// All of them are to be backed, however few are in use.
    pub prefaults: bool,
    /// How many have been taken only to be left empty, for the heap.
    pub withheld_pieces: usize,
    /// How many whole pieces the heap is still to get. Writers leave those too.
    pub owed_pieces: usize,
    /// Taken from the end, where they may still be in the cache.
    recycled: Vec<usize>,
    scraps_by_start: BTreeMap<usize, usize>,
    scraps_by_len: BTreeSet<(Pool, usize, usize)>,
    /// The last pool of each piece that has been handed out.
    pools: Vec<Pool>,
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
        let in_use = (self.untouched - self.recycled.len()).saturating_sub(self.withheld_pieces);
        self.untouched < self.pieces
            && (self.prefaults || self.recycled.len() < in_use.min(MAX_LEAD_PIECES))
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
    pub fn take(&mut self, len: usize, floor: usize, pool: Pool) -> Option<usize> {
        let is_last_resort = self.whole_pieces() == floor;
        let scrap = (self.best_scrap(len, pool))
            .or_else(|| is_last_resort.then(|| self.any_scrap(len)).flatten());
        let (found_len, start) = match scrap {
            Some((found_len, start)) if self.whole_pieces() >= floor => {
                self.remove_scrap(start, found_len);
                (found_len, start)
            }
            _ if self.whole_pieces() > floor => (PIECE_BYTES, self.take_piece(pool)),
            _ => return None,
        };
        self.give(start + len, found_len - len);
        Some(start)
    }

    /// The length and start of the pool's smallest scrap that has `len` bytes.
    fn best_scrap(&self, len: usize, pool: Pool) -> Option<(usize, usize)> {
        let found = self.scraps_by_len.range((pool, len, 0)..(pool, PIECE_BYTES, 0)).next();
        found.map(|&(_, len, start)| (len, start))
    }

    fn any_scrap(&self, len: usize) -> Option<(usize, usize)> {
        (0..=self.scraps_by_len.last()?.0).filter_map(|pool| self.best_scrap(len, pool)).min()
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
            self.scraps_by_len.insert((self.pools[start / PIECE_BYTES], len, start));
            self.scrap_bytes += len;
        }
    }

    fn take_piece(&mut self, pool: Pool) -> usize {
        let start = self.recycled.pop().unwrap_or_else(|| {
            self.untouched += 1;
            (self.untouched - 1) * PIECE_BYTES
        });
        self.pools.resize(self.untouched, 0);
        self.pools[start / PIECE_BYTES] = pool;
        start
    }

    fn remove_scrap(&mut self, start: usize, len: usize) {
        self.scraps_by_start.remove(&start);
        self.scraps_by_len.remove(&(self.pools[start / PIECE_BYTES], len, start));
        self.scrap_bytes -= len;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn small_blocks_that_stay_do_not_keep_the_pieces_of_large_ones_that_go() {
        let mut list = FreeList::new(64);
        let mut large = Vec::new();
        for _ in 0..20 {
            large.push(list.take(PIECE_BYTES - 4096, 0, 0).unwrap());
            list.take(4096, 0, 1).unwrap();
        }
        large.into_iter().for_each(|start| list.give(start, PIECE_BYTES - 4096));
        assert_eq!(list.whole_pieces(), 63);
    }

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
                } else if let Some(start) = list.take(len, 2, (grains % 3) as Pool) {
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
