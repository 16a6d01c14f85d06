//! A writer's handle on a generation whose home is this node.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use weir_core::{Copies, GenId, Incarnation, Progress, Seconds, Shape, Sum};
use weir_data_logic::RestingCopies;
use weir_data_logic::unsent::{AHEAD_BYTES, HOLD_STEP, LONGEST_HOLD};
use weir_store::{Blob, Byte, Class, Full, Held, MAX_CALL_BYTES, Slice, Slices};

use crate::files::{Decider, File, Files};
use crate::{ReadError, WriteError};

/// A write of more than this is worth the wake-up of a thread that sends it beside the next one.
const SEND_INLINE_BYTES: usize = 32 << 10;

/// Dropping the last clone before it is sealed abandons it.
#[derive(Clone)]
pub struct Writer(Arc<Handle>);

struct Handle {
    file: Arc<File>,
    blob: Arc<Blob>,
    /// Held through each change, so that the file's own lock is free while bytes are copied.
    turn: Mutex<()>,
    /// A write that finds no room is refused.
    is_impatient: AtomicBool,
}

/// What is left of a [`Writer`] that rests. Its size is reported once more.
pub struct RestingWriter {
    blob: Arc<Blob>,
    copies: RestingCopies,
    files: Arc<Files>,
}

impl RestingWriter {
    pub fn wake(&self) -> Writer {
        let (files, id, blob) = (&self.files, self.blob.id(), self.blob.clone());
        let (file, ()) =
            files.visit(id, |state, _| state.decider.wake_writer(blob.clone(), self.copies));
        files.growing.lock().insert(id, file.clone());
        Writer::of(file, blob)
    }

    /// Its size, less its holes.
    pub fn stored_bytes(&self) -> u64 {
        self.blob.stored_bytes()
    }
}

impl Drop for RestingWriter {
    fn drop(&mut self) {
        self.files.resting_sizes.lock().remove(&self.blob.id());
    }
}

impl Writer {
    /// Keeps next to nothing of a closed file, if it can. This handle must then be dropped unused.
    pub fn rest(&self) -> Option<RestingWriter> {
        let Handle { file, blob, .. } =
            Some(&*self.0).filter(|_| Arc::strong_count(&self.0) == 1)?;
        let copies = file.update(Decider::rest_writer)?;
        file.files.resting_sizes.lock().insert(file.id, blob.len());
        Some(RestingWriter { blob: blob.clone(), copies, files: file.files.clone() })
    }

    pub(crate) fn create(files: &Arc<Files>, id: GenId, shape: Shape, rank: u8) -> Self {
        let (file, blob) = files.visit(id, |state, cx| state.decider.create(cx, shape, rank));
        files.growing.lock().insert(id, file.clone());
        Self::of(file, blob)
    }

    fn of(file: Arc<File>, blob: Arc<Blob>) -> Self {
        Self(Arc::new(Handle { file, blob, turn: Mutex::default(), is_impatient: false.into() }))
    }

    /// Its size, less its holes.
    pub fn stored_bytes(&self) -> u64 {
        self.0.blob.stored_bytes()
    }

    pub fn rank(&self) -> u8 {
        if let Class::Home { rank } = self.0.blob.class() { rank } else { 0 }
    }

    /// Gives it the share of room of a later step.
    pub fn raise_rank(&self, rank: u8) {
        if rank > self.rank() {
            self.0.file.update(|file, cx| file.raise_rank(cx, rank));
        }
    }

    /// Gives it the room of the scans that come next after the oldest.
    pub fn admit_as_next(&self) {
        if !self.0.blob.is_next() {
            self.0.blob.admit_as_next();
            self.0.file.update(|_, _| ());
        }
    }

    /// Its stalled writes, and any that stall later, get [`WriteError::NoRoom`].
    pub fn stop_waiting_for_room(&self) {
        self.0.is_impatient.store(true, Relaxed);
        self.0.file.update(|_, _| ());
    }

    pub fn id(&self) -> GenId {
        self.0.file.id
    }

    /// Says which run of files this one belongs to, such as its writer's. When one node keeps
    /// reading a series, the second copies go there even before it has opened them.
    pub fn set_series(&self, series: u64) {
        self.0.file.lock().decider.set_series(series);
    }

    /// Its second copy is to go to one of these nodes, unless a reader draws it or others are fitter.
    pub fn favour(&self, nodes: weir_data_logic::Favoured) {
        self.0.file.lock().decider.favour(nodes);
    }

    /// The catalog has logged its create, so its second copy can begin.
    pub fn logged(&self) {
        self.0.file.update(|file, _| file.logged());
    }

    /// Whether `len` bytes may be written at `offset`, and if so whether that is a rewrite.
    fn admit(&self, offset: u64, len: usize) -> Result<bool, WriteError> {
        let end = offset.saturating_add(len as u64);
        self.0.file.look(|file| file.admit(offset..end, end))
    }

    /// Writes all of `bytes` or none. After [`WriteError::Full`], use [`write`](Self::write).
    pub fn try_write(&self, offset: u64, bytes: &[impl Byte]) -> Result<(), WriteError> {
        if self.is_held_back() { Err(WriteError::Full) } else { self.write_now(offset, bytes) }
    }

    fn is_held_back(&self) -> bool {
        let file = &self.0.file;
        file.files.host.node.unsent.bytes() >= AHEAD_BYTES
            && file.lock().decider.holds_back(&file.context())
    }

    async fn keep_pace(&self) {
        let began = Instant::now();
        while self.is_held_back() && began.elapsed() < LONGEST_HOLD {
            // Boxed, or each of thousands of stalled writes would have room for it.
            Box::pin(sleep(HOLD_STEP)).await;
        }
    }

    fn write_now(&self, offset: u64, bytes: &[impl Byte]) -> Result<(), WriteError> {
        if offset != self.0.blob.prefix() && (1..=MAX_CALL_BYTES).contains(&bytes.len()) {
            self.fill_gaps(offset, bytes.len());
        }
        self.change(offset, bytes.len(), |blob| blob.write(offset, bytes))
    }

    /// Only where a hole is as good as zeros: readers and `bytes` rules wait for it to be written.
    fn fill_gaps(&self, offset: u64, len: usize) {
        let Handle { file, blob, turn, .. } = &*self.0;
        let turn = turn.lock();
        let may_fill = self.shape().is_plain() && self.admit(offset, len) == Ok(false);
        let gaps = if may_fill { blob.fill_gaps(&(offset..offset + len as u64)) } else { return };
        if !gaps.is_empty() {
            let (mut state, mut cx) = (file.lock(), file.context());
            gaps.into_iter().for_each(|gap| state.decider.wrote(&mut cx, gap, false));
            let rest = file.perform(state, cx, None);
            drop(turn);
            rest.finish(file);
        }
    }

    /// Appends bytes of another file, without a copy. After [`WriteError::Full`], write them.
    pub fn share(&self, offset: u64, slice: &Slice) -> Result<(), WriteError> {
        self.change(offset, slice.len(), |blob| blob.share(offset, slice))
    }

    fn change(
        &self,
        offset: u64,
        len: usize,
        write: impl FnOnce(&Blob) -> Result<(), Full>,
    ) -> Result<(), WriteError> {
        if len == 0 {
            return Ok(());
        }
        let Handle { file, blob, turn, .. } = &*self.0;
        let turn = turn.lock();
        let is_rewrite = self.admit(offset, len)?;
        if len > MAX_CALL_BYTES || write(blob).is_err() {
            return Err(WriteError::Full);
        }
        let (mut state, mut cx) = (file.lock(), file.context());
        state.decider.wrote(&mut cx, offset..offset + len as u64, is_rewrite);
        let rest = file.perform(state, cx, None);
        drop(turn);
        rest.finish_by(|link| {
            if len <= SEND_INLINE_BYTES {
                link.send_now(file.clone())
            } else {
                link.enqueue(file.clone())
            }
        });
        Ok(())
    }

    /// Stalls while the node is full. If it is cancelled, a write of up to 2 MiB has left no trace.
    pub async fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), WriteError> {
        if bytes.len() > MAX_CALL_BYTES {
            self.admit(offset, bytes.len())?;
        }
        for (index, chunk) in bytes.chunks(MAX_CALL_BYTES).enumerate() {
            let offset = offset + (index * MAX_CALL_BYTES) as u64;
            self.keep_pace().await;
            self.when_room(offset, chunk.len(), || self.write_now(offset, chunk)).await?;
        }
        Ok(())
    }

    /// As [`write`](Self::write), of bytes that are read back only once there is room for them.
    pub async fn write_held(&self, offset: u64, held: &Held) -> Result<(), WriteError> {
        if let Some(bytes) = held.in_memory() {
            if held.may_stall() {
                return self.write(offset, bytes).await;
            }
            return match self.write_now(offset, bytes) {
                Err(WriteError::Full) => Err(WriteError::Crowded),
                result => result,
            };
        }
        loop {
            self.admit(offset, held.len())?;
            self.room(offset, held.len()).await?;
            match held.with(|bytes| self.write_now(offset, bytes)).await {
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

    /// Waits until there is room for a write, or the file has been abandoned or has a larger share.
    async fn room(&self, offset: u64, len: usize) -> Result<(), WriteError> {
        let share = || (self.rank(), self.0.blob.is_next());
        let before = share();
        let is_over = |file: &Decider| match self.0.is_impatient.load(Relaxed) {
            true => Some(Err(WriteError::NoRoom)),
            false => (!file.is_growing() || share() != before).then_some(Ok(())),
        };
        tokio::select! {
            room = self.0.blob.room(offset, len) => room.map_err(|_| WriteError::Damaged),
            outcome = self.0.file.wait(is_over) => outcome,
        }
    }

    /// Cuts the file, or extends it with a hole.
    pub async fn truncate(&self, len: u64) -> Result<(), WriteError> {
        self.resize(len, true).await
    }

    /// As [`truncate`](Self::truncate), unless the file is that long already.
    pub async fn extend(&self, len: u64) -> Result<(), WriteError> {
        self.resize(len, false).await
    }

    async fn resize(&self, len: u64, may_cut: bool) -> Result<(), WriteError> {
        let Handle { file, blob, turn, .. } = &*self.0;
        let attempt = || {
            let turn = turn.lock();
            if !may_cut && len <= blob.len() {
                return Ok(());
            }
            file.look(|file| file.admit(len..blob.len(), len))?;
            let is_cut = len < blob.len();
            blob.try_truncate(len).map_err(|_| WriteError::Full)?;
            let mut state = file.lock();
            state.decider.truncated(is_cut.then_some(len));
            drop(turn);
            file.tend(state, file.context());
            Ok(())
        };
        self.when_room(len.saturating_sub(1), 1, attempt).await
    }

    /// Reads as from a local disk: short at the end, and zeros in a hole.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, ReadError> {
        crate::holders::copy_out(&self.0.blob, offset, len).await.map_err(|_| ReadError::Damaged)
    }

    /// As [`read`](Self::read), if the bytes are in memory.
    pub fn try_read(&self, offset: u64, len: usize) -> Option<Slices> {
        (len <= MAX_CALL_BYTES).then(|| self.0.blob.try_read(offset, len).ok())?
    }

    /// What it has yet to send to a second that is taking bytes.
    pub fn backlog_bytes(&self) -> u64 {
        self.0.file.lock().decider.backlog_bytes(&self.0.file.context())
    }

    pub fn progress(&self) -> Progress {
        self.0.file.look(Decider::progress).unwrap_or_default()
    }

    /// Whether any offset below its length is unwritten.
    pub fn has_hole(&self) -> bool {
        let _turn = self.0.turn.lock();
        self.0.blob.prefix() < self.0.blob.len()
    }

    /// The unwritten parts of `range` that are below its length.
    pub fn holes(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let Handle { blob, turn, .. } = &*self.0;
        let _turn = turn.lock();
        let (mut next, end) = (range.start.max(blob.prefix()), range.end.min(blob.len()));
        if next >= end {
            return Vec::new();
        }
        let runs = blob.present(next..end).into_iter().chain(std::iter::once(end..end));
        let gaps = runs.map(|run| std::mem::replace(&mut next, run.end)..run.start);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    pub fn shape(&self) -> Shape {
        self.0.file.look(Decider::shape).unwrap_or_default()
    }

    /// Follows a rename. A file that has been streamed stays so, since readers may have its bytes.
    /// One whose holes have been filled cannot tell which of its bytes are final, or all written.
    pub fn reshape(&self, mut shape: Shape) -> Result<(), WriteError> {
        let Handle { file, blob, turn, .. } = &*self.0;
        let turn = turn.lock();
        if blob.is_filled() && shape.declared_bytes.is_some() {
            return Err(WriteError::Scattered);
        }
        shape.streamed &= !blob.is_filled();
        let (mut state, mut cx) = (file.lock(), file.context());
        let result = state.decider.reshape(&mut cx, shape);
        drop(turn);
        file.tend(state, cx);
        result
    }

    /// Whether its writer may close it and go on without a [`sync`](Self::sync).
    pub fn may_go_unawaited(&self) -> bool {
        self.0.file.update(|file, cx| file.may_go_unawaited(cx))
    }

    /// Returns once the bytes so far have all their copies.
    pub async fn sync(&self) -> Result<(), WriteError> {
        if self.0.blob.is_empty() {
            return Ok(());
        }
        let version = self.0.file.update(|file, cx| file.add_waiter(cx, None));
        match Waiter(&self.0.file, None).confirmation(version).await {
            Ok(_) | Err(WriteError::Deleted) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Has it go to this node's disk as soon as it is whole.
    pub fn hurry_to_disk(&self) {
        self.0.blob.hurry_to_disk();
    }

    /// Ends the writing. Returns once the other nodes have confirmed holding the whole file.
    pub async fn seal(&self) -> Result<(Sum, Seconds), WriteError> {
        let Handle { file, blob, turn, .. } = &*self.0;
        let (sum, version) = {
            let turn = turn.lock();
            let sum = blob.seal();
            let (mut state, mut cx) = (file.lock(), file.context());
            state.decider.seal(&mut cx, sum)?;
            let version = state.decider.add_waiter(&cx, Some(sum));
            drop(turn);
            file.tend(state, cx);
            (sum, version)
        };
        let seconds = Waiter(file, Some(sum)).confirmation(version).await?;
        file.check_parts(blob, sum, seconds).await?;
        Ok((sum, seconds))
    }

    /// The catalog has refused a commit that named `retired`, so the next seal must find another.
    pub fn replace_second(&self, retired: Incarnation) {
        self.0.file.update(|file, cx| file.replace_second(cx, retired));
    }

    /// Nothing more is confirmed until there are so many.
    pub fn raise_copies(&self, copies: Copies) {
        if copies > Copies::default() {
            self.0.file.update(|file, _| file.raise_copies(copies));
        }
    }

    /// The nodes that have, or are getting, the second copy and the third.
    pub fn seconds(&self) -> [Option<Incarnation>; 2] {
        self.0.file.look(Decider::seconds)
    }

    /// The file has failed. Its bytes stay for salvage until they are discarded.
    pub fn abandon(&self) {
        self.0.file.update(Decider::abandon);
    }
}

/// A caller of `sync` or `seal`, which may leave at any time.
struct Waiter<'a>(&'a File, Option<Sum>);

impl Waiter<'_> {
    async fn confirmation(self, version: u64) -> Result<Seconds, WriteError> {
        self.0.wait(|file| file.confirmation(version, self.1)).await
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.lock().decider.remove_waiter(self.1);
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.file.files.growing.lock().remove(&self.file.id);
        self.file.update(Decider::stop_writing);
    }
}
