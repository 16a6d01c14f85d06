//! The messages of the data lane, and their framing.
//!
//! A frame is a head, a message, and after [`Message::Bytes`] the bytes that it announces. The head
//! is the message's length, that length inverted, and the message's checksum.

use std::io::{self, ErrorKind};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::{GenId, Mark, Sum};
use weir_data_logic::message::{self, FRAME_BYTES, MAX_FILE_BYTES, Purpose};
use weir_store::crc;

pub const HEAD_BYTES: usize = 12;
const MAX_MESSAGE_BYTES: u32 = FRAME_BYTES as u32 + 256;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Ping,
    Pong,
    Bytes(Bytes),
    File(GenId, message::Message),
    /// Asks for what survives of a failed generation.
    Salvage {
        token: u64,
        id: GenId,
        offset: u64,
        len: u32,
    },
    Salvaged {
        token: u64,
        reply: Reply,
    },
    /// Answered with `Salvaged`, once this copy is on disk or cannot be.
    PutOnDisk {
        token: u64,
        id: GenId,
        spare_bytes: u64,
        /// Whether the sender knows of a disk that has it.
        is_on_a_disk: bool,
    },
    /// Answered with `Salvaged`, once all that this copy has on disk has been read back.
    Verify {
        token: u64,
        id: GenId,
    },
    /// Answered with `Salvaged`, once the sender's remains of a failed generation have been copied.
    TakeRemains {
        token: u64,
        id: GenId,
    },
    /// Comes before each run of an incomplete generation's frames.
    Marked(GenId, Mark),
    /// Answered with `Salvaged`, once it is noted that a task has made `heirs` from these inputs.
    Bequeath {
        token: u64,
        inputs: Vec<GenId>,
        heirs: Vec<GenId>,
    },
    /// Answered with `Salvaged`, once the heirs of these inputs are on disk or cannot be.
    ProtectHeirs {
        token: u64,
        inputs: Vec<GenId>,
    },
}

/// What a node says of its copy. Only `Absent` proves that it has none.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Has(Remains),
    Absent,
    Unreadable,
    /// The link broke first.
    Silent,
}

impl Reply {
    pub fn remains(self) -> Option<Remains> {
        if let Self::Has(remains) = self { Some(remains) } else { None }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bytes {
    pub id: GenId,
    pub purpose: Purpose,
    pub offset: u64,
    pub len: u32,
    pub crc: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Remains {
    /// Orders the copies of one generation: a greater one holds what a later `fsync` covered.
    pub recency: u64,
    /// Whether a restart would find it.
    pub is_on_disk: bool,
    /// Whether it is, or another copy is known to have been.
    pub was_on_disk: bool,
    /// Whether it was made in place of another node's copy.
    pub is_repair: bool,
    /// How much survives.
    pub extent_bytes: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// Where the hole at the offset that was asked for ends. Without one, it is that offset.
    pub hole_end: u64,
    /// Set if it is a whole copy that the node has not been told to drop.
    pub sum: Option<Sum>,
}

impl Remains {
    /// Of two copies of a failed generation, the one with the greater is the better.
    pub fn worth(&self) -> (u64, u64) {
        (self.recency, self.extent_bytes)
    }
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
            Self::File(_, ref message) => message.is_in_bounds(),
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
