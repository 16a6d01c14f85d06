//! Moving extents from memory to disk, many in one write.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use crate::blob::extents::{Extent, PIECE};
use crate::disk::{Disk, MAX_BATCH_BYTES, Place, Scratch, is_aligned};
use crate::memory::arena::Span;
use crate::memory::budget::{Budget, Claim};
use crate::{Blob, PAGE_BYTES, PIECE_BYTES, Slice, crc_join};

/// A batch is closed after a whole piece, whose runs may each be padded to a page.
const SCRATCH_BYTES: usize = MAX_BATCH_BYTES + 3 * PIECE_BYTES;
/// How many small extents on disk are rewritten as one, so that their records do not pile up.
const MERGE_COUNT: usize = 7;
/// Anything smaller is copied, which also keeps a batch under the kernel's 1,024 buffers a call.
const MIN_DIRECT_BYTES: usize = 4 * PAGE_BYTES;

pub static SCRATCH: Scratch = Scratch::new(SCRATCH_BYTES);

/// How large a batch may be. Each that is under way may take as much again, outside the arena.
pub fn most_bytes(budget: &Budget) -> usize {
    (budget.memory_bytes / 32).min(MAX_BATCH_BYTES)
}

enum Source {
    Memory(Slice),
    Disk { place: Place, len: usize, crc: u32 },
}

/// Consecutive extents that become one on disk.
struct Run {
    blob: Arc<Blob>,
    ticket: u64,
    range: Range<u64>,
    crc: u32,
    sources: Vec<Source>,
    /// Where it goes in the batch.
    at: usize,
}

#[derive(Default)]
pub struct Batch {
    runs: Vec<Run>,
    end: usize,
    /// How much memory writing it will free.
    pub memory_bytes: usize,
    keeps_memory: bool,
}

impl Batch {
    /// One whose bytes stay in memory, as a cache.
    pub fn keeping_memory() -> Self {
        Self { keeps_memory: true, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn disk_bytes(&self) -> usize {
        self.end.next_multiple_of(PAGE_BYTES)
    }

    pub fn is_full(&self, limit_bytes: usize) -> bool {
        self.end >= limit_bytes.min(MAX_BATCH_BYTES) || self.runs.len() >= 8192
    }

    /// Adds what is only in memory of the piece at `start`, keeping the batch within `room_bytes`.
    pub fn add(&mut self, blob: &Arc<Blob>, start: u64, room_bytes: u64) {
        let mut state = blob.state.lock();
        let may_merge = !(state.is_damaged || self.keeps_memory)
            && room_bytes >= (self.end + 2 * PIECE_BYTES) as u64;
        let is_due = |extent: &Extent| extent.disk.is_none() && extent.ticket == 0;
        let piece = state.extents.piece_mut(start);
        let (mut next, runs_before) = (0, self.runs.len());
        while let Some(skipped) = piece[next..].iter().position(is_due) {
            let first = next + skipped;
            let follows = |pair: &&[Extent]| pair[0].end() == pair[1].start && is_due(&pair[1]);
            next = first + 1 + piece[first..].windows(2).take_while(follows).count();
            let first = if may_merge { merge_from(&piece[..next], first) } else { first };
            let len = (piece[next - 1].end() - piece[first].start) as usize;
            let shares_page = self.end % PAGE_BYTES + len <= PAGE_BYTES && self.ends_small();
            let at = if shares_page { self.end } else { self.disk_bytes() };
            if (at + len).next_multiple_of(PAGE_BYTES) as u64 > room_bytes.min(SCRATCH_BYTES as u64)
            {
                break;
            }
            self.push(blob, &mut piece[first..next], at);
        }
        if self.runs.len() > runs_before {
            state.trim(start);
        }
    }

    fn ends_small(&self) -> bool {
        self.runs.last().is_some_and(|run| run.len() < PAGE_BYTES)
    }

    fn push(&mut self, blob: &Arc<Blob>, extents: &mut [Extent], at: usize) {
        let (start, ticket) = (extents[0].start, blob.shared.next_serial());
        let sources = Vec::with_capacity(extents.len());
        let mut run = Run { blob: blob.clone(), ticket, range: start..start, crc: 0, sources, at };
        for extent in extents {
            let (len, crc) = (extent.len as usize, extent.crc);
            extent.ticket = ticket;
            run.range.end = extent.end();
            run.crc = crc_join(run.crc, crc, len as u64);
            if let Some(span) = &extent.memory {
                self.memory_bytes += len;
                run.sources.push(Source::Memory(span.slice(crc)));
            } else if let Some(place) = extent.disk.clone() {
                run.sources.push(Source::Disk { place, len, crc });
            }
        }
        self.end = at + run.len();
        self.runs.push(run);
    }

    /// Writes it and frees its memory. After an error, everything is still in memory.
    pub fn write(self, disk: &Arc<Disk>) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        let written = SCRATCH.with(|scratch| disk.write(&mut self.gather(scratch)?));
        let mut slot = None;
        for run in self.runs {
            let skip = run.at % PAGE_BYTES;
            if let (Ok((segment, start)), 0) = (&written, skip) {
                let end = (run.at + run.len()).next_multiple_of(PAGE_BYTES);
                slot = Some(segment.slot(start + run.at as u64..start + end as u64));
            }
            run.finish(slot.as_ref().map(|slot| slot.place(skip as u32)), self.keeps_memory);
        }
        written.map(drop)
    }

    /// The buffers to write: the arena's own where they are aligned, else copies in `scratch`.
    fn gather<'a>(&'a self, scratch: &'a mut [u8]) -> io::Result<Vec<IoSlice<'a>>> {
        let mut direct = Vec::new();
        let mut end = 0;
        for run in &self.runs {
            scratch[end..run.at].fill(0);
            end = run.at;
            for source in &run.sources {
                let at = end;
                match source {
                    Source::Memory(slice) => {
                        end += slice.len();
                        let fits = at.is_multiple_of(PAGE_BYTES) && is_aligned(slice);
                        if fits && slice.len() >= MIN_DIRECT_BYTES {
                            direct.push((at, &slice[..]));
                        } else {
                            scratch[at..end].copy_from_slice(slice);
                        }
                    }
                    Source::Disk { place, len, crc } => {
                        end += len;
                        place.read(&mut scratch[at..end], *crc).map_err(|damage| {
                            run.blob.state.lock().is_damaged = true;
                            io::Error::other(damage)
                        })?;
                    }
                }
            }
        }
        scratch[end..self.disk_bytes()].fill(0);
        let mut buffers = Vec::new();
        let mut next = 0;
        for (at, bytes) in direct {
            buffers.extend([&scratch[next..at], bytes]);
            next = at + bytes.len();
        }
        buffers.push(&scratch[next..self.disk_bytes()]);
        Ok(buffers.into_iter().filter(|bytes| !bytes.is_empty()).map(IoSlice::new).collect())
    }
}

impl Run {
    fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Points the blob at the disk, unless the write failed or the bytes have changed since.
    fn finish(self, place: Option<Place>, keeps_memory: bool) {
        let mut state = self.blob.state.lock();
        let (class, mut unchanged_bytes) = (state.class, 0);
        for extent in state.extents.within_mut(self.range.clone()) {
            if extent.ticket == self.ticket {
                extent.ticket = 0;
                unchanged_bytes += extent.len;
            }
        }
        let Some(place) = place.filter(|_| unchanged_bytes as usize == self.len()) else { return };
        state.has_spilled = true;
        if self.range.end >= state.len {
            self.blob.set_padding(&mut state, true);
        }
        if keeps_memory {
            for extent in state.extents.within_mut(self.range.clone()) {
                extent.disk = Some(place.after((extent.start - self.range.start) as u32));
            }
            // No block crosses a piece.
            let piece = state.extents.piece_mut(self.range.start);
            if piece.iter().all(|extent| extent.disk.is_some()) {
                piece.iter().filter_map(|extent| extent.memory.as_ref()).for_each(Span::unkeep);
            }
            return;
        }
        state.extents.put(Extent::on_disk(self.range.start, unchanged_bytes, self.crc, place));
        state.extents.shrink(self.range.start);
        if self.range.start == 0 && state.unread_in.is_none() {
            let pool = *state.unread_in.insert(Claim::Write(class).pool());
            self.blob.shared.unread.add(pool, self.blob.serial, Arc::downgrade(&self.blob));
        }
    }
}

/// The first of `extents` to rewrite together with those from `first` on.
///
/// Many files that grow at once in little memory are spilled a few KiB at a time. Merging extents
/// of like size, and all of them once the piece is complete, rewrites each byte only a few times.
fn merge_from(extents: &[Extent], mut first: usize) -> usize {
    let end = extents[extents.len() - 1].end();
    let mergeable = |first: usize, below: u64| {
        let fits = |pair: &&[Extent]| {
            let is_settled =
                matches!(pair[0].disk, Some(Place::Spill { .. })) && pair[0].ticket == 0;
            is_settled && pair[0].end() == pair[1].start && u64::from(pair[0].len) < below
        };
        extents[..=first].windows(2).rev().take_while(fits).count()
    };
    if end.is_multiple_of(PIECE) && mergeable(first, PIECE) >= 3 {
        return first - mergeable(first, PIECE);
    }
    while let count @ MERGE_COUNT.. = mergeable(first, 4 * (end - extents[first].start)) {
        first -= count;
    }
    first
}
