//! Closed files that only wait for their task's end, and keep as little as that takes.
//!
//! A task may write tens of thousands under `"exit"`. Once many are awake, others are laid to rest.
//! [`GrowingFiles::get`] wakes one, so nothing else need know of this. A resting file hears no news:
//! it asks its task when it wakes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use dashmap::Entry::Occupied;
use futures_util::future::join_all;
use weir_core::{Author, Create, GenId, Over, Refusal};
use weir_node::awaiting::Place;
use weir_rules::FileCommit;
use weir_tasks::{Event, Growth};

use crate::files::named::Named;
use crate::growing::file::{GrowingFile, GrowingFiles, Resting, Slot, State};
use crate::growing::wakings::WOKEN_AT_ONCE;
use crate::tasks::task::TaskState;

impl GrowingFiles {
    /// Queues a file that has become awake, and looks at the two that have been so the longest.
    pub(super) fn queue_for_rest(&self, id: GenId) {
        self.awake.lock().push_back(id);
        for _ in 0..2 {
            let Some(id) = self.awake.lock().pop_front() else { return };
            if self.try_to_rest(id) {
                self.awake.lock().push_back(id);
            }
        }
    }

    /// True if it is to be tried again later.
    fn try_to_rest(&self, id: GenId) -> bool {
        let is_crowded = self.awake.lock().len() >= self.most_awake();
        let Occupied(mut slot) = self.by_id.entry(id) else { return false };
        let Slot::Awake(growing) = slot.get() else { return false };
        if !is_crowded {
            return true;
        }
        let Some(task) = growing.idle_task() else { return true };
        // The other is the task's. With no third, nobody can change it any more.
        let mut resting = None;
        task.lay_to_rest(id, || {
            if Arc::strong_count(growing) == 2 && growing.idle_task().is_some() {
                resting = self.rest(growing, &task);
            }
            resting.is_some()
        });
        let Some(resting) = resting else { return true };
        slot.insert(Slot::Resting(resting.into()));
        self.resting.fetch_add(1, Relaxed);
        false
    }

    fn rest(&self, growing: &GrowingFile, task: &Arc<TaskState>) -> Option<Resting> {
        let (writer, named) = (growing.writer.rest()?, &growing.named);
        let (own, mut last) = (&growing.state.borrow().growth, self.last_rested.lock());
        last.take_if(|last| **last != *own);
        let growth = last.get_or_insert_with(|| own.clone().into()).clone();
        let (Place { dir, path, .. }, inode, meta) =
            (named.place(), named.inode, named.last_entry().meta);
        let (mtime_ns, task) = (growing.mtime_ns.load(Relaxed), task.clone());
        let written_ns = growing.written_ns.load(Relaxed);
        Some(Resting { path, dir, inode, meta, writer, growth, mtime_ns, written_ns, task })
    }

    pub(super) fn wake(self: &Arc<Self>, id: GenId) -> Option<Arc<GrowingFile>> {
        let mut slot = self.by_id.get_mut(&id)?;
        let Resting { path, dir, inode, meta, writer, growth, mtime_ns, written_ns, task } =
            match &*slot {
                Slot::Awake(growing) => return Some(growing.clone()),
                Slot::Resting(resting) => &**resting,
            };
        let place = Place { dir: *dir, name: path.split().1.into(), path: path.clone() };
        let create = Create {
            dir: *dir,
            name: place.name.clone(),
            generation: id,
            shape: growth.terms().shape,
            meta: *meta,
            over: Over::Anything,
            moved_from: None,
            author: task.identity.attempt.map(Author::Task),
            inode: Some(*inode),
            basis: Default::default(),
        };
        let named = self.named.get_or(*inode, || Named::new(place, &create.entry()));
        let state = State { tasks: vec![task.clone()], ..State::new(Growth::clone(growth)) };
        let growing = GrowingFile::new(self, writer.wake(&self.node), named, state);
        growing.mtime_ns.store(*mtime_ns, Relaxed);
        growing.written_ns.store(*written_ns, Relaxed);
        let (failure, end) = task.wake(id, growing.clone());
        *slot = Slot::Awake(growing.clone());
        drop(slot);
        self.resting.fetch_sub(1, Relaxed);

        if self.node.incarnation() != Some(id.home) {
            growing.fail(&Refusal::Retired.to_string());
        }
        failure.inspect(|cause| growing.fail(&format!("its task {cause}")));
        end.into_iter().for_each(|mishap| growing.tell(Event::TaskEnded(mishap)));
        self.queue_for_rest(id);
        Some(growing)
    }

    /// Commits or fails the resting files of a task that has ended, a few at a time.
    pub async fn end_resting(self: Arc<Self>, task: Arc<TaskState>) {
        let resting = task.resting_files();
        for some in resting.chunks(WOKEN_AT_ONCE) {
            let woken = Vec::from_iter(some.iter().filter_map(|&id| self.get(id)));
            join_all(woken.iter().map(|growing| growing.conclude(&self.node))).await;
        }
    }
}

impl GrowingFile {
    /// Its one task, if the end of that is all that it waits for.
    fn idle_task(&self) -> Option<Arc<TaskState>> {
        let State { growth, tasks, suspects, borrowers, .. } = &*self.state.borrow();
        let is_idle = growth.is_growing()
            && growth.handles() == 0
            && growth.terms().commit == FileCommit::Exit
            && !growth.is_deleted()
            && !growth.is_reserved()
            && suspects.is_empty()
            && borrowers.is_empty()
            && tasks.len() == 1;
        let is_plain = !self.named.unlinked.load(Relaxed)
            && self.named.sharers.guards.lock().0 != Some(self.id)
            && !self.named.sharers.is_kept_under_lock()
            && !self.ring_slot.is_attached()
            && self.zeros_end.load(Relaxed) == 0;
        tasks.first().filter(|task| is_idle && is_plain && task.step.is_some()).cloned()
    }
}
