//! Values on a stream: a 32-bit little-endian length, then that many bytes from [`encode`].

use std::io::{self, ErrorKind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use weir_core::{decode, encode};

/// The most that is allocated on a peer's word alone.
const TRUSTED_BYTES: usize = 64 << 10;

/// Appends `value` to `out` as one frame.
pub fn encode_frame<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) -> io::Result<()> {
    let start = out.len();
    out.extend([0; 4]);
    let encoded = encode(value, out).map_err(io::Error::other);
    match encoded.and_then(|()| u32::try_from(out.len() - start - 4).map_err(io::Error::other)) {
        Ok(length) => {
            out[start..start + 4].copy_from_slice(&length.to_le_bytes());
            Ok(())
        }
        Err(error) => {
            out.truncate(start);
            Err(error)
        }
    }
}

/// Writes one frame and flushes.
pub async fn write_frame<T: Serialize + ?Sized>(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &T,
) -> io::Result<()> {
    let mut frame = Vec::new();
    encode_frame(&mut frame, value)?;
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// Reads one frame of at most `limit_bytes`, and nothing beyond it. It is not cancel-safe.
///
/// A closed stream gives [`ErrorKind::UnexpectedEof`], and nonsense [`ErrorKind::InvalidData`].
pub async fn read_frame<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    limit_bytes: usize,
) -> io::Result<T> {
    decode(&read_body(stream, limit_bytes).await?).map_err(undecodable)
}

pub(crate) async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    limit_bytes: usize,
) -> io::Result<Vec<u8>> {
    let length = stream.read_u32_le().await? as usize;
    if length > limit_bytes {
        return Err(nonsense(format!(
            "a message of {length} bytes is over the limit of {limit_bytes}"
        )));
    }
    let mut body = Vec::with_capacity(length.min(TRUSTED_BYTES));
    if stream.take(length as u64).read_to_end(&mut body).await? < length {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(body)
}

pub(crate) fn undecodable(cause: impl std::fmt::Display) -> io::Error {
    nonsense(format!("a message cannot be decoded: {cause}"))
}

fn nonsense(cause: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
