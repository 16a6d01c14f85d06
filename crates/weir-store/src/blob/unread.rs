//! The spilled blobs that nobody has begun to read, in the order in which they were made.
//!
//! A reader that is behind takes one step's files in about that order. Loading ahead within a file
//! does nothing for its first read, and with small files that is most of the reads.

use std::collections::BTreeMap;
use std::sync::Weak;

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::Blob;
use crate::memory::free_list::Pool;

/// How many files are loaded ahead. Several readers take turns, so one would not do.
pub const FILES_AHEAD: usize = 3;

/// By their step's pool and their serial. Locked after a blob, never before.
#[derive(Default)]
pub struct Unread(Mutex<BTreeMap<(Pool, u64), Weak<Blob>>>);

impl Unread {
    pub fn add(&self, pool: Pool, serial: u64, blob: Weak<Blob>) {
        self.0.lock().insert((pool, serial), blob);
    }

    pub fn remove(&self, pool: Pool, serial: u64) {
        self.0.lock().remove(&(pool, serial));
    }

    /// Those that are likely to be read soon after this one.
    pub fn after(&self, pool: Pool, serial: u64) -> SmallVec<[Weak<Blob>; FILES_AHEAD]> {
        let all = self.0.lock();
        let later = all.range((pool, serial + 1)..(pool, u64::MAX));
        later.take(FILES_AHEAD).map(|(_, blob)| blob.clone()).collect()
    }
}
