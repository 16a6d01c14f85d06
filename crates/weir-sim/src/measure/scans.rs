//! The catalog's part in a night of the real shape: every writer starts and ends a scan together.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{DirId, GenId, GroupId, Kind, Name, NodeId, Query, Request, Topic};

use super::{Crew, Longest, setup};
use crate::night::Night;
use crate::world::{Cost, Server, Setup, Sim, Stop};
use crate::{Violation, ms};

const WRITERS_PER_NODE: usize = 8;
const WRITING_FOR: Duration = ms(8000);
pub const SCAN_EVERY: Duration = ms(144_000);

/// What loses power just before a scan's files are closed. None of its chunks is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Loss {
    /// The leader of the shard with the scan's raw files.
    Leader,
    /// That, and the rest of its rack: a tenth of the nodes, and 40 at most.
    Rack,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Scan {
    /// The longest that a writer took to make its directory and create its file.
    pub create: Duration,
    /// From a close to its reader's end-of-file.
    pub end_median: Duration,
    pub end_p99: Duration,
    /// From the last raw file's close to the firing of the calibrated directory.
    pub firing: Duration,
    /// And until the last of the ranks, one on each node that calibrates, has its listing and its files' entries.
    pub listing: Duration,
    /// What the median node has sent and received in the scan.
    pub bytes: u64,
    /// And to the end of the last task, if each chunk has its own.
    pub last_task: Duration,
}

/// What a scan's programs share.
struct Work {
    name: String,
    closes_at: Duration,
    /// The closes are spread evenly over this long.
    spread: Duration,
    closed_at: RefCell<Vec<Duration>>,
    ends: RefCell<Vec<Duration>>,
    create: Longest,
    /// When tasks ended, if each chunk is written by one and calibrated by another.
    ended_at: Option<Longest>,
}

/// Two nodes in five write, and the rest follow those files and write one each. With a `loss`, it
/// strikes the last scan.
pub fn measure(
    setup_of: (u64, u16, Cost),
    (scans, every): (usize, Duration),
    spread: Duration,
    loss: Option<Loss>,
    has_tasks: bool,
) -> Result<Vec<Scan>, Violation> {
    let (seed, nodes, cost) = setup_of;
    let chunks = usize::from(nodes) * 2 / 5 * WRITERS_PER_NODE;
    let rules = format!("[[directories]]\npath = \"*/*\"\ncommit = {{ files = {chunks} }}");
    Sim::run(Setup { cost, ..setup(seed, nodes, &rules) }, async move |sim| {
        let night = Night::idle(sim.clone()).await;
        for top in ["raw", "cal"] {
            night.dir(top).await;
        }
        let mut all = Vec::new();
        for nth in 1..=scans {
            sim.sleep(every.saturating_sub(WRITING_FOR)).await;
            let name = format!("scan-{:x}", sim.world().rng.u32(..));
            all.push(
                scan(&night, name, chunks, spread, loss.filter(|_| nth == scans), has_tasks).await,
            );
        }
        all
    })
}

async fn scan(
    night: &Night,
    name: String,
    chunks: usize,
    spread: Duration,
    loss: Option<Loss>,
    has_tasks: bool,
) -> Scan {
    let (sim, crew) = (&night.sim, Crew::default());
    let doomed = loss.map(|loss| doomed(night, &name, loss)).unwrap_or_default();
    let spared: Vec<NodeId> =
        night.members().into_iter().filter(|it| !doomed.contains(it)).collect();
    let (writers, readers) = spared.split_at(chunks / WRITERS_PER_NODE);
    let closed_at = vec![Duration::ZERO; chunks].into();
    let (closes_at, ends, create) =
        (sim.now() + WRITING_FOR, RefCell::default(), Longest::default());
    let ended_at = has_tasks.then(Longest::default);
    let work = Rc::new(Work { name, closes_at, spread, closed_at, ends, create, ended_at });
    let mut dealt: Vec<usize> = (0..chunks).collect();
    sim.world().rng.shuffle(&mut dealt);
    for (&node, own) in writers.iter().zip(dealt.chunks(WRITERS_PER_NODE)) {
        let (work, own, helpers) = (work.clone(), own.to_vec(), Crew(crew.0.clone()));
        crew.spawn(&night.on(node), async move |server| {
            let started = server.sim.now();
            let dir = server.scan_dir("raw", &work.name).await;
            for (chunk, work) in own.into_iter().zip(std::iter::repeat(work)) {
                helpers.spawn(&server, async move |it| {
                    it.run(&work, it.ingest(dir, chunk, started, &work)).await
                });
            }
        });
    }
    for (nth, &node) in readers.iter().enumerate() {
        let (work, helpers) = (work.clone(), Crew(crew.0.clone()));
        let own = (nth..chunks).step_by(readers.len());
        crew.spawn(&night.on(node), async move |server| {
            let to = server.scan_dir("cal", &work.name).await;
            let from = server.await_dir("raw", &work.name).await;
            for (chunk, work) in own.zip(std::iter::repeat(work)) {
                helpers.spawn(&server, async move |it| {
                    it.run(&work, it.calibrate(from, to, chunk, &work)).await
                });
            }
        });
    }
    let (fired_at, name) = (Longest::default(), work.name.clone());
    let noted = fired_at.clone();
    crew.spawn(&night.on(readers[readers.len() / 2]), async move |server| {
        let dir = server.await_dir("cal", &name).await;
        server.wait_for(dir, |view| view.info().fired.then_some(())).await;
        noted.note(server.sim.now());
    });
    let listed_at = Longest::default();
    for (nth, &node) in readers.iter().enumerate() {
        let own =
            dealt.iter().skip(nth).step_by(readers.len()).map(|&it| chunk_name(it)[..].into());
        let (own, name, noted) = (Vec::from_iter(own), work.name.clone(), listed_at.clone());
        crew.spawn(&night.on(node), async move |server| {
            let dir = server.await_dir("cal", &name).await;
            assert_eq!(server.image(dir, &own).await, chunks);
            noted.note(server.sim.now());
        });
    }
    sim.world().network.traffic.clear();
    sim.sleep(WRITING_FOR - ms(1)).await;
    doomed.iter().for_each(|&node| night.destroy(node, Stop::PowerCut));
    crew.join(night).await;
    let mut ends = work.ends.take();
    ends.sort();
    let last_close = work.closed_at.take().into_iter().max().unwrap_or_default();
    let mut bytes = Vec::from_iter(sim.world().network.traffic.values().map(|it| it.bytes));
    bytes.sort_unstable();
    Scan {
        listing: listed_at.take() - last_close,
        bytes: bytes[bytes.len() / 2],
        create: work.create.take(),
        end_median: ends[chunks / 2],
        end_p99: ends[chunks * 99 / 100],
        firing: fired_at.take() - last_close,
        last_task: work.ended_at.as_ref().map_or(Duration::ZERO, |at| at.take() - last_close),
    }
}

fn doomed(night: &Night, scan: &str, loss: Loss) -> BTreeSet<NodeId> {
    let path = format!("raw/{scan}");
    let dir = night.operator().core(|core, _| core.new_dir(DirId::ROOT, path.as_bytes()));
    let leader = night.replicas(GroupId::Shard(dir.expect("it is a member").shard()))[0];
    let size = if loss == Loss::Rack { (night.members().len() / 10).clamp(1, 40) } else { 1 };
    let rack = |node: &NodeId| usize::from(node.0) / size;
    night.members().into_iter().filter(|node| rack(node) == rack(&leader)).collect()
}

pub(super) fn chunk_name(chunk: usize) -> String {
    format!("chunk-{chunk:04}.vis")
}

impl Server {
    async fn run(&self, work: &Work, program: impl Future<Output = ()>) {
        let Some(ended_at) = &work.ended_at else { return program.await };
        let task = self.start_task().await;
        program.await;
        self.end_task(task).await;
        ended_at.note(self.sim.now());
    }

    /// As a task's first use of a directory does.
    pub(super) async fn first_use(&self, dir: DirId) {
        self.call(Request::Query(Query::Sync(Topic::Dir(dir)))).await.expect("it is a member");
    }

    /// `mkdir -p`, which all but one node lose.
    async fn scan_dir(&self, top: &str, name: &str) -> DirId {
        let dir = match self.make_dirs(&format!("{top}/{name}")).await {
            Ok(dir) => dir,
            Err(_) => return self.await_dir(top, name).await,
        };
        self.first_use(dir).await;
        dir
    }

    pub(super) async fn await_dir(&self, top: &str, name: &str) -> DirId {
        let dir = self.find_dir(top, name).await;
        self.first_use(dir).await;
        dir
    }

    pub(super) async fn find_dir(&self, top: &str, name: &str) -> DirId {
        let mut dir = DirId::ROOT;
        for name in [top, name] {
            let found = self.wait_for(dir, |view| match view.get(name.as_bytes())?.kind {
                Kind::Dir(child) => Some(child),
                _ => None,
            });
            dir = found.await;
        }
        dir
    }

    async fn ingest(&self, dir: DirId, chunk: usize, started: Duration, work: &Work) {
        let id = self.create_new(dir, chunk_name(chunk)).await;
        work.create.note(self.sim.now() - started);
        self.grow_until(id, work.closes_at).await;
        self.sim.sleep_up_to(work.spread).await;
        work.closed_at.borrow_mut()[chunk] = self.sim.now();
        self.commit(id).await.expect("a healthy writer commits");
    }

    async fn calibrate(&self, from: DirId, to: DirId, chunk: usize, work: &Work) {
        let name = Name::from(&chunk_name(chunk)[..]);
        let raw = self.wait_for(from, |view| Some(view.get(&name)?.file()?.current.id)).await;
        self.track(from, raw);
        let id = self.create_new(to, chunk_name(chunk)).await;
        self.grow_until(id, work.closes_at).await;
        self.fate(raw).await;
        work.ends.borrow_mut().push(self.sim.now() - work.closed_at.borrow()[chunk]);
        self.commit(id).await.expect("a healthy writer commits");
    }

    /// Gives the length of the listing.
    pub(super) async fn image(&self, dir: DirId, own: &[Name]) -> usize {
        let listed = self.wait_for(dir, |view| {
            view.will_list();
            let sums = own.iter().filter_map(|name| view.get(name)?.file()?.current.state.sum());
            (sums.count() == own.len() && view.info().fired).then(|| view.snapshot_of_members())
        });
        listed.await.entries().count()
    }

    async fn grow_until(&self, id: GenId, end: Duration) {
        while self.sim.now() < end {
            self.append(id, 100_000);
            self.sim.sleep(ms(100).min(end - self.sim.now())).await;
        }
    }
}
