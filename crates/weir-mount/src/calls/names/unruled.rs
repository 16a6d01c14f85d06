//! Listing a folder with no rule for the caller. If another step fills it with the caller's inputs,
//! it is listed only once they have all come.
//!
//! A wait in READDIR would hold the kernel's lock, which the writer needs, so it is in OPENDIR. But many
//! programs open a folder only to find files in it, as `gzip` does, and must not wait. So only
//! the C library's way of opening one waits, and after any other a listing that comes too soon is refused.

use parking_lot::Mutex;
use weir_core::{DirId, Name};
use weir_node::awaiting::Why::StepFailed;
use weir_process::syscall::{self, Syscall};
use weir_process::{executable, python};

use crate::calls::call::Call;
use crate::calls::caller::fillers::Fillers;
use crate::calls::caller::filling::Folder;
use crate::calls::caller::missing::{self, complete};
use crate::calls::caller::{programs, retry, tar};
use crate::error::{Error, Result, Why};
use crate::handles::listing::{Names, Snapshot};
use crate::listings::in_place::while_in_place;

/// These open each folder that they make as if to list it.
const FOLDER_MAKERS: [&str; 2] = ["mkdir", "install"];
/// These open a folder in their own way to list it.
const FOLDER_COPIERS: [&str; 4] = ["tar", "bsdtar", "rsync", "gtar"];

/// These list a folder only to remove it.
const RMTREE: &[(&str, &str)] =
    &[("shutil", "_rmtree_safe_fd"), ("shutil", "_rmtree_safe_fd_step")];

pub(crate) async fn open(call: &Call, dir: DirId, path: &Name) -> Result<Names> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let fillers = Fillers::of(&call.process().task, &pipeline, path);
    if fillers.are_none()
        || programs::is_remover(call).await
        || programs::looks_for_modules(call).await
    {
        return Ok(Names::Current(Mutex::default()));
    }
    if !call.is_step(|step| pipeline.is_read_at_exit(step, path)) && !means_to_list(call).await {
        return Ok(Names::Unawaited(Mutex::default()));
    }
    let completed = || {
        let folder = Folder { call, dir, path, may_wait: true, passed: Mutex::default() };
        while_in_place(node, dir, path, complete(folder, &fillers))
    };
    match retry::through_retries(call, path, completed).await {
        end @ Err(Error { why: Why::MemberFailed | Why::Unmet(StepFailed(_)), .. }) => {
            Ok(Names::Awaited(call.look(dir, path, Snapshot::of).await?.into(), end))
        }
        ended => ended.map(|()| Names::Current(Mutex::default())),
    }
}

async fn means_to_list(call: &Call) -> bool {
    const LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
    /// GNU tar opens the folder of `-C` so, and with `-h -g` those that it packs.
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
        _ if FOLDER_MAKERS.contains(&&*call.process().program()) => false,
        _ if FOLDER_COPIERS.contains(&&*call.process().program()) => true,
        Syscall::Open { flags, .. } => flags & LISTING == LISTING,
        _ => true,
    }
}

/// For a listing whose `open` has not waited.
pub(crate) async fn check_filled(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let fillers = Fillers::of(&call.process().task, &pipeline, path);
    let folder = Folder { call, dir, path, may_wait: false, passed: Mutex::default() };
    match complete(folder, &fillers).await {
        Err(_) if python::is_in(call.tid, RMTREE).await => Ok(()),
        filled => filled,
    }
}

/// For a listing of a folder that is missing. False if it is not to come.
pub(crate) async fn await_scan(call: &Call, path: &Name) -> Result<bool> {
    Ok(means_to_list(call).await && missing::await_scan(call, path).await?)
}
