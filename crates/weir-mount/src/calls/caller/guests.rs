//! A task that uses the mount of another node of its host is a *guest* there.
//!
//! Only its own node can fail it for a lost file, fence it, or mark its outputs. So a guest changes
//! nothing, and opens only files that are committed and whole. What a program outside `weir run` has
//! opened for it stays that program's, and the guest may use it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use weir_core::Name;
use weir_process::descriptors::{open_for_reading, open_for_writing};

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::tasks::task::Guest;

pub(crate) fn of(call: &Call) -> Option<&Guest> {
    let process = call.process();
    process.task.guest.get().filter(|guest| guest.run != process.pid)
}

/// Whether `path` is among `open`, which are a process's files as `/proc` shows them.
fn is_among(call: &Call, path: &Name, open: Vec<PathBuf>) -> bool {
    let full = call.fs.node.spec().mount.join(OsStr::from_bytes(path));
    // The kernel adds this once the name has been given another node id.
    let is_it = |rest: &[u8]| rest.is_empty() || rest == b" (deleted)";
    let full = full.as_os_str().as_bytes();
    open.iter().any(|it| it.as_os_str().as_bytes().strip_prefix(full).is_some_and(is_it))
}

fn refuse_change(path: &Name) -> Result<()> {
    let what = "way for a task to change anything through another node's mount; use $WEIR_MOUNT";
    Err(Why::Unsupported(what).at(path))
}

/// Comes before any change to what is at `path`.
pub(crate) fn check_write(call: &Call, path: &Name) -> Result<()> {
    match of(call) {
        Some(guest) if !is_among(call, path, open_for_writing(guest.run)) => refuse_change(path),
        _ => Ok(()),
    }
}

/// Comes before a name or a committed file changes. A run with `--task` may have been replaced by a
/// repeat, so it may not do that even to a file that was opened for it.
pub(crate) fn check_replace(call: &Call, path: &Name) -> Result<()> {
    match of(call).is_some_and(|guest| guest.has_id) {
        true => refuse_change(path),
        false => check_write(call, path),
    }
}

/// Comes before the caller opens something that is unfinished, has failed or is incomplete.
pub(crate) fn check_partial_read(call: &Call, path: &Name) -> Result<()> {
    let is_handed = |run| {
        is_among(call, path, open_for_reading(run)) || is_among(call, path, open_for_writing(run))
    };
    if of(call).is_none_or(|guest| is_handed(guest.run)) {
        return Ok(());
    }
    let what = "way for a task to read what is uncommitted or incomplete through another node's mount; \
        use $WEIR_MOUNT";
    Err(Why::Unsupported(what).at(path))
}
