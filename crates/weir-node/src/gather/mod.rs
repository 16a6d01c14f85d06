//! Bringing files to a task's node before it opens them. It can change only how soon they are read.
//!
//! | What the task has done | What is gathered |
//! |---|---|
//! | Said what it will read | That, and nothing else |
//! | Opened a file in a store | Its small files |
//! | Opened a store's numbered chunks in their order | The next ones, which `chunks` finds |
//! | Lists or reads a ruled directory, of whose kind its step opened only some files here lately | Their namesakes |
//! | Waits to list one with no such history, on the first node of its step to do so | All its files, while they grow |
//! | Listed one and opened more files than was expected, on the first node to do so | More, the more it has opened |
//! | The same, on any node whose programs read a slice of each file | That slice of more |
//!
//! `guessing` decides among the last four, from the node's `habits`. `watch` finds the files in this node's
//! views, `plan` says which is next, and `asking` asks for it within the `room` that all tasks share.

mod asking;
mod chunks;
mod guessing;
mod habits;
mod matches;
mod plan;
mod room;
mod watch;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;
use weir_core::{DirId, GenId, Name};
use weir_data_io::Gather;
use weir_rules::Pattern;

use self::guessing::Guesses;
use self::habits::Habits;
use self::plan::Plan;
use self::room::{Claim, Room};
use self::watch::{Wanted, Watch};
use crate::{Node, Reader};

/// Closing a handle sends a message, which would slow a task in its run through small files.
const CLOSE_AFTER: Duration = Duration::from_secs(2);
/// A larger one is closed at once, since its copies stay in memory, and are spilled, while it is open.
const SMALL_BYTES: u64 = 1 << 20;

/// So many of a store's files and folders come unasked. A MeasurementSet has about 80.
const NAMES_OF_A_STORE: usize = 128;

/// What all of a node's tasks share.
pub(crate) struct Gathering {
    room: Room,
    habits: Habits,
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
    guesses: Guesses,
    runs: chunks::Runs,
}

impl Gathering {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            room: Room::new(memory_bytes),
            habits: Habits::default(),
            declared: Mutex::default(),
        }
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
        self.declare(DirId::ROOT, Wanted::Matching(pattern.into(), Name::default()), range);
    }

    /// The task has been given these members of `dir`.
    pub fn is_given(&self, dir: DirId, names: &[Name]) {
        self.declare(dir, Wanted::Learnt(Arc::new(names.iter().cloned().collect())), Self::WHOLE);
    }

    /// The task has opened its first file in the store `top`.
    pub fn enters_store(&self, top: DirId) {
        if !self.0.state.lock().has_declared {
            let wanted = Wanted::Small(Semaphore::new(NAMES_OF_A_STORE).into());
            self.spawn(&self.0.stopped, Watch::new(self, top, wanted, Self::WHOLE).run());
        }
    }

    fn declare(&self, dir: DirId, wanted: Wanted, range: Range<u64>) {
        let mut state = self.0.state.lock();
        let is_first = !std::mem::replace(&mut state.has_declared, true);
        state.guesses.give_up();
        state.plan.allow_all();
        drop(state);
        if is_first {
            let mut declared = self.0.node.0.gathering.declared.lock();
            declared.retain(|task| task.strong_count() > 0);
            declared.push(Arc::downgrade(&self.0));
        }
        self.spawn(&self.0.stopped, Watch::new(self, dir, wanted, range).run());
    }

    /// The task has opened the file at `path`, in `dir`. Call it once that handle exists.
    pub fn opened(&self, (dir, path): (DirId, &Name), id: GenId) {
        self.learn(dir, path, id);
        let hold = self.0.state.lock().plan.opened(id);
        self.read_on(dir, path);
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
        self.0.state.lock().guesses.give_up();
    }

    fn spawn(&self, until: &CancellationToken, work: impl Future<Output = ()> + Send + 'static) {
        let work = until.clone().run_until_cancelled_owned(work);
        self.0.node.spawn(async move { work.await.unwrap_or_default() });
    }
}
