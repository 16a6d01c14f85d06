//! A closed file with no rule commits for another task that waits for it.
//!
//! The waiter tells the file's home again and again, so a lost message only delays the commit, and
//! a waiter that has gone hastens nothing.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{GenId, Name, State};

use crate::awaiting::{Walk, walk};
use crate::state::Fs;

const REPEAT_EVERY: Duration = Duration::from_millis(100);
const WANTED_FOR: Duration = Duration::from_millis(250);

impl Fs {
    /// Runs `wait`, which waits for the commit of `path`.
    pub async fn wanting<T>(&self, path: &Name, wait: impl Future<Output = T>) -> T {
        let has_rule = self.node.pipeline().file_rule(path).is_some();
        match has_rule {
            true => wait.await,
            false => self.wanting_to_write(path, wait).await,
        }
    }

    /// The same whatever its rule, since a failed task's file may be in the way.
    pub async fn wanting_to_write<T>(&self, path: &Name, wait: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            value = wait => value,
            never = self.want(path) => match never {},
        }
    }

    async fn want(&self, path: &Name) -> Infallible {
        loop {
            if let Ok(Walk::Found(_, entry)) = Box::pin(walk(&self.node, path, false)).await
                && let Some(file) = entry.file().filter(|file| file.current.state == State::Growing)
            {
                self.node.want(file.current.id);
            }
            sleep(REPEAT_EVERY).await;
        }
    }

    pub(super) fn wanted(&self, id: GenId) {
        self.draft(id).inspect(|draft| draft.want(Instant::now() + WANTED_FOR));
    }
}
