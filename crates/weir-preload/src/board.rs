//! The board: the sizes of the files that a node's programs poll. They can only read it.
//!
//! A program asks to watch a file, calls `stat` through the mount, and keeps that answer. It holds,
//! but for its size, for as long as the file's slot keeps the tag that the program was given.

use core::ffi::CStr;
use core::hash::Hasher;
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::SeqCst;

use crate::Address;
use crate::ring::HEADER_BYTES;

/// The extended attribute whose value is a [`Watch`]. A new layout takes a new name.
pub const WATCH: &CStr = c"user.weir.watch1";

#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Watch {
    pub board: Address,
    pub slot: u64,
    pub tag: u64,
    /// Of the file's own path. The server does not watch the links on any other way to it.
    pub path_digest: [u64; 2],
}

impl Watch {
    pub fn to_bytes(self) -> [u8; size_of::<Self>()] {
        // SAFETY: it is made of whole words, with no padding.
        unsafe { core::mem::transmute(self) }
    }
}

/// Stands for the parts, one after the other.
#[allow(deprecated, reason = "its successor needs the standard library")]
pub fn digest(parts: &[&[u8]]) -> [u64; 2] {
    let mut hasher = core::hash::SipHasher::new();
    parts.iter().for_each(|part| hasher.write(part));
    let first = hasher.finish();
    hasher.write_u8(0);
    [first, hasher.finish()]
}

#[repr(C)]
pub struct Header {
    /// Renewed while the views behind the board are fresh.
    pub valid_until_ns: AtomicU64,
    /// Not 0 while those views may hold a change that has not reached the board.
    pub is_behind: AtomicU64,
}

#[repr(C)]
pub struct Slot {
    /// Never used twice, and 0 while the slot is free.
    pub tag: AtomicU64,
    pub size: AtomicU64,
}

/// A mapped board.
#[derive(Clone, Copy)]
pub struct Board<'a> {
    pub header: &'a Header,
    pub slots: &'a [Slot],
}

impl Board<'_> {
    /// # Safety
    /// `bytes`, which is more than a header, must stay mapped at `base` while the board is used.
    pub(crate) unsafe fn at(base: *const u8, bytes: usize) -> Self {
        let count = (bytes - HEADER_BYTES) / size_of::<Slot>();
        // SAFETY: it is all atomics, for which any bytes will do.
        unsafe {
            let slots = core::slice::from_raw_parts(base.add(HEADER_BYTES).cast(), count);
            Self { header: &*base.cast(), slots }
        }
    }

    pub fn is_current(&self) -> bool {
        self.header.is_behind.load(SeqCst) == 0
            && crate::sys::coarse_ns() <= self.header.valid_until_ns.load(SeqCst)
    }

    /// `None` if anything but the size has changed since the tag was given.
    pub fn size(&self, slot: u64, tag: u64) -> Option<u64> {
        let slot = self.slots.get(slot as usize)?;
        let size = slot.size.load(SeqCst);
        (slot.tag.load(SeqCst) == tag).then_some(size)
    }
}
