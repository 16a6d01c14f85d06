//! Where the rest of the mount finds a file's ring.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;

use crate::processes::process::Process;
use crate::shared_memory::flow::Flow;

/// A ring that a program fills.
pub(crate) trait Log: Send + Sync {
    fn flow(&self) -> &Arc<Flow>;
    fn process(&self) -> &Arc<Process>;
    /// The end of the furthest write that has returned.
    fn reach(&self) -> u64;
    /// Moves the writes that have returned to the file. False if memory is full.
    fn catch_up(&self) -> bool;
}

#[derive(Clone)]
pub(crate) enum Kind {
    /// The server fills it, in order.
    Outlet,
    Log(Arc<dyn Log>),
    Window,
}

#[derive(Default)]
pub(crate) struct RingSlot {
    ring: Mutex<Option<(Arc<Flow>, Kind)>>,
    /// The kernel has been given a false size: see [`crate::growing::kernel_size`].
    pub has_misled: AtomicBool,
}

impl RingSlot {
    /// False if it has one already.
    pub fn attach(&self, flow: &Arc<Flow>, kind: Kind) -> bool {
        let mut ring = self.ring.lock();
        Arc::ptr_eq(&ring.get_or_insert_with(|| (flow.clone(), kind)).0, flow)
    }

    pub fn detach(&self) {
        let ring = self.ring.lock().take();
        let _ = ring.map(|(flow, _)| flow.finished.set(()));
    }

    fn flow(&self) -> Option<Arc<Flow>> {
        Some(self.ring.lock().as_ref()?.0.clone())
    }

    pub fn log(&self) -> Option<Arc<dyn Log>> {
        if let Kind::Log(log) = &self.ring.lock().as_ref()?.1 { Some(log.clone()) } else { None }
    }

    fn outlet(&self) -> Option<Arc<Flow>> {
        Some(self.ring.lock().as_ref().filter(|it| matches!(it.1, Kind::Outlet))?.0.clone())
    }

    pub fn is_attached(&self) -> bool {
        self.ring.lock().is_some()
    }

    /// The end of the furthest write through it, or 0.
    pub fn offset(&self) -> u64 {
        self.log().map_or(0, |log| log.reach())
    }

    /// How far the program has read through it, or 0.
    pub fn read_offset(&self) -> u64 {
        self.outlet().map_or(0, |flow| flow.position().offset)
    }

    /// Sends the program's next call to the mount.
    pub fn close(&self) {
        self.flow().map(|flow| flow.close());
    }

    /// Whether it has one that the server fills, and that is open.
    pub fn is_filling(&self) -> bool {
        self.outlet().is_some_and(|flow| !flow.position().is_final)
    }

    /// For a read through the mount, which moves the offset past a ring that the server fills.
    pub fn close_outlet(&self) {
        self.outlet().map(|flow| flow.close());
    }

    /// Has the writes that went through it take effect, and leaves it open. False if they must wait.
    pub fn catch_up(&self) -> bool {
        self.log().is_none_or(|log| log.catch_up() && !log.flow().position().is_final)
    }

    /// Closes it, and waits until the calls that went through it have taken effect.
    pub async fn drain(&self) {
        if let Some(flow) = self.flow() {
            flow.close();
            flow.finished.wait().await;
        }
    }
}
