//! Where each written range of a blob is.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use tokio::sync::SetOnce;

use crate::crc::{crc_pad, shift};
use crate::disk::Place;
use crate::memory::arena::Span;
use crate::{Damaged, PIECE_BYTES, Slice, crc, crc_join};

pub const PIECE: u64 = PIECE_BYTES as u64;

/// The outcome of reading an extent from disk. It pins the bytes for those who wait for it.
pub type Load = Arc<SetOnce<Result<Slice, Damaged>>>;

/// Written bytes with one checksum, inside one piece. They are in memory, on disk or both.
pub struct Extent {
    pub start: u64,
    pub len: u32,
    pub crc: u32,
    pub memory: Option<Span>,
    pub disk: Option<Place>,
    pub load: Option<Load>,
    /// The spill that is writing it, or 0. A change clears it, which voids that spill.
    pub ticket: u64,
    /// It has been copied for the overflow, and has not changed since.
    pub is_leaving: bool,
}

impl Extent {
    pub fn in_memory(start: u64, span: Span, crc: u32) -> Self {
        let len = span.len() as u32;
        Self {
            start,
            len,
            crc,
            memory: Some(span),
            disk: None,
            load: None,
            ticket: 0,
            is_leaving: false,
        }
    }

    pub fn on_disk(start: u64, len: u32, crc: u32, place: Place) -> Self {
        Self {
            start,
            len,
            crc,
            memory: None,
            disk: Some(place),
            load: None,
            ticket: 0,
            is_leaving: false,
        }
    }

    pub fn end(&self) -> u64 {
        self.start + u64::from(self.len)
    }

    pub fn is_in_overflow(&self) -> bool {
        matches!(self.disk, Some(Place::Overflow(_)))
    }

    /// The part of `range` that it holds, counted from its own start.
    pub fn overlap(&self, range: &Range<u64>) -> Range<usize> {
        let inside = |offset: u64| (offset.clamp(self.start, self.end()) - self.start) as usize;
        inside(range.start)..inside(range.end)
    }

    /// Forgets its copy on disk, because its bytes or its bounds are changing.
    pub fn changed(&mut self) {
        (self.ticket, self.is_leaving) = (0, false);
        if let (Some(_), Some(span)) = (self.disk.take(), &self.memory) {
            span.keep();
        }
    }

    /// Keeps the bytes before `offset` and returns the rest, if it is in memory.
    fn split_off(&mut self, offset: u64) -> Option<Self> {
        let span = self.memory.as_mut()?;
        let rest = span.split_off((offset - self.start) as usize);
        let left_crc = crc(span);
        let rest_crc = self.crc ^ shift(left_crc, rest.len() as u64);
        (self.len, self.crc) = (span.len() as u32, left_crc);
        self.changed();
        Some(Self::in_memory(offset, rest, rest_crc))
    }
}

/// The extents of one piece, in order. Never empty.
pub type Piece = SmallVec<[Extent; 1]>;

/// A blob's pieces, in order. Two levels keep an insertion in the middle cheap.
#[derive(Default)]
pub struct Extents(Vec<Piece>);

impl Extents {
    pub fn pieces(&self) -> &[Piece] {
        &self.0
    }

    fn find(&self, offset: u64) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(offset / PIECE), |piece| piece[0].start / PIECE)
    }

    /// The extents of the piece that holds `offset`.
    pub fn piece_mut(&mut self, offset: u64) -> &mut [Extent] {
        match self.find(offset) {
            Ok(index) => &mut self.0[index],
            Err(_) => &mut [],
        }
    }

    /// The extents that hold any of `range`.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = &Extent> {
        let (Ok(first) | Err(first)) = self.find(range.start);
        (self.0[first..].iter())
            .flat_map(move |piece| &piece[piece.partition_point(|e| e.end() <= range.start)..])
            .take_while(move |extent| extent.start < range.end)
    }

    pub fn within_mut(&mut self, range: Range<u64>) -> impl Iterator<Item = &mut Extent> {
        let (Ok(first) | Err(first)) = self.find(range.start);
        (self.0[first..].iter_mut())
            .flat_map(move |piece| {
                let before = piece.partition_point(|extent| extent.end() <= range.start);
                &mut piece[before..]
            })
            .take_while(move |extent| extent.start < range.end)
    }

    /// Whether `offset` falls inside an extent that must be loaded before it can be cut there.
    pub fn is_cut_on_disk(&self, offset: u64) -> bool {
        self.within(offset..offset).any(|extent| extent.memory.is_none())
    }

    /// Removes `range`. Neither of its ends may be [cut on disk](Self::is_cut_on_disk).
    pub fn remove(&mut self, range: Range<u64>) {
        if self.within(range.clone()).next().is_none() {
            return;
        }
        self.cut(range.start);
        self.cut(range.end);
        let (Ok(first) | Err(first)) = self.find(range.start);
        let end = self.0.partition_point(|piece| piece[0].start < range.end);
        let emptied = self.0.extract_if(first..end, |piece| {
            piece.retain(|extent| !range.contains(&extent.start));
            piece.is_empty()
        });
        emptied.for_each(drop);
    }

    fn cut(&mut self, offset: u64) {
        let Ok(index) = self.find(offset) else { return };
        let piece = &mut self.0[index];
        let at = piece.partition_point(|extent| extent.end() <= offset);
        let inside = piece.get_mut(at).filter(|extent| extent.start < offset);
        if let Some(rest) = inside.and_then(|extent| extent.split_off(offset)) {
            piece.insert(at + 1, rest);
        }
    }

    /// Puts `extent` in place of what was there, as part of the one before it if it can be.
    pub fn put(&mut self, mut extent: Extent) {
        self.remove(extent.start..extent.end());
        let piece = match self.find(extent.start) {
            Ok(index) => &mut self.0[index],
            Err(index) => {
                if self.0.is_empty() {
                    self.0.reserve_exact(1);
                }
                return self.0.insert(index, Piece::from_buf([extent]));
            }
        };
        let at = piece.partition_point(|other| other.start < extent.start);
        if let Some(before) = piece[..at].last_mut()
            && (before.end(), before.ticket) == (extent.start, 0)
            && let (Some(span), None) = (&mut before.memory, &before.disk)
            && let Some(next) = extent.memory.take()
        {
            extent.memory = span.join(next);
            if extent.memory.is_none() {
                before.len += extent.len;
                before.is_leaving = false;
                before.crc = crc_join(before.crc, extent.crc, extent.len.into());
                return;
            }
        }
        piece.insert(at, extent);
    }

    /// Gives back the list's spare room in the piece that holds `offset`.
    pub fn shrink(&mut self, offset: u64) {
        if let Ok(index) = self.find(offset) {
            self.0[index].shrink_to_fit();
        }
    }

    /// The end of the unbroken run of written bytes from `offset`, looking no further than `limit`.
    pub fn run_end(&self, offset: u64, limit: u64) -> u64 {
        let mut end = offset;
        for extent in self.within(offset..limit) {
            if extent.start > end {
                break;
            }
            end = extent.end();
        }
        end.min(limit)
    }

    /// The checksum of the first `len` bytes, which must take in every extent. Holes are zeros.
    pub fn crc(&self, len: u64) -> u32 {
        let (sum, end) = self.0.iter().flatten().fold((0, 0), |(sum, end), extent| {
            let padded = crc_pad(sum, extent.start - end);
            (crc_join(padded, extent.crc, extent.len.into()), extent.end())
        });
        crc_pad(sum, len - end)
    }
}
