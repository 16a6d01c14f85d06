//! When a directory that has no rule of its own is whole: no more inputs can come in it, the task that made
//! it has ended well, those that ran beside it have ended, and all below it is committed. A rule sees only direct members,
//! so the subfolders of a directory that has one are looked at here too.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use weir_core::{
    Attempt, Author, DirId, Generation, Kind, Name, Query, Refusal, Request, State, Topic,
};
use weir_rules::{DirCommit, FileCommit, Inflow, Pipeline};
use weir_tasks::{Terms, by_dir};

use super::inflows::{are_over, await_inflows};
use crate::awaiting::unmet::{Result, Why};
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host, Walked};

/// The least rest between two looks at a directory that is being written.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const QUERIES_AT_ONCE: usize = 64;

/// Returns at once if no such directory is at `path`. It does not wait for `caller`'s end.
pub(super) async fn await_dir(
    node: &Fs<impl Host>,
    path: &Name,
    caller: Option<Attempt>,
) -> Result<()> {
    if node.pipeline().is_inside_store(path) {
        return Ok(());
    }
    while !Box::pin(are_subfolders_settled(node, path, caller)).await? {
        node.sleep(4 * LOOK_EVERY).await;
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

/// For a directory whose firing speaks for its whole tree. False while its writer step is writing in a subfolder, and an
/// error if a file there has failed.
async fn are_subfolders_settled(
    node: &Fs<impl Host>,
    top: &Name,
    caller: Option<Attempt>,
) -> Result<bool> {
    let pipeline = node.pipeline();
    let rule = pipeline.dir_rule(top).filter(|rule| !rule.is_store);
    let Some(rule) = rule.filter(|it| matches!(it.commit, DirCommit::Exit | DirCommit::After(_)))
    else {
        return Ok(true);
    };
    let Some(dir) = node.dir_at(top, false).await else { return Ok(true) };
    let is_writers = |task: Attempt| {
        rule.writer.as_ref().is_none_or(|step| task.is_of(step))
            && caller.is_none_or(|caller| caller.step != task.step)
    };
    let (mut is_growing, mut failure) = (false, None);
    let visit = |Walked { path: below, entry, .. }| {
        let (path, first) = (top.join(&below), below.split_inclusive(|&byte| byte == b'/').next());
        let writer = pipeline.file_rule(&path).and_then(|it| it.writer.as_ref());
        let is_part = first.is_some_and(|name| name.ends_with(b"/") && rule.counts(name))
            && writer.zip(rule.writer.as_ref()).is_none_or(|(one, other)| one == other)
            && !pipeline.is_inside_store(&path)
            && !pipeline.is_diagnostic(&path);
        match entry.member().filter(|file| is_part && !file.rare.is_left_out) {
            Some(file @ Generation { state: State::Growing, .. }) => {
                is_growing |= file.task().is_some_and(is_writers)
            }
            Some(Generation { state: State::Failed(it), .. }) => {
                failure = Some(format!("{path} has failed: {}", it.cause))
            }
            Some(file) if file.is_lost() => failure = Some(format!("{path} is lost")),
            _ => {}
        }
    };
    node.walk(dir, visit).await;
    match failure.filter(|_| !is_growing) {
        Some(problem) => Err(Why::Unfinished(problem).at(top)),
        None => Ok(!is_growing),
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
        Some(cause) => Err(has_failed("it", &cause).at(path)),
        // One that has been removed looks empty, and has no maker.
        None if !node.look(dir, |view| view.info().exists).await => Ok(false),
        None => Ok(is_over? && Box::pin(are_makers_done(node, dir, path, caller)).await?),
    }
}

/// The same for the tasks that have made the folders with files below `top`, unless a rule says what those are.
async fn are_makers_done(
    node: &Fs<impl Host>,
    dir: DirId,
    top: &Name,
    caller: Option<Attempt>,
) -> Result<bool> {
    let (pipeline, mut folders, mut filled) = (node.pipeline(), Vec::new(), HashSet::new());
    let visit = |Walked { dir, path, entry }| match entry.kind {
        Kind::Dir(below) => folders.push((below, top.join(&path))),
        Kind::File(_) => drop(filled.insert(dir)),
        Kind::Symlink(_) | Kind::Pipe => {}
    };
    node.walk(dir, visit).await;
    let mut makers = BTreeMap::new();
    for (dir, path) in folders {
        let is_ruled = pipeline.dir_rule(&path).is_some()
            || pipeline.store_top(&path).is_some()
            || pipeline.file_rule(&path).is_some_and(|rule| rule.separate);
        if filled.contains(&dir)
            && !is_ruled
            && let Some(maker) = node.look(dir, |view| view.info().last_maker()).await
        {
            makers.insert(maker.number, (maker, path));
        }
    }
    let ask = |(maker, path): (Attempt, Name)| async move {
        (node.call(Request::Query(Query::Maker(maker))).await, maker, path)
    };
    let others = makers.into_values().filter(|(maker, _)| Some(*maker) != caller);
    let mut endings = stream::iter(Vec::from_iter(others)).map(ask).buffered(QUERIES_AT_ONCE);
    let mut failure = None;
    while let Some((ending, maker, path)) = endings.next().await {
        match ending {
            Ok(_) => {}
            // Tasks of one step would wait for each other.
            Err(Refusal::Busy { .. }) if caller.is_some_and(|it| it.step == maker.step) => {}
            Err(Refusal::Busy { .. } | Refusal::Retired) => return Ok(false),
            Err(cause) => failure = Some(has_failed(&path.to_string(), &cause).at(top)),
        }
    }
    failure.map_or(Ok(true), Err)
}

fn has_failed(folder: &str, cause: &Refusal) -> Why {
    let advice = "run that again, or take the folder as it is with `weir accept`";
    Why::Unfinished(format!("the task that made {folder} has failed: {cause}; {advice}"))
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
