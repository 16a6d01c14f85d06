//! A node's memory and spill. Who gets room, and what leaves memory, is decided by the real code.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use weir_core::{GenId, Sum};
use weir_data_logic::eviction::{Awaited, Order, Outlook, Piece, Readers};
use weir_data_logic::room::{Class, PIECE_BYTES, Ranks, Room};

use super::content::{Content, Part};

const PIECE: u64 = PIECE_BYTES as u64;
/// The memory that writers leave for reads.
const RESERVED_BYTES: u64 = 8 * PIECE;

/// What a machine has for files' bytes.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub memory_bytes: u64,
    pub spill_bytes: u64,
    /// Of its network, each way.
    pub bytes_per_s: u64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self { memory_bytes: 16 << 20, spill_bytes: 1 << 40, bytes_per_s: 1 << 30 }
    }
}

/// What the checker is to be told.
pub enum News {
    Created(GenId),
    Sealed(GenId, Sum),
    Discarded(GenId),
}

#[derive(Default)]
pub struct Store {
    pub hardware: Cell<Hardware>,
    /// Other files have taken all its room.
    pub is_full: Cell<bool>,
    pub now_ms: Cell<u32>,
    pub news: RefCell<Vec<News>>,
    pub kept_bytes: Cell<u64>,
    spilled_bytes: Cell<u64>,
    memory_bytes: Cell<u64>,
    /// The blobs that have bytes in memory.
    resident: RefCell<BTreeMap<u64, Weak<Blob>>>,
    serials: Cell<u64>,
}

pub struct Blob {
    pub class: Cell<Class>,
    id: GenId,
    serial: u64,
    store: Rc<Store>,
    state: RefCell<State>,
    /// Its bytes stay in memory while anybody has a clone.
    pin: Rc<()>,
}

#[derive(Default)]
struct State {
    content: Content,
    is_sealed: bool,
    /// Where each piece that is only on disk starts.
    spilled: BTreeSet<u64>,
    readers: Readers,
    /// How much of it the store counts as in memory, and as spilled.
    counted: (u64, u64),
}

#[derive(Default)]
pub struct Bytes {
    pub part: Part,
    _pin: Rc<()>,
}

fn pieces(range: Range<u64>) -> impl Iterator<Item = u64> {
    (range.start / PIECE * PIECE..range.end).step_by(PIECE_BYTES)
}

impl Store {
    pub fn room(&self) -> Room {
        let Hardware { memory_bytes, spill_bytes, .. } = self.hardware.get();
        let memory_bytes = memory_bytes - RESERVED_BYTES;
        let (kept_bytes, spilled_bytes) = match self.is_full.get() {
            true => (memory_bytes + spill_bytes, spill_bytes),
            false => (self.kept_bytes.get(), self.spilled_bytes.get()),
        };
        Room {
            memory_bytes,
            spill_bytes,
            kept_bytes,
            spilled_bytes,
            repair_bytes: 0,
            ranks: Ranks::default(),
            reserve: None,
        }
    }

    pub fn create(self: &Rc<Self>, id: GenId, class: Class) -> Arc<Blob> {
        self.serials.set(self.serials.get() + 1);
        let (state, pin) = Default::default();
        Arc::new(Blob {
            class: class.into(),
            id,
            serial: self.serials.get(),
            store: self.clone(),
            state,
            pin,
        })
    }

    /// A whole copy that was found on disk.
    pub fn restore(self: &Rc<Self>, id: GenId, content: Content) -> Arc<Blob> {
        let blob = self.create(id, Class::Second { rank: 0 });
        let spilled = content.present(0..content.len).into_iter().flat_map(pieces).collect();
        blob.change(|state| {
            *state = State { content, spilled, is_sealed: true, ..State::default() }
        });
        blob
    }

    /// Whether `class` may have `bytes` more. If so, memory has been freed for them.
    pub fn make_room(&self, class: Class, bytes: u64) -> bool {
        if self.room().bytes_for(class) < bytes {
            return false;
        }
        let hardware = self.hardware.get();
        let limit_bytes = hardware.memory_bytes - RESERVED_BYTES * u64::from(class != Class::Cache);
        while self.memory_bytes.get() + bytes > limit_bytes {
            let may_spill = self.spilled_bytes.get() + PIECE <= hardware.spill_bytes;
            let blobs = Vec::from_iter(self.resident.borrow().values().filter_map(Weak::upgrade));
            let can_go = |blob: &&Arc<Blob>| match blob.class.get() {
                Class::Cache => Rc::strong_count(&blob.pin) == 1,
                _ => may_spill,
            };
            let victims =
                blobs.iter().filter(can_go).filter_map(|blob| Some((blob.first_to_go()?, blob)));
            // As in the real store: spare caches, then what must be spilled, then wanted caches.
            let stage = |blob: &Blob, (outlook, ..): Order| match blob.class.get() {
                Class::Cache => 2 * u8::from(outlook >= Outlook::Unread),
                _ => 1,
            };
            match victims.min_by_key(|&((order, _), blob)| (stage(blob, order), order)) {
                Some(((_, start), blob)) => blob.evict(start),
                None => return false,
            }
        }
        true
    }
}

impl State {
    fn pieces_in_memory(&self) -> Vec<Range<u64>> {
        let runs = self.content.present(0..self.content.len).into_iter();
        let parts = runs.flat_map(|run| {
            pieces(run.clone()).map(move |start| start.max(run.start)..run.end.min(start + PIECE))
        });
        parts.filter(|part| !self.spilled.contains(&(part.start / PIECE * PIECE))).collect()
    }
}

impl Blob {
    fn count(&self, counted: (u64, u64)) {
        let (store, before) =
            (&self.store, std::mem::replace(&mut self.state.borrow_mut().counted, counted));
        store.memory_bytes.set(store.memory_bytes.get() + counted.0 - before.0);
        store.spilled_bytes.set(store.spilled_bytes.get() + counted.1 - before.1);
        if self.class.get() != Class::Cache {
            store
                .kept_bytes
                .set(store.kept_bytes.get() + counted.0 + counted.1 - before.0 - before.1);
        }
        if counted.0 == 0 {
            store.resident.borrow_mut().remove(&self.serial);
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let (mut state, total) = (self.state.borrow_mut(), |runs: Vec<Range<u64>>| -> u64 {
            runs.into_iter().map(|run| run.end - run.start).sum()
        });
        let counted = state.counted;
        change(&mut state);
        state.counted = counted;
        let (all, in_memory) =
            (total(state.content.present(0..u64::MAX)), total(state.pieces_in_memory()));
        drop(state);
        self.count((in_memory, all - in_memory));
    }

    fn first_to_go(&self) -> Option<(Order, u64)> {
        let (state, store) = (self.state.borrow(), &self.store);
        let window_bytes =
            store.hardware.get().memory_bytes / 4 / store.resident.borrow().len() as u64;
        let order = |range: Range<u64>| {
            let start = range.start / PIECE * PIECE;
            let piece = Piece { range, serial: self.serial, is_growing: false, life_ms: None };
            (state.readers.order(&piece, store.now_ms.get(), window_bytes), start)
        };
        state.pieces_in_memory().into_iter().map(order).min()
    }

    fn evict(&self, start: u64) {
        self.change(|state| match self.class.get() {
            Class::Cache => state.content.remove(start..start + PIECE),
            _ => _ = state.spilled.insert(start),
        });
    }

    /// Returns false if there is no room.
    pub fn write(self: &Arc<Self>, part: &Part) -> bool {
        let has_room = self.store.make_room(self.class.get(), part.count());
        if has_room {
            self.change(|state| {
                state.content.put(part);
                state.is_sealed = false;
                pieces(part.range.clone()).for_each(|start| _ = state.spilled.remove(&start));
            });
            self.store.resident.borrow_mut().insert(self.serial, Arc::downgrade(self));
        }
        has_room
    }

    /// Brings the piece with `offset` back into memory, as a wait for room does.
    pub fn unspill(self: &Arc<Self>, offset: u64) {
        if self.state.borrow().spilled.contains(&(offset / PIECE * PIECE)) {
            self.change(|state| _ = state.spilled.remove(&(offset / PIECE * PIECE)));
            self.store.resident.borrow_mut().insert(self.serial, Arc::downgrade(self));
        }
    }

    pub fn truncate(&self, len: u64) {
        self.change(|state| {
            state.is_sealed &= len == state.content.len;
            state.content.resize(len);
            state.spilled.retain(|&start| start < len);
        });
    }

    /// As far as the first absent byte, from disk if need be.
    pub fn load(&self, range: Range<u64>) -> Bytes {
        let State { content, is_sealed, readers, .. } = &mut *self.state.borrow_mut();
        let holes_are_zeros = *is_sealed || matches!(self.class.get(), Class::Home { .. });
        let end = if holes_are_zeros { content.len } else { content.run_end(range.start) };
        let range = range.start..range.end.min(end).max(range.start);
        readers.advance(&range, self.store.now_ms.get());
        Bytes { part: content.part(range), _pin: self.pin.clone() }
    }

    pub fn content(&self) -> Content {
        self.state.borrow().content.clone()
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        self.count((0, 0));
    }
}

impl weir_data_logic::Blob for Blob {
    type Bytes = Bytes;

    fn count(bytes: &Bytes) -> u64 {
        bytes.part.count()
    }

    fn size(&self) -> u64 {
        self.state.borrow().content.len
    }

    fn prefix(&self) -> u64 {
        self.state.borrow().content.run_end(0)
    }

    fn present(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.state.borrow().content.present(range)
    }

    fn bytes(&self, range: Range<u64>) -> Option<Bytes> {
        let is_spilled =
            pieces(range.clone()).any(|start| self.state.borrow().spilled.contains(&start));
        (!is_spilled).then(|| self.load(range))
    }

    fn resize(&self, len: u64) -> bool {
        let is_inside = !len.is_multiple_of(PIECE) && len < self.size();
        let can = !(is_inside && self.state.borrow().spilled.contains(&(len / PIECE * PIECE)));
        can.then(|| self.truncate(len)).is_some()
    }

    fn seal(&self) -> Sum {
        let mut state = self.state.borrow_mut();
        state.is_sealed = true;
        self.store.news.borrow_mut().push(News::Sealed(self.id, state.content.sum()));
        state.content.sum()
    }

    fn set_class(&self, class: Class) {
        self.class.set(class);
    }

    fn set_awaited(&self, awaited: Option<Awaited>) {
        self.state.borrow_mut().readers.awaited = awaited.map(Box::new);
    }
}
