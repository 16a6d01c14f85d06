//! The catalog's connections. A node receives on all that it has with a peer, and sends on the
//! newest. So an answer needs no handshake of its own, and carries TCP's acknowledgement.
//!
//! A link is dialled for its first message and then kept, since scans are minutes apart. When one
//! breaks, the peer is dialled at once: a refusal is how a crash is noticed.

#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use weir_core::{Input, Message, NodeId};
use weir_net::{Conn, DialError, Lane, Net, encode_frame, read_frame, write_frame};

use crate::clock;
use crate::tasks::Tasks;

/// The largest message is a shard's snapshot.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A queue that is longer than this when a message comes is dropped. The core sends again. Its
/// largest message does not count, or a snapshot would be dropped for whatever follows it.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Buffers that a burst has grown past this are freed.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
const MAX_ADDRESS_BYTES: usize = 512;
/// A dying process may still accept a call and then reset it, so a few more are made unasked.
const EAGER_DIALS: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_secs(5);

pub(crate) struct Links {
    net: Net,
    lane: Lane,
    tasks: Tasks,
    tell: Box<dyn Fn(Input) + Send + Sync>,
    outgoing: Mutex<FxHashMap<NodeId, Arc<Link>>>,
    /// Why a peer last turned a call away, and when.
    rejection: Mutex<Option<(String, Duration)>>,
}

/// On the wire: the dialler's address, and then messages both ways.
#[derive(Default)]
struct Link {
    queue: Mutex<Queue>,
    queued: Notify,
    /// The peer has called, so there is no need to pause.
    news: Notify,
    /// A connection that the peer has made, and that is not sent on yet.
    offered: Mutex<Option<Outlet>>,
}

/// The sending half of a connection.
struct Outlet {
    half: WriteHalf<Conn>,
    /// Closed when the other half has ended.
    ended: oneshot::Receiver<()>,
}

#[derive(Default)]
struct Queue {
    frames: Vec<u8>,
    largest_bytes: usize,
}

impl Queue {
    /// False if anything was dropped.
    fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> bool {
        let is_over = self.frames.len() - self.largest_bytes > MAX_QUEUED_BYTES;
        if is_over {
            *self = Self::default();
        }
        let before = self.frames.len();
        let encoded = encode(&mut self.frames);
        self.largest_bytes = self.largest_bytes.max(self.frames.len() - before);
        !is_over && encoded.is_ok()
    }

    /// Gives its frames for an empty buffer.
    fn swap(&mut self, empty: &mut Vec<u8>) {
        std::mem::swap(empty, &mut self.frames);
        self.largest_bytes = 0;
    }

    fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }
}

impl Link {
    /// Waits for a reason to dial.
    async fn wanted(&self) {
        while self.queue.lock().is_empty() {
            tokio::select! {
                () = self.queued.notified() => {}
                () = self.news.notified() => return,
            }
        }
    }

    /// Sends what is queued until the connection that it is on breaks, or `is_barred`.
    async fn transmit(&self, mut outlet: Outlet, is_barred: impl Fn() -> bool) {
        let mut sending = Vec::new();
        loop {
            outlet = self.offered.lock().take().unwrap_or(outlet);
            self.queue.lock().swap(&mut sending);
            if !sending.is_empty() {
                let Outlet { half, .. } = &mut outlet;
                if is_barred()
                    || half.write_all(&sending).await.is_err()
                    || half.flush().await.is_err()
                {
                    return;
                }
                sending.clear();
                sending.shrink_to(KEPT_BUFFER_BYTES);
            }
            tokio::select! {
                () = self.queued.notified() => {}
                _ = &mut outlet.ended => return,
            }
        }
    }
}

impl Links {
    pub fn new(
        net: Net,
        lane: Lane,
        tasks: Tasks,
        tell: impl Fn(Input) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (outgoing, rejection) = Default::default();
        Arc::new(Self { net, lane, tasks, tell: Box::new(tell), outgoing, rejection })
    }

    /// Why a peer has lately turned a call away.
    pub fn rejection(&self) -> Option<String> {
        let (cause, at) = self.rejection.lock().clone()?;
        (clock::steady() < at + LINGER).then_some(cause)
    }

    pub fn send(self: &Arc<Self>, to: NodeId, message: &Message) {
        let is_lost = self.with_link(to, |link| {
            let is_queued = link.queue.lock().push(|frames| encode_frame(frames, message));
            link.queued.notify_one();
            !is_queued
        });
        if is_lost {
            tracing::warn!("dropped catalog messages that node {} is too slow to take", to.0);
            (self.tell)(Input::LinkBroke(to));
        }
    }

    pub fn accept(self: &Arc<Self>, peer: NodeId, mut conn: Conn) {
        let links = self.clone();
        self.tasks.spawn(async move {
            let address = async {
                conn.move_here()?;
                read_frame::<String>(&mut conn, MAX_ADDRESS_BYTES).await
            };
            match address.await {
                // A node that was added later is in no folder or roster until it has joined.
                Ok(address) => links.net.learn(peer, &address),
                Err(cause) => return links.broke(peer, &cause),
            }
            let outlet = links.open(peer, conn);
            links.with_link(peer, |link| {
                *link.offered.lock() = Some(outlet);
                link.queued.notify_one();
                link.news.notify_one();
            });
        });
    }

    /// Starts receiving on a connection.
    fn open(self: &Arc<Self>, peer: NodeId, conn: Conn) -> Outlet {
        let ((mut inlet, half), (end, ended)) = (tokio::io::split(conn), oneshot::channel());
        let links = self.clone();
        self.tasks.spawn(async move {
            let Err(cause) = links.receive(peer, &mut inlet).await;
            links.broke(peer, &cause);
            drop(end);
        });
        Outlet { half, ended }
    }

    async fn receive(&self, from: NodeId, inlet: &mut ReadHalf<Conn>) -> io::Result<Infallible> {
        loop {
            let message = read_frame(inlet, MAX_MESSAGE_BYTES).await?;
            (self.tell)(Input::Message { from, message });
        }
    }

    fn broke(self: &Arc<Self>, peer: NodeId, cause: &io::Error) {
        if cause.kind() == io::ErrorKind::InvalidData {
            tracing::warn!("closed a connection with node {}: {cause}", peer.0);
        }
        tracing::debug!("a connection with node {} broke: {cause}", peer.0);
        (self.tell)(Input::LinkBroke(peer));
        self.with_link(peer, |_| ());
    }

    async fn connect(self: &Arc<Self>, peer: NodeId, link: &Link) -> Result<Outlet, DialError> {
        if let Some(outlet) = link.offered.lock().take() {
            return Ok(outlet);
        }
        let mut conn = self.net.dial(peer, self.lane).await?;
        let me = self.net.me().and_then(|me| self.net.address(me));
        // If this fails, so does receiving.
        let _ = write_frame(&mut conn, &me.unwrap_or_default()).await;
        Ok(self.open(peer, conn))
    }

    /// `work` runs under the map's lock, so that the link cannot close under it.
    fn with_link<R>(self: &Arc<Self>, peer: NodeId, work: impl FnOnce(&Link) -> R) -> R {
        work(self.outgoing.lock().entry(peer).or_insert_with(|| {
            let link = Arc::<Link>::default();
            self.tasks.spawn(self.clone().maintain(peer, link.clone()));
            link
        }))
    }

    /// Dials for as long as there is something to send or to find out.
    async fn maintain(self: Arc<Self>, peer: NodeId, link: Arc<Link>) {
        let mut failures = 0_u32;
        let mut was_rejected = false;
        loop {
            let dialled = clock::steady();
            let is_in_doubt = match self.connect(peer, &link).await {
                Ok(outlet) => {
                    was_rejected = false;
                    link.transmit(outlet, || self.net.speech().has_left_behind(peer)).await;
                    if clock::steady() - dialled > LONGEST_PAUSE {
                        failures = 0;
                    }
                    true
                }
                Err(cause) => {
                    let is_rejected = matches!(cause, DialError::Rejected { .. });
                    if is_rejected && !was_rejected {
                        tracing::warn!("{cause}");
                    }
                    if is_rejected {
                        *self.rejection.lock() = Some((cause.to_string(), clock::steady()));
                    }
                    was_rejected = is_rejected;
                    self.not_reached(peer, &link, dialled, &cause);
                    matches!(cause, DialError::Failed { .. })
                }
            };
            // Without a pause, a core that resends on every loss would dial in a loop.
            if failures > 0 {
                let pause = Duration::from_millis(1 << failures.min(16)).min(LONGEST_PAUSE);
                if timeout(pause, link.news.notified()).await.is_ok() {
                    failures = 0;
                    continue;
                }
            }
            failures = failures.saturating_add(1);
            if !is_in_doubt || failures > EAGER_DIALS {
                // Lingering keeps the count of failures, and so the pace, for the next message.
                let is_unwanted = timeout(LINGER, link.wanted()).await.is_err();
                if is_unwanted && self.close_if_empty(peer, &link) {
                    return;
                }
            }
        }
    }

    fn not_reached(&self, node: NodeId, link: &Link, dialled: Duration, cause: &DialError) {
        tracing::debug!("{cause}");
        if !std::mem::take(&mut *link.queue.lock()).is_empty() {
            (self.tell)(Input::LinkBroke(node));
        }
        if let DialError::Refused(_) = cause {
            (self.tell)(Input::Refused { node, dialled });
        }
    }

    fn close_if_empty(&self, peer: NodeId, link: &Link) -> bool {
        let mut outgoing = self.outgoing.lock();
        link.queue.lock().is_empty()
            && link.offered.lock().is_none()
            && outgoing.remove(&peer).is_some()
    }
}
