//! Failing a task that an `ESTALE` has reached. See [`crate::tasks::stale`].

use weir_process::syscall::Raw;

use crate::calls::call::Call;
use crate::calls::give_error;
use crate::error::{Result, Why};
use crate::ids::inode::Inode;
use crate::tasks::stale::StaleAnswers;

/// Passes on the answer to a request about `fuse_ino`.
pub(crate) async fn noted<T>(call: &Call, fuse_ino: u64, answer: Result<T>) -> Result<T> {
    if answer.as_ref().is_err_and(|error| error.errno() == libc::ESTALE) {
        Box::pin(note(call, fuse_ino)).await;
    }
    answer
}

/// The same for an `open`. That often asks for the kernel's retry, so only one that may have had it is noted.
pub(crate) async fn noted_open<T>(call: &Call, fuse_ino: u64, answer: Result<T>) -> Result<T> {
    match answer.is_err() && call.process().task.stale.retried.take(call.tid) {
        true => noted(call, fuse_ino, answer).await,
        false => answer,
    }
}

async fn note(call: &Call, fuse_ino: u64) {
    let task = &call.process().task;
    if task.step.is_some() && !call.fs.policy(task).handles_errors {
        let path = call.fs.inodes.get(fuse_ino).ok().and_then(|inode| match &*inode {
            Inode::Placeholder(placeholder) => Some(placeholder.path.clone()),
            inode => inode.named().map(|named| named.path()),
        });
        task.stale.note(call.tid, Raw::of(call.tid).await, path.unwrap_or_default());
    }
}

/// Comes before each request.
pub(crate) async fn check(call: &Call) {
    if StaleAnswers::are_there_any()
        && let task = &call.process().task
        && let Some(stale) = task.stale.take(call.tid)
    {
        if stale.call.zip(Box::pin(Raw::of(call.tid)).await).is_none_or(|(then, now)| then == now) {
            return task.stale.retried.note(call.tid);
        }
        give_error::report(&call.fs, call.tid, &Why::Stale("it changed or moved").at(&stale.path));
        task.fail(&stale.mishap());
    }
}
