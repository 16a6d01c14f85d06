//! The types of a shard's `trips`, as requests name them.

use crate::GenId;
use crate::ShardId;
use serde::Deserialize;
use serde::Serialize;

/// An entry's last rename out of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trip {
    /// As it arrived.
    pub inode: u64,
    pub generations: Vec<GenId>,
    pub to: ShardId,
    /// That shard's version then.
    pub arrived_at: u64,
    /// Each rename raises it, but for a folder's, which raises the version.
    pub ctime_ns: i64,
}

/// What one shard knows of a [`Trip`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub is_listed: bool,
    /// A number that changes whenever it leaves this shard.
    pub left_at: Option<u64>,
    /// Whether this is its target, and has lost its arrival.
    pub is_forgotten: bool,
}
