//! A rank that writes one of its task's two outputs, on any node.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::FutureExt;
use weir_core::{
    Attempt, Ending, GenId, Harvest, Milestone, QueueOp, Refusal, Request, RootOp, TaskId,
};
use weir_fs::stores::Stores;

use super::{Job, OUTPUTS, files};
use crate::world::Server;

/// Sets `has_exited` once its command has exited 0.
pub async fn run(
    server: Server,
    job: Rc<Job>,
    nth: usize,
    head: (TaskId, Attempt),
    has_exited: Rc<Cell<bool>>,
) {
    let fs = server.fs();
    let Ok(branch) = fs.start_branch(head.0).await else { return };
    let live = async {
        let (mut growing, stores) = (Vec::new(), Stores::default());
        let command =
            files::write(&server, &job, (nth, OUTPUTS[1]), (head.1, &stores), &mut growing);
        let written = weir_fs::in_name_of(Some(branch), command).await;
        let is_well = written.is_ok() && fs.fence_of(branch).now_or_never().is_none();
        has_exited.set(is_well);
        drop(has_exited);
        let sealed = match is_well {
            true => seal(&server, &job, (head.0, branch), (head.1, &stores), &growing).await,
            false => Err(Refusal::Fenced),
        };
        let op = match sealed {
            // Its head's success may be logged all the same.
            Err(Refusal::Retired) => return,
            Err(_) => {
                files::fail(&server, &mut growing).await;
                stores.end(&fs, head.1, Some("has failed")).await;
                RootOp::EndTask { task: branch, succeeded: false, ending: Ending::default() }
            }
            Ok(()) => match files::commit(&server, &mut growing, 0).await.err() {
                Some(Refusal::Retired) => return,
                flaw => RootOp::Queue(
                    job.step.clone(),
                    QueueOp::Committed(branch, flaw.map(|it| it.to_string())),
                ),
            },
        };
        drop(fs.call(Request::Root(op)).await);
        stores.end(&fs, head.1, None).await;
    };
    tokio::select! {
        biased;
        () = fs.retired(branch.node) => {}
        () = live => {}
    }
}

/// Returns once its head's success is logged.
async fn seal(
    server: &Server,
    job: &Job,
    (head, branch): (TaskId, TaskId),
    (attempt, stores): (Attempt, &Stores),
    growing: &[GenId],
) -> Result<(), Refusal> {
    let fs = server.fs();
    fs.await_ranks(head, branch, Milestone::Closed).await?;
    files::seal_stores(&fs, stores, attempt, true).await?;
    let harvest = Harvest { sealed: files::seal(server, growing).await?, ..Harvest::default() };
    fs.seal_branch(head, branch, harvest).await?;
    server.sim.sleep_up_to(job.round.pace).await;
    Ok(())
}
