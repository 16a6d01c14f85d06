//! The spill folder: segment files that are written with direct I/O.
//!
//! Space returns by punching holes, or by deleting a whole segment, unless another write takes it
//! first. No address that an index has named is used again, so whatever a stale index finds there
//! is its own bytes or a hole, and a hole fails its checksum.

pub mod index;
pub mod remote;
mod vacancies;

use std::fs::{File, OpenOptions};
use std::io::ErrorKind::InvalidInput;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use memmap2::MmapMut;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl, statvfs};
use weir_core::GenId;

use self::remote::Remote;
use self::vacancies::Vacancies;
use crate::memory::budget::Budget;
use crate::{Damaged, PAGE_BYTES, PIECE_BYTES, SPILL_FORMAT, crc};

/// The most that one write to a segment carries.
pub const MAX_BATCH_BYTES: usize = 4 << 20;
pub const HEADER_BYTES: usize = 12;
const MAGIC: &[u8; 8] = b"weirspil";
/// What is left free on the file system, for the catalog's log and the index.
const MARGIN_BYTES: u64 = 32 << 20;

pub struct Disk {
    pub dir: PathBuf,
    pub allowance_bytes: u64,
    budget: Arc<Budget>,
    pub next_segment: AtomicU64,
    /// The segments with room that nobody is writing. One writer a file avoids the inode's lock.
    heads: Mutex<Vec<Weak<Segment>>>,
    released: Mutex<Released>,
    /// Once set, the folder is left as it is.
    closed: AtomicBool,
    /// Shared by the writes that are under way, so that closing can wait for them.
    writing: RwLock<()>,
    pub written_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
}

/// What has gone from memory's point of view and is still on disk.
#[derive(Default)]
pub struct Released {
    pub copies: Vec<GenId>,
    /// Those that an index has named.
    pub ranges: Vec<(Arc<Segment>, Range<u64>)>,
    pub vacancies: Vacancies,
}

impl Disk {
    pub fn new(dir: &Path, allowance_bytes: u64, budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self {
            dir: dir.into(),
            allowance_bytes,
            budget,
            next_segment: AtomicU64::new(0),
            heads: Mutex::default(),
            released: Mutex::default(),
            closed: AtomicBool::new(false),
            writing: RwLock::default(),
            written_bytes: AtomicU64::new(0),
            read_bytes: AtomicU64::new(0),
        })
    }

    /// How much more the file system can take.
    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(available_bytes(&self.dir)?.saturating_sub(MARGIN_BYTES))
    }

    /// Writes page-aligned buffers one after another, and says where they start.
    pub fn write(self: &Arc<Self>, pages: &mut [IoSlice]) -> io::Result<(Arc<Segment>, u64)> {
        let _writing = self.writing.read();
        if self.is_closed() {
            return Err(io::Error::other("the store has been closed"));
        }
        let len = pages.iter().map(|page| page.len() as u64).sum();
        let vacancy = self.released.lock().vacancies.take(len);
        let (segment, start) = match vacancy {
            Some((segment, start)) => {
                let written = segment.write(start..start + len, pages);
                // The caller's slots count it again.
                self.budget.spilled_bytes.fetch_sub(len, Relaxed);
                written.map(|()| (segment, start))?
            }
            None => self.append(len, pages)?,
        };
        self.written_bytes.fetch_add(len, Relaxed);
        Ok((segment, start))
    }

    fn append(
        self: &Arc<Self>,
        len: u64,
        pages: &mut [IoSlice],
    ) -> io::Result<(Arc<Segment>, u64)> {
        let head = std::iter::from_fn(|| self.heads.lock().pop()).find_map(|head| head.upgrade());
        let segment = head.map_or_else(|| self.create_segment(), Ok)?;
        let start = segment.end.fetch_add(len, Relaxed);
        segment.write(start..start + len, pages)?;
        if start + len < (self.allowance_bytes / 16).clamp(16 << 20, 1 << 30) {
            self.heads.lock().push(Arc::downgrade(&segment));
        }
        Ok((segment, start))
    }

    fn create_segment(self: &Arc<Self>) -> io::Result<Arc<Segment>> {
        let number = self.next_segment.fetch_add(1, Relaxed);
        let path = self.segment_path(number);
        let create = || {
            let file = private().read(true).create_new(true).open(&path)?;
            let segment = self.segment(number, file);
            let mut page = MmapMut::map_anon(PAGE_BYTES)?;
            page[..HEADER_BYTES].copy_from_slice(&header());
            segment.file.write_all_at(&page, 0).map(|()| segment)
        };
        create().map_err(|error| about(&path, error))
    }

    /// Takes charge of a segment's file, which is deleted when the last reference goes.
    pub fn segment(self: &Arc<Self>, number: u64, file: File) -> Arc<Segment> {
        // A file system without direct I/O refuses this, and goes through the page cache. An overlay
        // on such a one refuses only the reads and writes.
        static PAGE: Scratch = Scratch::new(PAGE_BYTES);
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        if PAGE.with(|page| file.read_at(page, 0)).is_err_and(|it| it.kind() == InvalidInput) {
            let _ = fcntl_setfl(&file, OFlags::empty());
        }
        let end = AtomicU64::new(PAGE_BYTES as u64);
        Arc::new(Segment { disk: self.clone(), number, file, end })
    }

    pub fn segment_path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:08}.segment"))
    }

    /// Has a saved copy struck from the index before its space is given back.
    pub fn forget(&self, copy: GenId) {
        self.release(|released| released.copies.push(copy));
    }

    fn release(&self, add: impl FnOnce(&mut Released)) {
        let mut released = self.released.lock();
        if !self.is_closed() {
            add(&mut released);
            self.budget.evictor.ring();
        }
    }

    pub fn has_released(&self) -> bool {
        let released = self.released.lock();
        !released.copies.is_empty() || !released.ranges.is_empty()
    }

    pub fn has_vacancies(&self) -> bool {
        !self.released.lock().vacancies.is_empty()
    }

    pub fn take_released(&self) -> Released {
        std::mem::take(&mut self.released.lock())
    }

    /// Gives space back to the file system and to the allowance.
    pub fn reclaim(&self, mut ranges: Vec<(Arc<Segment>, Range<u64>)>) {
        let bytes = ranges.iter().map(|(_, range)| range.end - range.start).sum();
        ranges.sort_unstable_by_key(|(segment, range)| (segment.number, range.start));
        ranges.dedup_by(|(segment, range), (before, run)| {
            let follows = segment.number == before.number && run.end == range.start;
            run.end = if follows { range.end } else { run.end };
            follows
        });
        for runs in ranges.chunk_by(|(a, _), (b, _)| a.number == b.number) {
            let outlives_this = Arc::strong_count(&runs[0].0) > runs.len();
            if outlives_this {
                runs.iter().for_each(|(segment, run)| segment.punch(run.clone()));
            }
        }
        drop(ranges);
        self.budget.spilled_bytes.fetch_sub(bytes, Relaxed);
        self.budget.freed();
    }

    /// Once this returns, nothing more is written, so another store may take the folder.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
        drop(self.writing.write());
        drop(self.take_released());
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }
}

pub struct Segment {
    disk: Arc<Disk>,
    pub number: u64,
    pub file: File,
    end: AtomicU64,
}

impl Segment {
    pub fn path(&self) -> PathBuf {
        self.disk.segment_path(self.number)
    }

    /// Takes charge of whole pages, which count against the allowance until the slot goes.
    pub fn slot(self: &Arc<Self>, pages: Range<u64>) -> Arc<Slot> {
        self.disk.budget.spilled_bytes.fetch_add(pages.end - pages.start, Relaxed);
        Arc::new(Slot { segment: self.clone(), pages, is_indexed: false.into(), records: 0.into() })
    }

    /// Fills `range`, or leaves it a hole.
    fn write(&self, range: Range<u64>, mut pages: &mut [IoSlice]) -> io::Result<()> {
        let mut next = range.start;
        while !pages.is_empty() {
            let written =
                rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, pages, next));
            match written.map_err(io::Error::from) {
                Ok(written @ 1..) => {
                    IoSlice::advance_slices(&mut pages, written);
                    next += written as u64;
                }
                failed => {
                    self.punch(range);
                    let error = failed.err().unwrap_or(io::ErrorKind::WriteZero.into());
                    return Err(about(&self.path(), error));
                }
            }
        }
        Ok(())
    }

    pub fn may_have_hole(&self, range: &Range<u64>) -> bool {
        let first = rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Hole(range.start));
        !first.is_ok_and(|hole| hole >= range.end)
    }

    pub fn punch(&self, range: Range<u64>) {
        punch(&self.file, range);
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if !self.disk.is_closed()
            && let Err(error) = std::fs::remove_file(self.path())
        {
            tracing::warn!("cannot delete {:?}: {error}", self.path());
        }
    }
}

/// Pages that hold one extent, or one page that several small extents share.
pub struct Slot {
    pub segment: Arc<Segment>,
    pub pages: Range<u64>,
    /// Whether an index has named any of it.
    pub is_indexed: AtomicBool,
    records: AtomicU32,
}

impl Slot {
    /// The place of one more extent.
    pub fn place(self: &Arc<Self>, skip: u32) -> Place {
        self.records.fetch_add(1, Relaxed);
        self.segment.disk.budget.records.fetch_add(1, Relaxed);
        Place::Spill { slot: self.clone(), skip }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.segment.disk.budget.records.fetch_sub(*self.records.get_mut() as usize, Relaxed);
        let (segment, pages) = (self.segment.clone(), self.pages.clone());
        self.segment.disk.release(|released| match self.is_indexed.load(Relaxed) {
            true => released.ranges.push((segment, pages)),
            false => released.vacancies.add(segment, pages),
        });
    }
}

/// Where an extent starts on disk.
#[derive(Clone)]
pub enum Place {
    Spill {
        slot: Arc<Slot>,
        skip: u32,
    },
    /// A file on the shared disk, and an address in it.
    Overflow(Arc<(Arc<Remote>, u64)>),
}

impl Place {
    pub fn after(&self, bytes: u32) -> Self {
        match self {
            Self::Spill { slot, skip } => Self::Spill { slot: slot.clone(), skip: skip + bytes },
            Self::Overflow(at) => Self::Overflow(Arc::new((at.0.clone(), at.1 + u64::from(bytes)))),
        }
    }

    /// Fills `bytes`, which is as long as the extent, and checks them.
    pub fn read(&self, bytes: &mut [u8], expected_crc: u32) -> Result<(), Damaged> {
        static SCRATCH: Scratch = Scratch::new(PIECE_BYTES);
        let (Slot { segment, pages, .. }, skip) = match self {
            Self::Spill { slot, skip } => (&**slot, *skip),
            Self::Overflow(at) => return at.0.read(bytes, at.1, expected_crc),
        };
        let read = if skip == 0 && is_aligned(bytes) {
            segment.file.read_exact_at(bytes, pages.start)
        } else {
            SCRATCH.with(|scratch| {
                let scratch = &mut scratch[..(pages.end - pages.start) as usize];
                segment.file.read_exact_at(scratch, pages.start)?;
                bytes.copy_from_slice(&scratch[skip as usize..][..bytes.len()]);
                Ok(())
            })
        };
        segment.disk.read_bytes.fetch_add(pages.end - pages.start, Relaxed);
        let cause = match read {
            Ok(()) if crc(bytes) == expected_crc => return Ok(()),
            Ok(()) => "they fail their checksum".into(),
            Err(error) => error.to_string(),
        };
        let message = format!("cannot read bytes {pages:?} of {:?}: {cause}", segment.path());
        tracing::warn!("{message}");
        Err(Damaged(message.into()))
    }
}

/// Page-aligned buffers for bytes that are not aligned in the arena: one for each use at once.
pub struct Scratch {
    len: usize,
    idle: Mutex<Vec<MmapMut>>,
}

impl Scratch {
    pub const fn new(len: usize) -> Self {
        Self { len, idle: Mutex::new(Vec::new()) }
    }

    pub fn with<T>(&self, work: impl FnOnce(&mut [u8]) -> io::Result<T>) -> io::Result<T> {
        let idle = self.idle.lock().pop();
        let mut map = idle.map_or_else(|| MmapMut::map_anon(self.len), Ok)?;
        let result = work(&mut map);
        self.idle.lock().push(map);
        result
    }

    /// Gives those that are not in use back to the kernel.
    pub fn release_idle(&self) {
        let idle = std::mem::take(&mut *self.idle.lock());
        drop(idle);
    }
}

/// Where holes cannot be punched, the space returns with the whole file.
pub fn punch(file: &File, range: Range<u64>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(file, flags, range.start, range.end.saturating_sub(range.start));
}

pub fn is_aligned(bytes: &[u8]) -> bool {
    (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(PAGE_BYTES)
}

pub fn available_bytes(dir: &Path) -> io::Result<u64> {
    let stats = statvfs(dir).map_err(|errno| about(dir, errno.into()))?;
    Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
}

/// Only the owner can read such a file. The sticky bit has systemd's cleaning of `/var/tmp` spare it.
pub const PRIVATE_MODE: u32 = 0o1600;

/// Options for writing a file with [`PRIVATE_MODE`].
pub fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).mode(PRIVATE_MODE);
    options
}

/// What every file in the folder starts with.
pub fn header() -> Vec<u8> {
    [&MAGIC[..], &SPILL_FORMAT.to_le_bytes()].concat()
}

/// Whether the file has a header. One of another version is an error.
pub fn has_header(file: &File) -> io::Result<bool> {
    let mut found = [0; HEADER_BYTES];
    match file.read_exact_at(&mut found, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
        read => read?,
    }
    let [magic @ .., a, b, c, d] = found;
    match u32::from_le_bytes([a, b, c, d]) {
        version if magic == *MAGIC && version != SPILL_FORMAT => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!(
                "it has spill format {version}, and this weir reads only format {SPILL_FORMAT}"
            ),
        )),
        _ => Ok(magic == *MAGIC),
    }
}

pub fn about(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{:?}: {error}", shown(path)))
}

/// For messages: where a path is that goes through one of this process's descriptors.
pub fn shown(path: &Path) -> PathBuf {
    let link = path.ancestors().find(|link| link.parent() == Some("/proc/self/fd".as_ref()));
    let real =
        link.and_then(|link| Some(link.read_link().ok()?.join(path.strip_prefix(link).ok()?)));
    real.unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spill_that_comes_after_the_close_leaves_the_folder_alone() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path(), 1 << 20, Arc::new(Budget::new(1 << 20)));
        disk.close();
        let page = MmapMut::map_anon(PAGE_BYTES).unwrap();
        assert!(disk.write(&mut [IoSlice::new(&page)]).is_err());
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}
