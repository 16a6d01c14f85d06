//! Memory that is used outside the arena, and counts against the same cap.

use smallvec::SmallVec;

use crate::blob::Shared;
use crate::memory::arena::Blank;
use crate::memory::budget::Claim;
use crate::{Class, PIECE_BYTES};

/// Nothing is lent unless writers have room for this many times as much.
const SPARE_FACTOR: u64 = 4;

/// Pieces that the arena leaves unused and unbacked for as long as this lives.
pub struct Loan {
    pieces: SmallVec<[Blank; 4]>,
}

impl Loan {
    /// It uses the pieces of the `old` first.
    pub(crate) fn take(shared: &Shared, old: Vec<Self>, bytes: usize) -> Option<Self> {
        let (mut loan, count) = (Self { pieces: SmallVec::new() }, bytes.div_ceil(PIECE_BYTES));
        for mut old in old {
            let taken = old.pieces.len().min(count - loan.pieces.len());
            loan.pieces.extend(old.pieces.drain(..taken));
        }
        let room_bytes = shared.budget.room_bytes(Class::Home { rank: 0 });
        if (room_bytes + (loan.pieces.len() * PIECE_BYTES) as u64) / SPARE_FACTOR < bytes as u64 {
            return None;
        }
        let lens = vec![PIECE_BYTES; count - loan.pieces.len()];
        let mut pieces = shared.arena.take(&lens, Claim::Overhead).ok()?;
        pieces.iter_mut().for_each(Blank::release_pages);
        loan.pieces.extend(pieces);
        Some(loan)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.pieces.iter().for_each(Blank::allow_huge_pages);
    }
}
