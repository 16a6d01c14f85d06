//! Pieces of the arena that programs have mapped, which stay as they are until the last mapping has gone.
//!
//! A program opens the arena's file, and locks the byte whose offset is its window's number. Its mappings
//! keep that open file, and so the lock, through any `fork`, `mremap` or `munmap`. So the kernel tells
//! when a window has closed, and nothing rests on a program's word.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::PIECE_BYTES;
use crate::memory::arena::{Arena, Mapped, Slice};

/// Mapped pieces cannot be spilled. This fraction of memory is less than what each step has beyond the last.
const MEMORY_SHARE: usize = 8;
/// Each piece may be a mapping of its own, and Linux allows a process 65,530.
const MOST_PIECES: usize = 32_000;
/// The kernel looks through all the locks for each.
const MOST_WINDOWS: usize = 256;

/// Whoever opens windows tells them apart by this.
pub type Viewer = (u64, u64);

pub struct Windows {
    arena: Arc<Arena>,
    open: Mutex<HashMap<u64, (Viewer, Vec<Mapped>)>>,
    last_number: AtomicU64,
}

impl Windows {
    pub(crate) fn new(arena: Arc<Arena>) -> Self {
        Self { arena, open: Mutex::default(), last_number: 0.into() }
    }

    /// The arena's file, if programs may map it.
    pub fn file(&self) -> Option<&File> {
        self.arena.file()
    }

    /// It is never 0.
    pub fn new_number(&self) -> u64 {
        self.last_number.fetch_add(1, Relaxed) + 1
    }

    /// Adds to a locked window those of `pieces` that are whole and fit, and says where each is in the file.
    pub fn show(
        &self,
        number: u64,
        viewer: Viewer,
        pieces: Vec<Option<Slice>>,
    ) -> Vec<Option<u64>> {
        self.close_unmapped();
        let mut open = self.open.lock();
        if !self.is_locked(number) || open.len() >= MOST_WINDOWS && !open.contains_key(&number) {
            return Vec::new();
        }
        let most = MOST_PIECES.min(self.arena.budget.memory_bytes / MEMORY_SHARE / PIECE_BYTES);
        let mut left = most - open.values().map(|(_, pieces)| pieces.len()).sum::<usize>();
        let add = |piece: Option<Slice>| {
            let mapped = Mapped::new(piece.filter(|_| left > 0)?)?;
            let place = mapped.place();
            open.entry(number).or_insert((viewer, Vec::new())).1.push(mapped);
            left -= 1;
            Some(place)
        };
        pieces.into_iter().map(add).collect()
    }

    pub fn is_open_to(&self, viewer: Viewer) -> bool {
        self.open.lock().iter().any(|(&number, it)| it.0 == viewer && self.is_locked(number))
    }

    pub(crate) fn close_unmapped(&self) {
        self.open.lock().retain(|&number, _| self.is_locked(number));
    }

    /// True if the kernel does not say.
    fn is_locked(&self, number: u64) -> bool {
        let is_given_out = (1..=self.last_number.load(Relaxed)).contains(&number);
        let Some(file) = self.file().filter(|_| is_given_out) else { return false };
        let (l_type, l_start) = (libc::F_WRLCK as _, number as _);
        let mut lock = libc::flock { l_type, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        // SAFETY: the call reads and fills in `lock`.
        unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_GETLK, &mut lock) };
        i32::from(lock.l_type) != libc::F_UNLCK
    }
}
