//! A disk may be an old copy, so a replica found on one stays silent while the group can do without
//! it. A leader then replaces it with a new replica, or steps down if too few disks work for that.
//!
//! With no leader, it asks the other nodes how far they had come. It wakes when all have said, or
//! most have and the rest have had their time. Until it has caught up, it then votes for no log
//! that is behind one of theirs, or behind a bookmark. One that its own bookmark shows to be old
//! may need the word of all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Config, NodeId};
use weir_proto::bookmark::Bookmark;
use weir_proto::message::{Position, Survivor};
use weir_proto::outbox::Outbox;

/// How long it listens for a leader, or for a majority that can elect one, before it wakes.
const DORMANT_FOR: Duration = Duration::from_millis(1500);

/// A majority that has elected nobody in this long needs this replica after all.
const ELECTION_LIMIT: Duration = Duration::from_secs(20);

/// A silent node is waited for as long as the timeout, up to this.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Dormancy {
    /// When it last told a leader that it is still here.
    reminded_at: Duration,
    until: Duration,
    led_at: Duration,
    /// The voters that have said that they are awake, since `until` was last put off.
    awake: BTreeSet<NodeId>,
    /// And the nodes that have said that they are dormant too.
    dormant: BTreeSet<NodeId>,
    /// Since when most voters have answered.
    majority_since: Option<Duration>,
}

/// What a replica from a disk knows of the others, until it has caught up with a leader.
pub(super) struct Doubt {
    /// This node's own, as it was at the start.
    bookmark: Option<Bookmark>,
    /// That of the log as it was found.
    pub lineage: u64,
    /// The log is not of its bookmark's lineage, so it never wakes.
    is_foreign: bool,
    patience: Duration,
    heard: BTreeMap<NodeId, (Position, Duration)>,
    /// The nodes whose replicas have written to this one. Its log may be too old to name them.
    pub callers: BTreeSet<NodeId>,
    /// The latest entry that another node's bookmark has named.
    committed: (u64, u64),
}

impl Doubt {
    pub fn new(bookmark: Option<Bookmark>, lineage: u64, config: &Config) -> Self {
        let patience = config.timeout.clamp(DORMANT_FOR, LONGEST_WAIT);
        let is_foreign = bookmark.is_some_and(|bookmark| bookmark.lineage != lineage);
        let (heard, callers, committed) = Default::default();
        Self { bookmark, lineage, is_foreign, patience, heard, callers, committed }
    }

    pub fn hear(&mut self, node: NodeId, position: Position, own: &Survivor, out: &Outbox) {
        if let Some(bookmark) = position.bookmark.filter(|it| it.lineage == own.lineage) {
            self.committed = self.committed.max(bookmark.committed);
        }
        self.heard.insert(node, (position, out.now));
    }

    /// Whether nothing shows that the whole cluster has not been restored from a backup.
    pub fn may_be_restored(&self) -> bool {
        self.bookmark.is_none_or(|it| it.is_restored)
    }

    /// The last entries of a node that has gone may never have been committed.
    pub fn forget_the_silent(&mut self, out: &Outbox) {
        self.heard.retain(|_, (_, at)| out.since(*at) < self.patience);
    }

    fn kin<'a>(&'a self, own: &'a Survivor) -> impl Iterator<Item = &'a Survivor> {
        let survivors = self.heard.values().filter_map(|(it, _)| it.survivor.as_ref());
        survivors.filter(|other| other.is_kin_of(own))
    }

    /// The entry that is known to have been committed.
    fn committed(&self) -> (u64, u64) {
        self.bookmark.map_or(self.committed, |own| own.committed.max(self.committed))
    }

    /// The last entry of the best log that could be elected.
    pub fn best(&self, own: &Survivor) -> (u64, u64) {
        let voters = self.kin(own).filter(|other| other.voters.contains(&other.replica_id));
        voters.map(|other| other.last).max().unwrap_or_default()
    }

    /// The least last entry that it votes for.
    pub fn floor(&self, own: &Survivor) -> (u64, u64) {
        // It has forgotten entries or may have, and its bookmark may trail those too. A silent node may
        // have them.
        let is_old = self
            .bookmark
            .is_some_and(|it| it.is_restored || !it.is_final && own.last < it.committed);
        if is_old && !self.silent(own).is_empty() {
            return (u64::MAX, u64::MAX);
        }
        self.best(own).max(self.committed())
    }

    /// The other nodes that may hold a replica: by its log, and by any that is further on.
    pub fn nodes(&self, own: &Survivor) -> BTreeSet<NodeId> {
        let logs = self.kin(own).filter(|other| other.last >= own.last).chain([own]);
        let hosting = logs.flat_map(|log| &log.voters).map(|id| id.node());
        let hinted = self.heard.values().flat_map(|(position, _)| &position.hints);
        let hinted = hinted.chain(&self.callers).copied();
        hosting.chain(hinted).filter(|&node| node != own.replica_id.node()).collect()
    }

    pub fn silent(&self, own: &Survivor) -> Vec<NodeId> {
        self.nodes(own).into_iter().filter(|node| !self.heard.contains_key(node)).collect()
    }

    /// By any log's list of voters, since its own may be out of date.
    fn has_majority(&self, own: &Survivor) -> bool {
        let logs = || self.kin(own).chain([own]);
        logs().any(|log| {
            logs().filter(|it| log.voters.contains(&it.replica_id)).count() > log.voters.len() / 2
        })
    }

    /// Whether a replica of another lineage is at work, which shows that this one's is over.
    pub fn is_superseded(&self, own: &Survivor) -> bool {
        let mut awake = self.heard.values().filter(|(position, _)| position.is_awake);
        self.is_foreign
            || awake.any(|(it, _)| it.survivor.as_ref().is_some_and(|it| !it.is_kin_of(own)))
    }
}

impl Dormancy {
    pub fn new(out: &Outbox) -> Self {
        let (until, (awake, dormant)) = (out.now + DORMANT_FOR, Default::default());
        Self { reminded_at: out.now, until, led_at: out.now, awake, dormant, majority_since: None }
    }

    pub fn is_over(&mut self, doubt: &Doubt, own: &Survivor, out: &Outbox) -> bool {
        if own.is_foreign || !doubt.has_majority(own) {
            self.majority_since = None;
            return false;
        }
        let since = *self.majority_since.get_or_insert(out.now);
        // As after `weir down`. No leader can come, so there is nothing to listen for.
        let are_all_dormant = doubt.kin(own).count() == doubt.heard.len()
            && doubt.heard.keys().all(|node| self.dormant.contains(node));
        if doubt.silent(own).is_empty() {
            are_all_dormant || self.until <= out.now
        } else {
            self.until <= out.now && out.since(since) >= doubt.patience
        }
    }

    pub fn heard_leader(&mut self, out: &Outbox) {
        *self = Self { reminded_at: self.reminded_at, ..Self::new(out) };
    }

    /// Whether to give its position though it hears a leader, which should have replaced it by now.
    pub fn reminds(&mut self, out: &mut Outbox) -> bool {
        out.every(DORMANT_FOR, &mut self.reminded_at)
    }

    pub fn heard(&mut self, node: NodeId, position: &Position, out: &Outbox) {
        let Some(other) = &position.survivor else { return };
        if !position.is_awake {
            self.dormant.insert(node);
        } else if other.voters.contains(&other.replica_id) && !position.is_stalled {
            self.awake.insert(node);
            let can_elect = self.awake.len() > other.voters.len() / 2;
            if can_elect && out.since(self.led_at) < ELECTION_LIMIT {
                self.until = out.now + DORMANT_FOR;
                self.awake.clear();
                self.dormant.clear();
            }
        }
    }
}
