//! One replica in one Raft group. Only this module knows the Raft library.

mod log;
mod probes;
mod stored;

use std::collections::VecDeque;

use raft::eraftpb::{self as pb, MessageType};
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole, Storage};

use self::log::Log;
use crate::GroupId;
use weir_proto::encoding::{load, store};
use weir_proto::message::raft::{RaftMessage, Snapshot};
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::{ReplicaChange, ReplicaId, conf_change, sorted};

const HEARTBEAT_TICKS: usize = 2;
const ELECTION_TICKS: std::ops::Range<usize> = 10..18;
/// Entries are copied to be applied, and what they tell a leader is several times as large.
const APPLIED_AT_ONCE_BYTES: usize = 256 << 10;

/// The state that a group's log builds.
pub(crate) trait Replicated {
    /// Fails, and changes nothing, if the entry cannot be read.
    fn apply(&mut self, entry: &[u8]) -> Result<(), String>;
    /// An entry has changed who votes.
    fn note_new_voters(&mut self) {}
    /// No leader will publish what the entries so far have changed.
    fn drop_changes(&mut self) {}
    fn snapshot(&self) -> Vec<u8>;
    fn restore(&mut self, snapshot: &[u8]) -> Result<(), String>;
}

/// Messages that promise what is in a batch of writes, and wait for it.
struct Unsynced {
    batch: u64,
    ready: u64,
    messages: Vec<pb::Message>,
}

fn asks_for_vote(message: &pb::Message) -> bool {
    matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
}

pub(crate) struct Replica {
    group: GroupId,
    raft: RawNode<Log>,
    unsynced: VecDeque<Unsynced>,
    election_ticks: usize,
    /// The size of the stored base, if there is one yet, and of the records after it.
    base_bytes: Option<usize>,
    appended_bytes: usize,
    /// Messages to send.
    outgoing: Vec<RaftMessage>,
    probes: probes::Probes,
    /// The entry that it proposed, as leader, after the last change of replicas.
    /// `None` while that is still to be done.
    replicas_told_at: Option<u64>,
    /// Reads that a quorum has confirmed: their tag, and the index that must be applied first.
    pub confirmed_reads: Vec<(u64, u64)>,
    /// It gives no vote, to itself or another, for a log whose last term and index are below this.
    pub floor: (u64, u64),
}

impl Replica {
    /// A first replica of a new group. With no voters, a later replica, which waits for a snapshot.
    pub fn new(
        group: GroupId,
        replica_id: ReplicaId,
        voters: &[ReplicaId],
        state: &impl Replicated,
        out: &mut Outbox,
    ) -> Self {
        let first = if voters.is_empty() { (0, 0) } else { (1, 1) };
        Self::at(group, replica_id, voters, first, state, out)
    }

    /// A replica whose log starts with `state`, at this term and index.
    pub fn at(
        group: GroupId,
        replica_id: ReplicaId,
        voters: &[ReplicaId],
        (term, index): (u64, u64),
        state: &impl Replicated,
        out: &mut Outbox,
    ) -> Self {
        let (mut log, voters) = (Log::default(), voters.iter().map(|id| id.0).collect());
        log.reset(&Snapshot { index, term, voters, ..Snapshot::default() });
        let mut replica = Self::start(group, replica_id, log).expect("a new log is valid");
        replica.checkpoint(state, out);
        replica
    }

    fn start(group: GroupId, replica_id: ReplicaId, log: Log) -> Result<Self, String> {
        let config = raft::Config {
            id: replica_id.0,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            applied: log.first_index().map_err(|error| error.to_string())? - 1,
            max_size_per_msg: 1 << 20,
            max_committed_size_per_ready: APPLIED_AT_ONCE_BYTES as u64,
            max_uncommitted_size: 64 << 20,
            check_quorum: true,
            pre_vote: true,
            // Followers serve nobody, so they can learn of a commit with the next message.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Self {
            group,
            raft: RawNode::new(&config, log, &logger).map_err(|error| error.to_string())?,
            unsynced: VecDeque::new(),
            election_ticks: ELECTION_TICKS.start,
            base_bytes: None,
            appended_bytes: 0,
            outgoing: Vec::new(),
            probes: Default::default(),
            replicas_told_at: Some(0),
            confirmed_reads: Vec::new(),
            floor: (0, 0),
        })
    }

    pub fn replica_id(&self) -> ReplicaId {
        ReplicaId(self.raft.raft.id)
    }

    pub fn term(&self) -> u64 {
        self.raft.raft.term
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft.raft_log.applied
    }

    /// The term and index of its last entry.
    pub fn last(&self) -> (u64, u64) {
        (self.raft.raft.raft_log.last_term(), self.raft.raft.raft_log.last_index())
    }

    /// The term and index of the last entry that it has applied.
    pub fn last_applied(&self) -> (u64, u64) {
        (self.raft.raft.raft_log.term(self.applied()).unwrap_or(0), self.applied())
    }

    /// Whether the others have committed an entry that its own disk has not taken.
    pub fn is_outrun(&self) -> bool {
        self.raft.raft.raft_log.committed > self.raft.raft.raft_log.persisted
    }

    /// How many entries are in the log and not applied yet.
    pub fn unapplied(&self) -> u64 {
        self.raft.raft.raft_log.last_index().saturating_sub(self.applied())
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        Some(ReplicaId(self.raft.raft.leader_id)).filter(|id| id.0 != INVALID_ID)
    }

    /// Whether it leads, and has applied all that earlier leaders committed.
    pub fn leads(&self) -> bool {
        self.raft.raft.state == StateRole::Leader && self.raft.raft.apply_to_current_term()
    }

    pub fn voters(&self) -> Vec<ReplicaId> {
        sorted(&self.raft.store().replicas.voters)
    }

    pub fn learners(&self) -> Vec<ReplicaId> {
        sorted(&self.raft.store().replicas.learners)
    }

    /// On a leader: whether `replica_id` has the log up to `index`.
    pub fn has_reached(&self, replica_id: ReplicaId, index: u64) -> bool {
        self.raft.raft.prs().get(replica_id.0).is_some_and(|progress| progress.matched >= index)
    }

    /// Whether it leads, and a majority has stored that the last change of replicas is committed.
    /// A follower stores what is committed only along with a later entry.
    pub fn has_told_of_replicas(&self) -> bool {
        self.leads() && self.replicas_told_at.is_some_and(|index| self.applied() >= index)
    }

    /// It then drops whatever is proposed.
    pub fn is_handing_over(&self) -> bool {
        self.raft.raft.lead_transferee.is_some()
    }

    pub fn is_changing_replicas(&self) -> bool {
        self.raft.raft.has_pending_conf()
    }

    pub fn has_just_heard_leader(&self) -> bool {
        self.leader().is_some_and(|leader| leader != self.replica_id())
            && self.raft.raft.election_elapsed <= HEARTBEAT_TICKS
    }

    pub fn tick(&mut self, out: &mut Outbox) {
        // The library would draw its own timeout, which a seed could not replay.
        if self.raft.raft.election_elapsed == 0 {
            self.election_ticks = out.rng.usize(ELECTION_TICKS);
        }
        self.raft.raft.set_randomized_election_timeout(self.election_ticks);
        self.raft.tick();
        self.withdraw_if_behind();
        self.probes.tick();
        if self.replicas_told_at.is_none() {
            self.tell_of_replicas();
        }
    }

    /// Takes back a campaign that the library has begun for a log below the floor.
    fn withdraw_if_behind(&mut self) {
        let is_running =
            matches!(self.raft.raft.state, StateRole::PreCandidate | StateRole::Candidate);
        if is_running && self.last() < self.floor {
            self.raft.raft.msgs.retain(|message| !asks_for_vote(message));
            self.forget_leader();
        }
    }

    /// The library drops proposals during a hand-over, which may then come to nothing.
    fn tell_of_replicas(&mut self) {
        self.replicas_told_at = match self.raft.raft.state {
            StateRole::Leader => self.propose(Vec::new()).then(|| self.last().1),
            _ => Some(0),
        };
    }

    /// A leader's heartbeats, or a follower's answer to one. They promise nothing, so they may be
    /// sent at any later time.
    pub fn heartbeats(&self) -> Vec<RaftMessage> {
        let (msg_type, replicas) = match self.leader() {
            Some(leader) if leader == self.replica_id() => {
                (MessageType::MsgHeartbeat, self.voters())
            }
            leader => (MessageType::MsgHeartbeatResponse, Vec::from_iter(leader)),
        };
        let (from, term) = (self.replica_id().0, self.term());
        let others = replicas.into_iter().map(|id| id.0).filter(|&to| to != from);
        let message = |to| pb::Message { msg_type, to, from, term, ..pb::Message::default() };
        others.map(message).filter_map(RaftMessage::pack).collect()
    }

    /// Goes on to `term`, unless it is further or knows a leader.
    pub fn leap_to(&mut self, term: u64) {
        if self.leader().is_none() && self.term() < term {
            self.raft.raft.become_follower(term, INVALID_ID);
        }
    }

    /// Whether a leader has an entry of a later term in the place of one that is committed here. The cluster
    /// has then been restored from a backup, and this log is of the time that was undone.
    fn is_undone(&self, message: &pb::Message) -> bool {
        let log = &self.raft.raft.raft_log;
        let Ok(last_term @ 1..) = log.term(log.committed) else { return false };
        let snapshot = message.get_snapshot().get_metadata();
        let theirs = message.entries.iter().map(|entry| (entry.index, entry.term));
        let mut theirs =
            theirs.chain([(message.index, message.log_term), (snapshot.index, snapshot.term)]);
        matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
            && message.term >= self.term()
            && theirs.any(|(index, term)| index <= log.committed && term > last_term)
    }

    /// False if the message proves that this replica has forgotten entries that it acknowledged, or has some that
    /// were undone.
    #[must_use]
    pub fn step(&mut self, message: RaftMessage) -> bool {
        let Some(message) = message.unpack() else { return true };
        let is_current_heartbeat =
            message.msg_type == MessageType::MsgHeartbeat && message.term >= self.term();
        if is_current_heartbeat && message.commit > self.raft.raft.raft_log.last_index() {
            return false;
        }
        if self.is_undone(&message) {
            return false;
        }
        let is_past_end = message.index > self.raft.raft.raft_log.last_index();
        let is_nonsense = match message.msg_type {
            MessageType::MsgAppend => is_past_end && message.log_term == 0,
            MessageType::MsgAppendResponse => is_past_end && message.term == self.term(),
            _ => false,
        };
        let is_unfit = asks_for_vote(&message) && (message.log_term, message.index) < self.floor;
        if !is_nonsense && !is_unfit && message.from != INVALID_ID {
            self.withdraw_if_behind();
            self.probes.step(&mut self.raft, message);
        }
        true
    }

    /// Stops waiting for a leader that is known to be dead, so that this replica will vote at once.
    pub fn forget_leader(&mut self) {
        self.raft.raft.become_follower(self.term(), INVALID_ID);
    }

    pub fn campaign(&mut self) {
        if self.raft.raft.promotable() && self.leader().is_none() && self.last() >= self.floor {
            self.raft.campaign().ok();
        }
    }

    /// Does nothing while a hand-over is under way, or two heirs would campaign.
    pub fn hand_over(&mut self, to: ReplicaId) {
        if !self.is_handing_over() {
            self.raft.transfer_leader(to.0);
        }
    }

    pub fn link_broke(&mut self, replica_id: ReplicaId) {
        self.raft.report_unreachable(replica_id.0);
    }

    /// False if it was dropped.
    pub fn propose(&mut self, entry: Vec<u8>) -> bool {
        self.raft.propose(Vec::new(), entry).is_ok()
    }

    pub fn change_replicas(&mut self, change: ReplicaChange) {
        // The caller looks at the replicas again on its next tick.
        self.raft.propose_conf_change(store(&change), conf_change(change)).ok();
    }

    /// Asks a quorum whether this replica still leads. `tag` comes back in `confirmed_reads`.
    pub fn confirm_read(&mut self, tag: u64) {
        self.raft.read_index(tag.to_le_bytes().to_vec());
    }

    pub fn persisted(&mut self, batch: u64) {
        while let Some(synced) = self.unsynced.pop_front_if(|unsynced| unsynced.batch <= batch) {
            self.raft.on_persist_ready(synced.ready);
            self.send(synced.messages);
        }
    }

    /// Stores, sends and applies whatever is ready. After an error it must not be used again.
    pub fn advance(&mut self, state: &mut impl Replicated, out: &mut Outbox) -> Result<(), String> {
        if self.raft.store().wants_snapshot.take() {
            self.raft.store().snapshot.replace(Some(self.snapshot(state)));
            self.raft.ping();
        }
        while self.past_own_disk(out, |raft| raft.has_ready()) {
            let mut ready = self.past_own_disk(out, RawNode::ready);
            let mut prompt = ready.take_messages();
            let batch = self.store(&mut ready, state, out)?;
            for read in ready.take_read_states() {
                let tag = read.request_ctx.try_into().map_or(0, u64::from_le_bytes);
                self.confirmed_reads.push((tag, read.index));
            }
            // A heartbeat's answer promises nothing, and must not wait for a slow disk.
            let (heartbeats, messages) = (ready.take_persisted_messages().into_iter())
                .partition(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
            prompt.extend::<Vec<_>>(heartbeats);
            let earlier = self.unsynced.back().map_or(0, |unsynced| unsynced.batch);
            let batch = batch.unwrap_or(earlier);
            assert!(batch >= earlier, "a promise would leave ahead of an earlier write");
            self.unsynced.push_back(Unsynced { batch, ready: ready.number(), messages });
            let committed = ready.take_committed_entries();
            self.raft.advance_append_async(ready);
            // Sending a snapshot steps the library, which it forbids until it has its `Ready` back.
            self.send(prompt);
            self.persisted(0);
            for entry in &committed {
                self.apply(entry, state)
                    .map_err(|cause| format!("it cannot read entry {}: {cause}", entry.index))?;
            }
            if let Some(last) = committed.last() {
                self.as_if_stored(last.index, |raft| raft.advance_apply_to(last.index));
            }
            let bytes = committed.iter().map(|entry| entry.data.len()).sum::<usize>();
            if bytes > APPLIED_AT_ONCE_BYTES / 2 && !self.leads() {
                state.drop_changes();
            }
        }
        let applied = self.applied();
        self.raft.mut_store().trim(applied);
        self.checkpoint_if_due(state, out);
        Ok(())
    }

    /// A leader applies what a majority has stored, even if it is not among them, unless too much waits
    /// in memory for its disk.
    fn past_own_disk<R>(&mut self, out: &Outbox, call: impl FnOnce(&mut RawNode<Log>) -> R) -> R {
        let may =
            self.raft.raft.state == StateRole::Leader && self.is_outrun() && !out.is_disk_behind();
        self.as_if_stored(if may { self.raft.raft.raft_log.committed } else { 0 }, call)
    }

    /// The library applies nothing past `persisted`, and these calls use that for nothing else. What this
    /// replica adds to a quorum is its `matched`, which only a finished write moves.
    fn as_if_stored<R>(&mut self, index: u64, call: impl FnOnce(&mut RawNode<Log>) -> R) -> R {
        let stored = self.raft.raft.raft_log.persisted;
        self.raft.raft.raft_log.persisted = stored.max(index);
        let result = call(&mut self.raft);
        self.raft.raft.raft_log.persisted = stored;
        result
    }

    /// Whether it has applied an entry that its own disk has not taken.
    pub fn is_ahead_of_disk(&self) -> bool {
        self.applied() > self.raft.raft.raft_log.persisted
    }

    /// The messages to send now.
    pub fn take_outgoing(&mut self) -> Vec<RaftMessage> {
        std::mem::take(&mut self.outgoing)
    }

    fn apply(&mut self, entry: &pb::Entry, state: &mut impl Replicated) -> Result<(), String> {
        if entry.entry_type != pb::EntryType::EntryNormal {
            let change = load(&entry.context)?;
            let replicas = self
                .raft
                .apply_conf_change(&conf_change(change))
                .map_err(|error| error.to_string())?;
            if sorted(&replicas.voters) != self.voters() {
                state.note_new_voters();
            }
            self.raft.mut_store().replicas = replicas;
            // A replica can be elected before it learns of its removal. The library then panics.
            if !self.raft.raft.promotable() && self.raft.raft.state != StateRole::Follower {
                self.forget_leader();
            }
            self.replicas_told_at = None;
            self.tell_of_replicas();
        } else if !entry.data.is_empty() {
            state.apply(&entry.data)?;
        }
        Ok(())
    }

    fn send(&mut self, messages: Vec<pb::Message>) {
        for message in messages {
            if message.msg_type == MessageType::MsgSnapshot {
                // If it is lost, the follower rejects the next append and is sent another.
                self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
            }
            self.outgoing.extend(RaftMessage::pack(message));
        }
    }
}
