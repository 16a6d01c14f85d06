//! A node's one port. Callers get a bounded share of memory, time and log until they are known.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::RecvFlags;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};
use weir_core::NodeId;

use crate::dial::{HANDSHAKE_LIMIT, socket_for, within};
use crate::greeting::{self, Hello};
use crate::{Conn, Lane, Lookup, Net, conn, tls};

const BACKLOG: u32 = 4096;
/// Each may make TLS buffer 64 KiB.
const MAX_HANDSHAKES: usize = 256;
/// When all places are taken, a handshake this old makes way, so idlers cannot keep nodes out.
const HANDSHAKE_GRACE: Duration = Duration::from_secs(1);
/// Callers that come without the ticket have places of their own, and make way at once.
const MAX_STRANGERS: usize = 32;
/// For so long, the kernel holds back a caller that has sent nothing.
const SILENCE_SECONDS: libc::c_int = 1;
/// More than weir's TLS hello has.
const MOST_HELLO_BYTES: usize = 1024;
const REFUSALS_LOGGED_A_MINUTE: u32 = 20;

pub struct Listener {
    net: Net,
    me: NodeId,
    socket: TcpListener,
}

impl Net {
    /// Binds this node's port.
    pub async fn listen(&self) -> io::Result<Listener> {
        let known = self.me().and_then(|me| Some((me, self.address(me)?)));
        let (me, address) = known.ok_or_else(|| io::Error::other("this node has no address"))?;
        let socket = bind(&address).await.map_err(|cause| {
            io::Error::new(cause.kind(), format!("cannot listen on {address}: {cause}"))
        })?;
        Ok(Listener { net: self.clone(), me, socket })
    }
}

async fn bind(address: &str) -> io::Result<TcpListener> {
    let mut local = Lookup::of(address).best().await?;
    // A host's own name often resolves to loopback there, and to something else for its peers.
    if address.parse::<SocketAddr>().is_err() && !address.starts_with("localhost:") {
        let (v4, v6) = (Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into());
        local.set_ip(if local.is_ipv4() { v4 } else { v6 });
    }
    let socket = socket_for(local)?;
    socket.bind(local)?;
    defer_accept(&socket)?;
    socket.listen(BACKLOG)
}

fn defer_accept(socket: &TcpSocket) -> io::Result<()> {
    let (value, size) =
        (std::ptr::from_ref(&SILENCE_SECONDS).cast(), size_of::<libc::c_int>() as _);
    let (level, option) = (libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT);
    // SAFETY: the socket is open, and the value is an int, as the option takes.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn shows(tcp: &TcpStream, ticket: &[u8]) -> bool {
    let mut start = [0; MOST_HELLO_BYTES];
    let peeked = rustix::net::recv(tcp, &mut start[..], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    peeked.is_ok_and(|(bytes, _)| start[..bytes].windows(ticket.len()).any(|it| it == ticket))
}

impl Listener {
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Hands each authenticated connection to `handler`, with the calling node. Only
    /// [`Lane::Admin`] can have none. The port stays open until this future is dropped.
    pub async fn serve(self, handler: impl Fn(Lane, Option<NodeId>, Conn) + Send + Sync + 'static) {
        let handler = Arc::new(handler);
        let refusals = Arc::new(Refusals(Mutex::new((Instant::now(), 0))));
        let (mut handshakes, mut strangers) = (VecDeque::new(), VecDeque::new());
        loop {
            make_room(&mut handshakes, MAX_HANDSHAKES, HANDSHAKE_GRACE).await;
            make_room(&mut strangers, MAX_STRANGERS, Duration::ZERO).await;
            let (tcp, caller) = match self.socket.accept().await {
                Ok(accepted) => accepted,
                Err(cause) => {
                    refusals.log(format_args!("cannot accept a connection: {cause}"));
                    sleep(Duration::from_millis(50)).await;
                    continue;
                }
            };
            let is_known = shows(&tcp, self.net.0.ticket.as_bytes());
            let places = if is_known { &mut handshakes } else { &mut strangers };
            let greeted = within(HANDSHAKE_LIMIT, greet(self.net.clone(), self.me, tcp));
            let (handler, refusals) = (handler.clone(), refusals.clone());
            let task = tokio::spawn(async move {
                match greeted.await.map_err(tls::explain) {
                    Ok((hello, conn)) => handler(hello.lane, hello.from, conn),
                    Err(cause) if hung_up(&cause) => tracing::debug!("{caller} hung up: {cause}"),
                    Err(cause) => {
                        refusals.log(format_args!("refused a connection from {caller}: {cause}"));
                    }
                }
            });
            places.push_back((Instant::now(), task));
        }
    }
}

async fn greet(net: Net, me: NodeId, tcp: TcpStream) -> io::Result<(Hello, Conn)> {
    let tls = net.0.acceptor.accept(conn::buffered(tcp)).await?;
    let (hello, conn) = greeting::answer(tls.into(), me, &net).await?;
    conn.tune(hello.lane, net.settings().timeout())?;
    Ok((hello, conn))
}

fn hung_up(cause: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(cause.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
}

async fn make_room(
    handshakes: &mut VecDeque<(Instant, JoinHandle<()>)>,
    places: usize,
    grace: Duration,
) {
    handshakes.retain(|(_, task)| !task.is_finished());
    if handshakes.len() >= places
        && let Some((began, mut oldest)) = handshakes.pop_front()
        && (grace.is_zero() || timeout_at(began + grace, &mut oldest).await.is_err())
    {
        oldest.abort();
        let _ = oldest.await;
    }
}

/// When this minute began, and how many lines it has had. Strangers must not fill the disk.
struct Refusals(Mutex<(Instant, u32)>);

impl Refusals {
    fn log(&self, line: std::fmt::Arguments<'_>) {
        let (began, count) = &mut *self.0.lock();
        if began.elapsed() > Duration::from_secs(60) {
            (*began, *count) = (Instant::now(), 0);
        }
        *count = count.saturating_add(1);
        if *count < REFUSALS_LOGGED_A_MINUTE {
            tracing::warn!("{line}");
        } else if *count == REFUSALS_LOGGED_A_MINUTE {
            tracing::warn!("{line} (no more of these are logged this minute)");
        }
    }
}
