//! The marks that pass through descriptors which a task has not opened: inherited files, and pipes.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use weir_core::{Name, Refusal};
use weir_process::descriptors::{inputs_of, piped_from};

use crate::calls::call::Call;
use crate::fs::Fs;
use crate::growing::incomplete::final_mark;
use crate::handles::handle::Handle;
use crate::tasks::task::{Piped, TaskState};

/// Gives `task` the marks of what its first process, `pid`, has open for reading. Only the first call looks.
pub(crate) async fn inherit(fs: &Fs, task: &Arc<TaskState>, pid: u32) {
    task.gaps.inherited.get_or_init(|| take_on(fs, task, pid)).await;
}

/// The same for any of its processes, each time.
pub(crate) async fn take_on(fs: &Fs, task: &Arc<TaskState>, pid: u32) {
    for (path, inode) in inputs_of(pid, |path| in_mounts(fs, path)) {
        let handles = handles_behind(fs, pid, inode);
        for Handle { file, opener, .. } in handles.iter().map(|it| &**it) {
            if let Some(id) = file.content().generation().filter(|_| opener.task.key != task.key) {
                fs.growing_files.note_input(task, &file.named, id).await;
            }
        }
        // It is of another node's mount.
        if handles.is_empty() {
            fs.growing_files.note_handed(task, path).await;
        }
    }
}

/// Lets the marks of the task whose `weir run` has `pid` reach the rest of its pipeline ahead of its bytes.
pub(crate) fn follow_pipe(fs: &Fs, task: &TaskState, pid: u32) {
    let callers = Arc::downgrade(&fs.callers);
    let find = move || {
        let Some(callers) = callers.upgrade() else { return Vec::new() };
        let tasks = piped_from(pid).into_iter().flat_map(|(pid, _)| {
            [Some(callers.process(pid).task.clone()), callers.tasks.get(&pid).map(|it| it.clone())]
        });
        tasks.flatten().map(|task| Arc::downgrade(&task)).collect()
    };
    task.piped.get_or_init(|| Box::new(Piped { find: Arc::new(find), found: Default::default() }));
}

/// Comes before a process makes or writes a file. Outside `weir run`, nothing else tells of its start.
pub(crate) async fn will_write(call: &Call, path: &Name) -> crate::error::Result<()> {
    let (task, pid) = (&call.process().task, call.process().pid);
    if task.step.is_none() && !task.gaps.inherited.initialized() {
        Box::pin(call.logged(path, inherit(&call.fs, task, pid))).await?;
    }
    Ok(())
}

/// The handles that a descriptor of `pid` on this inode may lead to. Their openers are above it or,
/// unless it has opened that file itself, have exited.
fn handles_behind(fs: &Fs, pid: u32, inode: Option<u64>) -> Vec<Arc<Handle>> {
    let is_on_it = |it: &Handle| [it.file.fuse_ino, it.file.named.inode].map(Some).contains(&inode);
    let mut handles = fs.handles.matching(|it| it.may_read && is_on_it(it));
    if handles.len() > 1 {
        let above = crate::calls::caller::ancestors::ancestry(pid);
        let has_own = handles.iter().any(|it| it.opener.pid == pid);
        handles.retain(|it| {
            above.contains(&it.opener.pid) || !has_own && !weir_process::exists(it.opener.pid)
        });
    }
    handles
}

/// Marks where an ending task's standard output goes: the file at `printed`, or the rest of its pipeline on this
/// host. Those programs are still there, since the task's `weir run`, which has `pid`, keeps the pipe open.
pub(crate) async fn pass_on(
    fs: &Fs,
    task: &Arc<TaskState>,
    pid: u32,
    printed: Option<&Name>,
) -> Result<(), Refusal> {
    let Some(mark) = final_mark(&fs.node, std::slice::from_ref(task)).await? else { return Ok(()) };
    let mut outputs = Vec::from_iter(printed.cloned());
    for (pid, output) in
        tokio::task::spawn_blocking(move || piped_from(pid)).await.unwrap_or_default()
    {
        fs.growing_files.mark_task(&fs.callers.process(pid).task, &mark).await;
        // If it is a `weir run` whose task has yet to begin, see `take_over`.
        if let Some(task) = fs.callers.tasks.get(&pid).map(|it| it.clone()) {
            fs.growing_files.mark_task(&task, &mark).await;
        }
        outputs.extend(in_mounts(fs, &output));
    }
    for path in outputs {
        for file in Vec::from_iter(fs.growing_files.within(&path)) {
            file.log_mark(&fs.node, Some(mark.clone())).await?;
        }
    }
    Ok(())
}

/// Gives a task that has just become known the mark that a pipe has given its `weir run`.
pub(crate) fn take_over(fs: &Fs, task: &TaskState, pid: u32) {
    let run = fs.callers.known(pid).filter(|it| it.task.step.is_none());
    if let Some(mark) = run.and_then(|it| it.task.gaps.mark.lock().clone()) {
        task.gaps.add(&mark);
    }
}

/// The path from the top of the mount, if `path` is in that of any node.
pub(crate) fn in_mounts(fs: &Fs, path: &Path) -> Option<Name> {
    let below = fs.node.cluster().nodes.iter().find_map(|it| path.strip_prefix(&it.mount).ok())?;
    Some(below.as_os_str().as_bytes().into())
}
