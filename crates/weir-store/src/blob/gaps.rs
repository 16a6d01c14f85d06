//! Filling the holes between many small writes. Each would otherwise keep a record on the heap.

use std::ops::Range;

use super::Blob;
use crate::Slice;
use crate::blob::extents::PIECE;

/// A piece with this many extents has holes of a KiB or so.
const CROWDED: usize = 512;

impl Blob {
    /// If the piece in which `write` begins is crowded, writes zeros in its holes, as far as there is
    /// room. Returns where. Nothing else may change the blob meanwhile.
    pub fn fill_gaps(&self, write: &Range<u64>) -> Vec<Range<u64>> {
        let mut state = self.state.lock();
        let start = write.start / PIECE * PIECE;
        let end = state.len.max(write.start).min(start + PIECE);
        let is_crowded = state.extents.piece_mut(start).len() >= CROWDED;
        // Once a file is known to be written so, short holes are not left to pile up first.
        let is_near =
            state.is_filled && write.start.saturating_sub(state.len) <= PIECE / CROWDED as u64;
        let from = match (is_crowded, is_near) {
            (true, _) if state.extents.run_end(start, end) < end => start,
            (_, true) if write.start > state.len => state.len,
            _ => return Vec::new(),
        };
        // It must not grow for a write that then has to wait.
        let growth = state.len.max(from)..write.end;
        if write.start > state.len && self.set_aside(&mut state, growth, false).is_err() {
            return Vec::new();
        }
        drop(state);
        let (mut gaps, mut next) = (Vec::new(), from);
        for run in self.present(from..end).into_iter().chain(std::iter::once(end..end)) {
            let gap = std::mem::replace(&mut next, run.end)..run.start;
            let zeros = Slice::zeros((gap.end - gap.start) as usize);
            if !gap.is_empty() && self.write(gap.start, &zeros[..]).is_ok() {
                gaps.push(gap);
            }
        }
        self.state.lock().is_filled |= !gaps.is_empty();
        gaps
    }

    /// Whether some of what counts as written was only a hole.
    pub fn is_filled(&self) -> bool {
        self.state.lock().is_filled
    }
}
