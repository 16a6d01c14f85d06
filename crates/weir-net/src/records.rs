//! Encryption for files' bytes, with no copy besides the socket's own.
//!
//! TLS makes the connection and its keys, but its records of 16 KiB pass through three buffers. So a
//! data connection leaves TLS after the greeting, and goes on with records of the same design that
//! are sealed straight from the caller's memory and opened where the caller wants them.
//!
//! A record is its length, a tag and AES-128-GCM ciphertext. The length is the associated data, and
//! the nonce counts records, so none can be changed, dropped, repeated or moved. Each direction has
//! its own secret from the TLS exporter (RFC 8446, 7.5), and keys are drawn from that with HKDF.

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use aws_lc_rs::error::Unspecified;
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

const LEN_BYTES: usize = 4;
const HEAD_BYTES: usize = LEN_BYTES + 16;
/// It stays in a core's own cache from the cipher to the socket.
const RECORD_BYTES: usize = 256 << 10;
const BUFFER_BYTES: usize = RECORD_BYTES + (16 << 10);
/// How much one key protects, heads included. RFC 8446 allows twenty times as much.
const KEY_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 1 << 34 };

thread_local! {
    /// A connection holds a buffer only while its socket is full.
    static SPARE: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

/// One direction's keys.
struct Keys {
    secret: Prk,
    key: Option<LessSafeKey>,
    records: u64,
    used_bytes: u64,
}

impl Keys {
    fn new(secret: &[u8]) -> Self {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        Self { secret, key: None, records: 0, used_bytes: 0 }
    }

    /// The key and nonce of the next record.
    fn next(&mut self, len: usize) -> Result<(&LessSafeKey, Nonce), Unspecified> {
        self.records += 1;
        if self.key.is_none() || self.used_bytes >= KEY_BYTES {
            let info = [&self.records.to_be_bytes()[..]];
            self.key = Some(LessSafeKey::new(self.secret.expand(&info, &AES_128_GCM)?.into()));
            self.used_bytes = 0;
        }
        self.used_bytes += (HEAD_BYTES + len) as u64;
        let nonce = Nonce::try_assume_unique_for_key(&u128::from(self.records).to_be_bytes()[4..])?;
        Ok((self.key.as_ref().ok_or(Unspecified)?, nonce))
    }
}

/// Encrypts what one end sends.
pub struct Sealer {
    keys: Keys,
    /// Records that the socket has yet to take.
    unsent: Option<(Box<[u8]>, Range<usize>)>,
}

impl Sealer {
    pub(crate) fn new(secret: &[u8]) -> Self {
        Self { keys: Keys::new(secret), unsent: None }
    }

    /// Takes some of `parts`, and says how much. Each part begins a record. Flush afterwards.
    pub fn poll_write(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_flush(socket, cx))?;
        let mut buffer = SPARE.take().unwrap_or_else(|| vec![0; BUFFER_BYTES].into());
        let (mut taken, mut filled) = (0, 0);
        for bytes in parts.iter().flat_map(|part| part.chunks(RECORD_BYTES)) {
            let end = filled + HEAD_BYTES + bytes.len();
            let Some(record) = buffer.get_mut(filled..end) else { break };
            self.seal(bytes, record).map_err(|_| io::Error::other("cannot encrypt"))?;
            (taken, filled) = (taken + bytes.len(), end);
        }
        self.unsent = Some((buffer, 0..filled));
        Poll::Ready(Ok(taken))
    }

    fn seal(&mut self, bytes: &[u8], record: &mut [u8]) -> Result<(), Unspecified> {
        let (head, body) = record.split_at_mut(HEAD_BYTES);
        let (len, tag) = head.split_at_mut(LEN_BYTES);
        len.copy_from_slice(&(bytes.len() as u32).to_le_bytes());
        let (key, nonce) = self.keys.next(bytes.len())?;
        key.seal_out_of_place_scatter(nonce, Aad::from(len), bytes, body, &[], tag)
    }

    pub fn poll_flush(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let Some((buffer, unsent)) = &mut self.unsent else { return Poll::Ready(Ok(())) };
        while unsent.start < unsent.end {
            match ready!(Pin::new(&mut *socket).poll_write(cx, &buffer[unsent.clone()]))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written => unsent.start += written,
            }
        }
        SPARE.set(self.unsent.take().map(|(buffer, _)| buffer));
        Poll::Ready(Ok(()))
    }
}

/// Decrypts what one end receives.
pub struct Opener {
    keys: Keys,
    /// A record that was larger than the read that met it, and how much of it has been read.
    held: Vec<u8>,
    taken: usize,
}

impl Opener {
    pub(crate) fn new(secret: &[u8]) -> Self {
        Self { keys: Keys::new(secret), held: Vec::new(), taken: 0 }
    }

    /// Fills `out`. If this fails or is cancelled, neither `out` nor the connection may be used.
    pub async fn read_exact(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        mut out: &mut [u8],
    ) -> io::Result<()> {
        loop {
            let count = out.len().min(self.held.len() - self.taken);
            out[..count].copy_from_slice(&self.held[self.taken..][..count]);
            (out, self.taken) = (&mut out[count..], self.taken + count);
            if self.taken == self.held.len() {
                self.taken = 0;
                self.held.clear();
                self.held.shrink_to(4096);
            }
            if out.is_empty() {
                return Ok(());
            }
            let (mut len, mut tag) = ([0; LEN_BYTES], [0; HEAD_BYTES - LEN_BYTES]);
            socket.read_exact(&mut len).await?;
            socket.read_exact(&mut tag).await?;
            let body = match u32::from_le_bytes(len) as usize {
                len if len > RECORD_BYTES => return Err(damaged()),
                len if len > out.len() => {
                    self.held.resize(len, 0);
                    &mut self.held[..]
                }
                len => out.split_off_mut(..len).unwrap_or_default(),
            };
            socket.read_exact(body).await?;
            let (key, nonce) = self.keys.next(body.len()).map_err(|_| damaged())?;
            key.open_in_place_separate_tag(nonce, Aad::from(len), &tag, body)
                .map_err(|_| damaged())?;
        }
    }
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "received bytes that do not decrypt")
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    async fn sealed(parts: &[&[u8]]) -> Vec<u8> {
        let (mut sealer, mut wire) = (Sealer::new(&SECRET), Vec::new());
        let mut parts: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let mut parts = &mut parts[..];
        while !parts.is_empty() {
            let taken = poll_fn(|cx| sealer.poll_write(&mut wire, cx, parts)).await.unwrap();
            IoSlice::advance_slices(&mut parts, taken);
        }
        poll_fn(|cx| sealer.poll_flush(&mut wire, cx)).await.unwrap();
        wire
    }

    async fn opened(
        secret: &[u8],
        mut wire: &[u8],
        len: usize,
        call: usize,
    ) -> io::Result<Vec<u8>> {
        let (mut opener, mut bytes) = (Opener::new(secret), vec![0; len]);
        for part in bytes.chunks_mut(call) {
            opener.read_exact(&mut wire, part).await?;
        }
        Ok(bytes)
    }

    #[tokio::test]
    async fn bytes_arrive_across_changes_of_key_however_they_are_read() {
        let bytes: Vec<u8> = (0..4 * KEY_BYTES).map(|at| (at % 251) as u8).collect();
        let wire = sealed(&[&bytes[..30], &bytes[30..700_000], &bytes[700_000..]]).await;
        assert!(!wire.windows(16).any(|seen| seen == &bytes[..16]));
        for call in [13, 4096, RECORD_BYTES, bytes.len()] {
            assert!(opened(&SECRET, &wire, bytes.len(), call).await.unwrap() == bytes);
        }
    }

    #[test]
    fn a_key_is_retired_in_time() {
        let tag = |first_bytes: usize| {
            let mut keys = Keys::new(&SECRET);
            keys.next(first_bytes).unwrap();
            let (key, nonce) = keys.next(0).unwrap();
            key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut []).unwrap().as_ref().to_vec()
        };
        assert_eq!(tag(1), tag(2));
        assert_ne!(tag(1), tag(KEY_BYTES as usize));
    }

    #[tokio::test]
    async fn records_cannot_be_changed_dropped_repeated_or_moved() {
        let wire = sealed(&[b"same", b"same", b"same"]).await;
        let records: Vec<_> = wire.chunks(HEAD_BYTES + 4).collect();
        assert_eq!(opened(&SECRET, &wire, 12, 12).await.unwrap(), b"samesamesame");
        assert!(opened(&[8; 32], &wire, 12, 12).await.is_err());
        for order in [[1, 2], [0, 0], [1, 0], [0, 2]] {
            assert!(opened(&SECRET, &order.map(|at| records[at]).concat(), 8, 8).await.is_err());
        }
        for (bit, call) in (0..wire.len() * 8).flat_map(|bit| [(bit, 3), (bit, 12)]) {
            let mut wire = wire.clone();
            wire[bit / 8] ^= 1 << (bit % 8);
            assert!(opened(&SECRET, &wire, 12, call).await.is_err(), "bit {bit}");
        }
    }
}
