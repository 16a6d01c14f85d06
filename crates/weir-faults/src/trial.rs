//! A local cluster under a recorded load, whose faults go into the same record.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use weir_testkit::{Builder, Cluster, poll, wait_for, wait_until};

use crate::check::{self, Call, History, Limits, Verdict};
use crate::record::{self, Destination, Event, Fault, Line, Op, now_ns};
use crate::rules::{self, Step};
use crate::workload::{Job, Launcher, Night, Plan, Task, Writing, audit};

const RECORD: &str = "record.jsonl";

pub struct Trial {
    pub cluster: Cluster,
    pub launcher: Arc<Launcher>,
    night: Option<Night>,
    folders: Vec<String>,
}

/// Files that are half written, and their blocked readers.
pub struct OpenFiles {
    pub writers: Vec<Task>,
    pub readers: Vec<Task>,
}

impl Trial {
    /// The settings of a cluster with the workload's pipeline, and default timeouts.
    pub fn cluster(weir: impl Into<PathBuf>, nodes: usize) -> Builder {
        Cluster::builder(weir, &rules::pipeline()).nodes(nodes).spill("8GiB")
    }

    /// `actor` is a program and arguments that call [`crate::workload::act`].
    pub fn new(cluster: Cluster, actor: Vec<OsString>) -> Trial {
        let host = |node| (cluster.name(node).to_owned(), cluster.weir_command(Some(node)));
        let nodes = (0..cluster.node_count()).map(host).collect();
        let to = Destination { record: cluster.root().join(RECORD), durable: false };
        let launcher = Launcher::new(nodes, actor, to).expect("create the record");
        // A release build runs no `Drop` after a panic.
        if cfg!(panic = "abort") {
            let root = cluster.root().to_owned();
            std::panic::set_hook(Box::new(move |panic| {
                eprintln!("{panic}");
                let _ = keep_evidence(&root);
            }));
        }
        Trial { cluster, launcher, night: None, folders: Vec::new() }
    }

    /// Starts a night, and returns once it is well under way.
    #[track_caller]
    pub fn start_night(&mut self, plan: Plan) {
        self.night = Some(Night::start(self.launcher.clone(), plan));
        self.progress();
    }

    /// Waits until a few more scans' worth of tasks have succeeded.
    #[track_caller]
    pub fn progress(&self) {
        let goal = self.launcher.successes() + 40;
        wait_until("the night to make progress", || self.launcher.successes() >= goal);
    }

    /// Lets the scans that are under way finish.
    pub fn end_night(&mut self) {
        self.folders.extend(self.night.take().into_iter().flat_map(Night::stop));
    }

    /// Reads every scan so far on every usable node.
    pub fn audit(&self) {
        audit(&self.launcher, &self.folders, &self.folders);
    }

    /// Runs one task to its end, and returns whether it succeeded.
    pub fn run(&self, node: usize, step: Step, job: Job) -> bool {
        self.launcher.start(node, step, job).succeeded()
    }

    /// Leaves `count` files open on one node, each with a reader blocked on one of the others.
    #[track_caller]
    pub fn open_files(&self, night: &str, node: usize, count: usize) -> OpenFiles {
        const CALL_BYTES: u64 = 1024;
        let others = self.others(&[node]);
        let mut open = OpenFiles { writers: Vec::new(), readers: Vec::new() };
        for (task, files) in Vec::from_iter(0..count).chunks(250).enumerate() {
            let path = |file| format!("{night}/open-{}/{file}.close", task % 8);
            let paths: Vec<_> = files.iter().map(path).collect();
            let files = paths.iter().map(|path| (path.clone(), 2 * CALL_BYTES)).collect();
            let write = Writing {
                call_bytes: CALL_BYTES,
                hold_after_turns: Some(1),
                ..Writing::new(files)
            };
            let read = Job::Read { paths, call_bytes: CALL_BYTES as usize };
            open.writers.push(self.launcher.start(node, Step::Ingest, Job::Write(write)));
            open.readers.push(self.launcher.start(
                others[task % others.len()],
                Step::Calibrate,
                read,
            ));
        }
        let second_read = Op::Read { offset: CALL_BYTES, length: CALL_BYTES };
        let is_second_read =
            |line: &&Line| matches!(line.event, Event::Call { op, .. } if op == second_read);
        let blocked = || self.lines().iter().filter(is_second_read).count();
        let mut seen = 0;
        while seen < count {
            wait_until(&format!("more than {seen} readers to block"), || blocked() > seen);
            seen = blocked();
        }
        open
    }

    /// Waits until a task's calls so far are as `hoped`.
    #[track_caller]
    pub fn wait_calls(&self, task: &Task, what: &str, hoped: impl Fn(&[&Call]) -> bool) {
        wait_until(what, || {
            let history = self.history();
            let handles = history.handles.values().filter(|handle| handle.task == task.id());
            hoped(&handles.flat_map(|handle| &handle.calls).collect::<Vec<_>>())
        });
    }

    pub fn others(&self, nodes: &[usize]) -> Vec<usize> {
        (0..self.cluster.node_count()).filter(|node| !nodes.contains(node)).collect()
    }
}

/// Faults.
impl Trial {
    /// Breaks nodes, and keeps new tasks off them if they cannot run any. Returns when it began.
    pub fn inflict(&self, fault: Fault, nodes: &[usize], apply: impl FnOnce(&Cluster)) -> i64 {
        let since_ns = now_ns();
        for &node in nodes {
            self.launcher.avoid(node, !matches!(fault, Fault::Harmless | Fault::Turmoil));
        }
        apply(&self.cluster);
        self.note_each(nodes, |node| Event::Fault { fault, node, since_ns });
        since_ns
    }

    pub fn crash(&self, node: usize) -> i64 {
        self.inflict(Fault::Crash, &[node], |cluster| cluster.kill(node))
    }

    /// Lets a node's server run a tenth of the time. That excuses no error.
    #[track_caller]
    pub fn limp(&self, node: usize, lasting: Duration) {
        self.inflict(Fault::Harmless, &[node], |_| ());
        let start = Instant::now();
        while start.elapsed() < lasting {
            self.cluster.pause(node);
            sleep(Duration::from_millis(90));
            self.cluster.resume(node);
            sleep(Duration::from_millis(10));
        }
        self.heal(&[node], |_| ());
    }

    /// Kills every server at once and starts them again. The cluster is not healthy afterwards
    /// until the files that it has lost are deleted, so this ends the night.
    #[track_caller]
    pub fn blackout(&mut self) {
        let all = self.others(&[]);
        self.inflict(Fault::Blackout, &all, |cluster| cluster.kill_together(&all));
        self.heal(&all, Cluster::restart);
        self.progress();
        self.end_night();
        self.launcher.note(Event::Calm);
    }

    /// Stops the whole cluster with `weir down`, and starts it again. That excuses no loss.
    #[track_caller]
    pub fn down_and_up(&self) {
        let all = self.others(&[]);
        self.inflict(Fault::Crash, &all, Cluster::down);
        self.heal(&all, Cluster::restart);
        self.wait_calm();
    }

    /// Writes files on a node until its writers have stalled for `lasting`, calls `when_full`, and
    /// deletes them.
    #[track_caller]
    pub fn fill(&self, node: usize, folder: &str, lasting: Duration, when_full: impl Fn()) {
        const FILE_BYTES: u64 = 64 << 20;
        let path = |file: u32| format!("{folder}/{file}.plain");
        let delete = |file| {
            let job = Job::Move { path: path(file), to: None };
            assert!(self.run(node, Step::Ingest, job), "deleting from a full node");
        };
        self.inflict(Fault::Harmless, &[node], |_| ());
        for file in 0.. {
            let files = vec![(path(file), FILE_BYTES)];
            let writing = Writing { call_bytes: 1 << 20, ..Writing::new(files) };
            let mut writer = self.launcher.start(node, Step::Ingest, Job::Write(writing));
            let is_full = wait_for("a file to be written, or status to show its stall", || {
                let ended = poll(lasting, || writer.has_ended().then_some(false));
                let stalled = || self.cluster.status().nodes[node].more["stalled_writers"].as_u64();
                ended.or_else(|| (stalled() > Some(0)).then_some(true))
            });
            if is_full {
                when_full();
                let look = Job::Look { paths: vec![path(0)] };
                assert!(self.run(node, Step::Watch, look), "reading from a full node");
                (0..file).for_each(delete);
            }
            assert!(writer.succeeded(), "a writer on a node that fills up");
            if is_full {
                delete(file);
                break;
            }
        }
        self.heal(&[node], |_| ());
    }

    /// Lifts the faults of these nodes, and waits until they are up and take tasks again.
    #[track_caller]
    pub fn heal(&self, nodes: &[usize], lift: impl FnOnce(&Cluster)) {
        self.note_each(nodes, |node| Event::Heal { node });
        lift(&self.cluster);
        for &node in nodes {
            self.cluster.wait_up(node);
            self.launcher.avoid(node, false);
        }
    }

    /// Starts a crashed node again, and waits for a healthy cluster.
    #[track_caller]
    pub fn revive(&self, node: usize) {
        self.heal(&[node], |cluster| cluster.spawn_node(node, &[]));
        self.wait_calm();
    }

    /// Waits for a healthy cluster. After that, the faults that were lifted excuse nothing.
    #[track_caller]
    pub fn wait_calm(&self) {
        self.cluster.wait_healthy();
        self.launcher.note(Event::Calm);
    }

    /// Waits until every committed file has two copies again, without the nodes that are down.
    #[track_caller]
    pub fn wait_repaired(&self) {
        self.cluster.wait_status("repair", |status| status.files.under_replicated == 0);
    }

    pub fn note_each(&self, nodes: &[usize], event: impl Fn(String) -> Event) {
        for &node in nodes {
            self.launcher.note(event(self.cluster.name(node).to_owned()));
        }
    }
}

/// The record.
impl Trial {
    pub fn lines(&self) -> Vec<Line> {
        record::load(&self.launcher.destination().record).expect("read the record")
    }

    pub fn history(&self) -> History {
        History::new(self.lines(), Limits::default()).expect("a complete record")
    }

    /// Ends the night, audits it, and panics unless the record keeps every promise.
    #[track_caller]
    pub fn conclude(&mut self, limits: Limits) -> Verdict {
        let verdict = self.judge(limits);
        assert!(verdict.passed(), "\n{verdict}");
        verdict
    }

    /// Ends the night, audits it, and judges the record. Panics if a server did.
    #[track_caller]
    pub fn judge(&mut self, limits: Limits) -> Verdict {
        self.end_night();
        self.audit();
        let verdict = check::judge(self.lines(), limits).expect("a complete record");
        self.cluster.assert_no_panic();
        let crashed = self.cluster.crashed_nodes();
        assert!(crashed.is_empty(), "the servers of nodes {crashed:?} ended by themselves");
        verdict
    }

    /// Starts a new record, once the files of the old one are of no more interest.
    pub fn forget(&mut self) {
        self.folders.clear();
        fs::write(&self.launcher.destination().record, "").expect("empty the record");
    }
}

/// Copies the record and the logs to a folder that outlives the cluster, and judges the record.
pub(crate) fn keep_evidence(root: &Path) -> anyhow::Result<()> {
    let folder = tempfile::Builder::new().prefix("weir-evidence-").tempdir()?.keep();
    for (place, prefix) in [("", ""), ("cluster/logs", "up-")] {
        for file in fs::read_dir(root.join(place)).into_iter().flatten().flatten() {
            if file.file_type()?.is_file() {
                fs::copy(
                    file.path(),
                    folder.join(format!("{prefix}{}", file.file_name().display())),
                )?;
            }
        }
    }
    eprintln!("The record and the servers' logs are in {}", folder.display());
    let verdict = check::judge(record::load(&folder.join(RECORD))?, Limits::default())?;
    eprintln!("So far, with the tasks that still run under P31:\n{verdict}");
    Ok(())
}

impl Drop for Trial {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let _ = keep_evidence(self.cluster.root());
        }
        self.launcher.cancel();
        self.end_night();
    }
}
