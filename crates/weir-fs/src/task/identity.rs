//! Which task a `weir run` is: whose retry or repeat.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use rustc_hash::FxHashSet;
use weir_core::{
    Attempt, Core, File, Launch, Outcome, Refusal, Request, RootOp, ShardId, ShardOp, Started,
    StepState, TaskId, Topic,
};

use crate::{Fs, Host};

/// How often a repeat asks whether the shards have been told what its earlier run has read.
const BETWEEN_STARTS: Duration = Duration::from_millis(50);

/// What the root group decided as it logged a task's start. It never changes.
#[derive(Default)]
pub struct Identity {
    /// `None` outside `weir run`, like the next.
    pub attempt: Option<Attempt>,
    pub task: Option<TaskId>,
    /// See [`Started::is_repeat`].
    pub is_repeat: bool,
    pub is_retry: bool,
    /// Whether a run that it repeats may have left names behind.
    pub may_have_leftovers: bool,
    /// See [`Started::beside`].
    beside: FxHashSet<u64>,
    /// Whether its step had a failed task when it started.
    pub may_mend: bool,
    pub waits_for_retries: bool,
}

impl<H: Host> Fs<H> {
    /// Logs a task's start. It must change nothing until its earlier attempts [are fenced](Self::await_earlier).
    pub async fn start_task(
        &self,
        step: &Arc<str>,
        launch: &Launch,
    ) -> Result<(TaskId, Started), Refusal> {
        // Only an id says for sure whose files may be restored.
        if launch.id.is_none() && self.pipeline().retries_clean(step) {
            return Err(Refusal::Invalid(format!(
                "step {step} says retry = \"clean\", so each of its tasks needs --task ID"
            )));
        }
        let task = self.when_serving(Core::new_task).await;
        let start = RootOp::StartTask { task, step: step.clone(), launch: Some(launch.clone()) };
        let answer = loop {
            match self.call(Request::Root(start.clone())).await {
                Err(Refusal::Changed) => self.sleep(BETWEEN_STARTS).await,
                answer => break answer?,
            }
        };
        let Outcome::Started(started) = answer else {
            return Err(Refusal::Invalid("the catalog did not say which task it is".into()));
        };
        if self.roster(|roster| roster.night_began(step)) < started.night_began {
            self.sync(Topic::Roster).await;
        }
        Ok((task, started))
    }

    /// Comes before the command of a repeat. What the earlier run has read, and is still there, then stays
    /// until [`Self::restore_reads`] is told the shards that this returns.
    pub async fn take_back_reads(
        &self,
        step: &str,
        reader: &Arc<str>,
    ) -> Result<Vec<ShardId>, Refusal> {
        if !self.pipeline().may_outlast_read(step) {
            return Ok(Vec::new());
        }
        let tell = |shard| async move {
            let unread = ShardOp::Unread { reader: reader.clone(), stands: false };
            let aside = self.call(Request::Shard(shard, unread)).await?;
            Ok::<_, Refusal>((aside != Outcome::Numbers(vec![0])).then_some(shard))
        };
        Ok(try_join_all(self.shards().into_iter().map(tell)).await?.into_iter().flatten().collect())
    }

    /// Follows a repeat's success.
    pub async fn restore_reads(&self, reader: &Arc<str>, shards: &[ShardId]) {
        let again = ShardOp::Unread { reader: reader.clone(), stands: true };
        let tell = |&shard: &ShardId| self.call(Request::Shard(shard, again.clone()));
        // Only a retired node is refused, and the files then stay.
        drop(try_join_all(shards.iter().map(tell)).await);
    }
}

impl Identity {
    pub fn of(task: TaskId, started: Started, launch: &Launch) -> Self {
        let Started { attempt, is_retry, step, is_repeat, beside, is_first, .. } = started;
        let may_mend = is_retry || step == StepState::Troubled;
        Self {
            attempt: Some(attempt),
            task: Some(task),
            is_repeat,
            is_retry,
            may_have_leftovers: is_retry && !is_first,
            beside: FxHashSet::from_iter(beside),
            may_mend,
            waits_for_retries: launch.waits_for_retries,
        }
    }

    /// Whether this is a retry, and `other` an earlier attempt of its task.
    pub fn follows(&self, other: Option<Attempt>) -> bool {
        let other = other.filter(|other| !self.beside.contains(&other.number));
        self.is_retry && other.zip(self.attempt).is_some_and(|(other, own)| other.precedes(own))
    }

    /// Whether an earlier attempt of this task has failed `file`.
    pub fn has_left_failed(&self, file: &File) -> bool {
        file.current.failed_attempts().any(|failed| self.follows(Some(failed)))
    }
}
