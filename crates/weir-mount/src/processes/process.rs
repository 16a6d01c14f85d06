//! One process.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_process::code::LatestCode;
use weir_process::life::Life;
use weir_process::submissions::Rings;

use crate::processes::last_lookups::LastLookups;
use crate::processes::mkdirs::Mkdirs;
use crate::processes::second_walk::{Following, SecondWalk};
use crate::tasks::task::TaskState;

/// Less than an `exec` takes to start another program.
const PROGRAM_KEPT: Duration = Duration::from_micros(300);

/// How the task of a process outside `weir run` has ended, if the process's status is not known.
pub(crate) const ENDED_UNSEEN: &str = "ended, and only `weir run` can tell how on this kernel";

/// Why a process may not use names.
#[derive(Clone, Copy)]
pub(crate) enum Bar {
    Remnant,
    /// It may be one of a task's, so it must not get the answers of a program outside `weir run`.
    Unidentified,
}

/// The locks for which a process is marked.
#[derive(Default)]
pub(crate) struct Marks {
    pub held: usize,
    /// A mark that it has inherited stands for another's lock too, and stays.
    pub is_own: bool,
}

pub(crate) struct Process {
    /// 0 if the server cannot see it.
    pub pid: u32,
    pub task: Arc<TaskState>,
    pub bar: Option<Bar>,
    pub life: Life,
    /// The processes above it when that was first asked. None can be added later.
    pub first_line: OnceLock<Vec<u32>>,
    /// It runs its exit handlers with a status other than 0, so what it closes waits for its end.
    pub is_leaving: AtomicBool,
    /// The node's incarnation when it was last found to be under no lost lock.
    pub cleared_in: AtomicU64,
    /// How many files it has opened to write.
    pub outputs_begun: AtomicU64,
    pub marks: Mutex<Marks>,
    pub code: LatestCode,
    /// Those of io_uring.
    pub rings: Rings,
    pub threads: Mutex<Vec<u32>>,
    pub program: Mutex<Option<(Instant, Arc<str>)>>,
    /// Whether the program that had this name is a `tar`.
    pub is_tar: Mutex<Option<(Arc<str>, bool)>>,
    pub following: Following,
    /// It is `weir rm`, which takes nothing back from `save_to`, not even of its own task's.
    pub keeps_copies: std::sync::atomic::AtomicBool,
    pub mkdirs: Mkdirs,
    pub last_lookups: LastLookups,
    /// The threads that have been sent to look a path up again.
    pub second_walks: Mutex<Vec<(u32, SecondWalk)>>,
}

impl Process {
    /// The name of the program that it runs.
    pub fn program(&self) -> Arc<str> {
        match &mut *self.program.lock() {
            Some((at, name)) if at.elapsed() < PROGRAM_KEPT => name.clone(),
            known => {
                known.insert((Instant::now(), weir_process::program(self.pid).into())).1.clone()
            }
        }
    }

    /// Whatever it is called.
    pub async fn is_tar(&self) -> bool {
        let program = self.program();
        if let Some((_, is_tar)) = self.is_tar.lock().as_ref().filter(|known| known.0 == program) {
            return *is_tar;
        }
        let is_tar = weir_process::executable::is_tar(self.pid).await;
        *self.is_tar.lock() = Some((program, is_tar));
        is_tar
    }

    pub fn blame(&self, mishap: &str) -> String {
        format!("its writer (process {}) {mishap} with it open", self.pid)
    }
}
