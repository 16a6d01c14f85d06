//! Signals that a task sends itself and catches, with handlers that do not restart calls.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{ptr, thread};

use nix::libc;
use nix::sys::pthread::{pthread_kill, pthread_self};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, kill, sigaction};
use nix::unistd::getppid;
use weir_testkit::{PATIENCE, poll};

const TICK_US: libc::suseconds_t = 3000;

static IS_TERMINATED: AtomicBool = AtomicBool::new(false);

extern "C" fn handle(signal: libc::c_int) {
    IS_TERMINATED.fetch_or(signal == libc::SIGTERM, Ordering::Relaxed);
}

fn catch(signal: Signal) {
    let action = SigAction::new(SigHandler::Handler(handle), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler touches only an atomic.
    unsafe { sigaction(signal, &action) }.expect("set a handler");
}

pub(super) fn start_timer() {
    catch(Signal::SIGALRM);
    let tick = libc::timeval { tv_sec: 0, tv_usec: TICK_US };
    let timer = libc::itimerval { it_interval: tick, it_value: tick };
    // SAFETY: the new value is valid, and the old one is not asked for.
    assert_eq!(unsafe { libc::setitimer(libc::ITIMER_REAL, &timer, ptr::null_mut()) }, 0);
}

/// Sends this thread a SIGINT after a while, unless the process has ended.
pub(super) fn interrupt_later(after: Duration, just_before: impl FnOnce() + Send + 'static) {
    catch(Signal::SIGINT);
    let target = pthread_self();
    thread::spawn(move || {
        thread::sleep(after);
        just_before();
        pthread_kill(target, Signal::SIGINT).expect("signal a thread");
    });
}

/// Sends `weir run` a SIGTERM, and returns whether it was passed on.
pub(super) fn terminate_through_run() -> bool {
    catch(Signal::SIGTERM);
    // An orphan's parent is some other process.
    let is_run = |pid| {
        std::fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == "weir\n")
    };
    let parent = getppid();
    is_run(parent)
        && kill(parent, Signal::SIGTERM).is_ok()
        && poll(PATIENCE, || IS_TERMINATED.load(Ordering::Relaxed).then_some(())).is_some()
}
