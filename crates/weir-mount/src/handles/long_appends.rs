//! Keeping an append in one piece.
//!
//! The kernel cuts a long write into several requests, and holds only its own node id's lock across
//! them. So the file's turn to append is kept from one to the next.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio_util::task::AbortOnDropHandle;
use weir_process::syscall;

/// The kernel cuts no buffer into smaller pieces. It does cut a `writev` of many buffers so.
pub(crate) const PIECE_BYTES: u64 = 252 << 10;
/// How long the turn is kept for a piece that is due. A bad address, for one, ends a call early.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The same, where the caller's system call is hidden and there may be no more pieces.
const KEPT_IN_DOUBT: Duration = Duration::from_secs(1);

type Turn = OwnedMutexGuard<()>;

/// The append that is between two of its pieces, under one node id.
#[derive(Default)]
pub(crate) struct LongAppend(Mutex<Option<Rest>>);

struct Rest {
    tid: u32,
    /// `None` if the call is hidden.
    bytes: Option<u64>,
    writes_before: Option<u64>,
    /// Where the last piece has ended.
    end: u64,
    turn: Arc<Mutex<Option<Turn>>>,
    _expiry: AbortOnDropHandle<()>,
}

/// One request of an append, which has the file's turn.
pub(crate) struct Piece {
    tid: u32,
    bytes_after: Option<u64>,
    /// Tells its thread's calls apart.
    writes_before: Option<u64>,
    /// Where the piece before it has ended, if others have had turns since.
    resumes_at: Option<u64>,
    turn: Turn,
}

impl LongAppend {
    pub fn is_under_way(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Waits for the turn, unless it has been kept. Only with `has_rivals` is a short piece looked into.
    pub async fn begin(
        &self,
        turns: &Arc<tokio::sync::Mutex<()>>,
        (tid, len): (u32, u64),
        has_rivals: bool,
    ) -> Piece {
        let rest = self.0.lock().take().filter(|rest| rest.tid == tid);
        let kept = rest.as_ref().and_then(|rest| rest.turn.lock().take());
        let kept = kept.filter(|turn| Arc::ptr_eq(OwnedMutexGuard::mutex(turn), turns));
        // A call can end early, and a piece can pass for its first if it came before any rival.
        let mut writes_before = None;
        if rest.is_some() {
            writes_before = syscall::writes_made(tid).await;
        }
        let rest =
            rest.filter(|rest| rest.writes_before.zip(writes_before).is_none_or(|(a, b)| a == b));
        let due = rest.and_then(|rest| Some((rest.bytes.filter(|&it| it >= len)?, rest.end)));
        let call_bytes = match due {
            Some((bytes, _)) => Some(bytes),
            None if len >= PIECE_BYTES || has_rivals => syscall::write_count(tid).await,
            None => None,
        };
        let bytes_after = call_bytes.map(|bytes| bytes.saturating_sub(len));
        let bytes_after = bytes_after.or((len < PIECE_BYTES).then_some(0));
        if writes_before.is_none() && bytes_after > Some(0) {
            writes_before = syscall::writes_made(tid).await;
        }
        let resumes_at = due.filter(|_| kept.is_none()).map(|(_, end)| end);
        let turn = match kept {
            Some(turn) => turn,
            None => turns.clone().lock_owned().await,
        };
        Piece { tid, bytes_after, writes_before, resumes_at, turn }
    }

    /// The piece has been written, up to `end`.
    pub fn finish(&self, piece: Piece, end: u64) {
        let Piece { tid, bytes_after: bytes, writes_before, turn, .. } = piece;
        if bytes == Some(0) {
            return;
        }
        let turn = Arc::new(Mutex::new(Some(turn)));
        let (kept, limit) = (Arc::downgrade(&turn), bytes.map_or(KEPT_IN_DOUBT, |_| KEPT_FOR));
        let _expiry = AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(limit).await;
            drop(kept.upgrade().map(|turn| turn.lock().take()));
        }));
        *self.0.lock() = Some(Rest { tid, bytes, writes_before, end, turn, _expiry });
    }
}

impl Piece {
    /// False if another's bytes would come between it and the piece before.
    pub fn fits_at(&self, offset: u64) -> bool {
        self.resumes_at.is_none_or(|end| end == offset)
    }
}
