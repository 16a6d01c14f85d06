//! A set of tasks that share a seed, a start and a folder of logs.

use std::fs;
use std::io::{PipeReader, PipeWriter};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use weir_telescope::log::{self, Logs};

use super::Site;
use super::process::Process;

pub const TELESCOPE: &str = "weir-telescope";
pub const PYTHON: &str = "python3";
/// Time for readers that have started to reach their first `open`.
const SETTLE: Duration = Duration::from_millis(50);

/// The nodes over which a program's tasks are spread.
#[derive(Clone, Copy)]
pub enum Side {
    Writers,
    Readers,
    /// One of the readers' nodes.
    OneNode,
}

/// A program that takes the telescope's task options.
pub struct Program {
    /// A program beside `weir`, or [`PYTHON`].
    pub exe: &'static str,
    pub args: Vec<String>,
    /// What it calls its log.
    pub name: &'static str,
    pub step: &'static str,
    pub side: Side,
    pub tasks: u32,
    /// Whether it waits for [`Job::release`].
    pub gated: bool,
    /// What each task tells weir that it will read.
    pub will_read: Vec<Vec<PathBuf>>,
}

impl Program {
    /// One of the telescope's steps.
    pub fn step(name: &'static str, side: Side, tasks: u32) -> Self {
        let args = vec![name.to_owned()];
        Self {
            exe: TELESCOPE,
            args,
            name,
            step: name,
            side,
            tasks,
            gated: false,
            will_read: Vec::new(),
        }
    }

    /// A drill that belongs to the step `write`, and waits at the gate.
    pub fn writer(name: &'static str, tasks: u32) -> Self {
        Self { step: "write", side: Side::Writers, gated: true, ..Self::reader(name, tasks) }
    }

    /// A drill that belongs to the step `read`.
    pub fn reader(name: &'static str, tasks: u32) -> Self {
        let args = vec!["drill".to_owned(), name.to_owned()];
        Self { args, step: "read", ..Self::step(name, Side::Readers, tasks) }
    }

    pub fn with(mut self, args: impl IntoIterator<Item: ToString>) -> Self {
        self.args.extend(args.into_iter().map(|arg| arg.to_string()));
        self
    }

    pub fn on(self, side: Side) -> Self {
        Self { side, ..self }
    }

    pub fn gated(self) -> Self {
        Self { gated: true, ..self }
    }
}

pub struct Job<'a> {
    site: &'a Site<'a>,
    /// The tasks' root, below each mount.
    root: PathBuf,
    seed: u64,
    logs: PathBuf,
    // Dropped before the gate, whose closing would start the tasks that wait at it.
    tasks: Vec<Process>,
    gate: PipeReader,
    gate_keeper: Option<PipeWriter>,
    began_cpu_s: f64,
}

pub struct Outcome {
    pub logs: Logs,
    /// Of the tasks, their launchers and the servers together.
    pub cpu_s: f64,
}

impl<'a> Job<'a> {
    pub fn new(site: &'a Site<'a>, root: impl Into<PathBuf>, seed: u64) -> Result<Self> {
        let (gate, gate_keeper) = std::io::pipe()?;
        Ok(Self {
            site,
            root: root.into(),
            seed,
            logs: site.lab.new_folder("logs")?,
            tasks: Vec::new(),
            gate,
            gate_keeper: Some(gate_keeper),
            began_cpu_s: site.cpu_s()?,
        })
    }

    /// Runs programs together from start to end.
    pub fn run(mut self, programs: impl IntoIterator<Item = Program>) -> Result<Outcome> {
        programs.into_iter().try_for_each(|program| self.start(&program))?;
        self.release();
        self.finish()
    }

    /// Starts a program's tasks, and returns once each is ready.
    pub fn start(&mut self, program: &Program) -> Result<()> {
        let Program { name, step, side, tasks, gated, .. } = *program;
        let exe = match program.exe {
            PYTHON => PYTHON.into(),
            exe => self.site.lab.beside_weir(exe),
        };
        for task in 0..tasks {
            let inputs = program.will_read.get(task as usize).map_or(&[][..], Vec::as_slice);
            let mut command = self.site.launch(&exe, step, side, task, inputs);
            command.args(&program.args).arg("--logs").arg(&self.logs);
            command.arg("--root").arg(self.site.mount(side, task).join(&self.root));
            command.args([format!("--task={task}"), format!("--seed={}", self.seed)]);
            match gated {
                true => command.arg("--gate").stdin(self.gate.try_clone()?),
                false => command.stdin(Stdio::null()),
            };
            let stem = log::path(&self.logs, name, task);
            self.tasks.push(Process::start(format!("{name} task {task}"), &mut command, stem)?);
        }
        (0..tasks).try_for_each(|task| self.wait_for(&log::path(&self.logs, name, task)))
    }

    /// Waits until a task has made this file among its logs.
    pub fn wait_for(&mut self, name: &Path) -> Result<()> {
        let path = self.logs.join(name);
        self.site.lab.wait_until("tasks to start", || Ok(self.have_succeeded()? || path.exists()))
    }

    /// Lets all gated tasks go at the same moment.
    pub fn release(&mut self) {
        std::thread::sleep(SETTLE);
        self.gate_keeper = None;
    }

    /// Waits for the tasks started so far, and shows `watch` the folder of their logs meanwhile.
    pub fn wait(&mut self, mut watch: impl FnMut(&Path) -> Result<()>) -> Result<()> {
        self.site.lab.wait_until("tasks to end", || {
            let ended = self.have_succeeded()?;
            watch(&self.logs)?;
            Ok(ended)
        })
    }

    pub fn finish(mut self) -> Result<Outcome> {
        self.wait(|_| Ok(()))?;
        let cpu_s = self.site.cpu_s()? - self.began_cpu_s;
        Ok(Outcome { cpu_s, logs: Logs::read(&self.logs)? })
    }

    fn have_succeeded(&mut self) -> Result<bool> {
        self.tasks.iter_mut().try_fold(true, |all, task| Ok(task.has_succeeded()? && all))
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        // All at once, so that their grace periods overlap.
        self.tasks.iter_mut().for_each(|task| task.signal(Signal::TERM));
        self.tasks.clear();
        if !self.site.lab.keep_scratch.get() {
            let _ = fs::remove_dir_all(&self.logs);
        }
    }
}
