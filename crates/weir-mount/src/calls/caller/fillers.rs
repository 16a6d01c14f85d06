//! Telling a directory that a process outside `weir run` is filling it, and then how that has ended.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use weir_core::{DirId, Filler, Note, Request, ShardOp, Topic, digest};
use weir_node::Node;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::Result;
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

/// A process that runs for weeks must not fill the server's memory.
const MOST_TOLD: usize = 1 << 16;
const TOLD_AT_ONCE: usize = 64;

/// Comes before such a process makes a name that is no directory, or writes over one. Only its own directory
/// is told, so that a failure goes with what it has spoilt.
pub(super) async fn will_add(call: &Call, place: &Place) -> Result<()> {
    let (node, process) = (&call.fs.node, call.process());
    if process.pid == 0 {
        return Ok(());
    }
    let dir = place.dir;
    let info = call.look(dir, &place.path, |view| view.info().clone()).await?;
    let earlier = info.filler_at(&info.path);
    let is_vacant = match earlier {
        Some(it) => it.has_failed || node.roster(|all| all.is_retired(it.node)),
        None => process.task.directories.has_written_in(&info.path).is_some(),
    };
    if !is_vacant
        || info.maker.is_some()
        || info.store().is_some()
        || node.pipeline().dir_rule(&info.path).is_some()
    {
        return Ok(());
    }
    let command = digest(0, [&weir_process::command_line(process.pid).await[..]]);
    call.serving(&place.path).await?;
    if let Some(home) = node.incarnation()
        && earlier.is_none_or(|it| it.command == command)
    {
        let path = digest(0, [&info.path[..]]);
        let filler = Filler { node: home, pid: process.pid, command, path, has_failed: false };
        // Even if it is killed meanwhile, its end must follow.
        let begun = call.fs.runtime.spawn(begin(node.clone(), process.clone(), dir, filler));
        drop(call.wait(&place.path, Awaited::Cluster, begun).await?);
    }
    Ok(())
}

async fn begin(node: Node, process: Arc<Process>, dir: DirId, filler: Filler) {
    let mut told = process.task.directories.told.lock().await;
    if told.is_empty() {
        let is_worker = weir_process::unwinding::pool_owner(process.pid).is_some();
        tokio::spawn(see_out(node.clone(), process.clone(), is_worker));
    }
    if told.len() < MOST_TOLD {
        told.push((dir, filler));
        tell(&node, dir, Note::Filling(filler)).await;
        drop(told);
        node.sync(Topic::Dir(dir)).await;
    }
}

async fn see_out(node: Node, process: Arc<Process>, is_worker: bool) {
    process.life.recorded().await;
    // A pool ends its workers so, however their work went.
    let is_dismissed = |status: ExitStatus| is_worker && status.signal() == Some(libc::SIGTERM);
    let is_well = process
        .life
        .status()
        .map_or(is_worker || !process.life.seems_killed(), |it| it.success() || is_dismissed(it));
    let told = std::mem::take(&mut *process.task.directories.told.lock().await);
    let end = |(dir, by)| tell(&node, dir, Note::Filled { by, is_well });
    stream::iter(told).for_each_concurrent(TOLD_AT_ONCE, end).await;
}

/// Only a retired node is refused, whose fillers count as lost.
async fn tell(node: &Node, dir: DirId, note: Note) {
    drop(node.call(Request::Shard(dir.shard(), ShardOp::Note(dir, note))).await);
}
