//! Checking the steps of a path that the kernel has skipped. See [`crate::state::ids::shortcuts`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_process::syscall::{self, Syscall};

use crate::calls::{Access, Call};
use crate::error::{Error, Result, Why};
use crate::state::ids::{Dir, Inode, Want};
use crate::state::link::NamedFile;

/// Two nodes that move directories into each other can make a ring.
const MAX_DEPTH: usize = 2048;

impl Call {
    /// What a path has led the kernel to. If it took a shortcut that is out of date, this gives
    /// `ESTALE`, and the kernel walks the whole path again.
    pub async fn reached(&self, node_id: u64) -> Result<Arc<Inode>> {
        let mut inode = self.fs.inodes.get(node_id)?;
        if let Inode::Placeholder(placeholder) = &*inode {
            self.await_logged(&placeholder.path).await?;
            inode = self.fs.inodes.get(node_id)?;
        }
        let &Inode::Dir(Dir { id: mut dir, .. }) = &*inode else { return Ok(inode) };
        let task = &self.process().task;
        for _ in 0..MAX_DEPTH {
            let Some((link, is_skipped)) = self.fs.inodes.shortcuts.step(dir) else { break };
            if is_skipped && !task.has_checked(dir) && !link.unlinked.load(Relaxed) {
                if self.entry_of(&link).await?.is_none() {
                    return Err(self.walk_again(&link).await);
                }
                task.note_checked(dir);
            }
            dir = link.dir();
        }
        Ok(inode)
    }

    /// The step stays unchecked: a kernel that is only confirming a name ignores the error, and
    /// asks the same directory again.
    async fn walk_again(&self, link: &NamedFile) -> Error {
        let is_second_walk = self.take_second_walk().is_some();
        // The kernel walks again only once, so an `open` must get a node id that suits any file.
        let again = self.second_walk_anywhere(match syscall::current(self.tid).await {
            Syscall::Open { flags, .. } if flags & libc::O_DIRECTORY == 0 => Access(flags).want(),
            _ => Want::Read,
        });
        match is_second_walk {
            true => Why::Stale("another node has moved or removed it").at(&link.path()),
            false => again,
        }
    }
}
