//! When a directory that has no rule of its own is whole: no more inputs can come in it, the task that made
//! it has ended well, those that ran beside it have ended, and all below it is committed.

use std::time::Duration;

use weir_core::{
    Attempt, Author, DirId, Generation, Kind, Name, Query, Refusal, Request, State, Topic,
};
use weir_rules::{FileCommit, Inflow, Pipeline};
use weir_tasks::{Terms, by_dir};

use super::inflows::{are_over, await_inflows};
use crate::awaiting::unmet::{Result, Why};
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host, Walked};

/// The least rest between two looks at a directory that is being written.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Returns at once if no such directory is at `path`. It does not wait for `caller`'s end.
pub(super) async fn await_dir(
    node: &Fs<impl Host>,
    path: &Name,
    caller: Option<Attempt>,
) -> Result<()> {
    if node.pipeline().is_inside_store(path) {
        return Ok(());
    }
    let has_no_rule = |pipeline: &Pipeline| pipeline.dir_rule(path).is_none();
    let inflows =
        |it: &Pipeline| if has_no_rule(it) { inflows(it, path, caller) } else { Vec::new() };
    let is_dir = path.is_empty()
        || matches!(walk(node, path, false).await, Ok(Walk::Found(_, entry)) if matches!(entry.kind, Kind::Dir(_)));
    tokio::select! {
        biased;
        whole = look_until_whole(node, path, caller) => whole,
        // Only this one knows of limits.
        Err(unmet) = Box::pin(await_inflows(node, path, inflows)), if is_dir => Err(unmet),
    }
}

fn inflows(pipeline: &Pipeline, path: &Name, caller: Option<Attempt>) -> Vec<Inflow> {
    pipeline.inflows_to_tree(path, |step| caller.is_some_and(|it| it.is_of(step)))
}

async fn look_until_whole(
    node: &Fs<impl Host>,
    path: &Name,
    caller: Option<Attempt>,
) -> Result<()> {
    let (mut rests, mut maker) = (crate::endings::Rests::default(), None);
    while node.pipeline().dir_rule(path).is_none() {
        let began = node.now();
        let dir = match path.is_empty() {
            true => DirId::ROOT,
            false => match walk(node, path, true).await? {
                Walk::Found(_, entry) if let Kind::Dir(dir) = entry.kind => dir,
                Walk::Found(..) => break,
                Walk::Missing(_) => {
                    // A retry may remove it, and make it again.
                    match maker.take() {
                        Some(it) if is_being_retried(node, it, caller).await => {
                            maker = Some(it);
                            node.sleep(LOOK_EVERY).await
                        }
                        // That may have ended since the walk.
                        Some(_) => {}
                        None => return Err(Why::Gone.at(path)),
                    }
                    continue;
                }
            },
        };
        if is_whole(node, dir, path, caller).await? {
            break;
        }
        let pause = LOOK_EVERY.max(4 * (node.now() - began));
        maker = node.look(dir, |view| view.info().last_maker()).await.or(maker);
        rests.take(node, maker.filter(|&maker| Some(maker) != caller), pause).await;
    }
    Ok(())
}

/// Whether `maker` has failed, and a retry other than `caller` runs.
pub(super) async fn is_being_retried(
    node: &Fs<impl Host>,
    maker: Attempt,
    caller: Option<Attempt>,
) -> bool {
    let runs =
        async |query| matches!(node.call(Request::Query(query)).await, Err(Refusal::Busy { .. }));
    caller.is_none_or(|it| it.key != maker.key)
        && !runs(Query::OwnEnd(maker.number)).await
        && runs(Query::Attempt(maker.number)).await
}

/// False while it is being written, and then an error if a part has failed.
pub(super) async fn is_whole(
    node: &Fs<impl Host>,
    dir: DirId,
    path: &Name,
    caller: Option<Attempt>,
) -> Result<bool> {
    // It is asked first, so that what follows sees all that has come.
    let is_over = are_over(node, path, &inflows(&node.pipeline(), path, caller)).await;
    node.sync(Topic::Dir(dir)).await;
    let maker = node.look(dir, |view| view.info().last_maker()).await;
    let ending = match maker.filter(|&maker| Some(maker) != caller) {
        Some(maker) => match node.call(Request::Query(Query::Maker(maker))).await {
            // Tasks of one step would wait for each other.
            Ok(_) if caller.is_none_or(|caller| caller.step != maker.step) => {
                node.call(Request::Query(Query::Peers(maker.number))).await.err()
            }
            ending => ending.err(),
        },
        None => None,
    };
    match ending {
        Some(Refusal::Busy { .. } | Refusal::Retired) => Ok(false),
        _ if !are_files_settled(node, dir, path, caller).await? => Ok(false),
        Some(cause) => {
            let advice = "run that again, or take the folder as it is with `weir accept`";
            let problem = format!("the task that made it has failed: {cause}; {advice}");
            Err(Why::Unfinished(problem).at(path))
        }
        // One that has been removed looks empty, and has no maker.
        None if !node.look(dir, |view| view.info().exists).await => Ok(false),
        None => is_over,
    }
}

async fn are_files_settled(
    node: &Fs<impl Host>,
    dir: DirId,
    top: &Name,
    caller: Option<Attempt>,
) -> Result<bool> {
    let (mut is_growing, mut failed, mut own) = (false, Vec::new(), None);
    let pipeline = node.pipeline();
    let visit = |Walked { path, entry, .. }| {
        let path = top.join(&path);
        match entry.member() {
            Some(&Generation { state: State::Growing, author, .. }) => {
                let is_callers = caller.is_some_and(|it| author == Some(Author::Task(it)));
                let needs_exit =
                    pipeline.file_rule(&path).is_none_or(|rule| rule.commit == FileCommit::Exit);
                // One that marks the directory as whole is no part of it.
                is_growing |= !Terms::of(&pipeline, &path, None).prerequisites.contains(top);
                own = own.take().or((is_callers && needs_exit).then_some(path));
            }
            Some(Generation { state: State::Failed(failure), .. }) => {
                failed.push((path, failure.cause.clone()))
            }
            Some(current) if current.is_lost() => {
                failed.push((path, "every node that held it was lost".into()))
            }
            _ => {}
        }
    };
    node.walk(dir, visit).await;
    let lines = Vec::from_iter(by_dir(failed).iter().take(10).map(ToString::to_string));
    let problem = match own {
        Some(own) => format!("{own} commits only when this very task has ended"),
        None if is_growing || lines.is_empty() => return Ok(!is_growing),
        None => lines.join("\n"),
    };
    Err(Why::Unfinished(problem).at(top))
}
