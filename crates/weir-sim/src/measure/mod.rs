//! Scenarios that measure the protocol, in virtual time. Unless a [`Cost`] is given, processors
//! are infinitely fast and links infinitely wide, so the figures are counts and waits, not speeds.

pub mod burst;
pub mod death;
pub mod directory;
pub mod scans;
pub mod size;
pub mod storm;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Config, DirId, GenId, GroupId, NodeId, Over};

use crate::ms;
use crate::night::Night;
use crate::world::{Cost, Server, Setup, Sim, Traffic, Weather};

/// The mean round trip in these scenarios.
pub const ROUND_TRIP: Duration = ms(1);

/// A cluster with the server's defaults, on a network that loses nothing.
pub fn setup(seed: u64, nodes: u16, rules: &str) -> Setup {
    Setup {
        seed,
        nodes,
        shards: Config::default_shards(nodes.into()),
        timeout: Duration::from_secs(10),
        rules: rules.into(),
        weather: Weather { latency: ROUND_TRIP / 3, encodes: true, ..Weather::default() },
        cost: Cost::default(),
        is_checked: false,
        checks_invariants: false,
    }
}

/// The longest of the spans that several programs note.
#[derive(Clone, Default)]
struct Longest(Rc<Cell<Duration>>);

impl Longest {
    fn note(&self, span: Duration) {
        self.0.set(self.0.get().max(span));
    }

    fn take(&self) -> Duration {
        self.0.take()
    }
}

/// Programs that the director waits for. One that dies with its server counts as done.
#[derive(Default)]
struct Crew(Rc<()>);

impl Crew {
    fn spawn(&self, server: &Server, program: impl AsyncFnOnce(Server) + 'static) {
        let member = self.0.clone();
        server.sim.world().spawn(server.pid, async move |server| {
            program(server).await;
            drop(member);
        });
    }

    async fn join(&self, night: &Night) {
        while Rc::strong_count(&self.0) > 1 {
            night.sim.sleep(ms(20)).await;
        }
    }
}

/// Messages and bytes a second, sent and received.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub messages: u64,
    pub bytes: u64,
}

/// Each node's load while `work` runs, busiest in messages first.
async fn loads(sim: &Sim, work: impl Future<Output = ()>) -> Vec<(NodeId, Load)> {
    let started = sim.now();
    sim.world().network.traffic.clear();
    work.await;
    let seconds = (sim.now() - started).as_secs_f64();
    let rate = |count: u64| (count as f64 / seconds) as u64;
    let load = |it: &Traffic| Load { messages: rate(it.messages), bytes: rate(it.bytes) };
    let mut loads: Vec<_> =
        sim.world().network.traffic.iter().map(|(&node, traffic)| (node, load(traffic))).collect();
    loads.sort_by_key(|&(node, load)| (std::cmp::Reverse(load.messages), node));
    loads
}

/// The most messages and the most bytes of any of these.
fn peak<'a>(loads: impl IntoIterator<Item = &'a (NodeId, Load)>) -> Load {
    loads.into_iter().fold(Load::default(), |peak, (_, load)| Load {
        messages: peak.messages.max(load.messages),
        bytes: peak.bytes.max(load.bytes),
    })
}

impl Night {
    /// A healthy cluster with no workload of its own.
    async fn idle(sim: Sim) -> Self {
        let night = Self::new(sim, 0);
        night.start_all().await;
        night.recover().await;
        night
    }

    fn on(&self, node: NodeId) -> Server {
        self.sim.server(self.sim.with(|world| world.pid(node)).expect("the node runs"))
    }

    fn replicas(&self, group: GroupId) -> Vec<NodeId> {
        self.operator().core(|core, _| core.roster().replicas[&group].clone())
    }

    async fn dir(&self, path: &str) -> DirId {
        self.operator().make_dirs(path).await.expect("a healthy cluster makes directories")
    }
}

impl Server {
    async fn create_new(&self, dir: DirId, name: String) -> GenId {
        let created = self.create(dir, name[..].into(), Over::Nothing, None).await;
        created.expect("a healthy writer's create is not refused")
    }

    async fn write_new(&self, dir: DirId, name: String) {
        let id = self.create_new(dir, name).await;
        self.append(id, 150_000_000);
        self.commit(id).await.expect("a healthy writer's commit is not refused");
    }
}
