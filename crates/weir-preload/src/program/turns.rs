//! The kernel's lock on a file's offset, for the calls that the kernel does not see whole.
//!
//! A [claim](super::claims) names its descriptor more than once. So threads take turns at a descriptor, and
//! a call that moves its offset or gives its number away waits for the turn that is under way. Whoever has a turn
//! holds its signals, and cannot be cancelled. A forked child starts with none taken.

use core::ffi::c_int;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicU32, AtomicUsize, fence};

use super::guarded::Lazy;
use super::has_one_thread;
use crate::sys;

/// Descriptors that are this far apart share a turn.
const TURNS: usize = 1024;
const FREE: u32 = 0;
const TAKEN: u32 = 1;
const AWAITED: u32 = 2;

#[repr(C, align(64))]
pub struct Turn {
    state: AtomicU32,
    thread: AtomicUsize,
}

static ALL: Lazy<[Turn; TURNS]> = Lazy::new();
/// The calls under way that change one descriptor, and those that may change any. A count that a cancelled
/// thread leaves behind costs only speed.
static CHANGES: [AtomicU32; TURNS] = [const { AtomicU32::new(0) }; TURNS];
static CHANGES_TO_ALL: AtomicU32 = AtomicU32::new(0);

#[cfg(preloaded)]
#[used]
#[unsafe(link_section = ".fini_array")]
static END: extern "C" fn() = end;

/// `exit` ends the other threads wherever they are.
extern "C" fn end() {
    CHANGES_TO_ALL.fetch_add(1, SeqCst);
    apart_from_all(|| ());
}

impl Turn {
    /// Only while signals are held. `None` leaves the call to the kernel.
    pub fn take(fd: c_int) -> Option<&'static Self> {
        let index = fd as usize % TURNS;
        let turn = Some(&ALL.get_or_make()?[index]).filter(|turn| !turn.is_mine())?;
        while turn.state.compare_exchange(FREE, TAKEN, SeqCst, Relaxed).is_err() {
            turn.await_end();
        }
        turn.thread.store(sys::this_thread(), Relaxed);
        if is_changing(fd) {
            turn.end();
            return None;
        }
        Some(turn)
    }

    /// A hint.
    pub fn is_taken(fd: c_int) -> bool {
        ALL.get().is_some_and(|all| all[fd as usize % TURNS].state.load(Relaxed) != FREE)
    }

    pub fn end(&self) {
        self.thread.store(0, Relaxed);
        if self.state.swap(FREE, SeqCst) == AWAITED {
            sys::futex_wake(&self.state);
        }
    }

    /// The handler of a fault can run during a turn.
    fn is_mine(&self) -> bool {
        self.thread.load(Relaxed) == sys::this_thread()
    }

    fn await_end(&self) {
        while self.state.load(SeqCst) != FREE && !self.is_mine() {
            let _ = self.state.compare_exchange(TAKEN, AWAITED, SeqCst, Relaxed);
            let _ = sys::futex_wait(&self.state, AWAITED, i64::MAX as u64);
        }
    }
}

/// While a `close` is under way, its number may mean another file, though its ring is still open.
pub fn is_changing(fd: c_int) -> bool {
    CHANGES[fd as usize % TURNS].load(SeqCst) > 0 || CHANGES_TO_ALL.load(SeqCst) > 0
}

/// Makes a call that seeks on a descriptor, closes it, or puts another file under its number.
pub fn apart<R>(fd: c_int, call: impl FnOnce() -> R) -> R {
    let index = fd as usize % TURNS;
    change(&CHANGES[index], index..index + 1, call)
}

/// The same for a call that may do so to any.
pub fn apart_from_all<R>(call: impl FnOnce() -> R) -> R {
    change(&CHANGES_TO_ALL, 0..TURNS, call)
}

fn change<R>(count: &AtomicU32, turns: core::ops::Range<usize>, call: impl FnOnce() -> R) -> R {
    if has_one_thread() {
        return call();
    }
    count.fetch_add(1, SeqCst);
    fence(SeqCst);
    ALL.get().into_iter().flat_map(|all| &all[turns.clone()]).for_each(Turn::await_end);
    let result = call();
    count.fetch_sub(1, SeqCst);
    result
}
