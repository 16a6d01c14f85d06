//! A closed file with no rule commits for another task that waits for it.
//!
//! The waiter tells the file's home again and again, so a lost message only delays the commit, and
//! a waiter that has gone hastens nothing.

use std::convert::Infallible;
use std::time::Duration;

use weir_core::{Attempt, Author, Name, State};
use weir_rules::{FileCommit, Pipeline};

use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

const REPEAT_EVERY: Duration = Duration::from_millis(100);
const RARELY: Duration = Duration::from_secs(3);
pub const WANTED_FOR: Duration = Duration::from_millis(250);

/// Whether a file that `author` is writing is a part of another step's input, and must not commit early for a
/// caller in `step`. It may for the author's own step, whose tasks would otherwise wait for each other.
pub fn is_withheld(pipeline: &Pipeline, step: Option<&str>, path: &Name, author: Attempt) -> bool {
    !step.is_some_and(|step| author.is_of(step))
        && pipeline.store_rule(path).is_some_and(|rule| {
            let is_readers = rule.readers.iter().any(|reader| author.is_of(reader));
            rule.writer.as_ref().map_or(!is_readers, |writer| author.is_of(writer))
                && (rule.commit != FileCommit::Close || step.is_some_and(|it| rule.is_reader(it)))
        })
}

/// Runs `wait`, in which a caller in `step` waits for the commit of `path`.
pub async fn wanting<T>(
    node: &Fs<impl Host>,
    step: Option<&str>,
    path: &Name,
    wait: impl Future<Output = T>,
) -> T {
    match node.pipeline().file_rule(path).map(|rule| rule.commit == FileCommit::Close) {
        None => wanting_to_write(node, step, path, wait).await,
        Some(false) => wait.await,
        // If another node has moved its folder here, its home still takes it for a file with no rule.
        Some(true) => {
            let now_and_then = async {
                node.sleep(RARELY).await;
                Box::pin(want(node, step, path, RARELY)).await
            };
            tokio::select! {
                biased;
                value = wait => value,
                never = now_and_then => match never {},
            }
        }
    }
}

/// The same whatever its rule, since a failed task's file may be in the way.
pub async fn wanting_to_write<T>(
    node: &Fs<impl Host>,
    step: Option<&str>,
    path: &Name,
    wait: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        value = wait => value,
        never = want(node, step, path, REPEAT_EVERY) => match never {},
    }
}

async fn want(
    node: &Fs<impl Host>,
    step: Option<&str>,
    path: &Name,
    every: Duration,
) -> Infallible {
    loop {
        if let Ok(Walk::Found(_, entry)) = Box::pin(walk(node, path, false)).await
            && let Some(file) = entry.file().filter(|file| file.current.state == State::Growing)
            && !matches!(file.current.author, Some(Author::Task(it)) if is_withheld(&node.pipeline(), step, path, it))
        {
            node.want(file.current.id);
        }
        node.sleep(every).await;
    }
}
