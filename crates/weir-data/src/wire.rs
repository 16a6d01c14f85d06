//! The messages of the data lane, and their framing.
//!
//! A frame is a head, a message, and after [`Message::Bytes`] the bytes that it announces. The head
//! is the message's length, that length inverted, and the message's checksum.

use std::io::{self, ErrorKind};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::{GenId, Incarnation, NodeId, Sum};
use weir_store::crc;

pub const HEAD_BYTES: usize = 12;
/// The most file bytes in one frame.
pub const FRAME_BYTES: usize = 512 << 10;
/// No file reaches past this.
pub const MAX_FILE_BYTES: u64 = i64::MAX as u64;
const MAX_MESSAGE_BYTES: u32 = FRAME_BYTES as u32 + 128;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Ping,
    Pong,
    /// Asks for the same number back, once everything before it has been read.
    Mark(u64),
    Marked(u64),
    Bytes(Bytes),
    ToServer(GenId, ToServer),
    ToFetcher(GenId, ToFetcher),
    /// The number is the push's session. A home's later sessions have greater numbers.
    ToKeeper(GenId, u64, ToKeeper),
    ToPusher(GenId, u64, ToPusher),
    /// Asks for what survives of a failed generation.
    Salvage {
        token: u64,
        id: GenId,
        offset: u64,
        len: u32,
    },
    Salvaged {
        token: u64,
        remains: Option<Remains>,
    },
    /// The sender expects to read all that is written in these folders.
    Expects(Vec<Folder>),
    /// Answered with `Salvaged`, once this whole copy is on disk or cannot be.
    PutOnDisk {
        token: u64,
        id: GenId,
        spare_bytes: u64,
    },
}

/// A hash of a directory's path, which can be known before the directory exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Folder(u32);

impl Folder {
    pub fn at(path: &[u8]) -> Self {
        Self(crc(path))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bytes {
    pub id: GenId,
    /// The push that they belong to. Without one, they are for the cache.
    pub session: Option<u64>,
    pub offset: u64,
    pub len: u32,
    pub crc: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToServer {
    /// Starts a fetch. The server keeps the file, even if it is deleted, until `Close`.
    Open(Open),
    /// Send each of these bytes once, as soon as it is final.
    Want(Range<u64>),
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
    /// The sender would keep the second copy, as this incarnation.
    pub offer: Option<Incarnation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// To a holder, which may redirect it.
    Any,
    /// To a holder, because a relay has let the sender down.
    Direct,
    /// To a relay. It serves only higher tickets than its own, so relays never form a ring.
    Ticket(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToFetcher {
    /// With `pushed`, the first want is ignored, because a push is bringing everything.
    Opened {
        pushed: bool,
    },
    Redirect {
        relay: NodeId,
        ticket: u32,
    },
    /// The sender cannot serve this file, or no longer.
    Absent {
        damaged: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToKeeper {
    Keep(Keep),
    /// Drop the bytes from here on.
    Cut(u64),
    /// Confirm all that came before. With a sum, that is the whole file.
    Check {
        token: u64,
        to: Incarnation,
        sum: Option<Sum>,
    },
    /// The push is over. With `retain`, the writer was told that these bytes are on two nodes.
    Release {
        retain: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Keep {
    pub to: Incarnation,
    /// The home's rank, or none for a repair.
    pub rank: Option<u8>,
    /// Whether bytes are final as they arrive.
    pub streamed: bool,
    /// How much there is to come, so far.
    pub expected_bytes: u64,
    /// The session whose bytes this one goes on from.
    pub resumes: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToPusher {
    /// Accepts a push, and says how much of a resumed one is here.
    Kept {
        prefix_bytes: u64,
    },
    Declined {
        full: bool,
    },
    /// There was no room for these. Send nothing until `Room`, and then these again.
    Missed(Range<u64>),
    Room,
    Checked {
        token: u64,
        matches: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Remains {
    /// Orders the copies of one generation: a greater one holds what a later `fsync` covered.
    pub recency: u64,
    /// Whether a restart would find it.
    pub is_on_disk: bool,
    /// How much survives.
    pub extent_bytes: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Bytes {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.len)
    }
}

impl Message {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; HEAD_BYTES]);
        weir_core::encode(self, out).expect("a vector takes any message");
        let (head, message) = out[start..].split_at_mut(HEAD_BYTES);
        let len = message.len() as u32;
        head.copy_from_slice([len, !len, crc(message)].map(u32::to_le_bytes).as_flattened());
    }

    pub fn decode(bytes: &[u8], expected_crc: u32) -> io::Result<Self> {
        if crc(bytes) != expected_crc {
            return Err(nonsense("a message with a wrong checksum"));
        }
        let message: Self = weir_core::decode(bytes).map_err(|_| nonsense("a bad message"))?;
        if message.is_in_bounds() { Ok(message) } else { Err(nonsense("an absurd length")) }
    }

    fn is_in_bounds(&self) -> bool {
        match *self {
            Self::Bytes(Bytes { offset, len, .. }) => {
                (1..=FRAME_BYTES).contains(&(len as usize))
                    && offset <= MAX_FILE_BYTES - u64::from(len)
            }
            Self::Salvage { offset, len, .. } => {
                len as usize <= FRAME_BYTES && offset <= MAX_FILE_BYTES
            }
            Self::ToServer(_, ToServer::Want(Range { end, .. }))
            | Self::ToServer(_, ToServer::Open(Open { first: Range { end, .. }, .. }))
            | Self::ToPusher(_, _, ToPusher::Missed(Range { end, .. }))
            | Self::ToPusher(_, _, ToPusher::Kept { prefix_bytes: end })
            | Self::ToKeeper(_, _, ToKeeper::Cut(end))
            | Self::ToKeeper(_, _, ToKeeper::Check { sum: Some(Sum { bytes: end, .. }), .. }) => {
                end <= MAX_FILE_BYTES
            }
            _ => true,
        }
    }
}

/// The length and checksum of the message that follows this head.
pub fn parse_head(head: &[u8; HEAD_BYTES]) -> io::Result<(usize, u32)> {
    let word = |index: usize| u32::from_le_bytes(head.as_chunks().0[index]);
    if word(0) != !word(1) || word(0) > MAX_MESSAGE_BYTES {
        return Err(nonsense("a frame with a bad length"));
    }
    Ok((word(0) as usize, word(2)))
}

pub fn nonsense(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("received {what}"))
}
