//! The processes that a task's command leaves running. They are part of the task, and any of them may
//! still have an output to write, so the task goes on until they have ended.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::text;

/// From the first `SIGTERM` to `SIGKILL`.
const KILL_AFTER: Duration = Duration::from_secs(5);
const SAID_AFTER: Duration = Duration::from_secs(3);
/// Nothing tells a parent that its child has become another program.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Linux keeps this much of a program's name.
const NAME_BYTES: usize = 15;
const MOST_NAMED: usize = 5;

#[derive(Clone, clap::Args)]
pub struct Daemons {
    // Empty by default, since weir cannot tell a daemon from a helper that has yet to write. It gains
    // no speed. Give it when a task waits for a program that never ends, such as `ssh` with
    // ControlPersist. See journal/bugs/late-helper-of-a-task-loses-its-output.md.
    /// A program that the command leaves running and that writes no output, by its name in `ps`. The task
    /// does not wait for it. Give the flag again for more
    #[arg(long = "daemon", value_name = "NAME", env = "WEIR_DAEMONS", value_delimiter = ',')]
    pub names: Vec<String>,
}

impl Daemons {
    fn include(&self, pid: u32) -> bool {
        let program = weir_process::program(pid);
        self.names.iter().any(|name| {
            let kept = &name.as_bytes()[..name.len().min(NAME_BYTES)];
            !name.is_empty() && String::from_utf8_lossy(kept) == program
        })
    }
}

pub struct Helpers {
    daemons: Daemons,
    /// Children from before the command. Bash starts the `tee` of `weir run … > >(tee log)` as one,
    /// and that ends only after this process.
    inherited: Vec<u32>,
    awaited_since: Option<Instant>,
    is_said: bool,
    ended_since: Option<Instant>,
    /// Those that have been sent `SIGTERM`.
    terminated: Vec<u32>,
}

impl Helpers {
    /// For a command that has not started yet.
    pub fn new(daemons: Daemons) -> Self {
        let inherited = children(std::process::id()).unwrap_or_default();
        let (awaited_since, is_said, ended_since, terminated) = Default::default();
        Self { daemons, inherited, awaited_since, is_said, ended_since, terminated }
    }

    /// Its number may now become a helper's.
    pub fn collected(&mut self, pid: u32) {
        self.inherited.retain(|&other| other != pid);
    }

    /// This process adopts orphans, so each helper is one of these or descends from one.
    fn left(&self) -> io::Result<Vec<u32>> {
        let mut left = children(std::process::id())?;
        left.retain(|&pid| !self.inherited.contains(&pid) && !self.daemons.include(pid));
        Ok(left)
    }

    /// Signals them and the command, and says when to call again, if any is left. A process gets its
    /// turn when its parent has ended, since only a child's number is sure not to have been reused.
    pub fn end_with(&mut self, command: Option<u32>) -> Option<Duration> {
        let left = Vec::from_iter(self.left().into_iter().flatten().chain(command));
        let is_overdue = self.ended_since.get_or_insert_with(Instant::now).elapsed() >= KILL_AFTER;
        for &pid in &left {
            let signal = match self.terminated.contains(&pid) {
                _ if is_overdue => Signal::KILL,
                true => continue,
                false => {
                    self.terminated.push(pid);
                    Signal::TERM
                }
            };
            // This fails only for a process that has changed its user.
            _ = Pid::from_raw(pid.cast_signed()).map(|pid| kill_process(pid, signal));
        }
        left.first().map(|_| LOOK_EVERY)
    }

    /// When to ask again, if any is left.
    pub fn remain(&mut self) -> Option<Duration> {
        let left = self.left();
        if left.as_ref().is_ok_and(Vec::is_empty) {
            return None;
        }
        let since = self.awaited_since.get_or_insert_with(Instant::now);
        if !self.is_said && since.elapsed() >= SAID_AFTER {
            self.is_said = true;
            _ = writeln!(io::stderr(), "weir: {}", notice(left));
        }
        Some(LOOK_EVERY)
    }
}

fn notice(left: io::Result<Vec<u32>>) -> String {
    let named = |pid| format!("{} (pid {pid})", text::safe(weir_process::program(pid)));
    let left = left.map_or_else(
        |error| format!("they cannot be listed ({error})"),
        |left| Vec::from_iter(left.into_iter().take(MOST_NAMED).map(named)).join(", "),
    );
    format!(
        "the command has exited, and its task waits for the processes that it left: {left}; \
         if one is a daemon that writes no output, add `--daemon NAME`"
    )
}

/// Those of a process with one thread.
pub fn children(pid: u32) -> io::Result<Vec<u32>> {
    let listed = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))?;
    Ok(listed.split(' ').filter_map(|child| child.parse().ok()).collect())
}
