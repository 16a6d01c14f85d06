//! Ending a wait for a signal, the way a pipe does.
//!
//! A pipe restarts the call if the handler has `SA_RESTART`, and otherwise returns `EINTR`. FUSE
//! can only say `EINTR`, and `/proc` does not show the flag. So where it may, weir stops the thread
//! on its way out of the kernel and swaps `EINTR` for the kernel's own "restart if asked to".

use super::{proc_file, status_field};

/// The most pressing signal that a thread has not blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pending {
    /// None, or only routine ones, whose handlers can run once the wait is over.
    Nothing,
    /// Job control. The call must go on afterwards.
    Stop,
    Handled,
    Fatal,
}

const fn mask(signals: &[i32]) -> u64 {
    match signals {
        [] => 0,
        [first, rest @ ..] => 1 << (*first - 1) | mask(rest),
    }
}

const ROUTINE: u64 = mask(&[
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGPROF,
    libc::SIGURG,
    libc::SIGVTALRM,
    libc::SIGWINCH,
]);
const STOPS: u64 = mask(&[libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU]);

pub fn pending(tid: u32) -> Pending {
    let sets = proc_file(tid, "status").and_then(|status| {
        let set = |key| u64::from_str_radix(status_field(&status, key)?, 16).ok();
        Some(((set("SigPnd")? | set("ShdPnd")?) & !set("SigBlk")? & !ROUTINE, set("SigCgt")?))
    });
    match sets {
        // A caller that cannot be seen must still be killable.
        None => Pending::Fatal,
        Some((pending, caught)) if pending & !caught & !STOPS != 0 => Pending::Fatal,
        Some((pending, caught)) if pending & caught != 0 => Pending::Handled,
        Some((0, _)) => Pending::Nothing,
        Some(_) => Pending::Stop,
    }
}

/// Calls `interrupt`, which makes the thread's call return `EINTR`, and has the call restarted
/// if the signal asks for that. `interrupt` is told whether a restart is possible, and must
/// end the call if it is. It says whether the call was still waiting. `was_cut` is called, before
/// the thread goes on, if the kernel returns a count of earlier pieces instead. This blocks until
/// the call has ended.
#[cfg(target_arch = "x86_64")]
pub fn with_restart(
    tid: u32,
    is_waiting: impl FnOnce() -> bool,
    interrupt: impl FnOnce(bool) -> bool,
    was_cut: impl FnOnce(),
) {
    const CALL_REGISTER: usize = libc::ORIG_RAX as usize * size_of::<usize>();
    const ERESTARTSYS: libc::c_long = 512;
    const RESULT_REGISTER: usize = libc::RAX as usize * size_of::<usize>();
    let trace = |request, address: usize, data: libc::c_long| {
        // SAFETY: none of the requests below makes the kernel touch this process's memory.
        unsafe { libc::ptrace(request, tid, address, data) }
    };
    let may_trace = trace(libc::PTRACE_SEIZE, 0, 0) == 0;
    if !may_trace {
        interrupt(false);
        return;
    }
    // Stopping a thread that has gone on would interrupt its next call. This thread's exit lets go.
    if !is_waiting() {
        return;
    }
    trace(libc::PTRACE_INTERRUPT, 0, 0);
    let was_waiting = interrupt(true);
    let mut status = 0;
    let options = libc::__WALL | libc::__WNOTHREAD;
    // SAFETY: `status` outlives the call.
    while unsafe { libc::waitpid(tid as i32, &raw mut status, options) } < 0 {
        if std::io::Error::last_os_error().kind() != std::io::ErrorKind::Interrupted {
            return;
        }
    }
    if !libc::WIFSTOPPED(status) {
        return;
    }
    // A thread whose call had been answered may be anywhere, with anything in its registers.
    if was_waiting && trace(libc::PTRACE_PEEKUSER, CALL_REGISTER, 0) >= 0 {
        let result = trace(libc::PTRACE_PEEKUSER, RESULT_REGISTER, 0);
        if result == -libc::c_long::from(libc::EINTR) {
            trace(libc::PTRACE_POKEUSER, RESULT_REGISTER, -ERESTARTSYS);
        } else if result > 0 {
            was_cut();
        }
    }
    let is_delivering = status >> 16 == 0;
    let signal = if is_delivering { libc::WSTOPSIG(status) } else { 0 };
    trace(libc::PTRACE_DETACH, 0, signal.into());
}

/// Other architectures decide on a restart before a tracer can step in.
#[cfg(not(target_arch = "x86_64"))]
pub fn with_restart(
    _tid: u32,
    _: impl FnOnce() -> bool,
    interrupt: impl FnOnce(bool) -> bool,
    _: impl FnOnce(),
) {
    interrupt(false);
}
