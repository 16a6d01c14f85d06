//! Calls that meet a directory which is granted to a node of 0.10.0. That node may be silent for seconds.

use weir_core::{DirId, DirView, Name, Topic};
use weir_process::syscall::Raw;

use crate::calls::call::Call;
use crate::error::Result;
use crate::waits::waiters::Awaited;

/// Returns once this node's view shows such a grant.
pub(crate) async fn is_seen(call: &Call, dir: DirId) {
    let is_others = is_others(call);
    call.fs.node.wait_for(dir, None, |view, _| is_others(view).then_some(())).await
}

/// Has a rename whose path leads through `dir` recall the grant now. Later it would hold the kernel's
/// lock on all of this mount's renames between directories.
pub(crate) async fn recall_before_rename(call: &Call, dir: DirId, path: &Name) -> Result<()> {
    let node = &call.fs.node;
    if Raw::of(call.tid).await.is_some_and(|it| it.is_rename())
        && call.wait(path, Awaited::Cluster, node.look(dir, is_others(call))).await?
    {
        call.wait(path, Awaited::Cluster, node.sync(Topic::Dir(dir))).await?;
    }
    Ok(())
}

fn is_others(call: &Call) -> impl Fn(&DirView) -> bool + use<> {
    let me = call.fs.node.incarnation();
    move |view| view.info().grant.is_some_and(|grant| Some(grant.holder) != me)
}
