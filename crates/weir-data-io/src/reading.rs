//! A reader's handle on a generation, wherever its bytes are.

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use weir_core::{Fate, GenId, Shape};
use weir_data_logic::message::{FRAME_BYTES, MAX_FILE_BYTES};
use weir_data_logic::{Gather, ReadAhead, Request, Supply};
use weir_store::{MAX_CALL_BYTES, Slices};

use crate::ReadError;
use crate::catalog::Source;
use crate::files::{File, Files, deliver};
use crate::holders::ask;
use crate::salvage::{Salvage, Survivor};
use crate::wire::Reply;

const READY_LIMIT: Duration = Duration::from_secs(1);

/// It stays on the generation that it opened, whatever becomes of the name.
#[derive(Clone)]
pub struct Reading(Arc<Handle>);

struct Handle {
    file: Arc<File>,
    shape: Shape,
    ahead: Mutex<ReadAhead>,
    salvage: Option<Box<Salvage>>,
    gathers: bool,
}

/// A read that is waiting. Dropping this does not cancel it.
pub struct Parked(Option<(Arc<File>, u64)>);

impl Reading {
    pub(crate) fn open(
        files: &Arc<Files>,
        id: GenId,
        shape: Shape,
        source: Source,
        gather: Option<Gather>,
    ) -> Self {
        let (fate, salvage) = match source {
            Source::Growing => (None, None),
            Source::Committed { sum, holders } => (Some(Fate::Committed { sum, holders }), None),
            Source::Failed { holders, stowed } => {
                (None, Some(Box::new(Salvage::new(holders, stowed))))
            }
        };
        let (file, ()) = files.visit(id, |state, _| {
            fate.into_iter().for_each(|fate| state.decider.settle(fate));
            match gather {
                _ if salvage.is_some() => {}
                Some(gather) => state.decider.start_gathering(gather),
                None => state.decider.open(shape.copies),
            }
        });
        let (ahead, gathers) = (Mutex::default(), gather.is_some());
        Self(Arc::new(Handle { file, shape, ahead, salvage, gathers }))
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
        let Handle { file, salvage, .. } = &*self.0;
        if salvage.is_some() {
            let reading = self.clone();
            file.files.tasks.spawn(async move {
                match reading.read_vec(offset, len, short).await {
                    Ok(bytes) => done(Ok(&[IoSlice::new(&bytes)])),
                    Err(error) => done(Err(error)),
                }
            });
            return Some(Parked(None));
        }
        self.start_read(offset, len, short, |answer| deliver(answer, done))
    }

    /// The bytes where they lie, for [`Writer::share`](crate::Writer::share). Not for salvage.
    pub async fn read_slices(&self, offset: u64, len: usize) -> Result<Slices, ReadError> {
        let (reply, replied) = oneshot::channel();
        let mut canceller =
            Canceller(self.start_read(offset, len, false, |it| drop(reply.send(it))));
        let slices = replied.await.unwrap_or(Err(ReadError::Lost));
        canceller.0 = None;
        slices
    }

    fn start_read(
        &self,
        offset: u64,
        len: usize,
        short: bool,
        done: impl FnOnce(Result<Slices, ReadError>) + Send + 'static,
    ) -> Option<Parked> {
        let Handle { file, shape, ahead, .. } = &*self.0;
        let request = Request { offset, len, short, shape: *shape };
        let (mut state, mut cx) = (file.lock(), file.context());
        let outcome = state.decider.read(&mut cx, request, &mut ahead.lock());
        match outcome {
            Ok(answer) => {
                file.perform(state, cx, None).finish(file);
                done(answer);
                None
            }
            Err(token) => {
                state.reads.push((token, Box::new(done)));
                if state.decider.supply() == Supply::Held {
                    file.perform(state, cx, None).finish(file);
                } else {
                    file.tend(state, cx);
                }
                Some(Parked(Some((file.clone(), token))))
            }
        }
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
            return salvage.read(&file.files, file.id, offset, len).await;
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

    /// Waits until nothing that was to be [gathered](crate::Data::gather) is on its way any more.
    pub async fn gathered(&self) {
        self.0.file.wait(|file| file.is_gathered().then_some(())).await;
    }

    /// Waits until a growing file has filled what was to be gathered as a cache. False once it has
    /// stopped growing.
    pub async fn filled(&self) -> bool {
        let known = self.0.file.wait(|file| match file.fate() {
            Some(_) => Some(false),
            None => file.is_filled().then_some(true),
        });
        known.await
    }

    /// How much is on this node from the start on, whether or not it may be read yet.
    pub fn cached_bytes(&self) -> u64 {
        self.0.file.look(|file| file.local_bytes())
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
            _ if !state.is_pinned(&file.files.host) => None,
            supply => Some(supply == Supply::Held),
        });
        timeout(file.files.host.net.settings().timeout(), answer).await.unwrap_or(false)
    }

    /// Opens the file of a generation that is in the overflow, which then outlasts its deletion. False
    /// if that is missing or damaged.
    pub async fn keep_in_overflow(&self, of: &weir_core::Generation) -> bool {
        let is_here =
            || self.0.file.look(|file| file.blob().is_some_and(|it| it.sum() == of.state.sum()));
        if !is_here() {
            self.0.file.read_from_overflow(of).await;
        }
        is_here()
    }

    /// Waits until a holder of a growing file has heard of this handle. False if it has stopped
    /// growing by then.
    pub async fn held_while_growing(&self) -> bool {
        let known = self.0.file.wait(|state| match state.fate() {
            Some(_) => Some(false),
            None => (state.supply() == Supply::Held).then_some(true),
        });
        known.await
    }

    /// How much of the file this node has seen to be final.
    pub fn safe_bytes(&self) -> u64 {
        self.0.file.look(|file| file.final_bytes())
    }

    /// How much can be read of a generation that was opened as [`Source::Failed`].
    pub async fn surviving_bytes(&self) -> Result<u64, ReadError> {
        let Handle { file, salvage, .. } = &*self.0;
        salvage.as_ref().ok_or(ReadError::Lost)?.surviving_bytes(&file.files, file.id).await
    }

    /// A growing file's size by its home's word. Unlike what would survive, it includes a hole at the end.
    pub async fn size_at_home(&self) -> Result<u64, ReadError> {
        let (files, id) = (&self.0.file.files, self.0.file.id);
        let ask = async |offset| {
            let reply = crate::holders::ask(files, id.home.node(), id, offset, 0).await;
            reply.remains().ok_or(ReadError::Lost)
        };
        let written_end = ask(0).await?.extent_bytes;
        Ok(ask(written_end).await?.hole_end)
    }

    /// What a growing file's home has there now. It gives fewer bytes only at the file's present end.
    pub async fn read_at_home(&self, offset: u64, len: usize) -> Result<Vec<u8>, ReadError> {
        let (files, id) = (&self.0.file.files, self.0.file.id);
        let frame = async |start: usize| {
            let (at, len) = (offset.saturating_add(start as u64), FRAME_BYTES.min(len - start));
            let at = at.min(MAX_FILE_BYTES);
            let reply = ask(files, id.home.node(), id, at, len as u32).await;
            let mut bytes = reply.remains().ok_or(ReadError::Lost)?.bytes;
            if bytes.len() < len {
                // A hole at the end is not among the bytes.
                let left = self.size_at_home().await?.saturating_sub(at);
                let reply = ask(files, id.home.node(), id, at, len as u32).await;
                bytes = reply.remains().ok_or(ReadError::Lost)?.bytes;
                bytes.resize(left.min(len as u64) as usize, 0);
            }
            Ok::<_, ReadError>((bytes.len() == len, bytes))
        };
        let mut all = Vec::new();
        for (is_full, bytes) in try_join_all((0..len).step_by(FRAME_BYTES).map(frame)).await? {
            all.extend(bytes);
            if !is_full {
                break;
            }
        }
        Ok(all)
    }

    /// Where the hole at `offset` ends. That is `offset` if no holder tells at once.
    pub async fn hole_end(&self, offset: u64) -> u64 {
        let Handle { file, salvage, .. } = &*self.0;
        if let Some(salvage) = salvage {
            return salvage.hole_end(&file.files, file.id, offset).await.unwrap_or(offset);
        }
        let Some(Fate::Committed { sum, holders }) = self.try_fate() else { return offset };
        let here = self.0.file.look(|file| file.blob().cloned());
        if let Some(blob) = here.filter(|blob| blob.sum() == Some(sum)) {
            return blob.hole_end(offset);
        }
        for holder in holders {
            let answer = ask(&self.0.file.files, holder.node(), self.id(), offset, 0);
            if let Ok(Reply::Has(remains)) = timeout(READY_LIMIT, answer).await
                && (remains.extent_bytes, remains.recency) == (sum.bytes, u64::MAX)
            {
                return remains.hole_end;
            }
        }
        offset
    }

    /// The copy that such a generation is read from.
    pub async fn survivor(&self) -> Result<Survivor, ReadError> {
        let Handle { file, salvage, .. } = &*self.0;
        Ok(salvage.as_ref().ok_or(ReadError::Lost)?.survivor(&file.files, file.id).await.clone())
    }

    /// None while the file grows.
    pub fn try_fate(&self) -> Option<Fate> {
        self.0.file.look(|file| file.fate().cloned())
    }

    pub async fn fate(&self) -> Fate {
        self.0.file.wait(|state| state.fate().cloned()).await
    }
}

impl Parked {
    /// Returns true if the read was still waiting. Its callback is then dropped without a call.
    pub fn cancel(&self) -> bool {
        let Some((file, token)) = &self.0 else { return false };
        let mut state = file.lock();
        state.decider.cancel(*token);
        let read = state.take_read(*token);
        file.tend(state, file.context());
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
        match (&self.salvage, self.gathers) {
            (Some(_), _) => {}
            (None, true) => self.file.update(|file, _| file.stop_gathering()),
            (None, false) => self.file.update(|file, _| file.close()),
        }
    }
}
