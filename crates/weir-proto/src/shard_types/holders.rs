//! The types of a shard's `holders`, as requests name them.

use crate::ShardId;

impl ShardId {
    /// Where a generation may be as well, in a rename that a re-formed shard has forgotten.
    pub const ANY: Self = Self(u16::MAX);
}
