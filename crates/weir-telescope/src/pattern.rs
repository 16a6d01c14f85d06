//! The bytes of every file: a function of the seed, the file and the offset.
//!
//! Each 4 KiB page is one table of noise, which stays in the first-level cache, XORed with a key
//! that is particular to the page. Making and checking bytes is then about as fast as copying them,
//! and a byte from another run, file or offset still fails the check.

use anyhow::{Result, bail, ensure};

const PAGE_BYTES: usize = 4096;

/// Scrambles two numbers into one (the SplitMix64 finaliser).
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a.wrapping_add(b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// The numbers below `count`, in an order that `key` chooses.
pub fn shuffled(count: u32, key: u64) -> Vec<u32> {
    let mut numbers: Vec<u32> = (0..count).collect();
    numbers.sort_by_cached_key(|&number| mix(key, number.into()));
    numbers
}

/// A size within a quarter of `mean_bytes`, in whole 8-byte words, chosen by `key`.
pub fn uneven_bytes(mean_bytes: u64, key: u64) -> u64 {
    (mean_bytes - mean_bytes / 4 + key % (mean_bytes / 2 + 1)).next_multiple_of(8)
}

/// The noise table of one run.
#[repr(align(64))]
pub struct Noise {
    table: [u8; PAGE_BYTES],
    seed: u64,
}

impl Noise {
    pub fn new(seed: u64) -> Self {
        let mut table = [0; PAGE_BYTES];
        for (index, word) in (0..).zip(table.as_chunks_mut::<8>().0) {
            *word = mix(!seed, index).to_le_bytes();
        }
        Self { table, seed }
    }

    /// The contents of the file that two numbers identify, from its first byte on.
    pub fn file(&self, series: u32, index: u32, size_bytes: u64) -> Contents<'_> {
        let key = mix(mix(self.seed, series.into()), index.into());
        Contents { table: &self.table, key, offset: 0, size_bytes }
    }
}

/// A cursor over one file's bytes, which either makes them or checks them.
pub struct Contents<'a> {
    table: &'a [u8; PAGE_BYTES],
    key: u64,
    offset: u64,
    size_bytes: u64,
}

impl<'a> Contents<'a> {
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Puts the file's next bytes in `buffer`, and returns them, or `None` at its end.
    pub fn make<'b>(&mut self, buffer: &'b mut [u8]) -> Option<&'b [u8]> {
        let count = (self.size_bytes - self.offset).min(buffer.len() as u64) as usize;
        let mut done = 0;
        while done < count {
            let (noise, key) = self.next_piece(count - done);
            xor_into(&mut buffer[done..done + noise.len()], noise, key);
            done += noise.len();
        }
        (count > 0).then_some(&buffer[..count])
    }

    /// Checks that `bytes` are the file's next bytes.
    pub fn check(&mut self, mut bytes: &[u8]) -> Result<()> {
        let size = self.size_bytes;
        ensure!(bytes.len() as u64 <= size - self.offset, "it is longer than its {size} bytes");
        while !bytes.is_empty() {
            let from = self.offset;
            let (noise, key) = self.next_piece(bytes.len());
            let (piece, rest) = bytes.split_at(noise.len());
            if !is_xor(piece, noise, key) {
                bail!("wrong bytes between offsets {from} and {}", self.offset);
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Checks that an end-of-file here is the true end.
    pub fn check_end(&self) -> Result<()> {
        let (offset, size) = (self.offset, self.size_bytes);
        ensure!(offset == size, "end-of-file after {offset} of {size} bytes");
        Ok(())
    }

    /// Advances by `limit` bytes or to the end of the page, and returns their noise and key.
    fn next_piece(&mut self, limit: usize) -> (&'a [u8], u64) {
        let from = (self.offset % PAGE_BYTES as u64) as usize;
        let noise = &self.table[from..PAGE_BYTES.min(from + limit)];
        let key = mix(self.key, self.offset / PAGE_BYTES as u64);
        self.offset += noise.len() as u64;
        (noise, key.rotate_right(8 * (from % 8) as u32))
    }
}

fn xor_into(out: &mut [u8], noise: &[u8], key: u64) {
    let ((out_words, out_tail), (words, tail)) = (out.as_chunks_mut::<8>(), noise.as_chunks::<8>());
    for (out, word) in out_words.iter_mut().zip(words) {
        *out = (u64::from_le_bytes(*word) ^ key).to_le_bytes();
    }
    for ((out, byte), key) in out_tail.iter_mut().zip(tail).zip(key.to_le_bytes()) {
        *out = byte ^ key;
    }
}

/// Has no early exit, so that the compiler can use vector instructions.
fn is_xor(got: &[u8], noise: &[u8], key: u64) -> bool {
    let ((got_words, got_tail), (words, tail)) = (got.as_chunks::<8>(), noise.as_chunks::<8>());
    let wrong_bits = got_words.iter().zip(words).fold(0, |bits, (got, word)| {
        bits | (u64::from_le_bytes(*got) ^ u64::from_le_bytes(*word) ^ key)
    });
    wrong_bits == 0
        && got_tail.iter().zip(tail).zip(key.to_le_bytes()).all(|((a, b), key)| *a == b ^ key)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 10_007;

    fn whole(noise: &Noise, series: u32, index: u32) -> Vec<u8> {
        noise.file(series, index, SIZE).make(&mut [0; 20_000]).unwrap().to_vec()
    }

    #[test]
    fn bytes_do_not_depend_on_how_calls_divide_them() {
        let noise = Noise::new(1);
        let expected = whole(&noise, 2, 3);
        for call in [1, 7, 8, 4095, 4096, 5001] {
            let (mut maker, mut checker) = (noise.file(2, 3, SIZE), noise.file(2, 3, SIZE));
            let mut buffer = vec![0; call];
            for piece in expected.chunks(call) {
                assert_eq!(maker.make(&mut buffer), Some(piece));
                checker.check(piece).unwrap();
            }
            assert_eq!(maker.make(&mut buffer), None);
            checker.check_end().unwrap();
        }
    }

    #[test]
    fn any_one_wrong_byte_fails() {
        let noise = Noise::new(1);
        let mut bytes = whole(&noise, 0, 0);
        for offset in 0..bytes.len() {
            bytes[offset] ^= 1 << (offset % 8);
            assert!(noise.file(0, 0, SIZE).check(&bytes).is_err(), "offset {offset}");
            bytes[offset] ^= 1 << (offset % 8);
        }
    }

    #[test]
    fn bytes_of_another_run_file_or_page_fail() {
        let noise = Noise::new(1);
        let later_pages = whole(&noise, 0, 1)[PAGE_BYTES..].to_vec();
        for bytes in [whole(&Noise::new(2), 0, 1), whole(&noise, 1, 0), later_pages] {
            assert!(noise.file(0, 1, SIZE).check(&bytes).is_err());
        }
    }

    #[test]
    fn a_wrong_length_fails() {
        let noise = Noise::new(1);
        let bytes = whole(&noise, 0, 0);
        assert!(noise.file(0, 0, SIZE - 1).check(&bytes).is_err());
        let mut longer = noise.file(0, 0, SIZE + 1);
        longer.check(&bytes).unwrap();
        assert!(longer.check_end().is_err());
    }
}
