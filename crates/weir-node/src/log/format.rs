//! The log file's layout, and reading it back.
//!
//! A file is a header, then frames at multiples of 8 bytes, then zeros. All numbers are 64-bit
//! little-endian words.
//!
//! | Part | Words |
//! |---|---|
//! | Header | magic, version, checksum of those two, cluster, node, salt, checksum of all before |
//! | Frame | body's length, body's checksum, durable, checksum; then postcard's `Vec<LogWrite>` |
//!
//! `durable` is how much of the file had been synced when the frame was written. It tells a torn
//! tail from damage: a bad frame is damage exactly if a later one says that it had been synced.
//! A frame's checksum covers the salt and its own offset, so no other bytes pass for one.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use weir_core::{Level, Levels, LogWrite, NodeId};
use weir_store::crc;

const MAGIC: u64 = u64::from_le_bytes(*b"weir-log");
const VERSION: u64 = version_of(Levels::SPOKEN.newest);
const OLDEST_VERSION: u64 = version_of(Level(1));
pub(super) const HEADER_BYTES: u64 = 7 * 8;
const FRAME_HEAD_BYTES: u64 = 4 * 8;

/// Whose log a file is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Owner {
    pub cluster: u64,
    pub node: NodeId,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Unreadable {
    #[error("it is damaged at byte {0}")]
    Damaged(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It is whole, but not this server's to read or to discard.
    #[error("{0}")]
    Foreign(String),
}

/// What reading a file has shown, beside its frames.
pub(super) struct Found {
    pub salt: u64,
    /// Where its last whole frame ends.
    pub end: u64,
    /// No record in it is of a higher one.
    pub level: Level,
}

impl From<Unreadable> for io::Error {
    fn from(cause: Unreadable) -> Self {
        match cause {
            Unreadable::Io(cause) => cause,
            other => Self::other(other),
        }
    }
}

fn bytes_of(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn checksum(words: &[u64]) -> u64 {
    crc(&bytes_of(words)).into()
}

fn words_of<const N: usize>(bytes: &[u8]) -> [u64; N] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|index| words.get(index).copied().map_or(0, u64::from_le_bytes))
}

/// This layout's number above that of the core's records.
const fn version_of(level: Level) -> u64 {
    1 << 32 | level.0 as u64
}

pub(super) fn header(owner: Owner, salt: u64, level: Level) -> Vec<u8> {
    let version = version_of(level);
    let mut words = vec![MAGIC, version, checksum(&[MAGIC, version])];
    words.extend([owner.cluster, owner.node.0.into(), salt]);
    words.push(checksum(&words));
    bytes_of(&words)
}

pub(super) fn frame(
    salt: u64,
    offset: u64,
    durable: u64,
    writes: &[LogWrite],
) -> io::Result<Vec<u8>> {
    let head = FRAME_HEAD_BYTES as usize;
    let mut frame = postcard::to_extend(writes, vec![0; head]).map_err(io::Error::other)?;
    let (length, body_crc) = ((frame.len() - head) as u64, crc(&frame[head..]).into());
    let check = checksum(&[salt, offset, length, body_crc, durable]);
    frame[..head].copy_from_slice(&bytes_of(&[length, body_crc, durable, check]));
    frame.resize(frame.len().next_multiple_of(8), 0);
    Ok(frame)
}

/// The body's length and checksum and `durable`, if a frame's head is at `offset`.
fn frame_head(salt: u64, offset: u64, bytes: &[u8]) -> Option<[u64; 3]> {
    let [length, body_crc, durable, check] = words_of(bytes);
    (length != 0 && check == checksum(&[salt, offset, length, body_crc, durable]))
        .then_some([length, body_crc, durable])
}

/// Gives `each` every frame before a torn tail. With `synced_bytes`, reads just that much, which must
/// be whole.
pub(super) fn read(
    file: File,
    owner: Owner,
    synced_bytes: Option<u64>,
    mut each: impl FnMut(Vec<LogWrite>) -> io::Result<()>,
) -> Result<Found, Unreadable> {
    let end = synced_bytes.unwrap_or(file.metadata()?.len());
    let mut file = BufReader::with_capacity(1 << 16, file);
    let [version, salt] = check_header(&take(&mut file, HEADER_BYTES)?, owner)?;
    let mut offset = HEADER_BYTES;
    while offset < end {
        let head = frame_head(salt, offset, &take(&mut file, FRAME_HEAD_BYTES)?);
        let Some([length, body_crc, _]) = head.filter(|head| head[0] <= end - offset) else {
            break;
        };
        let padded = take(&mut file, length.next_multiple_of(8))?;
        let body = padded.get(..length as usize).filter(|body| u64::from(crc(body)) == body_crc);
        let Some(body) = body else { break };
        let writes = postcard::from_bytes(body).map_err(|_| Unreadable::Damaged(offset))?;
        offset += FRAME_HEAD_BYTES + padded.len() as u64;
        drop(padded);
        each(writes)?;
    }
    if offset < end && (synced_bytes.is_some() || was_synced(&mut file, salt, offset)?) {
        return Err(Unreadable::Damaged(offset));
    }
    Ok(Found { salt, end: offset, level: Level(version as u32) })
}

/// Whether a later frame says that the one at `offset` had been synced.
fn was_synced(file: &mut BufReader<File>, salt: u64, offset: u64) -> io::Result<bool> {
    file.seek(SeekFrom::Start(offset))?;
    let rest = take(file, u64::MAX)?;
    let mut heads = (0..rest.len())
        .step_by(8)
        .filter_map(|at| frame_head(salt, offset + at as u64, &rest[at..]));
    Ok(heads.any(|[_, _, durable]| durable > offset))
}

/// Gives the version and the salt.
fn check_header(bytes: &[u8], owner: Owner) -> Result<[u64; 2], Unreadable> {
    let words @ [magic, version, version_check, cluster, node, salt, check] = words_of(bytes);
    let name = |version: u64| format!("{}.{}", version >> 32, version as u32);
    if magic != MAGIC || version_check != checksum(&words[..2]) {
        Err(Unreadable::Damaged(0))
    } else if !(OLDEST_VERSION..=VERSION).contains(&version) {
        let (found, known) = (name(version), name(VERSION));
        Err(Unreadable::Foreign(format!(
            "it has format {found}, and this weir reads up to {known}; install the release that wrote it"
        )))
    } else if check != checksum(&words[..6]) {
        Err(Unreadable::Damaged(0))
    } else if cluster != owner.cluster {
        Err(Unreadable::Foreign("it belongs to another cluster".into()))
    } else if node != u64::from(owner.node.0) {
        Err(Unreadable::Foreign(format!("it belongs to the node with id {node}")))
    } else {
        Ok([version, salt])
    }
}

/// Up to `length` bytes, and fewer at the end of the file.
fn take(file: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
pub(super) fn header_of_version(version: u64) -> Vec<u8> {
    bytes_of(&[MAGIC, version, checksum(&[MAGIC, version])])
}
