//! What is known of the code that a process runs.
//!
//! A look at its program or its map may block, and so takes another thread. What it finds is kept for as
//! long as the process's [`Load`] stays the same, which can be told without blocking.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::interpreter::{self, Python};
use super::{appends, field, proc_file, site};

/// The libraries that weir knows.
#[derive(Clone, Copy)]
pub enum Library {
    Archive,
    Fortran,
}

/// The code that a process has loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Load {
    /// Its program's device, inode and time of last change.
    program: (u32, u32, u64, i64, u32),
    library_kib: u64,
}

impl Load {
    /// `None` if the thread is hidden, or is in the middle of an `exec`.
    fn of(tid: u32) -> Option<Self> {
        let status = proc_file(tid, "status")?;
        let kib = |name| field(&status, name)?.strip_suffix(" kB")?.parse::<u64>().ok();
        // An `exec` has no code yet when it closes files, and may hold a lock on the link until they are closed.
        // No other thread's gets that far while this one waits for the mount.
        kib("VmExe:").filter(|&kib| kib > 0)?;
        let it = appends::remembered(&format!("/proc/{tid}/exe"))?;
        let program = (
            it.stx_dev_major,
            it.stx_dev_minor,
            it.stx_ino,
            it.stx_ctime.tv_sec,
            it.stx_ctime.tv_nsec,
        );
        Some(Self { program, library_kib: kib("VmLib:")? })
    }
}

/// What has been found under one load.
#[derive(Default)]
pub struct Code {
    python: OnceLock<Option<Python>>,
    /// By [`Library`].
    lacks: [OnceLock<()>; 2],
}

/// One process's.
#[derive(Default)]
pub struct LatestCode(Mutex<Option<(Load, Arc<Code>)>>);

impl LatestCode {
    /// For one of its threads that is waiting for this mount.
    pub fn of(&self, tid: u32) -> Arc<Code> {
        let Some(load) = Load::of(tid) else { return Arc::default() };
        let mut latest = self.0.lock();
        latest.take_if(|(then, _)| *then != load);
        latest.get_or_insert_with(|| (load, Arc::default())).1.clone()
    }
}

impl Code {
    /// `None` unless the thread's program is Python, or is linked to it.
    pub async fn python(&self, tid: u32) -> Option<Python> {
        if let Some(&known) = self.python.get() {
            return known;
        }
        match interpreter::of(tid).await {
            Ok(sure) => *self.python.get_or_init(|| sure),
            Err(guess) => guess,
        }
    }

    /// Whether the thread's call, other than `statx`, comes from `library`. The preloaded one may stand between them.
    pub async fn is_call_from(&self, tid: u32, library: Library) -> bool {
        let lacks = &self.lacks[library as usize];
        let name = match library {
            Library::Archive => "libarchive.",
            Library::Fortran => "libgfortran",
        };
        if lacks.get().is_some() {
            return false;
        }
        let found = Box::pin(site::of_call(tid, name)).await;
        if found == Some(site::Origin::NotLoaded) {
            lacks.get_or_init(|| ());
        }
        found == Some(site::Origin::Library)
    }
}
