//! Copying a long run past the caches, and checksumming it in the same pass.
//!
//! The copy's next reader is another core or the network card, so fetching its old contents into
//! this core's cache would only double the traffic to memory.
//!
//! Carry-less multiplication folds each row of bytes onto the next, while memory is waited for. The
//! last row then equals the whole, modulo the polynomial, and the library checksums that. Each byte
//! is loaded once, so the checksum is the copy's even if a program changes the original meanwhile.

use std::arch::x86_64::*;

use super::{Byte, crc, multiply};

/// Eight vectors, which keeps the multiplier busy.
const ROW_BYTES: usize = 256;
const LINE_BYTES: usize = 64;
const AHEAD_BYTES: usize = 1024;

#[repr(C, align(64))]
struct Row([__m256i; ROW_BYTES / size_of::<__m256i>()]);

#[repr(C, packed)]
struct Unaligned(__m256i);

/// Copies the middle part of `from` that makes whole rows, if this processor can. Returns where that
/// part lies, and its checksum.
pub(super) fn copy_rows(
    to: &mut [u8],
    from: &[impl Byte],
) -> Option<(std::ops::Range<usize>, u32)> {
    let can = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq");
    // SAFETY: any bytes make a row.
    let (head, rows, _) = unsafe { to.align_to_mut::<Row>() };
    let middle = head.len()..head.len() + size_of_val(rows);
    let from = from.get(middle.clone())?.as_chunks().0;
    // SAFETY: the processor has both features.
    (can && !rows.is_empty()).then(|| (middle, unsafe { fold(rows, from) }))
}

#[target_feature(enable = "avx2,vpclmulqdq")]
fn fold(to: &mut [Row], from: &[[impl Byte; ROW_BYTES]]) -> u32 {
    let (low, high) = const { (power(8 * ROW_BYTES + 31), power(8 * ROW_BYTES - 33)) };
    let factors = _mm256_set_epi64x(high.into(), low.into(), high.into(), low.into());
    // A CRC32C begins by inverting four bytes.
    let inversion = _mm256_set_epi32(0, 0, 0, 0, 0, 0, 0, -1);
    let mut sums = Row([_mm256_setzero_si256(); _]);
    for (row, (to, from)) in to.iter_mut().zip(from).enumerate() {
        for line in (0..ROW_BYTES).step_by(LINE_BYTES) {
            _mm_prefetch::<_MM_HINT_T0>(from.as_ptr().wrapping_add(AHEAD_BYTES + line).cast());
        }
        for (index, (sum, to)) in sums.0.iter_mut().zip(&mut to.0).enumerate() {
            // SAFETY: the row has a vector at this index. The fence below orders the store.
            let bytes = unsafe {
                let Unaligned(bytes) = from.as_ptr().cast::<Unaligned>().add(index).read_volatile();
                _mm256_stream_si256(to, bytes);
                bytes
            };
            let low = _mm256_clmulepi64_epi128::<0x00>(*sum, factors);
            let high = _mm256_clmulepi64_epi128::<0x11>(*sum, factors);
            *sum = _mm256_xor_si256(_mm256_xor_si256(bytes, low), high);
        }
        if row == 0 {
            sums.0[0] = _mm256_xor_si256(sums.0[0], inversion);
        }
    }
    _mm_sfence();
    // The library will invert them again.
    sums.0[0] = _mm256_xor_si256(sums.0[0], inversion);
    // SAFETY: any vectors are valid as bytes.
    crc(&unsafe { std::mem::transmute::<Row, [u8; ROW_BYTES]>(sums) })
}

/// x^`bits`, modulo the polynomial.
const fn power(mut bits: usize) -> u32 {
    let mut power = 1 << 31;
    while bits > 0 {
        (power, bits) = (multiply(power, 1 << 30), bits - 1);
    }
    power
}
