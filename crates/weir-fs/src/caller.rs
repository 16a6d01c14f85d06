//! All that a file call's decisions need to know of whoever makes it.

use std::fmt;
use std::time::Duration;

use weir_core::{DirId, DirView, Entry, Mark, Name};

use crate::awaiting::Place;
use crate::error::Result;
use crate::{Fs, Host, Identity};

/// One call of a program, real or simulated.
pub trait Caller {
    type Host: Host;

    fn node(&self) -> &Fs<Self::Host>;

    // Its task.

    /// `None` outside `weir run`.
    fn step(&self) -> Option<&str>;
    /// Whether it has a step, and `is_listed` holds for that.
    fn is_step(&self, is_listed: impl FnOnce(&str) -> bool) -> bool {
        self.step().is_some_and(is_listed)
    }
    fn identity(&self) -> &Identity;
    fn stores(&self) -> &crate::stores::Stores;
    /// Whether it is among the writers of a file that grows on its node.
    fn is_writing(&self, entry: &Entry) -> bool;
    /// Whether its task made `entry`, or is writing it.
    fn is_own(&self, entry: &Entry) -> bool;
    fn holds_record_lock_in(&self, dir: DirId) -> bool;
    /// Comes before its task is bound to a version of a store, which only its node remembers.
    fn will_be_bound(&self) {}
    /// Has all that its task writes marked as incomplete.
    fn mark_incomplete(&self, mark: &Mark) -> impl Future<Output = ()>;

    // How it waits.

    /// Awaits `future`, unless a signal or a deadlock ends the wait.
    fn wait<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T>>;
    /// The same for another task's work, for no longer than `limit`.
    fn wait_within<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>>;
    /// Looks at a directory. The task's first look brings its node's view up to date.
    fn look<R>(
        &self,
        dir: DirId,
        path: &Name,
        look: impl Fn(&DirView) -> R + Send + Sync,
    ) -> impl Future<Output = Result<R>>;
    /// What is at a place now.
    fn entry_at(&self, place: &Place) -> impl Future<Output = Result<Option<Entry>>> {
        self.look(place.dir, &place.path, |view| view.get(&place.name))
    }

    // Its program. These may be slow to find out.

    /// Whether the call is part of an `open`.
    fn is_in_open(&self) -> impl Future<Output = bool>;
    /// Whether its `stat` of a growing file, or of a failed one, is known not to be for the size.
    fn ignores_size(&self, has_failed: bool) -> impl Future<Output = bool>;
    fn is_archiver(&self) -> impl Future<Output = bool>;
    /// Whether it is an interpreter that weir cannot see into, and so may be an archiver.
    fn is_opaque(&self) -> impl Future<Output = bool>;
}

/// What a call is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Missing,
    Commit,
    /// A commit, in `stat`.
    Size,
    Bytes,
    Directory,
    Room,
    SecondCopy,
    /// The old bytes that a new generation starts from.
    Copy,
    Lock(weir_core::LockSpan),
    Cluster,
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Missing => "it to be created",
            Self::Commit => "its commit",
            Self::Size => "its final size",
            Self::Bytes => "more bytes",
            Self::Directory => "its directory rule",
            Self::Room => "room to write",
            Self::SecondCopy => "its second copy",
            Self::Copy => "a copy of its old bytes",
            Self::Lock(_) => "a lock",
            Self::Cluster => "the cluster",
        })
    }
}
