//! The folder in which a server keeps its part of the catalog, and its spill.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use weir_core::Level;
use weir_net::{Cluster, NodeSpec};

use crate::log::{Log, Owner};

const CATALOG_DIR: &str = "catalog";
const SPILL_DIR: &str = "spill";
const SET_ASIDE_EXTENSION: &str = "weir-discarded";

/// Locked against a second server. Paths go through its descriptor, so the folders above it may be renamed.
pub(crate) struct DataDir(File);

impl DataDir {
    /// Makes a server's folders, and locks them.
    pub fn occupy(path: &Path) -> io::Result<Self> {
        for dir in [CATALOG_DIR, SPILL_DIR].map(|name| path.join(name)) {
            DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
            remove_set_aside(&dir);
            // Files that were stored with another mode are still of use if they keep it.
            let files = fs::read_dir(dir)?.flatten();
            for file in files.filter(|it| it.file_type().is_ok_and(|kind| kind.is_file())) {
                let _ = fs::set_permissions(
                    file.path(),
                    Permissions::from_mode(weir_store::PRIVATE_MODE),
                );
            }
        }
        let dir = lock(path)?;
        dir.sync_all()?;
        Ok(Self(dir))
    }

    pub fn catalog(&self) -> PathBuf {
        self.path_of(CATALOG_DIR)
    }

    pub fn spill(&self) -> PathBuf {
        self.path_of(SPILL_DIR)
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.0.unlock()
    }

    fn path_of(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

/// Refuses a `data_dir` in which another cluster, another node or a later release keeps its files.
pub fn check_data_dir(cluster: &Cluster, node: &NodeSpec) -> io::Result<()> {
    let owner = Owner { cluster: cluster.fingerprint(), node: node.id };
    Log::check_owner(&node.data_dir.join(CATALOG_DIR), owner)
}

/// The level that the cluster has reached by `node`'s log, if that is on this host.
pub fn stored_level(cluster: &Cluster, node: &NodeSpec) -> Option<Level> {
    let owner = Owner { cluster: cluster.fingerprint(), node: node.id };
    Log::level(&node.data_dir.join(CATALOG_DIR), owner)
}

/// How many parts of unfinished files a stopped server has saved in `data_dir`.
pub fn count_remains(data_dir: &Path) -> io::Result<usize> {
    weir_store::count_remains(&data_dir.join(SPILL_DIR))
}

/// Deletes all that a stopped server keeps in `data_dir`. It gives [`io::ErrorKind::ResourceBusy`]
/// while a server runs there, or another process is discarding it.
pub fn discard(data_dir: &Path) -> io::Result<()> {
    // Several may discard one folder at once, so this makes nothing, and minds nothing being gone.
    let unless_gone = |done: io::Result<()>| match done {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done,
    };
    let dir = match lock(data_dir) {
        Ok(dir) => dir,
        Err(cause) => return unless_gone(Err(cause)),
    };
    let remove = |name| unless_gone(remove_or_set_aside(&data_dir.join(name)));
    [CATALOG_DIR, SPILL_DIR].into_iter().try_for_each(remove)?;
    // Or a power cut would bring them back.
    dir.sync_all()
}

/// On NFS and most FUSE file systems, a deleted file keeps a hidden name until just after its last
/// close, so its folder cannot go yet. It is then renamed, so that nothing in it is ever read again,
/// and nothing more is written there by a server that is still ending.
fn remove_or_set_aside(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{DirectoryNotEmpty, ResourceBusy};
    remove_set_aside(dir);
    match fs::remove_dir_all(dir) {
        Err(error) if matches!(error.kind(), DirectoryNotEmpty | ResourceBusy) => {
            fs::rename(dir, dir.with_extension(SET_ASIDE_EXTENSION))
        }
        removed => removed,
    }
}

/// What is still open stays for the next start or discard.
fn remove_set_aside(dir: &Path) {
    let _ = fs::remove_dir_all(dir.with_extension(SET_ASIDE_EXTENSION));
}

fn lock(data_dir: &Path) -> io::Result<File> {
    let dir = File::open(data_dir)?;
    match dir.try_lock() {
        Ok(()) => Ok(dir),
        Err(TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::ResourceBusy, "another server is using it"))
        }
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}
