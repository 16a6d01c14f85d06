//! The files that a task uses through a descriptor that another opened, as a shell does.
//!
//! One that it writes may be the task's result, or the log of a job that runs all night, and both get the same
//! calls. So the task's inputs always stay until those bytes are safe. If the task has no other output, and
//! the file is not its standard error, its success is provisional until the file commits, so that it can be run again.
//! For a standard error, or where that could fill the cluster, the file is guarded instead: nothing may write over what it holds.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use weir_core::{Entry, Kind, Launch, Name, Note, Request, ShardOp};
use weir_node::{Node, Writer};
use weir_process::descriptors::{
    is_standard_error, is_standard_input, open_for_reading, written_after,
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
/// The inputs that await a node's commits may take its memory and spill divided by this at most, with each of their copies.
const SHARE_OF_ROOM: u64 = 8;
/// What each counts for beside its bytes.
const RECORD_BYTES: u64 = 4096;
/// No more of a node's tasks than this await such commits, since the root group remembers each.
const MOST_TASKS: u64 = 256;

/// A server has one mount.
static HELD_BYTES: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub(super) struct Redirected {
    /// Of the task's `weir run`.
    pid: u32,
    /// Those whose rules give them to the task's step.
    pub own: Vec<Arc<GrowingFile>>,
    /// Those that are also its standard error.
    logs: Vec<Arc<GrowingFile>>,
    others: Vec<Arc<GrowingFile>>,
    /// Those of the last two kinds that [`Self::sync`] has not seen safe.
    unsynced: Vec<Arc<GrowingFile>>,
}

/// Keeps a task's inputs from being freed until these files' bytes are on two nodes.
pub(super) struct Held(Vec<Arc<GrowingFile>>);

/// A task's part of [`HELD_BYTES`].
pub(super) struct Share(u64);

impl Redirected {
    /// `pid` is that of the task's `weir run`.
    pub fn of(fs: &Fs, task: &TaskState, pid: u32) -> Self {
        let (pipeline, mut all) = (fs.node.pipeline(), Self { pid, ..Self::default() });
        let borrowed = task.borrowed_files().into_iter().filter_map(|id| fs.growing_files.get(id));
        for growing in borrowed.filter(|it| !it.is_deleted()) {
            let path = growing.named.path();
            match pipeline.file_rule(&path) {
                Some(rule) if rule.writer.as_deref() == task.step.as_deref() => &mut all.own,
                _ if is_standard_error(pid, &path) => &mut all.logs,
                _ => &mut all.others,
            }
            .push(growing);
        }
        all
    }

    /// All but the logs.
    pub fn results(&self) -> impl Iterator<Item = &Arc<GrowingFile>> {
        self.own.iter().chain(&self.others)
    }

    /// Tells the log which of them a loop has given to an earlier task too, whose retry must not empty them.
    pub async fn log_sharing(&self, fs: &Fs, task: &TaskState) {
        let shared = self.logs.iter().chain(&self.others).filter(|it| it.is_second_of_loop(task));
        join_all(shared.map(|it| it.log_joiner(&fs.node, task.identity.attempt))).await;
    }

    /// Waits for the commits of those that have all their declared bytes, since that rule needs no close.
    pub async fn await_filled(&self, task: &TaskState) {
        let all = self.own.iter().chain(&self.logs).chain(&self.others);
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

    /// Takes those on which the task's success depends. If it `has_no_others`, that goes for any that it
    /// is the first to write.
    pub fn take_outputs(&mut self, task: &TaskState, has_no_others: bool) -> Vec<Arc<GrowingFile>> {
        let is_first = |it: &mut Arc<GrowingFile>| has_no_others && it.was_opened_for(task);
        let first = self.logs.extract_if(.., is_first).chain(self.others.extract_if(.., is_first));
        self.own.drain(..).chain(first).collect()
    }

    /// Puts the rest on two nodes, where `weir salvage` finds them if they fail.
    pub async fn sync(&mut self, fs: &Fs) {
        let unsynced = self.logs.iter().chain(&self.others).map(async |growing| {
            tokio::select! {
                is_safe = make_safe(growing) => (!is_safe).then(|| growing.clone()),
                () = has_stalled(&fs.node, &growing.writer) => Some(growing.clone()),
            }
        });
        self.unsynced = join_all(unsynced).await.into_iter().flatten().collect();
    }

    /// For a task that has no other output, and has read `count` inputs with `bytes` in all. Takes the files on which its
    /// success is to depend, so that those inputs stay. They include those that its pipeline writes. The rest are guarded, since the inputs go.
    pub async fn take_results(
        &mut self,
        fs: &Fs,
        task: &TaskState,
        count: usize,
        bytes: u64,
    ) -> Option<(Vec<Arc<GrowingFile>>, Share)> {
        let node = &fs.node;
        // At level 11 a log cannot be guarded, and must still not fill the cluster.
        join_all(self.logs.iter().map(|it| guard(node, it))).await;
        // An attempt may have printed nothing, and the loss of its worker's log must not have it run again.
        let (pid, by_name) = (self.pid, task.work().is_none());
        for path in spawn_blocking(move || written_after(pid, by_name)).await.unwrap_or_default() {
            let Some(path) = in_mounts(fs, &path) else { continue };
            self.others.extend(fs.growing_files.within(&path).filter(|it| !it.is_deleted()));
        }
        let room = node.net().settings().memory_bytes.saturating_add(node.room().spill_bytes);
        // Every node's inputs may lie on one writer's.
        let nodes = node.roster(|roster| roster.staying().count()) as u64;
        let limit = room / SHARE_OF_ROOM.max(2 * nodes);
        let share = Share::take((bytes + count as u64 * RECORD_BYTES).max(limit / MOST_TASKS));
        if HELD_BYTES.load(Relaxed) > limit
            && !join_all(self.others.iter().map(|it| guard(node, it))).await.contains(&false)
            || self.others.is_empty()
        {
            return None;
        }
        self.unsynced.retain(|file| self.others.iter().all(|other| other.id != file.id));
        Some((std::mem::take(&mut self.others), share))
    }

    /// `None` if the task's inputs need wait for no second copy.
    pub fn hold(self) -> Option<Held> {
        (!self.unsynced.is_empty()).then_some(Held(self.unsynced))
    }
}

/// Keeps a second run from writing over what survives of `growing`, should that fail. False if it cannot.
async fn guard(node: &Node, growing: &GrowingFile) -> bool {
    let guard = Request::Shard(growing.id.shard(), ShardOp::Unrepeatable(growing.id));
    node.call(guard).await.is_ok()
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

impl Share {
    fn take(bytes: u64) -> Self {
        HELD_BYTES.fetch_add(bytes, Relaxed);
        Self(bytes)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        HELD_BYTES.fetch_sub(self.0, Relaxed);
    }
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
