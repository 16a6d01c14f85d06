//! A reader's handle on a generation, wherever its bytes are.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use weir_core::{Fate, GenId, Shape};
use weir_store::MAX_CALL_BYTES;

use crate::engine::Engine;
use crate::fetch::Supply;
use crate::file::File;
use crate::parked::{Attempt, ParkedRead, Request, deliver};
use crate::salvage::Salvage;
use crate::wire::MAX_FILE_BYTES;
use crate::{ReadError, Source};

/// Read-ahead starts at the first of these, and doubles up to the second while reads run on.
const WINDOW_BYTES: Range<u64> = (256 << 10)..(8 << 20);
/// All readers together read ahead by at most this fraction of the node's memory.
const MEMORY_SHARE: u64 = 8;
const READY_LIMIT: Duration = Duration::from_secs(1);

/// It stays on the generation that it opened, whatever becomes of the name.
#[derive(Clone)]
pub struct Reading(Arc<Handle>);

struct Handle {
    file: Arc<File>,
    shape: Shape,
    ahead: Mutex<ReadAhead>,
    salvage: Option<Salvage>,
}

/// A read that is waiting. Dropping this does not cancel it.
pub struct Parked(Option<(Arc<File>, u64)>);

#[derive(Default)]
struct ReadAhead {
    /// Where the last read began and ended.
    last: Range<u64>,
    asked_to: u64,
    window_bytes: u64,
}

impl ReadAhead {
    /// What to ask for now. Asking waits until half the window is used, so that wants are few.
    fn after(&mut self, read: Range<u64>, limit_bytes: u64) -> Option<Range<u64>> {
        let runs_on = (self.last.start..=self.last.end.max(self.asked_to)).contains(&read.start);
        self.last = read.clone();
        if !runs_on {
            (self.asked_to, self.window_bytes) = (0, 0);
            return None;
        }
        if self.asked_to > read.end + self.window_bytes / 2 {
            return None;
        }
        let wanted_bytes = (self.window_bytes * 2).max((read.end - read.start).saturating_mul(2));
        self.window_bytes =
            wanted_bytes.min(limit_bytes).clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        let from = self.asked_to.max(read.end);
        let to = (read.end + self.window_bytes).next_multiple_of(WINDOW_BYTES.start);
        self.asked_to = to.min(MAX_FILE_BYTES);
        Some(from..self.asked_to)
    }
}

impl Reading {
    pub(crate) fn open(engine: &Arc<Engine>, id: GenId, shape: Shape, source: Source) -> Self {
        let (fate, salvage) = match source {
            Source::Growing => (None, None),
            Source::Committed { sum, holders } => (Some(Fate::Committed { sum, holders }), None),
            Source::Failed { holders } => (None, Some(Salvage::new(holders))),
        };
        engine.counts.open_readings.fetch_add(1, Relaxed);
        let file = engine.update(id, |state, file| {
            state.readers += usize::from(salvage.is_none());
            state.home.iter_mut().for_each(|home| home.is_read_here = true);
            fate.into_iter().for_each(|fate| state.settle(fate));
            file.clone()
        });
        Self(Arc::new(Handle { file, shape, ahead: Mutex::default(), salvage }))
    }

    pub fn id(&self) -> GenId {
        self.0.file.id
    }

    /// Calls `done` with `len` bytes from `offset`: on this thread if they are here, and otherwise
    /// on the one that receives them.
    ///
    /// It gets fewer only at the end of a committed file, or with `short` while the file grows. It
    /// gets none only at the end of a committed file.
    pub fn read(
        &self,
        offset: u64,
        len: usize,
        short: bool,
        done: impl FnOnce(Result<&[IoSlice<'_>], ReadError>) + Send + 'static,
    ) -> Option<Parked> {
        let Handle { file, shape, ahead, salvage } = &*self.0;
        let engine = &file.engine;
        if salvage.is_some() {
            let reading = self.clone();
            engine.spawn(async move {
                match reading.read_vec(offset, len, short).await {
                    Ok(bytes) => done(Ok(&[IoSlice::new(&bytes)])),
                    Err(error) => done(Err(error)),
                }
            });
            return Some(Parked(None));
        }
        let request = Request { offset, len, short, shape: *shape };
        let mut state = file.lock();
        let attempt = state.attempt(file, &request);
        if state.fetch.is_some() {
            let readers = engine.counts.open_readings.load(Relaxed).max(1);
            let limit_bytes = engine.net.settings().memory_bytes / MEMORY_SHARE / readers;
            if let Some(range) = ahead.lock().after(request.range(), limit_bytes) {
                state.demand(file, range);
            }
        }
        if let Attempt::Answered(answer) = attempt {
            drop(state);
            deliver(answer, done);
            return None;
        }
        let token = engine.token();
        state.parked.push(ParkedRead::new(token, request, Box::new(done)));
        if matches!(attempt, Attempt::OnDisk(..)) || state.supply() == Supply::Sought {
            file.finish(state);
        }
        Some(Parked(Some((file.clone(), token))))
    }

    /// [`read`](Self::read), into a vector.
    pub async fn read_vec(
        &self,
        offset: u64,
        len: usize,
        short: bool,
    ) -> Result<Vec<u8>, ReadError> {
        let Handle { file, salvage, .. } = &*self.0;
        if let Some(salvage) = salvage {
            return salvage.read(&file.engine, file.id, offset, len).await;
        }
        let mut bytes = Vec::new();
        loop {
            let wanted = MAX_CALL_BYTES.min(len - bytes.len());
            let (reply, replied) = oneshot::channel();
            let (at, had) = (offset + bytes.len() as u64, bytes.len());
            let parked = self.read(at, wanted, short, move |result| {
                let _ = reply.send(result.map(|parts| {
                    parts.iter().for_each(|part| bytes.extend_from_slice(part));
                    bytes
                }));
            });
            let mut canceller = Canceller(parked);
            bytes = replied.await.unwrap_or(Err(ReadError::Lost))?;
            canceller.0 = None;
            if short || bytes.len() == len || bytes.len() < had + wanted {
                return Ok(bytes);
            }
        }
    }

    /// Asks for the first `bytes`, which no read wants yet. It does not wait for them.
    pub async fn fetch_ahead(&self, bytes: u64) {
        self.ready().await;
        self.0.file.lock().demand(&self.0.file, 0..bytes);
    }

    /// Waits for the answer of the holder that has been asked: one round trip, or a second if none
    /// comes. The file then stays readable through this handle even if it is deleted.
    pub async fn ready(&self) {
        let answered = self.0.file.wait(|state| (state.supply() != Supply::Asked).then_some(()));
        let _ = timeout(READY_LIMIT, answered).await;
    }

    /// Whether the holders have heard of this handle. Waits for as long as one may be silent and live.
    pub async fn held(&self) -> bool {
        let file = &self.0.file;
        let answer = file.wait(|state| match state.supply() {
            Supply::Asked => None,
            _ if state.pins().is_some_and(|pins| !pins.are_answered(file)) => None,
            supply => Some(supply == Supply::Held),
        });
        timeout(file.engine.net.settings().timeout(), answer).await.unwrap_or(false)
    }

    /// Waits until a holder of a growing file has heard of this handle. False if it has stopped
    /// growing by then.
    pub async fn held_while_growing(&self) -> bool {
        let known = self.0.file.wait(|state| match state.fate {
            Some(_) => Some(false),
            None => (state.supply() == Supply::Held).then_some(true),
        });
        known.await
    }

    /// Whether this node has the file, or is being sent all of it to keep.
    pub fn is_kept(&self) -> bool {
        self.0.file.lock().copy.is_some()
    }

    /// How much of the file this node has seen to be final.
    pub fn safe_bytes(&self) -> u64 {
        let state = self.0.file.lock();
        match state.committed_sum() {
            Some(sum) => sum.bytes,
            None if self.0.shape.streamed => {
                let kept = state.copy.as_ref().map_or(0, |copy| copy.final_bytes());
                kept.max(state.fetch.as_ref().map_or(0, |fetch| fetch.final_bytes))
            }
            None => 0,
        }
    }

    /// None while the file grows.
    pub fn try_fate(&self) -> Option<Fate> {
        self.0.file.lock().fate.clone()
    }

    pub async fn fate(&self) -> Fate {
        self.0.file.wait(|state| state.fate.clone()).await
    }
}

impl Parked {
    /// Returns true if the read was still waiting. Its callback is then dropped without a call.
    pub fn cancel(&self) -> bool {
        let Some((file, token)) = &self.0 else { return false };
        let read = file.update(|state| {
            let index = state.parked.iter().position(|read| read.token == *token)?;
            Some(state.parked.remove(index))
        });
        read.is_some()
    }
}

struct Canceller(Option<Parked>);

impl Drop for Canceller {
    fn drop(&mut self) {
        self.0.as_ref().map(Parked::cancel);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.file.engine.counts.open_readings.fetch_sub(1, Relaxed);
        if self.salvage.is_none() {
            self.file.update(|state| state.readers -= 1);
        }
    }
}
