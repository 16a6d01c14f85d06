//! The core's edge: what its shell tells it, and what it asks its shell to do.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Answer, Bookmarks, DirId, Failure, GenId, GroupId, Host, Incarnation, Message, Name, NodeId,
    Progress, RequestId, Sum,
};

/// What a server is started with.
#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    pub host: Host,
    /// The nodes in the cluster's folder, this one included. The first five found the cluster.
    pub nodes: Vec<NodeId>,
    /// The pipeline file as TOML. Used only when the cluster is founded.
    pub rules: Arc<str>,
    /// Hosts may have different ones. The founders take those for which this is greatest.
    pub rules_date: u64,
    /// How many shards to found the cluster with. See [`Config::default_shards`].
    pub shards: u16,
    /// How long a node may be silent before it is retired.
    pub timeout: Duration,
    /// The most memory that the records of files may take here. Beyond it, new names are refused.
    pub catalog_bytes: usize,
    /// Random, and different for each start.
    pub seed: u64,
    /// Whether a group's state is checked as it changes, with a panic if it is unsound. It is for tests:
    /// it takes time, and a damaged entry would stop every voter. See journal/invariants.md.
    pub checks_invariants: bool,
}

impl Config {
    pub fn default_shards(nodes: usize) -> u16 {
        (nodes / 16).clamp(4, 64) as u16
    }
}

/// What a server found on its disk.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Each group's surviving records, oldest first.
    pub logs: Vec<(GroupId, Vec<Vec<u8>>)>,
    /// The whole copies in the spill folder.
    pub copies: Vec<(GenId, Sum)>,
    /// The last that were stored, which is not on that disk.
    pub bookmarks: Bookmarks,
    /// The last [`Effect::Level`] that was stored.
    pub level: crate::Level,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never goes back, and goes on while the process or its host is suspended.
    pub steady: Duration,
    /// Since the Unix epoch. Only ever shown to people.
    pub wall_ns: i64,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// Messages may be lost, repeated or reordered, but not damaged.
    Message { from: NodeId, message: Message },
    /// The connection with this node broke, so messages may have been lost.
    LinkBroke(NodeId),
    /// The node's host refused a connection that was first tried at `dialled`, on the steady
    /// clock: no server was listening.
    Refused { node: NodeId, dialled: Duration },
    /// Every [`Effect::Persist`] up to this one is durable.
    Persisted { batch: u64 },
    /// All files growing here. Send it every [`PROGRESS_EVERY`](crate::PROGRESS_EVERY) while any is.
    Growing(Vec<(GenId, Progress)>),
    /// This node keeps a copy, as a home, as a second or by repair, until it is told to discard it.
    /// Send it once the create is logged, and again with the sum once the copy is whole.
    Holding { generation: GenId, sum: Option<Sum> },
    /// This node has lost or given up a copy without being told to.
    Dropped(GenId),
    /// An [`Effect::Fetch`] could not be done.
    FetchFailed(GenId),
    /// These copies keep this node's writers from writing, and are better kept elsewhere. Send it every
    /// second or so while that lasts, and then once with none. The number is the [rank](FetchJob::for_rank) of those writers.
    Crowding(Vec<GenId>, u8),
    /// For the root's leader, about attempts of this step. It may be lost.
    Efforts(std::sync::Arc<str>, Vec<crate::Effort>),
    /// The answer to an [`Effect::Outlast`].
    Outlasted { generation: GenId, is_safe: bool },
    /// The answer to the [`Effect::Protect`] with this number.
    Protected(u64),
    /// As `Holding` with no sum, for a part of a generation that no push has brought.
    HoldingRemains(GenId),
    /// A task here waits for this generation's commit. Its home may get an [`Effect::Wanted`].
    Want(GenId),
    /// The operator lets groups that have lost their majority go on from whatever is left. It holds
    /// for a few seconds.
    AcceptLoss,
    /// The operator says that this node is gone for good, with all that only it had.
    GiveUp(NodeId),
    /// Another node's greeting says that the cluster has reached this level.
    Level(crate::Level),
}

#[derive(Clone, Debug)]
pub enum Effect {
    /// A message to this node itself is never emitted.
    Send {
        to: NodeId,
        message: Message,
    },
    /// Write these in order, make them durable, then send [`Input::Persisted`]. A crash may keep
    /// any prefix of what was not yet durable.
    Persist {
        batch: u64,
        writes: Vec<LogWrite>,
    },
    /// The cluster has reached this level. Send no more to a node that does not speak it, and store it
    /// before any later write. If this node does not speak it, store nothing, and stop.
    Level(crate::Level),
    /// Store these apart from the log, in place of the last. Nothing waits for that.
    Bookmarks(Bookmarks),
    Answer {
        request: RequestId,
        answer: Answer,
    },
    /// A view changed under this name.
    NameChanged {
        dir: DirId,
        name: Name,
    },
    /// A view's names or its `DirInfo` changed. With `wholly`, it was loaded, replaced or became
    /// usable again, and any name may have changed.
    DirChanged {
        dir: DirId,
        wholly: bool,
    },
    /// The roster changed, or this node started or stopped serving.
    RosterChanged,
    /// This node's incarnation is over and it is joining again. Its growing files have failed and
    /// its tasks are lost.
    Retired,
    /// What became of a tracked generation. This is the only source of an end-of-file.
    Settled {
        generation: GenId,
        fate: Fate,
    },
    /// Drop the copy once no handle has it open.
    Discard(GenId),
    /// This node's copy is not needed. Make sure that the listed ones are as safe, and then send
    /// [`Input::Outlasted`].
    Outlast(GenId),
    /// Each output is about to free these inputs, of which its task knew nothing. Put it on a disk if one of them is on
    /// one, and then send [`Input::Protected`] with the number.
    Protect(u64, Vec<(GenId, Vec<GenId>)>),
    /// Fetch a whole copy to keep, then send [`Input::Holding`] or [`Input::FetchFailed`].
    Fetch(FetchJob),
    /// Fetch the most that any holder has, then send [`Input::HoldingRemains`], even if that is
    /// nothing, or [`Input::FetchFailed`].
    FetchRemains(RemainsJob),
    /// This node is about to be listed for a failed generation, and may have more of it than the others.
    SpreadRemains(GenId),
    /// A task somewhere waits for the commit of a generation whose home is this node.
    Wanted(GenId),
    /// Run [`finish_move`](crate::finish_move), unless that is under way: its renamer is slow or dead.
    FinishMove {
        dir: DirId,
        name: Name,
    },
    /// This node is the saver, and some shard has [`Debts`](crate::Debts). It is told so again and again.
    Save,
    /// Run `mend_trails` for this shard, unless that is under way.
    MendTrails(crate::ShardId),
}

/// A committed generation that is short of a copy, and its holders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchJob {
    pub generation: GenId,
    pub sum: Sum,
    pub from: Vec<Incarnation>,
    /// Other nodes seem no emptier, so one that is filling up is not to refuse it.
    pub insists: bool,
    #[serde(default)]
    pub copies: crate::Copies,
    /// The place in the pipeline of the writers for whom it makes room. The later, the fuller a node may be that takes it.
    pub for_rank: u8,
}

/// A failed generation whose remains are short of a holder. The fields are as in [`FetchJob`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemainsJob {
    pub generation: GenId,
    pub from: Vec<Incarnation>,
    pub insists: bool,
}

/// A change to the stored records of one group. The records are opaque.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogWrite {
    Append(GroupId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// This record replaces all earlier ones, atomically.
    Replace(GroupId, #[serde(with = "serde_bytes")] Vec<u8>),
    Erase(GroupId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed {
        sum: Sum,
        holders: Vec<Incarnation>,
    },
    Failed(Arc<Failure>),
    /// Deleted, and this node cannot tell whether it had been committed.
    Gone,
}
