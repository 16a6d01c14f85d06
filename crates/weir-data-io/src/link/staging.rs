//! Receiving bytes that nobody is about to read.
//!
//! The kernel copies a page at a time, which is slow into memory that is not in any cache, and the
//! bytes then push the rings out of it. So they come to a buffer that stays in this core's cache,
//! and go on to the arena past the caches, in the pass that checksums them.

use std::cell::Cell;

use tokio::sync::{Semaphore, SemaphorePermit};

pub const STAGE_BYTES: usize = 256 << 10;

/// Beyond this many frames at once, bytes go straight to the arena.
static PERMITS: Semaphore = Semaphore::const_new(8);

thread_local! {
    static SPARE: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

pub struct Stage {
    pub bytes: Box<[u8]>,
    _permit: SemaphorePermit<'static>,
}

impl Stage {
    /// `None` if a frame of this size would not repay the extra copy.
    pub fn take(frame_bytes: usize) -> Option<Self> {
        let _permit = (frame_bytes >= STAGE_BYTES).then(|| PERMITS.try_acquire().ok())??;
        Some(Self { bytes: SPARE.take().unwrap_or_else(|| vec![0; STAGE_BYTES].into()), _permit })
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        // A runtime may drop its tasks as their thread ends.
        let _ = SPARE.try_with(|spare| spare.set(Some(std::mem::take(&mut self.bytes))));
    }
}
