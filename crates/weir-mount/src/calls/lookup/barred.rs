//! A folder's LOOKUP, for a caller that may no longer use names.
//!
//! The kernel drops a name whose LOOKUP fails, for all programs, and with it all that is mounted below.
//! So such a caller is led through folders, and is refused whatever it then asks of them.

use weir_core::{DirView, Kind, Name};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::lookup::found::{self, Found};
use crate::error::{Error, Result, Why};
use crate::ids::inode::Inode;
use crate::waits::waiters::Awaited;

/// Passes on the `error` that a LOOKUP has met, unless that bars its caller and the name is a folder's.
pub(crate) async fn keep_folder(
    call: &Call,
    parent: u64,
    name: Name,
    error: Error,
) -> Result<Found> {
    use Why::{LockLost, Remnant, UnderLostLock, Unidentified};
    let dir = match (&error.why, call.fs.inodes.get(parent).as_deref()) {
        (Remnant | Unidentified | LockLost(_) | UnderLostLock, Ok(Inode::Dir(dir))) => dir.id,
        _ => return Err(error),
    };
    let look = |view: &DirView| {
        let entry = view.get(&name).filter(|entry| matches!(entry.kind, Kind::Dir(_)))?;
        Some((view.info().path.join(&name), entry))
    };
    let seen = call.wait(&name, Awaited::Cluster, call.fs.node.look(dir, look)).await?;
    let (path, entry) = seen.ok_or(error)?;
    Ok(found::found(call, Place { dir, name, path }, &entry, parent))
}
