//! One host and its server process: clocks, starting, stopping and pausing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxHashMap;
use weir_core::{
    Answer, Bookmarks, Config, Core, Fate, GenId, Host, Incarnation, NodeId, Now, Progress, Racks,
    Recovered, RequestId, Sum,
};

use super::program::ProgramId;
use super::{Disk, Event, World};
use crate::check::Sights;
use crate::ms;
use crate::plane::{Hardware, Plane};

/// How far a steady clock may run fast or slow, in parts per million.
const DRIFT_PPM: i64 = 2000;

/// One start of a node's server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pid {
    pub node: NodeId,
    start: u32,
}

pub struct Machine {
    pub process: Option<Process>,
    /// It comes and goes with the process.
    pub plane: Option<Rc<Plane>>,
    pub hardware: Hardware,
    pub disk: Disk,
    /// They are in the cluster's folder, so they outlast the disk.
    pub bookmarks: Bookmarks,
    /// The copies in memory or on disk, whole where there is a sum.
    pub copies: BTreeMap<GenId, Option<Sum>>,
    /// A host that is on refuses connections while it has no server. One that is off is silent.
    pub is_on: bool,
    /// With no room, its writers stall, and it takes no second copies or repairs.
    pub is_full: bool,
    /// The longest that a sync takes.
    pub sync_limit: Duration,
    pub rack: Option<String>,
    /// Those of the release that is installed. It may change only while no server runs.
    pub levels: weir_core::Levels,
    pub wall_offset_ns: i64,
    steady_offset: Duration,
    drift_ppm: i64,
    starts: u32,
}

pub struct Process {
    pub pid: Pid,
    pub core: Core,
    /// The requests that programs wait for, and the generations that they track.
    pub answers: FxHashMap<RequestId, Option<Answer>>,
    pub fates: BTreeMap<GenId, Option<Fate>>,
    pub growing: BTreeMap<GenId, Progress>,
    pub sights: Sights,
    /// The nodes that it has a connection with.
    pub(super) peers: BTreeSet<NodeId>,
    /// While it is paused, what has happened to it meanwhile.
    pub(super) backlog: Option<Vec<Event>>,
    /// Likewise while only its standby runs.
    pub(super) held: Option<Vec<Event>>,
    /// What has happened to it while its processor was busy.
    pub(super) queued: VecDeque<Event>,
    pub(super) busy_until: Duration,
    pub(super) waiters: Vec<ProgramId>,
    pub(super) poll_at: Duration,
}

/// How a server ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// `weir down`: whole copies are saved first.
    Clean,
    /// Its sockets close, and only the copies that had spilled survive.
    Crash,
    /// Like a crash, but nobody is told.
    PowerCut,
}

impl Machine {
    pub fn new(rng: &mut Rng) -> Self {
        Self {
            process: None,
            plane: None,
            hardware: Hardware::default(),
            disk: Disk::default(),
            bookmarks: Bookmarks::default(),
            copies: BTreeMap::new(),
            is_on: true,
            is_full: false,
            sync_limit: ms(2),
            rack: None,
            levels: weir_core::Levels::SPOKEN,
            wall_offset_ns: rng.i64(..1 << 60),
            steady_offset: if rng.bool() { ms(rng.u64(..1 << 32)) } else { Duration::ZERO },
            drift_ppm: rng.i64(-DRIFT_PPM..=DRIFT_PPM),
            starts: 0,
        }
    }
}

impl World {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.machines.len() as u16).map(NodeId)
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[usize::from(node.0)]
    }

    pub fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }

    pub fn racks(&self) -> Racks {
        Racks::new(self.nodes().map(|node| (node, self.machine(node).rack.as_deref())), |_| false)
    }

    pub fn founders_first(&self) -> Vec<NodeId> {
        self.racks().founders_first(&Vec::from_iter(self.nodes()))
    }

    /// Deals the machines out over this many named racks.
    pub fn name_racks(&mut self, racks: usize) {
        for (nth, machine) in self.machines.iter_mut().enumerate() {
            machine.rack = Some(format!("r{}", nth % racks));
        }
    }

    pub fn pid(&self, node: NodeId) -> Option<Pid> {
        Some(self.machines.get(usize::from(node.0))?.process.as_ref()?.pid)
    }

    pub fn pids(&self) -> Vec<Pid> {
        self.nodes().filter_map(|node| self.pid(node)).collect()
    }

    pub fn process(&self, pid: Pid) -> Option<&Process> {
        self.machine(pid.node).process.as_ref().filter(|process| process.pid == pid)
    }

    pub fn process_mut(&mut self, pid: Pid) -> Option<&mut Process> {
        self.machine_mut(pid.node).process.as_mut().filter(|process| process.pid == pid)
    }

    /// The time as `node` reads it.
    pub fn clock(&self, node: NodeId) -> Now {
        let (machine, true_ns) = (self.machine(node), self.now.as_nanos() as i64);
        let steady_ns = true_ns + true_ns * machine.drift_ppm / 1_000_000;
        Now {
            steady: machine.steady_offset + Duration::from_nanos(steady_ns as u64),
            wall_ns: machine.wall_offset_ns.wrapping_add(true_ns),
        }
    }

    /// The incarnation under which `node` would answer a program now.
    pub fn serving_as(&self, node: NodeId) -> Option<Incarnation> {
        let core = &self.process(self.pid(node)?)?.core;
        let now = self.clock(node);
        core.incarnation()
            .filter(|_| core.is_serving(now) || now.steady < core.standby().lease_until())
    }

    /// Starts a server, unless one is running.
    pub fn start(&mut self, node: NodeId) -> Option<Pid> {
        if self.pid(node).is_some() {
            return None;
        }
        tracing::info!(t = ?self.now, "starting node {}", node.0);
        let config = Config {
            node,
            host: Host {
                name: format!("n{}", node.0),
                rack: self.machine(node).rack.clone(),
                levels: self.machine(node).levels,
                ..Host::default()
            },
            nodes: self.founders_first(),
            rules: self.setup.rules.clone(),
            rules_date: 0,
            catalog_bytes: usize::MAX,
            shards: self.setup.shards,
            timeout: self.setup.timeout,
            seed: self.rng.u64(..),
            checks_invariants: self.setup.is_checked || self.setup.checks_invariants,
        };
        let (now, machine) = (self.clock(node), self.machine_mut(node));
        let disk = Recovered {
            logs: machine.disk.logs.clone().into_iter().collect(),
            copies: machine.copies.iter().filter_map(|(&id, &sum)| Some((id, sum?))).collect(),
            bookmarks: machine.bookmarks.clone(),
            level: machine.disk.level,
        };
        let core = match Core::new(config, disk, now) {
            Ok(core) => core,
            Err(cause) => {
                self.ledger.broken("restart", cause);
                return None;
            }
        };
        machine.starts += 1;
        machine.is_on = true;
        let pid = Pid { node, start: machine.starts };
        machine.process = Some(Process {
            pid,
            core,
            answers: FxHashMap::default(),
            fates: BTreeMap::new(),
            growing: BTreeMap::new(),
            sights: Sights::default(),
            peers: BTreeSet::new(),
            backlog: None,
            held: None,
            queued: VecDeque::new(),
            busy_until: Duration::ZERO,
            waiters: Vec::new(),
            poll_at: Duration::MAX,
        });
        self.start_plane(pid);
        self.poll_soon(pid);
        self.schedule(self.now, Some(pid), Event::Standby);
        self.spawn(pid, async |server| server.report_progress().await);
        Some(pid)
    }

    pub fn stop(&mut self, node: NodeId, how: Stop) {
        let Some(process) = self.machine_mut(node).process.take() else { return };
        tracing::info!(t = ?self.now, "stopping node {}: {how:?}", node.0);
        self.programs.kill(process.pid);
        self.stop_plane(node, how != Stop::PowerCut);
        let machine = &mut self.machines[usize::from(node.0)];
        machine.disk.crash(&mut self.rng);
        if !machine.disk.logs.contains_key(&weir_core::GroupId::Root) {
            self.ledger.cut_without_replica.insert(node);
        }
        machine.is_on = how != Stop::PowerCut;
        if how == Stop::Clean {
            machine.bookmarks = process.core.last_bookmarks();
        }
        for (id, sum) in machine.copies.clone() {
            if sum.is_none() || (how != Stop::Clean && self.rng.u8(..3) > 0) {
                self.destroy_copy(node, id);
            }
        }
        for peer in process.peers {
            match how {
                Stop::Clean | Stop::Crash => self.reset_link(node, peer),
                Stop::PowerCut => self.forget_link(node, peer),
            }
        }
    }

    /// Gives a stopped node another disk: an empty one, or an old image of its own.
    pub fn swap_disk(&mut self, node: NodeId, disk: Disk, copies: BTreeMap<GenId, Option<Sum>>) {
        tracing::info!(t = ?self.now, "node {} gets a disk with {} logs", node.0, disk.logs.len());
        for id in self.machine(node).copies.clone().into_keys() {
            self.destroy_copy(node, id);
        }
        self.machine_mut(node).disk = disk;
        for (id, sum) in copies.into_iter().filter(|(_, sum)| sum.is_some()) {
            self.store_copy(node, id, sum);
        }
    }

    pub fn pause(&mut self, node: NodeId) {
        if let Some(process) = &mut self.machine_mut(node).process {
            process.backlog.get_or_insert_default();
        }
    }

    /// Like a pause, as when the core has very long work. Its standby goes on.
    pub fn hold_up(&mut self, node: NodeId) {
        if let Some(process) = &mut self.machine_mut(node).process {
            process.held.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, node: NodeId) {
        let Some(process) = &mut self.machine_mut(node).process else { return };
        let pid = process.pid;
        for event in [process.held.take(), process.backlog.take()].into_iter().flatten().flatten() {
            self.schedule(self.now, Some(pid), event);
        }
    }

    /// The process on `to`, if `from` and it can talk both ways now.
    pub fn reach(&self, from: NodeId, to: NodeId) -> Option<&Process> {
        self.process(self.pid(to)?).filter(|process| {
            process.backlog.is_none() && process.held.is_none() && self.network.is_open(from, to)
        })
    }
}
