//! A server's side of memory that it shares with programs.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, MemfdFlags, Mode, SealFlags};

use crate::Address;
use crate::board::{Board, Slot};
use crate::ring::{HEADER_BYTES, Ring};

/// It has no name, and its size is sealed, so that no program can make touching it a fault.
pub struct Memory {
    file: File,
    map: MmapRaw,
    address: Address,
}

impl Memory {
    pub fn for_ring(capacity: usize) -> io::Result<Self> {
        Self::new("weir-ring", capacity, SealFlags::empty())
    }

    /// Only this process can ever write to it.
    pub fn for_board(slots: usize) -> io::Result<Self> {
        Self::new("weir-board", slots * size_of::<Slot>(), SealFlags::FUTURE_WRITE)
    }

    /// Pages are taken as they are first touched.
    fn new(name: &str, body_bytes: usize, seals: SealFlags) -> io::Result<Self> {
        let bytes = (HEADER_BYTES + body_bytes.max(1)) as u64;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(rustix::fs::memfd_create(name, flags)?);
        rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        file.set_len(bytes)?;
        let map = MmapRaw::map_raw(&file)?;
        let fixed = SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        rustix::fs::fcntl_add_seals(&file, seals | fixed)?;
        let (pid, fd) = (std::process::id().into(), file.as_raw_fd() as u64);
        let address = Address { pid, fd, inode: file.metadata()?.ino(), bytes };
        Ok(Self { map, file, address })
    }

    pub fn board(&self) -> Board<'_> {
        // SAFETY: the mapping is longer than a header, and lives as long as `self`.
        unsafe { Board::at(self.map.as_ptr(), self.map.len()) }
    }

    pub fn address(&self) -> Address {
        self.address
    }

    pub fn ring(&self) -> Ring<'_> {
        // SAFETY: the mapping is longer than a header, and lives as long as `self`.
        unsafe { Ring::at(self.map.as_mut_ptr(), self.map.len()) }
    }

    /// Frees all but the header, even if a program still has it mapped.
    pub fn release_pages(&self) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, flags, HEADER_BYTES as u64, self.address.bytes);
    }
}
