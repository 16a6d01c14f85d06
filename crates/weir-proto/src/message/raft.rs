//! Raft's messages and entries in weir's own encoding, so that the library's protobuf parser never
//! sees bytes from a peer or a disk.

use std::collections::BTreeSet;

use ::raft::eraftpb::{self as pb, MessageType};
use serde::{Deserialize, Serialize};

use crate::replica_id::ReplicaId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    kind: u8,
    pub to: ReplicaId,
    pub from: ReplicaId,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    #[serde(with = "serde_bytes")]
    context: Vec<u8>,
    entries: Vec<LogEntry>,
    snapshot: Option<Snapshot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: u64,
    pub index: u64,
    changes_replicas: bool,
    #[serde(with = "serde_bytes")]
    payload: Vec<u8>,
}

/// A group's state after the entry at `index`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub index: u64,
    pub term: u64,
    pub voters: Vec<u64>,
    pub learners: Vec<u64>,
    #[serde(with = "serde_bytes")]
    pub state: Vec<u8>,
}

/// Terms and indexes stay below this, so that no sum of them overflows.
pub const MAX_NUMBER: u64 = 1 << 60;

/// The kinds that travel between nodes. The first three come only from a leader.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgHeartbeat,
    MessageType::MsgSnapshot,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    /// Whether it is a heartbeat or the answer to one, which ask nothing of a disk.
    pub fn is_heartbeat(&self) -> bool {
        let kind = KINDS.get(usize::from(self.kind));
        matches!(kind, Some(MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse))
    }

    pub fn is_from_leader(&self) -> bool {
        self.kind < 3
    }

    pub fn pack(mut message: pb::Message) -> Option<Self> {
        Some(Self {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            to: ReplicaId(message.to),
            from: ReplicaId(message.from),
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context.to_vec(),
            entries: message.entries.iter().map(LogEntry::from).collect(),
            snapshot: message.snapshot.take().map(Snapshot::from),
        })
    }

    /// Whether a correct peer could have sent it. The library panics on much that none would.
    fn is_sane(&self) -> bool {
        let numbers = [self.term, self.index, self.commit, self.reject_hint];
        let follows_on = |(entry, step): (&LogEntry, u64)| {
            entry.index == self.index + step && (1..=self.term).contains(&entry.term)
        };
        let fits =
            |snapshot: &Snapshot| snapshot.is_sane() && (1..=self.term).contains(&snapshot.term);
        numbers.iter().all(|&number| number < MAX_NUMBER)
            && self.term >= self.log_term.max(self.commit_term).max(1)
            && self.from != self.to
            && self.entries.iter().zip(1..).all(follows_on)
            && self.snapshot.as_ref().is_none_or(fits)
    }

    /// `None` for a message that no correct peer sends.
    pub fn unpack(self) -> Option<pb::Message> {
        let msg_type = *KINDS.get(usize::from(self.kind)).filter(|_| self.is_sane())?;
        let mut message = pb::Message { msg_type, ..pb::Message::default() };
        (message.to, message.from) = (self.to.0, self.from.0);
        (message.term, message.log_term, message.index) = (self.term, self.log_term, self.index);
        (message.commit, message.commit_term) = (self.commit, self.commit_term);
        (message.reject, message.reject_hint) = (self.reject, self.reject_hint);
        message.context = self.context.into();
        message.entries = self.entries.into_iter().map(pb::Entry::from).collect();
        message.snapshot = self.snapshot.map(pb::Snapshot::from).into();
        Some(message)
    }
}

// A change of replicas is proposed with weir's encoding of it as the entry's context.
impl From<&pb::Entry> for LogEntry {
    fn from(entry: &pb::Entry) -> Self {
        let changes_replicas = entry.entry_type != pb::EntryType::EntryNormal;
        let payload = if changes_replicas { &entry.context } else { &entry.data };
        Self { term: entry.term, index: entry.index, changes_replicas, payload: payload.to_vec() }
    }
}

impl From<LogEntry> for pb::Entry {
    fn from(stored: LogEntry) -> Self {
        let mut entry = Self { term: stored.term, index: stored.index, ..Self::default() };
        if stored.changes_replicas {
            entry.entry_type = pb::EntryType::EntryConfChange;
            entry.context = stored.payload.into();
        } else {
            entry.data = stored.payload.into();
        }
        entry
    }
}

impl Snapshot {
    pub fn is_sane(&self) -> bool {
        let replicas: BTreeSet<u64> = self.voters.iter().chain(&self.learners).copied().collect();
        self.index.max(self.term) < MAX_NUMBER
            && (self.index == 0) == (self.term == 0)
            && (self.index == 0) == self.voters.is_empty()
            && replicas.len() == self.voters.len() + self.learners.len()
            && !replicas.contains(&raft::INVALID_ID)
    }

    pub fn replicas(&self) -> pb::ConfState {
        (self.voters.clone(), self.learners.clone()).into()
    }
}

impl From<pb::Snapshot> for Snapshot {
    fn from(snapshot: pb::Snapshot) -> Self {
        let (metadata, replicas) =
            (snapshot.get_metadata(), snapshot.get_metadata().get_conf_state());
        Self {
            index: metadata.index,
            term: metadata.term,
            voters: replicas.voters.clone(),
            learners: replicas.learners.clone(),
            state: snapshot.data.to_vec(),
        }
    }
}

impl From<Snapshot> for pb::Snapshot {
    fn from(stored: Snapshot) -> Self {
        let mut snapshot = Self::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (stored.index, stored.term);
        metadata.set_conf_state(stored.replicas());
        snapshot.data = stored.state.into();
        snapshot
    }
}
