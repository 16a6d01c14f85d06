//! A ring that a program reads from. It is filled by whichever thread has the bytes in hand.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use weir_core::Fate;
use weir_fs::open::Pace;
use weir_node::{Parked, ReadError};

use crate::calls::read::bookkeeping::ReadRequest;
use crate::fs::Fs;
use crate::handles::handle::{Content, Handle, Reader};
use crate::shared_memory::flow::{Flow, Space};
use crate::shared_memory::slot::Kind;

/// How much is read ahead at first. It grows by as much as the program takes.
const FIRST_AHEAD_BYTES: u64 = 256 << 10;
/// How many reads a thread that has other work makes before it leaves them to the ring's own.
const READS_IN_PASSING: usize = 2;

pub(crate) struct Outlet {
    pub flow: Arc<Flow>,
    reader: Arc<Reader>,
    start: u64,
    first_ahead_bytes: u64,
    supply: Mutex<Supply>,
}

#[derive(Default)]
struct Supply {
    /// What is before this has been put in the ring.
    filled: u64,
    /// A read has been made and not answered, or there are no more bytes.
    is_asking: bool,
    /// Some thread is in [`Outlet::fill`].
    is_filling: bool,
    parked: Option<Parked>,
}

impl Outlet {
    /// `None` unless the mount would answer reads with no more than their bytes.
    pub fn admit(fs: &Fs, handle: &Handle, task: u64) -> Option<Arc<Reader>> {
        let Content::Reader(reader) = handle.file.content() else { return None };
        let may_read = reader.pace != Pace::AfterCommit && fs.node.is_serving();
        let is_free = !reader.ring_slot.is_attached() && reader.guards.told_bytes.is_none();
        let borrower = reader.coverage.get().and_then(|coverage| coverage.borrower());
        let may_read = may_read && borrower.is_none_or(|borrower| borrower == task);
        (may_read && reader.suits_a_ring && is_free).then_some(reader)
    }

    pub fn open(
        handle: &Arc<Handle>,
        reader: Arc<Reader>,
        read: ReadRequest,
        space: Space,
    ) -> Option<Arc<Self>> {
        let (start, on, by) = (read.offset, handle.clone(), reader.clone());
        let is_short = reader.pace == Pace::Short && reader.try_size().is_none();
        let count = move |end| on.note_read(&by, read, Ok((end - start) as usize));
        let flow = Flow::open(space, start..u64::MAX, is_short, count);
        if reader.try_size().is_some() {
            flow.tell_committed();
        }
        handle.attach_ring(&reader.ring_slot, &flow, Kind::Outlet)?;
        let supply = Supply { filled: start, ..Supply::default() }.into();
        let first_ahead_bytes = FIRST_AHEAD_BYTES.max(2 * read.len as u64);
        Some(Arc::new(Self { flow, reader, start, first_ahead_bytes, supply }))
    }

    /// Keeps the ring full until it is closed.
    pub fn run(self: &Arc<Self>, fs: &Fs) {
        let outlet = self.clone();
        let watch = fs.runtime.spawn(async move {
            match outlet.reader.reading.fate().await {
                Fate::Committed { .. } => outlet.flow.tell_committed(),
                _ => _ = outlet.flow.close(),
            }
        });
        while !self.flow.position().is_final {
            self.fill(READS_IN_PASSING);
            let is_mine = |supply: &Supply| !supply.is_asking && !supply.is_filling;
            let wake_at = Some(self.supply.lock()).filter(|supply| is_mine(supply));
            let wake_at = wake_at.map(|supply| self.room_at(supply.filled));
            let has_work = || wake_at.is_none() && is_mine(&self.supply.lock());
            self.flow.sleep(wake_at.unwrap_or(u64::MAX), None, has_work);
            self.flow.renew(&fs.node);
        }
        watch.abort();
        let parked = self.supply.lock().parked.take();
        parked.map(|parked| parked.cancel());
        self.reader.ring_slot.detach();
    }

    /// The position that the program must reach before the batch after `filled` is read.
    fn room_at(&self, filled: u64) -> u64 {
        let by_capacity =
            (filled + self.flow.batch_bytes()).saturating_sub(self.flow.ring().capacity());
        let by_use = self.start + (filled - self.start).saturating_sub(self.first_ahead_bytes) / 2;
        by_capacity.max(by_use)
    }

    /// Makes up to `reads` reads. False if it is now for the ring's own thread to go on.
    fn fill(self: &Arc<Self>, mut reads: usize) -> bool {
        let mut supply = self.supply.lock();
        if std::mem::replace(&mut supply.is_filling, true) {
            return true;
        }
        while !supply.is_asking && reads > 0 {
            let (offset, position) = (supply.filled, self.flow.position());
            if position.is_final || position.offset < self.room_at(offset) {
                break;
            }
            (supply.is_asking, reads) = (true, reads - 1);
            drop(supply);
            let (outlet, len) = (self.clone(), self.flow.batch_bytes() as usize);
            let done = move |bytes: Result<&[IoSlice<'_>], _>| outlet.arrived(offset, bytes);
            let parked = self.reader.reading.read(offset, len, true, done);
            supply = self.supply.lock();
            supply.parked = parked;
        }
        supply.is_filling = false;
        let (is_asking, is_late) = (supply.is_asking, self.flow.position().is_final);
        let parked = supply.parked.take_if(|_| is_late);
        drop(supply);
        parked.map(|parked| parked.cancel());
        is_asking
    }

    fn arrived(self: &Arc<Self>, offset: u64, bytes: Result<&[IoSlice<'_>], ReadError>) {
        // The mount will meet the same error, and report it.
        let Ok(parts) = bytes else {
            self.flow.close();
            return;
        };
        let mut filled = offset;
        self.flow.extend(|ring| {
            for part in parts {
                ring.put(filled, part);
                filled += part.len() as u64;
            }
            if filled == offset {
                ring.header.end.store(offset, SeqCst);
                ring.header.program_bell.ring();
            }
            filled
        });
        if filled > offset {
            let mut supply = self.supply.lock();
            (supply.filled, supply.is_asking) = (filled, false);
            drop(supply);
            if !self.fill(READS_IN_PASSING) {
                self.flow.ring().header.server_bell.ring();
            }
        }
    }
}
