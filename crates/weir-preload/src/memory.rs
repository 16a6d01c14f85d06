//! A server's side of memory that it shares with programs.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, MemfdFlags, Mode, SealFlags};

use crate::board::{Board, Slot};
use crate::ring::{HEADER_BYTES, Ring};
use crate::{Address, sys};

/// It has no name, and its size is sealed, so that no program can make touching it a fault.
pub struct Memory {
    file: File,
    map: MmapRaw,
    address: Address,
}

/// A file in memory that only this user can open, and that has no seals yet.
pub(crate) fn create(name: &str, bytes: u64) -> io::Result<(File, Address)> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(rustix::fs::memfd_create(name, flags)?);
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    file.set_len(bytes)?;
    let (pid, fd) = (std::process::id().into(), file.as_raw_fd() as u64);
    let address = Address { pid, fd, inode: file.metadata()?.ino(), bytes };
    Ok((file, address))
}

impl Memory {
    pub fn for_ring(capacity: usize) -> io::Result<Self> {
        Self::new("weir-ring", capacity, SealFlags::empty())
    }

    /// Only this process can ever write to it.
    pub fn for_board(slots: usize) -> io::Result<Self> {
        Self::new("weir-board", slots * size_of::<Slot>(), SealFlags::FUTURE_WRITE)
    }

    pub(crate) fn base(&self) -> *const u8 {
        self.map.as_ptr()
    }

    /// Pages are taken as they are first touched.
    pub(crate) fn new(name: &str, body_bytes: usize, seals: SealFlags) -> io::Result<Self> {
        let (file, address) = create(name, (HEADER_BYTES + body_bytes.max(1)) as u64)?;
        let map = MmapRaw::map_raw(&file)?;
        let fixed = SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        rustix::fs::fcntl_add_seals(&file, seals | fixed)?;
        Ok(Self { map, file, address })
    }

    pub fn board(&self) -> Board<'_> {
        // SAFETY: the mapping is longer than a header, and lives as long as `self`.
        unsafe { Board::at(self.map.as_ptr(), self.map.len()) }
    }

    pub fn address(&self) -> Address {
        self.address
    }

    /// Whether a ring's program may still have it mapped. The kernel drops its lock with its mapping.
    pub fn is_mapped(&self) -> bool {
        self.ring().header.is_locked.load(SeqCst) == 0
            || sys::Lock::exclusive(0, 0).meets_another(self.file.as_raw_fd())
    }

    pub fn ring(&self) -> Ring<'_> {
        // SAFETY: the mapping is longer than a header, and lives as long as `self`.
        unsafe { Ring::at(self.map.as_mut_ptr(), self.map.len()) }
    }

    /// Runs `work` as the ring's tender, which programs can see for as long as this thread lives.
    ///
    /// The word is a robust futex. Its list is this thread's own, so that the kernel follows no
    /// pointer that a program could change. The thread must not use robust mutexes.
    pub fn tend<R>(&self, work: impl FnOnce() -> R) -> R {
        let tender = &self.ring().header.tender;
        // A head, as the next entry, the distance from an entry to its word, and no pending one.
        // Then the only entry, which leads back to the head.
        let list = [const { AtomicUsize::new(0) }; 4];
        let (head, entry) = (list.as_ptr() as usize, list[3].as_ptr() as usize);
        let words = [entry, (tender.as_ptr() as usize).wrapping_sub(entry), 0, head];
        list.iter().zip(words).for_each(|(place, word)| place.store(word, SeqCst));
        // SAFETY: the kernel uses the list only if the thread ends before it is withdrawn below.
        let set = |head| unsafe { sys::call(sys::SET_ROBUST_LIST, [head, 3 * size_of::<usize>()]) };
        if set(head).is_ok() {
            tender.store(rustix::thread::gettid().as_raw_pid() as u32, SeqCst);
        }
        let result = work();
        tender.store(0, SeqCst);
        let _ = set(0);
        result
    }

    /// Frees all but the header, even if a program still has it mapped.
    pub fn release_pages(&self) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, flags, HEADER_BYTES as u64, self.address.bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_ring_is_untended_once_its_thread_has_died() {
        const EXIT_THREAD: std::ffi::c_long = if cfg!(target_arch = "x86_64") { 60 } else { 93 };
        let shared = Arc::new((Memory::for_ring(1).unwrap(), Barrier::new(2)));
        let (header, theirs) = (shared.0.ring().header, shared.clone());
        assert!(shared.0.tend(|| header.is_tended()) && !header.is_tended());
        std::thread::spawn(move || {
            theirs.0.tend(|| {
                theirs.1.wait();
                theirs.1.wait();
                // SAFETY: the thread holds no lock, and its stack stays mapped.
                unsafe { sys::call(EXIT_THREAD, [0]) }
            })
        });
        shared.1.wait();
        assert!(header.is_tended());
        shared.1.wait();
        let mut pauses = (0..1000).map(|_| std::thread::sleep(Duration::from_millis(10)));
        assert!(pauses.any(|()| !header.is_tended()));
    }
}
