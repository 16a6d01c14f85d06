//! A ring that a program appends to.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_node::{Held, WriteError};

use super::flow::{Flow, MAX_OFFSET, Space};
use crate::state::Fs;
use crate::state::handles::{Handle, WriteHandle};
use crate::state::tasks::callers::Process;
use crate::state::write::{Draft, Hold};

/// A writer that leaves this much between two looks is fast. A slower one wakes it on every call.
const FAST_BYTES: u64 = 16 << 10;
/// How long a fast writer's last bytes may wait for a batch to fill.
const LINGER: Duration = Duration::from_micros(500);

pub(super) struct Inlet {
    pub flow: Arc<Flow>,
    handle: Arc<Handle>,
    /// The file is not judged while some of its bytes may be in the ring.
    hold: Hold,
    /// What is before this is in the draft.
    drained: u64,
    end: u64,
}

impl Inlet {
    /// Whether the mount would accept any append from `offset` on.
    pub fn admits(fs: &Fs, handle: &Handle, offset: u64) -> bool {
        // Another handle could map or send the file, and the kernel would go by an old size.
        let is_alone = Arc::strong_count(&handle.file) == 1;
        let is_at_end = |draft: &Draft| offset == draft.len() && !draft.ring_slot.is_attached();
        is_alone
            && fs.node.is_serving()
            && handle.write_handle.get().is_some_and(|write_handle| is_at_end(&write_handle.draft))
    }

    pub fn open(
        fs: &Arc<Fs>,
        (process, tid): (&Arc<Process>, u32),
        handle: &Arc<Handle>,
        offset: u64,
        space: Space,
    ) -> Option<Self> {
        let write_handle @ WriteHandle { draft, .. } = handle.write_handle.get()?;
        write_handle.sign(process, tid);
        let hold = draft.hold()?;
        // The write that meets a `bytes` rule is left to the mount.
        let end = draft.declared_bytes().min(MAX_OFFSET).saturating_sub(1);
        let flow = Flow::open(space, offset..end, false, |_| ());
        if offset >= end || !draft.ring_slot.attach(&flow) {
            flow.close();
            return None;
        }
        let inlet = Self { flow, handle: handle.clone(), hold, drained: offset, end };
        match draft.overstate_size(fs, handle.file.node_id) {
            Some(()) => inlet.make_room(),
            None => _ = inlet.flow.close(),
        }
        Some(inlet)
    }

    fn make_room(&self) {
        self.flow.extend(|ring| self.end.min(self.drained + ring.capacity()));
    }

    /// Moves bytes to the draft until the ring is closed and empty, or memory is full. In that
    /// case, the rest is returned for [`Inlet::write_rest`].
    pub fn run(&mut self, fs: &Fs) -> Vec<u8> {
        let (draft, ring) = (self.hold.draft(), self.flow.ring());
        let batch_bytes = self.flow.batch_bytes();
        let mut woke_at = self.drained;
        loop {
            self.flow.renew(fs);
            let position = self.flow.position();
            if draft.is_decided() || position.is_final && position.offset == self.drained {
                return Vec::new();
            }
            // Batches end on the store's grid, so that each becomes one extent and one frame.
            let batch_end = (self.drained + 1).next_multiple_of(batch_bytes);
            let bytes =
                ring.peek(self.drained, (position.offset.min(batch_end) - self.drained) as usize);
            match draft.writer.try_write(self.drained, bytes) {
                Ok(()) if bytes.is_empty() => {}
                Ok(()) => {
                    self.handle.wrote(draft, bytes.len());
                    self.drained += bytes.len() as u64;
                    self.make_room();
                }
                Err(WriteError::Full) => return self.take_rest(),
                Err(error) => drop(draft.refuse(error.into())),
            }
            if self.drained == position.offset || position.offset < batch_end + batch_bytes {
                let is_fast = position.offset - woke_at >= FAST_BYTES;
                woke_at = position.offset;
                match is_fast {
                    true => {
                        let next = (self.drained + 1).next_multiple_of(batch_bytes);
                        self.flow.sleep(next, Some(LINGER), || false);
                    }
                    false => self.flow.sleep(self.drained + 1, None, || false),
                }
            }
        }
    }

    fn take_rest(&self) -> Vec<u8> {
        let (ring, len) = (self.flow.ring(), (self.flow.close().offset - self.drained) as usize);
        let first = ring.peek(self.drained, len);
        let second = ring.peek(self.drained + first.len() as u64, len - first.len());
        first.iter().chain(second).map(|byte| byte.load(Relaxed)).collect()
    }

    pub async fn write_rest(&self, rest: &Held) {
        let draft = self.hold.draft();
        match draft.writer.write_held(self.drained, rest).await {
            Ok(()) => self.handle.wrote(draft, rest.len()),
            Err(error) => drop(draft.refuse(error.into())),
        }
    }

    /// Lets the file go on without the ring.
    pub fn finish(self) {
        let draft = self.hold.draft().clone();
        if self.flow.close().is_garbled {
            draft.fail("its writer has overwritten the memory that it shares with weir");
        }
        drop(self.hold);
        draft.ring_slot.detach();
    }
}
