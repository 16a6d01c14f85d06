//! An authenticated connection, and the socket options of each lane.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// What a connection is for. Lanes never share one, so heartbeats never queue behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// The core's messages.
    Catalog,
    /// Files' bytes. The connection breaks if its receiver takes nothing for the cluster's timeout.
    Data,
    /// The `weir` commands.
    Admin,
    /// Heartbeats and leases, while a core is held up.
    Standby,
    /// The saver's request that a holder copy a file.
    Saving,
}

/// A connection whose peer has proved that it holds the cluster's secret. Flush after writing.
#[derive(Debug)]
pub enum Conn {
    /// Only on [`Lane::Data`], with encryption turned off.
    Plain(TcpStream),
    Tls(Box<TlsStream<BufReader<TcpStream>>>),
}

/// Left to itself, TLS reads a few KiB at a time, and the calls cost more than the decryption.
pub(crate) fn buffered(tcp: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(64 << 10, tcp)
}

/// How much TLS encrypts before it writes to the socket.
const TLS_WRITE_BYTES: usize = 256 << 10;

/// Catalog messages are resent, so a fresh connection beats waiting out TCP's back-off.
const CATALOG_PATIENCE: Duration = Duration::from_secs(3);

impl Conn {
    /// The socket, for its options and addresses.
    pub fn tcp(&self) -> &TcpStream {
        match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => tls.get_ref().0.get_ref(),
        }
    }

    /// Has the current runtime watch the socket, in place of the one that accepted it.
    pub fn move_here(&mut self) -> io::Result<()> {
        let tcp = match self {
            Self::Plain(tcp) => tcp,
            Self::Tls(tls) => tls.get_mut().0.get_mut(),
        };
        *tcp = TcpStream::from_std(SockRef::from(&*tcp).try_clone()?.into())?;
        Ok(())
    }

    pub(crate) fn encrypted(mut tls: TlsStream<BufReader<TcpStream>>) -> Self {
        match &mut tls {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BYTES)),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(TLS_WRITE_BYTES)),
        }
        Self::Tls(Box::new(tls))
    }

    /// Lets a peer that is alive take nothing for any time. The kernel's own limits still end a dead one.
    pub fn bear_with_pauses(&self) -> io::Result<()> {
        SockRef::from(self.tcp()).set_tcp_user_timeout(None)
    }

    /// Makes the kernel give up on a peer that has vanished.
    pub(crate) fn tune(&self, lane: Lane, timeout: Duration) -> io::Result<()> {
        let socket = SockRef::from(self.tcp());
        // A leader keeps an idle connection with every node, and each probe is a packet.
        let (patience, idle_s) = if matches!(lane, Lane::Catalog | Lane::Standby) {
            (CATALOG_PATIENCE, 120)
        } else {
            (timeout, 15)
        };
        socket.set_tcp_user_timeout(Some(patience))?;
        let probes = TcpKeepalive::new()
            .with_time(Duration::from_secs(idle_s))
            .with_interval(Duration::from_secs(3));
        socket.set_tcp_keepalive(&probes)
    }
}

/// Options that must be set before the first packet. Accepted sockets inherit them.
pub(crate) fn prepare(socket: SockRef<'_>) -> io::Result<()> {
    // BBR, where it is the default, paces bursts and stalls to probe the round trip. A host that
    // does not let users choose keeps its own.
    let _ = socket.set_tcp_congestion(b"cubic");
    socket.set_tcp_nodelay(true)
}

macro_rules! either {
    ($conn:expr, $stream:ident => $call:expr) => {
        match $conn.get_mut() {
            Conn::Plain(tcp) => {
                let $stream = Pin::new(tcp);
                $call
            }
            Conn::Tls(tls) => {
                let $stream = Pin::new(&mut **tls);
                $call
            }
        }
    };
}

impl AsyncRead for Conn {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        either!(self, stream => stream.poll_read(cx, buf))
    }
}

impl AsyncWrite for Conn {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        either!(self, stream => stream.poll_write(cx, buf))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        either!(self, stream => stream.poll_write_vectored(cx, bufs))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        either!(self, stream => stream.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        either!(self, stream => stream.poll_shutdown(cx))
    }
}
