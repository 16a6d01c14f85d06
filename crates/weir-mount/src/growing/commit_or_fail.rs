//! Logging a growing file's commit, or its failure.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{OptionFuture, join_all};
use tokio::sync::Semaphore;
use weir_core::{
    Attempt, Flaws, MadeFrom, Name, Passage, Refusal, Request, ShardOp, Stage, Taken, Topic,
};
use weir_node::awaiting::{Place, denied_by};
use weir_node::{Node, wall_ns};
use weir_tasks::{Ending, Event};

use crate::error::describe_rule;
use crate::growing::file::{GrowingFile, GrowingFiles, State};
use crate::growing::night_record::FileEvent;
use crate::tasks::task::{ENDED_AT_ONCE, TaskState};
use crate::tasks::timing::Timing;

impl GrowingFile {
    pub async fn log(self: Arc<Self>, table: Arc<GrowingFiles>, decided: Ending) {
        let closed_ns = wall_ns();
        // An attempt's outputs wait for each other, so they cannot take turns.
        if decided.is_ok() && self.attempt().is_some() {
            // Unboxed, it would enlarge each of the thousands of ends that wait for their turns.
            return Box::pin(self.log_now(&table, decided, closed_ns)).await;
        }
        let decided = match decided {
            Ok(()) => Box::pin(self.await_first_commits()).await,
            failed => failed,
        };
        let task = self.first_task();
        let (turns, pace) = match decided {
            Ok(()) => (task.as_ref().map(|task| &task.turns_to_commit), &table.commits),
            Err(_) => (task.as_ref().map(|task| &task.turns_to_fail), &table.failures),
        };
        let _turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
        let under_way = turns.map_or(0, |turns| ENDED_AT_ONCE - turns.available_permits());
        let catalog_answers = || table.node.sync(Topic::Roster);
        pace.run(under_way, || self.log_now(&table, decided, closed_ns), catalog_answers).await;
    }

    async fn log_now(&self, table: &Arc<GrowingFiles>, decided: Ending, closed_ns: i64) {
        let logged = match decided {
            Ok(()) => match self.commit(&table.node, closed_ns).await {
                Ok(()) => {
                    self.timing().inspect(|it| it.committed(&self.named.path(), closed_ns));
                    Ok(())
                }
                Err(Refusal::NotFound) if table.node.may_be_forgotten(self.id) => {
                    Err(Self::FORGOTTEN.into())
                }
                Err(Refusal::NotFound) => {
                    self.delete();
                    Ok(())
                }
                Err(Refusal::AlreadyFailed(failure)) => Err(failure.cause.as_str().into()),
                Err(refusal) => Err(refusal.to_string().into()),
            },
            Err(cause) => Err(cause),
        };
        if let Err(cause) = &logged {
            let path = self.named.path();
            tracing::warn!(
                "{path} ({}) has failed: {cause}",
                describe_rule(&table.node.pipeline(), &path)
            );
            let tasks = self.state.borrow().tasks.clone();
            let joiners = tasks.iter().skip(1).map(|task| task.identity.attempt);
            join_all(joiners.map(|joiner| self.log_joiner(&table.node, joiner))).await;
            // For `weir accept`.
            drop(self.log_mark(&table.node, self.known_mark()).await);
            // A refusal means that it is deleted, or that its node's retirement has failed it.
            if self.writer.fail(cause.to_string()).await.is_err() {
                self.log_size(table);
            }
        }
        let failure = logged.as_ref().err().map(ToString::to_string);
        let (file, path, bytes) = (self.id, self.named.path().to_string(), self.len());
        table.events.tell(FileEvent::Ended { file, path, bytes, failure });
        self.logged(table, logged);
    }

    /// If `question` has to wait, the other copies are confirmed meanwhile. The commit asks again, and hears of any error.
    async fn while_sealing<T>(&self, question: impl Future<Output = T>) -> T {
        let sealing = async {
            _ = Box::pin(self.writer.seal()).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            answer = question => answer,
            never = sealing => never,
        }
    }

    fn timing(&self) -> Option<Arc<Timing>> {
        self.first_task()?.timing().cloned()
    }

    /// How it has come so far, if it is in a ruled directory.
    fn passage(&self, node: &Node, path: &Name, closed_ns: i64) -> Option<Box<Passage>> {
        let pipeline = node.pipeline();
        let (dir, rule) = pipeline.scan_around(path).filter(|_| !pipeline.is_diagnostic(path))?;
        let own = self.timing().map(|timing| timing.passage(dir, &rule.path, closed_ns));
        let mut passage = own.unwrap_or(Passage::new(closed_ns, false));
        passage.reach(Stage::Cluster, wall_ns());
        Some(passage.into())
    }

    async fn commit(&self, node: &Node, closed_ns: i64) -> Result<(), Refusal> {
        let place = self.named.place();
        let is_reader = |step: &str| {
            node.pipeline().file_rule(&place.path).is_some_and(|rule| rule.is_reader(step))
        };
        if !self.is_deleted()
            && !self.has_task(|task| task.step.as_deref().is_some_and(is_reader))
            && let Some(main) = Box::pin(denied_by(node, &place, self.id.home)).await
        {
            return Err(Refusal::Invalid(format!(
                "a reader was told that {main} has no such part; write both in one task"
            )));
        }
        let mut inputs = Vec::new();
        if !self.is_deleted() {
            inputs = Box::pin(self.while_sealing(self.will_displace(node, &place))).await?;
            let flaws = Flaws {
                holes: self.holes(),
                is_early: false,
                begun_by: self.begun_by.get().copied(),
            };
            if !flaws.are_none() {
                let note = Request::Shard(self.id.shard(), ShardOp::HasFlaws(self.id, flaws));
                Box::pin(node.call(note)).await?;
            }
            Box::pin(self.check_not_moved(node)).await?;
            Box::pin(self.log_final_mark(node)).await?;
        }
        let (mtime_ns, attempt) = (Some(self.mtime_ns.load(Relaxed)), self.attempt());
        let passage = self.passage(node, &place.path, closed_ns);
        let Some(work) = attempt.as_ref().and_then(|task| task.work()) else {
            return self.writer.commit_made_from(mtime_ns, &inputs, passage).await.map(drop);
        };
        tokio::select! {
            biased;
            cause = work.await_failure() => Err(Refusal::Invalid(cause.to_string())),
            ended = self.writer.commit_after(mtime_ns, &inputs, passage, |sealed| work.await_success(sealed)) => ended.map(drop),
        }
    }

    /// Dates it, and gives what its tasks have put into it of the files that are kept until a commit at `place`.
    ///
    /// The commit destroys those, and the version that it replaces. What a task has made from them may be
    /// in a file that then fails, so the log is told first that no clean retry may drop that.
    async fn will_displace(&self, node: &Node, place: &Place) -> Result<Vec<MadeFrom>, Refusal> {
        let closed = (self.state.borrow().growth.handles() == 0).then_some(self.named.inode);
        let (mut all, mut is_withheld) = (Vec::new(), false);
        let is_awaited = node.pipeline().awaiting(&place.path).next().is_some();
        let written_at = node.date_now().await?;
        for task in self.writing_tasks() {
            let (mut inputs, first) = task.sources.inputs_of(&place.path, closed);
            if !self.keeps_work_of(&task) || task.missing.has(&place.path) || self.is_guest(&task) {
                inputs.clear();
            } else if node.is_any_opened_on_disk(task.sources.kept_until(&place.path)).await {
                self.writer.hurry_to_disk();
                if let Some(table) = self.table.upgrade() {
                    table.protect_companions(&task, self.id).await;
                }
            }
            // A file that a shell has opened for it can commit before it has ended, or though it has failed.
            if let Some(run) = task.run.as_ref().filter(|it| !it.has_succeeded.load(Relaxed))
                && is_awaited
                && !self.has_task(|it| it.key == task.key)
            {
                is_withheld |= run.withheld.add(self.id, &mut inputs, written_at);
            }
            all.extend(inputs);
            // An attempt's files commit all or none, and an ended task's last file leaves none to fail.
            let is_last = task.is_over()
                && task.growing_files(2) == [self.id]
                && task.resting_files().is_empty()
                && task.borrowed_files().is_empty()
                && task.failed_files().is_empty();
            if let Some(earlier) = task.earlier().filter(|_| task.work().is_none() && !is_last)
                && let Some(path) =
                    first.or(earlier.has_read_older(place).then(|| place.path.clone()))
            {
                earlier.will_take(node, Taken { path, inode: None }).await?;
            }
        }
        node.log_written_at(self.id, written_at.filter(|_| !is_withheld)).await?;
        Ok(all)
    }

    /// Lets a task's retries start clean, should the file fail. A program outside `weir run` has no
    /// retry, and has been told that its bytes are safe, so then nobody's may. Nor once a task has left it.
    pub async fn log_joiner(&self, node: &Node, joiner: Option<Attempt>) {
        let joiner = joiner.filter(|_| !self.state.borrow().is_left);
        let op = joiner.map_or(ShardOp::Share(self.id), |joiner| ShardOp::Join(self.id, joiner));
        // Only a retired node is refused.
        drop(node.call(Request::Shard(self.id.shard(), op)).await);
    }

    /// This node has shown more of it than it has reported, and a size must not shrink.
    fn log_size(&self, table: &Arc<GrowingFiles>) {
        let (table, id, safe_bytes) = (table.clone(), self.id, self.writer.progress().safe_bytes);
        table.unlogged_sizes.insert(id, safe_bytes);
        tokio::spawn(async move {
            table.node.log_reached(id, safe_bytes).await;
            table.unlogged_sizes.remove(&id);
        });
    }

    /// Tells its tasks, and then those who wait here, that the log has its end.
    fn logged(&self, table: &GrowingFiles, ending: Ending) {
        let tasks: Vec<_> = {
            let State { tasks, borrowers, .. } = &*self.state.borrow();
            let is_other = |it: &&Arc<TaskState>| tasks.iter().all(|task| task.key != it.key);
            tasks.iter().chain(borrowers.iter().filter(is_other)).cloned().collect()
        };
        tasks.iter().for_each(|task| task.settled(self.id, self, ending.as_ref().err()));
        tasks.iter().for_each(|task| task.missing.forget_moved(self.id));
        table.by_id.remove(&self.id);
        self.tell(Event::Logged(ending));
    }
}
