//! A group's state as each log format has stored it.

use serde::Deserialize;

use super::State;
use weir_catalog::root::Root;
use weir_catalog::shard::{Locks, Moves, Shard, UnpackedShard};

/// What a snapshot may hold.
#[derive(Deserialize)]
pub(super) enum StoredState {
    Root(Box<Root>),
    UnpackedShard(Box<UnpackedShard>),
    ShardOfFormat2(Box<Shard>),
    ShardOfFormat3((Box<Shard>, Moves, Locks)),
    Shard(Box<Shard>),
}

impl From<StoredState> for State {
    fn from(stored: StoredState) -> Self {
        match stored {
            StoredState::Root(root) => Self::Root(root),
            StoredState::UnpackedShard(shard) => Self::Shard(Box::new((*shard).into())),
            StoredState::ShardOfFormat2(shard) | StoredState::Shard(shard) => Self::Shard(shard),
            StoredState::ShardOfFormat3((mut shard, moves, locks)) => {
                (shard.moves, shard.locks) = (moves, locks);
                Self::Shard(shard)
            }
        }
    }
}
