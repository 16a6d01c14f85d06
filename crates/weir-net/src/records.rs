//! A TLS connection, through rustls's unbuffered interface. Its other one takes in 4 KiB at a time,
//! and copies each record twice more.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The buffer for what arrives doubles whenever a read fills it.
const LEAST_INPUT_BYTES: usize = 4 << 10;
const MOST_HANDSHAKE_BYTES: usize = 64 << 10;
const MOST_INPUT_BYTES: usize = 256 << 10;
/// How much is encrypted before it is written to the socket.
const OUTPUT_BYTES: usize = 256 << 10;
/// Room for that much's records' headers and tags, or for a message of TLS's own.
const SPARE_OUTPUT_BYTES: usize = 2 << 10;

pub struct Tls {
    pub(crate) tcp: TcpStream,
    side: Side,
    input: Vec<u8>,
    /// What has arrived and not been decrypted.
    sealed: Range<usize>,
    /// The rest of a record that was longer than a read.
    plain: VecDeque<u8>,
    is_ended: bool,
    output: Vec<u8>,
    unwritten: Range<usize>,
}

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

enum Work<'a, 'b> {
    Read(&'a mut ReadBuf<'b>),
    Write(&'a [u8]),
    Close,
}

macro_rules! either {
    ($side:expr, $connection:ident => $call:expr) => {
        match $side {
            Side::Client($connection) => $call,
            Side::Server($connection) => $call,
        }
    };
}

fn invalid(error: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

impl Tls {
    pub(crate) async fn connect(config: &Arc<ClientConfig>, tcp: TcpStream) -> io::Result<Self> {
        let client = UnbufferedClientConnection::new(config.clone(), tcp.peer_addr()?.ip().into());
        Self::shake_hands(tcp, Side::Client(client.map_err(invalid)?)).await
    }

    pub(crate) async fn accept(config: &Arc<ServerConfig>, tcp: TcpStream) -> io::Result<Self> {
        let server = UnbufferedServerConnection::new(config.clone());
        Self::shake_hands(tcp, Side::Server(server.map_err(invalid)?)).await
    }

    async fn shake_hands(tcp: TcpStream, side: Side) -> io::Result<Self> {
        let (input, (sealed, plain, output, unwritten)) =
            (vec![0; LEAST_INPUT_BYTES], Default::default());
        let mut tls = Self { tcp, side, input, sealed, plain, is_ended: false, output, unwritten };
        loop {
            let mut stepped = Ok(true);
            while let Ok(true) = stepped {
                stepped = tls.step(Work::Read(&mut ReadBuf::new(&mut [])));
            }
            if stepped.is_err() {
                // This gives the alert that tells the peer why.
                let _ = tls.step(Work::Read(&mut ReadBuf::new(&mut [])));
            }
            stepped.and(poll_fn(|cx| tls.poll_drain(cx)).await)?;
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

    /// Has rustls do one thing. False once it has done `work`, or needs more input to.
    fn step(&mut self, work: Work<'_, '_>) -> io::Result<bool> {
        let Self { side, input, sealed, plain, output, unwritten, is_ended, .. } = self;
        // A write must not decrypt anything, as nobody is there to take it.
        let end = if matches!(work, Work::Read(_)) { sealed.end } else { sealed.start };
        let mut room = |bytes| {
            output.resize(output.len().max(unwritten.end + bytes + SPARE_OUTPUT_BYTES), 0);
            unwritten.end
        };
        either!(side, connection => {
            let UnbufferedStatus { discard, state } =
                connection.process_tls_records(&mut input[sealed.start..end]);
            sealed.start += discard;
            match (state.map_err(invalid)?, work) {
                (ConnectionState::ReadTraffic(mut traffic), Work::Read(out)) => {
                    while let Some(record) = traffic.next_record() {
                        let payload = record.map_err(invalid)?.payload;
                        let (taken, rest) = payload.split_at(payload.len().min(out.remaining()));
                        out.put_slice(taken);
                        plain.extend(rest);
                    }
                }
                (ConnectionState::EncodeTlsData(mut message), _) => {
                    let at = room(0);
                    unwritten.end += message.encode(&mut output[at..]).map_err(invalid)?;
                }
                (ConnectionState::TransmitTlsData(queued), _) => queued.done(),
                (ConnectionState::WriteTraffic(mut traffic), Work::Write(bytes)) => {
                    let at = room(bytes.len());
                    unwritten.end += traffic.encrypt(bytes, &mut output[at..]).map_err(invalid)?;
                    return Ok(false);
                }
                (ConnectionState::WriteTraffic(mut traffic), Work::Close) => {
                    let at = room(0);
                    unwritten.end += traffic.queue_close_notify(&mut output[at..]).map_err(invalid)?;
                    return Ok(false);
                }
                (ConnectionState::PeerClosed, _) => *is_ended = true,
                (_, Work::Write(_)) => return Err(ErrorKind::BrokenPipe.into()),
                _ => return Ok(false),
            }
        });
        Ok(true)
    }

    /// Reads from the socket.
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
        while !self.unwritten.is_empty() {
            let bytes = &self.output[self.unwritten.clone()];
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, bytes))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                count => self.unwritten.start += count,
            }
        }
        self.unwritten = 0..0;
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
            if let (rest @ [_, ..], _) = tls.plain.as_slices() {
                let count = rest.len().min(out.remaining());
                out.put_slice(&rest[..count]);
                tls.plain.drain(..count);
            } else if !tls.step(Work::Read(out))? {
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
            while !part.is_empty() && tls.step(Work::Write(part))? {}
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
        while tls.step(Work::Close)? {}
        ready!(tls.poll_drain(cx))?;
        Pin::new(&mut tls.tcp).poll_shutdown(cx)
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tcp.fmt(f)
    }
}
