//! Letting a `close` take effect. Its RELEASE comes after it has returned.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use weir_node::Node;
use weir_node::awaiting::are_committed;
use weir_tasks::{Event, Phase};

use crate::growing::file::{GrowingFile, State};
use crate::growing::write_handle::WriteHandle;

/// How long after a `close` its RELEASE is expected. The kernel queues it before `close` returns,
/// so only a race between the mount's threads lets a later call overtake it.
const RELEASE_LAG: Duration = Duration::from_millis(100);
const USUAL_LAG: Duration = Duration::from_millis(1);
/// How long a task's end waits for the RELEASEs of processes that are gone.
const LAST_RELEASE_LAG: Duration = Duration::from_secs(10);

impl GrowingFile {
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
        self.judged().await;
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

impl State {
    /// False while every handle's last act was a `close`, any of which may have been its last.
    fn is_past_close(&self) -> bool {
        !self.growth.is_growing() || self.flushed_handles < self.growth.handles().max(1)
    }
}
