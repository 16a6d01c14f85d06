//! This node's tasks, as an operator lists and cancels them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{DirId, GenId, Name, TaskId};

use crate::commands::mount::Mount;
use crate::commands::stopping::stop;
use crate::tasks::run::First;
use crate::tasks::task::TaskState;
use crate::waits::waiters::Awaited;

const FILES_NAMED: usize = 16;

/// A `weir run` that has not exited.
pub struct RunningTask {
    /// See [`Task::key`](crate::Task::key).
    pub key: u64,
    /// [`weir_core::Attempt::number`].
    pub number: u64,
    pub step: Arc<str>,
    /// As in [`weir_core::Launch`], like the next.
    pub id: Option<Name>,
    pub command: Vec<Name>,
    /// That of `weir run`.
    pub pid: u32,
    pub age: Duration,
    /// The time that counts towards its step's `time_limit`.
    pub counted: Duration,
    /// False while weir prepares its start or logs its end.
    pub has_programs: bool,
    /// Set if it has failed already. Completes "it …".
    pub failure: Option<Arc<str>>,
    /// A few of the files that it has yet to commit.
    pub files: Vec<Name>,
}

/// An attempt of `weir work`, at one moment.
pub struct Attempting {
    pub task: TaskId,
    /// Its match.
    pub path: Name,
    pub held_by: HeldBy,
    /// Whether it waits for its match, the catalog or its outputs' second copies.
    pub awaits_link: bool,
    /// The size of its members, if it is a part.
    pub share_bytes: Option<u64>,
    pub streaming: Option<Streaming>,
}

/// How far an attempt has come that has begun to read a match which still grows.
#[derive(Clone, Copy)]
pub struct Streaming {
    pub dir: DirId,
    pub id: GenId,
    /// What this node has heard of from the match's home.
    pub known_bytes: u64,
    pub read_bytes: u64,
    /// Of its outputs, and the part of that which waits for seconds that are taking bytes.
    pub written_bytes: u64,
    pub unsent_bytes: u64,
}

/// How many of an attempt's outputs are looked at.
const OUTPUTS_FOLLOWED: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HeldBy {
    /// It runs, or waits only for its own node and that one's link.
    Nobody,
    /// It waits for bytes of its match, which may not have been written yet.
    ItsMatch,
    /// It waits for another task, or for room.
    Others,
}

impl Mount {
    pub fn attempts(&self, step: &str) -> Vec<Attempting> {
        let tasks = Vec::from_iter(self.fs.callers.tasks.iter().map(|it| it.clone()));
        let is_full = !self.fs.node.stalled_for_room().is_empty();
        let waits = std::cell::LazyCell::new(|| (self.waits(), self.rings.waiting_tasks()));
        let describe = |task: &Arc<TaskState>| {
            let work = task.work().filter(|it| *it.step == *step && !it.is_by_hand)?;
            let calls =
                waits.0.iter().filter(|it| it.task == task.key).map(|it| match it.awaited {
                    Awaited::Cluster | Awaited::Copy | Awaited::SecondCopy => HeldBy::Nobody,
                    Awaited::Bytes if it.path.is_within(&work.path) => HeldBy::ItsMatch,
                    _ => HeldBy::Others,
                });
            let in_ring = waits.1.contains(&task.key).then_some(HeldBy::ItsMatch);
            let run = task.run.as_ref()?;
            let share_bytes = run.share.get().map(|it| it.bytes);
            let awaits_share = share_bytes.is_none() && run.part().is_some();
            let others = (is_full || awaits_share).then_some(HeldBy::Others);
            let held_by = calls.chain(in_ring).chain(others).max();
            let mut own = waits.0.iter().filter(|it| it.task == task.key);
            let awaits_link = held_by == Some(HeldBy::ItsMatch)
                || held_by < Some(HeldBy::Others)
                    && (run.first.get() == Some(&First::Exit) || own.next().is_some());
            Some(Attempting {
                task: work.task,
                path: work.path.clone(),
                awaits_link,
                held_by: held_by.unwrap_or(HeldBy::Nobody),
                share_bytes,
                streaming: self.streaming(task, &work.path, held_by == Some(HeldBy::ItsMatch)),
            })
        };
        tasks.iter().filter_map(describe).collect()
    }

    /// One that `waits` for a large read has not fallen behind with what has come.
    fn streaming(&self, task: &TaskState, path: &Name, waits: bool) -> Option<Streaming> {
        let handles = self.fs.sharing.handles_of(task.key).into_iter();
        let readers = handles.filter(|it| it.file.named.path() == *path).filter_map(|handle| {
            let reader = handle.file.reader().filter(|it| it.try_size().is_none())?;
            let read_bytes = reader.guards.followed_to.load(Relaxed);
            Some((read_bytes.max(reader.ring_slot.read_offset()), handle.file.named.dir(), reader))
        });
        let (read_bytes, dir, reader) = readers.max_by_key(|it| it.0).filter(|it| it.0 > 0)?;
        let (id, known_bytes) = (reader.reading.id(), reader.reading.safe_bytes());
        let outputs = task.growing_files(OUTPUTS_FOLLOWED).into_iter();
        let outputs = Vec::from_iter(outputs.filter_map(|id| self.fs.growing_files.get(id)));
        Some(Streaming {
            dir,
            id,
            known_bytes,
            read_bytes: read_bytes.max(known_bytes * u64::from(waits)),
            written_bytes: outputs.iter().map(|it| it.writer.stored_bytes()).sum(),
            unsent_bytes: outputs.iter().map(|it| it.writer.backlog_bytes()).sum(),
        })
    }

    pub fn running_tasks(&self) -> Vec<RunningTask> {
        let tasks = Vec::from_iter(self.fs.callers.tasks.iter().map(|it| (*it.key(), it.clone())));
        let describe = |(pid, task): (u32, Arc<TaskState>)| {
            let run = task.run.as_ref()?;
            let ids = task.growing_files(FILES_NAMED).into_iter().chain(task.resting_files());
            let files = ids.take(FILES_NAMED).filter_map(|id| self.fs.growing_files.get(id));
            let counted = *run.counted.lock();
            Some(RunningTask {
                key: task.key,
                number: task.identity.attempt?.number,
                step: run.step.clone(),
                id: run.id.clone(),
                command: run.command.clone(),
                pid,
                age: run.since.elapsed(),
                counted,
                has_programs: run.has_programs.load(Relaxed),
                failure: task.failure(),
                files: files.map(|growing| growing.named.path()).collect(),
            })
        };
        tasks.into_iter().filter_map(describe).collect()
    }

    /// Returns once the attempt with this number can change nothing more here. It may have ended by itself.
    /// False, at once, if it has exited 0 and its files are committing.
    pub async fn cancel(&self, number: u64) -> bool {
        let found = self.fs.callers.tasks.iter().find_map(|task| {
            task.identity.attempt.filter(|it| it.number == number).and(task.run.clone())
        });
        let Some(run) = found else { return true };
        stop(&self.fs, &run, "was cancelled with `weir cancel`".into());
        let is_in_time = run.first.get() != Some(&First::Exit);
        if is_in_time {
            run.stopped.wait().await;
        }
        is_in_time
    }
}
