//! A folder that was taken for whole before its writer step had ended. The log remembers that, and the
//! tasks that were not waited for may add no name to it, as in a directory that has fired.

use std::collections::BTreeSet;

use weir_core::{
    Attempt, Author, DirId, DirInfo, Entry, Name, Note, Outcome, Query, Refusal, Request, ShardOp,
    StepState, Topic,
};

use crate::awaiting::unmet::{Result, Why};
use crate::{Node, Walked};

/// The numbers of this night's attempts of `step` that are running, oldest first.
pub async fn running(node: &Node, step: &str) -> std::result::Result<Vec<u64>, Refusal> {
    match node.call(Request::Query(Query::Running(step.into()))).await? {
        Outcome::Numbers(numbers) => Ok(numbers),
        _ => Err(Refusal::Retired),
    }
}

/// The number of the attempt that wrote a file.
pub fn writer_of(entry: &Entry) -> Option<u64> {
    let current = &entry.file()?.current;
    match current.author {
        Some(Author::Task(attempt)) => Some(attempt.number),
        _ => current.signature.map(|signature| signature.number),
    }
}

/// Seals `dir` against the attempt with this number and the older ones. In a step with `tasks`, the
/// rest of that night's are kept out too.
pub async fn seal(node: &Node, dir: DirId, number: u64) -> std::result::Result<(), Refusal> {
    node.call(Request::Shard(dir.shard(), ShardOp::Note(dir, Note::Sealed(number)))).await?;
    node.sync(Topic::Dir(dir)).await;
    Ok(())
}

/// Whether `dir` keeps `attempt`, which is of `step`, from adding `path` in or below it.
pub fn keeps_out(node: &Node, dir: &DirInfo, step: &str, attempt: Attempt, path: &Name) -> bool {
    let (sealed_at, pipeline) = (dir.work.sealed_at, node.pipeline());
    let (began, state) = node.roster(|all| (all.night_began(step), all.step(step)));
    let is_owed = pipeline.has_tasks(step) && sealed_at > began && state != StepState::Succeeded;
    (attempt.number <= sealed_at || is_owed)
        && pipeline.dir_rule(&dir.path).is_none()
        && pipeline.adds_to(step, &dir.path, path)
}

/// What a folder that is otherwise whole still needs from the steps with `tasks` that fill it.
#[derive(Clone, Copy, PartialEq)]
pub enum Rest {
    Nothing,
    /// It has just been sealed. A name may have come before that.
    AnotherLook,
    /// The end of this attempt, which has written in it.
    Task(u64),
    /// The end of the step, all of whose tasks share it.
    Step,
}

/// Seals a folder that a wildcard names, if only tasks that have not touched it could add to it. To wait
/// for those would hold up each scan until the night's last. Nothing is asked of `caller`'s own step.
pub async fn take_whole(
    node: &Node,
    dir: DirId,
    path: &Name,
    caller: Option<Attempt>,
) -> Result<Rest> {
    let (pipeline, mut rest) = (node.pipeline(), Rest::Nothing);
    let steps = pipeline.counted_writers(path).into_iter();
    for (step, is_shared) in steps.filter(|(step, _)| caller.is_none_or(|it| !it.is_of(step))) {
        node.sync(Topic::Roster).await;
        let (began, state) = node.roster(|all| (all.night_began(step), all.step(step)));
        let info = node.look(dir, |view| view.info().clone()).await;
        if state == StepState::Succeeded || info.work.sealed_at > began {
            continue;
        }
        let maker = info.last_maker().filter(|maker| maker.is_of(step));
        let mut writers = BTreeSet::from_iter(maker.map(|maker| maker.number));
        let visit = |found: Walked| {
            let is_input = |_: &u64| pipeline.adds_to(step, path, &path.join(&found.path));
            writers.extend(writer_of(&found.entry).filter(is_input));
        };
        node.walk(dir, visit).await;
        let Some(&newest) = writers.last().filter(|&&newest| newest > began) else { continue };
        let lost = |refusal: Refusal| Why::Unfinished(refusal.to_string()).at(path);
        let running = running(node, step).await.map_err(lost)?;
        match (running.iter().find(|task| writers.contains(task)), state) {
            (Some(&task), _) => return Ok(Rest::Task(task)),
            (None, _) if !is_shared => seal(node, dir, newest).await.map_err(lost)?,
            (None, StepState::Failed | StepState::Troubled) if running.is_empty() => {
                let problem = format!("a task of its writer step {step:?} has failed");
                return Err(Why::Unfinished(problem).at(path));
            }
            (None, _) => return Ok(Rest::Step),
        }
        rest = Rest::AnotherLook;
    }
    Ok(rest)
}
