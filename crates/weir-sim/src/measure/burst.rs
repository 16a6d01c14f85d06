//! The night of `weir bench night`, as the catalog meets it: each scan's commits come at once, and
//! the next scan's creates come with them.
//!
//! Its figures can be compared with those of real machines. See journal/where-a-burst-waits.md.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{DirId, GenId, GroupId, MadeFrom, Name};

use super::scans::chunk_name;
use super::{Crew, setup};
use crate::night::Night;
use crate::world::{Cost, Server, Setup, Sim, Weather};
use crate::{Violation, ms};

const SCAN_LASTS: Duration = ms(3000);
const PARTS: u32 = 4;
/// A scan's closes are spread evenly over this long.
const CLOSES_WITHIN: Duration = ms(20);

/// Two nodes in five ingest. The others calibrate, and each runs one imaging rank.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: u16,
    /// The chunks that a node ingests in each scan.
    pub tasks: usize,
    pub scans: usize,
    pub round_trip: Duration,
}

/// Each has the median and the slowest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scan {
    /// A writer's `mkdir` and create.
    pub create: [Duration; 2],
    /// From a close to its reader's end-of-file.
    pub end_of_file: [Duration; 2],
    /// From the last close to a rank's listing.
    pub listing: [Duration; 2],
    /// From there until its plane is created.
    pub plane: [Duration; 2],
    /// The time that the two directories' leaders take here from the scan's end to the last
    /// listing, for each commit. It includes the next scan's creates, unless this is the last.
    pub leaders: Duration,
}

/// When things happened in one scan, or how long they took.
#[derive(Default)]
struct Times {
    creates: Vec<Duration>,
    closed_at: Vec<Duration>,
    ends: Vec<Duration>,
    listed_at: Vec<Duration>,
    planes: Vec<Duration>,
    leaders: Duration,
}

struct Plan {
    shape: Shape,
    start: Duration,
    /// For each scan, the chunks in the order in which they are dealt.
    deals: Vec<Vec<usize>>,
    times: RefCell<Vec<Times>>,
}

fn rules(chunks: usize) -> String {
    format!(
        r#"steps.ingest.tasks = {chunks}
        files = [
            {{ path = "raw/*/*.vis", writer = "ingest", readers = ["calibrate"], commit = "close", stream = true, keep = {{ until = "cal/{{1}}/{{2}}.vis" }} }},
            {{ path = "cal/*/*.vis", writer = "calibrate", readers = ["image"], commit = "close" }},
            {{ path = "planes/*/*.fits", writer = "image", commit = "close" }},
        ]
        directories = [{{ path = "cal/*", writer = "calibrate", readers = ["image"], commit = {{ files = {chunks}, matching = "*.vis" }} }}]"#
    )
}

pub fn measure(seed: u64, shape: Shape, cost: Cost) -> Result<Vec<Scan>, Violation> {
    let writers = usize::from(shape.nodes) * 2 / 5;
    let chunks = writers * shape.tasks;
    let plain = setup(seed, shape.nodes, &rules(chunks));
    let weather = Weather { latency: shape.round_trip / 3, ..plain.weather };
    Sim::run(Setup { cost, weather, ..plain }, async move |sim| {
        let (night, crew) = (Night::idle(sim.clone()).await, Crew::default());
        for top in ["raw", "cal", "planes"] {
            night.dir(top).await;
        }
        let deal = |_| {
            let mut dealt = Vec::from_iter(0..chunks);
            sim.world().rng.shuffle(&mut dealt);
            dealt
        };
        let times = |_| Times { closed_at: vec![Duration::ZERO; chunks], ..Times::default() };
        let plan = Rc::new(Plan {
            shape,
            // By then every node has greeted every leader.
            start: sim.now() + ms(12_000),
            deals: (0..shape.scans).map(deal).collect(),
            times: Vec::from_iter((0..shape.scans).map(times)).into(),
        });
        let members = night.members();
        let (writers, readers) = members.split_at(writers);
        for chunk in 0..chunks {
            let (own, writer) = (plan.clone(), night.on(writers[chunk / shape.tasks]));
            crew.spawn(&writer, async move |it| it.ingest_all_night(chunk, &own).await);
            let (own, reader) = (plan.clone(), night.on(readers[chunk % readers.len()]));
            crew.spawn(&reader, async move |it| it.calibrate_all_night(chunk, &own).await);
        }
        for scan in 0..shape.scans {
            for (rank, &node) in readers.iter().enumerate() {
                let share = (rank..chunks).step_by(readers.len());
                let share = Vec::from_iter(share.map(|chunk| chunk_name(chunk)[..].into()));
                let own = plan.clone();
                crew.spawn(&night.on(node), async move |it| {
                    it.rank(scan, rank, &share, &own).await
                });
            }
        }
        for scan in 0..shape.scans {
            meter_leaders(&night, scan, readers.len(), &plan).await;
        }
        crew.join(&night).await;
        plan.times.take().into_iter().map(Times::summary).collect()
    })
}

async fn meter_leaders(night: &Night, scan: usize, ranks: usize, plan: &Plan) {
    let (sim, server) = (&night.sim, night.on(night.members()[0]));
    server.sleep_until(plan.start_of(scan) + SCAN_LASTS / 2).await;
    let mut nodes = Vec::new();
    for top in ["raw", "cal"] {
        let dir = server.find_dir(top, &format!("{scan:04}")).await;
        nodes.push(night.replicas(GroupId::Shard(dir.shard()))[0]);
    }
    server.sleep_until(plan.start_of(scan + 1)).await;
    sim.world().meter.nodes = nodes;
    while plan.times.borrow()[scan].listed_at.len() < ranks {
        sim.sleep(ms(1)).await;
    }
    let spent = std::mem::take(&mut sim.world().meter).spent;
    plan.note(scan, |times| times.leaders = spent / (2 * times.closed_at.len() as u32));
}

impl Times {
    fn summary(self) -> Scan {
        let of = |mut all: Vec<Duration>| {
            all.sort();
            [all[all.len() / 2], all[all.len() - 1]]
        };
        let last_close = of(self.closed_at)[1];
        Scan {
            create: of(self.creates),
            end_of_file: of(self.ends),
            listing: of(self.listed_at).map(|at| at - last_close),
            plane: of(self.planes),
            leaders: self.leaders,
        }
    }
}

impl Plan {
    fn start_of(&self, scan: usize) -> Duration {
        self.start + SCAN_LASTS * scan as u32
    }

    fn note(&self, scan: usize, note: impl FnOnce(&mut Times)) {
        note(&mut self.times.borrow_mut()[scan]);
    }
}

impl Server {
    async fn sleep_until(&self, at: Duration) {
        self.sim.sleep(at.saturating_sub(self.sim.now())).await;
    }

    /// Makes the folder if need be, and looks the name up first, as the kernel does.
    async fn create_in(&self, top: &str, scan: usize, name: String) -> GenId {
        let made = self.make_dirs(&format!("{top}/{scan:04}")).await;
        let dir = match made {
            Ok(dir) => dir,
            Err(_) => self.find_dir(top, &format!("{scan:04}")).await,
        };
        self.core(|core, now| core.will_look_up(now, dir, &name[..].into()));
        self.first_use(dir).await;
        self.look(dir, |view| view.get(name.as_bytes())).await;
        self.create_new(dir, name).await
    }

    async fn grow_through(&self, id: GenId, scan: usize, plan: &Plan) {
        for part in 1..=PARTS {
            self.sleep_until(plan.start_of(scan) + SCAN_LASTS * part / PARTS).await;
            self.append(id, 100_000);
        }
    }

    async fn ingest_all_night(&self, chunk: usize, plan: &Plan) {
        self.sleep_until(plan.start).await;
        for scan in 0..plan.shape.scans {
            let began = self.sim.now();
            let id = self.create_in("raw", scan, chunk_name(chunk)).await;
            plan.note(scan, |times| times.creates.push(self.sim.now() - began));
            self.grow_through(id, scan, plan).await;
            self.sim.sleep_up_to(CLOSES_WITHIN).await;
            plan.note(scan, |times| times.closed_at[chunk] = self.sim.now());
            self.close_at_once(id, Vec::new());
        }
    }

    async fn calibrate_all_night(&self, task: usize, plan: &Plan) {
        for (scan, dealt) in plan.deals.iter().enumerate() {
            let (chunk, name) = (dealt[task], chunk_name(dealt[task]));
            let from = self.await_dir("raw", &format!("{scan:04}")).await;
            let growing =
                |view: &weir_core::DirView| Some(view.get(name.as_bytes())?.file()?.current.id);
            let raw = self.wait_for(from, growing).await;
            self.track(from, raw);
            let id = self.create_in("cal", scan, name.clone()).await;
            self.grow_through(id, scan, plan).await;
            self.fate(raw).await;
            plan.note(scan, |times| times.ends.push(self.sim.now() - times.closed_at[chunk]));
            let [input, output] = ["raw", "cal"].map(|top| format!("{top}/{scan:04}/{name}"));
            self.close_at_once(id, vec![MadeFrom::new(output.as_bytes(), input.as_bytes(), raw)]);
        }
    }

    async fn rank(&self, scan: usize, rank: usize, share: &[Name], plan: &Plan) {
        self.sleep_until(plan.start_of(scan) - ms(600)).await;
        let dir: DirId = self.await_dir("cal", &format!("{scan:04}")).await;
        assert_eq!(self.image(dir, share).await, plan.deals[scan].len());
        let listed_at = self.sim.now();
        plan.note(scan, |times| times.listed_at.push(listed_at));
        let id = self.create_in("planes", scan, format!("{rank:04}.fits")).await;
        plan.note(scan, |times| times.planes.push(self.sim.now() - listed_at));
        self.close_at_once(id, Vec::new());
    }

    /// A task's `close` does not wait for the commit.
    fn close_at_once(&self, id: GenId, made_from: Vec<MadeFrom>) {
        self.sim.world().spawn(self.pid, async move |server| {
            server.commit_made_from(id, made_from).await.expect("a healthy writer commits");
        });
    }
}
