//! Letting a `close` take effect. Its RELEASE comes after it has returned.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout, timeout_at};
use weir_core::Name;
use weir_node::Node;
use weir_node::awaiting::are_committed;
use weir_rules::FileCommit;
use weir_tasks::{Event, Phase};

use crate::growing::file::{GrowingFile, GrowingFiles, State};
use crate::growing::write_handle::WriteHandle;
use crate::tasks::task::{ENDED_AT_ONCE, TaskState};

/// How long after a `close` its RELEASE is expected. The kernel queues it before `close` returns,
/// so only a race between the mount's threads lets a later call overtake it.
const RELEASE_LAG: Duration = Duration::from_millis(100);
const USUAL_LAG: Duration = Duration::from_millis(1);
/// How long a task's end waits for the RELEASEs of processes that are gone.
const LAST_RELEASE_LAG: Duration = Duration::from_secs(10);
/// How long it waits for a file that is left open, and does not grow.
pub(crate) const LINGER_LIMIT: Duration = Duration::from_secs(20);

impl GrowingFile {
    pub fn set_flushed(&self, write_handle: &WriteHandle, flushed: bool) {
        self.update(|state| {
            state.flushed_handles -= u32::from(write_handle.flushed.swap(flushed, Relaxed));
            state.flushed_handles += u32::from(flushed);
            state.flushed_at = Instant::now();
        });
    }

    pub fn release(&self, write_handle: &WriteHandle) {
        self.note_close(write_handle);
        self.update(|state| {
            state.flushed_handles -= u32::from(write_handle.flushed.swap(false, Relaxed));
            let closes = state.growth.closes();
            state.tell(Event::Released);
            if state.growth.closes() > closes
                && matches!(state.growth.terms().commit, FileCommit::Closes(_))
            {
                state.closers.extend(write_handle.attempt);
            }
        });
    }

    /// As [`Self::release`], for a handle that stands for no descriptor open for writing.
    pub fn withdraw(&self, write_handle: &WriteHandle) {
        self.note_close(write_handle);
        self.tell(Event::Withdrawn);
    }

    fn note_close(&self, WriteHandle { last_tid, mapped, .. }: &WriteHandle) {
        if self.table.upgrade().is_some_and(|table| table.node.pipeline().keeps_until()) {
            let changed = last_tid.load(Relaxed) != 0 || mapped.load(Relaxed) || self.len() == 0;
            self.writing_tasks().iter().for_each(|it| it.sources.closed(self.named.inode, changed));
        }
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
            self.ended().await;
        }
        is_decided
    }

    /// Waits for the RELEASEs of a task that has ended. A process that outlives it may go on.
    pub async fn released(&self) {
        let authors = self.state.borrow().authors.clone();
        let is_in_use = self.is_open() && authors.iter().any(|author| author.life.is_running());
        let lag = if is_in_use { RELEASE_LAG } else { LAST_RELEASE_LAG };
        drop(timeout(lag, self.until(|state| !state.is_open())).await);
        self.await_release().await;
    }

    /// For a task that has exited 0: waits while only a descriptor that it left behind, or a RELEASE,
    /// stands between the file and its commit. False if that does not end.
    pub async fn await_last_close(&self, task: &TaskState) -> bool {
        let is_held_up = || {
            let State { authors, tasks, .. } = &*self.state.borrow();
            let mut running = authors.iter().filter(|author| author.life.is_running()).peekable();
            match running.peek() {
                Some(_) => running.any(|it| it.task.key == task.key).then_some(true),
                None => (tasks.len() == 1).then_some(false),
            }
        };
        // What a task with an id left open could be written after its repeat has.
        let may_be_left = || self.commits_on_a_close() && task.earlier().is_none();
        let (mut bytes, mut grew_at) = (self.len(), Instant::now());
        while self.is_open()
            && !self.is_deleted()
            && is_held_up().is_some_and(|is_in_use| !is_in_use || !may_be_left())
        {
            if std::mem::replace(&mut bytes, self.len()) != bytes {
                grew_at = Instant::now();
            } else if grew_at.elapsed() >= LINGER_LIMIT {
                return false;
            }
            drop(timeout(RELEASE_LAG, self.until(|state| !state.is_open())).await);
        }
        true
    }

    pub async fn decided_or_open(&self) {
        self.until(|state| !state.growth.is_growing() || state.is_open()).await;
    }

    /// Returns once the log has its end.
    pub async fn ended(&self) {
        self.until(|state| matches!(state.growth.phase(), Phase::Logged(_))).await;
    }

    /// Logs its end if nothing more is needed for that. True if it has ended.
    pub async fn conclude(&self, node: &Node) -> bool {
        self.judged().await;
        let terms = self.state.borrow().growth.terms().clone();
        if !terms.prerequisites.is_empty()
            && node.is_serving()
            && Box::pin(are_committed(node, &terms.prerequisites)).await
        {
            self.tell_under(&terms, Event::PrerequisitesMet);
            self.judged().await;
        }
        self.logged_if_decided().await
    }
}

impl GrowingFiles {
    /// Returns once the log has the end of each file at such a path whose writers have done their part by now.
    pub async fn settle(&self, is_it: impl Fn(&Name) -> bool) {
        let pipeline = self.node.pipeline();
        let all = self.all_awake().into_iter();
        let (flags, mut others): (Vec<_>, Vec<_>) =
            all.partition(|it| pipeline.may_be_flag(&it.named.path()));
        others.retain(|it| is_it(&it.named.path()));
        for some in [flags, others] {
            let settle =
                |growing: Arc<GrowingFile>| async move { growing.settle(&self.node).await };
            stream::iter(some).for_each_concurrent(ENDED_AT_ONCE, settle).await;
        }
    }
}

impl GrowingFile {
    async fn settle(&self, node: &Node) {
        self.await_release().await;
        if self.is_open() {
            return;
        }
        let conclusion = async {
            // Outside `weir run`, a task's end is seen only after its process has been collected.
            let authors = self.state.borrow().authors.clone();
            if !authors.is_empty()
                && authors.iter().all(|it| it.task.step.is_none() && !it.life.is_running())
            {
                self.until(|it| !it.growth.is_growing() || !it.growth.has_running_task()).await;
            }
            self.conclude(node).await
        };
        drop(timeout(LAST_RELEASE_LAG, conclusion).await);
        self.logged_if_decided().await;
    }
}

impl State {
    /// False while every handle's last act was a `close`, any of which may have been its last.
    fn is_past_close(&self) -> bool {
        !self.growth.is_growing() || self.flushed_handles < self.growth.handles().max(1)
    }
}
