//! A handle's part in writing a growing file.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Instant;

use parking_lot::Mutex;
use weir_process::exit::Exit;
use weir_tasks::Event;

use crate::growing::file::{GrowingFile, Hold};
use crate::processes::process::Process;

/// A handle's part in writing a growing file.
pub(crate) struct WriteHandle {
    pub growing: Arc<GrowingFile>,
    /// That of the task that opened it.
    pub attempt: Option<weir_core::Attempt>,
    /// The last thread that wrote, which is already among the growing file's authors.
    pub last_tid: AtomicU32,
    /// Nothing has been written since a descriptor was closed, so that may have been the last.
    pub flushed: AtomicBool,
    /// It has been mapped, so it can outlive its last descriptor.
    pub mapped: AtomicBool,
    pub last_close: Mutex<Option<Close>>,
}

impl WriteHandle {
    pub fn sign(&self, process: &Arc<Process>, tid: u32) {
        self.growing.add_author(process);
        self.last_tid.store(tid, Relaxed);
        if self.flushed.load(Relaxed) {
            self.growing.set_flushed(self, false);
        }
    }
}

/// The latest `close` of one of a handle's descriptors.
pub(crate) struct Close {
    pub process: Arc<Process>,
    pub exit: Exit,
    pub at: Instant,
}

impl Hold {
    /// Counts one more handle that writes the file. [`GrowingFile::release`] must follow.
    pub fn write_handle(&self, opener: &Arc<Process>) -> WriteHandle {
        self.enlist(opener);
        self.0.tell(Event::Opened);
        let (last_tid, flushed, mapped, last_close) = Default::default();
        WriteHandle {
            growing: self.0.clone(),
            attempt: opener.task.identity.attempt,
            last_tid,
            flushed,
            mapped,
            last_close,
        }
    }
}
