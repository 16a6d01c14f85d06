//! A TLS connection. rustls encrypts from the caller's bytes into the buffer that the socket is
//! given, and decrypts in the buffer that the socket has filled.

use std::fmt;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::{ClientConfig, ClientSide, Connection, ServerConfig, ServerSide, SliceInput, Tcp};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The buffer for what arrives doubles whenever a read fills it.
const LEAST_INPUT_BYTES: usize = 4 << 10;
const MOST_HANDSHAKE_BYTES: usize = 64 << 10;
const MOST_INPUT_BYTES: usize = 256 << 10;
/// How much is encrypted before it is written to the socket.
const OUTPUT_BYTES: usize = 256 << 10;

pub struct Tls {
    pub(crate) tcp: TcpStream,
    side: Side,
    input: Vec<u8>,
    /// What has been decrypted and not taken, and what has arrived and not been decrypted.
    plain: Range<usize>,
    sealed: Range<usize>,
    is_ended: bool,
    output: Vec<u8>,
    written: usize,
}

enum Side {
    Client(Connection<ClientSide, Tcp>),
    Server(Connection<ServerSide, Tcp>),
}

macro_rules! either {
    ($side:expr, $connection:ident => $call:expr) => {
        match $side {
            Side::Client($connection) => $call,
            Side::Server($connection) => $call,
        }
    };
}

fn invalid(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

impl Tls {
    pub(crate) async fn connect(config: &Arc<ClientConfig>, tcp: TcpStream) -> io::Result<Self> {
        let (name, mut hello) = (tcp.peer_addr()?.ip().into(), Vec::new());
        let client = config.connect(name).build(&mut hello).map_err(invalid)?;
        Self::shake_hands(tcp, Side::Client(client), hello).await
    }

    pub(crate) async fn accept(config: &Arc<ServerConfig>, tcp: TcpStream) -> io::Result<Self> {
        let server = Connection::<ServerSide, Tcp>::new(config.clone()).map_err(invalid)?;
        Self::shake_hands(tcp, Side::Server(server), Vec::new()).await
    }

    async fn shake_hands(tcp: TcpStream, side: Side, output: Vec<u8>) -> io::Result<Self> {
        let (input, plain, sealed) = (vec![0; LEAST_INPUT_BYTES], 0..0, 0..0);
        let mut tls = Self { tcp, side, input, plain, sealed, is_ended: false, output, written: 0 };
        loop {
            let opened = tls.open_record();
            // After an error, this is the alert that tells the peer why.
            let flushed = poll_fn(|cx| tls.poll_drain(cx)).await;
            opened.and(flushed)?;
            if !tls.is_handshaking() {
                return Ok(tls);
            } else if tls.is_ended {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            poll_fn(|cx| tls.poll_fill(cx)).await?;
        }
    }

    fn is_handshaking(&self) -> bool {
        either!(&self.side, connection => connection.is_handshaking())
    }

    /// Decrypts the next record of the peer's bytes, if all of it has arrived.
    fn open_record(&mut self) -> io::Result<()> {
        let base = self.input.as_ptr().addr();
        let mut input = SliceInput::new(&mut self.input[self.sealed.clone()]);
        let opened = either!(&mut self.side, connection => {
            let mut records = connection.read_tls(&mut input, &mut self.output);
            let opened = records.next_payload().transpose();
            let opened = opened.map(|payload| payload.map(|it| it.bytes().as_ptr_range()));
            self.is_ended |= records.state().peer_has_closed();
            opened
        });
        self.sealed.start += input.into_used();
        if let Some(Range { start, end }) = opened.map_err(invalid)? {
            self.plain = start.addr() - base..end.addr() - base;
        }
        Ok(())
    }

    /// Reads from the socket. Everything that was decrypted must have been taken.
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let most = if self.is_handshaking() { MOST_HANDSHAKE_BYTES } else { MOST_INPUT_BYTES };
        let was_full = self.sealed.end == self.input.len();
        if self.sealed.start > 0 {
            self.input.copy_within(self.sealed.clone(), 0);
            self.sealed = 0..self.sealed.len();
        }
        if was_full {
            self.input.resize(most.min(2 * self.input.len()).max(self.input.len()), 0);
        }
        let mut room = ReadBuf::new(&mut self.input[self.sealed.end..]);
        if room.capacity() == 0 {
            return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, "an endless message")));
        }
        ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut room))?;
        self.sealed.end += room.filled().len();
        match room.filled() {
            [] => Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
            _ => Poll::Ready(Ok(())),
        }
    }

    fn poll_drain(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written < self.output.len() {
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, &self.output[self.written..]))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        self.output.clear();
        self.written = 0;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Tls {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (tls, before) = (self.get_mut(), out.remaining());
        while out.remaining() > 0 {
            let sealed_from = tls.sealed.start;
            if tls.plain.is_empty() && !tls.sealed.is_empty() {
                tls.open_record()?;
            }
            let count = tls.plain.len().min(out.remaining());
            out.put_slice(&tls.input[tls.plain.start..][..count]);
            tls.plain.start += count;
            if count == 0 && tls.sealed.start == sealed_from {
                if out.remaining() < before || tls.is_ended {
                    break;
                }
                ready!(tls.poll_fill(cx))?;
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tls {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let (tls, mut taken) = (self.get_mut(), 0);
        ready!(tls.poll_drain(cx))?;
        for part in parts {
            // A little more is taken where that saves the end of a part a call of its own.
            let room = OUTPUT_BYTES.saturating_sub(taken).next_multiple_of(16 << 10);
            let part = &part[..part.len().min(room)];
            either!(&mut tls.side, it => it.write(part.into(), &mut tls.output)).map_err(invalid)?;
            taken += part.len();
        }
        let _ = tls.poll_drain(cx)?;
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll_drain(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let tls = self.get_mut();
        either!(&mut tls.side, it => it.send_close_notify(&mut tls.output)).map_err(invalid)?;
        ready!(tls.poll_drain(cx))?;
        Pin::new(&mut tls.tcp).poll_shutdown(cx)
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tcp.fmt(f)
    }
}
