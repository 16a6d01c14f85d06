//! The bytes of writes that are waiting.
//!
//! The kernel hands over a write's bytes with its request, and they cannot be handed back. Any
//! number of programs may be stalled, so all but a few MiB of them wait in a file that has no name.
//! It goes through the page cache: most waits end before anything has reached the disk.
//! If the disk will not have them they wait on the heap, for as long as the cap allows.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::blob::Shared;
use crate::disk::{about, punch};
use crate::memory::process::LARGE_BLOCK_BYTES;
use crate::{Damaged, MAX_CALL_BYTES, crc, overhead};

/// A sixteenth of the cap may be on the heap, within these bounds.
const HEAP_BYTES: (usize, usize) = (4 << 20, 32 << 20);
/// How many writes may be back on the heap from the file at once.
const LOADS: usize = 2;
/// Each file's first write is held for a moment, and new pages would double its cost.
const SPARES: usize = 4;

pub struct WaitingRoom {
    shared: Arc<Shared>,
    heap_bytes: AtomicUsize,
    spares: Mutex<Vec<Vec<u8>>>,
    sections: Mutex<Sections>,
    loads: Semaphore,
}

/// Places of [`MAX_CALL_BYTES`] in a sparse file.
#[derive(Default)]
struct Sections {
    /// Open while any section is taken.
    file: Option<Arc<File>>,
    count: u64,
    free: Vec<u64>,
}

struct Section {
    room: Arc<WaitingRoom>,
    file: Arc<File>,
    number: u64,
}

/// A copy of one write's bytes.
pub struct Held {
    room: Arc<WaitingRoom>,
    place: Place,
    may_stall: bool,
}

enum Place {
    Heap(Vec<u8>),
    File { section: Arc<Section>, len: usize, crc: u32 },
}

impl WaitingRoom {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
            heap_bytes: 0.into(),
            spares: Mutex::default(),
            sections: Mutex::default(),
            loads: Semaphore::new(LOADS),
        }
    }
}

impl Held {
    pub(crate) fn new(room: &Arc<WaitingRoom>, bytes: &[u8]) -> Self {
        let (WaitingRoom { shared, heap_bytes, spares, .. }, len) = (&**room, bytes.len());
        let limit_bytes = (shared.budget.memory_bytes / 16).clamp(HEAP_BYTES.0, HEAP_BYTES.1);
        let is_crowded = heap_bytes.load(Relaxed) + len > limit_bytes && len <= MAX_CALL_BYTES;
        let section = is_crowded.then(|| Section::fill(room, bytes));
        let may_stall = !matches!(section, Some(Err(_))) || overhead::can_take(shared, len);
        let place = match section {
            Some(Ok(section)) => Place::File { section: Arc::new(section), len, crc: crc(bytes) },
            Some(Err(_)) | None => {
                let spare = (len >= LARGE_BLOCK_BYTES).then(|| spares.lock().pop()).flatten();
                let mut copy = spare.unwrap_or_default();
                copy.reserve_exact(len);
                copy.extend_from_slice(bytes);
                heap_bytes.fetch_add(copy.capacity(), Relaxed);
                Place::Heap(copy)
            }
        };
        Self { room: room.clone(), place, may_stall }
    }

    /// False if neither the disk nor the cap has room for it. It must then be written at once, or
    /// refused.
    pub fn may_stall(&self) -> bool {
        self.may_stall
    }

    pub fn len(&self) -> usize {
        match &self.place {
            Place::Heap(bytes) => bytes.len(),
            Place::File { len, .. } => *len,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn in_memory(&self) -> Option<&[u8]> {
        if let Place::Heap(bytes) = &self.place { Some(bytes) } else { None }
    }

    /// Lends the bytes to `work`, reading them back first if need be.
    pub async fn with<T>(&self, work: impl FnOnce(&[u8]) -> T) -> Result<T, Damaged> {
        match &self.place {
            Place::Heap(bytes) => Ok(work(bytes)),
            &Place::File { ref section, len, crc } => {
                let _turn = self.room.loads.acquire().await;
                let section = section.clone();
                let bytes =
                    self.room.shared.loaders.call(move || section.read(len, crc)).await.map_err(
                        |error| {
                            let error = about(&self.room.shared.disk.dir, error);
                            tracing::warn!("cannot read a stalled write back from {error}");
                            Damaged(error.to_string().into())
                        },
                    )?;
                Ok(work(&bytes))
            }
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let Place::Heap(copy) = &mut self.place else { return };
        let WaitingRoom { heap_bytes, spares, .. } = &*self.room;
        heap_bytes.fetch_sub(copy.capacity(), Relaxed);
        if copy.capacity() >= LARGE_BLOCK_BYTES
            && let mut spares = spares.lock()
            && spares.len() < SPARES
        {
            copy.clear();
            spares.push(std::mem::take(copy));
        }
    }
}

impl Section {
    fn fill(room: &Arc<WaitingRoom>, bytes: &[u8]) -> io::Result<Self> {
        let shared = &room.shared;
        if shared.disk.free_bytes()? < bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut sections = room.sections.lock();
        let file = match &sections.file {
            Some(file) => file.clone(),
            None => sections.file.insert(tempfile::tempfile_in(&shared.disk.dir)?.into()).clone(),
        };
        let number = sections.free.pop().unwrap_or(sections.count);
        sections.count = sections.count.max(number + 1);
        drop(sections);
        let section = Self { room: room.clone(), file, number };
        section.file.write_all_at(bytes, section.start()).map(|()| section)
    }

    fn start(&self) -> u64 {
        self.number * MAX_CALL_BYTES as u64
    }

    fn read(&self, len: usize, expected_crc: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        self.file.read_exact_at(&mut bytes, self.start())?;
        if crc(&bytes) != expected_crc {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum"));
        }
        Ok(bytes)
    }
}

impl Drop for Section {
    fn drop(&mut self) {
        let (room, file, number) = (self.room.clone(), self.file.clone(), self.number);
        let pages = self.start()..self.start() + MAX_CALL_BYTES as u64;
        self.room.shared.loaders.run(false, move || {
            punch(&file, pages);
            let mut sections = room.sections.lock();
            sections.free.push(number);
            if sections.free.len() as u64 == sections.count {
                *sections = Sections::default();
            }
        });
    }
}
