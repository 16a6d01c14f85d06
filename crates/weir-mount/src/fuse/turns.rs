//! Which of the mount's threads takes the next request.
//!
//! The kernel wakes the thread that has slept longest, on a core that is asleep too. In a run of
//! small requests that costs several times their work. So the threads then stand aside until one is
//! left, and that one [lingers](Linger). The others come back when requests queue up, when one
//! moves many bytes or takes long, and when the run is over.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use weir_node::Linger;
use weir_process::takers::Aside;

use crate::eager::Eager;

/// A request that moves more than this keeps its thread busy for longer than a wake-up takes.
const SMALL_BYTES: usize = 16 << 10;
/// Another thread is called when this many requests in a row were found waiting.
const BACKLOG: u32 = 8;
/// How often one of the threads that stand aside checks that requests are being taken.
const WATCH_EVERY: Duration = Duration::from_millis(2);
/// fuser may hold back the interrupt of a request until the thread that took it has returned.
const LONGEST_ASIDE: Duration = Duration::from_millis(100);

thread_local! {
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct Turns {
    /// The kernel's queue of requests, to look at.
    pub device: OnceLock<OwnedFd>,
    state: Mutex<State>,
    called: Condvar,
}

#[derive(Default)]
struct State {
    /// Threads that are in the kernel for a request, or on their way there.
    listening: usize,
    is_lingering: bool,
    aside: usize,
    /// How many of those have been called back, and count as listening already.
    called: usize,
    is_watched: bool,
    taken: u64,
    backlog: u32,
    linger: Linger,
}

/// One request's use of a thread. Drop it last: that can take a while.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    eager: &'a Eager,
    is_small: bool,
}

impl Turns {
    pub fn new(threads: usize) -> Self {
        let state = State { listening: threads, ..State::default() };
        Self { device: OnceLock::new(), state: state.into(), called: Condvar::new() }
    }

    /// `None` if this thread's request has its turn already.
    pub fn take<'a>(&'a self, eager: &'a Eager, caller: u32, bytes: usize) -> Option<Turn<'a>> {
        if HAS_TURN.replace(true) {
            return None;
        }
        let (mut state, is_small) = (self.state.lock(), bytes <= SMALL_BYTES);
        state.listening = state.listening.saturating_sub(1);
        state.taken += 1;
        state.linger.serves(caller);
        state.linger.end(Instant::now());
        if state.listening == 0 && (!is_small || state.backlog >= BACKLOG) && state.aside > 0 {
            (state.aside, state.called) = (state.aside - 1, state.called + 1);
            (state.listening, state.backlog) = (1, 0);
            drop(state);
            self.called.notify_one();
        }
        Some(Turn { turns: self, eager, is_small })
    }

    /// Also true once the mount is gone.
    fn has_request(&self) -> bool {
        let Some(device) = self.device.get() else { return true };
        poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }

    fn await_next(&self, eager: &Eager) {
        let mut state = self.state.lock();
        if !state.linger.begin(Instant::now()) {
            state.listening += 1;
            return;
        }
        if MutexGuard::unlocked(&mut state, || self.has_request()) {
            state.backlog += 1;
            state.listening += 1;
            return;
        }
        state.backlog = 0;
        if state.listening > 0 || state.is_lingering {
            self.stand_aside(&mut state);
        } else {
            state.is_lingering = true;
            drop(state);
            self.linger(eager);
            let mut state = self.state.lock();
            (state.is_lingering, state.listening) = (false, state.listening + 1);
        }
    }

    fn linger(&self, eager: &Eager) {
        let shift = eager.attend();
        loop {
            let times = Linger::give_way();
            let goes_on = self.state.lock().linger.goes_on(times);
            if shift.run() {
                // An answer has gone out, so its program is about to ask again.
                let (linger, now) = (&mut self.state.lock().linger, times.1);
                linger.end(now);
                if !linger.begin(now) {
                    return;
                }
            } else if !goes_on || self.has_request() {
                return;
            }
        }
    }

    fn stand_aside(&self, state: &mut MutexGuard<'_, State>) {
        let (_aside, until) = (Aside::step(), Instant::now() + LONGEST_ASIDE);
        let mut watches = false;
        state.aside += 1;
        while state.called == 0 {
            watches |= !std::mem::replace(&mut state.is_watched, true);
            let (taken, now) = (state.taken, Instant::now());
            if now >= until {
                break;
            }
            let is_due =
                self.called.wait_until(state, if watches { now + WATCH_EVERY } else { until });
            if watches && is_due.timed_out() && state.taken == taken && state.listening == 0 {
                break;
            }
        }
        match state.called.checked_sub(1) {
            Some(left) => state.called = left,
            None => (state.aside, state.listening) = (state.aside - 1, state.listening + 1),
        }
        if watches {
            state.is_watched = false;
            self.called.notify_one();
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        HAS_TURN.set(false);
        match self.is_small {
            true => self.turns.await_next(self.eager),
            false => self.turns.state.lock().listening += 1,
        }
    }
}
