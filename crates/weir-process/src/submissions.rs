//! What a process has asked of io_uring. The entries that it submits stay in its memory until it
//! uses their places again.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use super::{descriptors, sight};

const RING_NAME: &str = "anon_inode:[io_uring]";
/// Where a ring's file has its entries, as `maps` shows it.
const ENTRIES_OFFSET: &str = "10000000";
const ENTRY_BYTES: usize = 64;
const FIXED_FILE: u8 = 1;
const BUFFER_SELECT: u8 = 1 << 5;

/// Where the entries of each of a process's rings are. `None` if it has no ring.
pub type Queues = Option<Arc<[Range<u64>]>>;

/// One process's rings. Making one maps shared memory, so they are looked for again only when the
/// amount of that has changed.
#[derive(Default)]
pub struct Rings {
    known: Mutex<Known>,
    /// When the last look began, and what it found. Held during a look: thousands of threads may ask
    /// at once, and their process's map is then large.
    look: tokio::sync::Mutex<Option<(Instant, Queues)>>,
}

#[derive(Default)]
struct Known {
    statm: Option<File>,
    last: Option<(u64, Queues)>,
}

/// A read or a write.
pub struct Entry {
    pub is_read: bool,
    /// `None` for one of the ring's own table.
    pub descriptor: Option<u32>,
    /// `None` for the file's own position.
    pub offset: Option<u64>,
    /// `None` unless it names one ordinary buffer.
    pub buffer_bytes: Option<usize>,
}

impl Rings {
    /// Whether it is known to have none. This costs one system call, and never blocks.
    pub fn are_none(&self, tid: u32) -> bool {
        let known = &mut *self.known.lock();
        let Some((pages, None)) = known.last else { return false };
        known.pages_not_private(tid) == Some(pages)
    }

    pub async fn find(&self, tid: u32) -> Queues {
        let asked_at = Instant::now();
        let mut last = self.look.lock().await;
        if let Some((_, queues)) = last.as_ref().filter(|(began_at, _)| *began_at > asked_at) {
            return queues.clone();
        }
        let began_at = Instant::now();
        let queues = self.look_for(tid).await;
        // A thread that has ended sees nothing, which says nothing of the others.
        if queues.is_some() || self.known.lock().pages_not_private(tid).is_some() {
            *last = Some((began_at, queues.clone()));
        }
        queues
    }

    async fn look_for(&self, tid: u32) -> Queues {
        let (pages, last) = {
            let known = &mut *self.known.lock();
            (known.pages_not_private(tid)?, known.last.clone())
        };
        if let Some((_, queues)) = last.filter(|last| last.0 == pages) {
            return queues;
        }
        let maps = sight::aside(move || super::text_of(&format!("/proc/{tid}/maps")).ok()).await;
        let Some(maps) = maps else { return has_ring_descriptor(tid).then(Arc::default) };
        let queues = Arc::from_iter(maps.lines().filter_map(queue_on));
        let queues = (!queues.is_empty() || has_ring_descriptor(tid)).then_some(queues);
        self.known.lock().last = Some((pages, queues.clone()));
        queues
    }

    /// For a process that has ended.
    pub fn forget(&self) {
        *self.known.lock() = Known::default();
    }

    /// Looks for a ring that was made in memory that the process already had.
    pub fn look_again(&self, tid: u32) {
        if has_ring_descriptor(tid) {
            self.known.lock().last.take_if(|last| last.1.is_none());
        }
    }
}

impl Known {
    fn pages_not_private(&mut self, tid: u32) -> Option<u64> {
        let read = |statm: &File| {
            let mut line = [0; 160];
            let len = statm.read_at(&mut line, 0).ok()?;
            let mut pages = str::from_utf8(&line[..len]).ok()?.split(' ').map(str::parse::<u64>);
            let (all, private) = (pages.next()?.ok()?, pages.nth(4)?.ok()?);
            all.checked_sub(private).filter(|_| all > 0)
        };
        // The thread whose file this is may have ended.
        self.statm.as_ref().and_then(read).or_else(|| {
            let statm = File::open(format!("/proc/{tid}/task/{tid}/statm")).ok()?;
            let pages = read(&statm);
            self.statm = Some(statm).filter(|statm| descriptors::is_spare(statm));
            pages
        })
    }
}

fn queue_on(line: &str) -> Option<Range<u64>> {
    let mut words = line.strip_suffix(RING_NAME)?.split(' ');
    let (start, end) = words.next()?.split_once('-')?;
    let range = u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
    (words.nth(1)? == ENTRIES_OFFSET).then_some(range)
}

fn has_ring_descriptor(tid: u32) -> bool {
    let mut open = fs::read_dir(format!("/proc/{tid}/fd")).into_iter().flatten().flatten();
    open.any(|it| fs::read_link(it.path()).is_ok_and(|target| target.as_os_str() == RING_NAME))
}

/// Those that can be seen.
pub async fn entries(tid: u32, queues: &[Range<u64>]) -> Vec<Entry> {
    let mut entries = Vec::new();
    for queue in queues {
        for start in queue.clone().step_by(sight::MOST_BYTES) {
            let bytes = sight::memory(tid, start, (queue.end - start) as usize).await;
            entries.extend(bytes.unwrap_or_default().as_chunks().0.iter().filter_map(Entry::parse));
        }
    }
    entries
}

impl Entry {
    fn parse(bytes: &[u8; ENTRY_BYTES]) -> Option<Self> {
        // Vectored, with a registered buffer, plain, and vectored with a registered buffer.
        let is_read = match bytes[0] {
            1 | 4 | 22 | 60 => true,
            2 | 5 | 23 | 61 => false,
            _ => return None,
        };
        let descriptor = u32::from_ne_bytes(*bytes[4..].first_chunk()?);
        let offset = u64::from_ne_bytes(*bytes[8..].first_chunk()?);
        let len = u32::from_ne_bytes(*bytes[24..].first_chunk()?);
        let is_plain = matches!(bytes[0], 22 | 23) && bytes[1] & BUFFER_SELECT == 0;
        Some(Self {
            is_read,
            buffer_bytes: is_plain.then_some(len as usize),
            descriptor: (bytes[1] & FIXED_FILE == 0).then_some(descriptor),
            offset: (offset != u64::MAX).then_some(offset),
        })
    }
}

/// The thread's descriptors that have one of these inode numbers, each with its position.
pub async fn positions(tid: u32, inodes: [u64; 2]) -> Vec<(u32, u64)> {
    let position = move |descriptor: fs::DirEntry| {
        let text = fs::read_to_string(descriptor.path()).ok()?;
        let field = |name| {
            text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok())
        };
        inodes.contains(&field("ino:")?).then_some(())?;
        Some((descriptor.file_name().to_str()?.parse().ok()?, field("pos:")?))
    };
    let look = move || {
        let open = fs::read_dir(format!("/proc/{tid}/fdinfo")).ok()?;
        Some(open.flatten().filter_map(position).collect())
    };
    sight::aside(look).await.unwrap_or_default()
}
