//! How a task stands to the ranks that `weir run --join` adds to it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_core::{Started, TaskId};

pub(crate) struct Kin {
    /// Set in a branch.
    pub head: Option<TaskId>,
    pub started: Started,
    /// Whether it is a branch, or has let one in.
    is_several: AtomicBool,
    door: Mutex<Door>,
    /// A rank has failed.
    pub mishap: Notify,
    /// Until then a rank waits for weir, so a head's time does not count.
    pub excused_until: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Door {
    is_shut: bool,
    /// The branches that a head has let in, or the ranks that run in a branch.
    inside: u64,
}

impl Kin {
    pub fn new(head: Option<TaskId>, started: Started) -> Self {
        let (door, mishap, excused_until) = Default::default();
        Self { head, started, is_several: head.is_some().into(), door, mishap, excused_until }
    }

    pub fn is_several(&self) -> bool {
        self.is_several.load(SeqCst)
    }

    /// False if it is too late.
    pub fn let_in(&self) -> bool {
        let mut door = self.door.lock();
        if !door.is_shut {
            door.inside += 1;
            self.is_several.store(true, SeqCst);
        }
        !door.is_shut
    }

    pub fn let_out(&self) {
        self.door.lock().inside -= 1;
    }

    /// Says whether any is inside.
    pub fn shut(&self) -> bool {
        let mut door = self.door.lock();
        door.is_shut = true;
        door.inside > 0
    }

    pub fn counts_time(&self) -> bool {
        self.head.is_none() && self.excused_until.lock().is_none_or(|until| until < Instant::now())
    }
}
