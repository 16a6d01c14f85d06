//! Waiting until nothing more can come in a directory. Only the pipeline file says when that is.

use std::future::pending;
use std::time::Duration;

use futures_util::future::{select_all, try_join_all};
use weir_core::{Name, Outcome, Query, Request, StepState, Topic};
use weir_rules::{Inflow, Pipeline};

use super::{appears, are_committed, await_commit, within};
use crate::awaiting::new_rules::changed;
use crate::awaiting::source::Source;
use crate::awaiting::unmet::{Result, Unmet, Why};
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

/// The rest between two looks at a step that has succeeded, and still runs a later task.
const LOOK_EVERY: Duration = Duration::from_millis(200);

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
        if state == StepState::Succeeded && is_at_rest(node, inflow).await
            || has_ended_early(node, inflow).await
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

/// Whether its step has succeeded, and runs no task that has started since. The success says nothing of such
/// a task, which may be the next night's.
async fn is_at_rest(node: &Fs<impl Host>, inflow: &Inflow) -> bool {
    let Some(step) = inflow.writer.as_deref() else { return false };
    let running = node.call(Request::Query(Query::Running(step.into()))).await;
    let Ok(Outcome::Numbers(running)) = running else { return false };
    // A reset also empties that list.
    node.sync(Topic::Roster).await;
    node.roster(|roster| roster.has_succeeded_since(step, &running))
}

async fn step_ended(node: &Fs<impl Host>, inflow: &Inflow) -> Why {
    loop {
        let why = source(inflow).given_up(node, true).await;
        if !matches!(why, Why::NeverWritten(_)) || is_at_rest(node, inflow).await {
            return why;
        }
        node.sleep(LOOK_EVERY).await;
    }
}

async fn has_ended_early(node: &Fs<impl Host>, inflow: &Inflow) -> bool {
    for dir in &inflow.directories {
        if Box::pin(are_committed(node, &[dir[..].into()])).await {
            return true;
        }
    }
    let Some(name) = &inflow.only_name else { return false };
    !matches!(walk(node, &name[..].into(), true).await, Ok(Walk::Missing(_)))
}

async fn end(node: &Fs<impl Host>, path: &Name, inflow: &Inflow) -> Result<()> {
    let has_come = async {
        match &inflow.only_name {
            // Its errors say that the name has been there, or cannot be.
            Some(name) => drop(appears(node, &name[..].into()).await),
            None => pending().await,
        }
    };
    let failure = tokio::select! {
        biased;
        () = has_come => return Ok(()),
        why = Box::pin(step_ended(node, inflow)) => match why {
            Why::NeverWritten(_) => return Ok(()),
            why => why,
        },
        why = Box::pin(firing(node, inflow)) => match why {
            Ok(()) => return Ok(()),
            Err(unmet) => unmet.why,
        },
    };
    // A step's failure comes too late for what was whole before it.
    if has_ended_early(node, inflow).await { Ok(()) } else { Err(failure.at(path)) }
}

/// Waits for one of the directories. If one merely cannot fire, the writer step still ends the wait.
async fn firing(node: &Fs<impl Host>, inflow: &Inflow) -> Result<()> {
    let fired = async |dir: &Vec<u8>| match await_commit(node, dir).await {
        Err(Unmet { why, .. }) if inflow.writer.is_some() && !is_failure(&why) => pending().await,
        Err(Unmet { why: Why::NeverWritten(_) | Why::LeftOut, .. }) => Ok(()),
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
        why => matches!(why, Why::MemberFailed | Why::Failed(_) | Why::Lost | Why::WaitLimit(_)),
    }
}
