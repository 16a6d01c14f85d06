//! Writes that have moved their file's offset, and have not handed over their bytes yet.
//!
//! A thread that is ended just then leaves a gap, which reads as zeros once another program has
//! written on from that offset. So a process that leaves in good order waits for them. For one that
//! does not, each is marked in its ring, and the server fails the file.

use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::guarded::Lazy;
use super::kernel;
use crate::ring::Ring;
use crate::sys;

/// A write that takes longer is stalled, or is what the caller's signal handler has interrupted.
const PATIENCE_NS: u64 = 5_000_000_000;
const LOOK_EVERY_NS: u64 = 100_000;

struct Claims {
    /// A child of `vfork` has this memory too, and its end is not theirs.
    pid: AtomicU32,
    count: AtomicU32,
    /// The last process to have begun to leave.
    leaver: AtomicU32,
}

static CLAIMS: Lazy<Claims> = Lazy::new();

/// Runs a write that may move the offset, unless the kernel is to make it.
pub fn around<R>(ring: Ring<'_>, write: impl FnOnce() -> Option<R>) -> Option<R> {
    begin().then_some(())?;
    let outcome = write();
    ring.header.log.end_claim();
    end();
    outcome
}

/// Counts a write until [`end`]. False if the process is leaving, and the kernel is to make it.
fn begin() -> bool {
    let Some(claims) = CLAIMS.get_or_make() else { return false };
    if claims.pid.load(Relaxed) == 0 {
        claims.pid.store(kernel::pid(), SeqCst);
    }
    claims.count.fetch_add(1, SeqCst);
    let is_leaving = claims.leaver.load(SeqCst) == claims.pid.load(Relaxed);
    if is_leaving {
        end();
    }
    !is_leaving
}

fn end() {
    // A handler may have forked meanwhile, which starts the child's count afresh.
    let fewer = |count: u32| count.checked_sub(1);
    CLAIMS.get().map(|claims| claims.count.try_update(SeqCst, SeqCst, fewer));
}

/// Comes before whatever ends the process's threads.
pub extern "C" fn settle() {
    // Another thread may yet begin its first such write.
    let may_begin = super::device().is_some() && !super::has_one_thread();
    let Some(claims) = (if may_begin { CLAIMS.get_or_make() } else { CLAIMS.get() }) else {
        return;
    };
    let pid = kernel::pid();
    if ![0, pid].contains(&claims.pid.load(SeqCst)) {
        return;
    }
    claims.leaver.store(pid, SeqCst);
    if claims.pid.load(SeqCst) != pid {
        return;
    }
    let until_ns = sys::steady_ns() + if super::has_one_thread() { 0 } else { PATIENCE_NS };
    while let count @ 1.. = claims.count.load(SeqCst) {
        if sys::steady_ns() >= until_ns {
            return;
        }
        let _ = sys::futex_wait(&claims.count, count, sys::steady_ns() + LOOK_EVERY_NS);
    }
}

#[cfg(preloaded)]
#[used]
#[unsafe(link_section = ".fini_array")]
static AT_EXIT: extern "C" fn() = settle;
