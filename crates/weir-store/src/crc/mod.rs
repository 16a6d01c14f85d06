//! CRC32C, and the arithmetic that gives a whole's checksum from its parts' without the bytes.
//!
//! A checksum is a polynomial over GF(2), and appending a byte multiplies it by x^8. The library's
//! own `combine` builds matrices on each call, which is too slow to do for every write.

#[cfg(target_arch = "x86_64")]
mod streaming;

/// What can be written to a blob: plain bytes, or those of memory that a program shares.
///
/// # Safety
/// It must be one initialised byte.
pub unsafe trait Byte {}

// SAFETY: it is.
unsafe impl Byte for u8 {}
// SAFETY: it has the layout of `u8`.
unsafe impl Byte for std::sync::atomic::AtomicU8 {}

const POLYNOMIAL: u32 = 0x82f6_3b78;

/// x^(8 * 2^i), for appending 2^i bytes.
const POWERS: [u32; 64] = {
    let mut powers = [1 << (31 - 8); 64];
    let mut i = 1;
    while i < 64 {
        powers[i] = multiply(powers[i - 1], powers[i - 1]);
        i += 1;
    }
    powers
};

/// The CRC32C of `bytes`.
pub fn crc(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The checksum of two runs of bytes, one after the other.
pub fn crc_join(left: u32, right: u32, right_len: u64) -> u32 {
    shift(left, right_len) ^ right
}

/// The checksum of a run of bytes followed by `zeros` zero bytes.
pub(crate) fn crc_pad(left: u32, zeros: u64) -> u32 {
    !shift(!left, zeros)
}

/// What `crc` adds to the checksum of a whole in which `bytes` more follow it.
pub(crate) fn shift(mut crc: u32, mut bytes: u64) -> u32 {
    while bytes != 0 && crc != 0 {
        crc = multiply(crc, POWERS[bytes.trailing_zeros() as usize]);
        bytes &= bytes - 1;
    }
    crc
}

/// Returns the checksum of the copy.
pub(crate) fn copy_with_crc(to: &mut [u8], from: &[impl Byte]) -> u32 {
    // A shorter run is likely to be sent or read by this very thread, from its cache.
    #[cfg(target_arch = "x86_64")]
    if from.len() >= 128 << 10
        && let Some((middle, sum)) = streaming::copy_rows(to, from)
    {
        let head = copy_in_strides(&mut to[..middle.start], &from[..middle.start]);
        let tail = copy_in_strides(&mut to[middle.end..], &from[middle.end..]);
        let sum = crc_join(head, sum, middle.len() as u64);
        return crc_join(sum, tail, (from.len() - middle.end) as u64);
    }
    copy_in_strides(to, from)
}

/// Each stride is checksummed while it is still in the cache.
fn copy_in_strides(to: &mut [u8], from: &[impl Byte]) -> u32 {
    const STRIDE_BYTES: usize = 64 << 10;
    to.chunks_mut(STRIDE_BYTES).zip(from.chunks(STRIDE_BYTES)).fold(0, |sum, (to, from)| {
        assert_eq!(to.len(), from.len());
        // SAFETY: both are that long, and `to` is borrowed apart.
        unsafe { to.as_mut_ptr().copy_from_nonoverlapping(from.as_ptr().cast(), to.len()) };
        // `from` may be memory that a program can change.
        crc_join(sum, crc(to), from.len() as u64)
    })
}

const fn multiply(a: u32, mut b: u32) -> u32 {
    let mut product = 0;
    let mut bit = 32;
    while bit > 0 {
        bit -= 1;
        product ^= b & (a >> bit & 1).wrapping_neg();
        b = b >> 1 ^ POLYNOMIAL & (b & 1).wrapping_neg();
    }
    product
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn is_crc32c() {
        assert_eq!(crc(b"123456789"), 0xe306_9283);
    }

    proptest! {
        #[test]
        fn long_copies_are_right_at_any_alignment(
            len in 100_000..600_000usize, from_skip in 0..300usize, to_skip in 0..300usize, seed: u32,
        ) {
            let noise = |at: usize| ((at as u32 ^ seed).wrapping_mul(0x9e37_79b9) >> 24) as u8;
            let (from, mut to) = (Vec::from_iter((0..from_skip + len).map(noise)), vec![1; len + 600]);
            let from = &from[from_skip..];
            prop_assert_eq!(copy_with_crc(&mut to[to_skip..][..len], from), crc(from));
            prop_assert!(to == [&[1; 600][..to_skip], from, &[1; 600][to_skip..]].concat());
        }

        #[test]
        fn parts_add_up(left: Vec<u8>, right: Vec<u8>, zeros in 0..200_000usize) {
            let joined = crc_join(crc(&left), crc(&right), right.len() as u64);
            prop_assert_eq!(joined, crc(&[&left[..], &right].concat()));
            let padded = [left.clone(), vec![0; zeros]].concat();
            prop_assert_eq!(crc_pad(crc(&left), zeros as u64), crc(&padded));
            prop_assert_eq!(copy_with_crc(&mut vec![1; padded.len()], &padded), crc(&padded));
        }
    }
}
