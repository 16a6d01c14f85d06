//! Whether an `ESTALE` has reached a program.
//!
//! The kernel answers one by walking the path again, but only once, and not for a descriptor. It does
//! not say which it did. So the thread's system call is noted: if its next request belongs to the same
//! call, the kernel has tried again.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use weir_core::Name;
use weir_process::syscall::Raw;

/// Of all tasks. It is nearly always 0, which spares a request finding out its task.
static NOTED: AtomicUsize = AtomicUsize::new(0);

pub(crate) struct Stale {
    tid: u32,
    /// `None` if it cannot be seen.
    pub call: Option<Raw>,
    pub path: Name,
}

/// A task's threads whose last answer was `ESTALE`.
#[derive(Default)]
pub(crate) struct StaleAnswers {
    last: Mutex<Vec<Stale>>,
    pub retried: Retried,
}

/// The latest of a task's threads for which the kernel has tried again.
#[derive(Default)]
pub(crate) struct Retried(Mutex<Vec<u32>>);

impl Retried {
    pub fn note(&self, tid: u32) {
        const REMEMBERED: usize = 256;
        let mut threads = self.0.lock();
        threads.retain(|&other| other != tid);
        threads.truncate(REMEMBERED - 1);
        threads.insert(0, tid);
    }

    pub fn take(&self, tid: u32) -> bool {
        self.0.lock().extract_if(.., |other| *other == tid).next().is_some()
    }
}

impl StaleAnswers {
    pub fn are_there_any() -> bool {
        NOTED.load(Relaxed) > 0
    }

    pub fn note(&self, tid: u32, call: Option<Raw>, path: Name) {
        drop(self.take(tid));
        NOTED.fetch_add(1, Relaxed);
        self.last.lock().push(Stale { tid, call, path });
    }

    pub fn take(&self, tid: u32) -> Option<Stale> {
        self.last.lock().extract_if(.., |stale| stale.tid == tid).next()
    }

    /// At the task's end, nothing will be tried again.
    pub fn take_any(&self) -> Option<Stale> {
        self.last.lock().pop()
    }
}

impl Drop for Stale {
    fn drop(&mut self) {
        NOTED.fetch_sub(1, Relaxed);
    }
}

impl Stale {
    /// Completes "it …".
    pub fn mishap(&self) -> String {
        format!("was given ESTALE for {}, which changed or moved under it", self.path)
    }
}
