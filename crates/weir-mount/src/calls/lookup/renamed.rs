//! A file that another node renames between two lookups of one call.
//!
//! For a `rename`, the kernel looks up the source and then the target. If both give one FUSE inode, it takes
//! them for two links to one file, and returns 0 with no request. So it is sent to look both up again.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Topic};
use weir_node::awaiting::Place;
use weir_process::syscall::Raw;

use crate::calls::call::Call;
use crate::calls::lookup::found::{Found, found};
use crate::error::{Error, Result};
use crate::processes::last_lookups::Lookup;
use crate::waits::waiters::Awaited;

/// As [`found`], for a thread whose lookup before this one was `last`.
pub(super) async fn found_after(
    call: &Call,
    last: Option<Lookup>,
    place: Place,
    entry: &Entry,
    parent: u64,
) -> Result<Found> {
    let (inode, name) = (entry.inode, (place.dir, place.name.clone()));
    let renames_here = call.fs.inodes.named_by(inode).map_or(0, |it| it.renames_here.load(Relaxed));
    // The kernel's locks keep this node's renames from coming between one call's two lookups.
    if let Some(last) = last.filter(|last| (last.inode, last.renames_here) == (inode, renames_here))
        && last.name != name
        && Box::pin(Raw::of(call.tid)).await.is_none_or(|raw| raw.is_rename())
    {
        let synced = call.fs.node.sync(Topic::Dir(last.name.0));
        call.wait(&place.path, Awaited::Cluster, synced).await?;
        return Err(Error::plain(libc::ESTALE));
    }
    call.process().last_lookups.note(call.tid, Lookup { inode, name, renames_here });
    Ok(found(call, place, entry, parent))
}
