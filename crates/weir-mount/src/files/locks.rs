//! `flock` and `fcntl` locks among the processes of one node.
//!
//! The kernel would keep them for each FUSE inode, and one file has several.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{DirId, LockSpan, Name};
use weir_node::NodeLock;

use crate::files::kept_locks::KeptLocks;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    pub is_flock: bool,
    pub owner: u64,
    pub handle: u64,
    pub pid: u32,
    pub first: u64,
    pub last: u64,
    /// `None` unlocks.
    pub exclusive: Option<bool>,
}

/// Keeps other nodes out while any part of a lock is left, or until [`Locks::narrow`] has given each part its own.
#[derive(Clone)]
pub(crate) struct Claim {
    pub taken: Arc<NodeLock>,
    /// That of the grant under which its range was first taken.
    pub last_rival_at: u64,
    pub inode: u64,
    pub dir: DirId,
    pub path: Name,
    pub is_flock: bool,
    pub is_exclusive: bool,
    /// Fails the task if the lock is lost.
    pub _watch: Arc<AbortOnDropHandle<()>>,
    /// Tells the next server of its holder, should this one crash.
    pub _mark: Arc<dyn Send + Sync>,
    /// Keeps other nodes out for longer, if the holder is killed in a change.
    pub _late_unlock: Arc<dyn Send + Sync>,
}

impl Claim {
    /// Whether it is an `fcntl` lock on a file in `dir`.
    pub fn is_record_in(&self, dir: DirId) -> bool {
        !self.is_flock && self.dir == dir
    }
}

type Held = (Lock, Option<Arc<Claim>>);

fn is_remnant((lock, claim): &Held) -> bool {
    claim.as_ref().is_some_and(|it| it.taken.span() != lock.span(it.inode) && !it.taken.is_lost())
}

impl Lock {
    pub fn span(&self, inode: u64) -> LockSpan {
        let Self { is_flock, first, last, exclusive, .. } = *self;
        LockSpan { inode, is_flock, first, last, is_shared: exclusive == Some(false) }
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.span(0).overlaps(&other.span(0))
    }

    fn is_like(&self, other: &Self) -> bool {
        (self.owner, self.is_flock) == (other.owner, other.is_flock)
    }

    fn blocks(&self, wanted: &Self) -> bool {
        let clash = wanted.exclusive.is_some_and(|wanted| wanted || self.exclusive == Some(true));
        clash && self.owner != wanted.owner && self.overlaps(wanted)
    }
}

#[derive(Default)]
pub(crate) struct Locks {
    held: Mutex<Vec<Held>>,
    pub kept: KeptLocks,
    /// The library's word that a lock is held, by owner. Each goes when its owner's locks change.
    vouchers: Mutex<Vec<(u64, Box<dyn Send>)>>,
    changed: Notify,
    /// A descriptor has been closed while locks were held. If it was its handle's last, their
    /// RELEASE is on its way.
    may_be_leaving: AtomicBool,
    /// A read-only handle has taken one, and its `close` may send nothing but the RELEASE.
    pub may_leave_unseen: AtomicBool,
    /// Somebody is working through [`Locks::next_remnant`].
    is_narrowing: AtomicBool,
}

impl Locks {
    pub fn conflict(&self, wanted: &Lock) -> Option<Lock> {
        self.held.lock().iter().map(|held| held.0).find(|held| held.blocks(wanted))
    }

    /// The locks of `lock`'s kind that its owner has.
    pub fn owned_like(&self, lock: &Lock) -> Vec<Held> {
        self.held.lock().iter().filter(|held| held.0.is_like(lock)).cloned().collect()
    }

    /// Takes back `lock`, given what [`Locks::owned_like`] said before it was set.
    pub fn restore(&self, lock: &Lock, before: Vec<Held>) {
        let mut held = self.held.lock();
        held.retain(|held| !held.0.is_like(lock));
        held.extend(before);
        self.end_voucher(lock);
        self.changed.notify_waiters();
    }

    pub fn try_set(&self, wanted: Lock, claim: &Option<Arc<Claim>>) -> bool {
        let mut held = self.held.lock();
        if held.iter().any(|held| held.0.blocks(&wanted)) {
            return false;
        }
        self.end_voucher(&wanted);
        let replaced = |(held, _): &mut Held| held.is_like(&wanted) && held.overlaps(&wanted);
        for (old, claim) in held.extract_if(.., replaced).collect::<Vec<_>>() {
            if old.first < wanted.first {
                held.push((Lock { last: wanted.first - 1, ..old }, claim.clone()));
            }
            if old.last > wanted.last {
                held.push((Lock { first: wanted.last + 1, ..old }, claim));
            }
        }
        held.extend(wanted.exclusive.map(|_| (wanted, claim.clone())));
        self.changed.notify_waiters();
        true
    }

    /// Whether the caller is to narrow the remnants: there are some, and nobody else is at it.
    pub fn start_narrowing(&self) -> bool {
        let held = self.held.lock();
        held.iter().any(is_remnant) && !self.is_narrowing.swap(true, Relaxed)
    }

    /// A part of a lock whose claim covers more. With none, or if the caller `gives_up`, its turn is over.
    pub fn next_remnant(&self, gives_up: bool) -> Option<(Lock, Weak<Claim>)> {
        let held = self.held.lock();
        let next = held.iter().find(|held| !gives_up && is_remnant(held));
        self.is_narrowing.store(next.is_some(), Relaxed);
        next.and_then(|(lock, claim)| Some((*lock, Arc::downgrade(claim.as_ref()?))))
    }

    /// Puts `narrow` in the place of `wide`, for the parts that it covers.
    pub fn narrow(&self, wide: &Arc<Claim>, narrow: &Arc<Claim>) {
        let span = narrow.taken.span();
        for (lock, claim) in &mut *self.held.lock() {
            let is_covered = span.first <= lock.first && lock.last <= span.last;
            if is_covered && claim.as_ref().is_some_and(|claim| Arc::ptr_eq(claim, wide)) {
                *claim = Some(narrow.clone());
            }
        }
    }

    pub fn are_held(&self) -> bool {
        !self.held.lock().is_empty()
    }

    /// Keeps the library's word for `lock`, if that is still held.
    pub fn vouch<V: Send + 'static>(&self, lock: &Lock, voucher: impl FnOnce() -> Option<V>) {
        let held = self.held.lock();
        if held.iter().any(|held| held.0 == *lock) {
            self.end_voucher(lock);
            self.vouchers
                .lock()
                .extend(voucher().map(|voucher| (lock.owner, Box::new(voucher) as _)));
        }
    }

    fn end_voucher(&self, lock: &Lock) {
        self.vouchers.lock().retain(|(owner, _)| *owner != lock.owner);
    }

    pub fn unlock(&self, lock: Lock) {
        self.try_set(Lock { exclusive: None, ..lock }, &None);
    }

    /// Whether nothing is in its way, once any `close` that came before has taken effect.
    pub async fn is_free(&self, wanted: &Lock) -> bool {
        let may_be_leaving =
            self.may_be_leaving.load(Relaxed) || self.may_leave_unseen.load(Relaxed);
        if may_be_leaving && self.conflict(wanted).is_some() {
            weir_process::takers::caught_up().await;
        }
        self.conflict(wanted).is_none()
    }

    /// A process has closed a descriptor, which ends its `fcntl` locks.
    pub fn closed(&self, owner: u64) {
        self.release(|lock| !lock.is_flock && lock.owner == owner);
        let held = self.held.lock();
        self.may_be_leaving.store(!held.is_empty(), Relaxed);
    }

    pub async fn until_free(&self, wanted: &Lock) {
        loop {
            let changed = self.changed.notified();
            if self.conflict(wanted).is_none() {
                return;
            }
            changed.await;
        }
    }

    pub fn release(&self, released: impl Fn(&Lock) -> bool) {
        let mut held = self.held.lock();
        let gone = held.extract_if(.., |held| released(&held.0));
        if gone.inspect(|held| self.end_voucher(&held.0)).count() > 0 {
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
        assert!(locks.try_set(lock(1, 0, 99, Some(true)), &None));
        assert!(locks.try_set(lock(1, 40, 59, None), &None));
        assert!(!locks.try_set(lock(2, 39, 59, Some(false)), &None));
        assert!(!locks.try_set(lock(2, 40, 60, Some(false)), &None));
        assert!(locks.try_set(lock(2, 40, 59, Some(true)), &None));
    }

    #[test]
    fn shared_locks_and_the_two_kinds_do_not_clash() {
        let locks = Locks::default();
        assert!(locks.try_set(lock(1, 0, 9, Some(false)), &None));
        assert!(locks.try_set(lock(2, 0, 9, Some(false)), &None));
        assert!(!locks.try_set(lock(2, 0, 9, Some(true)), &None));
        assert!(locks.try_set(Lock { is_flock: true, ..lock(3, 0, u64::MAX, Some(true)) }, &None));
    }
}
