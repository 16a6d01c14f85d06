//! What a node has learnt about the others: who reads its files, who is full and who is slow.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use weir_core::NodeId;

use crate::room::{OVERDUE, Used};

/// A node that has read one of this home's files is likely to read the next.
const READER_FOR: Duration = Duration::from_secs(10);
const REFUSING_FOR: Duration = Duration::from_millis(300);
/// News of how full a node is fades by a 255th in this time, so that it is tried again in the end.
const FADE: Duration = Duration::from_millis(400);
/// A slow node is passed over for this long, and twice as long each time that it is still slow.
const SLOW_FOR: Duration = Duration::from_secs(1);
const MAX_SLOW_FOR: Duration = Duration::from_secs(16);
/// Each race that was run in vain doubles this node's patience, for this long.
const PATIENT_FOR: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 5;

/// A peer is allowed this many times this node's own longest delay, up to a limit, for `PATIENT_FOR`.
const SLACK_FACTOR: u32 = 4;
const MAX_SLACK: Duration = Duration::from_secs(2);

/// Past this many, all are forgotten and learnt again.
const MAX_SERIES: usize = 4096;

#[derive(Default)]
pub struct Peers {
    peers: HashMap<NodeId, Peer>,
    /// Who was first to read each series' latest file, and whether it was for the one before too.
    series: HashMap<u64, (NodeId, bool)>,
    /// With seconds that have stopped, and with those that are only behind.
    pub rescues: Patience,
    pub trials: Patience,
    pub slack: Slack,
    pub next_trial_at: Duration,
    /// Until then, the network is left to the races that writers are waiting for.
    pub urgent_until: Duration,
    /// When a closed file last found no node with room, and when a repair last found none here.
    pub second_refused_at: Option<Duration>,
    pub repair_refused_at: Option<Duration>,
    /// Until then, repair yields to second copies that are behind.
    pub busy_until: Duration,
}

/// When every node is slow, or this one is, races only add to the load. So it waits longer.
#[derive(Clone, Copy, Default)]
pub struct Patience {
    until: Duration,
}

/// A node whose own threads wait for cores allows for the same in its peers, which run the same night.
#[derive(Clone, Copy, Default)]
pub struct Slack {
    allowed: Duration,
    until: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Peer {
    reads_until: Duration,
    /// Until when it has no room, and the latest step that it had none for: it keeps more for later
    /// ones. The second is for overdue copies.
    refusals: [(Duration, u8); 2],
    used: (Used, Duration),
    slow_until: Duration,
    slow_for: Duration,
    pub picked_at: Duration,
}

/// The same on every call, and unrelated from one value to the next.
pub fn scatter(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Peer {
    pub fn is_reader(&self, now: Duration) -> bool {
        now < self.reads_until
    }

    pub fn has_read(&mut self, now: Duration) {
        self.reads_until = now + READER_FOR;
    }

    pub fn refuses(&self, rank: u8, now: Duration) -> bool {
        let (until, refused_rank) = self.refusals[usize::from(rank >= OVERDUE)];
        rank <= refused_rank && now < until
    }

    /// It had no room for a copy of this rank, which means that it is at least this full.
    pub fn has_refused(&mut self, rank: u8, used: Used, now: Duration) {
        if !self.refuses(rank.saturating_add(1), now) {
            self.refusals[usize::from(rank >= OVERDUE)] = (now + REFUSING_FOR, rank);
        }
        self.has_used(used.max(self.used(now)), now);
    }

    pub fn used(&self, now: Duration) -> Used {
        let (Used(used), at) = self.used;
        let faded = now.saturating_sub(at).as_millis() / FADE.as_millis();
        Used(used.saturating_sub(faded.min(255) as u8))
    }

    pub fn has_used(&mut self, used: Used, now: Duration) {
        self.used = (used, now);
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    pub fn was_lately_slow(&self, now: Duration) -> bool {
        now < self.slow_until + self.slow_for * 2
    }

    pub fn was_slow(&mut self, now: Duration) {
        if !self.is_slow(now) {
            let is_still = now < self.slow_until + MAX_SLOW_FOR;
            self.slow_for = (self.slow_for * 2 * is_still.into()).clamp(SLOW_FOR, MAX_SLOW_FOR);
            self.slow_until = now + self.slow_for;
        }
    }
}

impl Peers {
    pub fn get(&self, node: NodeId) -> Peer {
        self.peers.get(&node).copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_default()
    }

    /// The nodes that are being passed over for their slowness.
    pub fn slow(&self, now: Duration) -> Vec<NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_slow(now)).map(|(&node, _)| node).collect()
    }

    pub fn was_first_to_read(&mut self, node: NodeId, series: u64) {
        if self.series.len() >= MAX_SERIES {
            self.series.clear();
        }
        let is_habit = self.series.get(&series).is_some_and(|last| last.0 == node);
        self.series.insert(series, (node, is_habit));
    }

    /// The node that keeps reading this series, and so is expected to read its next file.
    pub fn regular_reader(&self, series: u64) -> Option<NodeId> {
        self.series.get(&series).and_then(|&(node, is_habit)| is_habit.then_some(node))
    }
}

impl Slack {
    pub fn get(self, now: Duration) -> Duration {
        self.allowed * u32::from(now < self.until)
    }

    pub fn learn(&mut self, now: Duration, late: Duration) {
        let allowed = (late * SLACK_FACTOR).min(MAX_SLACK);
        if allowed >= self.get(now) {
            *self = Self { allowed, until: now + PATIENT_FOR };
        }
    }
}

impl Patience {
    /// How many times as long as usual to wait.
    pub fn factor(self, now: Duration) -> u32 {
        1 << self.until.saturating_sub(now).as_millis().div_ceil(PATIENT_FOR.as_millis())
    }

    pub fn learn(&mut self, raced_in_vain: bool, now: Duration) {
        let longer = (self.until.max(now) + PATIENT_FOR).min(now + PATIENT_FOR * MAX_DOUBLINGS);
        self.until = if raced_in_vain { longer } else { now };
    }
}
