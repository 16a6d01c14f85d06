//! A worker with one slot, which may be its step's scout too.

use std::rc::Rc;
use std::sync::Arc;

use weir_core::{
    Claim, Condition, Core, Outcome, Query, QueueOp, QueueQuery, Refusal, Report, Request, RootOp,
    Scouting, Sighting, Version, WorkerId,
};

use super::{Job, files, run};
use crate::host::Fs;
use crate::world::Server;

pub async fn work(server: Server, job: Rc<Job>) {
    let fs = server.fs();
    let worker = WorkerId(fs.when_serving(Core::new_task).await);
    tokio::select! {
        biased;
        () = fs.retired(worker.0.node) => {}
        _ = obey(&server, &job, worker) => {}
    }
}

async fn tell(fs: &Fs, job: &Job, op: QueueOp) -> Result<(), Refusal> {
    fs.call(Request::Root(RootOp::Queue(job.step.clone(), op))).await.map(drop)
}

async fn obey(server: &Server, job: &Rc<Job>, worker: WorkerId) -> Result<(), Refusal> {
    let (fs, each) = (server.fs(), Arc::<str>::from(format!("in{}/*", job.round.number)));
    tell(&fs, job, QueueOp::Join { worker, each: each.clone(), slots: 1, sources: Vec::new() })
        .await?;
    let (mut news, mut round) = (0, 0);
    while !job.is_over.get() {
        let ask = Query::Queue(QueueQuery::Orders(job.step.clone(), worker, news));
        let Outcome::Orders(orders) = fs.call(Request::Query(ask)).await? else { break };
        news = orders.news;
        if let Some(scouting) = orders.scouting {
            let is_new = std::mem::replace(&mut round, scouting.round) != scouting.round;
            scout(&fs, job, scouting, is_new).await;
        }
        for (number, path) in orders.claims {
            let nth = job.inputs.iter().position(|it| it.0 == path).ok_or(Refusal::NotFound)?;
            run::run(server, job, nth, Some(Claim { number, each: each.clone() })).await;
        }
    }
    tell(&fs, job, QueueOp::Leave(worker)).await
}

/// A refusal means that another scout has come since.
async fn scout(fs: &Fs, job: &Job, Scouting { round, orphans, .. }: Scouting, is_new: bool) {
    if is_new {
        let seen = job.inputs.iter().map(|(path, id)| {
            let (version, condition) = (Version::of_file(*id), Condition::Ready);
            Sighting { path: path.clone(), version, condition, near: Vec::new(), heft: 0 }
        });
        drop(tell(fs, job, QueueOp::Report(round, Report::Seen(seen.collect()))).await);
    }
    for (task, outputs) in orphans {
        files::see_off(fs, job, task, outputs).await;
    }
}
