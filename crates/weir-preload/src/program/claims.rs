//! Calls that move their file's offset first, and their bytes afterwards.
//!
//! Linux does both in one step, so nothing of the program's may run between the two. Another thread or a
//! signal's handler could give the descriptor's number to another file, read the gap, or end the process.

use crate::sys;

/// The kernel ends a process that has blocked one of these when it is raised, without running its handler:
/// `SIGILL`, `SIGTRAP`, `SIGBUS`, `SIGFPE`, `SIGSEGV` and `SIGSYS`.
const FAULTS: u64 = 1 << 3 | 1 << 4 | 1 << 6 | 1 << 7 | 1 << 10 | 1 << 30;
const BLOCK: usize = 0;
const SET_MASK: usize = 2;

/// Whether such calls can go through a ring in this process.
pub fn are_possible() -> bool {
    super::has_one_thread()
}

/// One call's claim on a range. From [`Claim::hold_signals`] until it is dropped, no handler runs.
#[derive(Default)]
pub struct Claim {
    /// Set if the file's offset has been moved past a range that the ring has not served.
    pub range: Option<(u64, usize)>,
    old_mask: Option<u64>,
}

impl Claim {
    pub fn hold_signals(&mut self) -> Option<()> {
        self.old_mask = self.old_mask.or_else(|| change_mask(BLOCK, !FAULTS));
        self.old_mask.map(drop)
    }

    /// For a read that may now have to wait for its file's writer, which a signal must be able to end.
    pub fn release_signals(&mut self) {
        self.old_mask.take().map(|mask| change_mask(SET_MASK, mask));
    }

    pub fn take(&mut self) -> Option<(u64, usize)> {
        self.range.take()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.release_signals();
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
