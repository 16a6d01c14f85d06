//! The size that the kernel believes a file to have while a ring writes to it.
//!
//! The kernel does not see a ring's bytes, and some calls trust the last size that it was told: a
//! raw `RWF_APPEND` would overwrite them. So it is given a size far beyond the end, until it next
//! asks. Whatever goes by that size comes to the mount, which can tell.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use fuser::{INodeNo, Notifier};
use weir_fs::stat::UNKNOWN_SIZE;

use crate::error::Why;
use crate::growing::file::GrowingFile;
use crate::shared_memory::flow::MAX_OFFSET;

/// Where appends that began at a stand-in leave a handle's position. A sparse file may be larger still.
const AFTER_STAND_IN: std::ops::Range<u64> = UNKNOWN_SIZE..UNKNOWN_SIZE + (1 << 48);

impl GrowingFile {
    /// The ring must be attached first. The kernel then ignores answers that are on their way.
    pub fn overstate_size(&self, kernel: &Notifier, fuse_ino: u64) -> Option<()> {
        // It does so only if the size grows, and it may still have the last false one.
        static FALSE_SIZE: AtomicU64 = AtomicU64::new(2 * MAX_OFFSET);
        self.ring_slot.has_misled.store(true, SeqCst);
        kernel.store(INodeNo(fuse_ino), FALSE_SIZE.fetch_add(1, SeqCst), &[0]).ok()
    }

    /// Its size, for an answer that the kernel will keep. No ring can go on after that.
    pub fn size_for_kernel(&self) -> u64 {
        self.ring_slot.close();
        // A failed file never looks empty.
        match self.failure() {
            Some(_) => self.len().max((!self.is_deleted()).into()),
            None => self.len().max(self.writer.start_bytes()),
        }
    }

    /// Refuses a write that the kernel has placed by the false size, or by a stand-in.
    pub fn check_offset(&self, offset: Option<u64>) -> Result<(), Why> {
        match offset >= Some(MAX_OFFSET) && self.ring_slot.has_misled.load(SeqCst) {
            true => Err(Why::Unsupported("raw RWF_APPEND beside its library; use --no-preload")),
            false if offset.is_some_and(|offset| AFTER_STAND_IN.contains(&offset)) => {
                Err(Why::Outdated)
            }
            false => Ok(()),
        }
    }
}
