//! The bytes that have been written on a node, and have yet to leave for a second copy.
//!
//! They would be lost with the node. Those that it spills must also be read back to be sent. So past
//! a limit, the writers that are furthest ahead go at the pace of their seconds.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// One write is held back for no longer than this, so that a writer is slowed and never stalled.
pub const LONGEST_HOLD: Duration = Duration::from_millis(50);
/// How often a write that is held back asks again.
pub const HOLD_STEP: Duration = Duration::from_millis(1);
/// A writer that is less far ahead than this is never held back.
pub const AHEAD_BYTES: u64 = 36 << 20;
/// The limit is this fraction of the node's memory.
const MEMORY_SHARE: u64 = 8;
/// Or this fraction of the room that the writer has left, if that is less. Once its closed files are
/// more than that room, a `close` waits for all that is unsent before it.
const ROOM_SHARE: u64 = 4;

pub struct Unsent {
    total_bytes: Arc<AtomicU64>,
    limit_bytes: u64,
}

/// One file's part of the total, until it is dropped.
pub struct Part {
    total_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Unsent {
    pub fn new(memory_bytes: u64) -> Self {
        Self { total_bytes: Arc::default(), limit_bytes: memory_bytes / MEMORY_SHARE }
    }

    pub fn bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }

    pub(crate) fn is_over_limit(&self, room_bytes: u64) -> bool {
        self.bytes() > self.limit_bytes.min(room_bytes / ROOM_SHARE)
    }

    /// Makes `part` count for `bytes`.
    pub(crate) fn count(&self, part: &mut Option<Part>, bytes: u64) {
        let part =
            part.get_or_insert_with(|| Part { total_bytes: self.total_bytes.clone(), bytes: 0 });
        let before = std::mem::replace(&mut part.bytes, bytes);
        self.total_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
