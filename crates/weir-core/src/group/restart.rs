//! A replica that comes back from a disk: waking it, or re-forming its group round it.

use std::time::Duration;

use super::dormancy::{Dormancy, Doubt};
use super::machine::{Machine, State};
use super::{Around, CAMPAIGN_GAP, Group};
use crate::consensus::{Replica, Replicated};
use crate::lost_majority::{QUIET_FOR, Remains};
use crate::{Config, GroupId, NodeId, TICK};
use weir_proto::bookmark::Bookmark;
use weir_proto::message::{Position, Survivor};
use weir_proto::outbox::Outbox;
use weir_proto::output::Output;
use weir_proto::replica_id::ReplicaId;

/// A restored group would use terms again, and a disk of the time that was undone could win an election. So it
/// goes on from a term that the clock gives, which grows faster than elections come.
const TERMS_A_SECOND: u64 = 64;

/// A group's state as its heir would start it again.
pub(crate) struct Estate {
    machine: Machine,
    /// The lost replicas were never a majority, so this has every commit.
    is_whole: bool,
    /// Nothing shows that it has every commit, so the operator must accept it.
    pub is_doubtful: bool,
}

impl Group {
    pub fn recover(
        id: GroupId,
        records: &[Vec<u8>],
        bookmark: Option<Bookmark>,
        config: &Config,
        out: &Outbox,
    ) -> Result<Self, String> {
        let mut machine = Machine::new(id);
        let replica = Replica::recover(id, records, &mut machine)?;
        // A log says that an entry is committed only along with a later one.
        let lineage = match machine.lineage {
            0 => replica.unapplied_entries().find_map(Machine::lineage_in).unwrap_or(0),
            lineage => lineage,
        };
        let doubt = Some(Doubt::new(bookmark, lineage, config));
        Ok(Self {
            dormancy: Some(Dormancy::new(out)),
            doubt,
            ..Self::of(id, replica, machine, out)
        })
    }

    pub fn survivor(&self) -> Survivor {
        let found = self.doubt.as_ref().filter(|_| self.machine.lineage == 0);
        let mut own = Survivor {
            replica_id: self.replica_id(),
            last: self.replica.last(),
            voters: self.replica.voters(),
            lineage: found.map_or(self.machine.lineage, |doubt| doubt.lineage),
            is_foreign: false,
            floor: (0, 0),
        };
        if let Some(doubt) = &self.doubt {
            own.floor = doubt.floor(&own);
            own.is_foreign = self.dormancy.is_some() && doubt.is_superseded(&own);
        }
        own
    }

    /// How far it has come, while it takes part.
    pub fn bookmark(&self) -> Option<Bookmark> {
        let takes_part = self.is_awake() && self.replica.leader().is_some();
        let (lineage, committed) = (self.machine.lineage, self.replica.last_applied());
        let (changed, is_final, is_restored) = (self.changed, false, false);
        let bookmark = Bookmark { lineage, committed, changed, is_final, is_restored };
        (takes_part && lineage != 0).then_some(bookmark)
    }

    pub fn is_ahead_of_disk(&self) -> bool {
        self.replica.is_ahead_of_disk()
    }

    /// The nodes that have not answered, if it would vote for no log that it knows of.
    pub fn lacks_a_commit(&self, out: &Outbox) -> Option<Vec<NodeId>> {
        let doubt = self.doubt.as_ref().filter(|_| out.since(self.stirred_at) >= QUIET_FOR)?;
        let own = self.survivor();
        (doubt.best(&own).max(own.last) < own.floor).then(|| doubt.silent(&own))
    }

    /// The nodes that it asks for their positions.
    pub fn asks(&mut self, out: &mut Outbox) -> Vec<NodeId> {
        let reminds = self.dormancy.as_mut().is_some_and(|dormancy| dormancy.reminds(out));
        let wait = if self.dormancy.is_some() { TICK * 3 } else { Duration::ZERO };
        let is_lonely = self.replica.leader().is_none() && out.since(self.stirred_at) > wait;
        let doubt =
            self.doubt.as_ref().filter(|_| (is_lonely || reminds) && self.stopped.is_none());
        doubt.into_iter().flat_map(|doubt| doubt.nodes(&self.survivor())).collect()
    }

    pub fn on_position(&mut self, from: NodeId, position: Position, out: &mut Outbox) {
        if !position.is_awake && self.stopped.is_none() {
            self.replace_leader(from, out);
            let is_voter = |it: &Survivor| self.replica.voters().contains(&it.replica_id);
            if position.survivor.as_ref().is_some_and(is_voter)
                && self
                    .leader
                    .as_ref()
                    .is_some_and(|it| it.replicas.needs(from, &self.replica, out))
            {
                tracing::warn!(
                    group = ?self.id,
                    "too few disks work to replace node {}'s replica, so this node stops leading",
                    from.0
                );
                self.replica.forget_leader();
            }
        }
        self.dormancy.iter_mut().for_each(|dormancy| dormancy.heard(from, &position, out));
        let own = self.survivor();
        if let Some(doubt) = &mut self.doubt {
            doubt.hear(from, position, &own, out);
        }
        self.review_doubt(out);
    }

    /// Wakes the replica, and ends its doubt, when it is time.
    pub(super) fn review_doubt(&mut self, out: &mut Outbox) {
        let Some(doubt) = &mut self.doubt else { return };
        doubt.forget_the_silent(out);
        let own = self.survivor();
        if let Some(doubt) = &self.doubt
            && self.dormancy.take_if(|dormancy| dormancy.is_over(doubt, &own, out)).is_some()
        {
            if doubt.may_be_restored() {
                let seconds = u64::try_from(out.wall_ns / 1_000_000_000).unwrap_or(0);
                self.replica.leap_to(seconds * TERMS_A_SECOND);
            }
            self.campaign = Some((out.now + CAMPAIGN_GAP * out.rng.u32(0..8), self.replica.term()));
        }
        let has_caught_up = self.replica.last_applied() >= own.floor;
        self.doubt.take_if(|_| self.replica.leader().is_some() && has_caught_up);
        self.replica.floor = self.doubt.as_ref().map_or((0, 0), |_| own.floor);
    }

    /// What `old` would leave, which stays as it is.
    pub fn estate(id: GroupId, old: Option<&Self>, remains: &Remains) -> Estate {
        let (mut machine, mut is_whole) = (Machine::new(id), false);
        if let Some(old) = old {
            is_whole = machine.restore(&old.machine.snapshot()).is_ok()
                && old.replica.dissolve(&remains.survivors, &mut machine);
        }
        // A version that this log has not reached shows that it lacks a commit.
        let is_behind = machine.clock < remains.highest_version || remains.is_behind;
        let has_restarted = old.is_none_or(|old| old.doubt.is_some());
        let is_vouched_for = remains.vouched.is_some_and(|is_final| is_final || !has_restarted);
        let is_unused = !remains.has_copies
            && match &machine.state {
                State::Root(root) => root.roster.founders.is_empty(),
                State::Shard(_) => machine.clock <= 1,
            };
        let is_doubtful = is_behind || !(is_whole || is_vouched_for || is_unused);
        Estate { machine, is_whole: is_whole && !is_behind && !remains.lacks_upkeep, is_doubtful }
    }

    /// Starts the group again with this one replica.
    pub fn reform(
        id: GroupId,
        Estate { mut machine, is_whole, is_doubtful }: Estate,
        replica_id: ReplicaId,
        remains: &Remains,
        around: &mut Around<'_>,
    ) -> Self {
        if is_whole {
            tracing::warn!(
                "{id:?} has lost half of its replicas, and goes on from the rest with no loss"
            );
        } else {
            tracing::error!(
                "most replicas of {id:?} are gone for good, so it starts again from this node's log. \
                 What it had logged last may be lost, and its growing files have failed"
            );
            machine.reform(remains, around.config, around.out.wall_ns);
        }
        if is_doubtful && let State::Shard(shard) = &mut machine.state {
            shard.doubt_members();
        }
        machine.output = Output::default();
        machine.lineage = remains.lineage;
        let start = (remains.term, remains.index);
        let replica = Replica::at(id, replica_id, &[replica_id], start, &machine, around.out);
        let campaign = Some((around.out.now, replica.term()));
        Self { campaign, ..Self::of(id, replica, machine, around.out) }
    }
}
