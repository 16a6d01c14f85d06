//! Waiting for no longer than a rule allows, however often a signal ends the wait.

use std::time::{Duration, Instant};

use weir_core::Name;

use crate::awaiting::{Source, TROUBLE_LIMIT, within};
use crate::calls::Call;
use crate::error::{Result, Why};
use crate::state::waits::Awaited;
use crate::state::waits::resumed::Interrupted;

impl Call {
    /// As [`Call::wait`], for no longer than a rule's `wait_limit`.
    pub async fn wait_within<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (resumed, what) = (&self.fs.resumed.0, (path.clone(), awaited));
        let earlier = resumed.remove(&self.tid).map(|(_, earlier)| earlier);
        let earlier = earlier.filter(|earlier| earlier.what == what && earlier.is_recent());
        let began = earlier.as_ref().map_or_else(Instant::now, |earlier| earlier.began);
        let future = async {
            match awaited {
                Awaited::Missing | Awaited::Directory => future.await,
                _ => self.fs.wanting(path, future).await,
            }
        };
        let limited = within(path, limit, began.elapsed(), future);
        let interrupted = match self.wait(path, awaited, limited).await {
            Ok(ended) => return ended,
            Err(interrupted) => interrupted,
        };
        let is_for_a_writer = matches!(awaited, Awaited::Missing | Awaited::Directory);
        let troubled = Source::of(&self.fs.node, path).troubled_step(&self.fs.node);
        let troubled = troubled.filter(|_| is_for_a_writer);
        let troubled_since = (troubled.is_some())
            .then(|| earlier.and_then(|it| it.troubled_since).unwrap_or_else(Instant::now));
        if let (Some(step), Some(since)) = (troubled, troubled_since)
            && since.elapsed() >= TROUBLE_LIMIT
        {
            return Err(Why::StepTroubled(step).at(path));
        }
        resumed.retain(|_, other| other.is_recent());
        resumed.insert(self.tid, Interrupted { what, at: Instant::now(), began, troubled_since });
        Err(interrupted)
    }
}
