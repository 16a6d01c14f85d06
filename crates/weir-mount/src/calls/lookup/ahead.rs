//! A task's first look into a crowded directory, taken before the kernel's lock on it.
//!
//! That look takes a round trip to the catalog. Callers that wait together share one, but under the lock
//! they would come one at a time. So it is taken on the way there, within the same system call.

use weir_core::Name;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::lookup::found::Found;
use crate::calls::lookup::placeholder::ends_at;
use crate::error::Result;
use crate::ids::inode::{Dir, Inode};

/// Comes before a LOOKUP is answered.
pub(crate) async fn look_ahead(call: &Call, found: Found) -> Result<Found> {
    if let Ok(Inode::Dir(dir)) = call.fs.inodes.get(found.fuse_ino).as_deref()
        && call.process().task.views.needs_sync(dir.id).is_some()
        && dir.newcomers.join(call.tid)
    {
        let looked = Box::pin(look_if_creating(call, dir)).await;
        looked.inspect_err(|_| call.fs.inodes.forget(found.fuse_ino, 1))?;
    }
    Ok(found)
}

async fn look_if_creating(call: &Call, dir: &Dir) -> Result<()> {
    let path = dir.path();
    if let Syscall::Open { flags, path_address } = syscall::current(call.tid).await
        && flags & libc::O_CREAT != 0
        && let Some(passed) = syscall::path(call.tid, path_address).await
        && let passed = Name::from(&passed[..])
        && ends_at(passed.split().0, &path)
    {
        call.will_look_up(dir.id, &passed.split().1.into());
        call.look(dir.id, &path, |_| ()).await?;
    }
    Ok(())
}
