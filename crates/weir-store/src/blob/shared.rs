//! What all of a store's blobs, and its threads, have in common.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;

use super::Blob;
use super::lifetimes::Lifetimes;
use super::unindexed::Unindexed;
use super::unread::Unread;
use crate::disk::Disk;
use crate::disk::index::Index;
use crate::disk::remote::SharedDisk;
use crate::memory::arena::Arena;
use crate::memory::budget::Budget;
use crate::memory::pressure::Pressure;
use crate::workers::Workers;

/// How many extents are read from disk at once.
const LOADERS: usize = 8;

pub(crate) struct Shared {
    pub budget: Arc<Budget>,
    pub arena: Arc<Arena>,
    pub disk: Arc<Disk>,
    pub overflow: Arc<SharedDisk>,
    pub loaders: Arc<Workers>,
    pub spillers: Arc<Workers>,
    /// Saves everything before a stop, which waits for the spillers.
    pub stoppers: Arc<Workers>,
    pub errands: Errands,
    pub lifetimes: Lifetimes,
    /// The blobs that may have bytes in memory, by serial. Locked after a blob, never before.
    pub resident: Mutex<HashMap<u64, Weak<Blob>>>,
    pub unread: Unread,
    pub unsealed: AtomicUsize,
    /// How far ahead of each reader bytes are loaded and kept.
    pub window_bytes: AtomicU64,
    /// Whether the whole process is to stay near the cap.
    pub caps_process: AtomicBool,
    /// What the heap may take too suddenly to be measured.
    pub burst_bytes: AtomicUsize,
    /// How much of the arena is left empty to make up for the heap.
    pub withheld_bytes: AtomicUsize,
    pub pressure: Pressure,
    /// Held while the index changes.
    pub index: Mutex<Index>,
    pub unindexed: Unindexed,
    serial: AtomicU64,
    opened_at: Instant,
}

/// The disk work that is under way.
#[derive(Default)]
pub struct Errands {
    pub batches: AtomicUsize,
    pub memory_bytes: AtomicUsize,
    pub disk_bytes: AtomicUsize,
    pub is_reclaiming: AtomicBool,
    /// When and why the last write failed, until one succeeds.
    pub failure: Mutex<Option<(Instant, String)>>,
}

impl Shared {
    pub fn new(
        dir: &Path,
        memory_bytes: u64,
        spill_bytes: u64,
        spillers: usize,
    ) -> io::Result<Self> {
        let budget = Arc::new(Budget::new(memory_bytes as usize));
        let arena = Arc::new(Arena::new(budget.clone())?);
        Ok(Self {
            arena,
            disk: Disk::new(dir, spill_bytes, budget.clone()),
            overflow: SharedDisk::new(),
            loaders: Workers::new(LOADERS),
            // One more, so that giving space back never waits behind writes.
            spillers: Workers::new(spillers + 1),
            stoppers: Workers::new(usize::MAX),
            errands: Errands::default(),
            lifetimes: Lifetimes::default(),
            resident: Mutex::default(),
            unread: Unread::default(),
            unsealed: AtomicUsize::new(0),
            window_bytes: AtomicU64::new(0),
            caps_process: AtomicBool::new(false),
            burst_bytes: AtomicUsize::new(0),
            withheld_bytes: AtomicUsize::new(0),
            pressure: Pressure::default(),
            index: Mutex::default(),
            unindexed: Unindexed::default(),
            serial: AtomicU64::new(1),
            opened_at: Instant::now(),
            budget,
        })
    }

    /// The threads that read an extent. One that waits for the shared disk holds up no read of spill.
    pub fn loaders_for(&self, is_in_overflow: bool) -> &Arc<Workers> {
        if is_in_overflow { &self.overflow.readers } else { &self.loaders }
    }

    /// A number that is never 0 and never repeats.
    pub fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, Relaxed)
    }

    pub fn now_ms(&self) -> u32 {
        self.opened_at.elapsed().as_millis() as u32
    }

    /// Gives back the disk space of what has gone.
    pub fn reclaim(&self) {
        self.strike_and_reclaim(&mut self.index.lock());
    }

    /// As [`reclaim`](Self::reclaim), for a caller that has locked the index.
    pub fn strike_and_reclaim(&self, index: &mut Index) {
        let mut released = self.disk.take_released();
        if !released.copies.is_empty()
            && let Err(error) = index.strike(&self.disk, &released.copies)
        {
            tracing::warn!("cannot update the index in {:?}: {error}", self.disk.dir);
        }
        released.ranges.extend(released.vacancies.into_runs());
        self.disk.reclaim(released.ranges);
    }
}

impl Errands {
    pub fn note(&self, written: io::Result<()>) {
        let failure = written.err().map(|error| (Instant::now(), error.to_string()));
        let mut last = self.failure.lock();
        match (&*last, &failure) {
            (None, Some((_, error))) => {
                tracing::warn!("cannot spill, so files stay in memory: {error}")
            }
            (Some(_), None) => tracing::info!("spilling works again"),
            _ => {}
        }
        *last = failure;
    }
}
