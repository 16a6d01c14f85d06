//! Sparing the followers that a quorum does not need.
//!
//! Each append costs its follower a wake-up and a sync. So a busy leader sends at once only to
//! those that are furthest on, and to the others in batches. If one of the first is slow, the batch
//! goes early and makes up the quorum, and they change places.

use std::time::Duration;

use crate::message::raft::RaftMessage;
use crate::outbox::Outbox;
use crate::seat::Seat;

/// A leader is busy while its appends are this close together.
const BUSY_GAP: Duration = Duration::from_millis(10);
const GATHER_FOR: Duration = Duration::from_millis(20);
/// How long the chosen followers have to commit an entry.
const PATIENCE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Spares {
    held: Vec<RaftMessage>,
    appended_at: Duration,
    released_at: Duration,
    /// The next entry to be committed, and since when it has been that.
    awaited: Option<(u64, Duration)>,
}

impl Spares {
    /// Puts all that has waited ahead of `outgoing`.
    pub fn release(&mut self, outgoing: &mut Vec<RaftMessage>) {
        outgoing.splice(..0, self.held.drain(..));
    }

    /// Moves the appends that can wait out of `outgoing`, and those that have waited into it.
    pub fn sort(
        &mut self,
        outgoing: &mut Vec<RaftMessage>,
        uncommitted: Option<u64>,
        needed: impl FnOnce() -> Vec<Seat>,
        out: &mut Outbox,
    ) {
        let had = self.held.len();
        self.held.extend(outgoing.extract_if(.., |message| message.is_append()));
        if self.held.is_empty() {
            return;
        }
        let has_new = self.held.len() > had;
        let was_quiet =
            has_new && out.since(std::mem::replace(&mut self.appended_at, out.now)) > BUSY_GAP;
        self.awaited = uncommitted.map(|index| {
            self.awaited.filter(|(awaited, _)| *awaited == index).unwrap_or((index, out.now))
        });
        let is_late = self.awaited.is_some_and(|(_, since)| out.is_due(since + PATIENCE));
        if was_quiet || is_late || out.is_due(self.released_at + GATHER_FOR) {
            self.released_at = out.now;
            outgoing.append(&mut self.held);
        } else if has_new {
            let needed = needed();
            outgoing.extend(self.held.extract_if(.., |message| needed.contains(&message.to)));
        }
    }
}
