//! Bringing files to a task's node before it opens them. It can change only how soon they are read.
//!
//! | What the task has done | What is gathered |
//! |---|---|
//! | Said what it will read | That, and nothing else |
//! | Waits for a directory, on the first node of its step to do so | All its files, while they grow |
//! | Listed a ruled directory, and opened some of its files | More of them, the more it has opened |
//!
//! `watch` finds those files in this node's views, `plan` says which is next, `asking` asks for it, and
//! `room` is what all of a node's tasks share.

mod asking;
mod plan;
mod room;
mod watch;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use weir_core::{DirId, GenId, LockSpan, Name};
use weir_data_io::Gather;
use weir_rules::Pattern;

use self::plan::Plan;
use self::room::{Claim, Room};
use self::watch::{Wanted, Watch};
use crate::{Node, NodeLock, Reader};

/// Closing a handle sends a message, which would slow a task in its run through small files.
const CLOSE_AFTER: Duration = Duration::from_secs(2);
/// A larger one is closed at once, since its copies stay in memory, and are spilled, while it is open.
const SMALL_BYTES: u64 = 1 << 20;
/// A task that has opened this many of a directory's files is expected to open more.
const OPENS_BEFORE_GUESSING: usize = 3;

/// What all of a node's tasks share.
pub(crate) struct Gathering {
    room: Room,
    /// Those that have said what they will read.
    declared: Mutex<Vec<Weak<Shared>>>,
}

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
    /// The handles of small files that the task has opened since, and the room of very large ones,
    /// whose bytes it has yet to read.
    spent: Vec<(Option<Reader>, Option<Claim>)>,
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

impl Gathering {
    pub fn new(memory_bytes: u64) -> Self {
        Self { room: Room::new(memory_bytes), declared: Mutex::default() }
    }
}

impl Node {
    /// A step whose task here has named more than the node can have in memory for it, and one such file.
    pub fn unfit_reads(&self) -> Option<(Arc<str>, Name)> {
        let declared = self.0.gathering.declared.lock().clone();
        declared.iter().filter_map(Weak::upgrade).find_map(|task| {
            let state = task.state.lock();
            let unfit = state.plan.unfit().cloned();
            let held = Vec::from_iter(state.plan.readers().map(|it| (it.0.clone(), it.1.clone())));
            drop(state);
            // Second copies take none of the room, but beyond this they go to disk.
            let bytes: u64 = held.iter().map(|(_, reader)| reader.cached_bytes()).sum();
            let last = held.into_iter().map(|it| it.0).max();
            let spilled = last.filter(|_| bytes > self.net().settings().memory_bytes);
            Some((task.step.clone(), unfit.or(spilled)?))
        })
    }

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
    /// The views on the way there must be up to date.
    pub fn is_for(&self, path: Name) {
        let (node, step) = (self.0.node.clone(), &self.0.step);
        if node.pipeline().file_rule(&path).is_none_or(|rule| !rule.is_reader(step)) {
            return;
        }
        self.spawn(&self.0.stopped, async move {
            let Ok((dir, entry)) = node.resolve(&path, false).await else { return };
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
        let is_first = !std::mem::replace(&mut state.has_declared, true);
        state.guess.take().inspect(|guess| guess.given_up.cancel());
        state.plan.allow_all();
        drop(state);
        if is_first {
            let mut declared = self.0.node.0.gathering.declared.lock();
            declared.retain(|task| task.strong_count() > 0);
            declared.push(Arc::downgrade(&self.0));
        }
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
        let spare_bytes = self.0.node.0.gathering.room.spare_bytes();
        let hold = hold.and_then(|hold| {
            let reader = Some(hold.reader).filter(|reader| reader.safe_bytes() < SMALL_BYTES);
            let room = hold.room.filter(|room| room.bytes > spare_bytes);
            (reader.is_some() || room.is_some()).then_some((reader, room))
        });
        let mut state = self.0.state.lock();
        let is_first_spent = state.spent.is_empty();
        let hold = hold.map(|hold| state.spent.push(hold));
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
}
