//! One connection, shared by many files in both directions.
//!
//! A link never resends. When it breaks, each file bound to it is told, and starts over on another.

mod intake;
mod pool;
mod probe;
mod receive;
mod send;
mod staging;
mod users;
mod window;

use std::collections::{HashMap, HashSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use weir_core::{GenId, NodeId};
use weir_data_logic::{Moved, SILENT};
use weir_net::{Conn, Lane};

pub use self::pool::Links;
use self::probe::Probe;
pub use self::send::Batch;
use self::send::{Outgoing, Socket};
pub use self::users::{Landing, Receiver, Sender, Users};
use self::window::Window;
use crate::wire::{Message, Reply};

/// Silence is counted in ticks, so that this node's own pause is not taken for its peer's.
const TICK: Duration = Duration::from_millis(100);
const PING_TICKS: u32 = 2;
/// After this, whoever is waiting for the peer turns to another.
const SILENT_TICKS: u32 = (SILENT.as_millis() / TICK.as_millis()) as u32;
/// After this, a new connection is likely to get through before TCP's next attempt on this one.
const DEAD_TICKS: u32 = 50;
/// An unused link is watched this long, so that a run of short files does not wake it for each.
const DOZE_TICKS: u32 = 10;
/// Scans are minutes apart, and the next should meet no handshake.
const IDLE_LIMIT: Duration = Duration::from_secs(300);
/// A peer that lets this much of our messages pile up is cut off.
const MAX_QUEUED_BYTES: usize = 16 << 20;

pub struct Link {
    pub peer: NodeId,
    links: Arc<Links>,
    /// Whether this node made the connection. Only that end gives it new work, or closes it.
    dialled: bool,
    queue: Mutex<Queue>,
    outgoing: Mutex<Option<Outgoing>>,
    probe: Probe,
    dead: AtomicBool,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// Whether a frame is half sent, or half received. Either pins memory.
    sending: AtomicBool,
    receiving: AtomicBool,
    quiet_ticks: AtomicU32,
    roused: Notify,
    closed: Notify,
}

#[derive(Default)]
struct Queue {
    /// Encoded messages, which go ahead of files' bytes.
    messages: Vec<u8>,
    /// Files with bytes to send, in turn.
    ready: VecDeque<Arc<dyn Sender>>,
    /// Set while the sending task has nothing to do.
    sleeper: Option<Waker>,
    bound: HashSet<GenId>,
    calls: HashMap<u64, oneshot::Sender<Reply>>,
    dozing: bool,
}

/// A file's use of a link. The file is tended when the link breaks or falls silent.
pub struct Binding {
    link: Arc<Link>,
    id: GenId,
}

impl Link {
    fn new(links: &Arc<Links>, peer: NodeId, dialled: bool) -> Arc<Self> {
        Arc::new(Self {
            peer,
            links: links.clone(),
            dialled,
            queue: Mutex::default(),
            outgoing: Mutex::default(),
            probe: Probe::default(),
            dead: false.into(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
            sending: false.into(),
            receiving: false.into(),
            quiet_ticks: 0.into(),
            roused: Notify::new(),
            closed: Notify::new(),
        })
    }

    pub fn accept(links: &Arc<Links>, peer: NodeId, conn: Conn) {
        let link = Self::new(links, peer, false);
        links.add(link.clone());
        links.tasks.spawn_link(link.run(Some(conn)));
    }

    async fn run(self: Arc<Self>, accepted: Option<Conn>) {
        let result = tokio::select! {
            biased;
            () = self.closed.notified() => Ok(()),
            result = self.carry(accepted) => result,
            result = self.watch() => result,
        };
        match result {
            Err(cause) if cause.kind() == ErrorKind::InvalidData => {
                self.links.damaged.fetch_add(1, Relaxed);
                tracing::warn!("closed a data connection with node {}: {cause}", self.peer.0);
            }
            Err(cause) => tracing::debug!("lost a data link with node {}: {cause}", self.peer.0),
            Ok(()) => {}
        }
        self.close();
        self.links.users.tend(self.bound());
    }

    async fn carry(self: &Arc<Self>, accepted: Option<Conn>) -> io::Result<()> {
        let conn = match accepted {
            Some(mut conn) => conn.move_here().map(|()| conn)?,
            None => self.links.net.dial(self.peer, Lane::Data).await.map_err(|cause| {
                self.links.suspect(self.peer);
                io::Error::other(cause)
            })?,
        };
        // The greeting counts as hearing from it.
        self.received_bytes.fetch_add(1, Relaxed);
        self.links.acquit(self.peer);
        let window = Window::of(conn.tcp());
        match conn {
            Conn::Plain(tcp) => {
                let (from, to) = tcp.into_split();
                self.start_sending(Socket::Plain(to));
                self.receive(from, window).await
            }
            encrypted => {
                let (from, to) = tokio::io::split(encrypted);
                self.start_sending(Socket::Encrypted(to));
                self.receive(from, window).await
            }
        }
    }

    /// Pings a quiet peer while the link is in use. Ends when it is given up or no longer needed.
    async fn watch(&self) -> io::Result<()> {
        let (mut unused_ticks, mut mute_ticks, mut moved) = (0, 0, Moved::default());
        loop {
            sleep(TICK).await;
            let before = std::mem::replace(&mut moved, weir_data_logic::Link::moved(self));
            let heard = moved.received_bytes > before.received_bytes;
            if heard && self.quiet_ticks() >= SILENT_TICKS {
                self.links.acquit(self.peer);
            }
            let quiet_ticks = if heard { 0 } else { self.quiet_ticks() + 1 };
            mute_ticks = if moved.sent_bytes > before.sent_bytes { 0 } else { mute_ticks + 1 };
            // A silent peer is watched until it answers, even when everyone has left it.
            if quiet_ticks < SILENT_TICKS && !self.is_used(&self.queue.lock()) {
                self.quiet_ticks.store(0, Relaxed);
                unused_ticks += 1;
                if unused_ticks >= DOZE_TICKS && !self.doze().await {
                    return Ok(());
                }
                continue;
            }
            unused_ticks = 0;
            self.quiet_ticks.store(quiet_ticks, Relaxed);
            match quiet_ticks {
                // The peer's own ping may be far back among the bytes that it is sending.
                0 if mute_ticks >= PING_TICKS => self.send(&Message::Pong),
                PING_TICKS => self.send(&Message::Ping),
                SILENT_TICKS..DEAD_TICKS => {
                    self.links.suspect(self.peer);
                    self.links.users.tend(self.bound());
                }
                DEAD_TICKS.. => return Err(ErrorKind::TimedOut.into()),
                _ => {}
            }
        }
    }

    fn is_used(&self, queue: &Queue) -> bool {
        !(queue.bound.is_empty() && queue.calls.is_empty())
            || self.sending.load(Relaxed)
            || self.receiving.load(Relaxed)
    }

    /// Waits for the link to be used again, and says whether it is to stay open.
    async fn doze(&self) -> bool {
        {
            let mut queue = self.queue.lock();
            if self.is_used(&queue) {
                return true;
            }
            queue.dozing = true;
        }
        timeout(IDLE_LIMIT, self.roused.notified()).await.is_ok() || !self.dialled
    }

    fn rouse(&self, queue: &mut Queue) {
        if std::mem::take(&mut queue.dozing) {
            self.roused.notify_one();
        }
    }

    pub fn close(&self) {
        self.break_off(self.queue.lock());
        self.links.remove(self);
    }

    /// Safe under a file's lock: the link's own tasks do the rest.
    fn break_off(&self, mut queue: MutexGuard<'_, Queue>) {
        self.dead.store(true, Relaxed);
        queue.messages = Vec::new();
        queue.calls.clear();
        let _dropped_outside_the_lock = std::mem::take(&mut queue.ready);
        Self::wake_sender(queue);
        self.closed.notify_one();
    }

    pub fn is_dead(&self) -> bool {
        self.dead.load(Relaxed)
    }

    /// How long the peer has been silent, though it was pinged.
    fn quiet_ticks(&self) -> u32 {
        self.quiet_ticks.load(Relaxed)
    }

    pub fn bound(&self) -> Vec<GenId> {
        self.queue.lock().bound.iter().copied().collect()
    }

    pub fn bind(self: &Arc<Self>, id: GenId) -> Binding {
        let mut queue = self.queue.lock();
        queue.bound.insert(id);
        self.rouse(&mut queue);
        if self.is_dead() {
            self.links.users.tend_soon(id);
        }
        Binding { link: self.clone(), id }
    }

    pub fn send(&self, message: &Message) {
        let mut queue = self.queue.lock();
        if self.is_dead() || queue.messages.len() > MAX_QUEUED_BYTES {
            return self.break_off(queue);
        }
        message.encode(&mut queue.messages);
        Self::wake_sender(queue);
    }

    /// Gives `file` a turn to send.
    pub fn enqueue(&self, file: Arc<dyn Sender>) {
        let mut queue = self.queue.lock();
        if !self.is_dead() {
            queue.ready.push_back(file);
            Self::wake_sender(queue);
        }
    }

    fn wake_sender(mut queue: MutexGuard<'_, Queue>) {
        let sleeper = queue.sleeper.take();
        drop(queue);
        if let Some(sleeper) = sleeper {
            sleeper.wake();
        }
    }

    /// Asks the peer for what it has of a failed generation.
    pub async fn salvage(&self, id: GenId, offset: u64, len: u32) -> Reply {
        self.call(|token| Message::Salvage { token, id, offset, len }).await
    }

    /// Sends a message that is answered with [`Message::Salvaged`].
    pub async fn call(&self, message: impl FnOnce(u64) -> Message) -> Reply {
        let (token, (reply, replied)) =
            (self.links.calls.fetch_add(1, Relaxed), oneshot::channel());
        {
            let mut queue = self.queue.lock();
            if self.is_dead() {
                return Reply::Silent;
            }
            queue.calls.insert(token, reply);
            self.rouse(&mut queue);
        }
        self.send(&message(token));
        replied.await.unwrap_or(Reply::Silent)
    }
}

impl Binding {
    pub fn is(&self, link: &Link) -> bool {
        std::ptr::eq(&*self.link, link)
    }
}

impl Drop for Binding {
    fn drop(&mut self) {
        self.link.queue.lock().bound.remove(&self.id);
    }
}

impl weir_data_logic::Link for Link {
    fn peer(&self) -> NodeId {
        self.peer
    }

    fn is_dead(&self) -> bool {
        self.is_dead()
    }

    fn quiet(&self) -> Duration {
        TICK * self.quiet_ticks()
    }

    fn moved(&self) -> Moved {
        let (sent_bytes, received_bytes) =
            (self.sent_bytes.load(Relaxed), self.received_bytes.load(Relaxed));
        Moved { sent_bytes, received_bytes }
    }

    fn lags(&self) -> bool {
        let queue = self.queue.lock();
        let has_work =
            self.sending.load(Relaxed) || !(queue.messages.is_empty() && queue.ready.is_empty());
        drop(queue);
        self.probe.is_ready(has_work)
    }
}
