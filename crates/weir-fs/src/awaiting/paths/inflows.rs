//! Waiting until nothing more can come in a directory. Only the pipeline file says when that is.

use std::future::pending;
use std::time::Duration;

use futures_util::future::{select_all, try_join_all};
use weir_core::{DirId, Entry, Kind, Name, StepState, Topic};
use weir_rules::{DirCommit, Inflow, Pipeline};

use super::{appears, are_committed, await_commit, within};
use crate::awaiting::new_rules::changed;
use crate::awaiting::source::Source;
use crate::awaiting::unmet::{Result, Unmet, Why};
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

/// Waits until all that the rules in force bring to `path` is over. This node's view of the directory may
/// still be behind.
pub async fn await_inflows(
    node: &Fs<impl Host>,
    path: &Name,
    of: impl Fn(&Pipeline) -> Vec<Inflow>,
) -> Result<()> {
    loop {
        let inflows = of(&node.pipeline());
        refuse_endless(path, &inflows)?;
        let each = inflows
            .iter()
            .map(|it| within(node, path, it.limit, Duration::ZERO, end(node, path, it)));
        tokio::select! {
            biased;
            ended = try_join_all(each) => return ended.map(drop),
            () = changed(node, &inflows, || of(&node.pipeline())) => {}
        }
    }
}

/// Whether [`await_inflows`] would not wait.
pub async fn are_over(node: &Fs<impl Host>, path: &Name, inflows: &[Inflow]) -> Result<bool> {
    refuse_endless(path, inflows)?;
    if !inflows.is_empty() {
        node.sync(Topic::Roster).await;
    }
    let mut are_over = true;
    for inflow in inflows {
        let state = source(inflow).state(node);
        if state == StepState::Succeeded && source(inflow).is_at_rest(node).await
            || has_ended_early(node, path, inflow).await
        {
            continue;
        }
        if let (StepState::Failed, Some(step)) = (state, &inflow.writer) {
            return Err(Why::StepFailed(step.clone()).at(path));
        }
        are_over = false;
    }
    Ok(are_over)
}

fn refuse_endless(path: &Name, inflows: &[Inflow]) -> Result<()> {
    if inflows.iter().any(Inflow::is_endless) { Err(Why::Endless.at(path)) } else { Ok(()) }
}

fn source(inflow: &Inflow) -> Source {
    Source { writer: inflow.writer.clone(), limit: inflow.limit }
}

/// Whether the firing of `top` ends `inflow` to `path`, which is at or below it.
///
/// A count from `weir expect` says nothing of subfolders. Nor does a directory miss what is taken out of those, so
/// under `"exit"` the step's own state decides until the next night.
async fn speaks_for(node: &Fs<impl Host>, top: &[u8], path: &Name, inflow: &Inflow) -> bool {
    let Some(step) = inflow.writer.as_deref().filter(|_| *top != **path) else { return true };
    let dir = match walk(node, &top.into(), false).await {
        _ if top.is_empty() => DirId::ROOT,
        Ok(Walk::Found(_, Entry { kind: Kind::Dir(dir), .. })) => dir,
        _ => return true,
    };
    let info = node.look(dir, |view| view.info().clone()).await;
    match node.pipeline().dir_rule(top).map(|rule| &rule.commit) {
        Some(DirCommit::Files { .. }) | None => true,
        _ if info.expected_files.is_some() => false,
        Some(DirCommit::After(_) | DirCommit::Maker) => true,
        Some(DirCommit::Exit) => info.worked_at() < node.roster(|roster| roster.night_began(step)),
    }
}

async fn has_ended_early(node: &Fs<impl Host>, path: &Name, inflow: &Inflow) -> bool {
    for dir in &inflow.directories {
        if Box::pin(are_committed(node, &[dir[..].into()])).await
            && speaks_for(node, dir, path, inflow).await
        {
            return true;
        }
    }
    let Some(name) = &inflow.only_name else { return false };
    !matches!(walk(node, &name[..].into(), true).await, Ok(Walk::Missing(_)))
}

async fn end(node: &Fs<impl Host>, path: &Name, inflow: &Inflow) -> Result<()> {
    let has_come = async {
        match &inflow.only_name {
            // Its other errors say that the name has been there, or cannot be.
            Some(name) => match appears(node, &name[..].into()).await {
                Err(lost @ Unmet { why: Why::MemberFailed, .. }) => Err(lost),
                _ => Ok(()),
            },
            None => pending().await,
        }
    };
    let source = source(inflow);
    let failure = tokio::select! {
        biased;
        came = has_come => return came,
        why = Box::pin(source.ended(node)) => match why {
            Why::NeverWritten(_) => return Ok(()),
            why => why,
        },
        why = Box::pin(firing(node, path, inflow)) => match why {
            Ok(()) => return Ok(()),
            Err(unmet) => unmet.why,
        },
    };
    // A step's failure comes too late for what was whole before it.
    if has_ended_early(node, path, inflow).await { Ok(()) } else { Err(failure.at(path)) }
}

/// Waits for one of the directories. If one merely cannot fire, the writer step still ends the wait.
async fn firing(node: &Fs<impl Host>, path: &Name, inflow: &Inflow) -> Result<()> {
    let fired = async |dir: &Vec<u8>| match await_commit(node, dir).await {
        Err(Unmet { why, .. }) if inflow.writer.is_some() && !is_failure(&why) => pending().await,
        Err(Unmet { why: Why::NeverWritten(_) | Why::LeftOut, .. }) => Ok(()),
        Ok(_) if !speaks_for(node, dir, path, inflow).await => pending().await,
        fired => fired.map(drop),
    };
    if inflow.directories.is_empty() {
        return pending().await;
    }
    select_all(inflow.directories.iter().map(|dir| Box::pin(fired(dir)))).await.0
}

fn is_failure(why: &Why) -> bool {
    match why {
        Why::Prerequisite(_, why) => is_failure(why),
        why => matches!(
            why,
            Why::MemberFailed | Why::MemberTaken | Why::Failed(_) | Why::Lost | Why::WaitLimit(_)
        ),
    }
}
