//! A file that another node renames between two lookups of one call.
//!
//! For a `rename`, the kernel looks up the source and then the target. If both give one FUSE inode, it takes
//! them for two links to one file, and returns 0 with no request. So a file's target gets another FUSE inode.
//! The kernel keeps a directory's locks and a pipe's bytes by that, so for those it must look both up again.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, Kind, Topic};
use weir_node::awaiting::Place;
use weir_process::syscall::Raw;

use crate::calls::call::Call;
use crate::calls::lookup::found::{Found, found};
use crate::error::{Error, Result};
use crate::processes::last_lookups::Lookup;
use crate::waits::waiters::Awaited;

/// The kernel takes a first `ESTALE` for a name that it has cached as a reason to look up that name alone.
const MOST_REFUSALS: u8 = 2;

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
    let mut now = found(call, place.clone(), entry, parent);
    if let Some(last) = last
        && (last.fuse_ino, last.renames_here) == (now.fuse_ino, renames_here)
        && last.name != name
        && last.refusals < MOST_REFUSALS
        && Box::pin(Raw::of(call.tid)).await.is_none_or(|raw| raw.is_rename())
    {
        if matches!(entry.kind, Kind::File(_) | Kind::Symlink(_)) {
            call.fs.inodes.unkey(last.fuse_ino);
            now = found(call, place.clone(), entry, parent);
            call.fs.inodes.forget(last.fuse_ino, 1);
        }
        // A growing file that is mapped cannot have another either.
        if now.fuse_ino == last.fuse_ino {
            call.fs.inodes.forget(now.fuse_ino, 1);
            let synced = call.fs.node.sync(Topic::Dir(last.name.0));
            call.process()
                .last_lookups
                .note(call.tid, Lookup { refusals: last.refusals + 1, ..last });
            call.wait(&place.path, Awaited::Cluster, synced).await?;
            return Err(Error::plain(libc::ESTALE));
        }
    }
    let lookup = Lookup { fuse_ino: now.fuse_ino, name, renames_here, refusals: 0 };
    call.process().last_lookups.note(call.tid, lookup);
    Ok(now)
}
