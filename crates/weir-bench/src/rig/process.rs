//! A child process that never outlives its handle.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process_group};

use super::POLL_PAUSE;

/// How long a process has to act on one signal before it gets the next.
const GRACE: Duration = Duration::from_secs(2);

pub struct Process {
    name: String,
    child: Child,
    errors: PathBuf,
    output: PathBuf,
}

impl Process {
    /// Starts `command` in a process group of its own, so that Ctrl-C reaches only us and we decide
    /// the order of the clean-up. Its output goes to files named `stem`, not to pipes, which the
    /// servers that it leaves running would hold open.
    pub fn start(name: String, command: &mut Command, stem: PathBuf) -> Result<Self> {
        let (output, errors) = (stem.with_extension("out"), stem.with_extension("err"));
        command.stdout(File::create(&output)?).stderr(File::create(&errors)?).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name, child, errors, output })
    }

    /// Whether it has exited 0. Any other end is an error that quotes what it printed.
    pub fn has_succeeded(&mut self) -> Result<bool> {
        match self.child.try_wait()? {
            Some(status) if !status.success() => {
                let errors = fs::read(&self.errors)?;
                bail!(
                    "{} failed ({status}): {}",
                    self.name,
                    String::from_utf8_lossy(&errors).trim()
                )
            }
            status => Ok(status.is_some()),
        }
    }

    /// Waits for success, whatever signals come, and returns its standard output.
    pub fn finish(&mut self, limit: Duration) -> Result<String> {
        ensure!(self.ends_within(limit), "{} did not end within {limit:?}", self.name);
        self.has_succeeded()?;
        Ok(fs::read_to_string(&self.output)?)
    }

    pub fn id(&self) -> i32 {
        self.child.id() as i32
    }

    pub fn close_input(&mut self) {
        self.child.stdin = None;
    }

    /// Signals its group, unless it has been reaped and its id may be someone else's.
    pub fn signal(&mut self, signal: Signal) {
        if let Ok(None) = self.child.try_wait() {
            let _ = kill_process_group(Pid::from_child(&self.child), signal);
        }
    }

    fn ends_within(&mut self, limit: Duration) -> bool {
        let began = Instant::now();
        while let Ok(None) = self.child.try_wait() {
            if began.elapsed() > limit {
                return false;
            }
            // Short enough to time it by.
            std::thread::sleep(POLL_PAUSE.min(began.elapsed() / 50));
        }
        true
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        for signal in [Signal::TERM, Signal::KILL] {
            self.signal(signal);
            self.ends_within(GRACE);
        }
    }
}
