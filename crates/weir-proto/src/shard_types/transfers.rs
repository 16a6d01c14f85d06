//! The types of a shard's `transfers`, as requests name them.

use crate::Entry;
use crate::Incarnation;
use crate::ShardId;
use crate::ShardOp;
use serde::Deserialize;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: ShardId,
    pub to: ShardId,
    /// The source's version when it began.
    pub id: u64,
    /// All the source's transfers before this one were over by then.
    pub oldest_open: u64,
    pub sender: Incarnation,
    /// A rename, or a create that takes a file from its name.
    pub op: ShardOp,
    pub entry: Entry,
}
