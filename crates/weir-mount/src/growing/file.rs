//! One growing file. [`Growth`] judges it.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Weak};

use dashmap::DashMap;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{DirId, GenId, Meta, Name, Refusal};
use weir_node::{Node, RestingWriter, Writer, wall_ns};
use weir_rules::FileCommit;
use weir_tasks::{Event, FileFacts, Growth, Phase, Start, Terms};

use crate::eager::Eager;
use crate::error::{Error, Result, Why};
use crate::files::named::{Named, NamedFile};
use crate::growing::append_turns::AppendTurns;
use crate::growing::extensions::Extensions;
use crate::growing::night_record::Events;
use crate::growing::pace::Pace;
use crate::growing::wakings::Wakings;
use crate::growing::watched::Watched;
use crate::processes::process::Process;
use crate::shared_memory::slot::RingSlot;
use crate::tasks::task::TaskState;
use crate::weak_collections::WeakMap;

/// The files that grow here, until their end is logged, and what they need of the mount.
pub(crate) struct GrowingFiles {
    pub(super) node: Node,
    pub(super) runtime: tokio::runtime::Handle,
    pub(super) eager: Eager,
    pub(super) events: Arc<Events>,
    pub(super) named: Arc<WeakMap<Named>>,
    pub(super) by_id: DashMap<GenId, Slot>,
    pub(super) added: Arc<tokio::sync::Notify>,
    /// Those that may be laid to rest, and some that have ended.
    pub(super) awake: parking_lot::Mutex<VecDeque<GenId>>,
    pub(super) resting: AtomicU64,
    pub(super) wakings: Wakings,
    pub(super) last_rested: parking_lot::Mutex<Option<Arc<Growth>>>,
    /// The safe bytes of files that were failed from outside, until those are logged.
    pub(super) unlogged_sizes: DashMap<GenId, u64>,
    /// The tasks here that have opened a generation which still grows, here or elsewhere.
    pub(super) followers: DashMap<GenId, Vec<Weak<TaskState>>>,
    /// The version of the rules that all have been judged by.
    pub(super) followed_rules: tokio::sync::watch::Sender<u64>,
    pub(super) commits: Pace,
    pub(super) failures: Pace,
}

pub(super) enum Slot {
    Awake(Arc<GrowingFile>),
    Resting(Box<Resting>),
}

/// See [`super::resting`].
pub(super) struct Resting {
    pub path: Name,
    pub dir: DirId,
    pub inode: u64,
    pub meta: Meta,
    pub writer: RestingWriter,
    /// Most have the same.
    pub growth: Arc<Growth>,
    pub mtime_ns: i64,
    pub written_ns: i64,
    pub task: Arc<TaskState>,
}

pub(crate) struct GrowingFile {
    pub id: GenId,
    pub writer: Writer,
    pub named: Arc<NamedFile>,
    pub mtime_ns: AtomicI64,
    /// The same, whatever time a program sets.
    pub(super) written_ns: AtomicI64,
    pub append_turns: AppendTurns,
    pub extensions: Extensions,
    /// Another task's unfinished file has taken its name, and it grows on behind that.
    pub is_displaced: AtomicBool,
    /// Whether its tasks have been told that it has lost its name.
    pub(super) is_taken: AtomicBool,
    /// Writes that have returned may still be in here.
    pub ring_slot: RingSlot,
    /// The end of the last zeros that were left as a hole when it was copied, or 0. They count as
    /// written, but a stream could not pass them.
    pub zeros_end: AtomicU64,
    /// The holes of the file that it was copied from. Those zeros do not count as written.
    pub inherited_holes: std::sync::OnceLock<weir_core::Holes>,
    /// See [`Flaws::begun_by`](weir_core::Flaws::begun_by).
    pub begun_by: std::sync::OnceLock<std::num::NonZeroU64>,
    /// The size of the freed file that it was begun over, until it is cut. It must cover that.
    pub freed_bytes: AtomicU64,
    pub(super) table: Weak<GrowingFiles>,
    this: Weak<Self>,
    /// Copies of parts of `state`, for the write path.
    is_decided: AtomicBool,
    declared_bytes: AtomicU64,
    pub(super) state: Watched<State>,
}

pub(super) struct State {
    pub growth: Growth,
    pub seen: FileFacts,
    pub wanted_until: Option<Instant>,
    pub flushed_handles: u32,
    pub flushed_at: Instant,
    /// The processes that opened it for writing or wrote to it.
    pub authors: Vec<Arc<Process>>,
    /// Those that ended with it open, while it is not known how.
    pub suspects: Vec<Arc<Process>>,
    /// How many of its holds are for [`super::unwinding`].
    pub unwinding: u32,
    /// Its task has failed, and [`super::failed_task`] is about to decide its end.
    pub is_judged: bool,
    /// How often it has been opened again with `O_TRUNC`.
    pub restarts: u32,
    /// The keys of the tasks that had ended when it was last cut to nothing.
    pub erased: Vec<u64>,
    /// Under `closes`, the task behind each close that counts.
    pub closers: Vec<weir_core::Attempt>,
    pub tasks: Vec<Arc<TaskState>>,
    /// One of them is to be told 0 although it grows on.
    pub is_left: bool,
    /// Other tasks, which have written through an inherited descriptor.
    pub borrowers: Vec<Arc<TaskState>>,
    /// What of its mark this node is sure that the log has.
    pub logged_mark: Option<weir_core::Mark>,
    /// Follows what its rule needs from the rest of the cluster, if anything.
    pub watcher: Option<AbortOnDropHandle<()>>,
}

/// Keeps a growing file from being judged while it lives.
pub(crate) struct Hold(pub(super) Arc<GrowingFile>);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.tell(Event::LetGo);
    }
}

impl GrowingFile {
    /// Begins to follow a new generation.
    pub fn spawn(
        table: &Arc<GrowingFiles>,
        writer: Writer,
        named: Arc<NamedFile>,
        terms: Terms,
        start: Start,
    ) -> Hold {
        let growing = Self::new(table, writer, named, State::new(Growth::new(terms, start)));
        table.by_id.insert(growing.id, Slot::Awake(growing.clone()));
        table.added.notify_one();
        growing.update(|state| growing.watch_terms(state));
        if table.node.incarnation() != Some(growing.id.home) {
            growing.fail(&Refusal::Retired.to_string());
        }
        table.queue_for_rest(growing.id);
        Hold(growing)
    }

    pub(super) fn new(
        table: &Arc<GrowingFiles>,
        writer: Writer,
        named: Arc<NamedFile>,
        state: State,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            id: writer.id(),
            writer,
            named,
            mtime_ns: wall_ns().into(),
            written_ns: wall_ns().into(),
            append_turns: AppendTurns::default(),
            is_displaced: false.into(),
            is_taken: false.into(),
            extensions: Default::default(),
            ring_slot: Default::default(),
            zeros_end: 0.into(),
            inherited_holes: Default::default(),
            begun_by: Default::default(),
            freed_bytes: 0.into(),
            table: Arc::downgrade(table),
            this: this.clone(),
            is_decided: false.into(),
            declared_bytes: state.growth.terms().shape.declared_bytes.unwrap_or(u64::MAX).into(),
            state: Watched::new(state),
        })
    }

    /// Changes the state. If that decides the file's end, it has the end logged.
    pub(super) fn update<R: Default>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        self.ring_slot.close();
        let (mut result, mut decided) = (R::default(), None);
        self.state.send_modify(|state| {
            let is_wanted = state.wanted_until.is_some_and(|until| Instant::now() < until);
            state.seen = FileFacts { bytes: self.len(), has_hole: self.has_hole(), is_wanted };
            result = change(state);
            if let Phase::Decided(ending) = state.growth.phase()
                && !self.is_decided.swap(true, Relaxed)
            {
                (decided, state.watcher) = (Some(ending.clone()), None);
            }
        });
        if let Some(((decided, table), this)) =
            decided.zip(self.table.upgrade()).zip(self.this.upgrade())
        {
            table.eager.clone().start_elsewhere(this.log(table, decided));
        }
        result
    }

    pub fn tell(&self, event: Event) {
        self.update(|state| state.tell(event));
    }

    /// As [`GrowingFile::tell`], for news that is only true of these terms.
    pub fn tell_under(&self, terms: &Terms, event: Event) {
        self.update(|state| {
            if state.growth.terms() == terms {
                state.tell(event);
            }
        });
    }

    pub(super) fn watch_terms(&self, state: &mut State) {
        let (terms, needs_others) = (state.growth.terms(), state.growth.outlives_its_tasks());
        let both = self.table.upgrade().zip(self.this.upgrade());
        state.watcher = both.filter(|_| needs_others).map(|(table, this)| {
            let watch = this.watch_others(table.node.clone(), terms.clone());
            AbortOnDropHandle::new(table.runtime.spawn(watch))
        });
    }

    pub(super) async fn until(&self, holds: impl FnMut(&State) -> bool) {
        self.state.until(holds).await;
    }

    pub fn len(&self) -> u64 {
        self.ring_slot.offset().max(self.writer.progress().written_bytes)
    }

    pub fn is_decided(&self) -> bool {
        self.is_decided.load(Relaxed)
    }

    pub fn failure(&self) -> Option<Why> {
        match self.is_decided().then(|| self.state.borrow())?.growth.phase() {
            Phase::Decided(Err(cause)) | Phase::Logged(Err(cause)) => {
                Some(Why::Failed(cause.clone()))
            }
            _ => None,
        }
    }

    pub fn needs(&self) -> String {
        let state = self.state.borrow();
        if state.unwinding > 0 && state.growth.is_growing() {
            return "it was closed for what may be an error, so it waits for its program to end or go on".into();
        }
        state.growth.needs(self.len())
    }

    pub fn declared_bytes(&self) -> u64 {
        self.declared_bytes.load(Relaxed)
    }

    /// See [`Growth::is_left_over`].
    pub fn is_left_over(&self) -> bool {
        self.state.borrow().growth.is_left_over(self.len())
    }

    pub fn is_deleted(&self) -> bool {
        self.named.unlinked.load(Relaxed) && !self.is_displaced.load(Relaxed)
            || self.state.borrow().growth.is_deleted()
    }

    /// Whether its failure leaves its tasks as they are.
    pub fn is_excused(&self) -> bool {
        let is_diagnostic =
            |table: Arc<GrowingFiles>| table.node.pipeline().is_diagnostic(&self.named.path());
        self.is_deleted() || self.table.upgrade().is_some_and(is_diagnostic)
    }

    /// Comes with each cut to nothing.
    pub fn note_emptying(&self) {
        let ended = self.writing_tasks().into_iter().filter(|task| task.is_over());
        let ended = Vec::from_iter(ended.map(|task| task.key));
        self.update(|state| state.erased = ended);
    }

    /// False if what `task` wrote has been removed, replaced or cut away.
    pub fn keeps_work_of(&self, task: &TaskState) -> bool {
        !self.is_deleted()
            && !self.is_displaced.load(Relaxed)
            && !self.state.borrow().erased.contains(&task.key)
    }

    /// Whether a `close` can meet its rule before its task has ended.
    pub fn commits_on_a_close(&self) -> bool {
        let growth = &self.state.borrow().growth;
        growth.terms().commit != FileCommit::Exit && !growth.is_reserved()
    }

    /// Whether its rule asks for more closes, which only a new task can bring.
    pub fn awaits_another_task(&self) -> bool {
        let growth = &self.state.borrow().growth;
        matches!(growth.terms().commit, FileCommit::Closes(all) if growth.closes() < all)
            && growth.is_growing()
            && !growth.has_running_task()
    }

    /// `None` if it is too late.
    pub fn hold(self: &Arc<Self>) -> Option<Hold> {
        self.update(|state| {
            state.growth.is_growing().then(|| {
                state.tell(Event::Held);
                Hold(self.clone())
            })
        })
    }

    /// Notes that bytes were written, which under a `bytes` rule may be the last.
    pub fn wrote(&self) {
        let now_ns = wall_ns();
        self.mtime_ns.store(now_ns, Relaxed);
        self.written_ns.store(now_ns, Relaxed);
        let declared_bytes = self.declared_bytes();
        if declared_bytes != u64::MAX && self.len() == declared_bytes && !self.has_hole() {
            self.tell(Event::Wrote);
        }
    }

    /// Fails it if a disk would still have some of a freed file's bytes in it.
    pub fn check_covers_freed(&self) {
        let freed_bytes = self.freed_bytes.load(Relaxed);
        if freed_bytes > 0 && (self.len() < freed_bytes || self.has_hole()) {
            self.fail(
                "it was written over in part, and the rest had been freed by its `keep` rule",
            );
        }
    }

    /// Does nothing to a file whose rule is met.
    pub fn fail(&self, cause: &str) {
        self.tell(Event::Failed(cause.into()));
    }

    /// Gives it another name's rule.
    pub fn set_terms(&self, terms: Terms) {
        self.change_terms(Event::Renamed(terms));
    }

    /// What is open of it lives on as scratch space, until it is closed.
    pub fn delete(&self) {
        self.note_taken();
        self.change_terms(Event::Deleted);
    }

    fn change_terms(&self, event: Event) {
        self.update(|state| {
            state.tell(event);
            let declared_bytes = state.growth.terms().shape.declared_bytes;
            self.declared_bytes.store(declared_bytes.unwrap_or(u64::MAX), Relaxed);
            self.watch_terms(state);
        });
    }

    pub fn is_open(&self) -> bool {
        self.state.borrow().is_open()
    }
}

impl Hold {
    pub fn growing(&self) -> &Arc<GrowingFile> {
        &self.0
    }
}

impl State {
    pub fn new(growth: Growth) -> Self {
        Self {
            growth,
            seen: FileFacts::default(),
            wanted_until: None,
            flushed_handles: 0,
            flushed_at: Instant::now(),
            authors: Vec::new(),
            suspects: Vec::new(),
            unwinding: 0,
            is_judged: false,
            restarts: 0,
            erased: Vec::new(),
            closers: Vec::new(),
            tasks: Vec::new(),
            is_left: false,
            borrowers: Vec::new(),
            logged_mark: None,
            watcher: None,
        }
    }

    pub fn tell(&mut self, event: Event) {
        self.growth.handle(event, self.seen);
    }

    pub fn is_open(&self) -> bool {
        self.growth.is_growing() && self.growth.handles() > 0
    }
}

impl GrowingFile {
    /// A refused write fails the file: its writer may not notice, and close it as if it were whole.
    /// If it is too late for that, the error fails the task.
    pub fn refuse(&self, why: Why) -> Error {
        let why = self.failure().unwrap_or(why);
        self.fail(&format!("a write was refused: {why}"));
        match self.failure() {
            Some(_) => why.at_output(&self.named.path()),
            None => why.at(&self.named.path()),
        }
    }

    /// Refuses a change, reaching to `end`, to a file whose end has been decided.
    pub fn check_open(&self, end: u64) -> Result<()> {
        match self.is_decided() {
            true if end > self.declared_bytes() => Err(self.refuse(Why::TooBig)),
            true => Err(self.refuse(Why::Complete)),
            false => Ok(()),
        }
    }
}
