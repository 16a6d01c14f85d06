//! Which call waits for a directory that is [`unruled`] for the caller, and that another step fills.
//!
//! A wait in READDIR would hold the kernel's lock, which the writer needs, so it is in OPENDIR. But many
//! programs open a directory only to find files in it, as `gzip` does, and must not wait. So only
//! the C library's way of opening one waits, and after any other a listing that comes too soon is refused.

use parking_lot::Mutex;
use weir_core::{DirId, Name};
use weir_fs::listing::unruled;
use weir_process::executable;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::{programs, tar};
use crate::error::Result;
use crate::handles::listing::Names;
use crate::waits::waiters::Awaited;

/// These open each directory that they make as if to list it.
const DIR_MAKERS: [&str; 2] = ["mkdir", "install"];
/// These open a directory in their own way to list it.
const DIR_COPIERS: [&str; 4] = ["tar", "bsdtar", "rsync", "gtar"];

/// These list a directory only to remove it.
const RMTREE: &[(&str, &str)] =
    &[("shutil", "_rmtree_safe_fd"), ("shutil", "_rmtree_safe_fd_step")];

pub(crate) async fn open(call: &Call, dir: DirId, path: &Name) -> Result<Names> {
    let pipeline = call.fs.node.pipeline();
    let first = unruled::inflows(call, &pipeline, path);
    if first.is_empty()
        || programs::is_remover(call).await
        || programs::looks_for_modules(call).await
    {
        return Ok(Names::Current(Mutex::default()));
    }
    if !call.is_step(|step| pipeline.is_read_at_exit(step, path)) && !means_to_list(call).await {
        return Ok(Names::Unawaited(Mutex::default()));
    }
    Ok(match unruled::await_filled(call, dir, path, &first).await? {
        Some((names, end)) => Names::Awaited(names.into(), Err(end)),
        None => Names::Current(Mutex::default()),
    })
}

/// For a listing whose `open` has not waited.
pub(crate) async fn check_filled(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let filled = unruled::check_filled(call, dir, path);
    match call.wait(path, Awaited::Cluster, filled).await? {
        Err(_) if programs::is_below(call, RMTREE, 1).await => Ok(()),
        filled => filled,
    }
}

/// Whether the caller is to wait for a directory that is missing, which it has opened.
pub(crate) async fn awaits_missing(call: &Call, path: &Name) -> bool {
    let pipeline = call.fs.node.pipeline();
    call.is_step(|step| pipeline.awaits_name(step, path))
        || call.is_step(|step| pipeline.may_be_scan(step, path)) && means_to_list(call).await
}

async fn means_to_list(call: &Call) -> bool {
    const LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
    /// GNU tar opens the directory of `-C` so, and with `-h -g` those that it packs.
    const ENTERING: i32 = libc::O_DIRECTORY | libc::O_NOCTTY;
    match syscall::current(call.tid).await {
        Syscall::Open { flags, path_address }
            if flags & (ENTERING | libc::O_NOFOLLOW) == ENTERING
                && call.process().is_tar().await =>
        {
            let arguments = executable::arguments(call.process().pid).await;
            let path = syscall::path(call.tid, path_address).await;
            path.is_some_and(|path| tar::lists(&arguments, &String::from_utf8_lossy(&path)))
        }
        _ if DIR_MAKERS.contains(&&*call.process().program()) => false,
        _ if DIR_COPIERS.contains(&&*call.process().program()) => true,
        Syscall::Open { flags, .. } => flags & LISTING == LISTING,
        _ => true,
    }
}
