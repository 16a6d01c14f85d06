//! What a reading handle keeps so that its program does not take a part of a file for the whole.

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Guards {
    /// In a step that handles errors: the end of the last large call, whose bytes were all written.
    pub awaited_to: Option<AtomicU64>,
    /// The size that its process was told while the file grew, if it has grown since.
    pub told_bytes: Option<u64>,
    /// Where the furthest read has ended, under `told_bytes`.
    pub reached: AtomicU64,
    /// The end of the furthest read while the file grew, or the greatest number once the handle has seen
    /// the commit. An output frees the file only if it has no more than that.
    pub followed_to: std::sync::Arc<AtomicU64>,
    /// Where a read has last found no sound copy. Its program may have got only a short count.
    pub unreadable_at: Mutex<Option<u64>>,
}
