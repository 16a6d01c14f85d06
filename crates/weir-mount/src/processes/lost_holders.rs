//! Processes outside `weir run` that work under a lock which is lost.
//!
//! A lock lasts no longer than its node's incarnation. Its holder carries a mark of that incarnation,
//! and passes it on to all that it starts, as with `flock FILE COMMAND`. Workers that it had started before
//! are known by the mark above them. A task's processes need none, since a task ends with its incarnation.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::Incarnation;
use weir_node::Node;
use weir_process::lock_marks::LockMark;

use crate::processes::callers::Callers;
use crate::processes::process::Process;

pub(crate) struct LostHolders {
    node: Node,
    mountpoint: PathBuf,
}

/// Keeps a process marked while it holds a lock.
pub(crate) struct Mark {
    holder: Arc<Process>,
    mark: LockMark,
    node: Node,
    incarnation: Incarnation,
}

impl Drop for Mark {
    fn drop(&mut self) {
        let marks = &mut *self.holder.marks.lock();
        marks.held -= 1;
        let is_given_up = marks.held == 0 && self.node.incarnation() == Some(self.incarnation);
        if is_given_up && std::mem::take(&mut marks.is_own) && self.holder.life.is_running() {
            self.mark.clear(self.holder.pid);
        }
    }
}

impl LostHolders {
    pub fn new(node: &Node, mountpoint: &Path) -> Self {
        Self { node: node.clone(), mountpoint: mountpoint.into() }
    }

    /// Slurm passes some limits on to other hosts, whose mounts have the same path.
    fn mark_of(&self, incarnation: Incarnation) -> LockMark {
        LockMark::new((&self.mountpoint, incarnation.node().0), incarnation.ordinal())
    }

    pub fn mark(&self, holder: Arc<Process>) -> io::Result<Mark> {
        let incarnation = self.node.incarnation().ok_or(io::ErrorKind::NotConnected)?;
        let (mark, mut marks) = (self.mark_of(incarnation), holder.marks.lock());
        if marks.held == 0 {
            marks.is_own = mark.set(holder.pid)?;
        }
        marks.held += 1;
        drop(marks);
        Ok(Mark { holder, mark, node: self.node.clone(), incarnation })
    }

    /// Whether a process held a lock when an earlier incarnation ended, or descends from one that did.
    /// So it does for now if that cannot be told.
    pub fn includes(&self, process: &Process, callers: &Callers) -> bool {
        let Some(now) = self.node.incarnation() else { return false };
        let is_cleared = |process: &Process| process.cleared_in.load(Relaxed) == now.0;
        if is_cleared(process) {
            return false;
        }
        let (mark, mut pid) = (self.mark_of(now), process.pid);
        while pid != 0 && !callers.known(pid).is_some_and(|it| is_cleared(&it)) {
            if mark.is_outdated_on(pid) {
                return true;
            }
            pid = match weir_process::family(pid) {
                Ok((_, parent)) => parent,
                Err(error) if is_shortage(&error) => return true,
                // It has gone, or is another user's and hidden.
                Err(_) => 0,
            };
        }
        process.cleared_in.store(now.0, Relaxed);
        false
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}
