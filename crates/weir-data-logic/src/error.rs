//! Why a read, a write or a repair cannot be done.

use std::sync::Arc;

use weir_core::Failure;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("it has failed: {}", .0.cause)]
    Failed(Arc<Failure>),
    #[error("it has been deleted or freed")]
    Gone,
    #[error("no node that can be reached holds it")]
    Lost,
    #[error("every copy of these bytes is damaged")]
    Damaged,
    #[error("a later version of what survives has been found meanwhile; try again")]
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepairError {
    #[error("this node has no room for it")]
    Full,
    #[error("no node that can be reached holds it")]
    Lost,
    #[error("its holder's copy is damaged")]
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("this node has no room for it yet")]
    Full,
    #[error("this node has no room for it, and nowhere for it to wait")]
    Crowded,
    #[error("this node has no room for it, and it cannot wait for any")]
    NoRoom,
    #[error("the bytes of a streamed file are final once written")]
    Rewrite,
    #[error("it was written in too many small parts for a `bytes` rule to tell when it is whole")]
    Scattered,
    #[error("it would be longer than its rule allows")]
    TooBig,
    #[error("its rule has been met, so it takes no more writes")]
    Sealed,
    #[error("it has failed")]
    Abandoned,
    #[error("it has been deleted")]
    Deleted,
    #[error("bytes of it were damaged on this node's disk")]
    Damaged,
}
