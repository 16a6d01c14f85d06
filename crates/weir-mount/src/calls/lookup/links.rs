//! READLINK. It holds no lock and comes in the middle of any call's path, so a reader can wait in it.

use weir_core::{Kind, Name};
use weir_process::syscall;

use crate::calls::call::Call;
use crate::calls::caller::inputs;
use crate::error::{Error, Result};
use crate::ids::inode::Inode;

pub(crate) async fn readlink(call: &Call, node_id: u64) -> Result<Name> {
    match &*call.fs.inodes.get(node_id)? {
        Inode::Placeholder(placeholder) => {
            match inputs::await_name(call, &placeholder.path).await? {
                true => look_again(call, &placeholder.path).await,
                false => Err(Error::plain(libc::ESTALE)),
            }
        }
        inode => match inode.named().map(|named| named.last_entry().kind) {
            Some(Kind::Symlink(target)) => Ok(target),
            _ => Err(Error::plain(libc::EINVAL)),
        },
    }
}

/// A link to its own name has the kernel look that up afresh, and does not use up its one retry.
async fn look_again(call: &Call, link: &Name) -> Result<Name> {
    match syscall::reads_link(call.tid).await {
        true => Err(Error::plain(libc::ESTALE)),
        false => Ok(link.split().1.into()),
    }
}
