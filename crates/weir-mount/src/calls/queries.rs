//! `access`, `statfs` and extended attributes.

use weir_core::State;

use crate::calls::Call;
use crate::error::{Error, Result};
use crate::state::handles::Content;
use crate::state::ids::{FileNode, Inode};
use crate::state::sizes::safe_size;

impl Call {
    pub async fn access(&self, node_id: u64, wanted: u16) -> Result<()> {
        match self.reached(node_id).await?.as_ref() {
            Inode::Placeholder(_) => self.getattr(node_id, false).await.map(drop),
            Inode::File(node) => self.permit(node.link.last_entry().meta.mode, wanted),
            Inode::Dir(_) | Inode::Special(_) => Ok(()),
        }
    }

    /// weir's own attributes. Asking never waits for a commit.
    pub async fn getxattr(&self, node_id: u64, name: &[u8]) -> Result<Vec<u8>> {
        // The library asks this before a `stat`, which for a writer must not wait.
        if self.dir_path(node_id).is_some() {
            return Err(Error::plain(libc::ENODATA));
        }
        let inode = self.reached(node_id).await?;
        let (state, safe_bytes) = match &*inode {
            Inode::Placeholder(_) => return Err(Error::plain(libc::ENOENT)),
            Inode::File(node) if name == weir_preload::board::WATCH.to_bytes() => {
                let watch = self.watch(node).await.ok_or(Error::plain(libc::ENODATA))?;
                return Ok(watch.to_bytes().into());
            }
            Inode::File(node) if name == b"user.weir.cut_short" => {
                let id = node.generation().ok_or(Error::plain(libc::ESTALE))?;
                let (entry, _) = self.measure(&node.link, id).await?;
                let is_cut_short = entry.generation(id).is_some_and(|it| it.is_cut_short());
                return Ok(is_cut_short.to_string().into());
            }
            Inode::File(node) if name.starts_with(b"user.weir.") => self.condition(node).await?,
            _ => return Err(Error::plain(libc::ENODATA)),
        };
        match name {
            b"user.weir.state" => Ok(state.into()),
            b"user.weir.safe_bytes" => Ok(safe_bytes.to_string().into()),
            _ => Err(Error::plain(libc::ENODATA)),
        }
    }

    async fn condition(&self, node: &FileNode) -> Result<(&'static str, u64)> {
        let stale = || Error::plain(libc::ESTALE);
        let (id, arrived) = match node.open_file().map(|file| file.content()) {
            Some(Content::Reader(reader)) => match reader.try_size() {
                Some(Ok(size)) => return Ok(("committed", size)),
                Some(Err(_)) => return Ok(("failed", reader.reading.safe_bytes())),
                None => (reader.reading.id(), reader.reading.safe_bytes()),
            },
            _ => (node.generation().ok_or_else(stale)?, 0),
        };
        let (entry, safe_bytes) = self.measure(&node.link, id).await?;
        let generation = entry.generation(id).ok_or_else(stale)?;
        let state = match generation.state {
            State::Growing => "growing",
            State::Failed(_) => "failed",
            _ if generation.is_lost() => "failed",
            State::Committed(_) | State::Freed(_) => "committed",
        };
        Ok((state, safe_size(generation, safe_bytes.max(arrived))))
    }

    /// The cluster's capacity and free room in bytes, taking this node as typical.
    pub fn statfs(&self) -> (u64, u64) {
        let usage = self.fs.node.usage();
        let nodes = self.fs.node.roster(|roster| roster.staying().count()) as u64;
        let capacity = usage.memory_cap_bytes.saturating_add(usage.spill_limit_bytes);
        let free = capacity.saturating_sub(usage.kept_memory_bytes + usage.spill_bytes);
        let of_cluster = |bytes: u64| (bytes / 2).saturating_mul(nodes);
        (of_cluster(capacity), of_cluster(free))
    }
}
