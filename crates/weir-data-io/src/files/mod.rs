//! All the files on a node: finding each, and ringing its timers.

mod arrivals;
mod file;
mod heirs;
mod mend;
mod overflow;
mod table;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_core::{GenId, Incarnation, Mark, Name, Sum};
use weir_data_logic::{Host, ReadError, RepairError, Resting, Timer};

pub use self::arrivals::Arrival;
use self::arrivals::Arrivals;
pub use self::file::{Context, Decider, File, State, deliver};
use self::table::Table;
use crate::host::Server;
use crate::marks::Marks;
use crate::tasks::Tasks;
use crate::timers::{Queue, Timers};

pub struct Files {
    pub host: Server,
    pub tasks: Tasks,
    /// Those that have a writer here.
    pub growing: Mutex<HashMap<GenId, Arc<File>>>,
    /// The sizes of the growing files whose writers have come to rest since the last report.
    pub resting_sizes: Mutex<HashMap<GenId, u64>>,
    /// Rung when the members have changed.
    pub roster_changed: Notify,
    /// The copies that could be neither mended nor given up, until they are next read back whole.
    pub unreadable: Mutex<HashMap<GenId, BadCopy>>,
    pub arrivals: Arrivals,
    /// For remains that may be the best of their generation, enough other holders that have as much, or none.
    pub matched_by: Mutex<HashMap<GenId, Vec<Incarnation>>>,
    pub match_sought: Notify,
    pub marks: Marks,
    pub heirs: heirs::Heirs,
    table: Table<File>,
    timers: Timers,
}

impl Files {
    pub fn new(host: Server, tasks: Tasks, timers: Timers) -> Self {
        let (growing, resting_sizes, roster_changed, unreadable) = Default::default();
        let (table, (arrivals, matched_by)) = (Table::new(), Default::default());
        Self {
            host,
            tasks,
            growing,
            resting_sizes,
            roster_changed,
            unreadable,
            arrivals,
            matched_by,
            match_sought: Notify::new(),
            marks: Marks::default(),
            heirs: Default::default(),
            table,
            timers,
        }
    }

    pub fn shutdown(&self) {
        self.tasks.stop();
        self.host.links.all().iter().for_each(|link| link.close());
        self.growing.lock().clear();
        for file in self.table.clear() {
            file.update(|file, cx| file.fail_reads(cx, &ReadError::Lost));
        }
    }

    pub fn add_resting(&self, id: GenId, resting: Resting<Server>) {
        self.table.add_resting(id, resting);
    }

    pub fn get(self: &Arc<Self>, id: GenId) -> Option<Arc<File>> {
        self.table.get(id, |resting| self.wake(id, resting))
    }

    /// Has `mark` go ahead of all that this node sends of a generation from now on.
    pub fn mark(self: &Arc<Self>, id: GenId, mark: &Mark) {
        // Under the file's lock, so that the two are forgotten together.
        self.update(id, |_, _| self.marks.add(id, mark));
    }

    /// None if it rests.
    pub fn awake(&self, id: GenId) -> Option<Arc<File>> {
        self.table.awake(id)
    }

    fn wake(self: &Arc<Self>, id: GenId, resting: &Resting<Server>) -> Arc<File> {
        self.set_timer(Some(Timer::Rest), id);
        File::new(self, id, Decider::woken(resting))
    }

    pub fn awake_files(&self) -> Vec<Arc<File>> {
        self.table.all_awake()
    }

    /// Gets a whole copy to keep from one of `from`.
    pub async fn fetch_copy(
        self: &Arc<Self>,
        id: GenId,
        sum: Sum,
        from: Vec<Incarnation>,
    ) -> Result<(), RepairError> {
        let (reply, outcome) = tokio::sync::oneshot::channel();
        self.visit(id, |state, cx| {
            state.repairs.push(reply);
            state.decider.repair(cx, sum, from);
        });
        outcome.await.unwrap_or(Err(RepairError::Lost))
    }

    pub fn seek_match(&self, remains: GenId) {
        self.matched_by.lock().insert(remains, Vec::new());
        self.match_sought.notify_one();
    }

    /// As [`seek_match`](Self::seek_match), but keeps any match that is known, and else takes `by` for one.
    pub fn watch_match(&self, remains: GenId, by: Vec<Incarnation>) {
        self.matched_by.lock().entry(remains).or_insert(by);
        self.match_sought.notify_one();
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
            let file = self.table.get_or_new(
                id,
                || File::new(self, id, Decider::default()),
                |resting| self.wake(id, resting),
            );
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
        ids.into_iter().filter_map(|id| self.get(id)).for_each(|file| file.update(|_, _| ()));
    }

    /// With no timer, it is tended at once.
    pub fn set_timer(&self, timer: Option<Timer>, id: GenId) {
        self.host.node.lingering.fetch_add(u64::from(timer == Some(Timer::Linger)), Relaxed);
        self.timers.set(timer, id);
    }

    pub async fn ring(self: Arc<Self>, mut queue: Queue) {
        let (timer, host) = (queue.timer, &self.host);
        while let Some((id, late)) = queue.next().await {
            late.into_iter().for_each(|late| host.node.rang_late(host.now(), late));
            host.node.lingering.fetch_sub(u64::from(timer == Some(Timer::Linger)), Relaxed);
            let resting = |file: &File| file.look(|file| file.resting());
            if !(timer == Some(Timer::Rest) && self.table.lay_to_rest(id, resting)) {
                // One that has been forgotten or laid to rest has no use for it.
                self.awake(id).into_iter().for_each(|file| file.timer_rang(timer));
            }
        }
    }
}

/// A copy of which a piece could not be read back.
pub struct BadCopy {
    pub blob: std::sync::Weak<weir_store::Blob>,
    /// Set once it could be neither mended nor given up.
    pub path: Option<Name>,
}
