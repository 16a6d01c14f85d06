//! One growing generation: who writes it, and what happens to it. [`Growth`] judges it.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use weir_core::{GenId, Refusal};
use weir_node::{Node, Writer};
use weir_rules::FileCommit;
use weir_tasks::{Ending, Event, Growth, Phase, Seen, Start, Terms};

use crate::awaiting::are_committed;
use crate::error::Why;
use crate::state::handles::WriteHandle;
use crate::state::link::NamedFile;
use crate::state::tasks::TaskState;
use crate::state::tasks::callers::Process;
use crate::state::unlogged::Pending;
use crate::state::{Fs, now_ns};

/// How long after a `close` its RELEASE is expected. The kernel queues it before `close` returns,
/// so only a race between the mount's threads lets a later call overtake it.
const RELEASE_LAG: Duration = Duration::from_millis(100);
const USUAL_LAG: Duration = Duration::from_millis(1);
/// How long a task's end waits for the RELEASEs of processes that are gone.
const LAST_RELEASE_LAG: Duration = Duration::from_secs(10);
const AUTHORS_BEFORE_PRUNING: usize = 256;

pub(crate) struct Draft {
    pub id: GenId,
    pub writer: Writer,
    pub link: Arc<NamedFile>,
    pub mtime_ns: AtomicI64,
    /// Held from finding the end of the file until an append has been made there.
    pub appending: tokio::sync::Mutex<()>,
    /// Writes that have returned may still be in here.
    pub ring_slot: crate::state::library::RingSlot,
    /// The end of the last zeros that were left as a hole when it was copied, or 0. They count as
    /// written, but a stream could not pass them.
    pub zeros_end: AtomicU64,
    /// Set while it grows before its create is logged.
    pub unlogged: parking_lot::Mutex<Option<Arc<Pending>>>,
    fs: Weak<Fs>,
    this: Weak<Self>,
    /// Copies of parts of `state`, for the write path.
    is_decided: AtomicBool,
    declared_bytes: AtomicU64,
    state: watch::Sender<State>,
}

struct State {
    growth: Growth,
    seen: Seen,
    wanted_until: Option<Instant>,
    flushed_handles: u32,
    flushed_at: Instant,
    /// The processes that opened it for writing or wrote to it.
    authors: Vec<Arc<Process>>,
    /// Those that ended with it open, while it is not known how.
    suspects: Vec<Arc<Process>>,
    tasks: Vec<Arc<TaskState>>,
    /// Other tasks, which have written through an inherited descriptor.
    borrowers: Vec<Arc<TaskState>>,
    /// Follows what its rule needs from the rest of the cluster, if anything.
    watcher: Option<AbortOnDropHandle<()>>,
}

/// Keeps a draft from being judged while it lives.
pub(crate) struct Hold(Arc<Draft>);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.tell(Event::LetGo);
    }
}

impl Draft {
    /// Begins to follow a new generation.
    pub fn spawn(
        fs: &Arc<Fs>,
        writer: Writer,
        link: Arc<NamedFile>,
        terms: Terms,
        start: Start,
    ) -> Hold {
        let draft = Arc::new_cyclic(|this| Self {
            id: writer.id(),
            writer,
            link,
            mtime_ns: now_ns().into(),
            appending: tokio::sync::Mutex::default(),
            ring_slot: Default::default(),
            zeros_end: 0.into(),
            unlogged: None.into(),
            fs: Arc::downgrade(fs),
            this: this.clone(),
            is_decided: false.into(),
            declared_bytes: terms.shape.declared_bytes.unwrap_or(u64::MAX).into(),
            state: watch::Sender::new(State {
                growth: Growth::new(terms, start),
                seen: Seen::default(),
                wanted_until: None,
                flushed_handles: 0,
                flushed_at: Instant::now(),
                authors: Vec::new(),
                suspects: Vec::new(),
                tasks: Vec::new(),
                borrowers: Vec::new(),
                watcher: None,
            }),
        });
        fs.drafts.insert(draft.id, draft.clone());
        draft.update(|state| draft.watch_terms(state));
        if fs.node.incarnation() != Some(draft.id.home) {
            draft.fail(&Refusal::Retired.to_string());
        }
        Hold(draft)
    }

    /// Changes the state. If that decides the file's end, it has the end logged.
    fn update<R: Default>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        self.ring_slot.close();
        let (mut result, mut decided) = (R::default(), None);
        self.state.send_modify(|state| {
            let is_wanted = state.wanted_until.is_some_and(|until| Instant::now() < until);
            state.seen = Seen { bytes: self.len(), has_hole: self.has_hole(), is_wanted };
            result = change(state);
            if let Phase::Decided(ending) = state.growth.phase()
                && !self.is_decided.swap(true, Relaxed)
            {
                (decided, state.watcher) = (Some(ending.clone()), None);
            }
        });
        if let Some(((decided, fs), this)) = decided.zip(self.fs.upgrade()).zip(self.this.upgrade())
        {
            fs.eager.clone().start_elsewhere(this.log(fs, decided));
        }
        result
    }

    pub(super) fn tell(&self, event: Event) {
        self.update(|state| state.tell(event));
    }

    /// As [`Draft::tell`], for news that is only true of these terms.
    pub(super) fn tell_under(&self, terms: &Terms, event: Event) {
        self.update(|state| {
            if state.growth.terms() == terms {
                state.tell(event);
            }
        });
    }

    fn watch_terms(&self, state: &mut State) {
        let terms = state.growth.terms();
        let needs_others = matches!(terms.commit, FileCommit::After(_) | FileCommit::Closes(_));
        let both = self.fs.upgrade().zip(self.this.upgrade());
        state.watcher = both.filter(|_| needs_others).map(|(fs, this)| {
            let watch = this.watch_others(fs.node.clone(), terms.clone());
            AbortOnDropHandle::new(fs.runtime.spawn(watch))
        });
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    fn has_hole(&self) -> bool {
        match self.zeros_end.load(Relaxed) {
            0 => self.writer.has_hole(),
            zeros_end => self.writer.has_hole_from(zeros_end),
        }
    }

    pub fn len(&self) -> u64 {
        self.ring_slot.offset().max(self.writer.progress().written_bytes)
    }

    pub fn is_unlogged(&self) -> bool {
        self.unlogged.lock().is_some()
    }

    /// Returns once its create is logged, or it has failed for the refusal.
    pub async fn created(&self) {
        let pending = self.unlogged.lock().clone();
        if let Some(pending) = pending {
            pending.ended().await;
        }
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
        self.state.borrow().growth.needs(self.len())
    }

    pub fn declared_bytes(&self) -> u64 {
        self.declared_bytes.load(Relaxed)
    }

    pub fn is_written_by(&self, process: &Arc<Process>) -> bool {
        self.has_task(|task| task.key == process.task.key) || self.has_author(process)
    }

    /// Whether several tasks write it.
    pub fn is_shared(&self) -> bool {
        self.state.borrow().tasks.len() > 1
    }

    pub fn has_task(&self, is_it: impl Fn(&TaskState) -> bool) -> bool {
        self.state.borrow().tasks.iter().any(|task| is_it(task))
    }

    pub(super) async fn await_first_task(&self) -> Option<(Arc<TaskState>, Arc<Fs>)> {
        self.until(|state| !state.tasks.is_empty()).await;
        self.first_task().zip(self.fs.upgrade())
    }

    pub(super) fn first_task(&self) -> Option<Arc<TaskState>> {
        self.state.borrow().tasks.first().cloned()
    }

    pub fn has_author(&self, process: &Arc<Process>) -> bool {
        self.state.borrow().has_author(process)
    }

    /// See [`Growth::is_left_over`].
    pub fn is_left_over(&self) -> bool {
        self.state.borrow().growth.is_left_over(self.len())
    }

    pub fn is_deleted(&self) -> bool {
        self.link.unlinked.load(Relaxed) || self.state.borrow().growth.is_deleted()
    }

    /// Whether a `close` can meet its rule before its task has ended.
    pub fn commits_on_a_close(&self) -> bool {
        self.state.borrow().growth.terms().commit != FileCommit::Exit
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

    pub fn add_author(self: &Arc<Self>, process: &Arc<Process>) {
        if !self.has_author(process) {
            self.update(|state| {
                state.add_author(process);
                let mut tasks = state.tasks.iter().chain(&state.borrowers);
                if state.growth.is_growing() && !tasks.any(|it| it.key == process.task.key) {
                    state.borrowers.push(process.task.clone());
                    process.task.borrow(self);
                }
                state.heed(&process.task);
            });
        }
    }

    /// Notes that bytes were written, which under a `bytes` rule may be the last.
    pub fn wrote(&self) {
        self.mtime_ns.store(now_ns(), Relaxed);
        let declared_bytes = self.declared_bytes();
        if declared_bytes != u64::MAX && self.len() == declared_bytes && !self.has_hole() {
            self.tell(Event::Wrote);
        }
    }

    pub fn set_flushed(&self, write_handle: &WriteHandle, flushed: bool) {
        self.update(|state| {
            state.flushed_handles -= u32::from(write_handle.flushed.swap(flushed, Relaxed));
            state.flushed_handles += u32::from(flushed);
            state.flushed_at = Instant::now();
        });
    }

    pub fn release(&self, write_handle: &WriteHandle) {
        self.update(|state| {
            state.flushed_handles -= u32::from(write_handle.flushed.swap(false, Relaxed));
            state.tell(Event::Released);
        });
    }

    /// Does nothing to a file whose rule is met.
    pub fn fail(&self, cause: &str) {
        self.tell(Event::Failed(cause.into()));
    }

    /// A process has ended with the file open, and its status cannot be seen yet. The file waits
    /// for that, or else for its tasks to exit 0.
    pub(super) fn suspect(self: &Arc<Self>, process: &Arc<Process>) {
        self.update(|state| {
            state.suspects.push(process.clone());
            state.tell(Event::Doubted);
        });
        let (draft, process) = (self.clone(), process.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = process.life.recorded() => draft.update(State::judge_suspects),
                () = draft.until(|state| !state.growth.is_growing()) => {}
            }
        });
    }

    pub fn task_ended(&self, mishap: Option<&str>) {
        self.update(|state| {
            state.judge_suspects();
            state.tell(Event::TaskEnded(mishap.map(Into::into)));
        });
    }

    /// Gives it another name's rule.
    pub fn set_terms(&self, terms: Terms) {
        self.change_terms(Event::Renamed(terms));
    }

    /// What is open of it lives on as scratch space, until it is closed.
    pub fn delete(&self) {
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

    /// Another task waits for its commit, and will say so again before `until` if it still does.
    pub(super) fn want(&self, until: Instant) {
        // Not through `update`, which would take an open file's ring away.
        self.state.send_modify(|state| state.wanted_until = Some(until));
        if self.state.borrow().growth.handles() == 0 {
            self.tell(Event::Wrote);
        }
    }

    /// Tells its tasks, and then those who wait here, that the log has its end.
    pub(super) fn logged(&self, ending: Ending) {
        let tasks: Vec<_> = {
            let State { tasks, borrowers, .. } = &*self.state.borrow();
            let is_other = |it: &&Arc<TaskState>| tasks.iter().all(|task| task.key != it.key);
            tasks.iter().chain(borrowers.iter().filter(is_other)).cloned().collect()
        };
        tasks.iter().for_each(|task| task.settled(self, ending.as_ref().err()));
        self.tell(Event::Logged(ending));
    }

    /// Lets a `close` that has just returned take effect. True if the file has thereby stopped
    /// growing, and the log says so.
    pub async fn catch_up(&self) -> bool {
        let deadline = self.state.borrow().flushed_at + RELEASE_LAG;
        if Instant::now() < deadline {
            drop(timeout_at(deadline, self.until(State::is_past_close)).await);
        }
        self.logged_if_decided().await
    }

    /// Waits for a RELEASE that is on its way, however late. What a caller does to the file next may
    /// depend on whether it is closed.
    pub async fn await_release(&self) {
        let is_past_close = || self.until(State::is_past_close);
        // It is nearly always there before the threads are worth a look.
        if timeout(USUAL_LAG, is_past_close()).await.is_err() {
            tokio::select! {
                () = is_past_close() => {}
                _ = timeout(LAST_RELEASE_LAG, weir_process::takers::caught_up()) => {}
            }
        }
    }

    async fn logged_if_decided(&self) -> bool {
        let is_decided = self.is_decided();
        if is_decided {
            self.until(|state| matches!(state.growth.phase(), Phase::Logged(_))).await;
        }
        is_decided
    }

    pub fn is_open(&self) -> bool {
        self.state.borrow().is_open()
    }

    /// Waits for the RELEASEs of a task that has ended. A process that outlives it may go on.
    pub async fn released(&self) {
        let authors = self.state.borrow().authors.clone();
        let is_in_use = self.is_open() && authors.iter().any(|author| author.life.is_running());
        let lag = if is_in_use { RELEASE_LAG } else { LAST_RELEASE_LAG };
        drop(timeout(lag, self.until(|state| !state.is_open())).await);
        self.await_release().await;
    }

    /// Logs its end if nothing more is needed for that. True if it has ended.
    pub async fn conclude(&self, node: &Node) -> bool {
        let terms = self.state.borrow().growth.terms().clone();
        if !terms.prerequisites.is_empty()
            && node.is_serving()
            && Box::pin(are_committed(node, &terms.prerequisites)).await
        {
            self.tell_under(&terms, Event::PrerequisitesMet);
        }
        self.logged_if_decided().await
    }
}

impl Hold {
    pub fn draft(&self) -> &Arc<Draft> {
        &self.0
    }

    /// Makes `process` and its task writers of the file.
    pub fn enlist(&self, process: &Arc<Process>) {
        let task = &process.task;
        self.0.update(|state| {
            state.add_author(process);
            if state.tasks.iter().all(|known| known.key != task.key) {
                state.tasks.reserve_exact(1);
                state.tasks.push(task.clone());
                state.tell(Event::TaskJoined { is_in_run: task.step.is_some() });
                if !task.adopt(&self.0) {
                    let mishap = "is over, or cannot be seen from here";
                    state.tell(Event::TaskEnded(Some(mishap.into())));
                }
            }
            state.heed(task);
        });
    }

    /// Counts one more handle that writes the file. [`Draft::release`] must follow.
    pub fn write_handle(&self, opener: &Arc<Process>) -> WriteHandle {
        self.enlist(opener);
        self.0.tell(Event::Opened);
        let (last_tid, flushed, mapped, last_close) = Default::default();
        WriteHandle { draft: self.0.clone(), last_tid, flushed, mapped, last_close }
    }
}

impl State {
    fn tell(&mut self, event: Event) {
        self.growth.handle(event, self.seen);
    }

    /// A task that has failed commits nothing more.
    fn heed(&mut self, task: &TaskState) {
        if let Some(cause) = task.failure() {
            self.tell(Event::Failed(format!("its task {cause}").into()));
        }
    }

    fn judge_suspects(&mut self) {
        for process in std::mem::take(&mut self.suspects) {
            let failed = |mishap: &str| Event::Failed(process.blame(mishap).into());
            match process.life.status().map(weir_process::exit::mishap) {
                Some(Some(mishap)) => self.tell(failed(&mishap)),
                Some(None) => self.tell(Event::Cleared),
                None if process.life.seems_killed() => self.tell(failed("was killed")),
                None => self.suspects.push(process),
            }
        }
    }

    fn is_open(&self) -> bool {
        self.growth.is_growing() && self.growth.handles() > 0
    }

    /// False while every handle's last act was a `close`, any of which may have been its last.
    fn is_past_close(&self) -> bool {
        !self.growth.is_growing() || self.flushed_handles < self.growth.handles().max(1)
    }

    fn has_author(&self, process: &Arc<Process>) -> bool {
        self.authors.iter().any(|author| Arc::ptr_eq(author, process))
    }

    fn add_author(&mut self, process: &Arc<Process>) {
        if !self.has_author(process) {
            if self.authors.len().is_multiple_of(AUTHORS_BEFORE_PRUNING) {
                self.authors.retain(|author| weir_process::is_thread_of(author.pid, author.pid));
            }
            self.authors.push(process.clone());
        }
    }
}
