//! The overflow: a folder on a shared disk, for what fits in neither memory nor spill.
//!
//! | Below the cluster's folder there | Holds |
//! |---|---|
//! | `LINEAGE.number` | The number of the folder that this catalog uses. A bare mount point, or another disk, has none or another |
//! | `NUMBER/shard-N/` | Whole generations, which any node reads: see `whole` |
//! | `NUMBER/node-N/` | Parts of one node's copies: see `parts`. Also its `scratch-…` names, which mean nothing once their server has ended |
//!
//! A sweep deletes what a catalog does not know, so each catalog has a folder of its own. An empty one may
//! be standing in for one that will be put back.

mod parts;
mod table;
mod whole;

use std::fs::{self, DirBuilder};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::oneshot;
use weir_core::{GenId, NodeId};

pub use self::whole::{Draft, Stored};
use crate::blob::Shared;
use crate::disk::remote::{SharedDisk, Tenant, make_folder, sync_parent};

/// Ends the name of a file that is not synced yet.
const DRAFT: &str = ".draft";

/// A store's way to the shared disk. Its calls may wait for ever, and can be cancelled.
#[derive(Clone)]
pub struct Overflow(pub(crate) Arc<Shared>);

impl Overflow {
    /// Names the cluster's folder on the shared disk. It touches nothing there.
    pub fn set_root(&self, root: PathBuf, node: NodeId) {
        self.0.overflow.tenant.get_or_init(|| Tenant { root, node });
    }

    /// The number of the folder of the catalog with this `lineage`, which is made if the root has none.
    pub async fn folder(
        &self,
        lineage: u64,
        may_make_root: bool,
        check_owner: fn(&fs::Metadata) -> io::Result<()>,
        claim: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<u32> {
        self.call(move |disk| {
            let root = &disk.tenant()?.root;
            if may_make_root {
                DirBuilder::new().recursive(true).mode(0o700).create(root)?;
                sync_parent(root)?;
            }
            // Another user's link may lead to a folder of this one's.
            let owners = [root.symlink_metadata(), root.metadata()];
            owners.iter().flatten().try_for_each(check_owner)?;
            if owners[1].is_ok() {
                claim()?;
            }
            let path = root.join(format!("{lineage:016x}.number"));
            match read_number(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => found(disk, &path),
                read => read,
            }
        })
        .await
    }

    /// A clause that says why the shared disk cannot be used, if a call has lately failed or is hung.
    pub fn trouble(&self) -> Option<String> {
        self.0.overflow.trouble()
    }

    /// The generations whose files there this node has found damaged or missing.
    pub fn damaged(&self) -> Vec<GenId> {
        self.0.overflow.damaged.lock().iter().copied().collect()
    }

    /// Returns once there are more of those than when it last did.
    pub async fn more_damage(&self) {
        self.0.overflow.more_damage.notified().await;
    }

    /// Names the folder that most nodes see. While that is there, any other that is missing is gone for good.
    pub fn agree_on(&self, folder: Option<u32>) {
        *self.0.overflow.agreed.lock() = folder;
    }

    pub fn forget_damage(&self, id: GenId) {
        self.0.overflow.damaged.lock().remove(&id);
    }

    /// Deletes the scratch names that this node's earlier servers have left.
    pub async fn sweep_scratch(&self, folder: u32) -> io::Result<()> {
        self.call(move |disk| {
            let folder = disk.parts_folder(folder)?;
            let mut names = names_in(&folder)?.into_iter().filter(|it| disk.is_old_scratch(it));
            names.try_for_each(|name| remove(&folder.join(name)))
        })
        .await
    }

    /// The size of this node's parts.
    pub fn part_bytes(&self) -> u64 {
        self.0.overflow.part_bytes.load(Relaxed)
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Arc<SharedDisk>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let ((reply, result), disk) = (oneshot::channel(), self.0.overflow.clone());
        self.0.overflow.writers.run(false, move || {
            drop(reply.send(disk.watched(|| call(&disk)).inspect_err(|error| disk.note(error))));
        });
        result.await.map_err(io::Error::other)?
    }
}

/// Makes a folder in the root, and gives the number of whichever node's was first written to `path`.
fn found(disk: &SharedDisk, path: &Path) -> io::Result<u32> {
    let number = random();
    let folder = disk.folder(number)?;
    make_folder(&folder).map_err(|error| match error.kind() {
        ErrorKind::NotFound => io::Error::other(
            "the folder is missing; bring it back, or make it again if it is gone for good",
        ),
        _ => error,
    })?;
    if let Err(error) = write_number(path, number) {
        fs::remove_dir(folder)?;
        if error.kind() != ErrorKind::AlreadyExists {
            return Err(error);
        }
    }
    sync_parent(path)?;
    read_number(path)
}

/// The file appears whole, and never in place of another.
fn write_number(path: &Path, number: u32) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    writeln!(file, "{number:08x}")?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path).map(drop).map_err(|it| it.error)
}

fn read_number(path: &Path) -> io::Result<u32> {
    let damaged = |_| io::Error::other(format!("{path:?} is damaged"));
    u32::from_str_radix(fs::read_to_string(path)?.trim(), 16).map_err(damaged)
}

/// The names in a folder that may not have been made yet.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect(),
    }
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn random() -> u32 {
    RandomState::new().hash_one(()) as u32
}
