//! The work that calibration and imaging do on the samples.
//!
//! It is integer arithmetic, so that every machine gets the same bits.

use crate::pattern::mix;

/// Samples are worked on in blocks that stay in the first-level cache between passes.
const BLOCK_BYTES: usize = 16 * 1024;

/// `sample * scale + bias` on 16-bit samples. The scale is odd, so the gain can be undone.
#[derive(Clone, Copy)]
pub struct Gain {
    scale: u16,
    bias: u16,
}

impl Gain {
    pub fn apply(self, samples: &mut [u8]) {
        for sample in samples.as_chunks_mut::<2>().0 {
            *sample = self.of(u16::from_le_bytes(*sample)).to_le_bytes();
        }
    }

    fn of(self, sample: u16) -> u16 {
        sample.wrapping_mul(self.scale).wrapping_add(self.bias)
    }
}

/// The gains that calibration applies to one antenna's chunks.
pub struct Solution(Vec<Gain>);

impl Solution {
    pub fn new(seed: u64, antenna: u32, passes: u32) -> Self {
        let gain = |pass: u32| {
            let bits = mix(mix(seed, pass.into()), antenna.into());
            Gain { scale: bits as u16 | 1, bias: (bits >> 16) as u16 }
        };
        Self((0..passes).map(gain).collect())
    }

    pub fn apply(&self, samples: &mut [u8]) {
        for block in samples.chunks_mut(BLOCK_BYTES) {
            self.0.iter().for_each(|gain| gain.apply(block));
        }
    }

    /// One gain that undoes them all, so that imaging checks calibration's output at one pass's cost.
    pub fn inverse(&self) -> Gain {
        let total = self.0.iter().fold(Gain { scale: 1, bias: 0 }, |total, gain| Gain {
            scale: total.scale.wrapping_mul(gain.scale),
            bias: gain.of(total.bias),
        });
        // Every odd 16-bit number raised to the power 2^14 is 1.
        let scale = total.scale.wrapping_pow((1 << 14) - 1);
        Gain { scale, bias: total.bias.wrapping_mul(scale).wrapping_neg() }
    }
}

const SIDE: usize = 64;
const FITS_BLOCK_BYTES: usize = 2880;

/// A square grid onto which samples are summed. The order of the chunks makes no difference.
pub struct Grid([u32; SIDE * SIDE]);

impl Grid {
    pub fn new() -> Self {
        Self([0; SIDE * SIDE])
    }

    /// Each pair of samples is a position and an amplitude; each pass is another baseline's view.
    pub fn add(&mut self, samples: &[u8], passes: u32) {
        for block in samples.chunks(BLOCK_BYTES) {
            for pass in 0..passes {
                for pair in block.as_chunks::<4>().0 {
                    let bits = u32::from_le_bytes(*pair).rotate_left(pass);
                    let cell = &mut self.0[bits as usize % (SIDE * SIDE)];
                    *cell = cell.wrapping_add(bits >> 16);
                }
            }
        }
    }

    pub fn plus(self, other: &Self) -> Self {
        Self(std::array::from_fn(|cell| self.0[cell].wrapping_add(other.0[cell])))
    }

    /// The grid as a FITS image of 32-bit integers.
    pub fn to_fits(&self) -> Vec<u8> {
        let side = SIDE.to_string();
        let cards = [
            ("SIMPLE", "T"),
            ("BITPIX", "32"),
            ("NAXIS", "2"),
            ("NAXIS1", &side),
            ("NAXIS2", &side),
        ];
        let header = cards.map(|(key, value)| format!("{key:8}= {value:>20}{:50}", "")).concat();
        let mut fits = format!("{:FITS_BLOCK_BYTES$}", header + "END").into_bytes();
        fits.extend(self.0.iter().flat_map(|cell| cell.to_be_bytes()));
        fits.resize(fits.len().next_multiple_of(FITS_BLOCK_BYTES), 0);
        fits
    }
}

/// A fingerprint of an image, which its writer logs so that anyone can check the file later.
pub fn digest(image: &[u8]) -> u64 {
    image.iter().fold(0, |digest, &byte| mix(digest, byte.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inverse_undoes_any_number_of_passes() {
        let raw: Vec<u8> = (0..=u16::MAX).flat_map(u16::to_le_bytes).collect();
        for passes in [0, 1, 2, 64] {
            let (solution, mut samples) = (Solution::new(7, 3, passes), raw.clone());
            solution.apply(&mut samples);
            assert_eq!(samples == raw, passes == 0);
            solution.inverse().apply(&mut samples);
            assert!(samples == raw, "{passes} passes");
        }
    }
}
