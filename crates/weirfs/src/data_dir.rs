//! A node's `data_dir`, whose lock says whether its server runs here, and as which process.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use weir_net::{Cluster, NodeSpec};

use crate::{private, record_files, text};

const FILE_NAME: &str = "lock";
/// Its lock is held by the process that is to start the next server: a supervisor, or one that restarts itself.
const KEEPER_NAME: &str = "keeper";
/// The last [sentence](crate::sentence) that was served here.
pub const SERVED_NAME: &str = "discarded";
/// When its server last became a member.
pub const JOINED_NAME: &str = "joined";

/// Held until it is dropped or the process ends.
pub type Lock = File;

/// Makes `data_dir`, for its owner only, and locks it.
pub fn lock(data_dir: &Path) -> Result<Lock> {
    lock_file(data_dir, FILE_NAME)
}

/// Says that a server is to come whenever there is none.
pub fn lock_as_keeper(data_dir: &Path) -> Result<Lock> {
    lock_file(data_dir, KEEPER_NAME)
}

fn lock_file(data_dir: &Path, name: &str) -> Result<Lock> {
    let shown = text::path(data_dir);
    let open = || {
        private::make(data_dir)?;
        anyhow::Ok(File::create(data_dir.join(name))?)
    };
    let file = open().with_context(|| format!("cannot use {shown} as the node's data_dir"))?;
    let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) else {
        return Ok(file);
    };
    match lock_on(data_dir, name).and_then(|lock| lock.pid) {
        Some(pid) => bail!("this node already runs, as process {pid}"),
        None => bail!("cannot lock {shown}: {error}; a data_dir belongs on a local disk"),
    }
}

/// The process that holds the lock. The holder itself must not ask: closing the file would unlock it.
pub fn holder(data_dir: &Path) -> Option<Pid> {
    lock_on(data_dir, FILE_NAME)?.pid
}

/// The same for [`lock_as_keeper`].
pub fn keeper(data_dir: &Path) -> Option<Pid> {
    lock_on(data_dir, KEEPER_NAME)?.pid
}

pub fn has_keeper(data_dir: &Path) -> bool {
    lock_on(data_dir, KEEPER_NAME).is_some()
}

/// Whether a server runs here, or is about to again.
pub fn is_in_use(data_dir: &Path) -> bool {
    holder(data_dir).or_else(|| keeper(data_dir)).is_some()
}

/// Also from a container, in which the holder has no id.
pub fn is_held(data_dir: &Path) -> bool {
    lock_on(data_dir, FILE_NAME).is_some()
}

fn lock_on(data_dir: &Path, name: &str) -> Option<Flock> {
    let file = File::open(data_dir.join(name)).ok()?;
    fcntl_getlk(file, &Flock::from(FlockType::WriteLock)).ok()?
}

/// Refuses a `data_dir` that another user owns, or in which another cluster or node keeps its files.
pub fn check(cluster: &Cluster, node: &NodeSpec) -> Result<()> {
    private::check(&node.data_dir)?;
    weir_node::check_data_dir(cluster, node).with_context(|| {
        format!("the data_dir of {}, {}, is left as it is", node.name, text::path(&node.data_dir))
    })
}

/// Deletes all that a stopped server kept. Anything else in `data_dir` is not weir's to delete.
pub async fn wipe(data_dir: &Path) -> Result<()> {
    private::check(data_dir)?;
    // Another process that is wiping it lets go in a moment. A server does not.
    let deadline = Instant::now() + Duration::from_secs(2);
    while let Err(error) = weir_node::discard(data_dir) {
        if error.kind() != std::io::ErrorKind::ResourceBusy || Instant::now() >= deadline {
            return Err(error).context(format!("cannot empty {}", text::path(data_dir)));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    record_files::delete(&data_dir.join(record_files::NAME));
    for name in [
        crate::task::SOCKET_NAME,
        crate::task::sight::SOCKET_NAME,
        SERVED_NAME,
        JOINED_NAME,
        KEEPER_NAME,
        FILE_NAME,
    ] {
        let _ = std::fs::remove_file(data_dir.join(name));
    }
    crate::task::preload::uninstall(data_dir);
    let _ = std::fs::remove_dir(data_dir);
    Ok(())
}
