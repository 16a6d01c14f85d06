//! The server's end of `weir run --join`.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use weir_core::{Kinship, Refusal};
use weir_mount::Branch;

use super::tasks::{self, Socket};
use super::{Server, peers};
use crate::admin::Ask;
use crate::task::run_name::RunName;
use crate::task::{Begin, Begun};

const HAS_ENDED: &str = "the task that WEIR_TASK names has ended, or has failed";
/// How often a branch whose ranks wait tells its head, and half of how long that then counts no time.
const EXCUSE_EVERY: Duration = Duration::from_millis(500);

type Joined = Result<Arc<Branch>, String>;

/// By their tasks' numbers.
#[derive(Default)]
pub(super) struct Branches(Mutex<HashMap<u64, Arc<OnceCell<Joined>>>>);

/// For the first rank of a task on this node, it returns only when that task has ended.
pub(super) async fn attend(
    server: &Server,
    socket: &mut Socket,
    name: RunName,
    first: Begin,
) -> io::Result<()> {
    let pid = match tasks::admit(server, None, socket.get_ref()).await {
        Ok(pid) => pid,
        Err(refusal) => return tasks::send(socket, &Err::<Begun, _>(refusal)).await,
    };
    let (cell, mut is_first) =
        (server.branches.0.lock().entry(name.number).or_default().clone(), false);
    let joined = cell.get_or_init(|| {
        is_first = true;
        join(server, name)
    });
    let joined = joined.await;
    let attended = async {
        let branch = joined.clone()?;
        let rank = branch.begin_rank(pid).await.ok_or(HAS_ENDED)?;
        Ok::<_, String>((branch, rank))
    };
    let attended = async {
        let (branch, rank) = match attended.await {
            Ok(both) => both,
            Err(refusal) => return tasks::send(socket, &Err::<Begun, _>(refusal)).await,
        };
        drop(tasks::will_read(server, socket.get_ref(), &first.will_read, first.will_read_bytes));
        let begun =
            Begun { attempt: name.number, rings: weir_preload::ring::LEND, ..Begun::default() };
        let ended = tasks::follow(
            server,
            socket,
            begun,
            (rank.key(), branch.step()),
            rank.stopped(),
            || (),
        )
        .await;
        ended.last_words.into_iter().for_each(|words| rank.keep_last_words(words));
        tasks::send(socket, &tasks::report(rank.end(ended.end).await)).await
    };
    let seen_through = async {
        if let Some(branch) = joined.as_ref().ok().filter(|_| is_first) {
            server.record.begin_task(branch.key(), branch.step());
            let report = tokio::select! {
                report = branch.see_through() => report,
                never = excuse(server, branch, name) => match never {},
            };
            server.record.end_task(branch.key(), report.cause);
        }
        is_first.then(|| server.branches.0.lock().remove(&name.number));
    };
    tokio::join!(attended, seen_through).0
}

async fn join(server: &Server, name: RunName) -> Joined {
    let ask = peers::ask::<Option<Kinship>>(&server.node, name.node, || Ask::Join(name.number));
    let answer = tokio::time::timeout(server.node.net().settings().timeout(), ask).await;
    let answer =
        answer.ok().flatten().ok_or("the node of the task that WEIR_TASK names does not answer")?;
    server.mount.begin_branch(answer.ok_or(HAS_ENDED)?).await.map_err(|refusal| match refusal {
        Refusal::Invalid(_) => HAS_ENDED.into(),
        refusal => format!("cannot join the task: {refusal}"),
    })
}

/// Time in weir's own waits does not count towards a `time_limit`.
async fn excuse(server: &Server, branch: &Branch, name: RunName) -> Infallible {
    loop {
        tokio::time::sleep(EXCUSE_EVERY).await;
        let pipeline = server.node.pipeline();
        if pipeline.steps.get(branch.step()).is_some_and(|it| it.time_limit.is_some())
            && server.mount.is_waiting(branch)
        {
            let ask = peers::ask::<()>(&server.node, name.node, || {
                Ask::Excuse(name.number, 2 * EXCUSE_EVERY)
            });
            drop(tokio::time::timeout(2 * EXCUSE_EVERY, ask).await);
        }
    }
}
