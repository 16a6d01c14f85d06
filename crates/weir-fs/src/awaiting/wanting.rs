//! A closed file with no rule commits for another task that waits for it.
//!
//! The waiter tells the file's home again and again, so a lost message only delays the commit, and
//! a waiter that has gone hastens nothing.

use std::convert::Infallible;
use std::time::Duration;

use weir_core::{Name, State};
use weir_rules::FileCommit;

use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

const REPEAT_EVERY: Duration = Duration::from_millis(100);
const RARELY: Duration = Duration::from_secs(3);
pub const WANTED_FOR: Duration = Duration::from_millis(250);

/// Runs `wait`, in which a caller waits for the commit of `path`.
pub async fn wanting<T>(node: &Fs<impl Host>, path: &Name, wait: impl Future<Output = T>) -> T {
    match node.pipeline().file_rule(path).map(|rule| rule.commit == FileCommit::Close) {
        None => wanting_to_write(node, path, wait).await,
        Some(false) => wait.await,
        // If another node has moved its folder here, its home still takes it for a file with no rule.
        Some(true) => {
            let now_and_then = async {
                node.sleep(RARELY).await;
                Box::pin(want(node, path, RARELY)).await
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
    path: &Name,
    wait: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        value = wait => value,
        never = want(node, path, REPEAT_EVERY) => match never {},
    }
}

async fn want(node: &Fs<impl Host>, path: &Name, every: Duration) -> Infallible {
    loop {
        if let Ok(Walk::Found(_, entry)) = Box::pin(walk(node, path, false)).await
            && let Some(file) = entry.file().filter(|file| file.current.state == State::Growing)
        {
            node.want(file.current.id);
        }
        node.sleep(every).await;
    }
}
