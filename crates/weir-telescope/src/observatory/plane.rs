//! A plane's pixels. They add up to their scan's image only if each band is in exactly one plane.

use std::io::Read;

use anyhow::{Result, ensure};

use super::sky::PLANE_BYTES;
use super::{Product, Sky};
use crate::files::read_full;
use crate::pattern::mix;

const PIXELS: u64 = PLANE_BYTES / 8;

#[derive(PartialEq)]
pub struct Plane(Vec<u64>);

impl Plane {
    /// What these calibrated chunks give together.
    pub fn of(sky: &Sky, chunks: &[Product]) -> Self {
        let weigh = |it: &Product| mix(mix(sky.seed ^ 3, it.scan.into()), it.index.into());
        let weight = chunks.iter().map(weigh).fold(0, u64::wrapping_add);
        Self((0..PIXELS).map(|pixel| (mix(sky.seed, pixel) | 1).wrapping_mul(weight)).collect())
    }

    pub fn add(&mut self, mut input: impl Read) -> Result<()> {
        let mut bytes = vec![0; PLANE_BYTES as usize + 1];
        let count = read_full(&mut input, &mut bytes)?;
        ensure!(count as u64 == PLANE_BYTES, "it does not have its {PLANE_BYTES} bytes");
        for (pixel, more) in self.0.iter_mut().zip(bytes.as_chunks().0) {
            *pixel = pixel.wrapping_add(u64::from_le_bytes(*more));
        }
        Ok(())
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|pixel| pixel.to_le_bytes()).collect()
    }
}
