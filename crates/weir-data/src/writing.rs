//! A writer's handle on a generation whose home is this node.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{GenId, Incarnation, Progress, Shape, Sum};
use weir_store::{Blob, Byte, Class, Held, MAX_CALL_BYTES};

use crate::engine::Engine;
use crate::file::{Copy, File, Role, State};
use crate::push::Check;
use crate::second::Home;
use crate::wire::MAX_FILE_BYTES;
use crate::{Folder, ReadError, WriteError};

/// A write of more than this is worth the wake-up of a thread that sends it beside the next one.
const SEND_INLINE_BYTES: usize = 32 << 10;

/// Dropping the last clone before it is sealed abandons it.
#[derive(Clone)]
pub struct Writing(Arc<Handle>);

struct Handle {
    file: Arc<File>,
    blob: Arc<Blob>,
    /// Held through each change, so that the file's own lock is free while bytes are copied.
    turn: Mutex<()>,
}

impl Writing {
    pub(crate) fn create(engine: &Arc<Engine>, id: GenId, shape: Shape, rank: u8) -> Self {
        let blob = engine.store.create(id, Class::Home { rank });
        let file = engine.update(id, |state, file| {
            state.copy = Some(Copy::new(blob.clone(), Role::Written { streamed: shape.streamed }));
            state.home = Some(Box::new(Home::new(blob.clone(), shape, rank)));
            file.clone()
        });
        engine.growing.lock().insert(id, file.clone());
        Self(Arc::new(Handle { file, blob, turn: Mutex::default() }))
    }

    pub fn id(&self) -> GenId {
        self.0.file.id
    }

    /// Says which run of files this one belongs to, such as its writer's. When one node keeps
    /// reading a series, the second copies go there even before it has opened them. So they do when
    /// a node expects to read the folder.
    pub fn set_series(&self, series: u64, folder: Folder) {
        let mut state = self.0.file.lock();
        state.series = Some(series);
        state.home.iter_mut().for_each(|home| home.folder = Some(folder));
    }

    fn home<R: Default>(&self, look: impl FnOnce(&Home) -> R) -> R {
        self.0.file.lock().home.as_deref().map(look).unwrap_or_default()
    }

    /// The shape, if the file can still be changed and may reach `len`.
    fn admit(&self, len: u64) -> Result<Shape, WriteError> {
        let state = self.0.file.lock();
        let home = state.home.as_ref().filter(|home| !home.abandoned);
        match home.ok_or(WriteError::Abandoned)? {
            home if len > home.shape.declared_bytes.unwrap_or(MAX_FILE_BYTES) => {
                Err(WriteError::TooBig)
            }
            home if home.sealed => Err(WriteError::Sealed),
            home => Ok(home.shape),
        }
    }

    /// Whether changing `range` would change written bytes, where that is allowed at all.
    fn is_rewrite(&self, shape: Shape, range: Range<u64>) -> Result<bool, WriteError> {
        let blob = &self.0.blob;
        let is_rewrite = range.start < blob.len() && !blob.present(range).is_empty();
        if is_rewrite && shape.streamed { Err(WriteError::Rewrite) } else { Ok(is_rewrite) }
    }

    /// Writes all of `bytes` or none. After [`WriteError::Full`], use [`write`](Self::write).
    pub fn try_write(&self, offset: u64, bytes: &[impl Byte]) -> Result<(), WriteError> {
        if bytes.is_empty() {
            return Ok(());
        }
        let Handle { file, blob, turn } = &*self.0;
        let range = offset..offset.saturating_add(bytes.len() as u64);
        let turn = turn.lock();
        let is_rewrite = self.is_rewrite(self.admit(range.end)?, range.clone())?;
        if bytes.len() > MAX_CALL_BYTES || blob.write(offset, bytes).is_err() {
            return Err(WriteError::Full);
        }
        let mut state = file.lock();
        let mut links = state.wake_serves();
        links.extend(state.wrote(file, range, is_rewrite));
        drop(turn);
        file.answer_reads(state);
        for link in links {
            if bytes.len() <= SEND_INLINE_BYTES { link.send_now(file) } else { link.enqueue(file) }
        }
        Ok(())
    }

    /// Stalls while the node is full. If it is cancelled, a write of up to 2 MiB has left no trace.
    pub async fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), WriteError> {
        if bytes.len() > MAX_CALL_BYTES {
            let end = offset.saturating_add(bytes.len() as u64);
            self.is_rewrite(self.admit(end)?, offset..end)?;
        }
        for (index, chunk) in bytes.chunks(MAX_CALL_BYTES).enumerate() {
            let offset = offset + (index * MAX_CALL_BYTES) as u64;
            self.when_room(offset, chunk.len(), || self.try_write(offset, chunk)).await?;
        }
        Ok(())
    }

    /// As [`write`](Self::write), of bytes that are read back only once there is room for them.
    pub async fn write_held(&self, offset: u64, held: &Held) -> Result<(), WriteError> {
        if let Some(bytes) = held.in_memory() {
            if held.may_stall() {
                return self.write(offset, bytes).await;
            }
            return match self.try_write(offset, bytes) {
                Err(WriteError::Full) => Err(WriteError::Crowded),
                result => result,
            };
        }
        loop {
            self.admit(offset.saturating_add(held.len() as u64))?;
            self.room(offset, held.len()).await?;
            match held.with(|bytes| self.try_write(offset, bytes)).await {
                Ok(Err(WriteError::Full)) => {}
                result => return result.unwrap_or(Err(WriteError::Damaged)),
            }
        }
    }

    async fn when_room(
        &self,
        offset: u64,
        len: usize,
        attempt: impl Fn() -> Result<(), WriteError>,
    ) -> Result<(), WriteError> {
        loop {
            match attempt() {
                Err(WriteError::Full) => self.room(offset, len).await?,
                result => return result,
            }
        }
    }

    /// Waits until there is room for a write, or the file has been abandoned.
    async fn room(&self, offset: u64, len: usize) -> Result<(), WriteError> {
        let is_over = |state: &mut State| state.progress().is_none().then_some(());
        tokio::select! {
            room = self.0.blob.room(offset, len) => room.map_err(|_| WriteError::Damaged),
            () = self.0.file.wait(is_over) => Ok(()),
        }
    }

    /// Cuts the file, or extends it with a hole.
    pub async fn truncate(&self, len: u64) -> Result<(), WriteError> {
        let Handle { file, blob, turn } = &*self.0;
        let attempt = || {
            let turn = turn.lock();
            let is_cut = self.is_rewrite(self.admit(len)?, len..blob.len())?;
            blob.try_truncate(len).map_err(|_| WriteError::Full)?;
            let mut state = file.lock();
            state.truncated(is_cut.then_some(len));
            drop(turn);
            file.finish(state);
            Ok(())
        };
        self.when_room(len.saturating_sub(1), 1, attempt).await
    }

    /// Reads as from a local disk: short at the end, and zeros in a hole.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, ReadError> {
        crate::salvage::copy_out(&self.0.blob, offset, len).await.map_err(|_| ReadError::Damaged)
    }

    pub fn progress(&self) -> Progress {
        self.home(Home::progress)
    }

    /// Whether any offset below its length is unwritten.
    pub fn has_hole(&self) -> bool {
        let _turn = self.0.turn.lock();
        self.0.blob.prefix() < self.0.blob.len()
    }

    /// As [`has_hole`](Self::has_hole), from `offset` on.
    pub fn has_hole_from(&self, offset: u64) -> bool {
        let _turn = self.0.turn.lock();
        let rest = offset..self.0.blob.len();
        !rest.is_empty() && self.0.blob.present(rest.clone()).first() != Some(&rest)
    }

    pub fn shape(&self) -> Shape {
        self.home(|home| home.shape)
    }

    /// Follows a rename. A file that has been streamed stays so, since readers may have its bytes.
    pub fn reshape(&self, shape: Shape) -> Result<(), WriteError> {
        let Handle { file, blob, turn } = &*self.0;
        let turn = turn.lock();
        if shape.declared_bytes.is_some_and(|declared| blob.len() > declared) {
            return Err(WriteError::TooBig);
        }
        let mut state = file.lock();
        let home = state.home.as_mut().ok_or(WriteError::Abandoned)?;
        let was_streamed = home.shape.streamed;
        home.shape = Shape { streamed: shape.streamed || was_streamed, ..shape };
        if shape.streamed && !was_streamed {
            state.became_streamed(file);
        }
        drop(turn);
        file.finish(state);
        Ok(())
    }

    /// Returns once the bytes so far are on two nodes.
    pub async fn sync(&self) -> Result<(), WriteError> {
        if self.0.blob.is_empty() {
            return Ok(());
        }
        match self.confirm(None).await {
            Ok(_) | Err(WriteError::Deleted) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Has it go to this node's disk as soon as it is whole.
    pub fn hurry_to_disk(&self) {
        self.0.blob.hurry_to_disk();
    }

    /// Ends the writing. Returns once another node has confirmed holding the whole file.
    pub async fn seal(&self) -> Result<(Sum, Incarnation), WriteError> {
        let Handle { file, blob, turn } = &*self.0;
        let sum = {
            let _turn = turn.lock();
            let sum = blob.seal();
            let mut state = file.lock();
            let home = state.home.as_mut().filter(|home| !home.abandoned);
            let was_sealed =
                std::mem::replace(&mut home.ok_or(WriteError::Abandoned)?.sealed, true);
            if let Some(copy) = state.copy.as_mut().filter(|_| !was_sealed) {
                copy.role = Role::Whole(sum);
                if !copy.discarded {
                    file.engine.catalog.holding(file.id, Some(sum));
                }
            }
            sum
        };
        Ok((sum, self.confirm(Some(sum)).await?))
    }

    async fn confirm(&self, sum: Option<Sum>) -> Result<Incarnation, WriteError> {
        let file = &self.0.file;
        let version = file.update(|state| {
            let Some(home) = &mut state.home else { return 0 };
            let sum = sum.or(home.wanted.and_then(|wanted| wanted.sum));
            home.wanted = Some(Check { version: home.version, len: home.blob.len(), sum });
            home.waiters += 1;
            home.version
        });
        let _waiter = Waiter(file);
        let outcome = |state: &mut State| {
            let Some(home) = state.home.as_ref().filter(|home| !home.abandoned) else {
                return Some(Err(WriteError::Abandoned));
            };
            let is_enough =
                |check: Check| check.version >= version && sum.is_none_or(|_| check.sum == sum);
            match &home.second {
                Some(second) if second.confirmed.is_some_and(is_enough) => Some(Ok(second.node)),
                _ if state.is_deleted() => Some(Err(WriteError::Deleted)),
                _ if home.unsendable => Some(Err(WriteError::Damaged)),
                _ => None,
            }
        };
        file.wait(outcome).await
    }

    /// The catalog has refused a commit that named `retired`, so the next seal must find another.
    pub fn replace_second(&self, retired: Incarnation) {
        let file = &self.0.file;
        file.update(|state| match state.pushes.iter().position(|push| push.to == retired) {
            Some(index) => state.end_push(file, index, "was retired"),
            None if state.second() == Some(retired) => {
                state.second_lost(file, retired, "was retired");
            }
            None => {}
        });
    }

    /// The node that has, or is getting, the second copy.
    pub fn second(&self) -> Option<Incarnation> {
        self.0.file.lock().second()
    }

    /// The file has failed. Its bytes stay for salvage until they are discarded.
    pub fn abandon(&self) {
        self.0.file.update(|state| state.abandon(&self.0.file));
    }
}

impl State {
    fn second(&self) -> Option<Incarnation> {
        Some(self.home.as_ref()?.second.as_ref()?.node)
    }
}

struct Waiter<'a>(&'a File);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if let Some(home) = &mut self.0.lock().home {
            home.waiters -= 1;
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let file = &self.file;
        file.engine.growing.lock().remove(&file.id);
        file.update(|state| {
            state.abandon(file);
            if state.home.take().is_some_and(|home| home.damaged && home.sealed) {
                state.drop_copy(file);
            }
        });
    }
}
