//! What cores say to each other.

pub mod batch;

pub mod raft;
mod update;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::raft::RaftMessage;
pub use self::update::Update;
use crate::bookmark::Bookmark;
use crate::replica_id::ReplicaId;
use crate::{
    Answer, DirId, Entry, FetchJob, GenId, GroupId, Incarnation, Name, NodeId, Progress, Request,
    RequestId, Rules, ShardId, Topic,
};

/// What one node's core says to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub Body, pub crate::Level);

impl Message {
    /// Whether it travels on the standbys' connections.
    pub fn is_for_standby(&self) -> bool {
        matches!(self.0, Body::Standby(_))
    }

    /// Whether its sender takes a link for cut, and is not only trying another way.
    pub fn is_detour(&self) -> bool {
        matches!(&self.0, Body::Bypass(Bypass::To(_, body)) if !matches!(**body, Body::Bypass(_)))
    }

    /// The level that its sender knew the cluster to have reached.
    pub fn level(&self) -> crate::Level {
        self.1
    }
}

/// A poll adds the level as the message leaves. The standby's have none, and so may use none.
impl From<Body> for Message {
    fn from(body: Body) -> Self {
        Self(body, crate::Level::NONE)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Genesis(Genesis),
    /// For whichever of the group's replicas the receiver holds.
    Voter(GroupId, ToVoter),
    /// Answered with `NotLeader` by anyone but the group's leader.
    Leader(GroupId, ToLeader),
    Leads {
        group: GroupId,
        term: u64,
    },
    NotLeader {
        group: GroupId,
        hint: Option<NodeId>,
    },
    Reply(Box<Reply>),
    Lease {
        incarnation: Incarnation,
        sent: Duration,
        verdict: LeaseVerdict,
    },
    View(Topic, ToView),
    Holder(ToHolder),
    Roll(GroupId, Roll),
    /// To a growing file's home: a task waits for its commit.
    Wanted(GenId),
    Bypass(Bypass),
    Standby(ToStandby),
    Gateway(Gateway),
    /// Between a replica that was found on a disk and the nodes that may hold the others.
    Position(GroupId, Box<Position>),
    Asks(Box<batch::Asks>),
    Replies(Vec<Reply>),
    /// Those of a [`ToLeader::Awaits`] that the leader is not working on.
    Lacks(GroupId, Vec<RequestId>),
}

/// Between a node and a shard's leader, by way of that node's gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Gateway {
    /// To be passed on to this node.
    To(NodeId, Box<Body>),
    /// Passed on for this node.
    From(NodeId, Box<Body>),
}

/// What one node's standby says to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToStandby {
    ForCore(Box<Body>),
    /// To the root's leader, for a lease.
    Renew(Heartbeat),
    /// From the root's leader: is this replica still in this term?
    Confirm {
        replica_id: ReplicaId,
        term: u64,
        nonce: u64,
    },
    Confirmed {
        replica_id: ReplicaId,
        nonce: u64,
    },
    /// From a voter's core, which compares this node with others.
    Echo {
        group: GroupId,
        nonce: u64,
    },
}

/// Finding a link that is cut, and going round it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bypass {
    Ping,
    Pong,
    /// To be passed on to this node.
    To(NodeId, Box<Body>),
    /// Passed on for this node.
    From(NodeId, Box<Body>),
}

/// Founding the root group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Genesis {
    /// With a digest of the sender's rules.
    Probe(u64),
    /// The sender, known by this nonce, has never seen the cluster.
    Blank {
        nonce: u64,
        rules_date: u64,
        /// Unless they are those of the probe.
        rules: Option<Arc<str>>,
    },
    Founded,
    /// The processes with these nonces take the root group's first replicas. They are given the newest rules,
    /// unless all have the same, and the date of those.
    Found(Vec<(NodeId, u64)>, Option<Arc<str>>, #[serde(default)] u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToVoter {
    Raft {
        speaker: Option<Incarnation>,
        /// The sender would make a poor leader.
        limps: bool,
        /// The sender's disk takes no writes, so it counts only for reads.
        is_stalled: bool,
        message: Box<RaftMessage>,
    },
    /// From a replica that has heard no leader for a while: has it been removed?
    #[serde(rename = "Seated")]
    AskIfRemoved {
        replica_id: ReplicaId,
        applied: u64,
        /// The term and index of its last entry.
        last: (u64, u64),
    },
    /// It has. If its log has moved on from `last`, it has been given the replica again since.
    #[serde(rename = "Unseated")]
    Removed { replica_id: ReplicaId, last: (u64, u64) },
    /// From any node: the leader is long in answering it.
    KeptWaiting,
    /// From a standby, for a [`ToStandby::Echo`].
    Echoed { nonce: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLeader {
    WhoLeads,
    Ask(Box<Ask>),
    Heartbeat(Heartbeat),
    /// Asks for a place in the topic's tree, above the parent that let the sender down.
    Watch {
        topic: Topic,
        have: Option<u64>,
        avoid: Option<NodeId>,
    },
    Unwatch(Topic),
    /// Answered with a [`Notice`], or as a watch if the directory has no rule.
    Listen(Listen),
    /// The sender has no use for the notices with this serial.
    Unlisten(DirId, u64),
    Sizes(Vec<(GenId, Progress)>),
    RepairFailed(GenId),
    /// The sender has no memory for more names. It says so again while that lasts.
    Full,
    /// Likewise, while it has little left.
    NearlyFull,
    /// The sender would be rid of its copies of these, for writers of this rank. It says so again while that lasts.
    Offer(Vec<GenId>, u8),
    /// How long some of the sender's attempts of this step have taken.
    Efforts(std::sync::Arc<str>, Vec<crate::Effort>),
    /// The sender has long had no answer to these. Sending them again would only add to an overload.
    Awaits(Vec<RequestId>),
}

/// Asks for notices of these names, in place of any others in the directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listen {
    pub dir: DirId,
    pub serial: u64,
    pub names: Vec<Name>,
    /// Something was lost, so it takes no short cut.
    pub is_repeat: bool,
}

/// What has happened to the names that a node listens for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// That of the request, and how many names it had.
    pub serial: u64,
    pub names: usize,
    /// How many of those it has spoken of before. It has the others whole.
    pub names_before: usize,
    /// The version that the changes apply to. Without one they are the whole part.
    pub from: Option<u64>,
    pub to: u64,
    pub changes: Vec<crate::change::Change>,
    /// Whether the directory has no names at all.
    pub is_empty: bool,
    /// The version of [`Topic::Members`] that is true of `to`, if anybody watches that.
    pub members_at: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub id: RequestId,
    pub sender: Option<Incarnation>,
    /// The sender's requests to this group below this one are all answered.
    pub oldest: RequestId,
    pub request: Request,
    /// By the clock of the node that asks, which dates its files too. 0 before log format 8.
    #[serde(default, deserialize_with = "crate::added")]
    pub at_ns: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub id: RequestId,
    pub answer: Answer,
    /// A view at this version shows what the answer speaks of.
    pub version: u64,
    /// The names that the request changed.
    pub names: Vec<(DirId, Name, Option<crate::Shared<Entry>>)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub incarnation: Incarnation,
    /// On the sender's clock. A lease counts from here.
    pub sent: Duration,
    /// How long since the sender had a reply. A node that can speak but not hear is silent too.
    pub deaf_for: Duration,
    /// The sender is without a lease, so its programs are waiting.
    pub urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseVerdict {
    Granted,
    /// The sender has been deaf too long for a full lease. Now that it has heard this, it is not.
    AskAgain,
    Retired,
    Removed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToView {
    /// The leader's answer to a watch.
    Parent(NodeId),
    Attach {
        have: Option<u64>,
    },
    Detach,
    /// The parent is there, and its next update may take this much longer than usual.
    Patience(Duration),
    /// `age` is how long ago the sender last knew its own view to be current.
    Update {
        update: Arc<Update>,
        age: Duration,
        /// How many nodes it has passed through.
        hops: u8,
    },
    Notice(Box<Notice>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToHolder {
    /// These generations are gone for good.
    Release(Vec<GenId>),
    Repair(FetchJob),
    /// These have turned out to be in another shard.
    Moved(Vec<GenId>),
    /// As a repair, for a copy that is to replace this holder's.
    TakeOver(FetchJob, Incarnation),
    RepairRemains(crate::RemainsJob),
    /// The overflow has as much of a failed generation as this incarnation had. A later one may have more.
    ReleaseRemains(Incarnation, GenId),
}

/// Finding out whether a group has lost its majority for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Roll {
    /// Rules and nodes are wanted only if they are newer than these.
    Call { nonce: u64, rules_version: u64, last_node: NodeId },
    /// Without a report, the sender's part in the group has changed too lately.
    Answer { nonce: u64, report: Option<Box<Report>> },
    /// The receiver seems to be the one to re-form the group, and should ask every node.
    Urge,
    /// The group lists no holders any more, so copies must be claimed again.
    Reformed,
}

impl Body {
    pub fn to_shard(shard: ShardId, message: ToLeader) -> Self {
        Self::Leader(GroupId::Shard(shard), message)
    }
}

/// What one node knows of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub survivor: Option<Survivor>,
    /// The highest term and version of the group's that this node has met.
    pub term: u64,
    pub version: u64,
    /// For the root group: the latest rules, if they are newer than the caller's.
    pub rules: Option<Rules>,
    /// Nodes that were added too lately for the caller to know.
    pub added: Vec<NodeId>,
    pub bookmark: Option<Bookmark>,
    pub has_copies: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survivor {
    pub replica_id: ReplicaId,
    /// The term and index of its last entry.
    pub last: (u64, u64),
    pub voters: Vec<ReplicaId>,
    /// Which founding of the group its log is of. 0 until the log says.
    pub lineage: u64,
    /// Its node has taken part in a later founding.
    pub is_foreign: bool,
    /// It votes for no log whose last entry is before this.
    pub floor: (u64, u64),
}

impl Survivor {
    /// Whether its log may count beside `other`.
    pub fn is_kin_of(&self, other: &Self) -> bool {
        !self.is_foreign
            && (self.lineage == other.lineage || self.lineage == 0 || other.lineage == 0)
    }
}

/// How far a node has come in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub survivor: Option<Survivor>,
    /// If not, it no longer leads if it did.
    pub is_awake: bool,
    pub bookmark: Option<Bookmark>,
    /// From a node with no replica: those that its roster lists.
    pub hints: Vec<NodeId>,
    pub wants_answer: bool,
    /// Its disk takes no writes, so it elects nobody. It is told from [`Level::SETTLED`](crate::Level::SETTLED) on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stalled: bool,
}
