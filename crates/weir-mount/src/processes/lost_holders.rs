//! Processes whose children work under a lock that is lost.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use weir_core::Name;

use crate::processes::process::Process;

const ANCESTORS_SEARCHED: usize = 256;

/// Processes outside `weir run` that have lost a lock. Their children are tasks of their own, yet
/// work under that lock, as with `flock FILE COMMAND`.
#[derive(Default)]
pub(crate) struct LostHolders {
    is_used: AtomicBool,
    processes: Mutex<Vec<Arc<Process>>>,
}

impl LostHolders {
    pub fn add(&self, holder: &Arc<Process>, path: &Name) {
        drop(holder.task.locks.lost.set(path.clone()));
        holder.task.fail(&format!("lost its lock on {path} while its node was cut off"));
        if holder.task.step.is_none() {
            self.processes.lock().push(holder.clone());
            self.is_used.store(true, Relaxed);
        }
    }

    pub fn above(&self, process: &Process) -> Option<Name> {
        if !self.is_used.load(Relaxed) || process.task.step.is_some() {
            return None;
        }
        let mut holders = self.processes.lock();
        holders.retain(|holder| weir_process::is_thread_of(holder.pid, holder.pid));
        self.is_used.store(!holders.is_empty(), Relaxed);
        std::iter::successors(Some(process.pid), |&pid| Some(weir_process::family(pid).ok()?.1))
            .take(ANCESTORS_SEARCHED)
            .find_map(|pid| holders.iter().find(|holder| holder.pid == pid)?.task.locks.lost())
    }
}
