//! A ring that is a [window](weir_preload::window) on a sealed copy. It can be taken back, so no rule has to allow it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_preload::Address;
use weir_preload::ring::{LEAST_SEALED_BYTES, Order};

use crate::calls::call::Call;
use crate::fs::Fs;
use crate::handles::handle::{Handle, Reader};
use crate::library::sealed;
use crate::shared_memory::flow::{Flow, MAX_OFFSET, Space};
use crate::shared_memory::slot::Kind;

/// Room for the ranges of 16,384 calls.
const RANGES_BYTES: u64 = 256 << 10;

pub(crate) struct Window {
    pub flow: Arc<Flow>,
    reader: Arc<Reader>,
}

impl Window {
    /// The copy to read from, if there is one already, or if reads in no order have by now cost as much as one does.
    pub async fn find_copy(
        call: &Call,
        handle: &Handle,
        reader: &Reader,
        kind: u64,
    ) -> Option<Address> {
        let bytes = reader.try_size()?.ok().filter(|&bytes| bytes >= LEAST_SEALED_BYTES)?;
        let is_earned = kind == Order::SEEKS
            && reader.requests.load(Relaxed) >= Reader::requests_worth_a_copy(bytes)
            && reader.reading.cached_bytes() == bytes;
        (!handle.may_write && (is_earned || call.fs.sealed.has(reader.reading.id())))
            .then_some(())?;
        sealed::await_copy(call, handle, reader).await
    }

    pub fn open(
        handle: &Arc<Handle>,
        reader: Arc<Reader>,
        copy: Address,
        space: Space,
    ) -> Option<Self> {
        let (memory, on, by) = (space.memory.clone(), handle.clone(), reader.clone());
        let count = move |bytes| {
            on.opener.task.totals.bytes_read.fetch_add(bytes, Relaxed);
            by.reach(0);
            if let Some(coverage) = by.coverage.get() {
                let ranges = memory.ring().narrowed(RANGES_BYTES).noted_ranges();
                ranges.for_each(|read| coverage.read(read.start, read.end.min(copy.bytes)));
            }
        };
        let space = Space { capacity: RANGES_BYTES, ..space };
        space.ring().open_window(copy, reader.coverage.get().is_some());
        let flow = Flow::open(space, 0..MAX_OFFSET, false, count);
        flow.extend(|_| MAX_OFFSET);
        handle.attach_ring(&reader.ring_slot, &flow, Kind::Window)?;
        Some(Self { flow, reader })
    }

    /// Keeps it valid until it is closed.
    pub fn run(&self, fs: &Fs) {
        while !self.flow.position().is_final {
            self.flow.renew(&fs.node);
            self.flow.sleep(u64::MAX, None, || false);
        }
        self.reader.ring_slot.detach();
    }
}
