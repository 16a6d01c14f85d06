//! Keeping an append in one piece.
//!
//! The kernel cuts a long write, or one of many buffers, into several requests. It holds only its own FUSE
//! inode's lock across them, and does not say which is the last. So an append under another id waits until
//! the thread that made the latest has left its call.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Notify};
use weir_process::appends::{self, Activity};
use weir_process::{syscall, takers};

/// The kernel cuts no one buffer into smaller pieces.
pub(crate) const PIECE_BYTES: u64 = 252 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// How long a piece may take to come. Its thread may really be in a later call, and waiting for the rival.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same, where `/proc` does not show the thread at all.
const BLIND_PATIENCE: Duration = Duration::from_secs(1);
/// Far more processor time than the kernel takes between two pieces, in clock ticks.
const AMPLE_TICKS: u64 = 3;

/// Has one more holder for each of a FUSE inode's appends, from its arrival until it has been answered.
pub(crate) type Requests = Arc<()>;

/// One file's.
#[derive(Default)]
pub(crate) struct AppendTurns {
    /// Where calls wait for the one before them.
    queue: tokio::sync::Mutex<()>,
    /// Held from finding the end of the file until a piece has been written there.
    end: tokio::sync::Mutex<()>,
    /// The call that wrote the latest piece, unless it is known to be over.
    latest: Mutex<Option<Arc<Append>>>,
    is_over: Notify,
    /// A call whose next piece was not waited for.
    overtaken: Mutex<Option<Append>>,
}

/// The call that a piece belongs to.
#[derive(Clone)]
pub(crate) struct Append {
    pub fuse_ino: u64,
    pub inode: u64,
    pub tid: u32,
    /// How many writes its thread had made before it, which tells that thread's calls apart.
    pub writes_before: Option<u64>,
    pub requests: Weak<()>,
}

impl Append {
    /// `None` if it cannot be told.
    fn is(&self, other: &Self) -> Option<bool> {
        match (self.fuse_ino, self.tid) == (other.fuse_ino, other.tid) {
            true => Some(self.writes_before? == other.writes_before?),
            false => Some(false),
        }
    }

    fn is_being_served(&self) -> bool {
        self.requests.strong_count() > 1
    }
}

impl AppendTurns {
    /// The turn, if no other FUSE inode's call can be under way.
    pub fn try_take(&self, append: Append) -> Option<MutexGuard<'_, ()>> {
        let (_queue, end) = (self.queue.try_lock().ok()?, self.end.try_lock().ok()?);
        let mut latest = self.latest.lock();
        let is_alone = latest.as_ref().is_none_or(|it| it.fuse_ino == append.fuse_ino);
        (is_alone && self.overtaken.lock().is_none()).then_some(())?;
        *latest = Some(append.into());
        Some(end)
    }

    /// Whether a piece must be told from its thread's earlier calls, even with no rival.
    pub fn has_overtaken(&self) -> bool {
        self.overtaken.lock().is_some()
    }

    /// Waits for a piece's turn. `None` if another's bytes have come between it and the piece before.
    pub async fn take(&self, append: Append) -> Option<MutexGuard<'_, ()>> {
        let end = self.end.lock().await;
        let overtaken = self.overtaken.lock().take_if(|it| it.fuse_ino == append.fuse_ino);
        if overtaken.is_some_and(|it| it.is(&append) == Some(true)) {
            return None;
        }
        let is_own = |it: &mut Arc<Append>| it.fuse_ino == append.fuse_ino || it.tid == append.tid;
        let own = self.latest.lock().take_if(is_own);
        if own.is_some_and(|it| it.is(&append) != Some(false)) {
            *self.latest.lock() = Some(append.into());
            return Some(end);
        }
        drop(end);
        self.is_over.notify_one();
        let _queue = self.queue.lock().await;
        loop {
            let awaited = self.latest.lock().clone().filter(|it| it.fuse_ino != append.fuse_ino);
            let unfinished = match &awaited {
                Some(awaited) => self.await_end(awaited).await,
                None => None,
            };
            let end = self.end.lock().await;
            if awaited.is_none_or(|awaited| self.is_latest(&awaited)) {
                unfinished.map(|it| self.overtaken.lock().replace(it));
                *self.latest.lock() = Some(append.into());
                return Some(end);
            }
        }
    }

    fn is_latest(&self, append: &Arc<Append>) -> bool {
        self.latest.lock().as_ref().is_some_and(|it| Arc::ptr_eq(it, append))
    }

    /// Waits until a call has ended or has sent another piece. Gives it back if it has done neither in time.
    async fn await_end(&self, append: &Arc<Append>) -> Option<Append> {
        let (tid, mut since) = (append.tid, Instant::now());
        let (mut writes_before, mut ticks_before) = (append.writes_before, None);
        while self.is_latest(append) && append.requests.strong_count() > 0 {
            let writes = syscall::writes_made(tid).await;
            if writes.is_some_and(|writes| *writes_before.get_or_insert(writes) != writes) {
                break;
            }
            let has_left = match append.is_being_served() {
                true => {
                    since = Instant::now();
                    false
                }
                false => match appends::activity(tid, [append.fuse_ino, append.inode]).await {
                    Activity::Elsewhere => break,
                    Activity::Appending => false,
                    // It may be waiting for a page of its buffer, and the count will show its end.
                    Activity::Asleep => append.writes_before.is_none(),
                    Activity::Awake(ticks) => {
                        ticks >= *ticks_before.get_or_insert(ticks) + AMPLE_TICKS
                    }
                    Activity::Unseen => since.elapsed() > BLIND_PATIENCE,
                },
            };
            // Its next piece may not have been taken from the kernel yet.
            if has_left || since.elapsed() > PATIENCE {
                takers::caught_up().await;
                if !append.is_being_served() {
                    return (!has_left).then(|| Append { writes_before, ..(**append).clone() });
                }
            }
            drop(tokio::time::timeout(LOOK_EVERY, self.is_over.notified()).await);
        }
        None
    }
}
