//! Programs' reads: when one can be answered, and when its bytes may be fetched.
//!
//! A read is answered only when all its bytes are here at once. If more reads fetched than fit in
//! memory, each would push out the others' bytes and none would end. So a read asks only in its
//! turn, and its bytes are the last to be dropped until it is answered.
//!
//! A turn must not wait for a writer, which may itself be waiting for another read. So a read joins
//! the queue only once its bytes are known to be final. To save that round trip, a few reads at a
//! time may ask early, from an allowance of their own.

use std::ops::Range;
use std::sync::Arc;

use weir_core::Shape;

use crate::error::ReadError;
use crate::eviction::Awaited;
use crate::host::{Answer, Blob, Bytes, Context, Effect, Host, Timer};
use crate::message::MAX_FILE_BYTES;
use crate::sources::Sources;
use crate::turns::Turn;

/// Reads in their turns may take this fraction of what caches can have now, and early ones as much again.
const TURNS_SHARE: u64 = 6;

#[derive(Clone, Copy)]
pub struct Request {
    pub offset: u64,
    pub len: usize,
    /// Whether any bytes at all will do, while the file grows.
    pub short: bool,
    pub shape: Shape,
}

/// A read that waits.
pub struct Parked {
    pub token: u64,
    pub request: Request,
    is_loading: bool,
    turn: Option<Turn>,
    /// It has asked in the turn that it holds.
    has_asked: bool,
    may_ask_early: bool,
}

impl Request {
    pub(crate) fn range(&self) -> Range<u64> {
        let end = self.offset.saturating_add(self.len as u64).min(MAX_FILE_BYTES);
        self.offset.min(end)..end
    }

    /// The bytes that it may be given as things stand, and the fewest that will do.
    fn allowance<H: Host>(&self, sources: &Sources<H>) -> Option<(Range<u64>, u64)> {
        let mut range = self.range();
        match (sources.committed_sum(), self.shape.declared_bytes) {
            (Some(sum), _) => range = range.start.min(sum.bytes)..range.end.min(sum.bytes),
            _ if self.len == 0 => {}
            _ if !self.shape.streamed || range.is_empty() => return None,
            // Whoever had the last byte could take the file for committed.
            (None, Some(declared)) if range.end >= declared => {
                range.end = declared.saturating_sub(1);
                return (self.short && !range.is_empty()).then_some((range, 1));
            }
            _ if self.short => return Some((range, 1)),
            _ => {}
        }
        Some((range.clone(), range.end - range.start))
    }
}

impl Parked {
    pub fn new(token: u64, request: Request) -> Self {
        Self {
            token,
            request,
            is_loading: false,
            turn: None,
            has_asked: false,
            may_ask_early: true,
        }
    }

    /// Answers it, or does what brings the answer nearer.
    pub fn advance<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        sources: &mut Sources<H>,
    ) -> Option<Answer<H>> {
        if let Some(error) = sources.error() {
            return Some(Err(error));
        } else if self.is_loading {
            return None;
        }
        let Some((range, least_bytes)) = self.request.allowance(sources) else {
            self.fetch(cx, sources, None);
            return None;
        };
        if least_bytes == 0 {
            return Some(Ok(Default::default()));
        }
        if let Some((blob, range)) = sources.find(range.clone(), least_bytes) {
            match blob.bytes(range.clone()) {
                Some(bytes) if H::Blob::count(&bytes) >= least_bytes => return Some(Ok(bytes)),
                // They were dropped just now.
                Some(_) => {}
                None => {
                    (self.is_loading, self.turn) = (true, None);
                    cx.emit(Effect::Load { token: self.token, blob: blob.clone(), range });
                    return None;
                }
            }
        }
        self.fetch(cx, sources, Some(range.start + least_bytes));
        None
    }

    /// `needs_bytes` is how many must be final for it to be answered, if that is all that it needs.
    fn fetch<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        sources: &mut Sources<H>,
        needs_bytes: Option<u64>,
    ) {
        let range = sources.to_fetch(cx, self.request.range());
        let is_final = needs_bytes.is_some_and(|bytes| bytes <= sources.final_bytes());
        let is_committed = sources.fate.is_some();
        let Some(fetch) = sources.fetch.as_mut().filter(|it| it.is_flowing() && !range.is_empty())
        else {
            return (self.turn, self.has_asked) = (None, false);
        };
        if is_committed {
            // For the fetch to watch its upstream.
            cx.set(Timer::Tick);
        }
        if fetch.cache.lacks(range.clone()).is_empty() {
            return;
        }
        if std::mem::take(&mut self.has_asked) {
            self.turn = None;
        }
        let (weight, limit) =
            (range.end - range.start, cx.host.room().ready_cache_bytes() / TURNS_SHARE);
        if is_final {
            self.turn.get_or_insert_with(|| cx.node.reads.queue(cx.id, weight, limit));
        } else if std::mem::take(&mut self.may_ask_early) {
            self.turn = cx.node.early_reads.try_take(cx.id, weight, limit);
        }
        match (&self.turn, needs_bytes) {
            (Some(turn), _) if turn.has_come() => {
                self.has_asked = true;
                fetch.want(cx, range);
            }
            (None, Some(bytes)) => fetch.await_final(cx, bytes),
            _ => {}
        }
    }

    /// Returns its answer, unless the bytes must be looked for elsewhere.
    pub fn loaded<H: Host>(
        &mut self,
        sources: &Sources<H>,
        blob: &Arc<H::Blob>,
        bytes: Option<Bytes<H>>,
    ) -> Option<Answer<H>> {
        self.is_loading = false;
        bytes.map(Ok).or(sources.holding.has(blob).then_some(Err(ReadError::Damaged)))
    }
}

/// The ranges that must stay in the cache.
pub fn awaited(parked: &[Parked]) -> Awaited {
    parked.iter().filter(|read| read.has_asked).map(|read| read.request.range()).collect()
}
