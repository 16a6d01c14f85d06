//! The tail of a Raft log in memory, and the records that put it on disk.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use raft::eraftpb as pb;
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use weir_proto::message::raft::{LogEntry, MAX_NUMBER, Snapshot};
use weir_proto::replica_id::ReplicaId;

/// Applied entries are kept up to this much, for followers that lag a little.
const KEPT_BYTES: usize = 1 << 20;

/// What an entry costs beside its payload.
const ENTRY_BYTES: usize = 128;

/// One stored record. A group's first has a base, and no later one does.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub base: Option<(ReplicaId, Snapshot)>,
    term: u64,
    vote: u64,
    commit: u64,
    /// They replace any entries from the first one's index on.
    entries: Vec<LogEntry>,
}

#[derive(Default)]
pub(super) struct Log {
    pub hard: pb::HardState,
    pub replicas: pb::ConfState,
    /// The index and term just before the first entry.
    before: (u64, u64),
    entries: VecDeque<pb::Entry>,
    bytes: usize,
    /// The library asks for a snapshot where the group's state is out of reach, so it is told to
    /// ask again, and one is put here meanwhile.
    pub snapshot: RefCell<Option<Snapshot>>,
    pub wants_snapshot: Cell<bool>,
}

impl Log {
    /// Starts again from `snapshot`.
    pub fn reset(&mut self, snapshot: &Snapshot) {
        self.replicas = snapshot.replicas();
        self.before = (snapshot.index, snapshot.term);
        self.hard.term = self.hard.term.max(snapshot.term);
        self.hard.commit = self.hard.commit.max(snapshot.index);
        self.entries.clear();
        self.bytes = 0;
    }

    pub fn last(&self) -> u64 {
        self.before.0 + self.entries.len() as u64
    }

    pub fn append(&mut self, entry: pb::Entry) {
        while self.last() >= entry.index
            && let Some(replaced) = self.entries.pop_back()
        {
            self.bytes -= cost(&replaced);
        }
        self.bytes += cost(&entry);
        self.entries.push_back(entry);
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &pb::Entry> {
        self.entries.iter().filter(move |entry| entry.index > index)
    }

    pub fn trim(&mut self, applied: u64) {
        while self.bytes > KEPT_BYTES
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index < applied)
        {
            self.bytes -= cost(&entry);
            self.before = (entry.index, entry.term);
        }
        // A start reads the whole log.
        if self.entries.capacity() > 4 * KEPT_BYTES / ENTRY_BYTES {
            self.entries.shrink_to(2 * self.entries.len().max(KEPT_BYTES / ENTRY_BYTES));
        }
        assert_eq!(self.entries.is_empty(), self.bytes == 0, "the log's size is miscounted");
    }

    /// The vote and the entries from index `from` on.
    pub fn record(&self, base: Option<(ReplicaId, Snapshot)>, from: u64) -> Record {
        let skipped = (from.saturating_sub(self.before.0 + 1) as usize).min(self.entries.len());
        let entries = self.entries.range(skipped..).map(LogEntry::from).collect();
        Record {
            base,
            term: self.hard.term,
            vote: self.hard.vote,
            commit: self.hard.commit,
            entries,
        }
    }

    /// Adds a record from disk, whose base has been taken. False if it does not follow on.
    pub fn replay(&mut self, record: Record) -> bool {
        for entry in record.entries {
            let is_next = (self.hard.commit + 1..=self.last() + 1).contains(&entry.index);
            if !is_next || !(1..=record.term).contains(&entry.term) {
                return false;
            }
            self.append(entry.into());
        }
        (self.hard.term, self.hard.vote) = (record.term, record.vote);
        self.hard.commit = self.hard.commit.max(record.commit);
        self.hard.commit <= self.last() && self.hard.term < MAX_NUMBER
    }
}

fn cost(entry: &pb::Entry) -> usize {
    ENTRY_BYTES + entry.data.len()
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard.clone(), self.replicas.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<pb::Entry>> {
        let first = self.before.0 + 1;
        if low < first {
            return Err(StorageError::Compacted.into());
        }
        if high > self.last() + 1 {
            return Err(StorageError::Unavailable.into());
        }
        let mut entries =
            self.entries.range((low - first) as usize..(high - first) as usize).cloned().collect();
        raft::util::limit_size(&mut entries, max_bytes.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.before.0) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.before.1),
            Some(nth) => {
                Ok(self.entries.get(nth as usize - 1).ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.before.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, to: u64) -> raft::Result<pb::Snapshot> {
        let fits = |snapshot: &Snapshot| {
            snapshot.index >= self.before.0
                && snapshot.voters.iter().chain(&snapshot.learners).any(|&id| id == to)
        };
        let snapshot = self.snapshot.take().filter(fits);
        self.wants_snapshot.set(self.wants_snapshot.get() || snapshot.is_none());
        Ok(snapshot.ok_or(StorageError::SnapshotTemporarilyUnavailable)?.into())
    }
}
