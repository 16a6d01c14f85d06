//! What a push tree carries.

use std::sync::OnceLock;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use crate::change::Change;
use crate::{decode, encode};

/// LZ4 never makes more than this of one byte.
const MOST_GROWTH: usize = 255;

#[derive(Debug)]
pub struct Update {
    /// The version that the changes apply to. Without one they are the whole topic.
    pub from: Option<u64>,
    pub to: u64,
    pub changes: Vec<Change>,
    /// The changes' length, and their compressed form. A scan's entries are much alike and go to
    /// every node, so this is made once and passed on as it is.
    compressed: OnceLock<(usize, Vec<u8>)>,
}

impl Update {
    pub fn new(from: Option<u64>, to: u64, changes: Vec<Change>) -> Self {
        Self { from, to, changes, compressed: OnceLock::new() }
    }
}

impl Serialize for Update {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (length, compressed) = self.compressed.get_or_init(|| {
            let mut bytes = Vec::new();
            encode(&self.changes, &mut bytes).expect("changes always serialise");
            (bytes.len(), lz4_flex::block::compress(&bytes))
        });
        (self.from, self.to, length, Bytes::new(compressed)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Update {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (from, to, length, compressed): (_, _, usize, &[u8]) =
            Deserialize::deserialize(deserializer)?;
        let bytes =
            lz4_flex::block::decompress(compressed, length.min(compressed.len() * MOST_GROWTH));
        let changes = decode(&bytes.map_err(D::Error::custom)?).map_err(D::Error::custom)?;
        Ok(Self { from, to, changes, compressed: (length, compressed.to_vec()).into() })
    }
}
