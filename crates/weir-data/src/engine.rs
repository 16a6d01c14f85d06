//! What all files on a node share: the table of them, the links, and the timers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::LocalPoolHandle;
use weir_core::{GenId, Incarnation, NodeId};
use weir_net::Net;
use weir_store::{Blob, Class, Room, Store};
use weir_transfer::{Host, Node, ReadError, Settings, Timer};

use crate::Catalog;
use crate::file::{Context, Decider, File, State};
use crate::link::{Link, Links, Loans};
use crate::table::Table;

/// Timers that are due close together ring together, so that a run of files wakes no thread for each.
const RING_GAP: Duration = Duration::from_millis(10);
const MAX_LINK_THREADS: usize = 8;
/// The first tends a file at once.
const TIMERS: [Option<Timer>; 5] =
    [None, Some(Timer::Tick), Some(Timer::QuickTick), Some(Timer::Rest), Some(Timer::Linger)];

pub struct Engine {
    pub node: Node,
    pub store: Store,
    pub net: Net,
    pub catalog: Arc<dyn Catalog>,
    pub links: Links,
    pub loans: Loans,
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub started_at: Instant,
    pub files: Table,
    /// The files that have a writer here.
    pub growing: Mutex<HashMap<GenId, Arc<File>>>,
    /// The sizes of the growing files whose writers rest.
    pub resting_sizes: Mutex<HashMap<GenId, u64>>,
    timers: [mpsc::UnboundedSender<(Instant, GenId)>; TIMERS.len()],
    runtime: Handle,
    link_threads: LocalPoolHandle,
    stopped: watch::Sender<bool>,
    this: Weak<Self>,
}

impl Engine {
    pub fn start(store: Store, net: Net, catalog: Arc<dyn Catalog>) -> Arc<Self> {
        let channels = TIMERS.map(|_| mpsc::unbounded_channel());
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let id = net.me().expect("a data plane runs on a node");
        let (memory_bytes, timeout) = (net.settings().memory_bytes, net.settings().timeout());
        let engine = Arc::new_cyclic(|this| Self {
            node: Node::new(Settings { id, memory_bytes, timeout }),
            store,
            net,
            catalog,
            links: Links::default(),
            loans: Loans::default(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
            started_at: Instant::now(),
            files: Table::default(),
            growing: Mutex::default(),
            resting_sizes: Mutex::default(),
            timers: channels.each_ref().map(|channel| channel.0.clone()),
            runtime: Handle::current(),
            link_threads: LocalPoolHandle::new(cores.min(MAX_LINK_THREADS)),
            stopped: watch::Sender::new(false),
            this: this.clone(),
        });
        for (timer, (_, queue)) in TIMERS.into_iter().zip(channels) {
            engine.spawn(engine.clone().run_timer(timer, queue));
        }
        engine
    }

    /// Runs `work` until it ends or the engine is shut down.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(until_stopped(self.stopped.subscribe(), work));
    }

    /// The same for a link, which stays on the thread that has fewest. That thread watches the
    /// socket itself, and keeps the link's buffers in one core's cache.
    pub fn spawn_link(&self, work: impl Future<Output = ()> + Send + 'static) {
        let work = until_stopped(self.stopped.subscribe(), work);
        self.link_threads.spawn_pinned(|| work);
    }

    pub fn shutdown(&self) {
        self.stopped.send_replace(true);
        self.links.all().iter().for_each(|link| link.close());
        self.growing.lock().clear();
        for file in self.files.clear() {
            file.update(|file, cx| file.fail_reads(cx, &ReadError::Lost));
        }
    }

    pub fn file(self: &Arc<Self>, id: GenId) -> Option<Arc<File>> {
        self.files.get(self, id)
    }

    pub fn growing_files(&self) -> Vec<Arc<File>> {
        self.growing.lock().values().cloned().collect()
    }

    /// Changes a generation, which is blank if nothing was known of it.
    pub fn update(self: &Arc<Self>, id: GenId, change: impl FnOnce(&mut Decider, &mut Context)) {
        self.visit(id, |state, cx| change(&mut state.decider, cx));
    }

    /// As [`update`](Self::update), for a caller that keeps the file.
    pub fn visit<R>(
        self: &Arc<Self>,
        id: GenId,
        change: impl FnOnce(&mut State, &mut Context) -> R,
    ) -> (Arc<File>, R) {
        loop {
            let file = self.files.get_or_new(self, id);
            let (mut state, mut cx) = (file.lock(), file.context());
            if !state.decider.is_forgotten() {
                let result = change(&mut state, &mut cx);
                file.tend(state, cx);
                return (file, result);
            }
        }
    }

    /// Has these files look again at their links and peers.
    pub fn tend_all(self: &Arc<Self>, ids: Vec<GenId>) {
        ids.into_iter().filter_map(|id| self.file(id)).for_each(|file| file.update(|_, _| ()));
    }

    pub fn set_timer(&self, timer: Option<Timer>, id: GenId) {
        let (index, delay) = timer.map_or((0, Duration::ZERO), |it| (1 + it as usize, it.delay()));
        self.node.lingering.fetch_add(u64::from(timer == Some(Timer::Linger)), Relaxed);
        let _ = self.timers[index].send((Instant::now() + delay, id));
    }

    async fn run_timer(
        self: Arc<Self>,
        timer: Option<Timer>,
        mut queue: mpsc::UnboundedReceiver<(Instant, GenId)>,
    ) {
        let mut woken_at = Instant::now();
        while let Some((due, id)) = queue.recv().await {
            if due > Instant::now() {
                woken_at = due.max(woken_at + RING_GAP);
                sleep_until(woken_at).await;
                self.node.rang_late(self.now(), woken_at.elapsed());
            }
            self.node.lingering.fetch_sub(u64::from(timer == Some(Timer::Linger)), Relaxed);
            if !(timer == Some(Timer::Rest) && self.files.lay_to_rest(id, self.now())) {
                // One that has been forgotten or laid to rest has no use for it.
                self.files.awake(id).into_iter().for_each(|file| file.timer_rang(timer));
            }
        }
    }
}

impl Host for Engine {
    type Blob = Blob;
    type Link = Link;

    fn node(&self) -> &Node {
        &self.node
    }

    fn now(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn me(&self) -> Option<Incarnation> {
        self.catalog.me()
    }

    fn members(&self) -> Arc<[Incarnation]> {
        self.catalog.candidates()
    }

    fn second_holders(&self) -> Arc<[Incarnation]> {
        self.catalog.second_holders()
    }

    fn is_retired(&self, who: Incarnation) -> bool {
        self.catalog.is_retired(who)
    }

    fn link_to(&self, peer: NodeId) -> Arc<Link> {
        self.links.to(&self.this.upgrade().expect("it is in use"), peer)
    }

    fn open_link(&self, peer: NodeId) -> Option<Arc<Link>> {
        self.links.any_with(peer)
    }

    fn load(&self, peer: NodeId) -> usize {
        self.links.load(peer)
    }

    fn is_suspect(&self, peer: NodeId) -> bool {
        self.links.is_suspect(peer)
    }

    fn room(&self) -> Room {
        self.store.room()
    }

    fn create(&self, id: GenId, class: Class) -> Arc<Blob> {
        if class == Class::Cache {
            self.store.detached(id, class)
        } else {
            self.store.create(id, class)
        }
    }

    fn discard(&self, id: GenId) {
        self.store.discard(id);
    }
}

async fn until_stopped(mut stopped: watch::Receiver<bool>, work: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        _ = stopped.wait_for(|&stopped| stopped) => {}
        () = work => {}
    }
}
