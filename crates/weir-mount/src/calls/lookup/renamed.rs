//! A file that another node renames between two lookups of one call.
//!
//! For a `rename`, the kernel looks up the source and then the target. If both give one FUSE inode, it takes
//! them for two links to one file, and returns 0 with no request. So the target must get another FUSE inode.

use weir_core::Entry;
use weir_node::awaiting::Place;
use weir_process::syscall::Raw;

use crate::calls::call::Call;
use crate::calls::lookup::found::{Found, found};
use crate::error::{Error, Result};
use crate::processes::last_lookups::Lookup;

/// As [`found`], for a thread whose lookup before this one was `last`.
pub(super) async fn found_after(
    call: &Call,
    last: Option<Lookup>,
    place: Place,
    entry: &Entry,
    parent: u64,
) -> Result<Found> {
    let (inodes, name) = (&call.fs.inodes, (place.dir, place.name.clone()));
    let mut now = found(call, place.clone(), entry, parent);
    if let Some(last) = last.filter(|last| last.fuse_ino == now.fuse_ino && last.name != name)
        && Box::pin(Raw::of(call.tid)).await.is_none_or(|raw| raw.is_rename())
    {
        inodes.unkey(last.fuse_ino);
        now = found(call, place, entry, parent);
        inodes.forget(last.fuse_ino, 1);
        // Those who map a growing file must share its FUSE inode. The kernel looks up both names again.
        if now.fuse_ino == last.fuse_ino {
            inodes.forget(now.fuse_ino, 1);
            return Err(Error::plain(libc::ESTALE));
        }
    }
    call.process().last_lookups.note(call.tid, Lookup { fuse_ino: now.fuse_ino, name });
    Ok(now)
}
