//! Catches a task that takes part of a file for the whole.
//!
//! `stat` on a growing file must answer at once, for pollers. A task whose reading then stops at a
//! size that it was told is in *doubt*. Reading on ends the doubt, and so does a commit at that
//! size. A task that ends in doubt has failed, with the files that it has not yet committed.
//! It is the same with a task that stops where a signal cut a large `read` short.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{GenId, Name};

use crate::handles::Reader;
use crate::write::{Draft, Hold};

/// At least this many of the latest files that a task has measured are remembered.
const FILES_REMEMBERED: usize = 4096;
const SIZES_REMEMBERED: usize = 4;
const DOUBTS_REMEMBERED: usize = 1024;
/// How far past a mapped page the kernel may read.
const READ_AHEAD_BYTES: u64 = 256 << 10;
/// How long a task's end waits for a commit that would show that it had read everything.
const COMMIT_GRACE: Duration = Duration::from_secs(1);
/// How long a file that is closed in doubt waits for its task to read on or end.
const HOLD_LIMIT: Duration = Duration::from_secs(5);

/// How far past what a program asked for a read may reach.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    Exact,
    /// It may have filled a buffer of this size, in this process.
    Buffer {
        bytes: u64,
        pid: u32,
    },
    PageCache,
}

#[derive(Default)]
pub(crate) struct Prefixes {
    /// Spares the lock to tasks that have never met a growing file.
    is_used: AtomicBool,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    measured: HashMap<GenId, Measured>,
    measured_before: HashMap<GenId, Measured>,
    doubts: HashMap<GenId, Doubt>,
    held: HashMap<GenId, Hold>,
    /// Why the task has failed.
    verdict: Option<Arc<str>>,
}

#[derive(Default)]
struct Measured {
    /// The latest sizes, newest first, each with the process that was told it.
    sizes: [Option<(u64, u32)>; SIZES_REMEMBERED],
    /// A process polls it through shared memory, so it may have seen any of these.
    polled: Option<(u32, Arc<Shown>)>,
    is_open: bool,
    reached: Option<u64>,
}

struct Doubt {
    path: Name,
    told_bytes: u64,
    /// The task has read everything if the file commits at no more than this.
    read_bytes: u64,
    /// Learns the file's end, once the task's own handle has gone.
    watcher: Option<AbortOnDropHandle<()>>,
    is_proven: bool,
    /// A signal stopped it there, and not a size.
    is_cut: bool,
}

/// The latest sizes of one file that the node's pollers have been shown, oldest first.
pub(crate) struct Shown(Mutex<[u64; SIZES_REMEMBERED]>);

impl Shown {
    pub fn new(bytes: u64) -> Self {
        Self([bytes; _].into())
    }

    pub fn add(&self, bytes: u64) {
        let sizes = &mut *self.0.lock();
        sizes[0] = bytes;
        sizes.rotate_left(1);
    }
}

impl Measured {
    fn tell(&mut self, bytes: u64, pid: u32) {
        if self.sizes[0] != Some((bytes, pid)) {
            self.sizes.rotate_right(1);
            self.sizes[0] = Some((bytes, pid));
        }
    }
}

impl State {
    fn measured(&mut self, id: GenId) -> Option<&mut Measured> {
        self.measured.get_mut(&id).or(self.measured_before.get_mut(&id))
    }

    fn remember(&mut self, id: GenId) -> &mut Measured {
        if self.measured.len() == FILES_REMEMBERED && !self.measured.contains_key(&id) {
            std::mem::swap(&mut self.measured, &mut self.measured_before);
            self.measured.clear();
        }
        let earlier = || self.measured_before.remove(&id).unwrap_or_default();
        self.measured.entry(id).or_insert_with(earlier)
    }

    fn doubt(&mut self, id: GenId, path: Name, told_bytes: u64, read_bytes: u64) {
        if self.doubts.len() < DOUBTS_REMEMBERED {
            let doubt = Doubt {
                path,
                told_bytes,
                read_bytes,
                watcher: None,
                is_proven: false,
                is_cut: false,
            };
            self.doubts.insert(id, doubt);
        }
    }
}

impl Prefixes {
    fn with<R: Default>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        if self.is_used.load(Relaxed) { change(&mut self.state.lock()) } else { R::default() }
    }

    /// A task that reads on is a follower, so what it has closed so far is good.
    fn clear(&self, state: &mut State, id: GenId) {
        if state.doubts.remove(&id).is_some() {
            state.held.clear();
            self.changed.notify_waiters();
        }
    }

    /// `stat` has shown process `pid` the size so far.
    pub fn told(&self, id: GenId, bytes: u64, pid: u32, path: &Name) {
        self.note(id, path, |file| file.tell(bytes, pid));
    }

    /// Whether process `pid` may poll the file unseen. Not while the task has it open.
    pub fn polls(&self, id: GenId, pid: u32, shown: Arc<Shown>) -> bool {
        self.is_used.store(true, Relaxed);
        let state = &mut *self.state.lock();
        let file = state.remember(id);
        file.polled = (!file.is_open).then_some((pid, shown));
        file.polled.is_some()
    }

    /// The task has opened a file that grows, or that it measured while it grew. True if it has
    /// been polling unseen, which must now stop.
    pub fn opened(&self, id: GenId, path: &Name) -> bool {
        let mut polled = None;
        self.note(id, path, |file| {
            (file.is_open, polled) = (true, file.polled.take());
            if let Some((pid, shown)) = &polled {
                shown.0.lock().iter().for_each(|&bytes| file.tell(bytes, *pid));
            }
        });
        polled.is_some()
    }

    fn note(&self, id: GenId, path: &Name, change: impl FnOnce(&mut Measured)) {
        self.is_used.store(true, Relaxed);
        let state = &mut *self.state.lock();
        let file = state.remember(id);
        change(file);
        // A program that believes a file to be empty opens it and reads nothing.
        if let Measured { sizes: [Some((0, _)), ..], is_open: true, reached: None, .. } = file {
            state.doubt(id, path.clone(), 0, 0);
        }
    }

    /// The task has learnt the real size. That does not excuse a stop that it has already made.
    pub fn told_whole(&self, id: GenId) {
        self.with(|state| match state.doubts.get(&id) {
            Some(doubt) if doubt.told_bytes > 0 => {}
            _ => self.forget(state, id),
        });
    }

    /// The task has asked for `user.weir.safe_bytes`, so it knows that there may be more.
    pub fn is_aware(&self, id: GenId) {
        self.with(|state| self.forget(state, id));
    }

    fn forget(&self, state: &mut State, id: GenId) {
        state.measured.remove(&id).or_else(|| state.measured_before.remove(&id));
        self.clear(state, id);
    }

    pub fn has_measured(&self, id: GenId) -> bool {
        self.with(|state| state.measured(id).is_some_and(|file| file.sizes[0].is_some()))
    }

    /// The task has read from `start` to `end`.
    pub fn read(&self, id: GenId, start: u64, end: u64, reach: Reach, path: impl FnOnce() -> Name) {
        self.with(|state| {
            let Some(file) = state.measured(id).filter(|file| file.reached <= Some(end)) else {
                return;
            };
            file.reached = Some(end);
            let is_stop = |&(told, told_pid): &(u64, u32)| match reach {
                _ if told == 0 || told > end => false,
                Reach::PageCache => end - told <= READ_AHEAD_BYTES,
                _ if told <= start => false,
                Reach::Buffer { bytes, pid } if pid == told_pid => end - told < bytes,
                _ => told == end,
            };
            let stop = file.sizes.into_iter().flatten().find(is_stop);
            self.clear(state, id);
            if let Some((told, _)) = stop {
                let read_bytes = if matches!(reach, Reach::PageCache) { end } else { told };
                state.doubt(id, path(), told, read_bytes);
            }
        });
    }

    /// The task has asked for more, through a ring that reports its progress only at the end.
    pub fn reads_on(&self, id: GenId) {
        self.with(|state| self.clear(state, id));
    }

    /// One of the task's reading handles has gone. Must be called inside the runtime.
    pub fn released(self: &Arc<Self>, reader: Arc<Reader>) {
        let id = reader.reading.id();
        self.with(|state| {
            state.measured(id).into_iter().for_each(|file| file.is_open = false);
            let Some(doubt) = state.doubts.get_mut(&id) else { return };
            let prefixes = Arc::downgrade(self);
            doubt.watcher = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                let size = reader.size().await.ok();
                prefixes.upgrade().inspect(|prefixes| prefixes.settled(id, size));
            })));
        });
    }

    fn settled(&self, id: GenId, size: Option<u64>) {
        self.with(|state| match state.doubts.get_mut(&id) {
            Some(doubt) if size.is_none_or(|size| size > doubt.read_bytes) => {
                doubt.is_proven = true;
                self.changed.notify_waiters();
            }
            _ => self.clear(state, id),
        });
    }

    /// Fails the task for another reason of the same kind.
    pub fn misled(&self, cause: impl FnOnce() -> String) {
        self.is_used.store(true, Relaxed);
        self.state.lock().verdict.get_or_insert_with(|| cause().into());
    }

    /// The task is closing a file that it wrote. Must be called inside the runtime.
    pub fn closing(self: &Arc<Self>, draft: &Arc<Draft>) {
        self.with(|state| {
            if let Some(verdict) = &state.verdict {
                draft.fail(&format!("its task {verdict}"));
            } else if let Some(hold) = (!state.doubts.is_empty()).then(|| draft.hold()).flatten() {
                state.held.insert(draft.id, hold);
                let (prefixes, id) = (self.clone(), draft.id);
                tokio::spawn(async move {
                    tokio::time::sleep(HOLD_LIMIT).await;
                    prefixes.state.lock().held.remove(&id);
                });
            }
        });
    }

    /// For the task's end: why it has failed, if it has. Its held files fail or go on.
    pub async fn judge(&self) -> Option<Arc<str>> {
        let is_open = |state: &mut State| state.doubts.values().any(|doubt| !doubt.is_proven);
        let known = async {
            loop {
                let changed = self.changed.notified();
                if !self.with(is_open) {
                    return;
                }
                changed.await;
            }
        };
        drop(tokio::time::timeout(COMMIT_GRACE, known).await);
        self.with(|state| {
            if let Some((_, Doubt { path, told_bytes, is_cut, .. })) = state.doubts.drain().next() {
                let advice = match is_cut {
                    true => "where a signal cut a `read` short; read on until a `read` returns 0,",
                    false => {
                        "the size that `stat` gave while it grew; read to the end, run it as a \
                         listed reader with `stream = false`,"
                    }
                };
                let cause = format!(
                    "read only {told_bytes} bytes of {path}, {advice} or ask for \
                     `user.weir.safe_bytes` if a part is all that it wants"
                );
                tracing::warn!("a task {cause}");
                state.verdict.get_or_insert(cause.into());
            }
            for (_, hold) in state.held.drain() {
                state.verdict.as_ref().inspect(|why| hold.draft().fail(&format!("its task {why}")));
            }
            state.verdict.clone()
        })
    }
}
