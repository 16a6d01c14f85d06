//! The table that ends each file in the overflow. [`TAIL_BYTES`] follow it, with its length and checksum.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::crc;

/// The last byte is the version of the format.
const MAGIC: &[u8; 8] = b"weirovf1";
const TAIL_BYTES: usize = 16;

/// What a file with this table ends in.
pub fn encode(table: &impl Serialize) -> io::Result<Vec<u8>> {
    let table = postcard::to_stdvec(table).map_err(io::Error::other)?;
    let len = u32::try_from(table.len()).map_err(io::Error::other)?;
    Ok([&table[..], &len.to_le_bytes(), &crc(&table).to_le_bytes(), MAGIC].concat())
}

/// `most_bytes` keeps a damaged length from becoming an allocation.
pub fn read<T: DeserializeOwned>(file: &File, most_bytes: u64) -> io::Result<T> {
    let tail_at = file.metadata()?.len().checked_sub(TAIL_BYTES as u64).ok_or_else(damaged)?;
    let mut tail = [0; TAIL_BYTES];
    file.read_exact_at(&mut tail, tail_at)?;
    let [len, expected_crc] = [0, 1].map(|nth| u32::from_le_bytes(tail.as_chunks().0[nth]));
    let table_at = tail_at.checked_sub(len.into());
    let table_at = table_at.filter(|_| tail.ends_with(MAGIC) && u64::from(len) <= most_bytes);
    let (table_at, mut table) = (table_at.ok_or_else(damaged)?, vec![0; len as usize]);
    file.read_exact_at(&mut table, table_at)?;
    let parsed = (crc(&table) == expected_crc).then(|| postcard::from_bytes(&table).ok());
    parsed.flatten().ok_or_else(damaged)
}

pub fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "its table of checksums is damaged")
}
