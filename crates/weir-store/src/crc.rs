//! CRC32C, and the arithmetic that gives a whole's checksum from its parts' without the bytes.
//!
//! A checksum is a polynomial over GF(2), and appending a byte multiplies it by x^8. The library's
//! own `combine` builds matrices on each call, which is too slow to do for every write.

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

/// Copies in strides that are checksummed while they are still in the cache.
pub(crate) fn copy_with_crc(to: &mut [u8], from: &[u8]) -> u32 {
    const STRIDE_BYTES: usize = 64 << 10;
    to.chunks_mut(STRIDE_BYTES).zip(from.chunks(STRIDE_BYTES)).fold(0, |sum, (to, from)| {
        to.copy_from_slice(from);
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
        fn parts_add_up(left: Vec<u8>, right: Vec<u8>, zeros in 0..200_000usize) {
            let joined = crc_join(crc(&left), crc(&right), right.len() as u64);
            prop_assert_eq!(joined, crc(&[&left[..], &right].concat()));
            let padded = [left.clone(), vec![0; zeros]].concat();
            prop_assert_eq!(crc_pad(crc(&left), zeros as u64), crc(&padded));
            prop_assert_eq!(copy_with_crc(&mut vec![1; padded.len()], &padded), crc(&padded));
        }
    }
}
