//! What two nodes say to each other about one generation.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::{Incarnation, NodeId, Sum};

use crate::room::Used;

/// The most file bytes in one frame. Frames lie on the same grid as a blob's pieces.
pub const FRAME_BYTES: usize = crate::room::PIECE_BYTES;
/// No file reaches past this.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    ToServer(ToServer),
    ToFetcher(ToFetcher),
    /// The number is the push's session. A home's later sessions have greater numbers.
    ToReceiver(u64, ToReceiver),
    ToPusher(u64, ToPusher),
}

/// What a frame of bytes is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The copy that this session's push brings.
    Copy(u64),
    Cache,
    /// The cache, though they may yet be rewritten. See [`ToFetcher::Final`].
    Early(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToServer {
    /// Starts a fetch. The server keeps the file, even if it is deleted, until `Close`.
    Open(Open),
    /// Send each of these bytes once, as soon as it is final.
    Want(Range<u64>),
    /// Send no bytes, but say when this many are final.
    Notify(u64),
    Close,
    /// To the home: this node has opened the file at the other holder.
    ReadBy(NodeId),
    /// Push a whole copy to the sender, who is `to`.
    Repair {
        to: Incarnation,
        sum: Sum,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Open {
    /// The first want, which may be empty.
    pub first: Range<u64>,
    pub route: Route,
    pub offer: Option<Offer>,
    /// Nobody reads it there yet, and bytes are welcome before they are final.
    pub gathers: bool,
}

impl Open {
    /// Has a holder keep the file, and asks for nothing yet.
    pub const BARE: Self = Self { first: 0..0, route: Route::Direct, offer: None, gathers: false };
}

/// The sender would keep the second copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub from: Incarnation,
    pub used: Used,
    /// A file that outgrows this is to go elsewhere.
    pub most_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// To a holder, which may redirect it.
    Any,
    /// To a holder, which must serve it itself.
    Direct,
    /// To a relay. It serves only higher tickets than its own, so relays never form a ring.
    Ticket(u32),
    /// To any member, which is to relay from this holder, since the sender cannot reach it.
    OnTo(Incarnation),
    /// To a second, after a [`ToFetcher::Feed`] with this number. It is answered only if it is refused.
    Fed(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToFetcher {
    Opened {
        /// The first want is ignored, because a push is bringing everything.
        pushed: bool,
        /// Bytes will come as [`Purpose::Early`] with this number.
        early: Option<u64>,
    },
    Redirect {
        relay: NodeId,
        ticket: u32,
    },
    /// The sender cannot serve this file, or no longer.
    Absent {
        damaged: bool,
    },
    /// This many bytes are final.
    Reached(u64),
    /// No byte can change any more. Unless the early ones are `intact`, all wants are forgotten.
    Final {
        early: u64,
        intact: bool,
    },
    /// The home has forgotten the wants from this offset on. `second` is to be asked for them, and for later ones.
    /// Its bytes come with the same number, and the home's `Final` speaks for them too.
    Feed {
        early: u64,
        second: NodeId,
        from: u64,
    },
    /// The sender serves as many as it should, so a pin is to ask it for no share.
    Busy,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToReceiver {
    Begin(Begin),
    /// Drop the bytes from here on.
    Cut(u64),
    /// The file has been given this later rank.
    Rank(u8),
    /// Confirm all that came before. With a sum, that is the whole file.
    Check {
        token: u64,
        to: Incarnation,
        sum: Option<Sum>,
        /// How many `Missed` the pusher has heard in this session. If more are on their way, there
        /// is no answer, and it asks again.
        misses: u32,
    },
    /// The push is over. With `retain`, the writer was told that these bytes are on two nodes.
    Release {
        retain: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Begin {
    pub to: Incarnation,
    /// The home's rank, or none for a repair.
    pub rank: Option<u8>,
    /// Whether bytes are final as they arrive.
    pub streamed: bool,
    /// How much there is to come, so far.
    pub expected_bytes: u64,
    /// The session whose bytes this one goes on from.
    pub resumes: Option<u64>,
    /// It was chosen for its room, so it is to decline if it is fuller than this.
    pub most_used: Option<Used>,
    /// Whether a stream's remains rank by their last check, as any other file's do. Those of a repair
    /// rank by their length.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ranks_by_checks: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToPusher {
    /// Accepts a push, and says how much of a resumed one is here.
    Accepted {
        prefix_bytes: u64,
        used: Used,
    },
    Declined {
        full: bool,
    },
    /// Declines a push for its `most_used` alone.
    Fuller(Used),
    /// There was no room for these. Send nothing until `Room`, and then these again.
    Missed {
        range: Range<u64>,
        /// Spilling will not make room.
        full: bool,
    },
    Room,
    Checked {
        token: u64,
        matches: bool,
    },
}

impl Message {
    /// Whether no offset in it is past [`MAX_FILE_BYTES`].
    pub fn is_in_bounds(&self) -> bool {
        match *self {
            Self::ToServer(
                ToServer::Want(Range { end, .. })
                | ToServer::Notify(end)
                | ToServer::Open(Open { first: Range { end, .. }, .. }),
            )
            | Self::ToFetcher(ToFetcher::Reached(end) | ToFetcher::Feed { from: end, .. })
            | Self::ToPusher(_, ToPusher::Missed { range: Range { end, .. }, .. })
            | Self::ToPusher(_, ToPusher::Accepted { prefix_bytes: end, .. })
            | Self::ToReceiver(_, ToReceiver::Cut(end))
            | Self::ToReceiver(_, ToReceiver::Check { sum: Some(Sum { bytes: end, .. }), .. }) => {
                end <= MAX_FILE_BYTES
            }
            _ => true,
        }
    }
}
