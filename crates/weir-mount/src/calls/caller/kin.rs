//! The files that the caller's task is writing through a rank on another node, or outside its ranks.
//!
//! They commit only with the task's success, so a wait for them would never end. They are read at their home,
//! as they are at that moment.

use std::time::Duration;

use weir_core::{GenId, Generation, Name};
use weir_fs::Host as _;
use weir_node::ReadError;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::waits::waiters::Awaited;

/// A link to a live home may have broken.
const ASK_EVERY: Duration = Duration::from_millis(100);
const MOST_ASKS: u32 = 100;

/// Whether `current` is such a file.
pub(crate) fn writes(call: &Call, current: &Generation) -> bool {
    let (process, is_elsewhere) =
        (call.process(), || call.fs.node.incarnation() != Some(current.id.home));
    process.task.has_kin()
        && weir_fs::stat::is_own_tasks(call, current)
        && call
            .fs
            .growing_files
            .get(current.id)
            .map_or_else(is_elsewhere, |it| !it.is_written_by(process))
}

pub(crate) async fn size(call: &Call, path: &Name, id: GenId) -> Result<u64> {
    let home = call.fs.node.at_home(id);
    ask(call, path, id, || home.size_at_home()).await
}

pub(crate) async fn read(
    call: &Call,
    path: &Name,
    id: GenId,
    offset: u64,
    len: usize,
) -> Result<Vec<u8>> {
    let home = call.fs.node.at_home(id);
    ask(call, path, id, || home.read_at_home(offset, len)).await
}

async fn ask<T, F: Future<Output = std::result::Result<T, ReadError>>>(
    call: &Call,
    path: &Name,
    id: GenId,
    question: impl Fn() -> F,
) -> Result<T> {
    let answer = async {
        for _ in 1..MOST_ASKS {
            match question().await {
                Err(_)
                    if !call.fs.node.is_retired(id.home)
                        && call.fs.node.locate(id).await.is_some() =>
                {
                    tokio::time::sleep(ASK_EVERY).await
                }
                answer => return answer,
            }
        }
        question().await
    };
    call.wait(path, Awaited::Cluster, answer).await?.map_err(|error| Why::from(error).at(path))
}
