//! Starts the workload's tasks under `weir run`, and records how they end.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use super::JOB_VARIABLE;
use super::job::{Job, Orders};
use crate::record::{Destination, Event, Recorder};
use crate::rules::Step;

/// How long a task may take, faults and retries of the files that it waits for included.
pub(super) const TASK_LIMIT: Duration = Duration::from_secs(120);

/// More of `weir run`'s flags.
#[derive(Default)]
pub(super) struct Flags {
    pub task: Option<String>,
    pub will_read: Option<String>,
}

pub struct Launcher {
    /// Each node's name, and the bare `weir` command to copy for its tasks.
    nodes: Vec<(String, Command)>,
    /// A program and arguments that call [`super::act`].
    actor: Vec<OsString>,
    to: Destination,
    recorder: Recorder,
    avoided: Mutex<BTreeSet<usize>>,
    cancelled: AtomicBool,
    successes: AtomicU64,
}

impl Launcher {
    pub fn new(
        nodes: Vec<(String, Command)>,
        actor: Vec<OsString>,
        to: Destination,
    ) -> Result<Arc<Launcher>> {
        let recorder = Recorder::open(&to)?;
        // Each running task takes two descriptors here.
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let (avoided, cancelled, successes) = Default::default();
        Ok(Arc::new(Launcher { nodes, actor, to, recorder, avoided, cancelled, successes }))
    }

    pub fn note(&self, event: Event) {
        self.recorder.note(event);
    }

    pub fn destination(&self) -> &Destination {
        &self.to
    }

    /// Keeps new tasks off a broken node, or lets them back, as a scheduler would.
    pub fn avoid(&self, node: usize, avoid: bool) {
        let mut avoided = self.avoided.lock().expect("no holder panics");
        match avoid {
            true => avoided.insert(node),
            false => avoided.remove(&node),
        };
    }

    pub fn usable_nodes(&self) -> Vec<usize> {
        let avoided = self.avoided.lock().expect("no holder panics");
        (0..self.nodes.len()).filter(|node| !avoided.contains(node)).collect()
    }

    /// How many tasks have exited 0.
    pub fn successes(&self) -> u64 {
        self.successes.load(Ordering::Relaxed)
    }

    /// Makes every wait for a task end at once.
    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.cancelled.load(Ordering::Relaxed)
    }

    pub fn start(self: &Arc<Self>, node: usize, step: Step, job: Job) -> Task {
        self.start_as(node, step, job, &Flags::default())
    }

    /// Runs `weir ARGUMENTS…` beside a node, and returns whether it succeeded.
    pub(crate) fn weir(&self, node: usize, arguments: &[&str]) -> bool {
        let output = self.weir_command(node).args(arguments).output();
        output.is_ok_and(|output| output.status.success())
    }

    /// What `weir status --json` says beside a node, or null.
    pub(crate) fn status(&self, node: usize) -> serde_json::Value {
        let output = self.weir_command(node).args(["status", "--json"]).output();
        serde_json::from_slice(&output.expect("run weir").stdout).unwrap_or_default()
    }

    pub(crate) fn name(&self, node: usize) -> &str {
        &self.nodes[node].0
    }

    fn weir_command(&self, node: usize) -> Command {
        let model = &self.nodes[node].1;
        let mut command = Command::new(model.get_program());
        command.args(model.get_args());
        command.envs(model.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    }

    pub(super) fn start_as(
        self: &Arc<Self>,
        node: usize,
        step: Step,
        job: Job,
        flags: &Flags,
    ) -> Task {
        let name = &self.nodes[node].0;
        let id = fastrand::u64(..);
        let orders = Orders { task: id, to: self.to.clone(), job };
        let stderr = tempfile::tempfile().expect("make a temporary file");
        let mut command = self.weir_command(node);
        command
            .args(["run", "--step", step.name(), "--node", name])
            .args(flags.task.iter().flat_map(|task| ["--task", task]))
            .args(flags.will_read.iter().flat_map(|folder| ["--will-read", folder]))
            .arg("--")
            .args(&self.actor)
            .env(JOB_VARIABLE, serde_json::to_string(&orders).expect("plain data"))
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(stderr.try_clone().expect("copy a descriptor"))
            .process_group(0);
        self.note(Event::Launch { task: id, step, node: name.clone(), name: flags.task.clone() });
        let child = command.spawn().expect("start weir run");
        Task { id, child, stderr, launcher: self.clone() }
    }
}

#[must_use = "the record is not complete until the task has been waited for"]
pub struct Task {
    id: u64,
    child: Child,
    stderr: File,
    launcher: Arc<Launcher>,
}

impl Task {
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Ends its input, which lets a task that waits for that go on.
    pub fn release(&mut self) {
        self.child.stdin = None;
    }

    /// Releases these tasks, waits for them all, and returns how many succeeded.
    pub fn successes(mut tasks: Vec<Task>) -> usize {
        tasks.iter_mut().for_each(Task::release);
        let ended = std::thread::scope(|scope| {
            let waits: Vec<_> =
                tasks.into_iter().map(|task| scope.spawn(|| task.succeeded())).collect();
            waits
                .into_iter()
                .map(|wait| wait.join().expect("waiting does not panic"))
                .collect::<Vec<_>>()
        });
        ended.into_iter().filter(|&succeeded| succeeded).count()
    }

    /// Waits for its end, and returns whether `weir run` exited 0.
    pub fn succeeded(mut self) -> bool {
        let ended = weir_testkit::poll(TASK_LIMIT, || match self.child.try_wait() {
            Ok(None) if !self.launcher.is_cancelled() => None,
            ended => Some(ended.ok().flatten()),
        });
        let Some(status) = ended.flatten() else {
            self.launcher.note(Event::Overdue { task: self.id });
            let _ = killpg(Pid::from_raw(self.child.id() as i32), Signal::SIGKILL);
            return false;
        };
        let status = status.code().unwrap_or(128 + status.signal().unwrap_or(0));
        let mut stderr = String::new();
        let _ = self.stderr.rewind().and(self.stderr.take(1000).read_to_string(&mut stderr));
        self.launcher.note(Event::Exit { task: self.id, status, stderr });
        self.launcher.successes.fetch_add((status == 0).into(), Ordering::Relaxed);
        status == 0
    }
}
