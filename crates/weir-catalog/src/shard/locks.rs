//! Locks between nodes. Among one node's processes, that node decides.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{Answer, Grant, Incarnation, LockSpan, Outcome, Refusal, TaskId};

/// Files share this many records of their last unlock. A prime, since inodes come in strides.
const RELEASE_SLOTS: u64 = 1021;
/// These many take longer than a node that was refused rests before it asks again.
const CONTENDED_GRANTS: u32 = 1024;

/// By inode, and then by the holder's own number for the lock.
#[derive(Default, Serialize, Deserialize)]
pub struct Locks(BTreeMap<(u64, u64), (Incarnation, LockSpan)>);

/// What has lately become of locks, by their inodes' slots.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Releases(BTreeMap<u64, Slot>);

#[derive(Default, Serialize, Deserialize)]
struct Slot {
    /// The versions at which a lock of each kind was last given up.
    shared_at: u64,
    exclusive_at: u64,
    /// How many more grants are to say that there has been a refusal.
    contended_grants: u32,
}

impl Releases {
    fn slot(&mut self, inode: u64) -> &mut Slot {
        self.0.entry(inode % RELEASE_SLOTS).or_default()
    }
}

impl Shard {
    pub(super) fn lock(&mut self, by: Incarnation, id: u64, span: LockSpan, at: u64) -> Answer {
        if let Some(home) = self.replacer(span.inode).filter(|&home| home != by) {
            return Err(Refusal::Busy { home });
        }
        let slot = self.releases.slot(span.inode);
        let mut last_rival_at =
            slot.exclusive_at.max(if span.is_shared { 0 } else { slot.shared_at });
        let held = self.locks.0.range((span.inode, 0)..=(span.inode, u64::MAX)).map(|(_, it)| it);
        for &(home, rival) in held.filter(|(_, held)| !(held.is_shared && span.is_shared)) {
            if home != by && rival.overlaps(&span) {
                slot.contended_grants = CONTENDED_GRANTS;
                return Err(Refusal::Busy { home });
            }
            last_rival_at = u64::MAX;
        }
        self.locks.0.insert((span.inode, id), (by, span));
        let is_contended = slot.contended_grants > 0;
        slot.contended_grants -= u32::from(is_contended);
        Ok(Outcome::Locked(Grant { at, last_rival_at, is_contended }))
    }

    pub(super) fn unlock(&mut self, inode: u64, id: u64, version: u64) {
        if let Some((_, span)) = self.locks.0.remove(&(inode, id)) {
            let Slot { shared_at, exclusive_at, .. } = self.releases.slot(inode);
            *if span.is_shared { shared_at } else { exclusive_at } = version;
        }
    }

    /// Whether `task` may hold a lock. Unless it is an attempt of `weir work`, its shell may have taken one for it.
    pub(super) fn has_lock_of(&self, task: TaskId, is_worked: bool) -> bool {
        self.locks.0.iter().any(|(&(_, id), (holder, span))| {
            *holder == task.node
                && span.first < LockSpan::FIRST_OF_GUESSES
                && (LockSpan::may_be_taken_by(id, task) || !is_worked && !span.is_pin())
        })
    }

    pub(super) fn free_retired_locks(&mut self, version: u64) {
        let lost = self.locks.0.iter().filter(|(_, (holder, _))| self.is_retired(*holder));
        for (inode, id) in Vec::from_iter(lost.map(|(key, _)| *key)) {
            self.unlock(inode, id, version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, ShardId};

    #[test]
    fn a_grant_tells_when_the_file_last_had_a_rival_lock() {
        let (mut shard, node) = (Shard::new(ShardId(0)), Incarnation::new(NodeId(0), 2));
        let last_rival = |shard: &mut Shard, inode: u64, is_shared, at| {
            let span = LockSpan { inode, is_flock: true, first: 0, last: 0, is_shared };
            match shard.lock(node, at, span, at) {
                Ok(Outcome::Locked(grant)) => grant.last_rival_at,
                other => panic!("{other:?}"),
            }
        };
        assert_eq!(last_rival(&mut shard, 7, true, 1), 0);
        shard.unlock(7, 1, 2);
        assert_eq!(last_rival(&mut shard, 7, true, 3), 0);
        shard.unlock(7, 3, 4);
        assert_eq!(last_rival(&mut shard, 7, false, 5), 4);
        // Its node has let it go, and the log has yet to hear of that.
        assert_eq!(last_rival(&mut shard, 7, true, 6), u64::MAX);
        shard.unlock(7, 5, 7);
        assert_eq!(last_rival(&mut shard, 7, true, 8), 7);
        assert_eq!(last_rival(&mut shard, 8, false, 9), 0);
    }
}
