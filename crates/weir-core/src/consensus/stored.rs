//! A replica's records on disk: writing them, and coming back from them.

use raft::Storage;
use raft::eraftpb as pb;

use super::log::{Log, Record};
use super::{Replica, Replicated};
use crate::{GroupId, LogWrite};
use weir_proto::encoding::{load, store};
use weir_proto::message::raft::Snapshot;
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::{ReplicaChange, ReplicaId};

/// The stored records are replaced by a snapshot once they are this large, and larger than it.
const CHECKPOINT_BYTES: usize = 1 << 20;

impl Replica {
    /// Applies the rest of the log, since any of it may have been committed by replicas that are gone.
    /// True if those were never a majority, so that the best of the `survivors` has every commit.
    pub fn dissolve(&self, survivors: &[ReplicaId], state: &mut impl Replicated) -> bool {
        let half_survive = |voters: &[ReplicaId]| {
            let surviving = voters.iter().filter(|voter| survivors.contains(voter)).count();
            surviving > 0 && surviving * 2 >= voters.len()
        };
        let mut voters = self.voters();
        let mut is_whole = half_survive(&voters);
        for entry in self.raft.store().after(self.applied()) {
            if entry.entry_type != pb::EntryType::EntryNormal {
                match load(&entry.context) {
                    Ok(ReplicaChange::Promote(replica_id)) if !voters.contains(&replica_id) => {
                        voters.push(replica_id)
                    }
                    Ok(ReplicaChange::Remove(replica_id)) => {
                        voters.retain(|&voter| voter != replica_id)
                    }
                    Ok(_) | Err(_) => {}
                }
                is_whole &= half_survive(&voters);
            } else if !entry.data.is_empty() && state.apply(&entry.data).is_err() {
                return false;
            }
        }
        is_whole
    }

    pub fn unapplied_entries(&self) -> impl Iterator<Item = &[u8]> {
        self.raft.store().after(self.applied()).map(|entry| &entry.data[..])
    }

    /// The replica that these records were written by. `state` becomes their base's.
    pub fn recover(
        group: GroupId,
        records: &[Vec<u8>],
        state: &mut impl Replicated,
    ) -> Result<Self, String> {
        let (mut log, mut replica_id) = (Log::default(), None);
        for bytes in records {
            let mut record: Record = load(bytes)?;
            if let Some((owner, snapshot)) = record.base.take() {
                if !snapshot.is_sane() {
                    return Err("its base makes no sense".into());
                }
                state.restore(&snapshot.state)?;
                log.reset(&snapshot);
                replica_id = Some(owner);
            }
            if !log.replay(record) {
                return Err("its records do not follow on".into());
            }
        }
        let mut replica = Self::start(group, replica_id.ok_or("it has no base")?, log)?;
        replica.base_bytes = records.first().map(Vec::len);
        replica.appended_bytes = records.iter().skip(1).map(Vec::len).sum();
        Ok(replica)
    }

    /// Returns the batch to wait for, if anything had to be written.
    pub(super) fn store(
        &mut self,
        ready: &mut raft::Ready,
        state: &mut impl Replicated,
        out: &mut Outbox,
    ) -> Result<Option<u64>, String> {
        let (replica_id, log) = (self.replica_id(), self.raft.mut_store());
        if let Some(hard) = ready.hs() {
            log.hard = hard.clone();
        }
        let snapshot =
            (!ready.snapshot().is_empty()).then(|| Snapshot::from(ready.snapshot().clone()));
        if let Some(snapshot) = &snapshot {
            state.restore(&snapshot.state)?;
            log.reset(snapshot);
        }
        let first_new = ready.entries().first().map_or(u64::MAX, |entry| entry.index);
        ready.take_entries().into_iter().for_each(|entry| log.append(entry));
        let record = ready
            .must_sync()
            .then(|| log.record(snapshot.map(|snapshot| (replica_id, snapshot)), first_new));
        // The library's own call would wait for the disk, but the state has the snapshot now.
        let applied = &mut self.raft.raft.raft_log.applied;
        *applied = ready.snapshot().get_metadata().index.max(*applied);
        Ok(record.map(|record| self.write(&record, out)))
    }

    fn write(&mut self, record: &Record, out: &mut Outbox) -> u64 {
        let bytes = store(record);
        if record.base.is_some() {
            (self.base_bytes, self.appended_bytes) = (Some(bytes.len()), 0);
            out.write(LogWrite::Replace(self.group, bytes))
        } else {
            assert!(self.base_bytes.is_some(), "a record would be stored with no base before it");
            self.appended_bytes += bytes.len();
            out.write(LogWrite::Append(self.group, bytes))
        }
    }

    pub(super) fn snapshot(&self, state: &impl Replicated) -> Snapshot {
        let (log, index) = (self.raft.store(), self.applied());
        Snapshot {
            index,
            term: log.term(index).expect("the last applied entry is never trimmed"),
            voters: log.replicas.voters.clone(),
            learners: log.replicas.learners.clone(),
            state: state.snapshot(),
        }
    }

    pub(super) fn checkpoint_if_due(&mut self, state: &impl Replicated, out: &mut Outbox) {
        if self.appended_bytes > self.base_bytes.unwrap_or(0).max(CHECKPOINT_BYTES) {
            self.checkpoint(state, out);
        }
    }

    pub(super) fn checkpoint(&mut self, state: &impl Replicated, out: &mut Outbox) {
        let record = self
            .raft
            .store()
            .record(Some((self.replica_id(), self.snapshot(state))), self.applied() + 1);
        self.write(&record, out);
    }
}
