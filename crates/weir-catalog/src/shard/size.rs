//! What a shard costs in memory, and which commands make it larger.

use super::{Dir, Shard};
use crate::{ShardOp, State};

/// A directory's place in the shard's map, with its share of spare room.
const DIR_BYTES: usize = 352;
/// A directory in a snapshot, without its path and entries.
const STORED_DIR_BYTES: usize = 52;

impl Dir {
    /// The part of its cost that varies.
    pub(super) fn content_bytes(&self) -> usize {
        self.info.path.len() + self.members.len() * 2 * size_of::<u64>() + self.entries.heap_bytes()
    }
}

impl Shard {
    pub fn heap_bytes(&self) -> usize {
        let derived_bytes =
            self.places.heap_bytes() + self.index.heap_bytes() + self.transfers.heap_bytes();
        self.dirs.len() * DIR_BYTES
            + self.content_bytes
            + derived_bytes
            + self.arrivals.heap_bytes()
            + self.receipts.heap_bytes()
            + self.splits.heap_bytes()
            + self.takers.heap_bytes()
            + self.errands.heap_bytes()
            + self.saving.heap_bytes()
            + self.scans.heap_bytes()
            + self.stores.heap_bytes()
    }

    pub fn snapshot_bytes(&self) -> usize {
        self.dirs.len() * STORED_DIR_BYTES
            + self.content_bytes
            + self.receipts.heap_bytes()
            + self.splits.heap_bytes()
            + self.scans.heap_bytes() / 4
    }

    /// Whether `op` would add a name, or copies to one that has none. A `mkdir` that has begun may
    /// end, and files may be renamed and written again.
    pub fn would_grow(&self, op: &ShardOp) -> bool {
        match op {
            ShardOp::For(_, op) => self.would_grow(op),
            ShardOp::MakeDir { .. } | ShardOp::Grant { .. } => true,
            ShardOp::Store(op) => matches!(**op, crate::StoreOp::Mkdir(_)),
            ShardOp::MakePipe { dir, name, .. }
            | ShardOp::Symlink { dir, name, .. }
            | ShardOp::FormerSymlink { dir, name, .. } => self.entry(*dir, name).is_err(),
            ShardOp::Create(create) if create.moved_from.is_none() => {
                self.entry(create.dir, &create.name).ok().is_none_or(|entry| {
                    entry.file().is_some_and(|file| matches!(file.current.state, State::Freed(_)))
                })
            }
            _ => false,
        }
    }
}
