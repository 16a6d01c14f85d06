//! A lock goes by its file's inode. Were a clean retry to remove the lock file that its failed attempt made,
//! it would make another, and lock that beside whoever holds the first.

use weir_core::{Attempt, Author, Query, Refusal, Request, ShardOp, State};
use weir_node::Node;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::files::named::NamedFile;
use crate::waits::waiters::Awaited;

/// Comes before a lock. If the file is empty and another task has left it unfinished, no restore may remove it.
/// If one has done so already, the lock is refused.
pub(crate) async fn keep_in_place(call: &Call, named: &NamedFile) -> Result<()> {
    let (node, path, entry) = (&call.fs.node, named.path(), named.last_entry());
    let Some(file) = entry.file().filter(|it| it.previous.is_none()).map(|it| &it.current) else {
        return Ok(());
    };
    let own = call.identity().attempt.map(|it| it.key);
    let maker = match file.author {
        Some(Author::Task(maker)) if Some(maker.key) != own => maker,
        _ => return Ok(()),
    };
    let is_only_locked = match (call.fs.growing_files.get(file.id), &file.state) {
        // A restore already leaves a file alone while one of its writers runs.
        (Some(growing), _) => growing.len() == 0 && !growing.is_written_by(call.process()),
        (None, State::Failed(_)) => {
            let remains = node.salvage(file);
            !matches!(call.wait(&path, Awaited::Cluster, remains.surviving_bytes()).await?, Ok(1..))
        }
        (None, _) => node.pipeline().file_rule(&path).is_none(),
    };
    if is_only_locked {
        let share = node.call(Request::Shard(file.id.shard(), ShardOp::Share(file.id)));
        call.logged(&path, share).await?.map_err(|refusal| Why::from(refusal).at(&path))?;
    }
    match call.wait(&path, Awaited::Cluster, may_be_taken_back(node, named, maker)).await? {
        true => Err(Why::Gone.at(&path)),
        false => Ok(()),
    }
}

/// Whether the file has lost its name since it was opened, and a restore may have been the cause.
async fn may_be_taken_back(node: &Node, named: &NamedFile, maker: Attempt) -> bool {
    let pipeline = node.pipeline();
    let end = Request::Query(Query::OwnEnd(maker.number));
    pipeline.steps.keys().any(|step| maker.is_of(step) && pipeline.retries_clean(step))
        && !node.resolve(&named.path(), true).await.is_ok_and(|it| it.1.inode == named.inode)
        && matches!(node.call(end).await, Err(Refusal::Invalid(_)))
}
