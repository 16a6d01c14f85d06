//! Reading a blob, and loading its spilled bytes ahead of the reader.

use std::ops::Range;
use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;
use smallvec::SmallVec;

use super::{Blob, State};
use crate::blob::Shared;
use crate::blob::extents::{Extent, Load, PIECE};
use crate::blob::unread::FILES_AHEAD;
use crate::memory::arena::Blank;
use crate::memory::budget::Claim;
use crate::{Class, Damaged, MAX_CALL_BYTES, OnDisk, PAGE_BYTES, PIECE_BYTES, Shortage, Slice};

/// Consecutive bytes of a blob.
pub type Slices = SmallVec<[Slice; 4]>;

enum Part {
    Here(Slice),
    Coming(Load, Range<usize>),
}

impl Blob {
    /// As [`read`](Self::read), if none of the bytes has to be loaded.
    pub fn try_read(&self, offset: u64, len: usize) -> Result<Slices, OnDisk> {
        let mut state = self.state.lock();
        let range = state.readable(offset, len);
        let slices: Result<Slices, OnDisk> = (state.parts(range.clone())?.into_iter())
            .map(|part| if let Part::Here(slice) = part { Ok(slice) } else { Err(OnDisk) })
            .collect();
        let slices = slices?;
        if self.moved_on(&mut state, &range) && range.start / PIECE != range.end / PIECE {
            self.read_ahead(&mut state, range.end);
        }
        self.foresee(state);
        Ok(slices)
    }

    /// The bytes from `offset`, stopping after `len` or [`MAX_CALL_BYTES`], at the blob's end, or at
    /// the first that is absent. A home's holes, and those of a sealed copy, read as zeros.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Slices, Damaged> {
        if let Ok(slices) = self.try_read(offset, len) {
            return Ok(slices);
        }
        // All the memory is taken at once: readers that each held a part could wait for ever.
        let attempt = || {
            let mut state = self.state.lock();
            let range = state.readable(offset, len);
            self.start_loads(&mut state, range.clone(), Claim::Load)?;
            let parts = state.parts(range.clone()).map_err(|OnDisk| Shortage::Memory)?;
            if self.moved_on(&mut state, &range) {
                self.read_ahead(&mut state, range.end);
            }
            self.foresee(state);
            Ok(parts)
        };
        let mut slices = Slices::new();
        for part in self.shared.budget.wait(self.id, Claim::Load, attempt).await {
            slices.push(match part {
                Part::Here(slice) => slice,
                Part::Coming(load, range) => load.wait().await.clone()?.part(range),
            });
        }
        Ok(slices)
    }

    /// Notes a read, and says whether its reader seems to be going through in order.
    fn moved_on(&self, state: &mut State, range: &Range<u64>) -> bool {
        state.readers.advance(range, self.shared.now_ms()) || range.start == 0
    }

    /// On the first read since it was spilled, loads the beginnings of the files that came next.
    fn foresee(&self, mut state: MutexGuard<State>) {
        let Some(pool) = state.unread_in.take() else { return };
        let Shared { unread, window_bytes, .. } = &*self.shared;
        unread.remove(pool, self.serial);
        drop(state);
        let head_bytes = (window_bytes.load(Relaxed) / FILES_AHEAD as u64).clamp(1, 2 * PIECE);
        for next in unread.after(pool, self.serial).iter().filter_map(Weak::upgrade) {
            let mut state = next.state.lock();
            if next.start_loads(&mut state, 0..head_bytes, Claim::ReadAhead).is_err() {
                break;
            }
            // Or its bytes would be the first to be dropped.
            state.readers.advance(&(0..0), self.shared.now_ms());
        }
    }

    fn read_ahead(&self, state: &mut State, from: u64) {
        if !state.has_spilled {
            return;
        }
        let end = state.len.min(from + self.shared.window_bytes.load(Relaxed));
        for start in (from..end).step_by(PIECE_BYTES) {
            if self.start_loads(state, start..end.min(start + PIECE), Claim::ReadAhead).is_err() {
                break;
            }
        }
    }

    fn start_loads(
        &self,
        state: &mut State,
        range: Range<u64>,
        claim: Claim,
    ) -> Result<(), Shortage> {
        let mut missing: SmallVec<[&mut Extent; 4]> = (state.extents.within_mut(range))
            .filter(|extent| extent.memory.is_none() && extent.load.is_none())
            .collect();
        if missing.is_empty() {
            return Ok(());
        }
        // Tiny extents share a block. With one each, a call could need more than the reserve for reads.
        let is_tiny = |extent: &Extent| (extent.len as usize) < PAGE_BYTES;
        let shares = |a: &&mut Extent, b: &&mut Extent| {
            is_tiny(a) && is_tiny(b) && a.start / PIECE == b.start / PIECE
        };
        let bytes = |group: &[&mut Extent]| group.iter().map(|it| it.len as usize).sum();
        let lens: SmallVec<[usize; 4]> = missing.chunk_by(shares).map(bytes).collect();
        let blanks = self.shared.arena.take(&lens, claim)?;
        for (group, mut blank) in missing.chunk_by_mut(shares).zip(blanks) {
            for extent in group {
                let part = blank.split_to(extent.len as usize);
                self.start_load(extent, part, claim == Claim::Load);
            }
        }
        Ok(())
    }

    fn start_load(&self, extent: &mut Extent, mut blank: Blank, urgent: bool) {
        let (Some(place), Some(blob)) = (extent.disk.clone(), self.this.upgrade()) else { return };
        let load = extent.load.insert(Load::default()).clone();
        let (start, crc) = (extent.start, extent.crc);
        self.shared.loaders_for(extent.is_in_overflow()).run(urgent, move || {
            let loaded = place.read(&mut blank, crc).map(|()| blank.filled());
            // Other extents may be in its block. A rewrite in place relies on no pin coming meanwhile.
            let mut state = blob.state.lock();
            let outcome = loaded.as_ref().map(|span| span.slice(crc)).map_err(Damaged::clone);
            state.is_damaged |= loaded.is_err();
            let is_ours = |other: &mut Load| Load::ptr_eq(other, &load);
            if let Some(extent) = state.extents.within_mut(start..start + 1).next()
                && extent.load.take_if(is_ours).is_some()
            {
                extent.memory = loaded.ok();
            }
            blob.list_as_resident(&mut state);
            drop(state);
            // Only this load ever sets it.
            let _ = load.set(outcome);
            if blob.shared.budget.anyone_waits() {
                blob.shared.budget.evictor.ring();
            }
        });
    }
}

impl State {
    /// The part of a requested range that a read returns.
    fn readable(&self, offset: u64, len: usize) -> Range<u64> {
        let end = offset.saturating_add(len.min(MAX_CALL_BYTES) as u64).min(self.len).max(offset);
        let holes_are_zeros = match self.class {
            Class::Home { .. } => true,
            Class::Second { .. } | Class::Overdue { .. } | Class::Repair => self.crc.is_some(),
            Class::Cache => false,
        };
        if holes_are_zeros || end <= self.prefix {
            return offset..end;
        }
        offset..self.extents.run_end(offset, end)
    }

    fn parts(&self, range: Range<u64>) -> Result<SmallVec<[Part; 4]>, OnDisk> {
        let zeros = |hole: Range<u64>| {
            let starts = hole.clone().step_by(PIECE_BYTES);
            starts.map(move |at| Part::Here(Slice::zeros((hole.end - at).min(PIECE) as usize)))
        };
        let mut parts = SmallVec::new();
        let mut next = range.start;
        for extent in self.extents.within(range.clone()).filter(|_| !range.is_empty()) {
            parts.extend(zeros(next..extent.start));
            parts.push(match (&extent.memory, &extent.load) {
                (Some(span), _) => Part::Here(span.slice(extent.crc).part(extent.overlap(&range))),
                (None, Some(load)) => Part::Coming(load.clone(), extent.overlap(&range)),
                (None, None) => return Err(OnDisk),
            });
            next = extent.end();
        }
        parts.extend(zeros(next..range.end));
        Ok(parts)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use weir_core::{GenId, Incarnation};

    use super::*;
    use crate::Store;

    /// A rewrite in place checks once, under the lock, that none of its extents is being read.
    #[tokio::test]
    async fn a_load_pins_no_shared_block_while_the_blob_is_locked() {
        let dir = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(dir.path(), 16 << 20, 1 << 20).unwrap();
        let id = GenId { home: Incarnation(1), serial: 0 };
        let blob = store.create(id, Class::Home { rank: 0 });
        blob.write(0, b"tiny").unwrap();
        blob.seal();
        store.save(id, 0).await.unwrap();

        let mut block = blob.shared.arena.take(&[8], Claim::Load).unwrap().remove(0);
        let neighbour = block.split_to(4).filled();
        let mut state = blob.state.lock();
        blob.start_load(&mut state.extents.piece_mut(0)[0], block, true);
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(1) {
            assert!(neighbour.can_change());
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
