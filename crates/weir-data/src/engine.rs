//! What all files on a node share: the table of them, the links, and the timers.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::LocalPoolHandle;
use weir_core::GenId;
use weir_net::Net;
use weir_store::Store;

use crate::file::{File, State};
use crate::link::{Links, Loans};
use crate::placement::Placement;
use crate::table::Table;
use crate::{Catalog, ReadError, repair};

/// How soon something that could not be done is tried again.
pub const TICK: Duration = Duration::from_millis(100);
/// How long a cache outlives its last reader, unless its memory is needed first.
pub const LINGER: Duration = Duration::from_secs(60);
/// How long a copy goes unused before it rests.
const REST: Duration = Duration::from_secs(1);
/// Timers that are due close together ring together, so that a run of files wakes no thread for each.
const RING_GAP: Duration = Duration::from_millis(10);
const MAX_LINK_THREADS: usize = 8;

pub struct Engine {
    pub store: Store,
    pub net: Net,
    pub catalog: Arc<dyn Catalog>,
    pub links: Links,
    pub loans: Loans,
    pub placement: Placement,
    pub counts: Counts,
    pub started_at: Instant,
    pub repairs_in: Semaphore,
    pub repairs_out: Arc<Semaphore>,
    pub files: Table,
    /// The files that have a writer here.
    pub growing: Mutex<HashMap<GenId, Arc<File>>>,
    /// A file is in each of these at most once.
    timers: [mpsc::UnboundedSender<(Instant, GenId)>; 3],
    runtime: Handle,
    link_threads: LocalPoolHandle,
    stopped: watch::Sender<bool>,
    tokens: AtomicU64,
}

#[derive(Default)]
pub struct Counts {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub seconds_replaced: AtomicU64,
    pub damaged: AtomicU64,
    pub open_readings: AtomicU64,
    /// Files whose linger timer is set.
    pub lingering: AtomicU64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timer {
    Tick,
    Linger,
    Rest,
}

impl Engine {
    pub fn start(store: Store, net: Net, catalog: Arc<dyn Catalog>) -> Arc<Self> {
        let (ticks, ticks_due) = mpsc::unbounded_channel();
        let (lingers, lingers_due) = mpsc::unbounded_channel();
        let (rests, rests_due) = mpsc::unbounded_channel();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let engine = Arc::new(Self {
            store,
            net,
            catalog,
            links: Links::default(),
            loans: Loans::default(),
            placement: Placement::default(),
            counts: Counts::default(),
            started_at: Instant::now(),
            repairs_in: Semaphore::new(repair::PERMITS as usize),
            repairs_out: Arc::new(Semaphore::new(repair::PERMITS as usize)),
            files: Table::default(),
            growing: Mutex::default(),
            timers: [ticks, lingers, rests],
            runtime: Handle::current(),
            link_threads: LocalPoolHandle::new(cores.min(MAX_LINK_THREADS)),
            stopped: watch::Sender::new(false),
            tokens: AtomicU64::new(1),
        });
        engine.spawn(engine.clone().run_timer(Timer::Tick, ticks_due));
        engine.spawn(engine.clone().run_timer(Timer::Linger, lingers_due));
        engine.spawn(engine.clone().run_timer(Timer::Rest, rests_due));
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
            file.update(|state| state.fail_reads(ReadError::Lost));
        }
    }

    /// A number that this node has not used before, and greater than all that it has.
    pub fn token(&self) -> u64 {
        self.tokens.fetch_add(1, Relaxed)
    }

    pub fn file(self: &Arc<Self>, id: GenId) -> Option<Arc<File>> {
        self.files.get(self, id)
    }

    pub fn growing_files(&self) -> Vec<Arc<File>> {
        self.growing.lock().values().cloned().collect()
    }

    /// Changes a generation's state, which is blank if nothing was known of it.
    pub fn update<R>(
        self: &Arc<Self>,
        id: GenId,
        change: impl FnOnce(&mut State, &Arc<File>) -> R,
    ) -> R {
        loop {
            let file = self.files.get_or_new(self, id);
            let mut state = file.lock();
            if !state.forgotten {
                let result = change(&mut state, &file);
                file.finish(state);
                return result;
            }
        }
    }

    /// Has these files look again at their links and peers.
    pub fn tend_all(self: &Arc<Self>, ids: Vec<GenId>) {
        ids.into_iter().filter_map(|id| self.file(id)).for_each(|file| file.update(|_| ()));
    }

    pub fn set_timer(&self, timer: Timer, id: GenId) {
        let delay = [TICK, LINGER, REST][timer as usize];
        self.counts.lingering.fetch_add(u64::from(timer == Timer::Linger), Relaxed);
        let _ = self.timers[timer as usize].send((Instant::now() + delay, id));
    }

    async fn run_timer(
        self: Arc<Self>,
        timer: Timer,
        mut queue: mpsc::UnboundedReceiver<(Instant, GenId)>,
    ) {
        let mut woken_at = Instant::now();
        while let Some((due, id)) = queue.recv().await {
            if due > Instant::now() {
                woken_at = due.max(woken_at + RING_GAP);
                sleep_until(woken_at).await;
            }
            self.counts.lingering.fetch_sub(u64::from(timer == Timer::Linger), Relaxed);
            if timer == Timer::Rest && self.files.lay_to_rest(id) {
                continue;
            }
            if let Some(file) = self.file(id) {
                file.update(|state| state.timer_rang(timer));
            }
        }
    }
}

async fn until_stopped(mut stopped: watch::Receiver<bool>, work: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        _ = stopped.wait_for(|&stopped| stopped) => {}
        () = work => {}
    }
}
