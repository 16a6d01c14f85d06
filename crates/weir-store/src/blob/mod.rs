//! One copy of one generation.

pub mod extents;
mod gaps;
mod lifetimes;
mod read;
mod remains;
mod shared;
mod unindexed;
mod unread;
mod write;

use std::fmt;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use weir_core::{GenId, Sum};
use weir_data_logic::eviction::{Awaited, Readers};

pub use self::read::Slices;
pub(crate) use self::shared::Shared;
pub use self::write::Buffer;
use crate::blob::extents::{Extents, PIECE};
use crate::disk::index::Vouched;
use crate::memory::budget::Claim;
use crate::memory::free_list::GRAIN_BYTES;
use crate::memory::free_list::Pool;
use crate::{Class, MAX_CALL_BYTES, PAGE_BYTES};

/// A sparse file whose bytes are in memory or spilled.
pub struct Blob {
    id: GenId,
    /// Counts up as blobs are made.
    pub(crate) serial: u64,
    pub(crate) born_ms: u32,
    this: Weak<Self>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) state: Mutex<State>,
}

pub(crate) struct State {
    pub class: Class,
    /// See [`Blob::admit_as_next`].
    is_next: bool,
    pub extents: Extents,
    pub len: u64,
    pub prefix: u64,
    /// Set while it is sealed.
    pub crc: Option<u32>,
    /// Set while it is sealed though it is not whole.
    pub vouched: Option<Box<Vouched>>,
    /// Memory set aside for the offsets that will probably be written next.
    spares: Vec<Buffer>,
    pub readers: Readers,
    /// What it has taken from the reserve for repair.
    repair_bytes: u64,
    /// Its part of the budget's padding.
    padding_bytes: u16,
    /// Some of its holes have been [filled](Blob::fill_gaps).
    is_filled: bool,
    /// Whether it is in the store's set of blobs with bytes in memory.
    pub is_resident: bool,
    /// Whether the index on disk names it.
    pub is_saved: bool,
    /// When it is due on disk, while it is whole and the index lacks it.
    due_on_disk: Option<Instant>,
    is_hurried: bool,
    was_on_other_disk: bool,
    pub is_discarded: bool,
    pub has_spilled: bool,
    /// The pool under which it is among the store's unread blobs, if it is.
    pub unread_in: Option<Pool>,
    pub is_damaged: bool,
}

impl Blob {
    pub(crate) fn new(shared: &Arc<Shared>, id: GenId, class: Class) -> Arc<Self> {
        let state = State {
            class,
            is_next: false,
            extents: Extents::default(),
            len: 0,
            prefix: 0,
            crc: None,
            vouched: None,
            spares: Vec::new(),
            readers: Readers::default(),
            repair_bytes: 0,
            padding_bytes: 0,
            is_filled: false,
            is_resident: false,
            is_saved: false,
            due_on_disk: None,
            is_hurried: false,
            was_on_other_disk: false,
            is_discarded: false,
            has_spilled: false,
            unread_in: None,
            is_damaged: false,
        };
        shared.unsealed.fetch_add(1, Relaxed);
        Arc::new_cyclic(|this| Self {
            id,
            serial: shared.next_serial(),
            born_ms: shared.now_ms(),
            this: this.clone(),
            shared: shared.clone(),
            state: Mutex::new(state),
        })
    }

    pub fn id(&self) -> GenId {
        self.id
    }

    pub fn class(&self) -> Class {
        self.state.lock().class
    }

    /// Gives its writer the room of the [next](crate::Reserve::next_bytes) scans.
    pub fn admit_as_next(&self) {
        self.state.lock().is_next = true;
    }

    pub fn is_next(&self) -> bool {
        self.state.lock().is_next
    }

    /// Its size, holes included.
    pub fn len(&self) -> u64 {
        self.state.lock().len
    }

    /// Its size, less its holes.
    pub fn stored_bytes(&self) -> u64 {
        self.state.lock().extents.pieces().iter().flatten().map(|it| u64::from(it.len)).sum()
    }

    /// Where its first written byte from `offset` on is, or else its end.
    pub fn hole_end(&self, offset: u64) -> u64 {
        let state = self.state.lock();
        state.extents.within(offset..u64::MAX).next().map_or(state.len, |it| it.start).max(offset)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Where its first hole or absent byte is.
    pub fn prefix(&self) -> u64 {
        self.state.lock().prefix
    }

    /// Its length and checksum, if it is sealed.
    pub fn sum(&self) -> Option<Sum> {
        self.state.lock().sum()
    }

    /// The parts of `range` that are written, in memory or on disk.
    pub fn present(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for extent in self.state.lock().extents.within(range.clone()) {
            let part = extent.start.max(range.start)..extent.end().min(range.end);
            match runs.last_mut() {
                Some(run) if run.end == part.start => run.end = part.end,
                _ if part.is_empty() => {}
                _ => runs.push(part),
            }
        }
        runs
    }

    /// Declares it whole, and gives its length and the CRC32C of its contents, with holes as zeros.
    /// A later change undoes this.
    pub fn seal(&self) -> Sum {
        let mut state = self.state.lock();
        if state.vouched.is_some() {
            self.unseal(&mut state);
        }
        self.seal_locked(&mut state)
    }

    fn seal_locked(&self, state: &mut State) -> Sum {
        std::mem::take(&mut state.spares).into_iter().for_each(Buffer::give_back);
        let crc = state.crc.unwrap_or_else(|| {
            self.shared.unsealed.fetch_sub(1, Relaxed);
            state.extents.crc(state.len)
        });
        state.crc = Some(crc);
        if !(state.is_saved || state.is_discarded || state.class == Class::Cache) {
            let (this, is_hurried) = (self.this.clone(), state.is_hurried);
            let add = || self.shared.unindexed.add(self.serial, this, is_hurried);
            state.due_on_disk.get_or_insert_with(add);
        }
        Sum { bytes: state.len, crc }
    }

    /// Has it go to disk as soon as it is sealed, and not a minute later.
    pub fn hurry_to_disk(&self) {
        self.state.lock().is_hurried = true;
    }

    /// Whether a restart would find it.
    pub fn is_saved(&self) -> bool {
        self.state.lock().is_saved
    }

    /// Remembers that another copy is, or was, on a disk.
    pub fn note_other_disk(&self) {
        self.state.lock().was_on_other_disk = true;
    }

    pub fn has_been_on_a_disk(&self) -> bool {
        let state = self.state.lock();
        state.is_saved || state.was_on_other_disk
    }

    pub(crate) fn set_saved(&self, state: &mut State) {
        state.is_saved = true;
        self.cancel_writeback(state);
    }

    /// It is tried again shortly.
    pub(crate) fn save_failed(&self) {
        let mut state = self.state.lock();
        if std::mem::take(&mut state.is_saved) {
            let due = self.shared.unindexed.add(self.serial, self.this.clone(), true);
            state.due_on_disk = Some(due);
        }
    }

    fn cancel_writeback(&self, state: &mut State) {
        if let Some(due) = state.due_on_disk.take() {
            self.shared.unindexed.remove(self.serial, due);
        }
    }

    /// Lets a copy that was found on disk be written as a home's is.
    pub fn make_home(&self, rank: u8) {
        self.state.lock().class = Class::Home { rank };
    }

    fn unseal(&self, state: &mut State) {
        state.vouched = None;
        if state.crc.take().is_some() {
            self.shared.unsealed.fetch_add(1, Relaxed);
            self.unsave(state);
        }
    }

    /// Keeps it out of the index from now on.
    pub(crate) fn discarded(&self) {
        let mut state = self.state.lock();
        state.is_discarded = true;
        self.unsave(&mut state);
    }

    fn unsave(&self, state: &mut State) {
        self.cancel_writeback(state);
        if std::mem::take(&mut state.is_saved) {
            self.shared.disk.forget(self.id);
        }
    }

    /// Counts what its last page will waste on disk, while that is only in memory. Tiny files share
    /// pages, which are half full at worst.
    pub(crate) fn set_padding(&self, state: &mut State, is_on_disk: bool) {
        // Its last grain counts whole already.
        let held_bytes = state.len.next_multiple_of(GRAIN_BYTES as u64);
        let waste = (state.len.next_multiple_of(PAGE_BYTES as u64) - held_bytes).min(state.len);
        let new = if is_on_disk || state.class == Class::Cache { 0 } else { waste };
        let old = std::mem::replace(&mut state.padding_bytes, new as u16);
        if new != u64::from(old) {
            self.shared.budget.padding_bytes.fetch_add(new.wrapping_sub(old.into()), Relaxed);
        }
    }

    fn list_as_resident(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_resident, true) {
            self.shared.resident.lock().insert(self.serial, self.this.clone());
        }
    }
}

impl weir_data_logic::Blob for Blob {
    type Bytes = Slices;

    fn count(slices: &Slices) -> u64 {
        slices.iter().map(|slice| slice.len() as u64).sum()
    }

    fn size(&self) -> u64 {
        self.len()
    }

    fn prefix(&self) -> u64 {
        self.prefix()
    }

    fn present(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.present(range)
    }

    fn bytes(&self, range: Range<u64>) -> Option<Slices> {
        let mut slices = Slices::new();
        for offset in range.clone().step_by(MAX_CALL_BYTES) {
            if range.start + Self::count(&slices) < offset {
                break;
            }
            slices.extend(self.try_read(offset, (range.end - offset) as usize).ok()?);
        }
        Some(slices)
    }

    fn resize(&self, len: u64) -> bool {
        self.try_truncate(len).is_ok()
    }

    fn seal(&self) -> Sum {
        self.seal()
    }

    fn set_class(&self, class: Class) {
        self.state.lock().class = class;
    }

    fn set_awaited(&self, awaited: Option<Awaited>) {
        self.state.lock().readers.awaited = awaited.map(Box::new);
    }
}

impl State {
    fn claim(&self) -> Claim {
        match self.class {
            Class::Home { rank } if self.is_next => Claim::WriteNext(rank),
            class => Claim::Write(class),
        }
    }

    pub fn sum(&self) -> Option<Sum> {
        self.crc.map(|crc| Sum { bytes: self.len, crc })
    }

    /// Whether a writer has memory set aside to go on in the piece that starts at `start`.
    pub fn is_growing_in(&self, start: u64) -> bool {
        self.spares.iter().any(|spare| spare.offset() / PIECE == start / PIECE)
    }

    /// Frees the unwritten ends of the blocks in the piece that starts at `start`.
    pub fn trim(&mut self, start: u64) {
        let is_end = |spare: &mut Buffer| spare.offset() / PIECE == start / PIECE && spare.is_end();
        self.spares.extract_if(.., is_end).for_each(Buffer::give_back);
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        if state.is_resident {
            self.shared.resident.lock().remove(&self.serial);
        }
        if let Some(pool) = state.unread_in {
            self.shared.unread.remove(pool, self.serial);
        }
        if let Some(due) = state.due_on_disk {
            self.shared.unindexed.remove(self.serial, due);
        }
        if state.crc.is_none() {
            self.shared.unsealed.fetch_sub(1, Relaxed);
        }
        self.shared.budget.padding_bytes.fetch_sub(state.padding_bytes.into(), Relaxed);
        self.shared.budget.repair_bytes.fetch_sub(state.repair_bytes, Relaxed);
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Blob({})", self.id)
    }
}
