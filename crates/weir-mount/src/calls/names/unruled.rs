//! Listing a directory with no rule for the caller. If another step fills it with the caller's inputs,
//! it is listed only once they have all come.
//!
//! A wait in READDIR would hold the kernel's lock, which the writer needs, so it is in OPENDIR. But many
//! programs open a directory only to find files in it, as `gzip` does, and must not wait. So only
//! the C library's way of opening one waits, and after any other a listing that comes too soon is refused.

use parking_lot::Mutex;
use weir_core::{Attempt, DirId, DirView, Name, Query, Refusal, Request, Topic};
use weir_fs::listing::{Snapshot, while_in_place};
use weir_node::awaiting::Why::{Endless, StepFailed, Unfilled};
use weir_node::awaiting::{are_over, await_inflows};
use weir_process::syscall::{self, Syscall};
use weir_process::{executable, python};
use weir_rules::{Inflow, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::inputs::is_writer;
use crate::calls::caller::{missing, programs, retry, tar};
use crate::error::{Error, Result, Why};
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
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let maker = maker(call, dir, path).await?;
    let inflows = |pipeline: &Pipeline| inflows(call, pipeline, path, maker);
    let first = inflows(&pipeline);
    if first.is_empty()
        || programs::is_remover(call).await
        || programs::looks_for_modules(call).await
    {
        return Ok(Names::Current(Mutex::default()));
    }
    if !call.is_step(|step| pipeline.is_read_at_exit(step, path)) && !means_to_list(call).await {
        return Ok(Names::Unawaited(Mutex::default()));
    }
    let filled = || {
        let filled = async {
            check_whole(call, dir, path).await?;
            await_inflows(node, path, inflows).await?;
            check_whole(call, dir, path).await
        };
        let filled = while_in_place(node, dir, path, filled);
        call.wait_within(path, Awaited::Directory, missing::longest_wait(&first), filled)
    };
    match retry::through_retries(call, path, filled).await {
        end @ Err(Error {
            why: Why::MemberFailed | Why::Unmet(StepFailed(_) | Endless), ..
        }) => Ok(Names::Awaited(call.look(dir, path, Snapshot::of).await?.into(), end)),
        ended => ended.map(|()| Names::Current(Mutex::default())),
    }
}

/// For a listing whose `open` has not waited.
pub(crate) async fn check_filled(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let (node, maker) = (&call.fs.node, maker(call, dir, path).await?);
    let filled = async {
        match are_over(node, path, &inflows(call, &node.pipeline(), path, maker)).await? {
            true => check_whole(call, dir, path).await,
            false => Err(Unfilled.at(path).into()),
        }
    };
    match call.wait(path, Awaited::Cluster, filled).await? {
        Err(_) if python::is_in(call.tid, RMTREE).await => Ok(()),
        filled => filled,
    }
}

/// Whether the caller is to wait for a directory that is missing, which it has opened.
pub(crate) async fn awaits_missing(call: &Call, path: &Name) -> bool {
    let pipeline = call.fs.node.pipeline();
    call.is_step(|step| pipeline.awaits_name(step, path))
        || call.is_step(|step| pipeline.may_be_scan(step, path)) && means_to_list(call).await
}

/// The task that made the directory, if that may itself be an input.
async fn maker(call: &Call, dir: DirId, path: &Name) -> Result<Option<Attempt>> {
    match call.is_step(|step| call.fs.node.pipeline().is_input(step, path)) {
        true => call.look(dir, path, |view| view.info().maker).await,
        false => Ok(None),
    }
}

fn inflows(call: &Call, pipeline: &Pipeline, path: &Name, maker: Option<Attempt>) -> Vec<Inflow> {
    let Some(step) = call.process().task.step.as_deref() else { return Vec::new() };
    let mut inflows = pipeline.inflows_to_listing(step, path);
    if pipeline.file_rule(path).zip(maker).is_some_and(|(rule, it)| is_writer(call, rule, it)) {
        inflows.extend(pipeline.inflows_to_input(step, path));
    }
    inflows
}

/// Brings this node's view of the directory up to date. An error if that shows that inputs are gone, or that
/// the task that made it has left it unfinished.
async fn check_whole(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    node.sync(Topic::Dir(dir)).await;
    let info = node.look(dir, |view| view.info().clone()).await;
    // It would look as if the inputs that are freed and forgotten had never come.
    if info.forgotten.is_some() {
        return Err(Why::Freed.at(path));
    }
    let Some(maker) = info.last_maker() else { return Ok(()) };
    let is_whole =
        |step: &str| pipeline.whole_input(step, path).is_some_and(|it| is_writer(call, it, maker));
    let has_failed_file = |view: &DirView| {
        view.entries().any(|(name, entry)| {
            entry.file().is_some_and(|file| file.current.failed_attempt() == Some(maker))
                && call.is_step(|step| pipeline.is_input(step, &path.join(&name)))
        })
    };
    let is_unfinished = node.look(dir, has_failed_file).await
        || call.is_step(is_whole)
            && matches!(
                node.call(Request::Query(Query::Maker(maker))).await,
                Err(Refusal::Invalid(_))
            );
    if is_unfinished { Err(Why::MemberFailed.at(path)) } else { Ok(()) }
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
