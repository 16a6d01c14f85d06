//! Which tasks may go on if their node is lost. That must be known however suddenly its server ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use super::Kept;

const MOST_TICKETS: usize = 4096;

#[repr(C)]
pub(super) struct Slots([Slot; MOST_TICKETS]);

#[repr(C)]
struct Slot {
    /// The process id of its `weir run`, or 0 if the slot is free.
    pid: AtomicU64,
    /// The number of its attempt, or 0 while it may not go on.
    attempt: AtomicU64,
}

/// One task's right to go on. It ends when it is dropped.
pub(crate) struct Ticket {
    kept: Arc<Kept>,
    slot: usize,
    pub attempt: u64,
    hindrances: Mutex<u64>,
}

/// Voids a ticket until it is dropped.
pub(crate) struct Hindrance(Arc<Ticket>);

impl Kept {
    /// None if there are too many.
    pub(crate) fn issue(self: &Arc<Self>, pid: u32, attempt: u64) -> Option<Arc<Ticket>> {
        let take = |slot: &Slot| slot.pid.compare_exchange(0, pid.into(), SeqCst, SeqCst).is_ok();
        let slot = self.memory().tickets.0.iter().position(take)?;
        let ticket = Ticket { kept: self.clone(), slot, attempt, hindrances: 0.into() };
        ticket.count(|hindrances| hindrances);
        Some(ticket.into())
    }

    /// By their `weir run`, the valid ones that the last server has left. It comes before any is issued.
    pub(crate) fn take_tickets(self: &Arc<Self>) -> BTreeMap<u32, Arc<Ticket>> {
        let slots = self.memory().tickets.0.iter().enumerate();
        let mut left = Vec::from_iter(slots.filter_map(|(slot, it)| {
            let pid = Some(it.pid.load(SeqCst) as u32).filter(|&pid| pid != 0)?;
            let (kept, attempt) = (self.clone(), it.attempt.load(SeqCst));
            Some((pid, Arc::new(Ticket { kept, slot, attempt, hindrances: 0.into() })))
        }));
        left.retain(|(_, ticket)| ticket.attempt != 0);
        left.sort_by_key(|(_, ticket)| ticket.attempt);
        left.into_iter().collect()
    }
}

impl Ticket {
    fn slot(&self) -> &Slot {
        &self.kept.memory().tickets.0[self.slot]
    }

    fn count(&self, change: impl FnOnce(u64) -> u64) {
        let mut hindrances = self.hindrances.lock();
        *hindrances = change(*hindrances);
        self.slot().attempt.store(if *hindrances == 0 { self.attempt } else { 0 }, SeqCst);
    }

    pub fn is_valid(&self) -> bool {
        *self.hindrances.lock() == 0
    }

    /// Ends it for good.
    pub fn void(&self) {
        self.count(|hindrances| hindrances + 1);
    }

    /// Comes before the task is given what another server would not know of, such as a lock.
    pub fn hinder(self: &Arc<Self>) -> Hindrance {
        self.void();
        Hindrance(self.clone())
    }
}

impl Drop for Hindrance {
    fn drop(&mut self) {
        self.0.count(|hindrances| hindrances - 1);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.slot().attempt.store(0, SeqCst);
        self.slot().pid.store(0, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_server_finds_only_the_tickets_that_were_valid() {
        let kept = Kept::new(false).unwrap();
        let [plain, locking, unlocked, failed, ended] =
            [1, 2, 3, 4, 5].map(|pid| kept.issue(pid, 10 * u64::from(pid)).unwrap());
        let lock = locking.hinder();
        failed.void();
        drop((unlocked.hinder(), failed.hinder(), ended));
        std::mem::forget((plain, lock, unlocked, failed));
        let found = kept.successor().take_tickets();
        assert!(found.iter().map(|(&pid, it)| (pid, it.attempt)).eq([(1, 10), (3, 30)]));
    }
}
