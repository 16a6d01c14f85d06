//! Processes whose children work under a lock that is lost.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use weir_core::Name;
use weir_process::lock_marks::LockMarks;

use crate::processes::process::Process;

const ANCESTORS_SEARCHED: usize = 256;

/// Processes outside `weir run` that have lost a lock. Their children are, or start, tasks of their own, yet
/// work under that lock, as with `flock FILE COMMAND`.
pub(crate) struct LostHolders {
    is_used: AtomicBool,
    /// Counts the losses, and the start as one. Changed under `processes`.
    losses: AtomicU64,
    /// Each with whether its lock was exclusive.
    processes: Mutex<Vec<(Arc<Process>, bool)>>,
    /// Those that held an exclusive lock when the last server ended.
    inherited: Mutex<Vec<u32>>,
    marks: LockMarks,
    /// How many exclusive locks each holds now.
    held: Arc<Mutex<HashMap<u32, usize>>>,
}

/// Keeps a process marked for the next server.
pub(crate) struct Mark(u32, LockMarks, Arc<Mutex<HashMap<u32, usize>>>);

impl Drop for Mark {
    fn drop(&mut self) {
        let Self(pid, marks, held) = self;
        if let Entry::Occupied(mut count) = held.lock().entry(*pid) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
                marks.clear(*pid);
            }
        }
    }
}

impl LostHolders {
    pub fn new(mountpoint: &Path) -> Self {
        let marks = LockMarks::new(mountpoint);
        let (inherited, (processes, held)) = (marks.marked(), Default::default());
        let is_used = (!inherited.is_empty()).into();
        Self { is_used, losses: 1.into(), processes, inherited: inherited.into(), marks, held }
    }

    /// For one that takes an exclusive lock. A task's processes are known by its tag.
    pub fn mark(&self, holder: &Process) -> Option<Mark> {
        holder.task.step.is_none().then_some(())?;
        let mut held = self.held.lock();
        let count = held.entry(holder.pid).or_default();
        *count += 1;
        if *count == 1 {
            self.marks.set(holder.pid);
        }
        Some(Mark(holder.pid, self.marks, self.held.clone()))
    }

    pub fn add(&self, holder: &Arc<Process>, path: &Name, is_exclusive: bool) {
        drop(holder.task.locks.lost.set(path.clone()));
        holder.task.fail(&format!("lost its lock on {path} while its node was cut off"));
        if holder.task.step.is_none() {
            let mut holders = self.processes.lock();
            holders.push((holder.clone(), is_exclusive));
            self.losses.fetch_add(1, Relaxed);
            self.is_used.store(true, Relaxed);
        }
    }

    /// A shared lock is not held against tasks: HDF5 takes one on whatever it reads.
    pub fn above(&self, process: &Process) -> Option<Name> {
        if !self.is_used.load(Relaxed)
            || process.cleared_at.load(Relaxed) == self.losses.load(Relaxed)
        {
            return None;
        }
        let mut holders = self.processes.lock();
        holders.retain(|(holder, _)| weir_process::is_thread_of(holder.pid, holder.pid));
        let mut inherited = self.inherited.lock();
        inherited.retain(|&pid| self.marks.is_on(pid));
        self.is_used.store(!holders.is_empty() || !inherited.is_empty(), Relaxed);
        let is_task = process.task.step.is_some();
        let lost = std::iter::successors(Some(process.pid), |&pid| {
            Some(weir_process::family(pid).ok()?.1)
        })
        .take(ANCESTORS_SEARCHED)
        .find_map(|pid| match inherited.contains(&pid) {
            true => Some(
                format!("a file (taken by process {pid} under an earlier server)").as_str().into(),
            ),
            false => {
                let mut binding =
                    holders.iter().filter(|(_, is_exclusive)| *is_exclusive || !is_task);
                binding.find(|(holder, _)| holder.pid == pid)?.0.task.locks.lost()
            }
        });
        if lost.is_none() {
            process.cleared_at.store(self.losses.load(Relaxed), Relaxed);
        }
        lost
    }
}
