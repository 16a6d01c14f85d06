//! How a mark passes from a task's inputs to its outputs.
//!
//! An output's mark is in the log before its commit is sent. For the sake of a follower that stops before
//! the end, it is there before a marked task's bytes are too: an open file is marked with its task, and any
//! other at the task's next write.

use std::sync::{Arc, Weak};

use futures_util::future::{join_all, try_join_all};
use weir_core::{
    Entry, GenId, Mark, Name, Outcome, Query, Refusal, Request, ShardOp, State, Topic,
};
use weir_node::Node;
use weir_node::awaiting::Place;

use crate::files::named::NamedFile;
use crate::growing::file::{GrowingFile, GrowingFiles, Slot};
use crate::tasks::task::TaskState;

impl GrowingFiles {
    /// Marks all that `task` commits from now on.
    pub async fn mark_task(&self, task: &TaskState, mark: &Mark) {
        if !Mark::add(&mut task.identity.gaps.mark.lock(), mark) {
            return;
        }
        let awake = self.by_id.iter().filter_map(|slot| match &*slot {
            Slot::Awake(growing) => Some(growing.clone()),
            Slot::Resting(_) => None,
        });
        let mut open = Vec::from_iter(awake);
        open.retain(|it| it.is_open() && it.writing_tasks().iter().any(|it| it.key == task.key));
        // What is refused here is refused at its commit too.
        join_all(open.iter().map(|it| it.log_mark(&self.node, Some(mark.clone())))).await;
    }

    /// Marks the file that an ending task's standard output goes to, even if it has printed nothing.
    pub async fn mark_printed(
        self: &Arc<Self>,
        task: &Arc<TaskState>,
        path: &Name,
    ) -> Result<(), Refusal> {
        for printed in Vec::from_iter(self.within(path)) {
            printed.log_marks_of_tasks(&self.node, std::slice::from_ref(task)).await?;
        }
        Ok(())
    }

    /// Notes that `task` has opened generation `id` of `named` for reading.
    pub async fn note_input(self: &Arc<Self>, task: &Arc<TaskState>, named: &NamedFile, id: GenId) {
        self.note_entry(task, named.place(), &named.last_entry(), id).await;
    }

    /// The same for what is at `path` now, which `task` was handed a descriptor of.
    pub async fn note_handed(self: &Arc<Self>, task: &Arc<TaskState>, path: Name) {
        let Ok((dir, entry)) = self.node.resolve(&path, true).await else { return };
        let Some(file) = entry.file() else { return };
        let place = Place { dir, name: path.split().1.into(), path };
        self.note_entry(task, place, &entry, file.current.id).await;
    }

    async fn note_entry(
        self: &Arc<Self>,
        task: &Arc<TaskState>,
        place: Place,
        entry: &Entry,
        id: GenId,
    ) {
        if let Some(mark) = Box::pin(self.mark_of_directory(task, &place)).await {
            Box::pin(self.mark_task(task, &mark)).await;
        }
        let found = entry.record(id);
        if let Some(mark) = found.and_then(|it| it.mark(&place.path)) {
            Box::pin(self.mark_task(task, &mark)).await;
        }
        if found.is_none_or(|it| it.state == State::Growing)
            && task.identity.gaps.followed.lock().insert(id)
        {
            tokio::spawn(self.clone().follow(Arc::downgrade(task), place, id));
        }
    }

    /// A file of a short directory marks whoever opens it, since another task may have listed it for them.
    async fn mark_of_directory(&self, task: &TaskState, place: &Place) -> Option<Mark> {
        let (step, pipeline) = (task.step.as_deref()?, self.node.pipeline());
        let writer = pipeline.dir_rule(place.path.split().0).and_then(|it| it.writer.as_deref());
        if writer == Some(step) || pipeline.directories.iter().all(|it| it.short.is_none()) {
            return None;
        }
        self.node.look(place.dir, |view| Some(view.info().short.as_ref()?.mark.clone())).await
    }

    /// Takes on a growing input's marks as they come, since the log forgets a file that is deleted.
    async fn follow(self: Arc<Self>, task: Weak<TaskState>, mut place: Place, id: GenId) {
        let mut known = None;
        loop {
            let news = self.node.wait_for(place.dir, Some(&place.name), |view, _| {
                let entry = view.get(&place.name);
                let Some(found) = entry.as_ref().and_then(|it| it.record(id)) else {
                    return Some(None);
                };
                let (mark, grows) = (found.mark(&place.path), found.state == State::Growing);
                (mark != known || !grows).then(|| Some((mark, grows.then(|| place.clone()))))
            });
            let (mark, grows_at) = match news.await {
                Some(news) => news,
                None => {
                    // It stays among the followed, so each commit asks for itself.
                    let Ok((mark, grows_at)) = Box::pin(ask(&self.node, id)).await else { return };
                    if let Some(place) = &grows_at {
                        Box::pin(self.node.sync(Topic::Dir(place.dir))).await;
                    }
                    (mark, grows_at)
                }
            };
            let Some(task) = task.upgrade() else { return };
            if let Some(mark) = &mark {
                Box::pin(self.mark_task(&task, mark)).await;
            }
            let Some(now) = grows_at else {
                task.identity.gaps.followed.lock().remove(&id);
                return;
            };
            (place, known) = (now, mark);
        }
    }
}

/// A generation's mark in the log, and its place if it is still growing.
async fn ask(node: &Node, id: GenId) -> Result<(Option<Mark>, Option<Place>), Refusal> {
    Ok(match node.call(Request::Query(Query::Fate(id))).await? {
        Outcome::Located(Some(found)) => {
            let (mark, name) =
                (found.generation.mark(&found.path), Name::from(found.path.split().1));
            let place = Place { dir: found.dir, name, path: found.path };
            (mark, Some(place).filter(|_| found.generation.state == State::Growing))
        }
        Outcome::Departed { incomplete, .. } => (incomplete, None),
        _ => (None, None),
    })
}

impl GrowingFile {
    /// With those that write through a descriptor which they were handed.
    pub(super) fn writing_tasks(&self) -> Vec<Arc<TaskState>> {
        let state = self.state.borrow();
        [&state.tasks[..], &state.borrowers].concat()
    }

    /// Those of its tasks, as far as this node has heard.
    pub(super) fn known_mark(&self) -> Option<Mark> {
        known_mark(&self.writing_tasks())
    }

    /// The mark that must be logged before `task` writes. Ask once that is among its writers.
    pub fn unlogged_mark(&self, task: &TaskState) -> Option<Mark> {
        let mark = task.identity.gaps.mark.lock().clone();
        mark.filter(|mark| Mark::add(&mut self.state.borrow().logged_mark.clone(), mark))
    }

    /// Comes before its commit.
    pub(super) async fn log_final_mark(&self, node: &Node) -> Result<(), Refusal> {
        self.log_marks_of_tasks(node, &self.writing_tasks()).await
    }

    async fn log_marks_of_tasks(
        &self,
        node: &Node,
        tasks: &[Arc<TaskState>],
    ) -> Result<(), Refusal> {
        let followed = tasks.iter().flat_map(|task| task.identity.gaps.followed.lock().clone());
        let asks = Vec::from_iter(followed.filter(|&id| id != self.id).map(|id| ask(node, id)));
        let marks = try_join_all(asks).await?.into_iter().map(|(mark, _)| mark);
        self.log_mark(node, merged(marks.chain([known_mark(tasks)]))).await
    }

    /// Gives it the mark of the unfinished file that it is a copy of.
    pub async fn log_mark_of(&self, node: &Node, original: GenId) -> Result<(), Refusal> {
        self.log_mark(node, ask(node, original).await?.0).await
    }

    pub async fn log_mark(&self, node: &Node, mark: Option<Mark>) -> Result<(), Refusal> {
        let Some(mark) = mark else { return Ok(()) };
        let op = ShardOp::Incomplete(self.id, mark.clone());
        Box::pin(node.call(Request::Shard(self.id.shard(), op))).await?;
        self.state.send_modify(|state| _ = Mark::add(&mut state.logged_mark, &mark));
        Ok(())
    }
}

fn known_mark(tasks: &[Arc<TaskState>]) -> Option<Mark> {
    merged(tasks.iter().map(|task| task.identity.gaps.mark.lock().clone()))
}

pub(crate) fn merged(marks: impl IntoIterator<Item = Option<Mark>>) -> Option<Mark> {
    let mut all = None;
    marks.into_iter().flatten().for_each(|mark| _ = Mark::add(&mut all, &mark));
    all
}
