//! The types of a shard's `grants`, as requests name them.

use crate::Create;
use crate::DirId;
use crate::Name;
use crate::Rename;
use crate::ShardOp;

impl ShardOp {
    /// The name that it adds if that is free.
    pub fn new_name(&self) -> Option<(DirId, &Name)> {
        match self {
            Self::Create(Create { dir, name, .. })
            | Self::LinkDir { dir, name, .. }
            | Self::Symlink { dir, name, .. }
            | Self::MakePipe { dir, name, .. }
            | Self::Rename(Rename { to_dir: dir, to: name, .. }) => Some((*dir, name)),
            _ => None,
        }
    }
}
