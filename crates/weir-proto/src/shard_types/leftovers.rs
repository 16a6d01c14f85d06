//! The types of a shard's `leftovers`, as requests name them.

use crate::Attempt;
use crate::DirId;
use crate::Entry;
use crate::GenId;
use crate::Kind;
use crate::Name;
use crate::ShardId;
use serde::Deserialize;
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeftoverOp {
    /// Comes before the change, in the attempt's [`Attempt::shard`].
    Take(Attempt, Taken),
    /// This attempt has succeeded, so nothing of it or of those before it will be restored.
    Forget(Attempt),
    /// Removes a symbolic link or a pipe, unless something else has its name by now.
    RemoveLink { dir: DirId, name: Name, inode: u64 },
    /// As [`ShardOp::Undo`](crate::ShardOp::Undo). What comes back is [marked](crate::SpecialCases::restored_for).
    UndoFor { dir: DirId, name: Name, failed: GenId, retry: Attempt },
    /// As [`ShardOp::Unlink`](crate::ShardOp::Unlink), or `Retract` if it `is_by_writer`. What an earlier run of that
    /// task had committed there is kept without a name.
    Spare { dir: DirId, name: Name, by: Attempt, is_by_writer: bool },
    /// These need be spared no longer.
    LetGo(Vec<GenId>),
}

/// Something that was there before an attempt, and that it has removed, moved or altered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Taken {
    pub path: Name,
    /// Set if it was only moved, so that it may be moved back.
    pub inode: Option<u64>,
}

/// Asks for the next page of what the attempts before this one have left in a shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftoverQuery {
    pub attempt: Attempt,
    pub after_name: Option<(DirId, Name)>,
    pub after_dir: Option<DirId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftoverPage {
    /// Failed files, symbolic links and pipes, each with its directory and its path.
    pub names: Vec<(DirId, Name, Entry)>,
    /// The directories that they made, each with its path and its maker.
    pub directories: Vec<(DirId, Name, Attempt)>,
    /// By [`Attempt::number`].
    pub taken: Vec<(u64, Taken)>,
    /// Any attempt up to this number may have taken something.
    pub forgotten: u64,
    /// See [`Roster::floors`](crate::Roster::floors). A lost node's files fail when the shard hears of it.
    pub floors: u64,
    pub next: Option<LeftoverQuery>,
    /// In the first page: the stores that they have failed, each with its path and the last of them to do so.
    #[serde(default)]
    pub stores: Vec<(DirId, Name, Attempt)>,
}

impl LeftoverQuery {
    pub fn before(attempt: Attempt) -> Self {
        Self { attempt, ..Self::default() }
    }
}

impl Attempt {
    /// Which of this many shards records what its task has [`Taken`].
    pub fn shard(self, shards: usize) -> ShardId {
        ShardId((self.key % shards.max(1) as u64) as u16)
    }
}

impl Entry {
    /// The attempts that have failed this file, or the one that made this link or pipe.
    pub fn left_by(&self) -> Vec<Attempt> {
        match &self.kind {
            Kind::File(file) => file.current.failed_attempts().collect(),
            Kind::Symlink(link) => link.maker.into_iter().collect(),
            Kind::Pipe => self.maker.as_deref().copied().into_iter().collect(),
            Kind::Dir(_) => Vec::new(),
        }
    }
}
