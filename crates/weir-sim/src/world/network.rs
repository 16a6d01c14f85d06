//! The network between the cores, and what their shells learn from broken connections.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{Input, Message, NodeId};

use super::{Event, Pid, World};
use crate::fuzz::Garbler;
use crate::ms;

/// The longest pause between two dials of one node, as in the server.
const LONGEST_PAUSE: Duration = ms(250);

/// How the network treats messages. Shares are of all messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// Each message takes from one to two times this.
    pub latency: Duration,
    pub lost: f64,
    pub repeated: f64,
    /// Held up for as much as `late_by`, while later ones pass.
    pub late: f64,
    pub late_by: Duration,
    /// Whether what is sent across a cut arrives when it heals, as TCP would have it.
    pub keeps_cut_messages: bool,
    /// Whether messages travel as bytes, which are then counted.
    pub encodes: bool,
}

/// What one node has sent and received.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

pub struct Network {
    pub weather: Weather,
    pub traffic: FxHashMap<NodeId, Traffic>,
    pub garbler: Garbler,
    /// What a node's slow link adds to each message that it sends or receives.
    pub lags: std::collections::BTreeMap<NodeId, Duration>,
    /// How many messages have been sent round a link.
    pub detours: u64,
    /// Senders and the receivers that they cannot reach.
    cuts: BTreeSet<(NodeId, NodeId)>,
    held: Vec<(Pid, Pid, Message)>,
    links: FxHashMap<(NodeId, NodeId), Link>,
}

#[derive(Default)]
struct Link {
    /// When the last message in order arrives.
    busy_until: Duration,
    /// When a message last left on it.
    used_at: Option<Duration>,
    dials_at: Duration,
    failed_dials: u32,
    has_carried: bool,
}

impl Network {
    pub(super) fn new(weather: Weather) -> Self {
        Self {
            weather,
            traffic: FxHashMap::default(),
            garbler: Garbler::default(),
            lags: Default::default(),
            detours: 0,
            cuts: BTreeSet::new(),
            held: Vec::new(),
            links: FxHashMap::default(),
        }
    }

    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cuts.insert((from, to));
    }

    pub fn is_open(&self, one: NodeId, other: NodeId) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }
}

impl World {
    pub fn heal_cuts(&mut self) {
        self.network.cuts.clear();
        for (from, to, message) in std::mem::take(&mut self.network.held) {
            if self.process(from).is_some() {
                self.carry(from, to, message, Duration::ZERO);
            }
        }
    }

    pub fn latency(&mut self) -> Duration {
        self.network.weather.latency + self.up_to(self.network.weather.latency)
    }

    pub(super) fn send(&mut self, from: Pid, to: NodeId, mut message: Message) {
        let (weather, mut cost) = (self.network.weather, Duration::ZERO);
        if usize::from(to.0) >= self.machines.len() {
            return;
        }
        self.network.detours += u64::from(message.is_detour());
        if weather.encodes {
            let (passed, took) =
                self.setup.cost.time(|| self.through_bytes(from.node, to, message));
            let Some((decoded, bytes)) = passed else { return self.reset_link(to, from.node) };
            message = decoded;
            cost = self.cost_of(from.node, to, bytes) + took / 2;
        }
        let Some(receiver) = self.pid(to) else { return self.dial_later(from, to) };
        if self.is_left_behind(from, receiver, &message) {
            return;
        }
        if self.network.cuts.contains(&(from.node, to)) {
            if weather.keeps_cut_messages {
                self.network.held.push((from, receiver, message));
            }
        } else if !self.chance(weather.lost) {
            if self.chance(weather.repeated) {
                self.carry(from, receiver, message.clone(), cost);
            }
            self.carry(from, receiver, message, cost);
        }
    }

    fn cost_of(&mut self, from: NodeId, to: NodeId, bytes: u32) -> Duration {
        let (cost, now, round_trip) = (self.setup.cost, self.now, self.latency() * 2);
        let is_open = self.network.links.get(&(to, from)).is_some_and(|it| it.used_at.is_some());
        let link = self.network.links.entry((from, to)).or_default();
        let used_at = link.used_at.replace(now);
        let mut total = cost.per_byte * bytes;
        if used_at != Some(now) {
            total += cost.per_message;
        }
        if used_at.is_none() && !is_open && !cost.per_handshake.is_zero() {
            link.busy_until = link.busy_until.max(now + round_trip * 3);
            total += cost.per_handshake;
        }
        total
    }

    fn through_bytes(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: Message,
    ) -> Option<(Message, u32)> {
        let mut bytes = Vec::new();
        self.meter.run(from, || weir_core::encode(&message, &mut bytes)).expect("it encodes");
        for node in [from, to] {
            let traffic = self.network.traffic.entry(node).or_default();
            traffic.messages += 1;
            traffic.bytes += bytes.len() as u64;
        }
        self.network.garbler.pass(&mut bytes);
        // In a large cluster, the receivers share one message's memory.
        let is_decoded = self.machines.len() < 20
            || self.setup.cost.core_percent > 0
            || self.meter.nodes.contains(&to);
        let decoded = if is_decoded {
            self.meter.run(to, || weir_core::decode(&bytes)).ok()?
        } else {
            message
        };
        Some((decoded, bytes.len() as u32))
    }

    fn carry(&mut self, sender: Pid, to: Pid, message: Message, cost: Duration) {
        let (weather, from) = (self.network.weather, sender.node);
        let mut at = self.occupy(sender, cost) + self.latency();
        at += [from, to.node].iter().filter_map(|it| self.network.lags.get(it)).sum::<Duration>();
        let link = self.network.links.entry((from, to.node)).or_default();
        let is_new = !std::mem::replace(&mut link.has_carried, true);
        at = at.max(link.busy_until);
        (link.busy_until, link.failed_dials) = (at, 0);
        if self.chance(weather.late) {
            at += self.up_to(weather.late_by);
        }
        for (node, peer) in [(from, to.node), (to.node, from)].into_iter().filter(|_| is_new) {
            if let Some(process) = &mut self.machine_mut(node).process {
                process.peers.insert(peer);
            }
        }
        self.schedule(at, Some(to), Event::Arrival(Input::Message { from, message }, cost));
    }

    /// Tells `peer` that its connection with `node` has closed. It then dials.
    pub fn reset_link(&mut self, node: NodeId, peer: NodeId) {
        self.forget_link(node, peer);
        if let Some(pid) = self.pid(peer).filter(|_| self.network.is_open(node, peer)) {
            let at = self.now + self.latency();
            self.schedule(at, Some(pid), Event::Input(Input::LinkBroke(node)));
            self.schedule(at, Some(pid), Event::Dial(node));
        }
    }

    pub(super) fn forget_link(&mut self, node: NodeId, peer: NodeId) {
        self.network.links.remove(&(node, peer));
        self.network.links.remove(&(peer, node));
    }

    fn dial_later(&mut self, from: Pid, to: NodeId) {
        let link = self.network.links.entry((from.node, to)).or_default();
        if link.dials_at < self.now {
            link.dials_at = self.now + (ms(1) * (1 << link.failed_dials.min(8))).min(LONGEST_PAUSE);
            link.failed_dials += 1;
            let at = link.dials_at;
            self.schedule(at, Some(from), Event::Dial(to));
        }
    }

    pub(super) fn dial(&mut self, from: Pid, node: NodeId) {
        if self.machine(node).is_on && self.network.is_open(from.node, node) {
            let (at, dialled) = (self.now + self.latency() * 2, self.clock(from.node).steady);
            self.schedule(at, Some(from), Event::Input(Input::LinkBroke(node)));
            if self.pid(node).is_none() {
                self.schedule(at, Some(from), Event::Input(Input::Refused { node, dialled }));
            }
        }
    }
}
