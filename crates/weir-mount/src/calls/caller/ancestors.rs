//! The locks and handles that a caller has from processes above it which are not in its task.
//!
//! Outside `weir run` each process is a task of its own. So in `flock FILE COMMAND` the lock is another task's,
//! and so is a descriptor that a shell has opened for its command.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_process::places;

use crate::calls::call::Call;
use crate::handles::handle::Handle;
use crate::processes::process::Process;
use crate::tasks::task::TaskState;

const ANCESTORS_SEARCHED: usize = 256;

/// The process, its parent, and so on.
pub(crate) fn ancestry(pid: u32) -> Vec<u32> {
    let parent = |&pid: &u32| weir_process::family(pid).ok().map(|it| it.1).filter(|&it| it > 0);
    std::iter::successors(Some(pid), parent).take(ANCESTORS_SEARCHED).collect()
}

fn other_tasks_above(call: &Call, process: &Process) -> Vec<Arc<TaskState>> {
    let above = ancestry(process.pid).into_iter().filter_map(|pid| call.fs.callers.known(pid));
    let mut tasks = Vec::from_iter(above.map(|ancestor| ancestor.task.clone()));
    tasks.retain(|task| task.key != process.task.key);
    tasks.dedup_by_key(|task| task.key);
    tasks
}

/// Whether the task of `process`, or a process above it, holds a lock.
pub(crate) fn is_under_lock(call: &Call, process: &Process) -> bool {
    let holds = |task: &Arc<TaskState>| task.locks.holds(|_| true);
    holds(&process.task)
        || call.fs.node.locks_held() > 0 && other_tasks_above(call, process).iter().any(holds)
}

/// When the task of `process`, or a process above it, last made a name that may be a lock, outside `weir run` and `within` so long.
pub(crate) fn made_name_at(call: &Call, process: &Process, within: Duration) -> Option<Instant> {
    let made_at =
        |task: &Arc<TaskState>| task.locks.made_name_at.lock().filter(|at| at.elapsed() < within);
    call.fs.callers.outsiders().iter().find_map(|it| made_at(&it.task))?;
    other_tasks_above(call, process).iter().chain([&process.task]).filter_map(made_at).max()
}

/// The handles of the caller's task, and those that it has from tasks above it.
pub(crate) fn own_and_inherited_handles(call: &Call) -> Vec<Arc<Handle>> {
    let mut handles = inherited_handles(call);
    handles.extend(call.fs.sharing.handles_of(call.process().task.key));
    handles
}

/// The handles which the caller's task has from tasks above it.
fn inherited_handles(call: &Call) -> Vec<Arc<Handle>> {
    let (process, sharing) = (call.process(), &call.fs.sharing);
    let above = other_tasks_above(call, process);
    let holders = LazyCell::new(|| {
        // The caller may have closed a descriptor that its task's shell still has.
        let is_own = |&pid: &u32| {
            pid == process.pid
                || process.task.step.is_some()
                    && call.fs.callers.process(pid).task.key == process.task.key
        };
        let own = ancestry(process.pid).into_iter().take_while(is_own);
        Vec::from_iter(own.map(|pid| (pid, places::inodes_held(pid))))
    });
    let is_held = |handle: &Handle| {
        let inodes = [handle.file.fuse_ino, handle.file.named.inode];
        holders.iter().any(|(pid, held)| {
            inodes.iter().any(|inode| held.contains(inode))
                && places::has_inherited(*pid, handle.opener.pid, inodes, handle.may_write)
        })
    };
    let handles = above.iter().flat_map(|task| sharing.handles_of(task.key));
    handles.filter(|handle| is_held(handle)).collect()
}
