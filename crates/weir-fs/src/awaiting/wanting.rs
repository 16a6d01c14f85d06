//! A closed file with no rule commits for another task that waits for it.
//!
//! The waiter tells the file's home again and again, so a lost message only delays the commit, and
//! a waiter that has gone hastens nothing.

use std::convert::Infallible;
use std::time::Duration;

use weir_core::{Name, State};

use crate::awaiting::walk::{Walk, walk};
use crate::{Fs, Host};

const REPEAT_EVERY: Duration = Duration::from_millis(100);
pub const WANTED_FOR: Duration = Duration::from_millis(250);

/// Runs `wait`, which waits for the commit of `path`.
pub async fn wanting<T>(node: &Fs<impl Host>, path: &Name, wait: impl Future<Output = T>) -> T {
    let has_rule = node.pipeline().file_rule(path).is_some();
    match has_rule {
        true => wait.await,
        false => wanting_to_write(node, path, wait).await,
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
        never = want(node, path) => match never {},
    }
}

async fn want(node: &Fs<impl Host>, path: &Name) -> Infallible {
    loop {
        if let Ok(Walk::Found(_, entry)) = Box::pin(walk(node, path, false)).await
            && let Some(file) = entry.file().filter(|file| file.current.state == State::Growing)
        {
            node.want(file.current.id);
        }
        node.sleep(REPEAT_EVERY).await;
    }
}
