//! The lowest level at which each message may be sent. The simulator checks that none leaves sooner.

use super::{Body, Bypass, Gateway, Message, ToLeader};
use crate::{
    LeftoverOp, Level, Note, OverflowOp, OverflowQuery, Query, QueueOp, QueueQuery, Request,
    RootOp, ShardOp,
};

impl Message {
    /// The lowest level at which it may be sent.
    pub fn needs(&self) -> Level {
        needs(&self.0)
    }
}

fn needs(body: &Body) -> Level {
    match body {
        Body::Bypass(Bypass::To(_, body) | Bypass::From(_, body))
        | Body::Gateway(Gateway::To(_, body) | Gateway::From(_, body)) => needs(body),
        Body::Asks(asks) => asks.requests().map(Request::needs).fold(Level::BATCHES, Level::max),
        Body::Replies(_) | Body::Lacks(..) | Body::Leader(_, ToLeader::Awaits(_)) => Level::BATCHES,
        Body::Leader(_, ToLeader::Ask(ask)) => ask.request.needs(),
        _ => Level::NONE,
    }
}

impl Request {
    pub(crate) fn needs(&self) -> Level {
        match self {
            Self::Shard(
                _,
                ShardOp::Unrepeatable(_)
                | ShardOp::HasFlaws(..)
                | ShardOp::Unread { .. }
                | ShardOp::Date(..)
                | ShardOp::Saving(crate::SavingOp::LastNames { .. })
                | ShardOp::Create(crate::Create {
                    basis: crate::Basis { replaces_removed: true, .. },
                    ..
                })
                | ShardOp::Leftover(LeftoverOp::LetGo(_) | LeftoverOp::Spare { .. })
                | ShardOp::Overflow(OverflowOp::SeenAt(_) | OverflowOp::Checked { .. })
                | ShardOp::Note(
                    _,
                    Note::NewNight { .. }
                    | Note::Mended(_)
                    | Note::Brought { .. }
                    | Note::BringerEnded { .. }
                    | Note::Filling(_)
                    | Note::Filled { .. },
                ),
            )
            | Self::Root(
                RootOp::Fed(_)
                | RootOp::Tick
                | RootOp::Queue(
                    _,
                    QueueOp::Copied { .. } | QueueOp::Remember(..) | QueueOp::CommittedInPart(..),
                ),
            )
            | Self::Query(
                Query::Spared { .. }
                | Query::Unchanged { .. }
                | Query::Saving(
                    _,
                    crate::SavingQuery::Unsure { .. } | crate::SavingQuery::LastNames(_),
                )
                | Query::Overflow(_, OverflowQuery::WasSeenAt(_) | OverflowQuery::Listed { .. })
                | Query::Queue(
                    QueueQuery::Repeated(_)
                    | QueueQuery::SideInputs(..)
                    | QueueQuery::WasAttempt(..),
                ),
            ) => Level::SETTLED,
            Self::Query(Query::Queue(QueueQuery::Ended(_))) => Level::BATCHES,
            _ => Level::NONE,
        }
    }
}
