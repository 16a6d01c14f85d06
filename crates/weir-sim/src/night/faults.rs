//! The faults of a night.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_core::{GenId, NodeId, Request, RootOp, Standing};

use super::Night;
use crate::ms;
use crate::world::{Disk, Machine, Stop};

/// What is done to one node, or to all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerCut,
    Wipe,
    OldDisk,
    Pause,
    Isolate,
    Deafen,
    Mute,
    ResetLinks,
    SlowDisk,
    FullMemory,
    Damage,
    ClockJump,
    Destroy,
    Drain,
    AddNode,
    RestartAll,
    Partition,
    CutLinks,
    PowerCutAll,
    FullCluster,
    /// It runs a tenth of the time.
    Limp,
    /// Between it and one other node.
    CutOneLink,
    /// A power cut of all that share its named rack.
    RackCut,
    /// Its core has very long work, and only its standby runs.
    HoldUp,
    /// The disk with its logs finishes no write.
    HungDisk,
}

use Fault::*;

/// Those that must lose nothing when they come one at a time.
pub const SINGLE: &[Fault] = &[
    Crash,
    Crash,
    PowerCut,
    Wipe,
    OldDisk,
    Pause,
    Isolate,
    Deafen,
    Mute,
    ResetLinks,
    SlowDisk,
    FullMemory,
    Damage,
    ClockJump,
    Destroy,
    Destroy,
    Drain,
    AddNode,
    RestartAll,
    FullCluster,
    Limp,
    CutOneLink,
    RackCut,
    HoldUp,
    HungDisk,
];

/// Those that may overlap without the catalog forgetting anything.
pub const OVERLAPPING: &[Fault] = &[
    Crash,
    Crash,
    Crash,
    PowerCut,
    Pause,
    Pause,
    Isolate,
    Deafen,
    Mute,
    ResetLinks,
    SlowDisk,
    FullMemory,
    Damage,
    ClockJump,
    Partition,
    Partition,
    CutLinks,
    PowerCutAll,
    FullCluster,
    AddNode,
    Limp,
    CutOneLink,
    RackCut,
    HoldUp,
    HungDisk,
];

impl Night {
    /// Causes a fault, and after a while ends it.
    pub async fn inflict(&self, fault: Fault, node: NodeId) {
        let span = self.sim.with(|world| {
            let timeout = world.setup.timeout;
            let limit = [ms(50), ms(1000), timeout, timeout * 2][world.rng.usize(..4)];
            world.up_to(limit)
        });
        tracing::info!(t = ?self.sim.now(), "{fault:?} of node {} for {span:?}", node.0);
        match fault {
            Crash => self.outage(&[node], Stop::Crash, span).await,
            PowerCut => self.outage(&[node], Stop::PowerCut, span).await,
            RestartAll => self.outage(&self.members(), Stop::Clean, span).await,
            PowerCutAll => self.outage(&self.members(), Stop::PowerCut, span).await,
            Wipe if self.is_last_trace(node) => {}
            Wipe | OldDisk => {
                let is_blank = fault == Wipe && self.leaves_root_blank(node);
                self.sim.world().ledger.is_root_blank |= is_blank;
                self.swap_disk(node, fault == OldDisk, span).await
            }
            Pause | HoldUp => {
                self.sim.with(|it| if fault == Pause { it.pause(node) } else { it.hold_up(node) });
                self.sim.sleep(span).await;
                self.sim.world().resume(node);
            }
            RackCut => self.outage(&self.rack_of(node), Stop::PowerCut, span).await,
            Limp => self.limp(node, span).await,
            Isolate | Deafen | Mute | Partition | CutLinks | CutOneLink => {
                self.cut(fault, node);
                self.sim.sleep(span).await;
                self.sim.world().heal_cuts();
            }
            ResetLinks => self.sim.with(|world| {
                for peer in world.nodes().filter(|&peer| peer != node) {
                    world.break_links(node, peer);
                    world.reset_link(node, peer);
                    world.reset_link(peer, node);
                }
            }),
            SlowDisk => {
                self.strain(node, span, |it, on| it.sync_limit = ms(if on { 900 } else { 2 })).await
            }
            HungDisk => {
                let until = self.sim.now() + span;
                self.sim.world().machine_mut(node).disk.hang_until(until);
                self.sim.sleep(span).await;
            }
            FullMemory => self.strain(node, span, |machine, on| machine.is_full = on).await,
            // No node has room for a second copy or a repair, and then one dies.
            FullCluster => {
                let fill = |is_full| {
                    self.sim.world().machines.iter_mut().for_each(|it| it.is_full = is_full)
                };
                fill(true);
                self.sim.sleep_up_to(ms(1000)).await;
                self.outage(&[node], Stop::Crash, span).await;
                fill(false);
            }
            Damage => self.damage(node),
            ClockJump => self.sim.with(|it| it.machine_mut(node).wall_offset_ns = it.rng.i64(..)),
            Destroy | Drain if self.members().len() <= 3 => {}
            Destroy => self.destroy(node, self.some_stop()),
            Drain => self.drain(node).await,
            AddNode => self.start(self.sim.with(|world| {
                world.machines.push(Machine::new(&mut world.rng));
                NodeId(world.machines.len() as u16 - 1)
            })),
        }
    }

    /// With every founder blank, the cluster may rightly be founded anew.
    fn is_last_trace(&self, node: NodeId) -> bool {
        let world = self.sim.world();
        let mut others = world.founders_first().into_iter().take(5).filter(|&other| other != node);
        others.all(|other| world.machine(other).disk.logs.is_empty())
    }

    /// Whether most of the root's founders have no log of it once `node` is wiped. The others lost theirs
    /// to a power cut before it was first synced, which nothing can tell from a wipe, and have not
    /// been given a replica since.
    fn leaves_root_blank(&self, node: NodeId) -> bool {
        let world = self.sim.world();
        let founders = Vec::from_iter(world.founders_first().into_iter().take(5));
        // A member with no replica stores a mark in place of the log.
        let has_log = |it: NodeId| {
            let log = world.machine(it).disk.logs.get(&weir_core::GroupId::Root);
            !world.ledger.cut_without_replica.contains(&it)
                || log.is_some_and(|records| !records[0].starts_with(b"member"))
        };
        founders.iter().filter(|&&it| it == node || !has_log(it)).count() * 2 > founders.len()
    }

    pub fn destroy(&self, node: NodeId, how: Stop) {
        self.gone.borrow_mut().insert(node);
        self.sim.world().stop(node, how);
        self.sim.world().swap_disk(node, Disk::default(), BTreeMap::new());
    }

    /// The members that share a named rack with `node`, if the rest can do without them.
    pub(super) fn rack_of(&self, node: NodeId) -> Vec<NodeId> {
        let rack = |node| self.sim.with(|world| world.machine(node).rack.clone());
        let racks: BTreeSet<_> = self.members().into_iter().map(rack).collect();
        let can_spare = racks.len() >= 3 && !racks.contains(&None);
        let shares = |other: &NodeId| *other == node || can_spare && rack(*other) == rack(node);
        self.members().into_iter().filter(shares).collect()
    }

    async fn limp(&self, node: NodeId, span: Duration) {
        let (end, period) = (self.sim.now() + span, ms(self.sim.world().rng.u64(50..1000)));
        while self.sim.now() < end {
            self.sim.world().pause(node);
            self.sim.sleep(period * 9 / 10).await;
            self.sim.world().resume(node);
            self.sim.sleep(period / 10).await;
        }
    }

    pub(super) fn some_stop(&self) -> Stop {
        if self.sim.world().rng.bool() { Stop::Crash } else { Stop::PowerCut }
    }

    async fn outage(&self, nodes: &[NodeId], how: Stop, span: Duration) {
        nodes.iter().for_each(|&node| self.sim.world().stop(node, how));
        self.sim.sleep(span).await;
        for &node in nodes {
            self.start(node);
            self.sim.sleep_up_to(ms(300)).await;
        }
    }

    async fn swap_disk(&self, node: NodeId, is_old: bool, span: Duration) {
        let (mut disk, mut copies) = Default::default();
        if is_old {
            (disk, copies) = self.sim.with(|world| {
                let (mut disk, copies) =
                    (world.machine(node).disk.clone(), world.machine(node).copies.clone());
                disk.crash(&mut world.rng);
                (disk, copies)
            });
            self.sim.sleep_up_to(ms(3000)).await;
        }
        let how = self.some_stop();
        self.sim.world().stop(node, how);
        self.sim.world().swap_disk(node, disk, copies);
        self.outage(&[node], how, span).await;
    }

    async fn strain(&self, node: NodeId, span: Duration, set: fn(&mut Machine, bool)) {
        set(self.sim.world().machine_mut(node), true);
        self.sim.sleep(span).await;
        set(self.sim.world().machine_mut(node), false);
    }

    fn cut(&self, fault: Fault, node: NodeId) {
        let world = &mut *self.sim.world();
        let sides: Vec<bool> = world.nodes().map(|_| world.rng.bool()).collect();
        let other = NodeId(world.rng.u16(..sides.len() as u16));
        let is_one_way = world.rng.u8(..3) == 0;
        for (from, from_side) in world.nodes().zip(&sides) {
            for (to, to_side) in world.nodes().zip(&sides) {
                let is_cut = match fault {
                    Isolate => from == node || to == node,
                    Deafen => to == node,
                    Mute => from == node,
                    CutOneLink => {
                        (from, to) == (node, other) || (to, from) == (node, other) && !is_one_way
                    }
                    Partition => from_side != to_side && (*from_side || !is_one_way),
                    _ => world.rng.u8(..4) == 0,
                };
                if is_cut && from != to {
                    world.network.cut(from, to);
                }
            }
        }
    }

    /// The node finds some of its copies unreadable. Where nothing may be lost, they are committed
    /// ones, so that the next fault can wait for their repair.
    fn damage(&self, node: NodeId) {
        let world = &mut *self.sim.world();
        let Some(pid) = world.reach(node, node).map(|process| process.pid) else { return };
        let needed: BTreeSet<GenId> = world.ledger.needed().map(|(id, _)| id).collect();
        let is_second = |id: &GenId| world.ledger.may_lose && id.home.node() != node;
        let held =
            world.machine(node).copies.keys().filter(|id| needed.contains(id) || is_second(id));
        for id in held.copied().step_by(2).collect::<Vec<_>>() {
            world.damage_copy(pid, id);
        }
    }

    /// As `weir drain` does it.
    async fn drain(&self, node: NodeId) {
        if self.ask(Request::Root(RootOp::Drain { node })).await.is_err() {
            return;
        }
        self.demand("the drain", async || {
            self.check_health().await?;
            self.operator().core(|core, _| {
                let roster = core.roster();
                let has_replica = roster.replicas.values().any(|replicas| replicas.contains(&node));
                let is_waiting =
                    roster.members[&node].standing == Standing::Draining && has_replica;
                if is_waiting { Err(format!("{node:?} keeps a replica")) } else { Ok(()) }
            })
        })
        .await;
        // From here on another node is asked, since this one may leave before it has the answer.
        self.gone.borrow_mut().insert(node);
        if self.ask(Request::Root(RootOp::Remove { node })).await.is_err() {
            self.gone.borrow_mut().remove(&node);
        } else {
            self.sim.sleep_up_to(ms(1000)).await;
            self.destroy(node, Stop::Crash);
        }
    }
}
