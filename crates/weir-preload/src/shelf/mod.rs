//! The shelf: committed files that have been opened for a task before it asks.
//!
//! A process of the server's, the *holder*, has a descriptor of each. A program copies one in place of
//! opening the file, and then claims its slot. A claim and a withdrawal change the same word, so each
//! descriptor goes to one call at most, and the server knows which have gone.

#[cfg(test)]
mod model;
#[cfg(not(preloaded))]
mod stock;

use core::ffi::CStr;
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::SeqCst;

#[cfg(not(preloaded))]
pub use stock::{Descriptor, Session, Stock};

/// The extended attribute whose value is the [`crate::Address`] of the caller's task's shelf. A new layout
/// takes a new name.
pub const FIND: &CStr = c"user.weir.shelf1";
const BUCKETS: usize = 512;
const WAYS: usize = 16;
/// Added to a slot's tag, which is even and never used twice.
const TAKEN: u64 = 1;

/// The [digest](crate::board::digest) of a file's path within the mount.
pub type Key = [u64; 2];

#[repr(C)]
pub struct Shelf {
    /// 0 while nothing may be taken.
    valid_until_ns: AtomicU64,
    /// Not 0 while the server's views may hold a change that has not reached the shelf.
    is_behind: AtomicU64,
    /// Counts claims, so that the server need not look for them in vain.
    claims: AtomicU64,
    slots: [Slot; BUCKETS * WAYS],
}

#[repr(C)]
struct Slot {
    /// 0 while it is free. The rest is written only then.
    tag: AtomicU64,
    key: [AtomicU64; 2],
    /// The holder's process id, above its descriptor.
    place: AtomicU64,
    inode: AtomicU64,
}

/// What a slot said. None of it is sure until [`Offer::claim`] has succeeded.
pub struct Offer<'a> {
    shelf: &'a Shelf,
    slot: &'a Slot,
    tag: u64,
    pub pid: u32,
    pub fd: u32,
    pub inode: u64,
}

impl Shelf {
    fn bucket(&self, key: Key) -> impl Iterator<Item = (usize, &Slot)> {
        self.slots.iter().enumerate().skip(key[0] as usize % BUCKETS * WAYS).take(WAYS)
    }

    pub fn is_open(&self, now_ns: u64) -> bool {
        now_ns < self.valid_until_ns.load(SeqCst)
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(SeqCst) != 0
    }

    pub fn find(&self, key: Key) -> Option<Offer<'_>> {
        self.bucket(key).find_map(|(_, slot)| {
            let tag = Some(slot.tag.load(SeqCst)).filter(|tag| *tag != 0 && tag & TAKEN == 0)?;
            (slot.key.each_ref().map(|word| word.load(SeqCst)) == key).then_some(())?;
            let (place, inode) = (slot.place.load(SeqCst), slot.inode.load(SeqCst));
            Some(Offer {
                shelf: self,
                slot,
                tag,
                pid: (place >> 32) as u32,
                fd: place as u32,
                inode,
            })
        })
    }
}

impl Offer<'_> {
    /// Comes once the descriptor has been copied. The holder closes none that is on the shelf, so the copy
    /// is of the right file if this is true. Otherwise it must be closed unused.
    pub fn claim(self, now_ns: u64) -> bool {
        let Self { shelf, slot, tag, .. } = self;
        let is_ours = !shelf.is_behind()
            && shelf.is_open(now_ns)
            && slot.tag.compare_exchange(tag, tag | TAKEN, SeqCst, SeqCst).is_ok();
        shelf.claims.fetch_add(is_ours.into(), SeqCst);
        is_ours
    }
}
