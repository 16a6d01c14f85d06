//! The types of a shard's `index`, as requests name them.

use crate::Following;
use crate::Generation;
use crate::Incarnation;

/// A sum of sizes, which sparse files can take past 64 bits.
#[derive(Debug, Default, PartialEq)]
pub struct Bytes(i128);

impl Bytes {
    pub fn count(&mut self, bytes: u64, add: bool) {
        self.0 += i128::from(bytes) * if add { 1 } else { -1 };
    }

    pub fn shown(&self) -> u64 {
        self.0.try_into().unwrap_or(u64::MAX)
    }
}

impl Following {
    /// A generation's holders that are not being drained.
    pub fn staying(&self, generation: &Generation) -> impl Iterator<Item = Incarnation> {
        generation.holders.iter().copied().filter(|holder| !self.draining.contains(holder))
    }

    /// Whether they are too few.
    pub fn is_short(&self, generation: &Generation) -> bool {
        !generation.shape.copies.are_met_by(self.staying(generation).count())
    }

    /// How many of them and `other` are all apart.
    pub fn most_apart(&self, of: &Generation, other: Option<Incarnation>) -> usize {
        self.racks.most_apart(&Vec::from_iter(self.staying(of).chain(other)), of.shape.copies)
    }

    pub fn is_together(&self, generation: &Generation) -> bool {
        !generation.shape.copies.are_met_by(self.most_apart(generation, None))
    }

    /// Whether it needs a copy in another rack, and one on `other` would be that.
    pub fn is_spread_by(&self, other: Incarnation, of: &Generation) -> bool {
        self.most_apart(of, Some(other)) > self.most_apart(of, None)
    }
}
