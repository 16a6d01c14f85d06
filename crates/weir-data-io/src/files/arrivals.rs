//! The copies that repair is bringing to this node, until each has been to its disk.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_core::GenId;

#[derive(Default)]
pub struct Arrivals {
    waiting: Mutex<VecDeque<Arrival>>,
    added: Notify,
    /// How many of those that are coming or waiting stand in for a lost copy.
    standing_in: AtomicU64,
}

pub struct Arrival {
    pub id: GenId,
    /// It has been on a disk, and none of the nodes that it came from has it on one.
    pub is_owed: bool,
    stands_in: bool,
}

/// Counts a copy from before it can be listed.
pub struct Coming<'a>(&'a Arrivals, bool);

impl Arrivals {
    pub fn expect(&self, stands_in: bool) -> Coming<'_> {
        self.standing_in.fetch_add(stands_in.into(), SeqCst);
        Coming(self, stands_in)
    }

    pub fn standing_in(&self) -> u64 {
        self.standing_in.load(SeqCst)
    }

    /// The first that wait, for as long as they `fit`, and one at least. Each is to be `done` or `put_back`.
    pub async fn take(&self, mut fits: impl FnMut(GenId) -> bool) -> Vec<Arrival> {
        while self.waiting.lock().is_empty() {
            self.added.notified().await;
        }
        let mut waiting = self.waiting.lock();
        let count = waiting.iter().take_while(|it| fits(it.id)).count();
        waiting.drain(..count.max(1)).collect()
    }

    pub fn done(&self, arrival: Arrival) {
        self.standing_in.fetch_sub(arrival.stands_in.into(), SeqCst);
    }

    pub fn put_back(&self, arrival: Arrival) {
        self.waiting.lock().push_back(arrival);
        self.added.notify_one();
    }
}

impl Coming<'_> {
    pub fn came(mut self, id: GenId, is_owed: bool) {
        self.0.put_back(Arrival { id, is_owed, stands_in: std::mem::take(&mut self.1) });
    }
}

impl Drop for Coming<'_> {
    fn drop(&mut self) {
        self.0.standing_in.fetch_sub(self.1.into(), SeqCst);
    }
}
