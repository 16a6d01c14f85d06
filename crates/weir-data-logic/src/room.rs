//! How a node's memory and spill are shared out.
//!
//! A *share* of the two together limits the bytes that cannot be dropped. It is larger for later
//! steps of the pipeline, so that the step which frees a file can always write its own.
//!
//! Copies that make a file safe may *borrow* half of what lies between the first share and the last.
//! The shares in between then rise, so each step still has room that the earlier ones cannot take.

use serde::{Deserialize, Serialize};

/// The grid on which blobs are cut, spilled and dropped.
pub const PIECE_BYTES: usize = 512 << 10;
/// Later steps than this share its rank.
pub const MAX_RANK: u8 = 13;
/// Set in the rank with which a home asks for a [`Class::Overdue`] copy.
pub(crate) const OVERDUE: u8 = 1 << 7;

/// Why a node holds a blob. A rank is its writer's depth in the pipeline, from 0 for the first step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// It was written here.
    Home { rank: u8 },
    /// It is the second copy, taken while it was written.
    Second { rank: u8 },
    /// The same, of a file whose commit or `fsync` has long waited for room. It may take what repairs may.
    Overdue { rank: u8 },
    /// It replaces a copy that was lost.
    Repair,
    /// It is here for a reader, and any part of it may be dropped at any time.
    Cache,
}

impl Class {
    /// That of a second copy which its home asks for with this rank.
    pub(crate) fn of_second(rank: u8) -> Self {
        if rank & OVERDUE == 0 {
            Self::Second { rank }
        } else {
            Self::Overdue { rank: rank & !OVERDUE }
        }
    }
}

/// How full a node is, in 255ths of its capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Used(pub u8);

/// How deep a pipeline is. Each rank leaves room for those after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ranks {
    /// The last of a step that a rule names as a writer, or of a ruled directory.
    pub last_writer: u8,
    /// Whether a step comes after that. It may have to write a result before it can free its input.
    pub has_later: bool,
}

/// What [admission](crate::admission) leaves to later scans, where that is less than their steps' shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reserve {
    /// The oldest scan's files have this rank or a later one.
    pub rank: u8,
    /// How full the node may get by what is written on it at an earlier rank.
    pub limit_bytes: u64,
    /// The same for the files of the scans that come next, which is never less.
    pub next_bytes: u64,
}

/// A node's memory and spill at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// Less what is set aside for reads.
    pub memory_bytes: u64,
    pub spill_bytes: u64,
    /// What cannot be dropped, in the two together.
    pub kept_bytes: u64,
    /// The part of that which is in the spill.
    pub spilled_bytes: u64,
    /// The part of it which [was borrowed](Self::borrowed_by) when it came.
    pub repair_bytes: u64,
    pub ranks: Ranks,
    pub reserve: Option<Reserve>,
}

impl Room {
    pub fn capacity(&self) -> u64 {
        self.memory_bytes.saturating_add(self.spill_bytes)
    }

    /// What repair may always take, and what second copies may take beyond their writers.
    fn margin(&self) -> u64 {
        self.capacity() / 32
    }

    fn repair_reserve(&self) -> u64 {
        self.margin().saturating_sub(self.repair_bytes)
    }

    fn share(&self, rank: u8) -> u64 {
        let (capacity, last) = (self.capacity(), self.ranks.last_writer.min(MAX_RANK));
        let gap = if last > 1 { capacity / 5 * 2 / u64::from(last) } else { capacity / 4 };
        let results = capacity / 16 * u64::from(self.ranks.has_later && rank <= last);
        let borrowed = self.repair_bytes.saturating_sub(self.margin());
        let lent = if rank == 0 { 0 } else { (borrowed / u64::from(last.max(1))).min(gap / 2) };
        capacity
            - self.repair_reserve()
            - results
            - (gap - lent) * u64::from(last.saturating_sub(rank))
    }

    /// How many of `bytes`, which `class` has just been given, lie beyond its share.
    pub fn borrowed_by(&self, class: Class, bytes: u64) -> u64 {
        let rank = match class {
            Class::Repair => 0,
            Class::Overdue { rank } => rank,
            Class::Home { .. } | Class::Second { .. } | Class::Cache => return 0,
        };
        self.kept_bytes.saturating_sub(self.share(rank)).min(bytes)
    }

    /// How full the node may get by what is written on it at this rank.
    pub fn writers_share(&self, rank: u8) -> u64 {
        self.share(rank) - self.margin()
    }

    /// The reserve, if writers of this rank must leave it alone. Their second copies need not.
    fn reserve_against(&self, rank: u8) -> Option<Reserve> {
        self.reserve.filter(|reserve| rank < reserve.rank)
    }

    /// Whether the reserve leaves a writer less than its step has, or would soon.
    pub fn holds_back(&self, rank: u8, is_next: bool) -> bool {
        self.reserve_against(rank)
            .is_some_and(|it| !is_next || it.next_bytes < self.writers_share(rank))
    }

    /// How much more a writer may keep whose scan is among the [next](Reserve::next_bytes).
    pub fn bytes_for_next(&self, rank: u8) -> u64 {
        let reserve = self.reserve.map(|it| Reserve { limit_bytes: it.next_bytes, ..it });
        Self { reserve, ..*self }.bytes_for(Class::Home { rank })
    }

    /// How much more `class` may keep.
    pub fn bytes_for(&self, class: Class) -> u64 {
        let left = |limit: u64| limit.saturating_sub(self.kept_bytes);
        match class {
            Class::Home { rank } => left(self.writers_share(rank))
                .min(self.reserve_against(rank).map_or(u64::MAX, |it| left(it.limit_bytes))),
            Class::Second { rank } => left(self.share(rank)),
            Class::Overdue { rank } => left(self.share(rank)).max(self.bytes_for(Class::Repair)),
            Class::Repair => {
                let reserve = self.repair_reserve();
                left(self.share(0).midpoint(self.share(self.ranks.last_writer)) + reserve)
                    .max(reserve.min(left(self.capacity())))
            }
            Class::Cache => u64::MAX,
        }
    }

    /// Whether a repair of `bytes` would leave this node's own writers little room.
    pub fn is_crowded_by(&self, bytes: u64) -> bool {
        self.is_crowded_for(0, bytes)
    }

    /// The same for writers of this rank. A later step has room enough in what earlier ones cannot take.
    pub fn is_crowded_for(&self, rank: u8, bytes: u64) -> bool {
        let most_bytes =
            rank.checked_sub(1).map_or(self.crowded_bytes(), |it| self.writers_share(it));
        self.kept_bytes.saturating_add(bytes) > most_bytes
    }

    /// From here on, others' copies are better kept elsewhere.
    pub fn crowded(&self) -> Used {
        self.fraction(self.crowded_bytes())
    }

    fn crowded_bytes(&self) -> u64 {
        self.writers_share(0) / 4 * 3
    }

    /// How much of memory can be had for caches, by spilling if need be.
    pub fn cache_bytes(&self) -> u64 {
        self.capacity().saturating_sub(self.kept_bytes).min(self.memory_bytes)
    }

    /// How much of memory caches can have now, however slow the disk turns out to be.
    pub fn ready_cache_bytes(&self) -> u64 {
        self.memory_bytes.saturating_add(self.spilled_bytes).saturating_sub(self.kept_bytes)
    }

    pub fn used(&self) -> Used {
        self.fraction(self.kept_bytes)
    }

    /// From here on, a node is a poor place for a new second copy of this rank.
    pub fn nearly_full(&self, rank: u8) -> Used {
        self.fraction(self.share(rank & !OVERDUE) / 16 * 15)
    }

    fn fraction(&self, bytes: u64) -> Used {
        Used((bytes / (self.capacity() / 255).max(1)).min(255) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_ready_for_caches_only_once_it_has_been_spilled() {
        let full = Room { memory_bytes: 28, spill_bytes: 1000, kept_bytes: 28, ..Room::default() };
        assert_eq!((full.cache_bytes(), full.ready_cache_bytes()), (28, 0));
        assert_eq!(Room { spilled_bytes: 10, ..full }.ready_cache_bytes(), 10);
    }
}
