//! The order in which pieces leave memory: what will be read last goes first.

use std::ops::Range;

use smallvec::SmallVec;

use crate::room::PIECE_BYTES;

/// A reader that has been quiet for this long is taken to have left.
const READER_PATIENCE_MS: u32 = 2000;
/// A read that starts this near to where another ended is taken to be the same reader's.
const NEAR_BYTES: u64 = 4 * PIECE_BYTES as u64;

/// What is known of those who read one blob.
#[derive(Default)]
pub struct Readers {
    /// Where the latest are, and when each was last seen. A time of 0 marks an empty place.
    cursors: [(u64, u32); 3],
    /// The furthest that anyone has read.
    read_to: u64,
    /// Set while it is a cache that somebody has open.
    pub awaited: Option<Box<Awaited>>,
}

/// The ranges of a cache that have been fetched for reads which wait for the rest.
pub type Awaited = SmallVec<[Range<u64>; 1]>;

/// What is known about a piece's future, in the order in which such pieces leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outlook {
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
    /// It was fetched for a reader that has yet to come to it. The furthest goes first.
    Unread,
    /// A reader is about to need it.
    Wanted,
    /// A waiting read has some of its bytes here. If they went, that read would start again.
    Awaited,
}

/// The least leaves first.
pub type Order = (Outlook, u64, u64);

/// A piece that is in memory.
pub struct Piece {
    pub range: Range<u64>,
    /// Counts up as blobs are made.
    pub serial: u64,
    pub is_growing: bool,
    /// How much longer its file should live, if files like it get freed.
    pub life_ms: Option<u64>,
}

impl Readers {
    /// Notes a read, and says whether it carries on from an earlier one.
    pub fn advance(&mut self, read: &Range<u64>, now_ms: u32) -> bool {
        self.read_to = if read.is_empty() { self.read_to } else { self.read_to.max(read.end) };
        let gap = |(at, seen_ms): (u64, u32)| {
            Some(at.abs_diff(read.start)).filter(|&gap| seen_ms != 0 && gap <= NEAR_BYTES)
        };
        let likeliest = self.cursors.iter_mut().min_by_key(|reader| {
            (gap(**reader).unwrap_or(u64::MAX), reader.1 != 0, !now_ms.wrapping_sub(reader.1))
        });
        likeliest
            .is_some_and(|reader| gap(std::mem::replace(reader, (read.end, now_ms | 1))).is_some())
    }

    /// Where each reader that has not left is.
    pub fn active(&self, now_ms: u32) -> impl Iterator<Item = u64> {
        let is_active = move |seen_ms: u32| {
            seen_ms != 0 && (now_ms.wrapping_sub(seen_ms) as i32) < READER_PATIENCE_MS as i32
        };
        self.cursors.iter().filter(move |reader| is_active(reader.1)).map(|reader| reader.0)
    }

    pub fn awaits(&self, piece: &Range<u64>) -> bool {
        let mut reads = self.awaited.iter().flat_map(|reads| reads.iter());
        reads.any(|read| read.start < piece.end && piece.start < read.end)
    }

    /// `window_bytes` is how far ahead of each reader bytes are to be kept.
    pub fn order(&self, piece: &Piece, now_ms: u32, window_bytes: u64) -> Order {
        let Piece { range: Range { start, end }, serial, .. } = *piece;
        let is_passed = end <= self.read_to;
        let behind = self.active(now_ms).filter(|&at| at < end);
        match behind.map(|at| start.saturating_sub(at)).min() {
            _ if self.awaits(&piece.range) => (Outlook::Awaited, !serial, !start),
            Some(gap) if gap <= window_bytes => (Outlook::Wanted, !gap, 0),
            _ if self.awaited.is_some() && !is_passed => {
                (Outlook::Unread, !start.saturating_sub(self.read_to), !serial)
            }
            Some(gap) => (Outlook::Ahead, !gap, 0),
            None if piece.is_growing => (Outlook::Growing, start, serial),
            // What is still to be read would cost a read as well as a write.
            None if let Some(ms) = piece.life_ms => {
                (Outlook::Transient, !(ms << u8::from(is_passed)), !start)
            }
            None if is_passed => (Outlook::Passed, serial, start),
            None => (Outlook::Unopened, !serial, !start),
        }
    }
}
