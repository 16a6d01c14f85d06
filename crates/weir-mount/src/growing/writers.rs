//! The processes and tasks that write a growing file.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_tasks::{Event, Phase};

use crate::files::named::NamedFile;
use crate::growing::file::{GrowingFile, Hold, State};
use crate::processes::process::{ENDED_UNSEEN, Process};
use crate::tasks::task::{Output, TaskState};

const AUTHORS_BEFORE_PRUNING: usize = 256;

impl GrowingFile {
    pub fn is_written_by(&self, process: &Arc<Process>) -> bool {
        self.has_task(|task| task.key == process.task.key) || self.has_author(process)
    }

    /// Whether `task` must not join its writers: an attempt's outputs are its alone.
    pub fn excludes(&self, task: &TaskState) -> bool {
        self.state.borrow().excludes(task)
    }

    /// The attempt of `weir work` whose success it waits for.
    pub fn attempt(&self) -> Option<Arc<TaskState>> {
        self.first_task().filter(|task| self.is_sealed_by(task) && !self.is_deleted())
    }

    /// Whether it is to commit with the success of `task`, which writes it. Another may have joined a clean task's
    /// file at the last moment.
    pub fn is_sealed_by(&self, task: &TaskState) -> bool {
        task.writes_alone() || task.work().is_some() && !self.is_shared()
    }

    /// Whether it will fail even if the task that it waits for ends well, as one does that is short of its `bytes`.
    pub fn fails_with_its_last_task(&self) -> bool {
        self.update(|state| {
            let mut growth = state.growth.clone();
            if growth.has_running_task() {
                growth.handle(Event::TaskEnded(None), state.seen);
            }
            matches!(growth.phase(), Phase::Decided(Err(_)))
        })
    }

    /// Whether several tasks write it.
    pub fn is_shared(&self) -> bool {
        self.state.borrow().tasks.len() > 1
    }

    /// For a task that is to be told 0. Says whether others write it: any that join later will know.
    pub fn leave(&self) -> bool {
        self.state.send_modify(|state| state.is_left = true);
        self.is_shared()
    }

    /// Whether `task` is the second, and the descriptor is that of a script outside `weir run`.
    pub fn is_second_of_loop(&self, task: &TaskState) -> bool {
        let state = self.state.borrow();
        let second = state.borrowers.iter().filter(|it| it.step.is_some()).nth(1);
        second.is_some_and(|it| it.key == task.key)
            && state.tasks.iter().all(|it| it.step.is_none())
    }

    /// For a script outside `weir run` that has only opened it for a task. Its own end is not waited for.
    pub fn dismiss(&self, script: &TaskState) {
        self.update(|state| {
            if script.step.is_none() && state.growth.handles() == 0 && script.disown(self.id) {
                state.tasks.retain(|task| task.key != script.key);
                state.tell(Event::TaskEnded(None));
            }
        });
    }

    pub fn has_task(&self, is_it: impl Fn(&TaskState) -> bool) -> bool {
        self.state.borrow().tasks.iter().any(|task| is_it(task))
    }

    pub async fn await_first_task(&self) -> Option<Arc<TaskState>> {
        self.until(|state| !state.tasks.is_empty()).await;
        self.first_task()
    }

    pub fn first_task(&self) -> Option<Arc<TaskState>> {
        self.state.borrow().tasks.first().cloned()
    }

    pub fn has_author(&self, process: &Arc<Process>) -> bool {
        self.state.borrow().has_author(process)
    }

    pub fn add_author(self: &Arc<Self>, process: &Arc<Process>) {
        if !self.has_author(process) {
            let is_new = self.update(|state| {
                state.add_author(process);
                let mut tasks = state.tasks.iter().chain(&state.borrowers);
                let is_new = !tasks.any(|it| it.key == process.task.key);
                if state.growth.is_growing() && is_new {
                    state.borrowers.push(process.task.clone());
                    process.task.borrow(self.id, self.clone());
                }
                state.heed(&process.task);
                is_new
            });
            if is_new {
                self.note_borrowed(&process.task);
            }
        }
    }
}

impl Hold {
    /// Makes `process` and its task writers of the file.
    pub fn enlist(&self, process: &Arc<Process>) {
        let task = &process.task;
        if !self.0.is_taken.load(Relaxed) {
            task.missing.forget(|| self.0.named.path());
        }
        let mut has_joined = false;
        self.0.update(|state| {
            process.outputs_begun.fetch_add((!state.has_author(process)).into(), Relaxed);
            state.add_author(process);
            if state.tasks.iter().all(|known| known.key != task.key) {
                if state.excludes(task) {
                    let cause = "a task of `weir work` must write its files alone";
                    state.tell(Event::Failed(cause.into()));
                } else if task.work().is_some() {
                    state.tell(Event::Reserved);
                }
                // Without an id, runs of one command line may each be adding a part.
                let is_repeat = task.identity.is_repeat && task.earlier().is_some();
                if let Some(repeat) = task.identity.attempt.filter(|_| is_repeat) {
                    let undone =
                        state.closers.extract_if(.., |closer| closer.precedes(repeat)).count();
                    state.tell(Event::ClosesUndone(undone as u32));
                }
                has_joined = !state.tasks.is_empty();
                state.tasks.reserve_exact(1);
                state.tasks.push(task.clone());
                state.tell(Event::TaskJoined { is_in_run: task.step.is_some() });
                if !task.adopt(self.0.id, self.0.clone()) {
                    let mishap = "is over, or cannot be seen from here";
                    state.tell(Event::TaskEnded(Some(mishap.into())));
                }
            }
            state.heed(task);
        });
        if let Some(table) = self.0.table.upgrade().filter(|_| has_joined) {
            // The file's failure says this again, unless it is that of its node.
            let (growing, attempt) = (self.0.clone(), task.identity.attempt);
            tokio::spawn(async move { growing.log_joiner(&table.node, attempt).await });
        }
    }
}

impl State {
    fn excludes(&self, task: &TaskState) -> bool {
        let is_attempt = task.writes_alone();
        let mut others = self.tasks.iter().filter(|other| other.key != task.key);
        !self.growth.is_deleted() && others.any(|other| is_attempt || other.writes_alone())
    }

    /// A task that has failed commits nothing more.
    fn heed(&mut self, task: &TaskState) {
        if let Some(cause) = task.failure() {
            self.tell(Event::Failed(format!("its task {cause}").into()));
        }
    }

    fn has_author(&self, process: &Arc<Process>) -> bool {
        self.authors.iter().any(|author| Arc::ptr_eq(author, process))
    }

    fn add_author(&mut self, process: &Arc<Process>) {
        if !self.has_author(process) {
            if self.authors.len().is_multiple_of(AUTHORS_BEFORE_PRUNING) {
                self.authors.retain(|author| weir_process::is_thread_of(author.pid, author.pid));
            }
            process.life.will_need_status();
            self.authors.push(process.clone());
        }
    }
}

impl Output for GrowingFile {
    fn named(&self) -> &Arc<NamedFile> {
        &self.named
    }

    fn fail(&self, cause: &str) {
        self.fail(cause);
    }

    fn task_ended(&self, mishap: Option<&str>) {
        self.update(|state| {
            state.judge_suspects();
            // `after` and `closes` ask for a close, and not for status 0. A process that ends with the
            // file open, or that closes it for an exception, is judged for that.
            let asks_no_status = state.growth.outlives_its_tasks();
            let mishap = mishap.filter(|&mishap| mishap != ENDED_UNSEEN || !asks_no_status);
            state.tell(Event::TaskEnded(mishap.map(Into::into)));
        });
    }

    fn is_excused(&self) -> bool {
        GrowingFile::is_excused(self)
    }

    fn is_deleted(&self) -> bool {
        self.is_deleted()
    }

    fn is_shared(&self) -> bool {
        self.is_shared() || self.is_displaced.load(Relaxed)
    }
}
