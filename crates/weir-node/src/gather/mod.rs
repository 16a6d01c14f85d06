//! Bringing files to a task's node before it opens them. It can change only how soon they are read.
//!
//! | What the task has done | What is gathered |
//! |---|---|
//! | Said what it will read | That, and nothing else |
//! | Waits for a directory, on the first node of its step to do so | All its files, while they grow |
//! | Listed a ruled directory, and opened some of its files | More of them, the more it has opened |
//!
//! `watch` finds those files in this node's views, `plan` says which is next, and `room` is what all
//! of a node's tasks share.

mod plan;
mod room;
mod watch;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use weir_core::{DirId, GenId, LockSpan, Name};
use weir_data_io::Gather;
use weir_rules::Pattern;

use self::plan::{Extent, Hold, Plan};
pub(crate) use self::room::Room;
use self::watch::{Wanted, Watch};
use crate::{Node, NodeLock, Reader};

/// A task has at most this much of committed files on the way, so that they come in order.
const IN_FLIGHT_KIB: usize = 64 << 10;
/// A large file counts as only this much of it, so that several holders send at once.
const FILE_IN_FLIGHT_KIB: u32 = 8 << 10;
/// A file that has not come by then no longer holds up the next.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(10);
/// Closing a handle sends a message, which would slow a task in its run through small files.
const CLOSE_AFTER: Duration = Duration::from_secs(2);
/// A larger one is closed at once, since its copies stay in memory, and are spilled, while it is open.
const SMALL_BYTES: u64 = 1 << 20;
/// A task that has opened this many of a directory's files is expected to open more.
const OPENS_BEFORE_GUESSING: usize = 3;

/// What one task is expected to read. Dropping it does not [stop](Self::stop) it.
#[derive(Clone)]
pub struct Gatherer(Arc<Shared>);

struct Shared {
    node: Node,
    step: Arc<str>,
    state: Mutex<State>,
    /// The plan may have another file to ask for.
    changed: Notify,
    stopped: CancellationToken,
}

#[derive(Default)]
struct State {
    plan: Plan,
    /// The handles of files that the task has opened since.
    spent: Vec<Reader>,
    is_asking: bool,
    has_declared: bool,
    guess: Option<Guess>,
}

/// The ruled directory that the task listed last.
struct Guess {
    dir: DirId,
    /// What it has opened there, until a watch takes over.
    opened: Option<Vec<GenId>>,
    given_up: CancellationToken,
}

impl Node {
    /// For a task of `step`. It costs nothing until it is told of something.
    pub fn gatherer(&self, step: Arc<str>) -> Gatherer {
        let (state, changed, stopped) = Default::default();
        Gatherer(Arc::new(Shared { node: self.clone(), step, state, changed, stopped }))
    }
}

impl Gatherer {
    /// The range that is all of any file.
    pub const WHOLE: Range<u64> = 0..u64::MAX;

    /// The task has been started for what is at `path`. If that is a growing file which its step
    /// reads, this node offers to keep the second copy, though the program may be slow to open it.
    pub fn is_for(&self, path: Name) {
        let (node, step) = (self.0.node.clone(), &self.0.step);
        if node.pipeline().file_rule(&path).is_none_or(|rule| !rule.is_reader(step)) {
            return;
        }
        self.spawn(&self.0.stopped, async move {
            let Ok((dir, entry)) = node.resolve(&path, true).await else { return };
            if let Some(file) =
                entry.file().filter(|it| it.current.state == weir_core::State::Growing)
            {
                let offer = Gather { offered_bytes: Some(u64::MAX), ..Gather::default() };
                let _offer = node.gather(dir, &file.current, offer);
                std::future::pending::<()>().await;
            }
        });
    }

    /// The task says that it will read `range` of the files that match, or that are in directories that do.
    pub fn will_read(&self, pattern: Pattern, range: Range<u64>) {
        let mut state = self.0.state.lock();
        state.has_declared = true;
        state.guess.take().inspect(|guess| guess.given_up.cancel());
        state.plan.allow_all();
        drop(state);
        let wanted = Wanted::Matching(pattern.into(), Name::default());
        self.spawn(&self.0.stopped, Watch::new(self, DirId::ROOT, wanted, range).run());
    }

    /// The task lists a ruled directory that it is a reader of, whose inode number this is.
    pub fn lists(&self, dir: DirId, inode: u64, has_fired: bool) {
        let mut state = self.0.state.lock();
        if state.has_declared || state.guess.as_ref().is_some_and(|guess| guess.dir == dir) {
            return;
        }
        let given_up = self.0.stopped.child_token();
        let guess = Guess { dir, opened: Some(Vec::new()), given_up: given_up.clone() };
        state.guess.replace(guess).inspect(|last| last.given_up.cancel());
        drop(state);
        if !has_fired {
            let gatherer = self.clone();
            self.spawn(&given_up, async move {
                let Some(_claim) = gatherer.claim(inode).await else { return };
                if let Some(watch) = gatherer.start_guess(dir, Plan::allow_all) {
                    watch.run().await;
                }
            });
        }
    }

    /// The task has opened a file in `dir`. Call it once that handle exists.
    pub fn opened(&self, dir: DirId, id: GenId) {
        let hold = self.0.state.lock().plan.opened(id);
        let hold = hold.filter(|hold| hold.reader.safe_bytes() < SMALL_BYTES);
        let mut state = self.0.state.lock();
        let is_first_spent = state.spent.is_empty();
        let hold = hold.map(|hold| state.spent.push(hold.reader));
        let has_more = state.plan.next().is_some();
        let due = state.guess.as_mut().filter(|guess| guess.dir == dir).and_then(|guess| {
            let opened = guess.opened.as_mut()?;
            opened.push(id);
            (opened.len() == OPENS_BEFORE_GUESSING).then(|| guess.given_up.clone())
        });
        drop(state);
        if is_first_spent && hold.is_some() {
            let gatherer = self.clone();
            self.0.node.spawn(async move {
                tokio::time::sleep(CLOSE_AFTER).await;
                let spent = std::mem::take(&mut gatherer.0.state.lock().spent);
                drop(spent);
            });
        }
        if has_more {
            self.0.changed.notify_one();
        }
        if let Some(given_up) = due
            && let Some(watch) =
                self.start_guess(dir, |plan| plan.allow_by_opens(OPENS_BEFORE_GUESSING))
        {
            self.spawn(&given_up, watch.run());
        }
    }

    /// Whether there is any file that the task is expected to open, and has not.
    pub fn expects_any(&self) -> bool {
        !self.0.state.lock().plan.is_empty()
    }

    pub fn expects(&self, id: GenId) -> bool {
        self.0.state.lock().plan.has(id)
    }

    /// Waits until such a file is here. None if it has not been asked for, or has been opened.
    pub async fn arrived(&self, id: GenId) -> Option<()> {
        let reader = self.0.state.lock().plan.reader(id).cloned()?;
        reader.gathered().await;
        Some(())
    }

    /// Lets go of everything.
    pub fn stop(&self) {
        self.0.stopped.cancel();
    }

    /// Hundreds of nodes may wait for one directory, each to read a part. So only one of a step's
    /// nodes guesses that it is to read it all: the one that gets this lock, which no program can take.
    async fn claim(&self, inode: u64) -> Option<NodeLock> {
        let place =
            self.0.step.bytes().fold(0, |hash: u64, byte| hash.rotate_left(7) ^ u64::from(byte));
        let span = LockSpan { inode, is_flock: false, first: place, last: place, is_shared: false };
        self.0.node.lock(span, Duration::ZERO).await
    }

    /// None if the guess has changed, or has its watch already.
    fn start_guess(&self, dir: DirId, allow: impl FnOnce(&mut Plan)) -> Option<Watch> {
        let mut state = self.0.state.lock();
        let opened = state.guess.as_mut().filter(|guess| guess.dir == dir)?.opened.take()?;
        allow(&mut state.plan);
        drop(state);
        Some(Watch::new(self, dir, Wanted::AllBut(opened), Self::WHOLE))
    }

    fn spawn(&self, until: &CancellationToken, work: impl Future<Output = ()> + Send + 'static) {
        let work = until.clone().run_until_cancelled_owned(work);
        self.0.node.spawn(async move { work.await.unwrap_or_default() });
    }

    /// Has the plan's committed files asked for, from now until the task ends.
    fn keep_asking(&self) {
        if std::mem::replace(&mut self.0.state.lock().is_asking, true) {
            self.0.changed.notify_one();
        } else {
            self.spawn(&self.0.stopped, self.clone().ask_in_turn());
        }
    }

    fn ask(&self, id: GenId, extent: Extent, room: Option<OwnedSemaphorePermit>) -> Option<Reader> {
        let ask = self.0.state.lock().plan.ask(id, extent)?;
        let (node, shape) = (&self.0.node, ask.generation.shape);
        // As a second copy it crosses the network once. A guess takes it only if it fits in memory,
        // and leaves that of a streamed file to those who follow it.
        let expected_bytes = shape.declared_bytes.unwrap_or(node.0.gathering.expected_bytes());
        let has_declared = self.0.state.lock().has_declared;
        let offered_bytes = match has_declared {
            true => (ask.range == Self::WHOLE).then_some(u64::MAX),
            false => (!shape.streamed && expected_bytes <= ask.bytes).then_some(ask.bytes),
        };
        let gather = Gather { from: ask.range.start, bytes: ask.bytes, offered_bytes };
        let reader = node.gather(ask.dir, &ask.generation, gather).ok()?;
        let unwanted = self.0.state.lock().plan.hold(id, Hold { reader: reader.clone(), room });
        drop(unwanted);
        Some(reader)
    }

    async fn ask_in_turn(self) {
        let Shared { node, state, changed, stopped, .. } = &*self.0;
        let in_flight = Arc::new(Semaphore::new(IN_FLIGHT_KIB));
        loop {
            let Some(next) = state.lock().plan.next() else {
                changed.notified().await;
                continue;
            };
            let more_kib = room::kib(next.more_bytes);
            let turn = in_flight.clone().acquire_many_owned(more_kib.min(FILE_IN_FLIGHT_KIB));
            let (Ok(turn), Some(room)) = (turn.await, node.0.gathering.take(more_kib).await) else {
                return;
            };
            let Some(reader) = self.ask(next.id, Extent::Queued, Some(room)) else { continue };
            self.spawn(stopped, async move {
                let _ = tokio::time::timeout(ARRIVAL_LIMIT, reader.gathered()).await;
                drop(turn);
            });
        }
    }
}
