//! This node's part in finding deadlocks: which of its tasks are blocked, and on what.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Kind, Name};
use weir_node::Node;
use weir_node::awaiting::{Walk, are_committed, walk};
use weir_process::idleness;
use weir_rules::{DirCommit, FileCommit, Pipeline};
use weir_tasks::{Blocked, Lack, Need, Output, Terms, expand};

use crate::calls::call::Call;
use crate::commands::mount::Mount;
use crate::error::{Error, Why};
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::tasks::task::TaskState;
use crate::waits::waiters::{Awaited, Waiter};

/// A shorter wait is no sign of anything.
const LEAST_WAIT: Duration = Duration::from_secs(1);
const OUTPUTS_TOLD: usize = 4096;
const PREREQUISITES_TOLD: usize = 64;
/// The kernel's requests have lower numbers than these, which are for `weir wait`.
const FIRST_COMMAND: u64 = 3 << 62;

/// A task's waits, each with its thread.
struct Held {
    state: Arc<TaskState>,
    waits: Vec<(u32, Need)>,
    shortest: Duration,
    /// Some of the files that it is writing.
    outputs: Vec<Arc<GrowingFile>>,
}

impl Mount {
    /// If `path` is growing on this node, tells by a task's key whether that writes it.
    pub fn writers_of(&self, path: &[u8]) -> Option<impl Fn(u64) -> bool + use<>> {
        let growing = self.fs.growing_files.within(path).find(|it| *it.named.path() == *path)?;
        Some(move |key| growing.has_task(|task| task.key == key))
    }

    /// How long the latest task to wait against the pipeline's flow has done so, if any does.
    pub fn suspect_wait(&self) -> Option<Duration> {
        let (pipeline, mut ranks) = (self.fs.node.pipeline(), HashMap::new());
        let held = held(&self.fs).into_iter();
        let suspects = held.filter(|held| held.is_suspect(&pipeline, &mut ranks));
        suspects.map(|held| held.shortest).min()
    }

    pub async fn blocked(&self) -> Vec<Blocked> {
        let (fs, mut all) = (self.fs.clone(), Vec::new());
        'tasks: for task in held(&fs) {
            for (_, need) in &task.waits {
                if has_deadline(&fs.node, &need.path).await {
                    continue 'tasks;
                }
            }
            all.push(task);
        }
        for (_, need) in Vec::from_iter(all.iter_mut().flat_map(|held| &mut held.waits)) {
            if need.request >= FIRST_COMMAND {
                need.lacks = lack_at(&fs.node, &need.path).await;
            }
            if matches!(need.lacks, Lack::Commit | Lack::Firing) {
                need.prerequisites = prerequisites(&fs.node, &need.path).await;
            }
        }
        let describe = move || {
            let (pipeline, mut ranks) = (fs.node.pipeline(), HashMap::new());
            all.into_iter().map(|held| held.describe(&fs, &pipeline, &mut ranks)).collect()
        };
        tokio::task::spawn_blocking(describe).await.unwrap_or_default()
    }

    /// Whether a process outside `weir run` that made the directory at `path` still runs, and has not left
    /// the filling to others. Those in `except` are waiting for the asker.
    pub fn is_filling(&self, path: &Name, is_empty: bool, except: &[u32]) -> bool {
        self.fs.callers.all().iter().any(|process| {
            process.task.directories.has_written_in(path).is_some_and(|has| has || is_empty)
                && !except.contains(&process.pid)
                && process.life.is_running()
        })
    }

    /// The first few files growing here whose declared sizes the `new` rules would change.
    pub fn bound_to_old_rules(&self, new: &weir_rules::Pipeline) -> Vec<Name> {
        self.fs.growing_files.bound_to_old_rules(new)
    }

    /// Returns once the files that grow here go by this version of the rules.
    pub async fn await_rules(&self, version: u64) {
        self.fs.growing_files.await_rules(version).await
    }

    /// Whether a file's commit is held back for a program that may be waiting for that file's reader.
    pub fn take_curiosity(&self) -> bool {
        self.fs.waiters.is_curious.swap(false, Relaxed)
    }

    /// Tells it what all nodes' tasks wait for.
    pub fn hear(&self, all: &[Blocked]) {
        let waits = all.iter().flat_map(|task| &task.waits);
        let reads = waits.filter(|need| matches!(need.lacks, Lack::Bytes | Lack::Commit));
        *self.fs.waiters.everywhere.lock() = reads.map(|it| (it.pid, it.path.clone())).collect();
    }

    /// Gives a wait `EDEADLK`. False if it has ended meanwhile.
    pub fn break_deadlock(&self, request: u64, deadlock: &str) -> bool {
        self.fs.waiters.end(request, Why::Deadlock(deadlock.into()))
    }

    /// Runs a command's wait for process `pid`, shown and counted among its task's waits. `wait` is told
    /// which task that is.
    pub async fn wait_for<F: Future>(
        &self,
        pid: u32,
        path: &Name,
        wait: impl FnOnce(Option<weir_core::Attempt>) -> F,
    ) -> Result<F::Output, Error> {
        static NEXT: AtomicU64 = AtomicU64::new(FIRST_COMMAND);
        let call = Call::new(self.fs.clone(), NEXT.fetch_add(1, Relaxed), pid, 0);
        call.wait(path, Awaited::Commit, wait(call.process().task.identity.attempt)).await
    }
}

/// Whether `path` is a directory whose deadline is running, or is in one. A wait for it is in no deadlock.
async fn has_deadline(node: &Node, path: &Name) -> bool {
    for dir in [path.clone(), path.split().0.into()] {
        if node.pipeline().dir_rule(&dir).is_some_and(|rule| rule.short.is_some())
            && let Ok((_, entry)) = node.resolve(&dir, false).await
            && let Kind::Dir(dir) = entry.kind
            && node.look(dir, |view| view.info().has_quorum()).await
        {
            return true;
        }
    }
    false
}

async fn lack_at(node: &Node, path: &Name) -> Lack {
    match walk(node, path, false).await {
        Ok(Walk::Missing(_)) => Lack::Name,
        Ok(Walk::Found(_, entry)) if matches!(entry.kind, Kind::Dir(_)) => Lack::Firing,
        _ => Lack::Commit,
    }
}

/// See [`Need::prerequisites`].
async fn prerequisites(node: &Node, path: &Name) -> Vec<(Name, Lack)> {
    let pipeline = node.pipeline();
    let named = |path: &Name| match pipeline.dir_rule(path).map(|rule| (&rule.commit, &rule.path)) {
        Some((DirCommit::After(templates), pattern)) => expand(templates, pattern, path),
        _ => Terms::of(&pipeline, path, None).prerequisites,
    };
    let (mut unmet, mut pending) = (Vec::new(), named(path));
    while let Some(path) = pending.pop().filter(|_| unmet.len() < PREREQUISITES_TOLD) {
        if !are_committed(node, std::slice::from_ref(&path)).await {
            pending.extend(named(&path));
            unmet.push((path.clone(), lack_at(node, &path).await));
        }
    }
    unmet
}

/// By their numbers.
fn held(fs: &Fs) -> Vec<Held> {
    let need = |request: u64, waiter: &Waiter| {
        let lacks = match waiter.awaited {
            Awaited::Missing => Lack::Name,
            Awaited::Bytes => Lack::Bytes,
            Awaited::Commit | Awaited::Size => Lack::Commit,
            Awaited::Directory => Lack::Firing,
            Awaited::Lock(span) => Lack::Lock(span),
            _ => return None,
        };
        let (path, waited) = (waiter.path.clone(), waiter.since.elapsed());
        (waited >= LEAST_WAIT).then_some((request, (waiter.tid, path, lacks, waited)))
    };
    let waiting = fs.waiters.waiting.iter();
    let needs: BTreeMap<_, _> = waiting.filter_map(|it| need(*it.key(), &it)).collect();
    let mut tasks = BTreeMap::new();
    for (request, (tid, path, lacks, waited)) in needs {
        let process = fs.callers.process(tid);
        let new = || {
            let outputs = process.task.growing_files(OUTPUTS_TOLD).into_iter();
            let outputs = outputs.filter_map(|id| fs.growing_files.get(id)).collect();
            Held { state: process.task.clone(), waits: Vec::new(), shortest: waited, outputs }
        };
        let held = tasks.entry(process.task.key).or_insert_with(new);
        held.waits.push((
            tid,
            Need { request, pid: process.pid, path, lacks, prerequisites: Vec::new() },
        ));
        held.shortest = held.shortest.min(waited);
    }
    tasks.into_values().collect()
}

impl Held {
    /// Along any other chain of waits the steps get ever earlier. `ranks` remembers theirs.
    fn is_suspect<'p>(&self, pipeline: &'p Pipeline, ranks: &mut HashMap<&'p str, u8>) -> bool {
        let writer_of = |path: &Name| match pipeline.dir_rule(path) {
            Some(rule) => rule.writer.as_deref(),
            None => pipeline.file_rule(path)?.writer.as_deref(),
        };
        let mut rank_of = |path: &Name| {
            let step = writer_of(path)?;
            Some(*ranks.entry(step).or_insert_with(|| weir_node::rank(pipeline, step)))
        };
        let (state, outputs) = (&self.state, &self.outputs);
        let step = state.step.as_deref().and_then(|step| pipeline.steps.get(step));
        let may_be_awaited = !outputs.is_empty()
            || !state.locks.spans(1).is_empty()
            || step.is_some_and(|step| step.tasks.is_some())
            || state.step.as_ref().is_some_and(|step| pipeline.is_listed_for(step));
        let goes_against = |(_, need): &(u32, Need)| {
            matches!(need.lacks, Lack::Lock(_))
                || rank_of(&need.path).is_none_or(|writer| writer >= state.rank)
        };
        may_be_awaited
            && (self.waits.iter().any(goes_against)
                || (outputs.iter()).any(|growing| {
                    rank_of(&growing.named.path()).is_some_and(|rank| rank < state.rank)
                }))
    }

    fn describe<'p>(
        self,
        fs: &Fs,
        pipeline: &'p Pipeline,
        ranks: &mut HashMap<&'p str, u8>,
    ) -> Blocked {
        let (is_suspect, state) = (self.is_suspect(pipeline, ranks), &self.state);
        let output = |growing: Arc<GrowingFile>| {
            let path = growing.named.path();
            let needs_exit = state.step.is_some()
                && pipeline.file_rule(&path).is_some_and(|rule| rule.commit == FileCommit::Exit);
            let is_sole = !growing.has_task(|task| task.key != state.key);
            let is_wanted = needs_exit || growing.is_open();
            (is_wanted && !growing.named.unlinked.load(Relaxed)).then_some(Output {
                path,
                needs_exit,
                is_sole,
            })
        };
        let (threads, waits): (Vec<_>, Vec<_>) = self.waits.into_iter().unzip();
        let run = fs
            .callers
            .tasks
            .iter()
            .find(|task| task.value().key == state.key)
            .map(|task| *task.key());
        let top = run.unwrap_or(waits[0].pid);
        Blocked {
            id: (fs.node.spec().id, state.key),
            step: state.step.clone(),
            is_idle: idleness::is_idle(top, run.is_some(), &threads, self.shortest),
            is_suspect,
            waits,
            locks: state.locks.spans(OUTPUTS_TOLD),
            outputs: self.outputs.into_iter().filter_map(output).collect(),
        }
    }
}
