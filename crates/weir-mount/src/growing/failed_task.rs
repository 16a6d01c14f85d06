//! The files under `after` or `closes` that a task had done its part for when it ended badly.
//!
//! A `close` returns before its RELEASE comes, and long before its commit is logged and those who wait
//! for that have heard. Whether such a file fails with its task must not depend on that race. So it is
//! held until the RELEASEs and commits that were on their way have landed. Nothing that begins later can save it.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::Instant;
use weir_core::{GenId, Name};
use weir_node::Node;
use weir_node::awaiting::{Walk, are_committed, walk};
use weir_tasks::{Event, Terms};

use crate::growing::file::{GrowingFile, GrowingFiles, Hold, State};
use crate::tasks::task::{ENDED_AT_ONCE, TaskState};

/// A file of the task whose commit may have been on its way.
#[derive(Clone)]
struct Closed {
    growing: Arc<GrowingFile>,
    /// Its last `close`, unless its end had been decided.
    flushed_at: Option<Instant>,
}

/// One that may have lacked only what was on its way.
struct Held {
    /// `None` if its end has just been decided. Later rounds may still wait for it.
    _hold: Option<Hold>,
    closed: Closed,
    terms: Terms,
    /// What was at the paths that it waits for.
    flags: Vec<Flag>,
}

struct Flag {
    path: Name,
    id: GenId,
    /// `None` if it had committed.
    closed: Option<Closed>,
}

impl GrowingFiles {
    /// [Concludes](TaskState::conclude) a `weir run` that has ended badly. `mishap` says how.
    pub async fn end_badly(self: &Arc<Self>, task: &TaskState, mishap: String) {
        let own = task.growing_files(usize::MAX).into_iter().filter_map(|id| self.get(id));
        let rounds = hold_in_rounds(&self.node, own.collect());
        let cause = format!("its task {mishap}");
        task.conclude(|| Some(mishap));
        for round in rounds {
            let judge = |held: Held| Box::pin(held.judge(&self.node, &cause));
            stream::iter(round).for_each_concurrent(ENDED_AT_ONCE, judge).await;
        }
    }
}

/// A file waits only for those of earlier rounds, so none can wait in a circle.
fn hold_in_rounds(node: &Node, own: Vec<Arc<GrowingFile>>) -> Vec<Vec<Held>> {
    let (mut waiting, mut others): (Vec<_>, Vec<_>) =
        own.into_iter().partition(|it| it.state.borrow().growth.may_be_met_already());
    let mut rounds = Vec::new();
    if waiting.is_empty() {
        return rounds;
    }
    // The newest under each name counts.
    others.sort_by_key(|it| it.id);
    let by_path = |closed: Closed| (closed.growing.named.path(), closed);
    let mut coming = HashMap::from_iter(others.iter().filter_map(Closed::of).map(by_path));
    loop {
        let mut round = Vec::new();
        waiting.retain(|it| Held::new(node, it, &coming).map(|held| round.push(held)).is_none());
        if round.is_empty() {
            return rounds;
        }
        coming.extend(round.iter().map(|held| by_path(held.closed.clone())));
        rounds.push(round);
    }
}

impl Closed {
    fn of(growing: &Arc<GrowingFile>) -> Option<Self> {
        if growing.is_deleted() || growing.failure().is_some() {
            return None;
        }
        let flushed_at = match growing.is_decided() {
            true => None,
            false if growing.commits_on_a_close() => Some(growing.state.borrow().closed_at()?),
            false => return None,
        };
        Some(Self { growing: growing.clone(), flushed_at })
    }

    /// False if a process that has outlived the task, or another, has written or closed it since.
    fn is_as_left(&self, state: &State) -> bool {
        self.flushed_at.is_none_or(|at| at == state.flushed_at)
    }

    /// Waits for its end, if what the task did has decided that.
    async fn has_ended(&self) -> bool {
        self.growing.await_release().await;
        let is_decided = self.growing.is_decided() && self.is_as_left(&self.growing.state.borrow());
        if is_decided {
            self.growing.ended().await;
        }
        is_decided
    }
}

impl Held {
    fn new(
        node: &Node,
        growing: &Arc<GrowingFile>,
        coming: &HashMap<Name, Closed>,
    ) -> Option<Self> {
        let closed = Closed::of(growing)?;
        let terms = growing.state.borrow().growth.terms().clone();
        let flag = |path: &Name| {
            let closed = coming.get(path).cloned();
            let in_view = || committed_at(node, path, false).now_or_never().flatten();
            let id = closed.as_ref().map(|it| it.growing.id).or_else(in_view)?;
            Some(Flag { path: path.clone(), id, closed })
        };
        let flags = match growing.are_prerequisites_met() {
            true => Vec::new(),
            false => terms.prerequisites.iter().map(flag).collect::<Option<_>>()?,
        };
        growing.update(|state| state.is_judged = true);
        Some(Self { _hold: growing.hold(), closed, terms, flags })
    }

    /// Decides its end before the hold goes, since a rename may have given it a rule that forgives a failure.
    async fn judge(self, node: &Node, cause: &str) {
        let growing = &self.closed.growing;
        let is_met = tokio::select! {
            biased;
            () = growing.until(|state| !state.growth.is_growing()) => false,
            is_met = self.was_met(node) => is_met,
        };
        growing.update(|state| {
            if is_met && *state.growth.terms() == self.terms && self.closed.is_as_left(state) {
                state.tell(Event::MetBeforeMishap);
            }
            state.tell(Event::Failed(cause.into()));
        });
    }

    async fn was_met(&self, node: &Node) -> bool {
        let growing = &self.closed.growing;
        growing.await_release().await;
        if growing.is_open() || self.terms.prerequisites.is_empty() {
            return !growing.is_open();
        }
        for Flag { path, id, closed } in &self.flags {
            if let Some(closed) = closed
                && !closed.has_ended().await
            {
                return false;
            }
            if committed_at(node, path, true).await != Some(*id) {
                return false;
            }
        }
        are_committed(node, &self.terms.prerequisites).await
            && growing.terms_if_moved(node, &self.terms).await.is_none()
    }
}

impl GrowingFile {
    /// Whoever would change it must wait for its end, or would fail it and lose that change.
    pub fn is_judged(&self) -> bool {
        self.state.borrow().is_judged
    }
}

impl State {
    /// When it was last closed, if that may have been for good.
    fn closed_at(&self) -> Option<Instant> {
        (self.flushed_handles == self.growth.handles()).then_some(self.flushed_at)
    }
}

/// The generation at `path`, if it is committed and awaits no retry.
async fn committed_at(node: &Node, path: &Name, sync: bool) -> Option<GenId> {
    let Ok(Walk::Found(_, entry)) = walk(node, path, sync).await else { return None };
    let current = &entry.file()?.current;
    let awaits_retry = node.roster(|roster| roster.retry_awaited_for(current).is_some());
    (current.state.sum().is_some() && !awaits_retry).then_some(current.id)
}
