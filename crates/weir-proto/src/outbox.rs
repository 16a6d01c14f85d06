//! The time, the dice, and the effects gathered since the last poll.

use std::collections::VecDeque;
use std::time::Duration;

use crate::message::Body;
use crate::{Effect, LogWrite, Message, NodeId, Now};

/// No more entries are taken from a leader while this much is not on disk.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;

pub struct Outbox {
    pub me: NodeId,
    pub now: Duration,
    pub wall_ns: i64,
    pub rng: fastrand::Rng,
    /// Messages from this node to itself. The core handles them before a poll returns.
    pub to_self: VecDeque<Body>,
    /// When the core next has something to do by itself.
    pub wake: Duration,
    /// The highest level that the cluster is known to have reached. Nothing of a higher one may leave.
    pub level: crate::Level,
    pub effects: Vec<Effect>,
    writes: Vec<LogWrite>,
    batch: u64,
    /// The batches that are not durable yet, with their sizes, and since when the first has waited.
    unsynced: VecDeque<(u64, usize)>,
    disk_busy_since: Duration,
}

impl Outbox {
    pub fn new(me: NodeId, seed: u64, now: Now) -> Self {
        Self {
            me,
            now: now.steady,
            wall_ns: now.wall_ns,
            rng: fastrand::Rng::with_seed(seed),
            to_self: VecDeque::new(),
            wake: now.steady,
            level: crate::Level::NONE,
            effects: Vec::new(),
            writes: Vec::new(),
            batch: 1,
            unsynced: VecDeque::new(),
            disk_busy_since: now.steady,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = self.now.max(now.steady);
        self.wall_ns = now.wall_ns;
    }

    pub fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    /// Whether `at` has come. If not, the core is polled again when it has.
    pub fn is_due(&mut self, at: Duration) -> bool {
        if at > self.now {
            self.wake = self.wake.min(at);
        }
        at <= self.now
    }

    /// Whether a period has passed since `last`, which then starts the next.
    pub fn every(&self, period: Duration, last: &mut Duration) -> bool {
        let passed = self.since(*last) >= period;
        if passed {
            *last = self.now;
        }
        passed
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        if to == self.me {
            self.to_self.push_back(body);
        } else {
            self.effects.push(Effect::Send { to, message: Message::from(body) });
        }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    /// Returns the batch whose persisting makes the write durable.
    pub fn write(&mut self, write: LogWrite) -> u64 {
        self.writes.push(write);
        self.batch
    }

    pub fn persisted(&mut self, batch: u64) {
        assert!(batch < self.batch, "batch {batch} is said to be durable before it was written");
        while self.unsynced.pop_front_if(|(unsynced, _)| *unsynced <= batch).is_some() {}
        self.disk_busy_since = self.now;
    }

    /// The batch of the latest write.
    pub fn last_batch(&self) -> u64 {
        self.batch - u64::from(self.writes.is_empty())
    }

    pub fn is_durable(&self, batch: u64) -> bool {
        batch < self.unsynced.front().map_or(self.batch, |&(first, _)| first)
    }

    /// How long the disk has had writes and finished none.
    pub fn disk_wait(&self) -> Duration {
        if self.unsynced.is_empty() { Duration::ZERO } else { self.since(self.disk_busy_since) }
    }

    /// The process was kept from running for this long, which is no fault of its disk.
    pub fn excuse_disk(&mut self, span: Duration) {
        self.disk_busy_since = (self.disk_busy_since + span).min(self.now);
    }

    pub fn is_disk_behind(&self) -> bool {
        self.unsynced.iter().map(|(_, bytes)| bytes).sum::<usize>() > MAX_UNSYNCED_BYTES
    }

    pub fn take(&mut self) -> Vec<Effect> {
        if !self.writes.is_empty() {
            if self.unsynced.is_empty() {
                self.disk_busy_since = self.now;
            }
            let bytes = self.writes.iter().map(|write| match write {
                LogWrite::Append(_, record) | LogWrite::Replace(_, record) => record.len(),
                LogWrite::Erase(_) => 0,
            });
            self.unsynced.push_back((self.batch, bytes.sum()));
            // First, so that the disk works while the messages travel.
            self.effects.insert(
                0,
                Effect::Persist { batch: self.batch, writes: std::mem::take(&mut self.writes) },
            );
            self.batch += 1;
        }
        std::mem::take(&mut self.effects)
    }
}
