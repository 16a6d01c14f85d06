//! Waiting for a writer's tasks, or going on without those that wait for the reader.

use tokio::time::timeout;
use weir_core::{Query, Refusal, Request, State, StepState};
use weir_node::awaiting::{Walk, running, walk, writer_of};
use weir_tasks::{Excuse, UNSTARTED};

use super::Folder;
use crate::calls::caller::inputs::{self, LONGEST_PAUSE};
use crate::error::Result;

impl Folder<'_> {
    /// Whether the tasks that `query` is about end well, unless the listing is `excused` first.
    pub(super) async fn await_tasks(
        &self,
        query: Query,
        excused: impl Future<Output = ()>,
    ) -> Result<bool> {
        let answer = async {
            match self.node().call(Request::Query(query.clone())).await {
                Err(Refusal::Busy { .. }) => self.check_may_wait()?,
                answer => return Ok(answer.is_ok()),
            }
            Ok(inputs::await_answer(self.node(), query).await.is_ok())
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = excused => Ok(true),
        }
    }

    pub(super) async fn await_task(&self, number: u64) -> Result<bool> {
        self.await_tasks(Query::Attempt(number), self.until_excused_from(number)).await
    }

    /// Goes on without these tasks, if it may for each. One whose name has come is at work again, unless a
    /// reader is still writing that.
    async fn pass(&self, tasks: &[u64]) -> bool {
        let mut each = Vec::new();
        let has_passed = |task: &&u64| self.passed.lock().iter().any(|(it, _)| it == *task);
        for task in Vec::from_iter(tasks.iter().filter(|it| !has_passed(it)).copied()) {
            match self.task().listed.excuse(task) {
                Some(Excuse::Polls { name, readers })
                    if let Ok(Walk::Found(_, entry)) = walk(self.node(), &name, true).await
                        && !(entry.file().is_some_and(|it| it.current.state == State::Growing)
                            && writer_of(&entry).is_some_and(|it| readers.contains(&it))) =>
                {
                    return false;
                }
                Some(excuse) => each.push((task, excuse)),
                None => return false,
            }
        }
        self.passed.lock().extend(each);
        true
    }

    pub(super) async fn until_excused_from(&self, number: u64) {
        let mut changes = self.task().listed.excuses.subscribe();
        while !self.pass(&[number]).await {
            drop(changes.changed().await);
        }
    }

    /// Returns once it need wait for none of the running tasks of `step`. A failed one is still owed.
    pub(super) async fn until_excused_from_all(&self, step: &str) {
        let mut changes = self.task().listed.excuses.subscribe();
        drop(changes.wait_for(|all| !all.is_empty()).await);
        loop {
            let tasks = running(self.node(), step).await;
            let is_open =
                tasks.is_ok() && self.node().roster(|all| all.step(step)) == StepState::Open;
            let tasks = tasks.unwrap_or_default();
            if is_open && !tasks.is_empty() && self.pass(&tasks).await {
                return;
            }
            let scripted = Excuse::Scripted(step.into());
            if is_open
                && tasks.is_empty()
                && self.task().listed.excuse(UNSTARTED) == Some(scripted.clone())
            {
                return self.passed.lock().push((UNSTARTED, scripted));
            }
            drop(timeout(LONGEST_PAUSE, changes.changed()).await);
        }
    }
}
