//! Changing a blob. Memory is set aside under its lock, filled outside it, and then put in place.

use std::ops::{Deref, DerefMut, Range};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;

use super::{Blob, State};
use crate::blob::extents::{Extent, PIECE};
use crate::crc::{copy_with_crc, shift};
use crate::memory::arena::{Blank, Span};
use crate::{Byte, Class, Damaged, Full, MAX_CALL_BYTES, Shortage, Slice, crc};

/// How many places in one blob may have memory set aside, beside those of the call in hand.
const MAX_SPARES: usize = 16;

/// Arena memory for a range of a blob, to be filled and then [published](Blob::publish).
pub struct Buffer {
    offset: u64,
    blank: Blank,
    crc: OnceLock<u32>,
}

impl Buffer {
    fn new(offset: u64, blank: Blank) -> Self {
        Self { offset, blank, crc: OnceLock::new() }
    }

    /// Where in the blob it goes.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The checksum of what it holds, which publishing does not compute again.
    pub fn crc(&self) -> u32 {
        *self.crc.get_or_init(|| crc(&self.blank))
    }

    /// Fills it with `bytes`, which must be as many as it holds.
    pub fn copy_from(&mut self, bytes: &[impl Byte]) {
        assert_eq!(self.len(), bytes.len());
        self.crc = copy_with_crc(&mut self.blank, bytes).into();
    }

    fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.len() as u64
    }

    /// Whether it is the rest of a block that has been written in part.
    pub(super) fn is_end(&self) -> bool {
        !self.blank.is_unused()
    }

    pub(super) fn give_back(self) {
        self.blank.give_back();
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.blank
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.crc.take();
        &mut self.blank
    }
}

impl Blob {
    /// Writes all of `bytes`, or nothing. After `Full`, await [`room`](Self::room) and call again.
    /// More than [`MAX_CALL_BYTES`] may never fit.
    pub fn write(&self, offset: u64, bytes: &[impl Byte]) -> Result<(), Full> {
        let range = offset..offset + bytes.len() as u64;
        let mut state = self.state.lock();
        if bytes.is_empty() {
            return Ok(());
        }
        self.may_change(&state, &range).map_err(|_| Full)?;
        if self.rewrite_in_place(&mut state, offset, bytes) {
            return Ok(());
        }
        state.can_replace(&range)?;
        self.set_aside(&mut state, range.clone(), false).map_err(|_| Full)?;
        let mut buffers = SmallVec::<[Buffer; 4]>::new();
        let mut next = offset;
        while next < range.end {
            let buffer = state.take_spare(next..range.end)?;
            next = buffer.range().end;
            buffers.push(buffer);
        }
        drop(state);

        for buffer in &mut buffers {
            buffer.copy_from(&bytes[(buffer.offset - offset) as usize..][..buffer.len()]);
        }

        let mut state = self.state.lock();
        state.can_replace(&range)?;
        state.extents.remove(range);
        buffers.into_iter().for_each(|buffer| drop(self.put(&mut state, buffer)));
        Ok(())
    }

    /// Appends what was read at `offset` of another blob, without copying it. The two share the
    /// memory, which counts once. So that each could still be spilled by itself, it is `Full` unless
    /// there is room for a copy of all the file so far.
    pub fn share(&self, offset: u64, slice: &Slice) -> Result<(), Full> {
        let (crc, end, mut state) = (slice.crc(), offset + slice.len() as u64, self.state.lock());
        let fits = offset >= state.len && end <= piece_end(offset);
        if !fits || self.shared.budget.room_bytes(state.class) < end {
            return Err(Full);
        }
        let span = slice.share().ok_or(Full)?;
        span.keep();
        self.put_span(&mut state, offset, span, crc);
        Ok(())
    }

    /// Writes any number of bytes, waiting for room as needed.
    pub async fn write_all(&self, mut offset: u64, bytes: &[u8]) -> Result<(), Damaged> {
        for chunk in bytes.chunks(MAX_CALL_BYTES) {
            while self.write(offset, chunk).is_err() {
                self.room(offset, chunk.len()).await?;
            }
            offset += chunk.len() as u64;
        }
        Ok(())
    }

    /// Waits in turn until a write of `len` bytes at `offset` can go ahead. It can be cancelled.
    pub async fn room(&self, offset: u64, len: usize) -> Result<(), Damaged> {
        let range = offset..offset + len.min(MAX_CALL_BYTES) as u64;
        let attempt = || self.set_aside(&mut self.state.lock(), range.clone(), true);
        let claim = self.state.lock().claim();
        self.shared.budget.wait(self.id, claim, attempt).await;
        self.load_ends(&range).await
    }

    /// Memory for the first part of `len` bytes at `offset`. After `Full`, await
    /// [`room`](Self::room) and call again.
    pub fn buffer(&self, offset: u64, len: usize) -> Result<Buffer, Full> {
        let end = (offset + len.max(1) as u64).min(piece_end(offset));
        let mut state = self.state.lock();
        if state.spare_at(offset).is_none() {
            self.set_aside(&mut state, offset..end, false).map_err(|_| Full)?;
        }
        state.take_spare(offset..end.min(offset + len as u64))
    }

    /// Makes the bytes of one of this blob's buffers part of it, unless they fail `expected_crc`.
    /// It waits only to replace a part of an extent that is spilled.
    pub async fn publish(
        &self,
        buffer: Buffer,
        expected_crc: Option<u32>,
    ) -> Result<Slice, Damaged> {
        let (range, crc) = (buffer.range(), buffer.crc());
        if expected_crc.is_some_and(|expected| expected != crc) {
            let message = format!("bytes {range:?} of {} arrived with a bad checksum", self.id);
            return Err(Damaged(message.into()));
        }
        loop {
            if let mut state = self.state.lock()
                && state.can_replace(&range).is_ok()
            {
                return Ok(self.put(&mut state, buffer));
            }
            self.load_ends(&range).await?;
        }
    }

    /// Sets its size. It is `Full` when the new end falls inside spilled bytes.
    pub fn try_truncate(&self, len: u64) -> Result<(), Full> {
        let mut state = self.state.lock();
        if len != state.len {
            state.can_replace(&(len..len))?;
            self.unseal(&mut state);
            state.spares.drain(..).for_each(Buffer::give_back);
            state.extents.remove(len..u64::MAX);
            (state.len, state.prefix) = (len, state.prefix.min(len));
        }
        Ok(())
    }

    /// Sets its size. Growing it leaves a hole.
    pub async fn truncate(&self, len: u64) -> Result<(), Damaged> {
        while self.try_truncate(len).is_err() {
            self.load_ends(&(len..len)).await?;
        }
        Ok(())
    }

    /// Loads the extents that replacing `range` would cut, because their parts need checksums.
    async fn load_ends(&self, range: &Range<u64>) -> Result<(), Damaged> {
        for end in [range.start, range.end] {
            if self.state.lock().extents.is_cut_on_disk(end) {
                self.read(end - 1, 1).await?;
            }
        }
        Ok(())
    }

    /// Whether there is room for the spilled extents that a write touches. They come back whole, into
    /// memory that is kept for reads, and cannot be dropped once they have changed.
    fn may_change(&self, state: &State, range: &Range<u64>) -> Result<(), Shortage> {
        let spilled = state.extents.within(range.clone()).filter(|it| it.disk.is_some());
        match spilled.map(|it| it.len as usize).sum::<usize>().min(MAX_CALL_BYTES) {
            0 => Ok(()),
            bytes => self.shared.budget.admit_loaded(state.class, bytes),
        }
    }

    /// Overwrites bytes where they lie, if they are all in memory and nobody is reading them.
    fn rewrite_in_place(&self, state: &mut State, offset: u64, bytes: &[impl Byte]) -> bool {
        let range = offset..offset + bytes.len() as u64;
        let is_free = |e: &Extent| e.memory.as_ref().is_some_and(Span::can_change);
        if range.end > state.len
            || state.extents.run_end(offset, range.end) < range.end
            || !state.extents.within(range.clone()).all(is_free)
        {
            return false;
        }
        self.unseal(state);
        for extent in state.extents.within_mut(range.clone()) {
            let part = extent.overlap(&range);
            let from = &bytes[(extent.start.max(offset) - offset) as usize..][..part.len()];
            let after = u64::from(extent.len) - part.end as u64;
            let Some(all) = extent.memory.as_mut().and_then(Span::bytes_mut) else { return false };
            let old_crc = crc(&all[part.clone()]);
            extent.crc ^= shift(old_crc ^ copy_with_crc(&mut all[part], from), after);
            extent.changed();
        }
        true
    }

    /// Makes the spares cover `range`. Only a call whose turn it is may pass those that wait.
    pub(super) fn set_aside(
        &self,
        state: &mut State,
        range: Range<u64>,
        in_turn: bool,
    ) -> Result<(), Shortage> {
        self.may_change(state, &range)?;
        let mut starts = SmallVec::<[u64; 4]>::new();
        let mut lens = SmallVec::<[usize; 4]>::new();
        let mut next = range.start;
        while next < range.end {
            if let Some(index) = state.spare_at(next) {
                next = state.spares[index].range().end;
                continue;
            }
            let len = (range.end.min(piece_end(next)) - next) as usize;
            starts.push(next);
            lens.push(len);
            next += len as u64;
        }
        let (Some(&last_start), Some(&last_len)) = (starts.last(), lens.last()) else {
            return Ok(());
        };
        let (arena, claim) = (&self.shared.arena, state.claim());
        if !in_turn && arena.budget.has_queue(claim) {
            return Err(Shortage::Memory);
        }
        let mut roomy = lens.clone();
        roomy[lens.len() - 1] = last_len.max(self.growth_bytes(state, range.start, last_start));
        let blanks = arena.take(&roomy, claim).or_else(|_| arena.take(&lens, claim))?;
        if matches!(state.class, Class::Repair | Class::Overdue { .. }) {
            let bytes = blanks.iter().map(|blank| blank.len() as u64).sum();
            let bytes = arena.budget.room().borrowed_by(state.class, bytes);
            state.repair_bytes += bytes;
            arena.budget.repair_bytes.fetch_add(bytes, Relaxed);
        }
        if state.spares.len() > MAX_SPARES
            && let Some(oldest) = state.spares.iter().position(|s| !range.contains(&s.offset))
        {
            state.spares.remove(oldest).give_back();
        }
        state.spares.reserve_exact(blanks.len());
        state
            .spares
            .extend(starts.into_iter().zip(blanks).map(|(at, blank)| Buffer::new(at, blank)));
        Ok(())
    }

    /// How large a block to take at `start` for a write that began at `offset`. A file that grows
    /// in order doubles, up to a piece, but all growing files together leave little memory idle.
    fn growth_bytes(&self, state: &State, offset: u64, start: u64) -> usize {
        let continues = offset > 0 && state.extents.within(offset - 1..offset).next().is_some();
        let overwrites = state.extents.within(start..piece_end(start)).next().is_some();
        if !continues || overwrites {
            return 0;
        }
        let unsealed = self.shared.unsealed.load(Relaxed).max(1);
        let idle_share = (self.shared.budget.memory_bytes / 8 / unsealed).max(1);
        (start.min(piece_end(start) - start) as usize).min(1 << idle_share.ilog2())
    }

    fn put(&self, state: &mut State, buffer: Buffer) -> Slice {
        let crc = buffer.crc();
        self.put_span(state, buffer.offset, buffer.blank.filled(), crc)
    }

    fn put_span(&self, state: &mut State, offset: u64, span: Span, crc: u32) -> Slice {
        let (range, slice) = (offset..offset + span.len() as u64, span.slice(crc));
        if !range.is_empty() {
            self.unseal(state);
            self.list_as_resident(state);
            state.extents.put(Extent::in_memory(range.start, span, crc));
            if range.end >= state.len {
                state.len = range.end;
                self.set_padding(state, false);
            }
            if range.contains(&state.prefix) {
                state.prefix = state.extents.run_end(range.end, state.len);
            }
        }
        slice
    }
}

impl State {
    fn can_replace(&self, range: &Range<u64>) -> Result<(), Full> {
        let is_cut = |end| end < self.len && self.extents.is_cut_on_disk(end);
        if is_cut(range.start) || is_cut(range.end) { Err(Full) } else { Ok(()) }
    }

    fn spare_at(&self, offset: u64) -> Option<usize> {
        self.spares.iter().position(|spare| spare.offset == offset)
    }

    /// Cuts as much of `range` as it can from the spare at its start.
    fn take_spare(&mut self, range: Range<u64>) -> Result<Buffer, Full> {
        let index = self.spare_at(range.start).ok_or(Full)?;
        let spare = &mut self.spares[index];
        if spare.range().end <= range.end {
            return Ok(self.spares.remove(index));
        }
        spare.offset = range.end;
        Ok(Buffer::new(range.start, spare.blank.split_to((range.end - range.start) as usize)))
    }
}

fn piece_end(offset: u64) -> u64 {
    (offset / PIECE + 1) * PIECE
}
