//! A ring as a log: what one process has lately written to a file, or read from it, in that order.
//!
//! A [`Run`] says where in the file the bytes from some position belong, up to the next run. The
//! server copies the written ones to the file. The program answers its reads from all of them, until
//! they are overwritten, which is sound because any other change to the file closes the ring.

use core::ops::Range;
use core::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicU32, AtomicU64};

pub const RUNS: u64 = 512;
const WAS_READ: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub position: u64,
    pub offset: u64,
    /// The bytes came from the file.
    pub was_read: bool,
}

/// What the mount is certain to accept.
#[derive(Clone, Copy, Default)]
pub struct Leave {
    pub size: u64,
    /// No write may go beyond this.
    pub end: u64,
    /// Otherwise a write must start at the file's end.
    pub may_seek: bool,
}

#[repr(C, align(128))]
pub struct Log {
    /// Not 0 if the ring is a log. Otherwise it is filled by the server.
    pub is_on: AtomicU32,
    may_seek: AtomicU32,
    end: AtomicU64,
    /// The program keeps this current.
    pub size: AtomicU64,
    pub lock: HeldLock,
    /// Odd while a write may have moved the file's offset, and has not handed over its bytes. It counts
    /// on from one file to the next.
    claims: AtomicU64,
    /// How many runs there have been, and how many the server has finished with.
    pub count: AtomicU64,
    pub taken: AtomicU64,
    runs: [[AtomicU64; 2]; RUNS as usize],
}

/// A record lock that the process holds, so that to take it again would change nothing.
#[repr(C)]
pub struct HeldLock {
    /// Its first byte, its last, and whether it is exclusive.
    terms: [AtomicU64; 3],
    until_ns: AtomicU64,
}

impl HeldLock {
    pub fn set(&self, terms: [u64; 3], until_ns: u64) {
        self.clear();
        self.terms.iter().zip(terms).for_each(|(to, term)| to.store(term, SeqCst));
        self.until_ns.store(until_ns, SeqCst);
    }

    pub fn clear(&self) {
        self.until_ns.store(0, SeqCst);
    }

    pub fn is(&self, terms: [u64; 3], now_ns: u64) -> bool {
        let until_ns = self.until_ns.load(SeqCst);
        now_ns < until_ns
            && self.terms.each_ref().map(|term| term.load(SeqCst)) == terms
            && self.until_ns.load(SeqCst) == until_ns
    }
}

impl Log {
    pub fn open(&self, leave: Leave) {
        self.may_seek.store(leave.may_seek.into(), Relaxed);
        self.end.store(leave.end, Relaxed);
        self.size.store(leave.size, Relaxed);
        self.lock.clear();
        self.count.store(0, Relaxed);
        self.taken.store(0, Relaxed);
        self.is_on.store(1, SeqCst);
    }

    pub fn begin_claim(&self) {
        self.claims.fetch_or(1, SeqCst);
    }

    pub fn end_claim(&self) {
        self.claims.store(self.claims.load(Relaxed).wrapping_add(1) & !1, Release);
    }

    /// The number of the claim that has begun and not ended.
    pub fn open_claim(&self) -> Option<u64> {
        Some(self.claims.load(SeqCst)).filter(|number| number & 1 != 0)
    }

    pub fn admits(&self, write: Range<u64>) -> bool {
        write.end <= self.end.load(Relaxed)
            && (self.may_seek.load(Relaxed) != 0 || write.start == self.size.load(Relaxed))
    }

    pub fn run(&self, number: u64) -> Run {
        let [position, word] = &self.runs[(number % RUNS) as usize];
        let (position, word) = (position.load(Relaxed), word.load(Relaxed));
        Run { position, offset: word & !WAS_READ, was_read: word & WAS_READ != 0 }
    }

    /// Says what the next bytes are, before they are published. Returns how many runs the server
    /// has yet to finish with, or `None` if there are too many.
    pub fn begin(&self, run: Run) -> Option<u64> {
        let count = self.count.load(Relaxed);
        let goes_on = |last: Run| {
            last.was_read == run.was_read
                && last.offset.wrapping_sub(last.position) == run.offset.wrapping_sub(run.position)
        };
        if count > 0 && goes_on(self.run(count - 1)) {
            return Some(0);
        }
        let waiting = Some(count.wrapping_sub(self.taken.load(SeqCst))).filter(|&it| it < RUNS)?;
        let [position, word] = &self.runs[(count % RUNS) as usize];
        position.store(run.position, Relaxed);
        word.store(run.offset | if run.was_read { WAS_READ } else { 0 }, Relaxed);
        self.count.store(count + 1, SeqCst);
        Some(waiting + 1)
    }

    /// The positions of the latest version of the start of `wanted`, if it is among `kept`.
    /// Otherwise, how far `wanted` is missing.
    pub fn find(&self, mut wanted: Range<u64>, kept: Range<u64>) -> Result<Range<u64>, u64> {
        let (count, mut end) = (self.count.load(Relaxed), kept.end);
        for run in (count.saturating_sub(RUNS)..count).rev().map(|number| self.run(number)) {
            let start = run.position.max(kept.start);
            if start >= end {
                break;
            }
            let first = run.offset + (start - run.position);
            let held = first..first + (end - start);
            if held.contains(&wanted.start) {
                let position = |offset| start + (offset - held.start);
                return Ok(position(wanted.start)..position(wanted.end.min(held.end)));
            } else if wanted.contains(&held.start) {
                wanted.end = held.start;
            }
            end = start;
        }
        Err(wanted.end)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_the_latest_version_or_none(
            writes in prop::collection::vec((0..200u64, 1..30u64, any::<bool>()), 1..700),
            capacity in 30..20_000u64,
        ) {
            // SAFETY: it is all atomics.
            let log: Log = unsafe { core::mem::zeroed() };
            let (mut latest, mut position) = ([None; 230], 7);
            for &(offset, len, was_read) in &writes {
                log.taken.store(log.count.load(Relaxed), Relaxed);
                log.begin(Run { position, offset, was_read }).unwrap();
                (0..len).for_each(|at| latest[(offset + at) as usize] = Some(position + at));
                position += len;
            }
            let kept = position.saturating_sub(capacity)..position;
            for offset in 0..200 {
                match log.find(offset..offset + 30, kept.clone()) {
                    Ok(found) => for (offset, position) in (offset..).zip(found) {
                        prop_assert!(kept.contains(&position));
                        prop_assert_eq!(latest[offset as usize], Some(position));
                    },
                    Err(_) if writes.len() as u64 > RUNS => {}
                    Err(end) => for offset in offset..end {
                        prop_assert!(latest[offset as usize].is_none_or(|at| at < kept.start));
                    },
                }
            }
        }
    }
}
