//! Sparing a follower the second walk of its path.
//!
//! A reader of a growing file needs a node id of its own, and LOOKUP gives a shared one, so its OPEN
//! sends the kernel back: five more requests. A process that has done that once will do it again.
//! Its LOOKUPs look at its system call, and give an `open` for reading its own id straight away.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use weir_core::{Entry, State};

use super::habits::UNKNOWN_SIZE;
use super::{Attributes, Found};
use crate::call::Call;
use crate::inodes::{Inode, Place, Role};
use crate::os::syscall::{self, Syscall};

/// One process's habit.
#[derive(Default)]
pub(crate) struct Following {
    is_habit: AtomicBool,
    /// The last node id that it was given ahead of its OPEN.
    seat: AtomicU64,
}

impl Following {
    pub fn learn(&self) {
        self.is_habit.store(true, Relaxed);
    }

    pub fn is_habit(&self) -> bool {
        self.is_habit.load(Relaxed)
    }

    pub fn reserve(&self, node_id: u64) {
        self.seat.store(node_id, Relaxed);
    }

    pub fn has_reserved(&self, node_id: u64) -> bool {
        self.seat.load(Relaxed) == node_id
    }
}

impl Call {
    /// A new private id, if the caller is about to follow this file.
    pub(super) async fn seat_follower(&self, place: &Place, entry: &Entry) -> Option<Found> {
        let (process, current) = (self.process(), &entry.file()?.current);
        let is_followable = current.state == State::Growing
            && current.shape.streamed
            && current.shape.declared_bytes.is_none();
        if !is_followable
            || !process.following.is_habit()
            || process.detours.lock().iter().any(|(tid, _)| *tid == self.tid)
            || self.fs.draft_of(entry).is_some_and(|draft| draft.is_written_by(process))
        {
            return None;
        }
        let other = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC | libc::O_PATH;
        let call = syscall::current(self.tid).await;
        if !matches!(call, Syscall::Open { flags, .. } if flags & other == 0) {
            process.following.is_habit.store(false, Relaxed);
            return None;
        }
        let link = self.fs.inodes.link(place.clone(), entry);
        let node_id = self.fs.inodes.look_up(None, || Inode::file(link, Role::Private, None));
        process.following.reserve(node_id);
        let attributes = Attributes { size: UNKNOWN_SIZE, ..Attributes::of(entry) };
        Some(Found { node_id, attributes, life: Duration::ZERO })
    }
}
