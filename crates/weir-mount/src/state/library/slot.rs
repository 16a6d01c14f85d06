//! Where the rest of the mount finds a file's ring.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use weir_preload::steady_ns;

use super::flow::Flow;
use super::inlet::Inlet;
use crate::state::handles::{Content, Handle};
use crate::state::locks::Lock;
use crate::state::tasks::callers::Process;

/// Taking a lock also shows a program what other nodes have done, such as asking for that lock.
/// So one that it holds already is taken through the mount again after this long.
const LOCK_VOUCHED_FOR: Duration = Duration::from_millis(10);

type Attached = (Arc<Flow>, Option<Arc<Inlet>>);

#[derive(Default)]
pub(crate) struct RingSlot {
    ring: Mutex<Option<Attached>>,
    /// The kernel has been given a false size: see [`super::kernel_size`].
    pub(super) has_misled: AtomicBool,
}

/// While it lives, a program believes that it holds a lock without asking the mount.
pub(crate) struct Voucher(Arc<Flow>);

impl Drop for Voucher {
    fn drop(&mut self) {
        self.0.tell(|header| header.log.lock.clear());
    }
}

impl RingSlot {
    /// False if it has one already.
    pub(super) fn attach(&self, flow: &Arc<Flow>, inlet: Option<&Arc<Inlet>>) -> bool {
        let mut ring = self.ring.lock();
        Arc::ptr_eq(&ring.get_or_insert_with(|| (flow.clone(), inlet.cloned())).0, flow)
    }

    pub(super) fn detach(&self) {
        let ring = self.ring.lock().take();
        let _ = ring.map(|(flow, _)| flow.finished.set(()));
    }

    fn flow(&self) -> Option<Arc<Flow>> {
        Some(self.ring.lock().as_ref()?.0.clone())
    }

    fn inlet(&self) -> Option<Arc<Inlet>> {
        self.ring.lock().as_ref()?.1.clone()
    }

    pub fn is_attached(&self) -> bool {
        self.ring.lock().is_some()
    }

    /// The end of the furthest write through it, or 0.
    pub fn offset(&self) -> u64 {
        self.inlet().map_or(0, |inlet| inlet.reach())
    }

    /// Sends the program's next call to the mount.
    pub fn close(&self) {
        self.flow().map(|flow| flow.close());
    }

    /// For a read through the mount, which moves the offset past a ring that the server fills.
    pub fn close_unless_log(&self) {
        if self.inlet().is_none() {
            self.close();
        }
    }

    /// Has the writes that went through it take effect, and leaves it open. False if they must wait.
    pub fn catch_up(&self) -> bool {
        self.inlet().is_none_or(|inlet| inlet.catch_up() && !inlet.flow.position().is_final)
    }

    /// Closes it, and waits until the calls that went through it have taken effect.
    pub async fn drain(&self) {
        if let Some(flow) = self.flow() {
            flow.close();
            flow.finished.wait().await;
        }
    }
}

impl Content {
    pub fn ring_slot(&self) -> Option<&RingSlot> {
        match self {
            Self::Reader(reader) => Some(&reader.ring_slot),
            Self::Draft(draft) => Some(&draft.ring_slot),
            Self::Unreadable(_) => None,
        }
    }
}

impl Handle {
    pub fn close_ring(&self) {
        self.file.content().ring_slot().inspect(|slot| slot.close());
    }

    /// Tells a process that has a log on this file that it holds a record lock.
    pub fn vouch(&self, process: &Arc<Process>, lock: &Lock) -> Option<Voucher> {
        let inlet = self.file.content().ring_slot()?.inlet()?;
        (Arc::ptr_eq(&inlet.process, process) && !lock.is_flock).then_some(())?;
        let terms = [lock.first, lock.last, lock.exclusive?.into()];
        let until_ns = steady_ns() + LOCK_VOUCHED_FOR.as_nanos() as u64;
        inlet.flow.tell(|header| header.log.lock.set(terms, until_ns));
        Some(Voucher(inlet.flow.clone()))
    }
}
