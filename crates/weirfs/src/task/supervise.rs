//! Runs a task's command, adopting its orphans and passing on signals.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::process::Command;
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::Pid;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{WaitOptions, getpid, set_child_subreaper, wait};

use super::feeding::{Watch, is_from_watch, may_be_fed};
use super::helpers::Helpers;
use super::spawn::{Streams, spawn};
use super::{Ending, Passed};

/// Signals that ask a program to stop. A task that was passed one has failed.
pub const TERMINATING: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM];
/// Signals that are about this process itself: its faults, and job control. All others are passed on,
/// since a scheduler's warning may be any of them.
const OWN: [Signal; 12] = {
    use Signal::*;
    [
        SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGPIPE, SIGSEGV, SIGSYS, SIGTRAP, SIGCONT, SIGTSTP,
        SIGTTIN, SIGTTOU,
    ]
};
/// Slurm's default `KillWait`: from its `SIGCONT`, a cancelled job has this long before it is killed.
const KILL_WAIT: Duration = Duration::from_secs(30);
const REAPED_REMEMBERED: usize = 1024;

/// The signals that a process which starts `weir run` is to pass on to it.
pub fn passed_on() -> impl Iterator<Item = i32> {
    let is_other = |it: &Signal| {
        !OWN.contains(it) && !matches!(it, Signal::SIGKILL | Signal::SIGSTOP | Signal::SIGCHLD)
    };
    let named = Signal::iterator().filter(is_other).map(|it| it as i32);
    named.chain(libc::SIGRTMIN()..=libc::SIGRTMAX()).filter(|&it| !is_ignored(it))
}

/// Ignores the signals that only warn a command, until it is dropped. There is no command to pass them to yet.
pub struct Unwarned(Vec<(i32, libc::sighandler_t)>);

impl Unwarned {
    pub fn begin() -> Self {
        let warnings = passed_on().filter(|it| !TERMINATING.contains(it));
        // SAFETY: no handler is installed.
        Self(warnings.map(|it| (it, unsafe { libc::signal(it, libc::SIG_IGN) })).collect())
    }
}

impl Drop for Unwarned {
    fn drop(&mut self) {
        // SAFETY: each gets back what it had.
        self.0.iter().for_each(|&(it, before)| _ = unsafe { libc::signal(it, before) });
    }
}

pub struct Supervised {
    pub command: Ending,
    /// The first terminating signal that reached the task through this process.
    pub interrupted_by: Option<i32>,
    /// See [`super::Ended::reaped`].
    pub reaped: Vec<(u32, i32)>,
}

/// The signals that come once the command has ended. They stay blocked: this process must not die of
/// one while its server goes on to log a success.
pub struct Signals {
    pending: SignalFd,
    inherited: SigSet,
    continued_at: Option<Instant>,
}

impl Signals {
    /// Gives this process the mask that it had before, for its next task.
    pub fn release(self) -> io::Result<()> {
        Ok(self.inherited.thread_set_mask()?)
    }

    /// How much longer a cancellation by Slurm may be on its way. That sends `SIGCONT` to all of a job's processes
    /// before it sends `SIGTERM` to any, so it shows here before the command can have ended for it.
    pub fn cancellation_due(&self) -> Duration {
        self.continued_at.map_or(Duration::ZERO, |at| KILL_WAIT.saturating_sub(at.elapsed()))
    }

    /// Waits for a terminating signal, until `other` can be read or `limit` has passed.
    pub fn await_stop(&self, other: Option<BorrowedFd<'_>>, limit: Duration) -> Option<i32> {
        let began = Instant::now();
        loop {
            let watched = [self.pending.as_fd()].into_iter().chain(other);
            let mut watched =
                Vec::from_iter(watched.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
            let left = limit.saturating_sub(began.elapsed()).try_into().ok();
            match poll(&mut watched, left.as_ref()) {
                Err(rustix::io::Errno::INTR) => continue,
                _ if watched[0].revents().is_empty() => return None,
                _ => {}
            }
            let signal = self.pending.read_signal().ok()??.ssi_signo as i32;
            if TERMINATING.contains(&signal) && !is_ignored(signal) {
                return Some(signal);
            }
        }
    }
}

/// The task's server, while its command runs. Nothing here may block.
pub trait Attendant: AsFd {
    fn passed(&self, passed: Passed);
    /// Whether it wants to hear of the first write to the task's standard input.
    fn asks_if_fed(&self) -> bool;
    fn fed(&self);
    /// Whether the task's processes are to be ended.
    fn has_said_stop(&self) -> bool;
    /// It has said something. False once it has hung up.
    fn hear(&mut self) -> bool;
}

/// Starts `command` and returns when it has failed, or when it and its `helpers` have ended. Any other thread
/// of the process must have blocked all signals.
pub fn supervise(
    command: &Command,
    streams: Streams,
    helpers: Helpers,
    server: &mut impl Attendant,
) -> io::Result<(Supervised, Signals)> {
    set_child_subreaper(Some(getpid()))?;
    crate::host::die_before_servers();
    let mut watched = SigSet::all();
    // A blocked `SIGCONT` continues this process all the same.
    OWN.into_iter().filter(|&it| it != Signal::SIGCONT).for_each(|signal| watched.remove(signal));
    // SAFETY: the default action runs no code of ours. Were SIGCHLD left ignored, as a launcher
    // may leave it, the kernel would throw the command's status away.
    unsafe { nix::sys::signal::signal(Signal::SIGCHLD, nix::sys::signal::SigHandler::SigDfl) }?;
    let signals = SignalFd::with_flags(&watched, SfdFlags::SFD_CLOEXEC)?;
    let inherited = watched.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let may_be_fed = server.asks_if_fed() && may_be_fed();
    let watch = may_be_fed.then(Watch::begin).flatten();
    if may_be_fed && watch.is_none() {
        server.fed();
    }
    let child = spawn(command, streams, inherited);
    let mut signals = Signals { pending: signals, inherited, continued_at: None };
    let supervised = child.and_then(|child| {
        relay(&mut signals, Pid::from_raw(child.as_raw_pid()), helpers, watch, server)
    });
    if supervised.is_err() {
        inherited.thread_set_mask()?;
    }
    Ok((supervised?, signals))
}

fn relay(
    Signals { pending: signals, continued_at, .. }: &mut Signals,
    child: Pid,
    helpers: Helpers,
    mut watch: Option<Watch>,
    server: &mut impl Attendant,
) -> io::Result<Supervised> {
    let mut family =
        Family { child, helpers, ending: None, has_children: true, reaped: VecDeque::new() };
    let (mut interrupted_by, mut is_attended) = (None, true);
    loop {
        let mut patience = None;
        if server.has_said_stop() && family.has_children {
            let command = family.ending.is_none().then_some(child.as_raw().cast_unsigned());
            patience = family.helpers.end_with(command);
        }
        if let Some(command) = family.ending {
            let may_succeed =
                command == Ending::Exited(0) && interrupted_by.is_none() && is_attended;
            if may_succeed && family.has_children && !server.has_said_stop() {
                patience = family.helpers.remain();
            }
            // The signal of a write or a cancellation may be waiting behind that of the command's end.
            if patience.is_none() && !is_waiting(signals) {
                return Ok(Supervised { command, interrupted_by, reaped: family.reaped.into() });
            }
        }
        let mut watched =
            [signals.as_fd(), server.as_fd()].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let patience = patience.and_then(|time| time.try_into().ok());
        let heeded = 1 + usize::from(is_attended);
        rustix::io::retry_on_intr(|| poll(&mut watched[..heeded], patience.as_ref()))?;
        let [has_signal, has_word] = watched.map(|it| !it.revents().is_empty());
        is_attended &= !has_word || server.hear();
        if !has_signal {
            continue;
        }
        let info = match signals.read_signal() {
            Ok(Some(info)) => info,
            Ok(None) | Err(nix::Error::EINTR) => continue,
            Err(error) => return Err(error.into()),
        };
        if is_from_watch(&info) {
            if watch.take_if(Watch::hear).is_some() {
                server.fed();
            }
            continue;
        }
        let signal = info.ssi_signo as i32;
        if signal == libc::SIGCHLD {
            family.reap();
            continue;
        }
        if signal == libc::SIGCONT {
            *continued_at = Some(Instant::now());
            continue;
        }
        if TERMINATING.contains(&signal) && !is_ignored(signal) {
            interrupted_by.get_or_insert(signal);
        }
        if family.ending.is_some() {
            continue;
        }
        // A terminal's keys signal the whole foreground group, so the command has those already.
        let from_keys =
            info.ssi_code == libc::SI_KERNEL && matches!(signal, libc::SIGINT | libc::SIGQUIT);
        if !from_keys {
            // This fails only for a command that has changed its user, which is then beyond reach.
            // SAFETY: it takes no pointer, and the child has not been collected.
            unsafe { libc::kill(child.as_raw(), signal) };
        }
        server.passed(Passed { pid: child.as_raw().cast_unsigned(), signal });
    }
}

fn is_waiting(signals: &SignalFd) -> bool {
    let mut watched = [PollFd::new(signals, PollFlags::IN)];
    poll(&mut watched, Some(&Default::default())).is_ok_and(|ready| ready > 0)
}

/// The command, and this process's other children.
struct Family {
    child: Pid,
    helpers: Helpers,
    /// The command's, once it has been collected.
    ending: Option<Ending>,
    has_children: bool,
    reaped: VecDeque<(u32, i32)>,
}

impl Family {
    /// Collects every child that has ended.
    fn reap(&mut self) {
        self.has_children = loop {
            let (pid, status) = match wait(WaitOptions::NOHANG) {
                Ok(Some((pid, status))) => (pid.as_raw_pid(), status),
                other => break other.is_ok(),
            };
            self.helpers.collected(pid.cast_unsigned());
            self.reaped.truncate(REAPED_REMEMBERED - 1);
            self.reaped.push_front((pid.cast_unsigned(), status.as_raw()));
            if pid == self.child.as_raw() && self.ending.is_none() {
                let signalled = status.terminating_signal().map(Ending::Signalled);
                self.ending = status.exit_status().map(Ending::Exited).or(signalled);
            }
        };
    }
}

/// Whether whoever started this process, such as `nohup`, wanted `signal` to do nothing.
pub fn is_ignored(signal: i32) -> bool {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: with no new action this only fills in `action`, for which all zeros are valid too.
    unsafe {
        libc::sigaction(signal, std::ptr::null(), action.as_mut_ptr());
        action.assume_init().sa_sigaction == libc::SIG_IGN
    }
}
