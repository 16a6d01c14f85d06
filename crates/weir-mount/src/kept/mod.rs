//! What outlives a server, so that the next one can serve the same mount.
//!
//! The kernel ends a mount's connection when its last device is closed. So one more device is held, from
//! which nobody reads: the calls that a server had taken fail with it, and later ones wait for the next.
//! Beside it goes some shared memory, with what that server must know of the kernel's state and of tasks.

mod tickets;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::sync::{Arc, OnceLock};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

pub(crate) use self::tickets::{Hindrance, Ticket};

/// A server takes over only a mount whose number is its own. It must change with [`Memory`], with what
/// `negotiate` asks of the kernel, and with the requests that are refused with `ENOSYS`.
const LAYOUT: u64 = 1;
const INODE_COUNTS: usize = 1 << 18;
/// Each server has 2^44 numbers for its FUSE inodes, and as many for its handles.
const NUMBER_BITS: u32 = 44;
const MOST_SERVERS: u64 = 1 << 17;
/// `FUSE_DEV_IOC_CLONE`.
const CLONE_DEVICE: libc::Ioctl = 0x8004_e500;

#[repr(C)]
struct Memory {
    /// [`LAYOUT`], and whether other users are let in.
    terms: AtomicU64,
    earlier_servers: AtomicU64,
    offer: [AtomicU64; 2],
    tickets: tickets::Slots,
    /// By a hash, how many of the kernel's FUSE inodes have a file's own number. One that is full stays so.
    inodes: [AtomicU8; INODE_COUNTS],
}

/// What the kernel offered when the mount was made.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub minor_version: u32,
    pub capabilities: u64,
}

pub struct Kept {
    file: File,
    map: MmapRaw,
    device: OnceLock<OwnedFd>,
    /// How many servers have had the mount before this one.
    earlier_servers: u64,
    /// A bit for each of [`Memory::inodes`] that they have left in use.
    old_inodes: Vec<u64>,
}

fn terms(allow_other: bool) -> u64 {
    LAYOUT << 1 | u64::from(allow_other)
}

/// Another device on the same connection. The requests that are read from it fail once it is closed.
pub(crate) fn clone_device(device: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    let clone = File::options().read(true).write(true).open("/dev/fuse")?;
    let original = device.as_raw_fd().cast_unsigned();
    // SAFETY: the call reads that one number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), CLONE_DEVICE, &original) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Kept {
    /// For a mount that is yet to be made.
    pub fn new(allow_other: bool) -> io::Result<Arc<Self>> {
        let file = File::from(memfd_create("weir-kept", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<Memory>() as u64)?;
        let kept = Self::map(file)?;
        kept.memory().terms.store(terms(allow_other), SeqCst);
        Ok(kept.into())
    }

    /// Takes the [descriptors](Self::descriptors) of an earlier server. None if its mount will not do.
    pub fn inherit([memory, device]: [OwnedFd; 2], allow_other: bool) -> Option<Arc<Self>> {
        let file = File::from(memory);
        (file.metadata().ok()?.len() == size_of::<Memory>() as u64).then_some(())?;
        let kept = Self::map(file).ok()?;
        let memory = kept.memory();
        (memory.terms.load(SeqCst) == terms(allow_other)).then_some(())?;
        let earlier_servers = memory.earlier_servers.fetch_add(1, SeqCst) + 1;
        let bits = |counts: &[AtomicU8]| {
            counts.iter().rfold(0, |bits, count| bits << 1 | u64::from(count.load(SeqCst) > 0))
        };
        let old_inodes = memory.inodes.chunks(64).map(bits).collect();
        let kept = Self { device: device.into(), earlier_servers, old_inodes, ..kept };
        (earlier_servers < MOST_SERVERS).then(|| kept.into())
    }

    fn map(file: File) -> io::Result<Self> {
        let (device, earlier_servers, old_inodes) = Default::default();
        Ok(Self { map: MmapRaw::map_raw(&file)?, file, device, earlier_servers, old_inodes })
    }

    fn memory(&self) -> &Memory {
        // SAFETY: the mapping has its size, starts at a page and lives as long as `self`. It is all atomics.
        unsafe { &*self.map.as_ptr().cast() }
    }

    /// Whoever holds these keeps the mount. None until it has been made.
    pub fn descriptors(&self) -> Option<[BorrowedFd<'_>; 2]> {
        Some([self.file.as_fd(), self.device.get()?.as_fd()])
    }

    pub(crate) fn hold(&self, device: BorrowedFd<'_>) -> io::Result<()> {
        clone_device(device).map(|clone| drop(self.device.set(clone)))
    }

    pub(crate) fn note_offer(&self, offer: Offer) {
        self.memory().offer[0].store(offer.minor_version.into(), SeqCst);
        self.memory().offer[1].store(offer.capabilities, SeqCst);
    }

    pub(crate) fn offer(&self) -> Offer {
        let [version, capabilities] = self.memory().offer.each_ref().map(|it| it.load(SeqCst));
        Offer { minor_version: version as u32, capabilities }
    }

    /// Earlier servers have given the kernel only lesser numbers, which must never come to mean anything.
    pub(crate) fn first_number(&self) -> u64 {
        self.earlier_servers << NUMBER_BITS
    }

    /// Whether a file's own number may be given to the kernel as a FUSE inode, and counts it if so. One that
    /// an earlier server has given may still have the pages of another generation.
    pub(crate) fn take_inode(&self, inode: u64) -> bool {
        let at = place_of(inode);
        let is_free = self.old_inodes.get(at / 64).is_none_or(|bits| bits >> (at % 64) & 1 == 0);
        if is_free {
            _ = self.memory().inodes[at].fetch_update(SeqCst, SeqCst, |it| it.checked_add(1));
        }
        is_free
    }

    /// The kernel has forgotten an inode that was [taken](Self::take_inode).
    pub(crate) fn release_inode(&self, inode: u64) {
        let less = |count: u8| count.checked_sub(1).filter(|_| count < u8::MAX);
        _ = self.memory().inodes[place_of(inode)].fetch_update(SeqCst, SeqCst, less);
    }
}

fn place_of(inode: u64) -> usize {
    (inode.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - INODE_COUNTS.ilog2())) as usize
}

#[cfg(test)]
impl Kept {
    pub(crate) fn successor(&self) -> Arc<Self> {
        let descriptors = [(); 2].map(|()| self.file.try_clone().unwrap().into());
        Self::inherit(descriptors, false).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_later_server_gives_out_an_inode_that_the_kernel_still_has() {
        let first = Kept::new(false).unwrap();
        assert!(first.take_inode(7) && first.take_inode(8));
        first.release_inode(8);
        let second = first.successor();
        assert_eq!([7, 8].map(|it| second.take_inode(it)), [false, true]);
        let third = second.successor();
        assert_eq!([7, 8, 9].map(|it| third.take_inode(it)), [false, false, true]);
        assert!(third.first_number() > second.first_number());
    }
}
