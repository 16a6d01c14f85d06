//! Listing a folder with no rule for the caller. If another step fills it with the caller's inputs,
//! it is listed only once they have all come.
//!
//! A wait in READDIR would hold the kernel's lock, which the writer needs, so it is in OPENDIR. But many
//! programs open a folder only to find files in it, as `gzip` does, and must not wait. So only
//! the C library's way of opening one waits, and after any other a listing that comes too soon is refused.

use std::time::Duration;

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Name, Query, Request, StepState, Topic};
use weir_node::awaiting::Why::{StepFailed, Unfilled};
use weir_process::syscall::{self, Syscall};
use weir_rules::{FileRule, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::{inputs, programs};
use crate::error::{Error, Result, Why};
use crate::handles::listing::{Names, Snapshot};
use crate::listings::in_place::while_in_place;
use crate::waits::waiters::Awaited;

/// These open each folder that they make as if to list it.
const FOLDER_MAKERS: [&str; 2] = ["mkdir", "install"];

/// The steps whose end the caller's listing needs, and the rule under which it needs the maker's.
type Fillers<'a> = (Vec<(&'a str, Option<Duration>)>, Option<&'a FileRule>);

fn fillers<'a>(call: &Call, pipeline: &'a Pipeline, path: &Name) -> Fillers<'a> {
    let of = |step| (pipeline.awaited_steps(step, path), pipeline.awaited_folder(step, path));
    call.process().task.step.as_deref().map(of).unwrap_or_default()
}

pub(crate) async fn open(call: &Call, dir: DirId, path: &Name) -> Result<Names> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let (steps, rule) = fillers(call, &pipeline, path);
    if steps.is_empty() && rule.is_none()
        || programs::is_remover(call).await
        || programs::looks_for_modules(call).await
    {
        return Ok(Names::Current(Mutex::default()));
    }
    if !call.is_step(|step| pipeline.is_read_at_exit(step, path)) && !means_to_list(call).await {
        return Ok(Names::Unawaited(Mutex::default()));
    }
    let filled = async {
        for (step, limit) in steps {
            inputs::await_step(call, dir, path, step, limit).await?;
        }
        match rule {
            Some(rule) => inputs::await_folder(call, dir, path, rule).await,
            None => Ok(()),
        }
    };
    let has_fired = |view: &DirView| view.info().fired.then_some(());
    let complete = async {
        tokio::select! {
            biased;
            // By a rule that does not list the caller.
            () = node.wait_for(dir, Some(b""), |view, _| has_fired(view)) => Ok(()),
            filled = filled => filled,
        }
    };
    match while_in_place(node, dir, path, complete).await {
        end @ Err(Error { why: Why::MemberFailed | Why::Unmet(StepFailed(_)), .. }) => {
            Ok(Names::Awaited(call.look(dir, path, Snapshot::of).await?.into(), end))
        }
        ended => ended.map(|()| Names::Current(Mutex::default())),
    }
}

async fn means_to_list(call: &Call) -> bool {
    const LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
    match syscall::current(call.tid).await {
        _ if FOLDER_MAKERS.contains(&&*call.process().program()) => false,
        Syscall::Open { flags, .. } => flags & LISTING == LISTING,
        _ => true,
    }
}

/// For a listing whose `open` has not waited.
pub(crate) async fn check_filled(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let (node, pipeline) = (&call.fs.node, call.fs.node.pipeline());
    let (steps, rule) = fillers(call, &pipeline, path);
    let maker = call.look(dir, path, |view| view.info().maker).await?;
    let maker =
        maker.filter(|&maker| rule.is_some_and(|rule| inputs::is_writer(call, rule, maker)));
    let is_filled = async {
        node.sync(Topic::Roster).await;
        let mut have_ended =
            node.roster(|all| steps.iter().all(|(step, _)| all.step(step) == StepState::Succeeded));
        if let Some(maker) = maker {
            have_ended &= node.call(Request::Query(Query::Attempt(maker.number))).await.is_ok();
        }
        node.sync(Topic::Dir(dir)).await;
        have_ended || node.look(dir, |view| view.info().fired).await
    };
    let is_filled = call.wait(path, Awaited::Cluster, is_filled).await?;
    is_filled.then_some(()).ok_or(Why::Unmet(Unfilled).at(path))
}
