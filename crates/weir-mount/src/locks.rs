//! `flock` and `fcntl` locks among the processes of one node.
//!
//! The kernel would keep them for each node id, and one file has several.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    /// `flock` and `fcntl` locks ignore each other.
    pub is_flock: bool,
    pub owner: u64,
    pub handle: u64,
    pub pid: u32,
    pub first: u64,
    pub last: u64,
    /// `None` unlocks.
    pub exclusive: Option<bool>,
}

impl Lock {
    fn overlaps(&self, other: &Self) -> bool {
        self.is_flock == other.is_flock && self.first <= other.last && other.first <= self.last
    }

    fn blocks(&self, wanted: &Self) -> bool {
        let clash = wanted.exclusive.is_some_and(|wanted| wanted || self.exclusive == Some(true));
        clash && self.owner != wanted.owner && self.overlaps(wanted)
    }
}

#[derive(Default)]
pub(crate) struct Locks {
    held: Mutex<Vec<Lock>>,
    changed: Notify,
    /// A descriptor has been closed while locks were held. If it was its handle's last, their
    /// RELEASE is on its way.
    may_be_leaving: AtomicBool,
}

impl Locks {
    pub fn conflict(&self, wanted: &Lock) -> Option<Lock> {
        self.held.lock().iter().find(|held| held.blocks(wanted)).copied()
    }

    pub fn try_set(&self, wanted: Lock) -> bool {
        let mut held = self.held.lock();
        if held.iter().any(|held| held.blocks(&wanted)) {
            return false;
        }
        let replaced = |held: &mut Lock| held.owner == wanted.owner && held.overlaps(&wanted);
        for old in held.extract_if(.., replaced).collect::<Vec<_>>() {
            if old.first < wanted.first {
                held.push(Lock { last: wanted.first - 1, ..old });
            }
            if old.last > wanted.last {
                held.push(Lock { first: wanted.last + 1, ..old });
            }
        }
        held.extend(wanted.exclusive.map(|_| wanted));
        self.changed.notify_waiters();
        true
    }

    /// As [`Locks::try_set`], once any `close` that came before has taken effect.
    pub async fn set_if_free(&self, wanted: Lock) -> bool {
        let may_be_leaving = self.may_be_leaving.load(Relaxed);
        if self.try_set(wanted) {
            return true;
        }
        if may_be_leaving {
            crate::os::takers::caught_up().await;
        }
        self.try_set(wanted)
    }

    /// A process has closed a descriptor, which ends its `fcntl` locks.
    pub fn closed(&self, owner: u64) {
        self.release(|lock| !lock.is_flock && lock.owner == owner);
        let held = self.held.lock();
        self.may_be_leaving.store(!held.is_empty(), Relaxed);
    }

    pub async fn set(&self, wanted: Lock) {
        if wanted.is_flock && self.conflict(&wanted).is_some() {
            // As in Linux. Two holders that both upgrade would otherwise wait for each other.
            self.try_set(Lock { exclusive: None, ..wanted });
        }
        loop {
            let changed = self.changed.notified();
            if self.try_set(wanted) {
                return;
            }
            changed.await;
        }
    }

    pub fn release(&self, released: impl Fn(&Lock) -> bool) {
        if self.held.lock().extract_if(.., |lock| released(lock)).count() > 0 {
            self.changed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock(owner: u64, first: u64, last: u64, exclusive: Option<bool>) -> Lock {
        Lock { is_flock: false, owner, handle: owner, pid: 0, first, last, exclusive }
    }

    #[test]
    fn unlocking_the_middle_keeps_both_ends() {
        let locks = Locks::default();
        assert!(locks.try_set(lock(1, 0, 99, Some(true))));
        assert!(locks.try_set(lock(1, 40, 59, None)));
        assert!(!locks.try_set(lock(2, 39, 59, Some(false))));
        assert!(!locks.try_set(lock(2, 40, 60, Some(false))));
        assert!(locks.try_set(lock(2, 40, 59, Some(true))));
    }

    #[test]
    fn shared_locks_and_the_two_kinds_do_not_clash() {
        let locks = Locks::default();
        assert!(locks.try_set(lock(1, 0, 9, Some(false))));
        assert!(locks.try_set(lock(2, 0, 9, Some(false))));
        assert!(!locks.try_set(lock(2, 0, 9, Some(true))));
        assert!(locks.try_set(Lock { is_flock: true, ..lock(3, 0, u64::MAX, Some(true)) }));
    }
}
