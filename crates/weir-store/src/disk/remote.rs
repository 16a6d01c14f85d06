//! Calls to the shared disk, which may hang or fail for any time, and reading a file there.
//!
//! Every call runs on a thread that nothing else needs, and holds no lock meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use weir_core::{GenId, NodeId};

use crate::workers::Workers;
use crate::{Damaged, crc};

const THREADS: usize = 8;
const RETRY: Duration = Duration::from_millis(250);
/// A call that takes this long is reported as hung.
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// What has failed is tried again well within this time, so an older error is over.
const ERROR_LASTS: Duration = Duration::from_secs(3);
/// Set in the number of a part, and in that of no segment.
const PART_BIT: u64 = 1 << 63;
const SCRATCH: &str = "scratch-";

/// Who this store is on the shared disk.
pub struct Tenant {
    /// The cluster's folder there.
    pub root: PathBuf,
    pub node: NodeId,
}

pub struct SharedDisk {
    /// Unset without `--overflow`.
    pub tenant: OnceLock<Tenant>,
    pub readers: Arc<Workers>,
    pub writers: Arc<Workers>,
    /// The files that hold parts of this node's blobs, by their numbers.
    pub parts: Mutex<HashMap<u64, Weak<Remote>>>,
    /// The parts that this store has made since it was opened, and not yet deleted.
    pub made_parts: Mutex<BTreeSet<u64>>,
    pub part_bytes: AtomicU64,
    /// The generations whose files there were found damaged or missing.
    pub damaged: Mutex<BTreeSet<GenId>>,
    pub more_damage: tokio::sync::Notify,
    /// The folder that the cluster uses now.
    pub agreed: Mutex<Option<u32>>,
    pub is_closed: AtomicBool,
    /// When each call that is under way began.
    calls: Mutex<BTreeMap<u64, Instant>>,
    next_call: AtomicU64,
    error: Mutex<Option<(Instant, String)>>,
    /// Each [`Kept::Open`] has a clone.
    descriptors: Arc<()>,
    /// Begins the names that [`Self::scratch_path`] gives.
    scratch_prefix: String,
}

/// How a generation's file outlasts its deletion.
enum Kept {
    Open { file: Arc<File>, _counted: Arc<()> },
    Linked(tempfile::TempPath),
}

/// A file on the shared disk, which never changes.
pub struct Remote {
    disk: Arc<SharedDisk>,
    folder: u32,
    pub kind: Kind,
    file: Mutex<Option<Kept>>,
    /// What it adds to [`SharedDisk::part_bytes`].
    part_bytes: AtomicU64,
    /// The disk has refused one of its reads for good, so no other keeps a thread for as long.
    has_bad_block: AtomicBool,
}

pub enum Kind {
    /// A generation's own, at this path in the folder. It is [`Kept`], so that it outlasts its deletion.
    Whole(GenId, PathBuf),
    /// Extents of any of this node's blobs. The index names it by this number, as it does a segment.
    Part(u64),
}

pub fn part_number(folder: u32, nth: u32) -> u64 {
    PART_BIT | u64::from(nth) << 32 | u64::from(folder)
}

pub fn is_part(number: u64) -> bool {
    number & PART_BIT != 0
}

/// It makes no folder above, so nothing is ever written below a bare mount point.
pub fn make_folder(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        made => made.and_then(|()| sync_parent(path)),
    }
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

impl SharedDisk {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            tenant: OnceLock::new(),
            readers: Workers::new(THREADS),
            writers: Workers::new(THREADS),
            parts: Mutex::default(),
            made_parts: Mutex::default(),
            part_bytes: 0.into(),
            damaged: Mutex::default(),
            more_damage: Default::default(),
            agreed: Mutex::default(),
            is_closed: false.into(),
            calls: Mutex::default(),
            next_call: 0.into(),
            error: Mutex::default(),
            descriptors: Arc::default(),
            scratch_prefix: format!("{SCRATCH}{:x}-", RandomState::new().hash_one(())),
        })
    }

    pub fn tenant(&self) -> io::Result<&Tenant> {
        self.tenant
            .get()
            .ok_or_else(|| io::Error::other("this server was started without --overflow"))
    }

    pub fn folder(&self, number: u32) -> io::Result<PathBuf> {
        Ok(self.tenant()?.root.join(format!("{number:08x}")))
    }

    /// A folder whose presence shows that the disk of this one is not away: itself, or the one that has been
    /// made in its place.
    pub fn stand_in_for(&self, folder: u32) -> Option<u32> {
        let agreed = *self.agreed.lock();
        let is_there = |it: &u32| self.folder(*it).is_ok_and(|it| self.watched(|| it.is_dir()));
        [folder].into_iter().chain(agreed).find(is_there)
    }

    /// Unlike a look, this cannot be answered from a cache.
    fn takes_a_write(&self, folder: u32) -> bool {
        let write = || {
            let path = tempfile::TempPath::try_from_path(self.scratch_path(folder)?)?;
            let file = super::private().create_new(true).open(&path)?;
            file.write_all_at(b"?", 0).and_then(|()| file.sync_all())
        };
        self.watched(write).is_ok()
    }

    pub fn note_damage(&self, id: GenId) {
        if self.damaged.lock().insert(id) {
            self.more_damage.notify_one();
        }
    }

    pub fn parts_folder(&self, folder: u32) -> io::Result<PathBuf> {
        self.parts_folder_of(folder, self.tenant()?.node)
    }

    pub fn parts_folder_of(&self, folder: u32, node: NodeId) -> io::Result<PathBuf> {
        Ok(self.folder(folder)?.join(format!("node-{}", node.0)))
    }

    pub fn part_path(&self, number: u64) -> io::Result<PathBuf> {
        Ok(self.parts_folder(number as u32)?.join(format!("{number:x}")))
    }

    /// A new name in this node's folder, which its next server deletes.
    pub fn scratch_path(&self, folder: u32) -> io::Result<PathBuf> {
        let (folder, number) = (self.parts_folder(folder)?, self.next_call.fetch_add(1, Relaxed));
        make_folder(&folder)?;
        Ok(folder.join(format!("{}{number}", self.scratch_prefix)))
    }

    pub fn is_old_scratch(&self, name: &str) -> bool {
        name.starts_with(SCRATCH) && !name.starts_with(&self.scratch_prefix)
    }

    /// The part with this number, whether or not its file is there.
    pub fn part(self: &Arc<Self>, number: u64) -> Arc<Remote> {
        let mut parts = self.parts.lock();
        parts.get(&number).and_then(Weak::upgrade).unwrap_or_else(|| {
            let part = self.remote(number as u32, Kind::Part(number));
            parts.insert(number, Arc::downgrade(&part));
            part
        })
    }

    pub fn remote(self: &Arc<Self>, folder: u32, kind: Kind) -> Arc<Remote> {
        let (file, part_bytes, has_bad_block) = Default::default();
        Arc::new(Remote { disk: self.clone(), folder, kind, file, part_bytes, has_bad_block })
    }

    /// Makes a call in such a way that [`Self::trouble`] knows if it hangs.
    pub fn watched<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = self.next_call.fetch_add(1, Relaxed);
        self.calls.lock().insert(number, Instant::now());
        let result = call();
        self.calls.lock().remove(&number);
        result
    }

    pub fn note(&self, error: &io::Error) {
        let last = self.error.lock().replace((Instant::now(), error.to_string()));
        if last.is_none_or(|(at, _)| at.elapsed() > ERROR_LASTS) {
            tracing::warn!("cannot use the overflow: {error}");
        }
    }

    pub fn trouble(&self) -> Option<String> {
        let longest = self.calls.lock().values().next().map(Instant::elapsed);
        let hung = longest.filter(|it| *it >= HUNG_AFTER).map(|_| "it does not answer".into());
        hung.or_else(|| {
            let error = self.error.lock().clone();
            error.filter(|(at, _)| at.elapsed() < ERROR_LASTS).map(|(_, error)| error)
        })
    }
}

impl Remote {
    pub fn path(&self) -> io::Result<PathBuf> {
        Ok(match &self.kind {
            Kind::Whole(_, name) => self.disk.folder(self.folder)?.join(name),
            Kind::Part(number) => self.disk.part_path(*number)?,
        })
    }

    pub fn count_part_bytes(&self, bytes: u32) {
        self.part_bytes.fetch_add(bytes.into(), Relaxed);
        self.disk.part_bytes.fetch_add(bytes.into(), Relaxed);
    }

    /// Fills `bytes` from `address`, and checks them.
    pub fn read(&self, bytes: &mut [u8], address: u64, expected_crc: u32) -> Result<(), Damaged> {
        self.with_file(
            || true,
            |file| {
                file.read_exact_at(bytes, address)?;
                let wrong = || io::Error::new(ErrorKind::InvalidData, "it fails its checksum");
                (crc(bytes) == expected_crc).then_some(()).ok_or_else(wrong)
            },
        )
    }

    /// Repeats `read` for as long as the disk cannot be reached. It fails only if the disk is there
    /// and the file is missing, short or wrong, or if the disk is well and goes on refusing this read.
    pub fn with_file<T>(
        &self,
        is_wanted: impl Fn() -> bool,
        mut read: impl FnMut(&File) -> io::Result<T>,
    ) -> Result<T, Damaged> {
        let disk = &self.disk;
        let mut refused_since = None;
        // The folder may have come back between a failed read and the look for it.
        let mut had_folder = false;
        while is_wanted() && !disk.is_closed.load(Relaxed) {
            let error = match disk.watched(|| read(&*self.open()?)) {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let is_damage = match error.kind() {
                ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                    disk.stand_in_for(self.folder).is_some()
                }
                _ => self.is_bad_block(&error, &mut refused_since),
            };
            // A descriptor may have gone stale, and a damaged file may be restored.
            let stale = self.file.lock().take_if(|it| is_damage || matches!(it, Kept::Open { .. }));
            disk.watched(|| drop(stale));
            match (std::mem::replace(&mut had_folder, is_damage), is_damage) {
                (true, true) => return Err(self.damaged(&error)),
                (false, true) => {}
                (_, false) => disk.note(&error),
            }
            std::thread::sleep(RETRY);
        }
        Err(Damaged("the store has closed".into()))
    }

    /// `since` follows for how long a disk that takes writes has given a read nothing but such errors.
    fn is_bad_block(&self, error: &io::Error, since: &mut Option<Instant>) -> bool {
        let is_refused =
            matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
                && self.disk.takes_a_write(self.folder);
        *since = is_refused.then(|| since.unwrap_or_else(Instant::now));
        let is_known =
            matches!(self.kind, Kind::Whole(id, _) if self.disk.damaged.lock().contains(&id));
        let has_lasted = is_known || since.is_some_and(|it| it.elapsed() >= HUNG_AFTER);
        is_refused && (self.has_bad_block.fetch_or(has_lasted, Relaxed) || has_lasted)
    }

    fn open(&self) -> io::Result<Arc<File>> {
        let link = match &*self.file.lock() {
            Some(Kept::Open { file, .. }) => return Ok(file.clone()),
            Some(Kept::Linked(link)) => Some(link.to_path_buf()),
            None => None,
        };
        if let Some(link) = link {
            return File::open(link).map(Arc::new);
        }
        let file = Arc::new(File::open(self.path()?)?);
        if let Kind::Whole(..) = self.kind
            && let Some(kept) = self.keep(&file)
        {
            let earlier = self.file.lock().replace(kept);
            drop(earlier);
        }
        Ok(file)
    }

    /// Open files take a quarter of the server's descriptors, or half while the disk refuses links. A full
    /// one does, and its readers must go on, since they are what frees it.
    fn keep(&self, file: &Arc<File>) -> Option<Kept> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let open_within = |most| {
            let counted = self.disk.descriptors.clone();
            (Arc::strong_count(&counted) as u64 <= most)
                .then(|| Kept::Open { file: file.clone(), _counted: counted })
        };
        let link = || {
            let link = self.disk.scratch_path(self.folder)?;
            fs::hard_link(self.path()?, &link)?;
            tempfile::TempPath::try_from_path(link).map(Kept::Linked)
        };
        open_within(limit / 4).or_else(|| link().ok()).or_else(|| open_within(limit / 2))
    }

    fn damaged(&self, error: &io::Error) -> Damaged {
        if let Kind::Whole(id, _) = self.kind {
            self.disk.note_damage(id);
        }
        let message = format!("cannot read {:?}: {error}", self.path().unwrap_or_default());
        tracing::warn!("{message}");
        Damaged(message.into())
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.disk.part_bytes.fetch_sub(*self.part_bytes.get_mut(), Relaxed);
        // Even a close may hang.
        if let Some(file) = self.file.get_mut().take() {
            self.disk.readers.run(false, move || drop(file));
        }
    }
}
