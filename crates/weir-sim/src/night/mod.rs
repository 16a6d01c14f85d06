//! One seed's night: a cluster at work, faults, then healing and the demand for progress.

mod bytes;
mod faults;
pub mod three_copies;
mod workload;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use fastrand::Rng;
use weir_core::{Answer, GroupId, Input, NodeId, Obstacle, Outcome, Query, Request, Roster};

pub use self::faults::{Fault, SINGLE};
use crate::check::PIPELINE;
use crate::world::{Cost, Pid, Server, Setup, Sim, Weather, World};
use crate::{Violation, ms};

/// How long the cluster gets to recover.
const PATIENCE: Duration = Duration::from_secs(90);

/// How hard a night is, and so what may be lost in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Climate {
    /// One fault at a time, each once the cluster calls itself healthy. Nothing may be lost.
    Single,
    /// Faults overlap, and one disk at most is wiped. Only a file whose copies were all destroyed
    /// may be lost.
    Storm,
    /// Any disks are wiped. The catalog may forget, but it must recover and invent nothing.
    Disaster,
}

/// What a night that kept every promise came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub length: Duration,
    pub events: u64,
    pub commits: usize,
    /// A hash of the time and place of every event.
    pub digest: u64,
}

/// The director of a night.
#[derive(Clone)]
pub struct Night {
    pub sim: Sim,
    /// The nodes that were destroyed or drained, and never start again.
    gone: Rc<RefCell<BTreeSet<NodeId>>>,
    workers: usize,
}

/// The cluster and the climate that a seed stands for.
pub fn plan(seed: u64) -> (Setup, Climate) {
    let mut rng = Rng::with_seed(!seed);
    let climate =
        [Climate::Single, Climate::Storm, Climate::Storm, Climate::Single, Climate::Disaster]
            [seed as usize % 5];
    let mut share = |most: f64| if rng.bool() { most * rng.f64() } else { 0.0 };
    let roughness = if climate == Climate::Single { 0.02 } else { 0.12 };
    let weather = Weather {
        lost: share(roughness),
        repeated: share(0.1),
        late: share(roughness),
        late_by: ms([5, 200, 3000][rng.usize(..3)]),
        latency: Duration::from_micros([50, 500, 10_000][rng.usize(..3)]),
        keeps_cut_messages: rng.bool(),
        encodes: rng.u8(..8) == 0,
    };
    let setup = Setup {
        seed,
        nodes: [3, 3, 3, 4, 4, 5, 6, 8][rng.usize(..8)] * if seed % 23 == 4 { 2 } else { 1 },
        shards: rng.u16(1..=3),
        timeout: Duration::from_secs([3, 3, 4, 10][rng.usize(..4)]),
        rules: PIPELINE.into(),
        weather,
        cost: Cost::default(),
        is_checked: true,
        checks_invariants: true,
    };
    (setup, climate)
}

pub fn run(seed: u64) -> Result<Report, Violation> {
    let (setup, climate) = plan(seed);
    Sim::run(setup, async move |sim| {
        let night = Night::new(sim, if seed % 7 == 3 { 6 } else { 2 });
        if seed % 3 == 1 {
            night.sim.world().name_racks(3 + seed as usize % 2);
        }
        night.start_all().await;
        match climate {
            Climate::Single => night.single_faults().await,
            Climate::Storm | Climate::Disaster => night.storm(climate).await,
        }
        night.finish().await
    })
}

impl Night {
    /// Each server gets this many programs that run the random workload.
    pub fn new(sim: Sim, workers: usize) -> Self {
        Self { sim, gone: Rc::default(), workers }
    }

    pub fn members(&self) -> Vec<NodeId> {
        self.sim.world().nodes().filter(|node| !self.gone.borrow().contains(node)).collect()
    }

    pub fn start(&self, node: NodeId) {
        let mut world = self.sim.world();
        let Some(pid) = world.start(node) else { return };
        for _ in 0..self.workers {
            world.spawn(pid, async |server| server.work().await);
        }
    }

    pub async fn start_all(&self) {
        let mut nodes = self.members();
        self.sim.world().rng.shuffle(&mut nodes);
        let gap = ms(500) / nodes.len() as u32;
        for node in nodes {
            self.start(node);
            self.sim.sleep_up_to(gap).await;
        }
    }

    pub(crate) fn some_member(&self) -> NodeId {
        let members = self.members();
        members[self.sim.world().rng.usize(..members.len())]
    }

    async fn single_faults(&self) {
        self.recover().await;
        for _ in 0..self.sim.with(|world| world.rng.usize(2..=4)) {
            self.sim.sleep_up_to(ms(2500)).await;
            let fault = faults::SINGLE[self.sim.world().rng.usize(..faults::SINGLE.len())];
            let victim = self.some_member();
            self.sim.world().ledger.retired.clear();
            self.inflict(fault, victim).await;
            self.recover().await;
            self.check_bystanders(fault, victim);
        }
    }

    /// On a network that loses nothing, the loss of one node or rack costs no other node its
    /// membership, and that of one link costs nobody.
    fn check_bystanders(&self, fault: Fault, victim: NodeId) {
        let victims = match fault {
            Fault::RackCut => self.rack_of(victim),
            Fault::CutOneLink => Vec::new(),
            _ => vec![victim],
        };
        let world = &mut *self.sim.world();
        let weather = world.network.weather;
        if let Some(other) = world.ledger.retired.iter().find(|node| !victims.contains(node))
            && weather.lost + weather.late == 0.0
        {
            let detail = format!("{other:?} was retired after {fault:?} of {victim:?}");
            world.ledger.broken("bystanders", detail);
        }
    }

    async fn storm(&self, climate: Climate) {
        // Some storms strike while the cluster is being founded.
        if self.sim.with(|world| world.rng.u8(..4) > 0) {
            self.recover().await;
        }
        self.sim.world().ledger.may_lose = true;
        let (running, mut has_wiped) = (Rc::new(()), false);
        for _ in 0..self.sim.with(|world| world.rng.usize(3..=12)) {
            let mut fault =
                faults::OVERLAPPING[self.sim.world().rng.usize(..faults::OVERLAPPING.len())];
            let odds = if climate == Climate::Disaster { 2 } else { 8 };
            if self.sim.with(|world| world.rng.u8(..odds) == 0)
                && (climate == Climate::Disaster || !has_wiped)
            {
                self.sim.world().ledger.may_forget |= std::mem::replace(&mut has_wiped, true);
                fault = Fault::Wipe;
            }
            let (night, victim, running) = (self.clone(), self.some_member(), running.clone());
            self.sim.spawn(async move {
                night.inflict(fault, victim).await;
                drop(running);
            });
            let gap = self.sim.with(|world| ms([10, 1000, 4000][world.rng.usize(..3)]));
            self.sim.sleep_up_to(gap).await;
        }
        while Rc::strong_count(&running) > 1 {
            self.sim.sleep(ms(100)).await;
        }
    }

    /// Heals everything, lets the workload end, and demands that the cluster comes to rest.
    pub async fn finish(&self) -> Report {
        self.sim.with(|world| {
            let Weather { latency, encodes, .. } = world.network.weather;
            world.network.weather = Weather { latency, encodes, ..Weather::default() };
        });
        self.recover().await;
        self.sim.sleep(ms(1000)).await;
        self.sim.world().is_closing = true;
        self.demand("rest", async || {
            self.sim.sleep(ms(800)).await;
            self.check_health().await?;
            let pids = self.pids();
            self.sim.world().check_settled(&pids)
        })
        .await;
        self.sim.with(|world| Report {
            length: world.now,
            events: world.events,
            commits: world.ledger.commits(),
            digest: world.digest(),
        })
    }

    /// Waits until the cluster calls itself healthy, and every needed file really has its copies.
    pub async fn recover(&self) {
        let waiting = Rc::new(());
        self.sim.spawn(self.clone().accept_losses(Rc::downgrade(&waiting)));
        self.demand("recovery", async || {
            self.check_health().await?;
            let world = self.sim.world();
            let ledger = &world.ledger;
            let mut kept = ledger.needed().filter(|&(id, _)| !ledger.may_be_lost(id));
            match kept.find(|&(id, on)| on.len() < ledger.wanted(id) && !ledger.is_in_overflow(id))
            {
                Some((id, copies)) => Err(format!("{id} has copies only on {copies:?}")),
                None => Ok(()),
            }
        })
        .await;
    }

    /// Plays the operator, who is asked only on a night in which disks may be lost together.
    async fn accept_losses(self, waiting: Weak<()>) {
        while waiting.strong_count() > 0 {
            let (pids, may_forget) = (self.pids(), self.sim.with(|it| it.ledger.may_forget));
            let asks = |pid: &Pid| {
                let obstacles = self.sim.server(*pid).core(|core, _| core.obstacles());
                let is_root_blank = self.sim.with(|it| it.ledger.is_root_blank);
                let asking = obstacles.iter().filter(|(_, it)| *it == Obstacle::MayLackCommits);
                match Vec::from_iter(asking.map(|(group, _)| *group))[..] {
                    [] => false,
                    // The answer reaches every group that asks.
                    [weir_core::GroupId::Root] => may_forget || is_root_blank,
                    _ => may_forget,
                }
            };
            for pid in pids.into_iter().filter(asks) {
                let accept = move |world: &mut World| world.input(pid, Input::AcceptLoss);
                self.sim.world().later(Some(pid), Duration::ZERO, accept);
            }
            self.sim.sleep(ms(1000)).await;
        }
    }

    /// Repeats `check` until it passes. It is a broken promise if that takes too long.
    pub async fn demand(&self, what: &'static str, check: impl AsyncFn() -> Result<(), String>) {
        let obstacle = Rc::new(RefCell::new(String::from("no answer")));
        let (sim, watched) = (self.sim.clone(), Rc::downgrade(&obstacle));
        self.sim.spawn(async move {
            sim.sleep(PATIENCE).await;
            if let Some(obstacle) = watched.upgrade() {
                sim.world().ledger.broken("progress", format!("no {what}: {}", obstacle.borrow()));
            }
        });
        while let Err(cause) = check().await {
            obstacle.replace(cause);
            self.sim.sleep(ms(200)).await;
        }
    }

    fn pids(&self) -> Vec<Pid> {
        self.members().into_iter().filter_map(|node| self.sim.world().pid(node)).collect()
    }

    pub fn operator(&self) -> Server {
        self.sim.server(self.pids()[0])
    }

    pub async fn ask(&self, request: Request) -> Answer {
        self.operator().call(request).await
    }

    /// What `weir status` means by healthy, but for files that are lost.
    async fn check_health(&self) -> Result<(), String> {
        let roster: Roster = self.operator().core(|core, _| core.roster().clone());
        for node in self.sim.with(|world| world.nodes()) {
            let listed =
                roster.members.get(&node).filter(|it| it.is_live()).map(|it| it.incarnation);
            let serving = self.sim.with(|world| world.serving_as(node));
            if listed != serving || serving.is_none() != self.gone.borrow().contains(&node) {
                return Err(format!("{node:?} is listed as {listed:?} and serves as {serving:?}"));
            }
        }
        let (racks, staying) =
            (roster.racks(), Vec::from_iter(roster.staying().map(|it| it.node())));
        let has_place = |beside: &[NodeId]| {
            staying.iter().any(|&it| beside.iter().all(|&other| racks.are_apart(other, it)))
        };
        let has_thirds = self.sim.with(|world| world.ledger.has_thirds);
        let can_part = staying.iter().all(|&one| {
            has_place(&[one]) && (!has_thirds || staying.iter().all(|&it| has_place(&[one, it])))
        });
        for shard in roster.shards() {
            match self.ask(Request::Query(Query::Stats(shard))).await {
                Ok(Outcome::Stats(stats))
                    if stats.settled
                        && stats.floors == roster.floors()
                        && stats.files.under_replicated == stats.files.lost
                        && (stats.together == 0 || !can_part) => {}
                other => return Err(format!("{shard:?} says {other:?}")),
            }
        }
        if self.ask(Request::Query(Query::RootSettled)).await != Ok(Outcome::Settled(true)) {
            return Err("the root group is short of a voter".into());
        }
        // A replica on a node that is gone is one fault less that the group can bear.
        let wanted = racks.voters(GroupId::Root, 0, &staying).len();
        roster.replicas.get(&GroupId::Root).ok_or("the root group's replicas are not known")?;
        for (group, replicas) in &roster.replicas {
            let live =
                replicas.iter().filter(|id| roster.members.get(id).is_some_and(|it| it.is_live()));
            if live.count() < wanted.max(replicas.len()) {
                return Err(format!("{group:?} has its replicas on {replicas:?}"));
            }
        }
        Ok(())
    }
}
