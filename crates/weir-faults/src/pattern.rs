//! Data that says which attempt wrote it, and at which offset.
//!
//! A file is a row of 16-byte cells. Each holds the attempt's id and the cell's index, scrambled so
//! that no two cells look alike, and so that a misplaced cell tells where it came from.

use serde::{Deserialize, Serialize};

const CELL_BYTES: usize = 16;
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
/// `SCRAMBLE * UNSCRAMBLE` is 1, modulo 2^64.
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;

/// What one `read` returned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Every byte is the one that this attempt has at that offset.
    Of(u64),
    /// Too few bytes to name their attempt.
    Few(Vec<u8>),
    /// No attempt has these bytes here. The text says what they are.
    Wrong(String),
}

fn cell(attempt: u64, index: u64) -> [u8; CELL_BYTES] {
    let place = index.wrapping_add(1).wrapping_mul(SCRAMBLE);
    (u128::from(attempt ^ place.rotate_left(29)) | u128::from(place) << 64).to_le_bytes()
}

/// The attempt and the index that a cell claims.
fn claim(cell: &[u8; CELL_BYTES]) -> (u64, u64) {
    let cell = u128::from_le_bytes(*cell);
    let place = (cell >> 64) as u64;
    (cell as u64 ^ place.rotate_left(29), place.wrapping_mul(UNSCRAMBLE).wrapping_sub(1))
}

/// The bytes of `attempt` from `offset` on.
pub fn bytes(attempt: u64, offset: u64, length: usize) -> Vec<u8> {
    let (first, skip) = (offset / CELL_BYTES as u64, offset as usize % CELL_BYTES);
    let count = (skip + length).div_ceil(CELL_BYTES) as u64;
    let cells: Vec<_> = (first..first + count).map(|index| cell(attempt, index)).collect();
    let mut bytes = cells.into_flattened();
    bytes.drain(..skip);
    bytes.truncate(length);
    bytes
}

/// Looks at every byte that a read at `offset` returned.
pub fn identify(offset: u64, found: &[u8]) -> Content {
    let skip = (offset.next_multiple_of(CELL_BYTES as u64) - offset) as usize;
    let cell_near = |at: usize| found.get(skip + at - at % CELL_BYTES..)?.first_chunk();
    let Some((attempt, _)) = cell_near(0).map(claim) else {
        return Content::Few(found.to_vec());
    };
    let expected = bytes(attempt, offset, found.len());
    if found == expected {
        return Content::Of(attempt);
    }
    let at = found.iter().zip(&expected).take_while(|(found, expected)| found == expected).count();
    let what = match cell_near(at.saturating_sub(skip)) {
        Some(cell) if *cell == [0; CELL_BYTES] => "zeros".to_owned(),
        Some(cell) if claim(cell).1 < 1 << 40 => {
            let (other, index) = claim(cell);
            format!("offset {} of attempt {other}", index * CELL_BYTES as u64)
        }
        _ => "garbage".to_owned(),
    };
    Content::Wrong(format!(
        "at offset {}, attempt {attempt} gives way to {what}",
        offset + at as u64
    ))
}

/// Whether these bytes, found anywhere, begin with some attempt's data.
pub fn is_data(found: &[u8]) -> bool {
    (0..CELL_BYTES).any(|skip| {
        let cell = |index: usize| found.get(skip + index * CELL_BYTES..)?.first_chunk().map(claim);
        matches!((cell(0), cell(1)), (Some((a, n)), Some((b, m))) if a == b && m == n.wrapping_add(1))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(offset: u64, found: &[u8]) -> String {
        match identify(offset, found) {
            Content::Wrong(text) => text,
            other => panic!("taken for {other:?}"),
        }
    }

    #[test]
    fn right_bytes_name_their_attempt_at_any_alignment() {
        for offset in 0..40 {
            assert_eq!(identify(offset, &bytes(7, offset, 31)), Content::Of(7));
            assert_eq!(bytes(7, offset, 31), bytes(7, 0, 80)[offset as usize..][..31]);
        }
        assert_eq!(identify(3, &bytes(7, 3, 5)), Content::Few(bytes(7, 3, 5)));
    }

    #[test]
    fn any_flipped_bit_is_noticed() {
        for bit in 0..100 * 8 {
            let mut found = bytes(7, 5, 100);
            found[bit / 8] ^= 1 << (bit % 8);
            complaint(5, &found);
        }
    }

    #[test]
    fn gaps_splices_and_misplaced_bytes_are_named() {
        let after = |tail: Vec<u8>| complaint(0, &[bytes(7, 0, 64), tail].concat());
        assert!(after(vec![0; 64]).ends_with("zeros"));
        assert!(after(bytes(8, 64, 64)).ends_with("offset 64 of attempt 8"));
        assert!(after(bytes(7, 4096, 64)).ends_with("offset 4096 of attempt 7"));
        assert!(complaint(0, &bytes(7, 4096, 64)).ends_with("offset 4096 of attempt 7"));
    }
}
