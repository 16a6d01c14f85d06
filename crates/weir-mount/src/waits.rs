//! The requests that are waiting, and how a signal ends one.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dashmap::DashMap;
use weir_core::Name;

use crate::os::signals::{self, Pending};
use crate::os::syscall;
use crate::prefixes::Piece;

/// The kernel reports only a request's first signal, so later ones have to be looked for.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A round trip, or a wait for a disk, is over by then. No program expects those to be interrupted.
const BRIEF: Duration = Duration::from_secs(1);

/// What a call is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Missing,
    Commit,
    Bytes,
    Directory,
    Room,
    SecondCopy,
    /// The old bytes that a new generation starts from.
    Copy,
    Lock,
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

/// How soon a signal that is not fatal may end a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Patience {
    None,
    /// A read of this many bytes. It is brief if the kernel has cut it from a larger one, which an
    /// interruption would leave short.
    Read(usize),
    /// After [`BRIEF`].
    Brief,
    /// Never: `close` and page faults cannot be repeated.
    Full,
    /// A change that has been sent. Even a fatal signal lets it have [`BRIEF`] to finish.
    Change,
}

pub(crate) struct Waiter {
    pub path: Name,
    pub tid: u32,
    pub awaited: Awaited,
    pub since: Instant,
    pub patience: Patience,
    /// What it reads, if it is a read.
    pub piece: Option<Piece>,
    /// Makes the call return `EINTR`, unless it has been answered.
    pub interrupt: Box<dyn FnOnce() + Send + Sync>,
}

/// By request id.
#[derive(Default)]
pub(crate) struct Waiters {
    pub waiting: DashMap<u64, Waiter>,
    signalled: dashmap::DashSet<u64>,
}

impl Patience {
    async fn is_over(self, tid: u32, since: Instant) -> bool {
        match self {
            Self::None => true,
            Self::Full | Self::Change => false,
            _ if since.elapsed() >= BRIEF => true,
            Self::Brief => false,
            Self::Read(bytes) => {
                syscall::read_bytes(tid).await.is_none_or(|all| all <= bytes as u64)
            }
        }
    }
}

impl Waiters {
    /// Watches the request's caller for signals, for as long as this wait lasts.
    pub fn signalled(self: &Arc<Self>, request: u64) {
        if !self.waiting.contains_key(&request) || !self.signalled.insert(request) {
            return;
        }
        let waiters = self.clone();
        tokio::spawn(async move {
            while waiters.look(request).await.is_some() {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            waiters.signalled.remove(&request);
        });
    }

    /// Acts on the caller's signals. `None` once the request is not waiting.
    async fn look(self: &Arc<Self>, request: u64) -> Option<()> {
        let waiter = self
            .waiting
            .get(&request)
            .map(|it| (it.tid, it.patience, it.since, it.piece.clone(), it.path.clone()));
        let (tid, patience, since, piece, path) = waiter?;
        match signals::pending(tid) {
            Pending::Fatal if patience == Patience::Change && since.elapsed() < BRIEF => {}
            Pending::Fatal => _ = self.interrupt(request),
            signal @ (Pending::Handled | Pending::Stop) if patience.is_over(tid, since).await => {
                let waiters = self.clone();
                let (tell, told) = tokio::sync::oneshot::channel::<()>();
                let interrupt = move |restarts| {
                    let was_waiting =
                        (restarts || signal == Pending::Handled) && waiters.interrupt(request);
                    drop(tell);
                    was_waiting
                };
                let waiters = self.clone();
                let is_waiting = move || waiters.waiting.contains_key(&request);
                let was_cut = move || piece.into_iter().for_each(|piece| piece.was_cut(&path));
                // A thread of its own, because a tracer's exit is what surely lets go.
                let tracer = std::thread::Builder::new().name("weir-restart".into());
                drop(
                    tracer
                        .spawn(move || signals::with_restart(tid, is_waiting, interrupt, was_cut)),
                );
                drop(told.await);
            }
            _ => {}
        }
        self.waiting.contains_key(&request).then_some(())
    }

    /// False if it was no longer waiting.
    fn interrupt(&self, request: u64) -> bool {
        self.waiting.remove(&request).map(|(_, waiter)| (waiter.interrupt)()).is_some()
    }
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Missing => "it to be created",
            Self::Commit => "its commit",
            Self::Bytes => "more bytes",
            Self::Directory => "its directory rule",
            Self::Room => "room to write",
            Self::SecondCopy => "its second copy",
            Self::Copy => "a copy of its old bytes",
            Self::Lock => "a lock",
            Self::Cluster => "the cluster",
        })
    }
}
