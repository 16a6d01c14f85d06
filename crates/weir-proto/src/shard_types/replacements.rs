//! The types of a shard's `replacements`, as requests name them.

use crate::DirId;
use crate::Incarnation;
use crate::Name;
use serde::Deserialize;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// The empty directory.
    pub dir: DirId,
    /// The inode of the lock that keeps its name as it is.
    pub pin: u64,
    pub by: Incarnation,
    pub from: (DirId, Name),
    pub to: (DirId, Name),
}
