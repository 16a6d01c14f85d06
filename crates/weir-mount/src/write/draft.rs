//! One growing generation: who writes it, and the task that logs its end.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use weir_core::{Fate, GenId, Refusal, StepState};
use weir_node::{Node, Writer};
use weir_rules::FileCommit;

use super::progress::{Extent, Facts, Terms, needs, verdict};
use crate::awaiting::{are_committed, await_all};
use crate::call::{Fs, now_ns};
use crate::callers::Process;
use crate::error::Why;
use crate::handles::Pen;
use crate::inodes::Link;
use crate::task::Work;
use crate::witness::FileEvent;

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
    pub link: Arc<Link>,
    pub mtime_ns: AtomicI64,
    /// Held from finding the end of the file until an append has been made there.
    pub appending: tokio::sync::Mutex<()>,
    /// Writes that have returned may still be in here.
    pub tap: crate::shared::Tap,
    /// The end of the last zeros that were left as a hole when it was copied, or 0. They count as
    /// written, but a stream could not pass them.
    pub zeros_end: AtomicU64,
    /// Copies of parts of `state`, for the write path.
    is_decided: AtomicBool,
    declared_bytes: AtomicU64,
    state: watch::Sender<State>,
}

struct State {
    terms: Terms,
    facts: Facts,
    phase: Phase,
    /// Renames in progress. The file is judged once they are over.
    holds: u32,
    flushed_pens: u32,
    flushed_at: Instant,
    /// The processes that opened it for writing or wrote to it.
    authors: Vec<Arc<Process>>,
    tasks: Vec<Arc<Work>>,
    /// Other tasks, which have written through an inherited descriptor.
    borrowers: Vec<Arc<Work>>,
}

type Ending = Result<(), Arc<str>>;

#[derive(Clone, Debug, PartialEq)]
enum Phase {
    Growing,
    Decided(Ending),
    Logged(Ending),
}

/// Keeps a draft from being judged while it lives.
pub(crate) struct Hold(Arc<Draft>);

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.update(|state| state.holds -= 1);
    }
}

impl Draft {
    /// Begins to follow a generation whose create is logged.
    pub fn spawn(
        fs: &Arc<Fs>,
        writer: Writer,
        link: Arc<Link>,
        terms: Terms,
        facts: Facts,
    ) -> Hold {
        let declared_bytes = terms.shape.declared_bytes.unwrap_or(u64::MAX).into();
        let (phase, flushed_at, (authors, tasks, borrowers)) =
            (Phase::Growing, Instant::now(), Default::default());
        let state = State {
            terms,
            facts,
            phase,
            holds: 1,
            flushed_pens: 0,
            flushed_at,
            authors,
            tasks,
            borrowers,
        };
        let draft = Arc::new(Self {
            id: writer.id(),
            writer,
            link,
            mtime_ns: now_ns().into(),
            appending: tokio::sync::Mutex::default(),
            tap: Default::default(),
            zeros_end: 0.into(),
            is_decided: false.into(),
            declared_bytes,
            state: watch::Sender::new(state),
        });
        fs.drafts.insert(draft.id, draft.clone());
        fs.errands.start(draft.clone().follow(fs.clone()));
        Hold(draft)
    }

    /// Changes the state, and judges the file by it.
    fn update<R: Default>(&self, change: impl FnOnce(&mut State) -> R) -> R {
        self.tap.close();
        let mut result = R::default();
        self.state.send_modify(|state| {
            result = change(state);
            if state.phase == Phase::Growing
                && state.holds == 0
                && let Some(ending) = verdict(&state.terms, &state.facts, self.extent())
            {
                state.phase = Phase::Decided(ending.map_err(Arc::from));
            }
            self.is_decided.store(state.phase != Phase::Growing, Relaxed);
        });
        result
    }

    async fn until(&self, holds: impl FnMut(&State) -> bool) {
        drop(self.state.subscribe().wait_for(holds).await);
    }

    fn extent(&self) -> Extent {
        let has_hole = match self.zeros_end.load(Relaxed) {
            0 => self.writer.has_hole(),
            zeros_end => self.writer.has_hole_from(zeros_end),
        };
        Extent { bytes: self.len(), has_hole }
    }

    pub fn len(&self) -> u64 {
        self.tap.offset().max(self.writer.progress().written_bytes)
    }

    pub fn is_decided(&self) -> bool {
        self.is_decided.load(Relaxed)
    }

    pub fn failure(&self) -> Option<Why> {
        match &self.is_decided().then(|| self.state.borrow())?.phase {
            Phase::Decided(Err(cause)) | Phase::Logged(Err(cause)) => {
                Some(Why::Failed(cause.clone()))
            }
            _ => None,
        }
    }

    pub fn needs(&self) -> String {
        let state = self.state.borrow();
        match state.phase {
            Phase::Growing => needs(&state.terms, &state.facts, self.extent()),
            _ => "its end is being logged".into(),
        }
    }

    pub fn declared_bytes(&self) -> u64 {
        self.declared_bytes.load(Relaxed)
    }

    pub fn is_written_by(&self, process: &Arc<Process>) -> bool {
        let state = self.state.borrow();
        state.tasks.iter().any(|task| task.key == process.task.key) || state.has_author(process)
    }

    pub fn has_author(&self, process: &Arc<Process>) -> bool {
        self.state.borrow().has_author(process)
    }

    /// Whether it is closed, and of no use to a task that starts from nothing: its bytes are final,
    /// or a task that failed has added to its count of closes.
    pub fn is_left_over(&self) -> bool {
        let State { facts, terms, .. } = &*self.state.borrow();
        facts.pens == 0 && (terms.shape.streamed && self.len() > 0 || facts.task_mishap.is_some())
    }

    /// Whether its rule expects other tasks to open it again.
    pub fn counts_closes(&self) -> bool {
        matches!(self.state.borrow().terms.commit, FileCommit::Closes(_))
    }

    /// `None` if it is too late.
    pub fn hold(self: &Arc<Self>) -> Option<Hold> {
        self.update(|state| {
            (state.phase == Phase::Growing).then(|| {
                state.holds += 1;
                Hold(self.clone())
            })
        })
    }

    pub fn add_author(self: &Arc<Self>, process: &Arc<Process>) {
        if !self.has_author(process) {
            self.update(|state| {
                state.add_author(process);
                let mut tasks = state.tasks.iter().chain(&state.borrowers);
                if state.phase == Phase::Growing && !tasks.any(|it| it.key == process.task.key) {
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
        if declared_bytes != u64::MAX && self.len() == declared_bytes && !self.extent().has_hole {
            self.update(|_| ());
        }
    }

    pub fn set_flushed(&self, pen: &Pen, flushed: bool) {
        self.update(|state| {
            state.flushed_pens -= u32::from(pen.flushed.swap(flushed, Relaxed));
            state.flushed_pens += u32::from(flushed);
            state.flushed_at = Instant::now();
        });
    }

    pub fn release(&self, pen: &Pen) {
        self.update(|state| {
            state.flushed_pens -= u32::from(pen.flushed.swap(false, Relaxed));
            state.facts.pens -= 1;
            state.facts.closes += u32::from(state.facts.pens == 0);
        });
    }

    /// Does nothing to a file whose rule is met.
    pub fn fail(&self, cause: &str) {
        self.update(|state| {
            if state.phase == Phase::Growing {
                state.phase = Phase::Decided(Err(cause.into()));
            }
        });
    }

    pub fn task_ended(&self, mishap: Option<&str>) {
        self.update(|state| {
            state.facts.tasks_running -= 1;
            state.facts.task_mishap = state.facts.task_mishap.take().or(mishap.map(Into::into));
        });
    }

    /// Gives it another name's rule. An unlinked file takes the default, to end when it is closed.
    pub fn set_terms(&self, terms: Terms) {
        self.declared_bytes.store(terms.shape.declared_bytes.unwrap_or(u64::MAX), Relaxed);
        self.update(|state| {
            if state.terms != terms {
                (state.facts.prerequisites_met, state.facts.step_ended) = (false, false);
                state.terms = terms;
            }
        });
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
                _ = timeout(LAST_RELEASE_LAG, crate::os::takers::caught_up()) => {}
            }
        }
    }

    async fn logged_if_decided(&self) -> bool {
        let is_decided = self.is_decided();
        if is_decided {
            self.until(|state| matches!(state.phase, Phase::Logged(_))).await;
        }
        is_decided
    }

    /// Waits for the RELEASEs of a task that has ended. A process that outlives it may go on.
    pub async fn released(&self) {
        let authors = match self.state.borrow() {
            state if state.facts.pens == 0 || state.phase != Phase::Growing => return,
            state => state.authors.clone(),
        };
        let is_in_use = authors.iter().any(|author| author.is_running());
        let lag = if is_in_use { RELEASE_LAG } else { LAST_RELEASE_LAG };
        let released = self.until(|state| state.facts.pens == 0 || state.phase != Phase::Growing);
        drop(timeout(lag, released).await);
        self.await_release().await;
    }

    /// Logs its end if nothing more is needed for that. True if it has ended.
    pub async fn conclude(&self, node: &Node) -> bool {
        let terms = self.state.borrow().terms.clone();
        if !terms.prerequisites.is_empty()
            && node.is_serving()
            && are_committed(node, &terms.prerequisites).await
        {
            self.update(|state| state.facts.prerequisites_met |= state.terms == terms);
        }
        self.logged_if_decided().await
    }

    async fn follow(self: Arc<Self>, fs: Arc<Fs>) {
        let decided = loop {
            let terms = match &*self.state.borrow() {
                State { phase: Phase::Growing, terms, .. } => terms.clone(),
                State { phase: Phase::Decided(ending) | Phase::Logged(ending), .. } => {
                    break ending.clone();
                }
            };
            tokio::select! {
                biased;
                () = self.until(|state| state.phase != Phase::Growing || state.terms != terms) => {}
                () = fs.node.retired(self.id.home) => self.fail(&Refusal::Retired.to_string()),
                () = self.deleted(&fs.node), if terms.commit != FileCommit::Close => {
                    self.set_terms(Terms::default());
                }
                never = self.watch_others(&fs.node, &terms) => match never {},
            }
        };
        // Boxed, like the rarer waits, so that thousands of open files do not each carry their state.
        Box::pin(self.log(&fs, decided)).await;
    }

    async fn log(self: &Arc<Self>, fs: &Arc<Fs>, decided: Ending) {
        let logged = match decided {
            Ok(()) => match self.writer.commit(Some(self.mtime_ns.load(Relaxed))).await {
                Ok(_) | Err(Refusal::NotFound) => Ok(()),
                Err(Refusal::AlreadyFailed(failure)) => Err(failure.cause.as_str().into()),
                Err(refusal) => Err(refusal.to_string().into()),
            },
            Err(cause) => Err(cause),
        };
        if let Err(cause) = &logged {
            let path = self.link.path();
            tracing::warn!("{path} ({}) has failed: {cause}", fs.describe_rule(&path));
            // A refusal means that it is deleted, or that its node's retirement has failed it.
            if self.writer.fail(cause.to_string()).await.is_err() {
                self.log_size(fs);
            }
        }
        let failure = logged.as_ref().err().map(ToString::to_string);
        fs.tell(FileEvent::Ended {
            file: self.id,
            path: self.link.path(),
            bytes: self.len(),
            failure,
        });
        fs.drafts.remove(&self.id);
        let tasks = {
            let state = self.state.borrow();
            let is_other = |it: &&Arc<Work>| state.tasks.iter().all(|task| task.key != it.key);
            Vec::from_iter(
                state.tasks.iter().chain(state.borrowers.iter().filter(is_other)).cloned(),
            )
        };
        tasks.iter().for_each(|task| task.settled(self, logged.as_ref().err()));
        self.update(|state| state.phase = Phase::Logged(logged));
    }

    /// This node has shown more of it than it has reported, and a size must not shrink.
    fn log_size(&self, fs: &Arc<Fs>) {
        let (fs, id, safe_bytes) = (fs.clone(), self.id, self.writer.progress().safe_bytes);
        fs.unlogged_sizes.insert(id, safe_bytes);
        tokio::spawn(async move {
            fs.node.log_reached(id, safe_bytes).await;
            fs.unlogged_sizes.remove(&id);
        });
    }

    /// Returns if another node deletes it, after which it need not outlive its handles.
    async fn deleted(&self, node: &Node) {
        let dir = self.link.place().dir;
        let opened = self.link.last_entry().generation(self.id).map(|found| node.open(dir, found));
        match opened {
            Some(Ok(reader)) if Box::pin(reader.fate()).await == Fate::Gone => {}
            _ => pending().await,
        }
    }

    /// Follows what the rule needs from the rest of the cluster.
    async fn watch_others(&self, node: &Node, terms: &Terms) -> std::convert::Infallible {
        match (&terms.commit, &terms.step) {
            (FileCommit::After(_), _) => {
                match Box::pin(await_all(node, &terms.prerequisites)).await {
                    Ok(()) => {
                        self.update(|state| state.facts.prerequisites_met |= state.terms == *terms)
                    }
                    Err(error) => self.fail(&error.to_string()),
                }
            }
            (FileCommit::Closes(_), Some(step)) => {
                let mut changes = node.roster_changes();
                loop {
                    let step = node.roster(|roster| roster.step(step));
                    let has_ended = matches!(step, StepState::Succeeded | StepState::Failed);
                    self.update(|state| state.facts.step_ended = has_ended);
                    if changes.changed().await.is_err() {
                        break;
                    }
                }
            }
            _ => {}
        }
        pending().await
    }
}

impl Hold {
    pub fn draft(&self) -> &Arc<Draft> {
        &self.0
    }

    /// Makes `process` and its task writers of the file.
    pub fn enlist(&self, process: &Arc<Process>) {
        self.0.update(|state| {
            state.add_author(process);
            if !state.tasks.iter().any(|task| task.key == process.task.key) {
                state.tasks.push(process.task.clone());
                if process.task.adopt(&self.0) {
                    state.facts.tasks_running += 1;
                } else {
                    state.facts.task_mishap = Some("is over, or cannot be seen from here".into());
                }
            }
            state.heed(&process.task);
        });
    }

    /// Counts one more handle that writes the file. [`Draft::release`] must follow.
    pub fn pen(&self, opener: &Arc<Process>) -> Pen {
        self.enlist(opener);
        self.0.update(|state| state.facts.pens += 1);
        let (last_tid, flushed, mapped, last_mishap) = Default::default();
        Pen { draft: self.0.clone(), last_tid, flushed, mapped, last_mishap }
    }
}

impl State {
    /// A task that has failed commits nothing more.
    fn heed(&mut self, task: &Work) {
        if let Some(cause) = task.failure().filter(|_| self.phase == Phase::Growing) {
            self.phase = Phase::Decided(Err(format!("its task {cause}").into()));
        }
    }

    /// False while every handle's last act was a `close`, any of which may have been its last.
    fn is_past_close(&self) -> bool {
        self.phase != Phase::Growing || self.flushed_pens < self.facts.pens.max(1)
    }

    fn has_author(&self, process: &Arc<Process>) -> bool {
        self.authors.iter().any(|author| Arc::ptr_eq(author, process))
    }

    fn add_author(&mut self, process: &Arc<Process>) {
        if !self.has_author(process) {
            if self.authors.len().is_multiple_of(AUTHORS_BEFORE_PRUNING) {
                self.authors.retain(|author| crate::os::is_thread_of(author.pid, author.pid));
            }
            self.authors.push(process.clone());
        }
    }
}
