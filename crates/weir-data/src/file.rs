//! Everything that this node knows and is doing about one generation.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures_util::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::Notify;
use weir_core::{Fate, GenId, Sum};
use weir_store::{Blob, Buffer};

use crate::ReadError;
use crate::engine::{Engine, LINGER, Timer};
use crate::fetch::Fetch;
use crate::keep::Keeping;
use crate::link::{Batch, Link};
use crate::parked::ParkedRead;
use crate::push::Push;
use crate::repair::Repair;
use crate::second::Home;
use crate::serve::{Askers, Serve};
use crate::table::Resting;
use crate::wire::Bytes;

/// The store caps cached bytes, but not the records of many tiny files. One may linger for
/// each of these bytes of the node's memory, up to a limit.
const BYTES_PER_LINGERING: u64 = 16 << 10;
const MAX_LINGERING: u64 = 32_000;

pub struct File {
    pub id: GenId,
    pub engine: Arc<Engine>,
    state: Mutex<State>,
    /// Rung after anything but the arrival of bytes.
    changed: Notify,
}

#[derive(Default)]
pub struct State {
    /// It has left the engine's table, so whoever found it there must look again.
    pub forgotten: bool,
    /// What the catalog has told readers here. None while it grows, or if nobody has asked.
    pub fate: Option<Fate>,
    pub copy: Option<Copy>,
    /// Present while a writer has it.
    pub home: Option<Box<Home>>,
    pub fetch: Option<Box<Fetch>>,
    pub repair: Option<Box<Repair>>,
    pub pushes: Vec<Push>,
    pub serves: Vec<Serve>,
    pub askers: Option<Box<Askers>>,
    /// The series that it was written in here, until somebody has opened it.
    pub series: Option<u64>,
    pub readers: usize,
    pub parked: Vec<ParkedRead>,
    /// A reader's link has broken. It has until then to come back, even if the file is deleted.
    pub spared_until: Option<Instant>,
    timers_set: [bool; 3],
    unused_since: Option<Instant>,
}

/// Bytes that this node keeps for the cluster, as opposed to a cache.
pub struct Copy {
    pub blob: Arc<Blob>,
    pub role: Role,
    /// The catalog no longer counts it. It stays only for those who have it open.
    pub discarded: bool,
    /// Where each piece that was found damaged starts.
    pub mended: Vec<u64>,
}

pub enum Role {
    /// Written here, and not sealed.
    Written {
        streamed: bool,
    },
    /// Received in part.
    Keeping(Box<Keeping>),
    Whole(Sum),
}

impl Copy {
    pub fn new(blob: Arc<Blob>, role: Role) -> Self {
        Self { blob, role, discarded: false, mended: Vec::new() }
    }

    /// How far its bytes are there and will never change.
    pub fn final_bytes(&self) -> u64 {
        match &self.role {
            Role::Whole(sum) => sum.bytes,
            Role::Written { streamed: true } => self.blob.prefix(),
            Role::Keeping(keeping) if keeping.streamed => self.blob.prefix(),
            Role::Written { .. } | Role::Keeping(_) => 0,
        }
    }

    pub fn sum(&self) -> Option<Sum> {
        if let Role::Whole(sum) = self.role { Some(sum) } else { None }
    }
}

impl File {
    pub fn new(engine: &Arc<Engine>, id: GenId) -> Arc<Self> {
        Arc::new(Self {
            id,
            engine: engine.clone(),
            state: Mutex::default(),
            changed: Notify::new(),
        })
    }

    pub fn woken(engine: &Arc<Engine>, id: GenId, resting: &Resting) -> Arc<Self> {
        let file = Self::new(engine, id);
        let mut state = file.lock();
        state.copy = Some(Copy::new(resting.blob.clone(), Role::Whole(resting.sum)));
        state.series = resting.series;
        state.set_timer(&file, Timer::Rest);
        drop(state);
        file
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Makes a change, and then does whatever follows from it.
    pub fn update<R>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.lock();
        let result = change(&mut state);
        self.finish(state);
        result
    }

    pub fn finish(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        state.tend(self);
        self.answer_reads(state);
        self.changed.notify_waiters();
    }

    /// Waits until `check` has an answer.
    pub async fn wait<R>(&self, mut check: impl FnMut(&mut State) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(answer) = check(&mut self.lock()) {
                return answer;
            }
            changed.await;
        }
    }

    /// Publishes a frame that has been received and checked, unless it is no longer wanted.
    pub fn land(
        self: &Arc<Self>,
        link: &Link,
        head: &Bytes,
        blob: &Arc<Blob>,
        buffers: SmallVec<[Buffer; 2]>,
    ) {
        let mut state = self.lock();
        if !state.landing_place(link, head).is_some_and(|(place, _)| Arc::ptr_eq(&place, blob)) {
            return;
        }
        // Publishing waits only to overwrite spilled bytes. They can be loaded and sent again.
        let publish = |buffer| matches!(blob.publish(buffer, None).now_or_never(), Some(Ok(_)));
        if !buffers.into_iter().all(publish) {
            state.missed(self, blob, head);
            return self.finish(state);
        }
        if let (None, Some(fetch)) = (head.session, &mut state.fetch) {
            fetch.received(head.range());
        }
        state.wake_serves().iter().for_each(|link| link.enqueue(self));
        self.answer_reads(state);
    }
}

impl State {
    /// Brings every part in line with the others, and with the links and the roster. It can be
    /// called at any time, so no event needs to know which parts it concerns.
    fn tend(&mut self, file: &Arc<File>) {
        if self.forgotten {
            return;
        }
        self.tend_keeping(file);
        self.tend_repair();
        self.tend_second(file);
        self.tend_pushes(file);
        self.tend_fetch(file);
        self.tend_serves(file);
        self.tidy(file);
    }

    fn tidy(&mut self, file: &File) {
        if self.is_read() || self.home.is_some() || self.repair.is_some() {
            self.unused_since = None;
            return;
        }
        // A node holds hundreds of thousands of files that nobody is using.
        self.parked.shrink_to_fit();
        self.pushes.shrink_to_fit();
        self.serves.shrink_to_fit();
        let is_discarded = self.copy.as_ref().is_some_and(|copy| copy.discarded);
        if is_discarded && self.spared_until.is_some_and(|until| Instant::now() < until) {
            return self.set_timer(file, Timer::Tick);
        }
        self.copy.take_if(|_| is_discarded);
        if self.fetch.is_some() || self.askers.is_some() {
            let places = file.engine.net.settings().memory_bytes / BYTES_PER_LINGERING;
            let has_place = self.timers_set[Timer::Linger as usize]
                || file.engine.counts.lingering.load(Relaxed) < places.min(MAX_LINGERING);
            if has_place && self.unused_since.get_or_insert_with(Instant::now).elapsed() < LINGER {
                return self.set_timer(file, Timer::Linger);
            }
            (self.fetch, self.askers) = (None, None);
        }
        if self.copy.is_none() && self.pushes.is_empty() {
            self.forgotten = true;
            file.engine.files.forget(file.id);
        } else if self.kept_sum().is_some() && self.copy.iter().all(|copy| copy.mended.is_empty()) {
            self.set_timer(file, Timer::Rest);
        }
    }

    /// All that need be remembered, if it is a whole copy and nothing is being done with it.
    pub fn resting(&self) -> Option<Resting> {
        let is_busy = self.is_read()
            || self.home.is_some()
            || self.repair.is_some()
            || self.fetch.is_some()
            || self.askers.is_some()
            || !self.pushes.is_empty()
            || self.spared_until.is_some_and(|until| Instant::now() < until);
        let copy = self.copy.as_ref().filter(|copy| !is_busy && copy.mended.is_empty())?;
        Some(Resting { blob: copy.blob.clone(), sum: self.kept_sum()?, series: self.series })
    }

    /// Whether a program here, or another node, has it open.
    pub fn is_read(&self) -> bool {
        self.readers > 0 || !self.parked.is_empty() || !self.serves.is_empty()
    }

    pub fn set_timer(&mut self, file: &File, timer: Timer) {
        if !std::mem::replace(&mut self.timers_set[timer as usize], true) {
            file.engine.set_timer(timer, file.id);
        }
    }

    pub fn timer_rang(&mut self, timer: Timer) {
        self.timers_set[timer as usize] = false;
    }

    /// Whether every byte is here, or will be written here.
    pub fn is_holder(&self) -> bool {
        self.copy.as_ref().is_some_and(|copy| !matches!(copy.role, Role::Keeping(_)))
    }

    pub fn committed_sum(&self) -> Option<Sum> {
        if let Some(Fate::Committed { sum, .. }) = self.fate { Some(sum) } else { None }
    }

    /// The sum of a whole copy that the catalog has not discarded.
    pub fn kept_sum(&self) -> Option<Sum> {
        self.copy.as_ref().filter(|copy| !copy.discarded)?.sum()
    }

    /// Where to look for `range`, and how far: the copy if that has `least_bytes`, else the cache.
    pub fn source(&self, range: Range<u64>, least_bytes: u64) -> Option<(&Arc<Blob>, u64)> {
        let copy = self.copy.as_ref().map(|copy| (&copy.blob, copy.final_bytes().min(range.end)));
        let cache = || Some((&self.fetch.as_ref()?.cache, range.end));
        copy.filter(|(_, end)| *end >= range.start + least_bytes).or_else(cache)
    }

    pub fn settle(&mut self, fate: Fate) {
        match (&self.fate, &fate) {
            (None | Some(Fate::Gone), _)
            | (Some(Fate::Committed { .. }), Fate::Committed { .. }) => {
                self.fate = Some(fate);
            }
            _ => {}
        }
    }

    /// The error that every read gets, if there is one.
    pub fn doom(&self) -> Option<ReadError> {
        match self.fate.as_ref()? {
            Fate::Committed { .. } => None,
            Fate::Failed(failure) => Some(ReadError::Failed(failure.clone())),
            Fate::Gone => Some(ReadError::Gone),
        }
    }

    pub fn discard(&mut self, file: &File) {
        file.engine.store.discard(file.id);
        self.decline(file, false);
        self.copy.take_if(|copy| matches!(copy.role, Role::Keeping(_)));
        if let Some(copy) = &mut self.copy {
            copy.discarded = true;
        }
    }

    /// Gives up the copy without having been told to.
    pub fn drop_copy(&mut self, file: &File) {
        if self.copy.take().is_some_and(|copy| !copy.discarded) {
            file.engine.store.discard(file.id);
            file.engine.catalog.dropped(file.id);
        }
    }

    /// Deals with a blob that could not be read back from disk.
    pub fn found_damaged(&mut self, file: &File, blob: &Arc<Blob>) {
        if !self.copy.as_ref().is_some_and(|copy| Arc::ptr_eq(&copy.blob, blob)) {
            return;
        }
        tracing::error!("this node's copy of generation {} is damaged on its disk", file.id);
        file.engine.counts.damaged.fetch_add(1, Relaxed);
        self.refuse_serves(file, true, |_| true);
        self.decline(file, false);
        let is_committed = self.committed_sum().is_some();
        match &mut self.home {
            // The writer may need the rest of it, and its second may have these bytes already.
            Some(home) if !is_committed => home.damaged = true,
            _ => self.drop_copy(file),
        }
    }

    /// The blob that a frame is for, and whether to wait a moment for room in it.
    pub fn landing_place(&self, link: &Link, head: &Bytes) -> Option<(Arc<Blob>, bool)> {
        match head.session {
            Some(session) => self.copy.as_ref()?.landing_place(link, session),
            None => self.fetch.as_ref()?.landing_place(link),
        }
    }

    /// There was no room for a frame. It is asked for again once there is.
    pub fn missed(&mut self, file: &Arc<File>, blob: &Arc<Blob>, head: &Bytes) {
        match head.session {
            Some(session) => self.missed_push(file, session, head.range()),
            None => self.missed_fetch(file, blob, head.range()),
        }
    }

    /// Adds to `batch` a little of what this file has to send on `link`.
    pub fn produce(&mut self, file: &Arc<File>, link: &Link, batch: &mut Batch) {
        let pushing = self.produce_pushes(file, link, batch);
        let serving = self.produce_serves(file, link, batch);
        if pushing || serving {
            link.enqueue(file);
        }
    }
}
