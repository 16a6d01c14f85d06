//! A program that a test started, and how it ended.

use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rustix::process::{Pid, Signal};

use crate::{PATIENCE, Sandbox, poll};

/// How long a program has to stay alive to count as blocked.
const BLOCKED_FOR: Duration = Duration::from_millis(500);

/// Sends a signal, and returns whether the process was there to get it.
pub fn signal(pid: u32, signal: Signal) -> bool {
    Pid::from_raw(pid as i32).is_some_and(|pid| rustix::process::kill_process(pid, signal).is_ok())
}

/// A program in its own process group. It runs until it ends or its sandbox does.
///
/// Its input is a pipe from the test: `read -r` in a shell line waits for [`Running::send_line`].
#[must_use = "wait for it, with `succeeds`, `fails` or `wait`"]
pub struct Running {
    child: Child,
    /// Its id may then be another process's, so it gets no more signals.
    is_reaped: bool,
    label: String,
    stdout: PathBuf,
    stderr: PathBuf,
}

impl Running {
    /// Starts a command made by [`Sandbox::command`]. Output goes to files, so it never blocks.
    #[track_caller]
    pub fn spawn(sandbox: &Sandbox, mut command: Command) -> Running {
        static STARTED: AtomicUsize = AtomicUsize::new(0);
        let folder = sandbox.root().join("output");
        fs::create_dir_all(&folder).expect("make the output folder");
        let stem = folder.join(STARTED.fetch_add(1, Ordering::Relaxed).to_string());
        let (stdout, stderr) = (stem.with_extension("out"), stem.with_extension("err"));
        let label = format!("{:?} {:?}", command.get_program(), Vec::from_iter(command.get_args()));
        command
            .stdin(Stdio::piped())
            .stdout(File::create(&stdout).expect("create an output file"))
            .stderr(File::create(&stderr).expect("create an output file"))
            .process_group(0);
        match command.spawn() {
            Ok(child) => Running { child, is_reaped: false, label, stdout, stderr },
            Err(error) => panic!("cannot start {label}: {error}"),
        }
    }

    /// For a task, this is the pid of `weir run`.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, which: Signal) {
        if !self.is_reaped {
            signal(self.pid(), which);
        }
    }

    /// Signals the program and its children together, as a terminal or a scheduler does.
    pub fn signal_group(&self, which: Signal) {
        if !self.is_reaped {
            let _ = rustix::process::kill_process_group(Pid::from_child(&self.child), which);
        }
    }

    #[track_caller]
    pub fn send(&mut self, bytes: &[u8]) {
        let input = self.child.stdin.as_mut().expect("the input is still open");
        if let Err(error) = input.write_all(bytes) {
            panic!("cannot send to {}: {error}\n{}", self.label, self.stderr());
        }
    }

    #[track_caller]
    pub fn send_line(&mut self, line: &str) {
        self.send(format!("{line}\n").as_bytes());
    }

    pub fn close_input(&mut self) {
        self.child.stdin = None;
    }

    /// What it has printed so far.
    pub fn stdout(&self) -> String {
        text_of(&self.stdout)
    }

    pub fn stderr(&self) -> String {
        text_of(&self.stderr)
    }

    /// Waits until it has printed `text`, and returns all that it has printed.
    #[track_caller]
    pub fn wait_for_output(&mut self, text: &str) -> String {
        poll(PATIENCE, || (!self.is_running() || self.stdout().contains(text)).then_some(()));
        let printed = self.stdout();
        assert!(printed.contains(text), "{text:?} was not printed by {self}");
        printed
    }

    pub fn is_running(&mut self) -> bool {
        self.try_wait().is_none()
    }

    /// Asserts that it does not end in the next half second.
    #[track_caller]
    pub fn assert_blocked(&mut self) {
        if let Some(finished) = poll(BLOCKED_FOR, || self.try_wait()) {
            panic!("should have been blocked: {finished}");
        }
    }

    pub fn try_wait(&mut self) -> Option<Finished> {
        let status = self.child.try_wait().expect("wait for a child")?;
        self.is_reaped = true;
        let (stdout, stderr) = (self.stdout(), self.stderr());
        Some(Finished { label: self.label.clone(), status, stdout, stderr })
    }

    /// Waits for its end, for [`PATIENCE`] at most. Its input stays open.
    #[track_caller]
    pub fn wait(self) -> Finished {
        self.wait_within(PATIENCE)
    }

    #[track_caller]
    pub fn wait_within(mut self, limit: Duration) -> Finished {
        match poll(limit, || self.try_wait()) {
            Some(finished) => finished,
            None => panic!("still running after {limit:?}: {self}"),
        }
    }

    /// Waits for exit status 0, and returns the standard output.
    #[track_caller]
    pub fn succeeds(self) -> String {
        self.wait().succeeds()
    }

    /// Waits for any end but exit status 0, and returns the standard error.
    #[track_caller]
    pub fn fails(self) -> String {
        self.wait().fails()
    }

    /// Waits for a failure whose standard error holds `text`, such as "Input/output error".
    #[track_caller]
    pub fn fails_with(self, text: &str) -> Finished {
        let finished = self.wait();
        let as_expected = !finished.status.success() && finished.stderr.contains(text);
        assert!(as_expected, "should have failed with {text:?}: {finished}");
        finished
    }
}

#[derive(Debug)]
pub struct Finished {
    label: String,
    pub status: ExitStatus,
    pub stdout: String,
    pub stderr: String,
}

impl Finished {
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert!(self.status.success(), "should have succeeded: {self}");
        self.stdout
    }

    #[track_caller]
    pub fn fails(self) -> String {
        assert!(!self.status.success(), "should have failed: {self}");
        self.stderr
    }
}

impl fmt::Display for Running {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}\nstdout: {:.2000}\nstderr: {:.4000}",
            self.label,
            self.stdout(),
            self.stderr()
        )
    }
}

impl fmt::Display for Finished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Finished { label, status, stdout, stderr } = self;
        write!(f, "{label}\n{status}\nstdout: {stdout:.2000}\nstderr: {stderr:.4000}")
    }
}

fn text_of(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}
