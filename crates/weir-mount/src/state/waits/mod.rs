//! The requests that are waiting, and how a signal ends one.

pub mod resumed;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dashmap::DashMap;
use weir_core::Name;
use weir_process::signals;
use weir_tasks::Pending;

use crate::error::Why;
use crate::state::Fs;

/// The kernel reports only a request's first signal, so later ones have to be looked for.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A round trip, or a wait for a disk, is over by then. No program expects those to be interrupted.
const BRIEF: Duration = Duration::from_secs(1);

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

/// A call that is blocked on this node.
#[derive(Clone, Debug)]
pub struct Wait {
    pub path: Name,
    pub step: Option<Arc<str>>,
    /// See [`Task::key`](crate::Task::key).
    pub task: u64,
    pub pid: u32,
    pub awaited: Awaited,
    pub waited: Duration,
}

/// How soon a signal may end a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    /// At once, and any signal may, as on a disk. The kernel restarts the call if it should.
    Lock,
    None,
    /// After [`BRIEF`].
    Brief,
    /// Only if it kills: `close` and page faults cannot be repeated.
    Full,
    /// A change that has been sent. Only if it kills, and after [`BRIEF`].
    Change,
}

pub(crate) struct Waiter {
    pub path: Name,
    pub tid: u32,
    pub awaited: Awaited,
    pub since: Instant,
    pub patience: Patience,
    /// Makes the call return this error, unless it has been answered.
    pub interrupt: Box<dyn FnOnce(Why) + Send + Sync>,
}

/// By request id.
#[derive(Default)]
pub(crate) struct Waiters {
    pub waiting: DashMap<u64, Waiter>,
    signalled: dashmap::DashSet<u64>,
}

impl Patience {
    fn gives_way_to(self, signal: Pending, waited: Duration) -> bool {
        match (self, signal) {
            (_, Pending::Nothing) => false,
            (Self::Lock, _) => true,
            (_, Pending::Deferred) | (Self::Full | Self::Change, Pending::Interrupting) => false,
            (Self::Brief | Self::Change, _) => waited >= BRIEF,
            (Self::None | Self::Full, _) => true,
        }
    }
}

impl Waiters {
    /// False if it was no longer waiting.
    pub fn end(&self, request: u64, why: Why) -> bool {
        self.waiting.remove(&request).map(|(_, waiter)| (waiter.interrupt)(why)).is_some()
    }
}

impl Fs {
    /// Watches the request's caller for signals, for as long as this wait lasts.
    pub fn signalled(self: &Arc<Self>, request: u64) {
        if !self.waiters.waiting.contains_key(&request) || !self.waiters.signalled.insert(request) {
            return;
        }
        let fs = self.clone();
        self.runtime.spawn(async move {
            let Waiters { waiting, signalled } = &*fs.waiters;
            let look = || waiting.get(&request).map(|it| (it.tid, it.patience, it.since));
            while let Some((tid, patience, since)) = look() {
                if patience.gives_way_to(fs.pending_signal(tid), since.elapsed()) {
                    fs.waiters.end(
                        request,
                        match patience {
                            Patience::Lock => Why::Plain(libc::EINTR),
                            _ => Why::Interrupted,
                        },
                    );
                    break;
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            signalled.remove(&request);
        });
    }

    /// A caller that cannot be seen must still be killable.
    pub fn pending_signal(&self, tid: u32) -> Pending {
        let policy = self.policy(&self.callers.process(tid).task);
        signals::of(tid).map_or(Pending::Fatal, |sets| sets.pending(policy))
    }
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
