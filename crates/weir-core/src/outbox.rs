//! The time, the dice, and the effects gathered since the last poll.

use std::collections::VecDeque;
use std::time::Duration;

use crate::message::Body;
use crate::{Effect, LogWrite, Message, NodeId, Now};

pub(crate) struct Outbox {
    pub me: NodeId,
    pub now: Duration,
    pub wall_ns: i64,
    pub rng: fastrand::Rng,
    /// Messages from this node to itself. The core handles them before a poll returns.
    pub to_self: VecDeque<Body>,
    /// When the core next has something to do by itself.
    pub wake: Duration,
    effects: Vec<Effect>,
    writes: Vec<LogWrite>,
    batch: u64,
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
            effects: Vec::new(),
            writes: Vec::new(),
            batch: 1,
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
            self.effects.push(Effect::Send { to, message: Message(body) });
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

    pub fn take(&mut self) -> Vec<Effect> {
        if !self.writes.is_empty() {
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
