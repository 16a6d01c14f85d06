//! Which signals end a wait.
//!
//! Programs do not expect a file's calls to be interrupted: stdio drops its buffer, and `fgets`
//! seems to reach the end. So a handler runs after the call, unless its signal means "stop now".

use crate::Policy;

pub(crate) const fn set(signals: &[i32]) -> u64 {
    match signals {
        [] => 0,
        [first, rest @ ..] => 1 << (*first - 1) | set(rest),
    }
}

pub(crate) const ASK_TO_END: u64 = set(&[libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM]);
/// Those that kill nobody when they have no handler.
const HARMLESS: u64 = set(&[libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH])
    | set(&[libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU]);

/// A thread's signals, as the kernel shows them.
#[derive(Clone, Copy, Debug, Default)]
pub struct SignalSets {
    pub for_thread: u64,
    pub for_process: u64,
    pub blocked: u64,
    pub ignored: u64,
    pub caught: u64,
}

/// The most pressing of a waiting thread's signals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pending {
    Nothing,
    /// It takes effect once the call has returned in full.
    Deferred,
    /// Its handler is to run now.
    Interrupting,
    Fatal,
    /// Another thread has called `exit`, `exec` or `pthread_cancel`, so nobody is left to want the
    /// call's answer.
    Leaving,
}

impl SignalSets {
    pub fn pending(self, policy: Policy) -> Pending {
        const KILL: u64 = set(&[libc::SIGKILL]);
        const CANCEL: u64 = set(&[32]);
        let due = |sent: u64| sent & !self.blocked & !self.ignored;
        let kills = |sent: u64| due(sent) & !self.caught & !HARMLESS != 0;
        match due(self.for_thread | self.for_process) {
            _ if kills(self.for_thread & !KILL | self.for_process) => Pending::Fatal,
            // The kernel ends a process's other threads with a SIGKILL for each.
            due if due & (KILL | CANCEL) != 0 => Pending::Leaving,
            due if due & self.caught & policy.interrupts != 0 => Pending::Interrupting,
            0 => Pending::Nothing,
            _ => Pending::Deferred,
        }
    }
}
