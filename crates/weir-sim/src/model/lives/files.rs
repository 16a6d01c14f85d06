//! What a run or a rank does to its outputs.

use weir_core::{
    Attempt, Author, DirId, GenId, Kind, Meta, Over, QueueOp, Refusal, Request, RootOp, Sealed,
    Shape, ShardOp, State, TaskId,
};
use weir_fs::Host as _;
use weir_fs::awaiting::{Walk, walk};
use weir_fs::stores::{Sealing, Stores};

use super::Job;
use crate::host::Fs;
use crate::ms;
use crate::world::Server;

/// Removes one output of the `nth` input, and writes it anew.
pub async fn write(
    server: &Server,
    job: &Job,
    (nth, part): (usize, &str),
    (attempt, stores): (Attempt, &Stores),
    growing: &mut Vec<GenId>,
) -> Result<(), Refusal> {
    let (fs, name) = (server.fs(), Job::output(nth, part));
    let dir = folder(&fs, job, nth, attempt, stores).await?;
    let unlink = ShardOp::Unlink { dir, name: name.clone() };
    match fs.call(Request::Shard(dir.shard(), unlink)).await {
        Ok(_) | Err(Refusal::NotFound) => {}
        Err(refusal) => return Err(refusal),
    }
    let (shape, meta, author) = (Shape::default(), Meta::default(), Some(Author::Task(attempt)));
    let id =
        server.keep(fs.create(dir, name, shape, meta, Over::Nothing, None, 0, author).await?.0);
    growing.push(id);
    server.write_at(id, 0..100).await.ok();
    server.sim.sleep_up_to(job.round.pace).await;
    Ok(())
}

/// Where the outputs of the `nth` input go. It makes their store, or begins the next version of that.
async fn folder(
    fs: &Fs,
    job: &Job,
    nth: usize,
    by: Attempt,
    stores: &Stores,
) -> Result<DirId, Refusal> {
    let Some(path) = job.store(nth) else { return Ok(job.out) };
    let entry = match walk(fs, &path, true).await.map_err(|_| Refusal::NotDir)? {
        Walk::Found(_, entry) => entry,
        Walk::Missing(place) => {
            stores.mkdir(fs, Some(by), &place, Meta::default()).await.ok_or(Refusal::NotFound)??
        }
    };
    let Kind::Dir(top) = entry.kind else { return Err(Refusal::NotDir) };
    let begun = stores.will_change(fs, Some(by), top, false).await;
    begun.map(|()| top).map_err(|why| Refusal::Invalid(why.to_string()))
}

pub async fn seal_stores(
    fs: &Fs,
    stores: &Stores,
    by: Attempt,
    is_attempt: bool,
) -> Result<(), Refusal> {
    let sealing = Sealing { is_attempt, mark: None, made_from: &|_| Vec::new() };
    stores.seal(fs, by, sealing).await.map_err(Refusal::Invalid)
}

pub async fn seal(server: &Server, growing: &[GenId]) -> Result<Vec<Sealed>, Refusal> {
    let mut all = Vec::new();
    for &generation in growing {
        let (sum, seconds) = server.seal(generation).await.map_err(|_| Refusal::NotFound)?;
        let (second, third, mtime_ns, made_from) =
            (seconds.second, seconds.third, None, Vec::new());
        all.push(Sealed { generation, sum, second, mtime_ns, third, made_from });
    }
    Ok(all)
}

/// Commits all but the first `left`.
pub async fn commit(server: &Server, growing: &mut Vec<GenId>, left: usize) -> Result<(), Refusal> {
    while let Some(&id) = growing.get(left) {
        server.commit(id).await?;
        growing.remove(left);
    }
    Ok(())
}

pub async fn fail(server: &Server, growing: &mut Vec<GenId>) {
    for id in std::mem::take(growing) {
        server.fail(id).await.ok();
    }
}

/// Says what the shards have made of a lost node's sealed outputs.
pub async fn see_off(fs: &Fs, job: &Job, task: TaskId, outputs: Vec<GenId>) {
    let mut failure = None;
    for id in outputs {
        let state = async || fs.locate(id).await.map(|it| it.generation.state);
        while state().await == Some(State::Growing) {
            fs.sleep(ms(200)).await;
        }
        failure = failure.or(state().await.and_then(|it| it.sum()).is_none().then(String::new));
    }
    // It is refused if another has done so.
    drop(
        fs.call(Request::Root(RootOp::Queue(job.step.clone(), QueueOp::Committed(task, failure))))
            .await,
    );
}
