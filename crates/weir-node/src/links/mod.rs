//! The catalog's connections. A node sends on those that it dials, and receives on the others.
//!
//! A link is dialled for its first message and closed when it has been idle. When one breaks, in
//! either direction, the peer is dialled at once: a refusal is how a crash is noticed.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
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
const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// A dying process may still accept a call and then reset it, so a few more are made unasked.
const EAGER_DIALS: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_secs(5);

pub(crate) struct Links {
    net: Net,
    tasks: Tasks,
    tell: Box<dyn Fn(Input) + Send + Sync>,
    outgoing: Mutex<FxHashMap<NodeId, Arc<Link>>>,
}

/// On the wire: the sender's address, any number of `Some(message)`, and `None` for a goodbye.
#[derive(Default)]
struct Link {
    queue: Mutex<Queue>,
    queued: Notify,
    /// The peer has called, or a call from it has broken, so it is worth dialling now.
    news: Notify,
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
}

impl Links {
    pub fn new(net: Net, tasks: Tasks, tell: impl Fn(Input) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { net, tasks, tell: Box::new(tell), outgoing: Mutex::default() })
    }

    pub fn send(self: &Arc<Self>, to: NodeId, message: &Message) {
        let is_lost = self.with_link(to, |link| {
            let is_queued = link.queue.lock().push(|frames| encode_frame(frames, &Some(message)));
            link.queued.notify_one();
            !is_queued
        });
        if is_lost {
            tracing::warn!("dropped catalog messages that node {} is too slow to take", to.0);
            (self.tell)(Input::LinkBroke(to));
        }
    }

    pub fn accept(self: &Arc<Self>, peer: NodeId, conn: Conn) {
        let links = self.clone();
        self.tasks.spawn(async move {
            let Err(cause) = links.receive(peer, conn).await else { return };
            if cause.kind() == io::ErrorKind::InvalidData {
                tracing::warn!("closed a connection from node {}: {cause}", peer.0);
            }
            (links.tell)(Input::LinkBroke(peer));
            links.with_link(peer, |link| link.news.notify_one());
        });
    }

    async fn receive(&self, from: NodeId, mut conn: Conn) -> io::Result<()> {
        conn.move_here()?;
        // A node that was added later is in no folder or roster until its join has been answered.
        self.net.learn(from, &read_frame::<String>(&mut conn, MAX_ADDRESS_BYTES).await?);
        if let Some(link) = self.outgoing.lock().get(&from) {
            link.news.notify_one();
        }
        while let Some(message) = read_frame(&mut conn, MAX_MESSAGE_BYTES).await? {
            (self.tell)(Input::Message { from, message });
        }
        Ok(())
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
            let is_in_doubt = match self.net.dial(peer, Lane::Catalog).await {
                Ok(conn) => {
                    was_rejected = false;
                    let ended = self.transmit(&link, conn).await;
                    if clock::steady() - dialled > LONGEST_PAUSE {
                        failures = 0;
                    }
                    if let Err(cause) = &ended {
                        tracing::debug!("the link to node {} broke: {cause}", peer.0);
                        (self.tell)(Input::LinkBroke(peer));
                    }
                    ended.is_err()
                }
                Err(cause) => {
                    let is_rejected = matches!(cause, DialError::Rejected { .. });
                    if is_rejected && !was_rejected {
                        tracing::warn!("{cause}");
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
        link.queue.lock().is_empty() && outgoing.remove(&peer).is_some()
    }

    /// Sends what is queued until the link has been idle for long, or breaks.
    async fn transmit(&self, link: &Link, mut conn: Conn) -> io::Result<()> {
        let me = self.net.me().and_then(|me| self.net.address(me));
        write_frame(&mut conn, &me.unwrap_or_default()).await?;
        let mut sending = Vec::new();
        let mut last_used = Instant::now();
        let mut idle = std::pin::pin!(tokio::time::sleep(IDLE_LIMIT));
        loop {
            link.queue.lock().swap(&mut sending);
            if !sending.is_empty() {
                conn.write_all(&sending).await?;
                conn.flush().await?;
                sending.clear();
                sending.shrink_to(KEPT_BUFFER_BYTES);
                last_used = Instant::now();
            }
            tokio::select! {
                () = link.queued.notified() => {}
                // The peer never writes here, so whatever comes is the end.
                end = conn.read_u8() => return end.and(Err(io::ErrorKind::InvalidData.into())),
                () = &mut idle => {
                    if last_used.elapsed() >= IDLE_LIMIT {
                        return write_frame(&mut conn, &None::<Message>).await;
                    }
                    idle.as_mut().reset(last_used + IDLE_LIMIT);
                }
            }
        }
    }
}
