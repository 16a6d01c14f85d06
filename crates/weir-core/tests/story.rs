//! The life of one file on a perfect network, as a short introduction to driving a `Core`.

use std::collections::VecDeque;
use std::time::Duration;

use weir_core::*;

const RULES: &str =
    "[[directories]]\npath = \"scan\"\nwriter = \"w\"\nreaders = [\"r\"]\ncommit = { files = 1 }\n";
const SUM: Sum = Sum { bytes: 5, crc: 7 };

struct Cluster {
    cores: Vec<Option<Core>>,
    inbox: VecDeque<(usize, Input)>,
    seen: Vec<(usize, Effect)>,
    now: Now,
}

impl Cluster {
    fn start(count: u16) -> Self {
        let core = |node: u16| {
            let config = Config {
                node: NodeId(node),
                host: Host { name: format!("n{node}"), ..Host::default() },
                nodes: (0..count).map(NodeId).collect(),
                rules: RULES.into(),
                rules_date: 0,
                shards: 4,
                timeout: Duration::from_secs(10),
                catalog_bytes: 1 << 30,
                seed: node.into(),
                checks_invariants: true,
            };
            Core::new(config, Recovered::default(), Now::default()).ok()
        };
        let cores = (0..count).map(core).collect();
        let mut cluster =
            Self { cores, inbox: VecDeque::new(), seen: Vec::new(), now: Now::default() };
        cluster
            .until(|c| c.cores.iter().flatten().all(|core| core.is_serving(c.now)).then_some(()));
        cluster
    }

    fn core(&mut self, node: usize) -> &mut Core {
        self.cores[node].as_mut().unwrap()
    }

    /// Runs a millisecond, in which each message makes one hop.
    fn step(&mut self) {
        self.now.steady += Duration::from_millis(1);
        for (node, input) in std::mem::take(&mut self.inbox) {
            if let Some(core) = &mut self.cores[node] {
                core.handle(self.now, input);
            }
        }
        for node in 0..self.cores.len() {
            for effect in
                self.cores[node].as_mut().map(|core| core.poll(self.now)).unwrap_or_default()
            {
                self.inbox.push_back(match effect {
                    Effect::Send { to, .. } if self.cores[usize::from(to.0)].is_none() => {
                        (node, Input::Refused { node: to, dialled: self.now.steady })
                    }
                    Effect::Send { to, message } => {
                        (to.0.into(), Input::Message { from: NodeId(node as u16), message })
                    }
                    Effect::Persist { batch, .. } => (node, Input::Persisted { batch }),
                    Effect::Fetch(FetchJob { generation, sum, .. }) => {
                        (node, Input::Holding { generation, sum: Some(sum) })
                    }
                    other => {
                        self.seen.push((node, other));
                        continue;
                    }
                });
            }
        }
    }

    fn until<T>(&mut self, mut found: impl FnMut(&mut Self) -> Option<T>) -> T {
        (0..5000)
            .find_map(|_| found(self).or_else(|| (self.step(), None).1))
            .expect("it never happened")
    }

    fn call(&mut self, node: usize, request: Request) -> Answer {
        let now = self.now;
        let id = self.core(node).submit(now, request);
        self.until(|c| {
            c.seen.iter().find_map(|seen| match seen {
                (_, Effect::Answer { request, answer }) if *request == id => Some(answer.clone()),
                _ => None,
            })
        })
    }

    fn mkdir(&mut self, name: &str) -> DirId {
        let child = self.core(0).new_dir(DirId::ROOT, name.as_bytes()).unwrap();
        self.call(
            0,
            Request::Shard(
                child.shard(),
                ShardOp::MakeDir {
                    dir: child,
                    path: name.into(),
                    made_at: 0,
                    maker: None,
                    is_held: false,
                },
            ),
        )
        .unwrap();
        let link = ShardOp::LinkDir {
            dir: DirId::ROOT,
            name: name.into(),
            meta: Meta::default(),
            child,
            by: None,
        };
        self.call(0, Request::Shard(DirId::ROOT.shard(), link)).unwrap();
        child
    }

    fn create(&mut self, node: usize, dir: DirId, name: &str) -> Result<GenId, Refusal> {
        let generation = self.core(node).new_generation(dir).unwrap();
        let create = Create::new(dir, name.into(), generation, Over::Anything);
        self.call(node, Request::Shard(dir.shard(), ShardOp::Create(create))).map(|_| generation)
    }

    fn fate(&mut self, reader: usize, dir: DirId, id: GenId) -> Fate {
        let now = self.now;
        self.core(reader).track(now, dir, id);
        self.until(|c| {
            c.seen.iter().find_map(|seen| match seen {
                (node, Effect::Settled { generation, fate })
                    if (*node, *generation) == (reader, id) =>
                {
                    Some(fate.clone())
                }
                _ => None,
            })
        })
    }

    fn crash(&mut self, node: usize) {
        self.cores[node] = None;
        let refused = Input::Refused { node: NodeId(node as u16), dialled: self.now.steady };
        self.inbox.extend((0..self.cores.len()).map(|other| (other, refused.clone())));
    }
}

#[test]
fn a_commit_fires_its_directory_and_outlives_its_home() {
    let mut cluster = Cluster::start(7);
    let dir = cluster.mkdir("scan");
    let generation = cluster.create(0, dir, "a").unwrap();
    assert_eq!(cluster.create(1, dir, "a"), Err(Refusal::Busy { home: generation.home }));

    let second = cluster.core(1).incarnation().unwrap();
    let commit = ShardOp::Commit {
        generation,
        sum: SUM,
        second,
        third: None,
        mtime_ns: None,
        made_from: Vec::new(),
        passage: None,
    };
    cluster.call(0, Request::Shard(dir.shard(), commit)).unwrap();
    assert_eq!(
        cluster.fate(6, dir, generation),
        Fate::Committed { sum: SUM, holders: vec![generation.home, second] }
    );
    cluster.until(|c| c.cores[6].as_mut()?.directory(c.now, dir)?.info().fired.then_some(()));
    assert_eq!(cluster.create(2, dir, "b"), Err(Refusal::Fired));

    cluster.crash(0);
    cluster.until(|c| {
        let entry = c.cores[6].as_mut()?.directory(c.now, dir)?.get(b"a")?;
        let holders = &entry.file()?.current.holders;
        (holders.len() == 2 && !holders.contains(&generation.home)).then_some(())
    });
}

#[test]
fn a_crash_of_any_home_fails_its_growing_file_within_a_second() {
    for home in 0..5 {
        let mut cluster = Cluster::start(5);
        let dir = cluster.mkdir("scan");
        let generation = cluster.create(home, dir, "a").unwrap();
        let crashed_at = cluster.now.steady;
        cluster.crash(home);
        let Fate::Failed(failure) = cluster.fate((home + 1) % 5, dir, generation) else {
            panic!("it did not fail")
        };
        assert_eq!(failure.cause, format!("its writer's node n{home} was lost"));
        assert!(cluster.now.steady - crashed_at < Duration::from_secs(1));
    }
}
