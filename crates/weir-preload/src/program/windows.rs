//! Laying the server's own pages over a new mapping of a committed file.

use core::ffi::c_int;

use super::{is_mounts, kernel, remapping};
use crate::sys::{self, call};
use crate::window::{ABSENT, MOST_PIECES, PIECE_BYTES, SHOW, View};

const READ: c_int = 1;
const READ_WRITE: c_int = 3;
pub const SHARED: c_int = 1;
pub const PRIVATE: c_int = 2;
const FIXED: c_int = 0x10;
const NO_RESERVE: c_int = 0x4000;
/// A shorter mapping would not repay the two requests.
const LEAST_BYTES: usize = 4 << 20;

#[derive(Clone, Copy)]
pub struct Mapping {
    pub at: usize,
    pub len: usize,
    pub access: c_int,
    pub flags: c_int,
    pub fd: c_int,
    pub offset: u64,
}

impl Mapping {
    /// After an error, none of it is mapped.
    ///
    /// # Safety
    /// The kernel has just made it, and the program does not know of it yet.
    pub unsafe fn speed_up(self) -> Result<(), c_int> {
        let kind = (self.access, self.flags & !NO_RESERVE);
        let only_reads = matches!(kind, (READ, SHARED) | (READ | READ_WRITE, PRIVATE));
        if self.len < LEAST_BYTES || !only_reads || !is_mounts(self.fd) {
            return Ok(());
        }
        // SAFETY: passed on to the caller.
        unsafe { self.open_window().inspect_err(|_| kernel::unmap(self.at as *mut u8, self.len)) }
    }

    /// Apart, so that no other `mmap` needs its stack.
    #[inline(never)]
    unsafe fn open_window(self) -> Result<(), c_int> {
        let (memory, places) = (Default::default(), [ABSENT; MOST_PIECES]);
        let mut view = View { memory, window: 0, first_piece: 0, pieces: 0, places };
        let memory = self.ask(&mut view).and_then(|()| kernel::open_shared(view.memory, false));
        let Some(memory) = memory else { return Ok(()) };
        remapping::begin_checks();
        let outcome = match kernel::lock_byte(memory, view.window) {
            // SAFETY: passed on to the caller.
            Some(()) => unsafe { self.overlay(&mut view, memory) },
            None => Ok(()),
        };
        kernel::close(memory);
        outcome
    }

    fn ask(self, view: &mut View) -> Option<()> {
        // SAFETY: the call reads and fills in `view`, whose size is part of the command.
        unsafe { call(sys::IOCTL, [self.fd as usize, SHOW as usize, &raw mut *view as usize]) }
            .ok()
            .map(drop)
    }

    /// The last page is left to the mount, so that the mapping keeps the file open.
    unsafe fn overlay(self, view: &mut View, memory: c_int) -> Result<(), c_int> {
        let end = (self.offset + self.len as u64 - 1) / PIECE_BYTES;
        for first in (self.offset.div_ceil(PIECE_BYTES)..end).step_by(MOST_PIECES) {
            (view.first_piece, view.pieces) = (first, end - first);
            if self.ask(view).is_none() {
                break;
            }
            for (piece, &place) in (first..end).zip(&view.places).filter(|it| *it.1 != ABSENT) {
                // SAFETY: passed on to the caller. A failure may have left a hole.
                unsafe {
                    if self.map_piece(piece, memory, place).is_err() {
                        return self.map_piece(piece, self.fd, piece * PIECE_BYTES);
                    }
                }
            }
        }
        Ok(())
    }

    unsafe fn map_piece(self, piece: u64, fd: c_int, offset: u64) -> Result<(), c_int> {
        let at = self.at + (piece * PIECE_BYTES - self.offset) as usize;
        let [access, flags, fd] = [self.access, self.flags | FIXED, fd].map(|it| it as usize);
        // SAFETY: the piece lies within the mapping.
        unsafe { call(sys::MMAP, [at, PIECE_BYTES as usize, access, flags, fd, offset as usize]) }
            .map(drop)
    }
}
