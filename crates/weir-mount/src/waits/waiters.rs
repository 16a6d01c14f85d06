//! The requests that are waiting.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use dashmap::DashMap;
use parking_lot::Mutex;
use weir_core::Name;
pub use weir_fs::Awaited;
use weir_tasks::Pending;

use crate::error::Why;

/// A round trip, or a wait for a disk, is over by then. No program expects those to be interrupted.
const BRIEF: Duration = Duration::from_secs(1);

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
    /// The same, but after [`BRIEF`]. A timer that is quicker than the catalog would end every attempt.
    LockAttempt,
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
    /// Each of them that waits for a name, a commit or a rule has a clone.
    pub for_writers: Arc<()>,
    /// Those whose callers have had a signal, each with the later ones that went to other threads.
    pub signalled: DashMap<u64, u64>,
    /// The processes that wait for a file's bytes on any node, as last heard, and whether to ask again.
    pub everywhere: Mutex<Vec<(u32, Name)>>,
    pub is_curious: AtomicBool,
}

impl Patience {
    pub fn gives_way_to(self, signal: Pending, waited: Duration) -> bool {
        match (self, signal) {
            (_, Pending::Nothing) => false,
            (Self::Lock, _) | (Self::LockAttempt, Pending::Fatal) => true,
            (Self::LockAttempt, _) => waited >= BRIEF,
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
