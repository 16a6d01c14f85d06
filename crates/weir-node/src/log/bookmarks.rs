//! This node's [`Bookmarks`], in the cluster's folder: apart from the disk that they check.
//!
//! That folder may be read-only or hang, so a thread writes them and nothing waits long for it.
//! The file is overwritten in place, and one that is torn counts as none.
//!
//! It names the inode that it was written to, and soon after each change it moves to a new one. So a copy
//! that is put back from a backup shows, whether that makes a file or overwrites this one.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use weir_core::{Bookmarks, decode, encode};
use weir_store::crc;

use super::Owner;

const DIR: &str = "bookmarks";

/// How long a server that is stopping waits for the last write.
const PATIENCE: Duration = Duration::from_secs(3);

/// The file moves to a new inode no more often than this.
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// The extension of the file that is to take its place.
const DRAFT: &str = "weir-new";

/// Its number, which is given again, and when it was made, which not all storage knows.
type Inode = (u64, Option<SystemTime>);

#[derive(Default)]
pub(crate) struct BookmarkFile {
    next: Mutex<Option<Work>>,
    changed: Condvar,
}

struct Work {
    /// `None` deletes the file.
    bookmarks: Option<Bookmarks>,
    /// With the last, dropped once it is done.
    done: Option<oneshot::Sender<()>>,
}

impl BookmarkFile {
    /// Gives what the file holds, and starts the thread that keeps it.
    pub fn open(cluster_dir: &Path, owner: Owner) -> io::Result<(Arc<Self>, Bookmarks)> {
        let path = cluster_dir.join(DIR).join(owner.node.0.to_string());
        let found = match read(&path, owner) {
            Ok(found) => found,
            Err(cause) if cause.kind() == ErrorKind::NotFound => Bookmarks::default(),
            Err(cause) => {
                return Err(io::Error::new(cause.kind(), format!("cannot read {path:?}: {cause}")));
            }
        };
        let file = Arc::<Self>::default();
        let kept = file.clone();
        std::thread::Builder::new()
            .name("bookmarks".into())
            .spawn(move || kept.run(path, owner))?;
        Ok((file, found))
    }

    /// Takes the place of any that are not written yet.
    pub fn write(&self, bookmarks: Bookmarks) {
        self.give(Work { bookmarks: Some(bookmarks), done: None });
    }

    /// Writes the last ones, or with none deletes the file.
    pub async fn close(&self, bookmarks: Option<Bookmarks>) {
        let (done, is_done) = oneshot::channel();
        self.give(Work { bookmarks, done: Some(done) });
        drop(tokio::time::timeout(PATIENCE, is_done).await);
    }

    fn give(&self, work: Work) {
        let mut next = self.next.lock();
        if next.as_ref().is_none_or(|next| next.done.is_none()) {
            *next = Some(work);
            self.changed.notify_one();
        }
    }

    fn run(&self, path: PathBuf, owner: Owner) {
        let (mut has_failed, mut unrenewed, mut renew_at) = (false, None, Instant::now());
        loop {
            let mut next = self.next.lock();
            match unrenewed {
                Some(_) => {
                    _ = self.changed.wait_while_until(&mut next, |it| it.is_none(), renew_at)
                }
                None => self.changed.wait_while(&mut next, |next| next.is_none()),
            }
            let work = next.take();
            drop(next);
            let (mut written, mut done) = (Ok(()), None);
            if let Some(work) = work {
                written = match &work.bookmarks {
                    Some(bookmarks) => write(&path, owner, bookmarks),
                    None => remove(&path),
                };
                (unrenewed, done) = (work.bookmarks.filter(|_| written.is_ok()), work.done);
            }
            if let Some(last) = unrenewed.take_if(|_| done.is_some() || renew_at <= Instant::now())
            {
                written = renew(&path, owner, &last);
                renew_at = Instant::now() + RENEW_EVERY;
            }
            if let (false, Err(cause)) = (has_failed, &written) {
                tracing::warn!("cannot write {path:?}, by which an old disk is known: {cause}");
            }
            has_failed = written.is_err();
            if done.is_some() {
                return;
            }
        }
    }
}

/// Deletes every node's bookmarks, once the catalog that they speak of is discarded. The cluster's
/// folder may be one that its user had, so what no node is numbered like stays.
pub fn discard_bookmarks(cluster_dir: &Path) -> io::Result<()> {
    let dir = cluster_dir.join(DIR);
    let entries = match fs::read_dir(&dir) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name().into_string().unwrap_or_default();
        let number = name.strip_suffix(&format!(".{DRAFT}")).unwrap_or(&name);
        let is_numbered = number.parse::<u16>().is_ok();
        if is_numbered && !entry.path().is_dir() {
            match fs::remove_file(entry.path()) {
                Err(cause) if cause.kind() != ErrorKind::NotFound => return Err(cause),
                _ => {}
            }
        }
    }
    File::open(&dir)?.sync_all()?;
    let _ = fs::remove_dir(dir);
    Ok(())
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path).and_then(|()| File::open(path.with_file_name(""))?.sync_all()) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        done => done,
    }
}

/// The file is the body's length and checksum, and the body.
fn write(path: &Path, owner: Owner, bookmarks: &Bookmarks) -> io::Result<()> {
    let open = || weir_store::private().create(true).truncate(false).open(path);
    let file = open().or_else(|_| {
        // Another node may be making it too.
        let made = DirBuilder::new().mode(0o700).create(path.with_file_name(""));
        open().map_err(|cause| made.err().unwrap_or(cause))
    })?;
    let mut body = Vec::new();
    encode(&(owner.cluster, bookmarks, inode_of(&file)?), &mut body).map_err(io::Error::other)?;
    let head = [body.len() as u32, crc(&body)].map(u32::to_le_bytes);
    file.write_all_at(&[head.as_flattened(), &body].concat(), 0)?;
    file.sync_data()
}

fn renew(path: &Path, owner: Owner, bookmarks: &Bookmarks) -> io::Result<()> {
    let draft = path.with_extension(DRAFT);
    write(&draft, owner, bookmarks)?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name(""))?.sync_all()
}

fn read(path: &Path, owner: Owner) -> io::Result<Bookmarks> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.read_to_end(&mut bytes)?;
    Ok(parse(&bytes, owner, inode_of(&file)?).unwrap_or_default())
}

fn inode_of(file: &File) -> io::Result<Inode> {
    file.metadata().map(|found| (found.ino(), found.created().ok()))
}

fn parse(bytes: &[u8], owner: Owner, found_in: Inode) -> Option<Bookmarks> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let body = Some(body).filter(|body| crc(body) == u32::from_le_bytes(*checksum))?;
    // Until log format 6, it named no inode.
    let older = |_| decode(body).map(|(cluster, bookmarks)| (cluster, bookmarks, found_in));
    let (cluster, bookmarks, (number, made)): (u64, Bookmarks, Inode) =
        decode(body).or_else(older).ok()?;
    let is_same =
        number == found_in.0 && made.zip(found_in.1).is_none_or(|(then, now)| then == now);
    (cluster == owner.cluster).then(|| if is_same { bookmarks } else { bookmarks.restored() })
}
