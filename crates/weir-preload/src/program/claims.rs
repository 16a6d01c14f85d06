//! Calls that move their file's offset first, and their bytes afterwards.
//!
//! Linux does both in one step, so nothing of the program's may come between the two. Another thread or a
//! signal's handler could give the descriptor's number to another file, read the gap, or end the process.
//! Handlers are kept out by holding signals, and threads by a [turn](super::turns). Nothing keeps out another thread's
//! raw system call, so beside threads the descriptor must be [private](super::private), or its step must declare that it makes none.

use core::ffi::c_int;

use super::turns::Turn;
use crate::sys;

/// The kernel ends a process that has blocked one of these when it is raised, without running its handler:
/// `SIGILL`, `SIGTRAP`, `SIGBUS`, `SIGFPE`, `SIGSEGV` and `SIGSYS`.
const FAULTS: u64 = 1 << 3 | 1 << 4 | 1 << 6 | 1 << 7 | 1 << 10 | 1 << 30;
const BLOCK: usize = 0;
const SET_MASK: usize = 2;

/// One call's claim on a range. From [`Claim::hold_signals`] until [`Claim::end`], no handler runs.
#[derive(Default)]
pub struct Claim {
    /// Set if the file's offset has been moved past a range that the ring has not served.
    pub range: Option<(u64, usize)>,
    old_mask: Option<u64>,
    turn: Option<&'static Turn>,
}

impl Claim {
    pub fn hold_signals(&mut self) -> Option<()> {
        self.old_mask = self.old_mask.or_else(|| change_mask(BLOCK, !FAULTS));
        self.old_mask.map(drop)
    }

    /// Comes first in a program with threads.
    pub fn take_turn(&mut self, fd: c_int) -> Option<()> {
        self.hold_signals()?;
        self.turn = Turn::take(fd);
        self.turn.map(drop)
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    /// For a read that may now have to wait for its file's writer, which a signal should be able to end.
    pub fn release_signals(&mut self) {
        if !self.has_turn() {
            self.end();
        }
    }

    pub fn take(&mut self) -> Option<(u64, usize)> {
        self.range.take()
    }

    pub fn end(&mut self) {
        self.turn.take().map(Turn::end);
        self.old_mask.take().map(|mask| change_mask(SET_MASK, mask));
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.end();
    }
}

/// Returns the mask from before.
fn change_mask(how: usize, signals: u64) -> Option<u64> {
    let mut old = 0u64;
    let arguments = [how, &raw const signals as usize, &raw mut old as usize, size_of::<u64>()];
    // SAFETY: both sets have the size that the call is told.
    unsafe { sys::call(sys::SIGPROCMASK, arguments) }.ok()?;
    Some(old)
}
