//! When a buffered stream is worth larger calls, and how large they may be.
//!
//! A program with threads gets no ring for them, since only the kernel can move an offset and its bytes in
//! one step. Its calls are made larger instead, and each is still one call to the kernel.

use core::ffi::c_int;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI32, AtomicU64};

use super::{claims, is_mounts, kernel};
use crate::ring::Order;
use crate::sys;

/// The buffer of C's and C++'s streams.
pub const SMALL_BYTES: usize = 8 << 10;
/// The most that the kernel puts in one request.
pub const LARGE_BYTES: usize = 1 << 20;
/// Descriptors that are this far apart share a run, which costs only speed.
const RUNS: usize = 256;
/// A run is long once it has moved this many small buffers.
const LONG: i32 = 16;
/// It ends when the program takes this long over one, since the calls are then not what it waits for.
const GAP_NS: u64 = 1_000_000;
/// How many are let by after the answer that calls must stay small.
const PAUSE: i32 = 1024;
/// A follower asks this many times in vain before its run ends.
const MISSES: i32 = 4;

/// Hints only: threads race on them, and they outlive both `close` and `fork`.
pub struct Run {
    buffers: AtomicI32,
    misses: AtomicI32,
    due_ns: AtomicU64,
}

// SAFETY: zeros are valid for atomics.
static ALL: [Run; RUNS] = unsafe { core::mem::zeroed() };

impl Run {
    pub fn of(fd: c_int) -> &'static Self {
        &ALL[fd as usize % RUNS]
    }

    pub fn end(&self) {
        if self.buffers.load(Relaxed) > 0 {
            self.buffers.store(0, Relaxed);
        }
    }

    /// Makes the call that fills or empties a buffer. It is told how large a call may now be.
    pub fn call(fd: c_int, writes: bool, call: impl FnOnce(usize) -> isize) -> isize {
        if claims::are_possible() || super::device().is_none() {
            return call(SMALL_BYTES);
        }
        let run = Self::of(fd);
        if sys::fine_ns() > run.due_ns.load(Relaxed) {
            run.end();
        }
        let moved = call(run.next_bytes(fd, writes));
        let buffers = (moved.max(0) as usize).div_ceil(SMALL_BYTES) as i32;
        run.buffers.store(run.buffers.load(Relaxed).saturating_add(buffers), Relaxed);
        run.due_ns.store(sys::fine_ns() + GAP_NS * buffers.max(1) as u64, Relaxed);
        moved
    }

    pub fn is_long(&self) -> bool {
        self.buffers.load(Relaxed) >= LONG
    }

    /// A reader takes no more than its run has had, so a seek wastes less than half.
    fn next_bytes(&self, fd: c_int, writes: bool) -> usize {
        if !self.is_long() {
            return SMALL_BYTES;
        }
        let Some(allowed) = ask(fd, writes) else {
            self.buffers.store(-PAUSE, Relaxed);
            return SMALL_BYTES;
        };
        if allowed > 2 * SMALL_BYTES as u64 {
            self.misses.store(0, Relaxed);
        } else if self.misses.fetch_add(1, Relaxed) >= MISSES {
            self.misses.store(0, Relaxed);
            self.end();
        }
        let earned = self.buffers.load(Relaxed).max(0) as usize * SMALL_BYTES;
        let most = if writes { LARGE_BYTES } else { earned.min(LARGE_BYTES) };
        (allowed.min(most as u64) as usize).max(SMALL_BYTES)
    }
}

fn ask(fd: c_int, writes: bool) -> Option<u64> {
    is_mounts(fd).then_some(())?;
    let kind = if writes { Order::HOLD } else { Order::REFILL };
    let order = Order { kind, offset: kernel::move_offset(fd, 0)?, ..Order::default() };
    Some(kernel::order_ring(fd, order)?.call_bytes)
}
