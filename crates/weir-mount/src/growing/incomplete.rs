//! How a mark passes from a task's inputs to its outputs.
//!
//! An output's mark is in the log before its commit is sent. For the sake of a follower that stops before
//! the end, it is there before a marked task's bytes are too: an open file is marked with its task, and any
//! other at the task's next write.
//!
//! No task gets bytes that were written after a mark until it has that mark, and its open outputs have it in the log.
//! On the writer's node, the mark is passed on before the write. Any other gets it ahead of the bytes, which wait.
//! So it is never overtaken, however long a chain of streams is.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use weir_core::{
    Entry, GenId, Mark, Name, Outcome, Query, Refusal, Request, ShardOp, State, Topic,
};
use weir_node::Node;
use weir_node::awaiting::Place;

use crate::files::named::NamedFile;
use crate::growing::file::{GrowingFile, GrowingFiles};
use crate::tasks::task::TaskState;

/// The most questions about its inputs' marks that one task has under way.
const ASKED_AT_ONCE: usize = 64;

impl GrowingFiles {
    pub(super) fn listen_for_marks(self: &Arc<Self>) {
        let files = Arc::downgrade(self);
        self.node.marks().listen(Box::new(move |id, mark| {
            let files = files.upgrade();
            Box::pin(async move {
                if let Some(files) = files {
                    files.mark_tasks(files.followers_of(id), &mark).await;
                }
            })
        }));
    }

    fn followers_of(&self, id: GenId) -> Vec<Arc<TaskState>> {
        self.followers.get(&id).iter().flat_map(|it| it.iter().filter_map(Weak::upgrade)).collect()
    }

    /// Marks all that `task` commits from now on.
    pub async fn mark_task(&self, task: &Arc<TaskState>, mark: &Mark) {
        self.mark_tasks(vec![task.clone()], mark).await;
    }

    /// Marks `tasks`, their open outputs, the tasks here that follow those or read their pipes, and so on.
    async fn mark_tasks(&self, mut tasks: Vec<Arc<TaskState>>, mark: &Mark) {
        let (mut keys, mut ids) = (HashSet::new(), HashSet::new());
        let (mut marked_tasks, mut marked_files) = (Vec::new(), Vec::new());
        loop {
            tasks.retain(|it| lacks(&it.gaps.passed_on.lock(), mark) && keys.insert(it.key));
            if tasks.is_empty() {
                break;
            }
            tasks.iter().for_each(|task| task.gaps.add(mark));
            for task in std::mem::take(&mut tasks) {
                if let Some(piped) = task.piped.get() {
                    tasks.extend(Box::pin(piped.tasks()).await);
                }
                marked_tasks.push(task);
            }
            let mut open = self.all_awake();
            open.retain(|file| {
                file.is_open()
                    && file.writing_tasks().iter().any(|task| keys.contains(&task.key))
                    && ids.insert(file.id)
            });
            let sent = join_all(open.iter().map(|file| file.send_mark(&self.node, mark))).await;
            tasks.extend(open.iter().flat_map(|file| self.followers_of(file.id)));
            // What is refused here is refused at its commit too.
            marked_files
                .extend(open.into_iter().zip(sent).filter(|it| it.1.is_ok()).map(|it| it.0));
        }
        // Only now, since whoever finds these goes on without waiting.
        marked_files.iter().for_each(|file| file.note_logged(mark));
        for task in marked_tasks {
            Mark::add(&mut task.gaps.passed_on.lock(), mark);
        }
    }

    /// Notes that `task` is given generation `id` of `named` to read, by an `open` or by a lock.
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
        if found.is_none_or(|it| it.state == State::Growing) {
            self.start_following(task, &place, id);
        }
        // Only now, since a mark that comes with the bytes goes to those who follow by then.
        let marks = [found.and_then(|it| it.mark(&place.path)), self.node.marks().get(id)];
        if let Some(mark) = merged(marks) {
            Box::pin(self.mark_task(task, &mark)).await;
        }
    }

    fn start_following(self: &Arc<Self>, task: &Arc<TaskState>, place: &Place, id: GenId) {
        let mut followed = task.gaps.followed.lock();
        if followed.insert(id, task.ticket().map(|it| it.hinder())).is_some() {
            return;
        }
        if self.node.incarnation() != Some(id.home) {
            task.gaps.followed_elsewhere.lock().insert(id);
        }
        let (files, task, place) = (self.clone(), Arc::downgrade(task), place.clone());
        files.followers.entry(id).or_default().push(task.clone());
        self.runtime.spawn(async move {
            files.follow(&task, place, id).await;
            files.followers.remove_if_mut(&id, |_, tasks| {
                let at = tasks.iter().position(|it| it.ptr_eq(&task));
                at.inspect(|&at| drop(tasks.swap_remove(at)));
                tasks.is_empty()
            });
        });
    }

    /// A file of a short directory marks whoever opens it, since another task may have listed it for them.
    async fn mark_of_directory(&self, task: &TaskState, place: &Place) -> Option<Mark> {
        let pipeline = self.node.pipeline();
        let writer = pipeline.dir_rule(place.path.split().0).and_then(|it| it.writer.as_deref());
        if writer.is_some() && writer == task.step.as_deref() {
            return None;
        }
        self.node.look(place.dir, |view| Some(view.info().short.as_ref()?.mark.clone())).await
    }

    /// Takes on a growing input's marks as they come, since the log forgets a file that is deleted.
    async fn follow(&self, task: &Weak<TaskState>, mut place: Place, id: GenId) {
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
                task.gaps.followed_elsewhere.lock().remove(&id);
                task.gaps.followed.lock().remove(&id);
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

/// Gives `task` the marks that the log has by now for the inputs that it follows on other nodes. Its files may
/// commit by the thousand, so those that are waiting when a round of questions begins share that round.
async fn catch_up(node: &Node, task: &TaskState) -> Result<(), Refusal> {
    let (gaps, needed_at) = (&task.gaps, Instant::now());
    let mut asked_at = gaps.asked_at.lock().await;
    if *asked_at > Some(needed_at) {
        return Ok(());
    }
    let (began, followed) = (Instant::now(), gaps.followed_elsewhere.lock().clone());
    let mut answers =
        stream::iter(followed).map(|id| ask(node, id)).buffer_unordered(ASKED_AT_ONCE);
    while let Some((mark, _)) = answers.try_next().await? {
        mark.inspect(|mark| gaps.add(mark));
    }
    *asked_at = Some(began);
    Ok(())
}

/// The marks of `tasks`, with all that the log has by now.
pub(crate) async fn final_mark(
    node: &Node,
    tasks: &[Arc<TaskState>],
) -> Result<Option<Mark>, Refusal> {
    for task in tasks {
        catch_up(node, task).await?;
    }
    Ok(known_mark(tasks))
}

impl GrowingFile {
    /// Notes that a handle through which `task` reads has been moved here from an earlier generation.
    pub fn note_reader(&self, task: &Arc<TaskState>) {
        let Some(table) = self.table.upgrade() else { return };
        table.start_following(task, &self.named.place(), self.id);
        let logged = self.state.borrow().logged_mark.clone();
        let mark = merged([logged, table.node.marks().get(self.id)]);
        mark.inspect(|mark| task.gaps.add(mark));
    }

    /// With those that write through a descriptor which they were handed.
    pub fn writing_tasks(&self) -> Vec<Arc<TaskState>> {
        let state = self.state.borrow();
        [&state.tasks[..], &state.borrowers].concat()
    }

    /// Those of its tasks, as far as this node has heard.
    pub(super) fn known_mark(&self) -> Option<Mark> {
        known_mark(&self.writing_tasks())
    }

    /// The mark that must be logged before `task` writes. Ask once that is among its writers.
    pub fn unlogged_mark(&self, task: &TaskState) -> Option<Mark> {
        let mark = task.gaps.mark.lock().clone();
        mark.filter(|mark| lacks(&self.state.borrow().logged_mark, mark))
    }

    /// Comes before its commit.
    pub(super) async fn log_final_mark(&self, node: &Node) -> Result<(), Refusal> {
        self.log_mark(node, final_mark(node, &self.writing_tasks()).await?).await
    }

    /// Gives it the mark of the unfinished file that it is a copy of.
    pub async fn log_mark_of(&self, node: &Node, original: GenId) -> Result<(), Refusal> {
        self.log_mark(node, ask(node, original).await?.0).await
    }

    pub async fn log_mark(&self, node: &Node, mark: Option<Mark>) -> Result<(), Refusal> {
        let Some(mark) = mark else { return Ok(()) };
        let sent = self.send_mark(node, &mark).await;
        if let Some(table) = self.table.upgrade() {
            Box::pin(table.mark_tasks(table.followers_of(self.id), &mark)).await;
        }
        sent.map(|()| self.note_logged(&mark))
    }

    /// To the log, and ahead of its bytes.
    async fn send_mark(&self, node: &Node, mark: &Mark) -> Result<(), Refusal> {
        node.mark_bytes(self.id, mark);
        let op = ShardOp::Incomplete(self.id, mark.clone());
        Box::pin(node.call(Request::Shard(self.id.shard(), op))).await.map(drop)
    }

    fn note_logged(&self, mark: &Mark) {
        self.state.send_modify(|state| _ = Mark::add(&mut state.logged_mark, mark));
    }
}

fn lacks(known: &Option<Mark>, mark: &Mark) -> bool {
    Mark::add(&mut known.clone(), mark)
}

fn known_mark(tasks: &[Arc<TaskState>]) -> Option<Mark> {
    merged(tasks.iter().map(|task| task.gaps.mark.lock().clone()))
}

pub(crate) fn merged(marks: impl IntoIterator<Item = Option<Mark>>) -> Option<Mark> {
    let mut all = None;
    marks.into_iter().flatten().for_each(|mark| _ = Mark::add(&mut all, &mark));
    all
}
