//! The files and directories that an `after` rule names. They count only while all are committed at one time.

use std::time::Duration;

use futures_util::future::{BoxFuture, try_join_all};
use weir_core::{Attempt, DirId, Kind, Name, Refusal, Topic};
use weir_rules::FileCommit;

use super::directory::is_whole;
use super::{await_whole, end_of};
use crate::awaiting::links::{MOST_LINKS, Target, follow};
use crate::awaiting::unmet::{Result, Unmet, Why};
use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

/// The rests between looks at what is there, and does not count before its task has succeeded.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Waits until all of these are committed or fired.
pub fn await_all<'a>(node: &'a Fs<impl Host>, paths: &'a [Name]) -> BoxFuture<'a, Result<()>> {
    let blame =
        |path: &Name, error: Unmet| Why::Prerequisite(path.clone(), error.why.into()).at(path);
    Box::pin(async move {
        let mut pause = FIRST_PAUSE;
        loop {
            let each = paths.iter().map(async |path| {
                await_whole(node, path, None).await.map_err(|error| blame(path, error))
            });
            try_join_all(each).await?;
            // The first may have been begun again while the last was awaited.
            let mut are_met = true;
            for path in paths {
                are_met &=
                    Box::pin(counts(node, path)).await.map_err(|error| blame(path, error))?;
            }
            if are_met {
                return Ok(());
            }
            node.sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    })
}

/// Whether all of these are committed or fired right now.
pub async fn are_committed(node: &Fs<impl Host>, paths: &[Name]) -> bool {
    for path in paths {
        if !counts(node, path).await.unwrap_or(false) {
            return false;
        }
    }
    true
}

/// An error if it cannot come to count without a person's help.
async fn counts(node: &Fs<impl Host>, path: &Name) -> Result<bool> {
    let mut path = path.clone();
    for _ in 0..MOST_LINKS {
        if path.is_empty() {
            return directory_counts(node, DirId::ROOT, &path).await;
        }
        let Walk::Found(place, entry) = walk(node, &path, true).await? else { break };
        if let Some(top) = node.look(place.dir, |view| Some(view.info().store()?.top)).await {
            node.sync(Topic::Dir(top)).await;
            return Ok(node.look(top, |view| view.info().is_complete_at(&view.info().path)).await);
        }
        return match entry.kind {
            Kind::File(file) => Ok(file.current.state.sum().is_some()
                && match node.roster(|roster| roster.retry_awaited_for(&file.current)) {
                    Some(retry) => end_of(node, retry).await.is_ok(),
                    None => true,
                }),
            Kind::Dir(dir) => directory_counts(node, dir, &path).await,
            Kind::Symlink(link)
                if place.path == path && !name_counts(node, &path, link.maker).await? =>
            {
                break;
            }
            Kind::Symlink(link) => match follow(node, &path, &place, &link).await {
                Target::Inside(target) => {
                    path = target;
                    continue;
                }
                Target::Outside => Ok(true),
                Target::Missing => break,
            },
            Kind::Pipe => name_counts(node, &path, entry.maker.map(|it| *it)).await,
        };
    }
    Ok(false)
}

async fn directory_counts(node: &Fs<impl Host>, dir: DirId, path: &Name) -> Result<bool> {
    if node.pipeline().dir_rule(path).is_none() {
        return Box::pin(is_whole(node, dir, path, None)).await;
    }
    node.sync(Topic::Dir(dir)).await;
    Ok(node.look(dir, |view| view.info().is_complete_at(path)).await)
}

/// Waits until a pipe counts, or for a while. It may have been replaced by then. One that is no flag is
/// there to be opened, and its maker may be waiting for that.
pub(super) async fn await_pipe(
    node: &Fs<impl Host>,
    path: &Name,
    maker: Option<Attempt>,
) -> Result<bool> {
    let counts = name_counts(node, path, maker).await? || !node.pipeline().may_be_flag(path);
    if !counts {
        node.sleep(10 * FIRST_PAUSE).await;
    }
    Ok(counts)
}

/// A link or a pipe counts when a file in its place would have committed: at once under `"close"`, and otherwise, or
/// under `weir work`, once its task has succeeded.
async fn name_counts(node: &Fs<impl Host>, path: &Name, maker: Option<Attempt>) -> Result<bool> {
    let Some(maker) = maker else { return Ok(true) };
    let is_worked = node.roster(|roster| roster.is_worked(maker));
    let commit = node.pipeline().file_rule(path).map(|rule| rule.commit.clone());
    if commit == Some(FileCommit::Close) && !is_worked {
        return Ok(true);
    }
    match end_of(node, maker).await {
        Err(Refusal::Invalid(cause)) if !is_worked => {
            Err(Why::Failed(format!("the task that made it failed: {cause}").into()).at(path))
        }
        end => Ok(end.is_ok()),
    }
}
