//! The files that a task uses through a descriptor that another opened, as a shell does.
//!
//! One that it writes is its result if a rule gives it to the task's step, and its success is then provisional until
//! the file commits. Any other may be the log of a job that runs all night. The task's inputs stay only until
//! what it has written there is on two nodes.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use weir_core::{Entry, Kind, Launch, Name, Note, Request, ShardOp};
use weir_node::{Node, Writer};
use weir_process::descriptors::{
    has_broken_pipe, is_standard_error, is_standard_input, open_for_reading, open_for_writing,
    piped_from,
};
use weir_rules::{DirCommit, DirRule, FileRule, Keep};

use crate::calls::caller::handed_marks::in_mounts;
use crate::calls::caller::until::note_source;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::handles::handle::Handle;
use crate::tasks::task::TaskState;

/// How long a task's end waits for a log's second copy, and how often it is looked at.
const SYNC_LIMIT: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Redirected {
    /// Those whose rules give them to the task's step.
    pub own: Vec<Arc<GrowingFile>>,
    others: Vec<Arc<GrowingFile>>,
}

/// Keeps a task's inputs from being freed until these files' bytes are on two nodes.
pub(super) struct Held(Vec<Arc<GrowingFile>>);

impl Redirected {
    pub fn of(fs: &Fs, task: &TaskState) -> Self {
        let pipeline = fs.node.pipeline();
        let borrowed = task.borrowed_files().into_iter().filter_map(|id| fs.growing_files.get(id));
        let (own, others) = borrowed.filter(|it| !it.is_deleted()).partition(|growing| {
            let rule = pipeline.file_rule(&growing.named.path());
            rule.is_some_and(|rule| rule.writer.as_deref() == task.step.as_deref())
        });
        Self { own, others }
    }

    /// Tells the log which of them a loop has given to an earlier task too, whose retry must not empty them.
    pub async fn log_sharing(&self, fs: &Fs, task: &TaskState) {
        let shared = self.others.iter().filter(|it| it.is_second_of_loop(task));
        join_all(shared.map(|it| it.log_joiner(&fs.node, task.identity.attempt))).await;
    }

    /// Waits for the commits of those that have all their declared bytes, since that rule needs no close.
    pub async fn await_filled(&self, task: &TaskState) {
        let all = self.own.iter().chain(&self.others);
        let filled = all.filter(|it| it.declared_bytes() != u64::MAX).map(async |growing| {
            growing.ring_slot.drain().await;
            if growing.is_decided() {
                growing.ended().await;
            }
            if let Some(why) = growing.failure() {
                task.fail(&format!(
                    "wrote to a file that failed: {}",
                    why.at(&growing.named.path())
                ));
            }
        });
        join_all(filled).await;
    }

    /// Fails a task that has printed into a file which has failed since, unless that is only its log.
    pub fn fail_if_lost(&self, task: &TaskState, pid: u32) {
        let failing = self.own.iter().chain(&self.others).filter(|file| file.failure().is_some());
        let mut lost = failing.map(|file| file.named.path()).chain(task.failed_borrowed());
        if let Some(path) = lost.find(|path| !is_standard_error(pid, path)) {
            task.fail(&format!("wrote to {path}, which has failed"));
        }
    }

    /// Takes the others that `is_result` picks, for a task that has nothing else to show.
    pub fn take_results(&mut self, is_result: impl Fn(&Name) -> bool) -> Vec<Arc<GrowingFile>> {
        self.others.extract_if(.., |it| is_result(&it.named.path())).collect()
    }

    /// Puts the others on two nodes, where `weir salvage` finds them if they fail. Gives those that have no room there yet.
    pub async fn sync(&self, fs: &Fs) -> Option<Held> {
        let unsynced = self.others.iter().map(async |growing| {
            tokio::select! {
                is_safe = make_safe(growing) => (!is_safe).then(|| growing.clone()),
                () = has_stalled(&fs.node, &growing.writer) => Some(growing.clone()),
            }
        });
        let unsynced = Vec::from_iter(join_all(unsynced).await.into_iter().flatten());
        (!unsynced.is_empty()).then_some(Held(unsynced))
    }
}

/// Waits until the bytes so far have all their copies. False if the file fails first.
async fn make_safe(growing: &GrowingFile) -> bool {
    growing.writer.sync().await.is_ok() || commits(growing).await || growing.is_deleted()
}

async fn commits(growing: &GrowingFile) -> bool {
    growing.ended().await;
    growing.failure().is_none() && !growing.is_deleted()
}

/// The caller may be the one that is to make room, so it does not wait for any.
async fn has_stalled(node: &Node, writer: &Writer) {
    let deadline = Instant::now() + SYNC_LIMIT;
    loop {
        sleep(BETWEEN_LOOKS).await;
        if Instant::now() > deadline || node.stalled_for_room().contains(&writer.id()) {
            return;
        }
    }
}

impl Held {
    /// Waits until the inputs may go. False if a file has failed or been removed, so that they must stay.
    pub async fn released(self) -> bool {
        !join_all(self.0.iter().map(|it| make_safe(it))).await.contains(&false)
    }
}

/// The results of `step` that the rest of a pipeline is writing, behind the `weir run` that has `pid`.
/// `None` if what the task has printed may be lost already: a pipe is broken, or such a file does not grow here.
pub(super) async fn piped_results(fs: &Fs, step: &str, pid: u32) -> Option<Vec<Arc<GrowingFile>>> {
    let look = move || {
        let rest = Vec::from_iter(piped_from(pid).into_iter().map(|(pid, _)| pid));
        let written = Vec::from_iter(rest.iter().flat_map(|&pid| open_for_writing(pid)));
        (!rest.into_iter().chain([pid]).any(has_broken_pipe)).then_some(written)
    };
    let (written, pipeline) = (tokio::task::spawn_blocking(look).await.ok()??, fs.node.pipeline());
    let paths = BTreeSet::from_iter(written.iter().filter_map(|it| in_mounts(fs, it)));
    let results = paths.into_iter().filter(|it| pipeline.is_result_of(step, it));
    let results = results.filter(|it| !is_standard_error(pid, it));
    results.map(|path| fs.growing_files.within(&path).find(|it| !it.is_deleted())).collect()
}

/// Tells the directories that fire on the task's step that it has worked in them, if another has opened
/// its output there. `printed` is its standard output, which it may have left empty.
pub(super) async fn date_dirs(fs: &Fs, task: &TaskState, printed: Option<&Name>) {
    let (Some(step), Some(attempt)) = (task.step.as_deref(), task.identity.attempt) else { return };
    let (node, pipeline) = (&fs.node, fs.node.pipeline());
    let mut directories = task.lent_in();
    directories.extend(printed.map(|path| Name::from(path.split().0)));
    let above = |path: &Name| (!path.is_empty()).then(|| Name::from(path.split().0));
    let all =
        directories.into_iter().flat_map(|directory| std::iter::successors(Some(directory), above));
    let is_its =
        |rule: &DirRule| rule.commit == DirCommit::Exit && rule.writer.as_deref() == Some(step);
    for path in BTreeSet::from_iter(all.filter(|it| pipeline.dir_rule(it).is_some_and(is_its))) {
        if let Ok((_, Entry { kind: Kind::Dir(dir), .. })) = node.resolve(&path, true).await {
            let info = node.look(dir, |view| view.info().clone()).await;
            let is_shared = crate::calls::caller::notes::comes_to_share(node, &info, attempt)
                && !info.maker.is_some_and(|maker| maker.precedes(attempt));
            for note in is_shared
                .then_some(Note::Shared)
                .into_iter()
                .chain([Note::WrittenAt(attempt.number)])
            {
                // Only a retired node is refused, and then the task's end is too.
                drop(node.call(Request::Shard(dir.shard(), ShardOp::Note(dir, note))).await);
            }
        }
    }
}

/// Counts the standard input of a task's `weir run`, which has `pid`, as opened by the task,
/// and what is read of that towards `"until-read"`.
pub(super) async fn count_input(fs: &Arc<Fs>, task: &Arc<TaskState>, pid: u32) {
    for path in open_for_reading(pid).iter().filter_map(|path| in_mounts(fs, path)) {
        task.earlier().inspect(|earlier| earlier.reads(&path));
    }
    let (pipeline, Some(step)) = (fs.node.pipeline(), task.step.as_deref()) else { return };
    let counts = |rule: &FileRule| match rule.keep {
        Keep::UntilRead => rule.is_reader(step),
        Keep::Until(_) => true,
        Keep::UntilDeleted => false,
    };
    // A shell opens it before or after it forks.
    let parent = weir_process::family(pid).ok().map(|(_, parent)| parent);
    let is_near = |it: &Handle| it.opener.pid == pid || Some(it.opener.pid) == parent;
    let mut handles = fs.handles.matching(is_near);
    handles.retain(|handle| is_standard_input(pid, &handle.file.named.path()));
    handles.retain(|handle| pipeline.file_rule(&handle.file.named.path()).is_some_and(counts));
    let [handle] = &handles[..] else { return };
    let path = handle.file.named.path();
    if pipeline.kept_until(&path).is_some() {
        note_source(fs, task, handle);
        // A shell that opens it before it forks has made nothing of it.
        if handle.opener.task.step.is_none() {
            handle.opener.task.sources.forget(&pipeline, path);
        }
    } else if let Some(reader) = handle.file.reader().filter(|it| it.coverage.get().is_none())
        && let Some(Ok(size)) = reader.try_size()
        && let Some(coverage) = task.reads.open(reader.reading.id(), Some(size))
        && reader.coverage.set(coverage.clone()).is_ok()
    {
        coverage.share(task.key);
        // No read of what the kernel has cached would come here.
        fs.drop_pages(handle.file.fuse_ino).await;
    }
}

/// The path in the mounts of a task's standard output.
pub(super) fn printed_in_mount(fs: &Fs, launch: &Launch) -> Option<Name> {
    in_mounts(fs, Path::new(OsStr::from_bytes(&launch.setting.output.as_ref()?.0)))
}
