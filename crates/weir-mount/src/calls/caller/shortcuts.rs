//! Checking the steps of a path that the kernel has skipped. See [`crate::ids::shortcuts`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_process::syscall::{self, Syscall};

use crate::calls::access::Access;
use crate::calls::call::Call;
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::ids::inode::{Dir, Inode};
use crate::processes::second_walk::Want;

/// Two nodes that move directories into each other can make a ring.
const MAX_DEPTH: usize = 2048;

/// What a path has led the kernel to. If it took a shortcut that is out of date, this gives
/// `ESTALE`, and the kernel walks the whole path again.
pub(crate) async fn reached(call: &Call, node_id: u64) -> Result<Arc<Inode>> {
    let mut inode = call.fs.inodes.get(node_id)?;
    if let Inode::Placeholder(placeholder) = &*inode {
        call.await_logged(&placeholder.path).await?;
        inode = call.fs.inodes.get(node_id)?;
    }
    let &Inode::Dir(Dir { id: mut dir, .. }) = &*inode else { return Ok(inode) };
    let task = &call.process().task;
    for _ in 0..MAX_DEPTH {
        let Some((named, is_skipped)) = call.fs.inodes.shortcuts.step(dir) else { break };
        if is_skipped
            && !named.unlinked.load(Relaxed)
            && let Some(round) = task.views.needs_check(dir)
        {
            let seen = call.seen_by_crowd(named.dir(), &named.place().name);
            if seen.is_none_or(|(_, entry)| entry.inode != named.inode)
                && call.entry_of(&named).await?.is_none()
            {
                return Err(walk_again(call, &named).await);
            }
            task.views.note_checked(dir, round);
        }
        dir = named.dir();
    }
    Ok(inode)
}

/// The step stays unchecked: a kernel that is only confirming a name ignores the error, and
/// asks the same directory again.
async fn walk_again(call: &Call, named: &NamedFile) -> Error {
    let is_second_walk = call.take_second_walk().is_some();
    // The kernel walks again only once, so an `open` must get a node id that suits any file.
    let again = call.second_walk_anywhere(match syscall::current(call.tid).await {
        Syscall::Open { flags, .. } if flags & libc::O_DIRECTORY == 0 => Access(flags).want(),
        _ => Want::Read,
    });
    match is_second_walk {
        true => Why::Stale("another node has moved or removed it").at(&named.path()),
        false => again,
    }
}
