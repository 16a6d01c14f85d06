//! Sparing the followers that a quorum does not need.
//!
//! Each append costs its follower a wake-up and a sync. So a busy leader sends at once only to
//! those that are furthest on, and to the others in batches. If one of the first falls behind, the
//! next batch makes up the quorum, and they change places.

use std::time::Duration;

use super::{RaftMessage, Seat};
use crate::outbox::Outbox;

const GATHER_FOR: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Spares {
    held: Vec<RaftMessage>,
    released_at: Duration,
}

impl Spares {
    /// Moves the appends that can wait out of `outgoing`, and those that have waited into it.
    pub fn sort(
        &mut self,
        outgoing: &mut Vec<RaftMessage>,
        needed: impl FnOnce() -> Vec<Seat>,
        out: &mut Outbox,
    ) {
        self.held.extend(outgoing.extract_if(.., |message| message.is_append()));
        if self.held.is_empty() {
            return;
        }
        if out.is_due(self.released_at + GATHER_FOR) {
            self.released_at = out.now;
            outgoing.append(&mut self.held);
        } else {
            let needed = needed();
            outgoing.extend(self.held.extract_if(.., |message| needed.contains(&message.to)));
        }
    }
}
