//! The types of a shard's `overflow`, as requests name them.

use crate::GenId;
use crate::Generation;
use crate::Incarnation;
use crate::NodeId;
use crate::ShardId;
use crate::Stowed;
use crate::Sum;
use serde::Deserialize;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OverflowOp {
    /// The sender finds the folder with this number at the overflow's path.
    Sees(u32),
    /// `copy` is synced there, and its bytes have this sum. The holders of a failed generation are
    /// released only if they are all `matched`: known to have nothing better.
    Stow { generation: GenId, copy: Stowed, sum: Option<Sum>, matched: Vec<Incarnation> },
    /// The sender has checked a committed generation's file, and `copy` says what it found. This and the
    /// next need level 12.
    Checked { generation: GenId, copy: Stowed },
    /// The sender has found the cluster's folder at the path with this digest.
    SeenAt(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OverflowQuery {
    /// The nodes that see the folder with this number.
    Seers(u32),
    /// The next few generations that still have holders, and have failed, or were left out, or were read with no result.
    Due { after: Option<GenId> },
    /// What is to become of each of these files.
    Judge(Vec<(GenId, Stowed)>),
    /// The next few files that should be there.
    Listed { after: Option<GenId> },
    /// Whether any node has logged this [`OverflowOp::SeenAt`].
    WasSeenAt(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OverflowAnswer {
    Seers(Vec<NodeId>),
    Due(Vec<Generation>),
    Findings(Vec<Finding>),
    Listed { files: Vec<(GenId, Stowed)>, next: Option<GenId> },
    WasSeen(bool),
}

/// What a shard says of a file in the overflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// It is listed, or the shard cannot tell yet.
    Wanted,
    /// Its generation is gone or freed, or has a copy there that is as good.
    Unwanted,
    /// It has not been listed yet, or a shard that went back has forgotten it. It may be the only
    /// copy, so once it is whole it is to be checked and listed.
    Orphaned,
    Elsewhere(ShardId),
}
