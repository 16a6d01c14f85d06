//! Keeps a node's lease and its groups' leaders while its core is held up by other work.
//!
//! The standby has a thread, a lock and connections of its own, and is silent while the core keeps
//! time. After each poll the core leaves it what it needs.
//!
//! | When | The standby |
//! |---|---|
//! | The core's tick is late | repeats each replica's heartbeat, or its answer. Raft takes those for copies that the network has made |
//! | Half of the lease is gone | asks the standby of the root's leader to renew it |
//! | It is asked that | has a majority of the voters' standbys confirm the term, and then answers as the core would |
//! | A voter asks for an echo | sends it, which shows how quick this process and its link are |
//!
//! It does nothing else, so when it wakes late, the whole process is being kept from running. That
//! is how a node knows that it limps. A leader that limps may be too busy to hand over, so voters that
//! do not limp take no heartbeat from its standby.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Config, Incarnation, Input, LEASE_SHARE, Message, NodeId, TICK};
use weir_catalog::root::Leases;
use weir_proto::message::{Body, Heartbeat, LeaseVerdict, ToStandby, ToVoter};
use weir_proto::replica_id::ReplicaId;

/// Its sleeps, in milliseconds. They vary, so that they cannot fall into step with a limp.
const SLEEP_MS: std::ops::Range<u64> = 20..100;

/// With no replica it has only the lease to watch, and sleeps this long unless that is due. A new
/// replica is a learner at first, whose silence or limp holds up nobody.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// A thread that wakes no later than this is on time.
const SLACK: Duration = Duration::from_millis(10);

/// A core that has not been polled for this many timeouts is stuck, and must be replaced.
const STUCK_TIMEOUTS: u32 = 3;

/// A node limps once it has lost this much time, of which it forgets most over `LOSS_FADES`.
const LIMPING_LOSS: Duration = Duration::from_millis(700);
const LOSS_FADES: Duration = Duration::from_secs(3);

/// One pause counts for no more than this, since it does not make a limp.
const LONGEST_LOSS: Duration = Duration::from_millis(400);

/// The most heartbeats that wait for one confirmation.
const MAX_ASKED: usize = 4096;

/// Both the core and the standby's thread have one of these.
#[derive(Clone)]
pub struct Standby(Arc<Mutex<State>>);

/// What the standby asks its shell to do.
#[derive(Debug)]
pub enum StandbyEffect {
    /// For that node's standby.
    Send { to: NodeId, message: Message },
    /// For the core, whenever it is free.
    Tell(Input),
    /// [`Standby::lease_until`] has moved on.
    Renewed,
}

/// Where the core stood at its last poll.
#[derive(Default)]
pub(crate) struct Handover {
    pub polled_at: Duration,
    pub tick_by: Duration,
    pub has_replicas: bool,
    /// While the node may serve.
    pub lease: Option<Lease>,
    pub root_leader: Option<NodeId>,
    /// Its replica in the root group, and that replica's term. No vote for a later one has been sent.
    pub root_replica: Option<(ReplicaId, u64)>,
    /// While that replica leads: its record of the leases, and the voters.
    pub granting: Option<(Arc<Mutex<Leases>>, Vec<ReplicaId>)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Lease {
    pub incarnation: Incarnation,
    pub until: Duration,
    pub heard_at: Duration,
}

struct State {
    me: NodeId,
    timeout: Duration,
    rng: fastrand::Rng,
    core: Handover,
    /// What the core's replicas would say to show that they are there, and when that is next due.
    heartbeats: Vec<(NodeId, Body)>,
    beat_at: Duration,
    longest_wait: Duration,
    asked_at: Duration,
    /// The heartbeats that wait for the next confirmation, and the one that is under way.
    asked: Vec<Heartbeat>,
    confirmation: Option<Confirmation>,
    wake_at: Duration,
    woke_at: Duration,
    lost: Duration,
    effects: Vec<StandbyEffect>,
}

struct Confirmation {
    nonce: u64,
    term: u64,
    began_at: Duration,
    heartbeats: Vec<Heartbeat>,
    confirmed: BTreeSet<ReplicaId>,
}

impl Standby {
    pub(crate) fn new(config: &Config, now: Duration) -> Self {
        Self(Arc::new(Mutex::new(State {
            me: config.node,
            timeout: config.timeout,
            rng: fastrand::Rng::with_seed(!config.seed),
            core: Handover::default(),
            heartbeats: Vec::new(),
            beat_at: now,
            longest_wait: Duration::ZERO,
            asked_at: now,
            asked: Vec::new(),
            confirmation: None,
            wake_at: now,
            woke_at: now,
            lost: Duration::ZERO,
            effects: Vec::new(),
        })))
    }

    /// Call it at the time that it last returned, on the steady clock.
    pub fn wake(&self, now: Duration) -> (Vec<StandbyEffect>, Duration) {
        let mut state = self.0.lock();
        state.note_lateness(now);
        if !state.is_stuck(now) {
            state.beat_if_late(now);
            state.ask_if_due(now);
            state.confirmation.take_if(|it| now > it.began_at + TICK * 5);
            state.confirm(now);
        }
        (std::mem::take(&mut state.effects), state.wake_at)
    }

    pub fn handle(&self, now: Duration, from: NodeId, message: Message) -> Vec<StandbyEffect> {
        let mut state = self.0.lock();
        if let Body::Standby(message) = message.0
            && !state.is_stuck(now)
        {
            state.handle(now, from, message);
        }
        std::mem::take(&mut state.effects)
    }

    /// When this node stops serving unless it hears more. The core may not know of the last renewal.
    pub fn lease_until(&self) -> Duration {
        self.0.lock().core.lease.map_or(Duration::ZERO, |lease| lease.until)
    }

    /// The longest that this node's heartbeats have been late.
    pub fn longest_wait(&self) -> Duration {
        self.0.lock().longest_wait
    }

    /// Whether the process is being kept from running for much of the time.
    pub(crate) fn limps(&self) -> bool {
        self.0.lock().limps()
    }

    /// Call it before any effect of the poll is carried out.
    pub(crate) fn polled(&self, mut core: Handover) {
        let mut state = self.0.lock();
        if let (Some(new), Some(old)) = (&mut core.lease, state.core.lease)
            && new.incarnation == old.incarnation
        {
            (new.until, new.heard_at) = (new.until.max(old.until), new.heard_at.max(old.heard_at));
        }
        state.beat_at = state.beat_at.max(core.tick_by);
        state.core = core;
    }

    /// The core has seen to its own heartbeats, and these are what would stand in for the next.
    pub(crate) fn ticked(&self, now: Duration, heartbeats: Vec<(NodeId, Body)>) {
        let mut state = self.0.lock();
        state.beaten(now);
        state.heartbeats = heartbeats;
    }
}

impl State {
    fn limps(&self) -> bool {
        self.lost >= LIMPING_LOSS
    }

    fn is_stuck(&self, now: Duration) -> bool {
        now > self.core.polled_at + self.timeout * STUCK_TIMEOUTS
    }

    fn note_lateness(&mut self, now: Duration) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.woke_at, now));
        let kept = LOSS_FADES.div_duration_f64(LOSS_FADES + passed);
        let late = now.saturating_sub(self.wake_at);
        let late = if late > SLACK { late.min(LONGEST_LOSS) } else { Duration::ZERO };
        self.lost = self.lost.mul_f64(kept) + late;
        self.wake_at = now + Duration::from_millis(self.rng.u64(SLEEP_MS));
        if let Some(lease) = self.core.lease.filter(|_| !self.core.has_replicas) {
            let low_at = lease.until.saturating_sub(self.half_lease());
            self.wake_at = low_at.clamp(self.wake_at, now + LONGEST_SLEEP);
        }
    }

    fn half_lease(&self) -> Duration {
        self.timeout.mul_f64(LEASE_SHARE / 2.0)
    }

    fn beat_if_late(&mut self, now: Duration) {
        if now > self.beat_at + SLACK * 2 {
            self.beaten(now);
            for (to, mut body) in self.heartbeats.clone() {
                if let Body::Voter(_, ToVoter::Raft { limps, .. }) = &mut body {
                    *limps = self.limps();
                }
                self.send(to, ToStandby::ForCore(Box::new(body)), now);
            }
        }
    }

    fn beaten(&mut self, now: Duration) {
        let waited = now.saturating_sub(std::mem::replace(&mut self.beat_at, now + TICK));
        if self.core.lease.is_some() {
            self.longest_wait = self.longest_wait.max(waited);
        }
    }

    fn ask_if_due(&mut self, now: Duration) {
        let half = self.half_lease();
        let is_low = self.core.lease.is_some_and(|lease| (now..now + half).contains(&lease.until));
        if is_low && now >= self.asked_at + half / 8 {
            self.ask(now);
        }
    }

    fn ask(&mut self, now: Duration) {
        if let (Some(lease), Some(leader)) = (self.core.lease, self.core.root_leader) {
            self.asked_at = now;
            let (incarnation, deaf_for) = (lease.incarnation, now.saturating_sub(lease.heard_at));
            let heartbeat = Heartbeat { incarnation, sent: now, deaf_for, urgent: true };
            self.send(leader, ToStandby::Renew(heartbeat), now);
        }
    }

    fn handle(&mut self, now: Duration, from: NodeId, message: ToStandby) {
        match message {
            ToStandby::ForCore(body) => {
                if let Body::Voter(_, ToVoter::Raft { limps: true, message, .. }) = &*body
                    && message.is_from_leader()
                    && !self.limps()
                {
                    return;
                }
                if let Body::Lease { incarnation, sent, verdict } = *body {
                    self.answered(now, incarnation, sent, verdict);
                }
                let message = Message::from(*body);
                self.effects.push(StandbyEffect::Tell(Input::Message { from, message }));
            }
            ToStandby::Echo { group, nonce } => {
                let answer = Box::new(Body::Voter(group, ToVoter::Echoed { nonce }));
                self.send(from, ToStandby::ForCore(answer), now);
            }
            ToStandby::Renew(heartbeat) => {
                if let Some((leases, _)) = &self.core.granting
                    && self.asked.len() < MAX_ASKED
                {
                    leases.lock().heard(&heartbeat, now);
                    self.asked.push(heartbeat);
                    self.confirm(now);
                }
            }
            ToStandby::Confirm { replica_id, term, nonce } => {
                if self.core.root_replica == Some((replica_id, term)) {
                    self.send(from, ToStandby::Confirmed { replica_id, nonce }, now);
                }
            }
            ToStandby::Confirmed { replica_id, nonce } => {
                if let Some(confirmation) =
                    self.confirmation.as_mut().filter(|it| it.nonce == nonce)
                {
                    confirmation.confirmed.insert(replica_id);
                    self.grant_if_confirmed(now);
                }
            }
        }
    }

    fn answered(&mut self, now: Duration, of: Incarnation, sent: Duration, verdict: LeaseVerdict) {
        let is_ours = |lease: &&mut Lease| lease.incarnation == of && sent <= now;
        let Some(lease) = self.core.lease.as_mut().filter(is_ours) else { return };
        lease.heard_at = now;
        match verdict {
            LeaseVerdict::Granted => {
                lease.until = lease.until.max(sent + self.timeout.mul_f64(LEASE_SHARE));
                self.effects.push(StandbyEffect::Renewed);
            }
            LeaseVerdict::AskAgain => self.ask(now),
            LeaseVerdict::Retired | LeaseVerdict::Removed => {}
        }
    }

    /// Starts a confirmation for the heartbeats that have come, unless one is under way.
    fn confirm(&mut self, now: Duration) {
        if self.asked.is_empty() || self.confirmation.is_some() {
            return;
        }
        let heartbeats = std::mem::take(&mut self.asked);
        let (Some((_, term)), Some((_, voters))) =
            (self.core.root_replica, self.core.granting.clone())
        else {
            return;
        };
        let (nonce, confirmed) = (self.rng.u64(..), BTreeSet::new());
        self.confirmation =
            Some(Confirmation { nonce, term, began_at: now, heartbeats, confirmed });
        for replica_id in voters {
            self.send(replica_id.node(), ToStandby::Confirm { replica_id, term, nonce }, now);
        }
    }

    fn grant_if_confirmed(&mut self, now: Duration) {
        let (Some((_, term)), Some((leases, voters))) =
            (self.core.root_replica, self.core.granting.clone())
        else {
            return;
        };
        let has_majority = |it: &mut Confirmation| {
            let confirmed = voters.iter().filter(|id| it.confirmed.contains(id)).count();
            it.term == term && confirmed > voters.len() / 2
        };
        let Some(confirmation) = self.confirmation.take_if(has_majority) else { return };
        for heartbeat @ Heartbeat { incarnation, sent, .. } in confirmation.heartbeats {
            let verdict = leases.lock().renewal(&heartbeat);
            if let Some(verdict) = verdict {
                let answer = Box::new(Body::Lease { incarnation, sent, verdict });
                self.send(incarnation.node(), ToStandby::ForCore(answer), now);
            }
        }
        self.confirm(now);
    }

    fn send(&mut self, to: NodeId, message: ToStandby, now: Duration) {
        if to == self.me {
            self.handle(now, to, message);
        } else {
            self.effects.push(StandbyEffect::Send { to, message: Body::Standby(message).into() });
        }
    }
}
