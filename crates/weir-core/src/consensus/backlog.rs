//! The entries that are committed, and wait to be applied.
//!
//! A scan's commits come by the thousand. Were all applied in one poll, the first answer would leave with the last,
//! and meanwhile the node would acknowledge no entry and serve none of its own programs. So a poll takes a *slice*.

use std::collections::VecDeque;

use raft::eraftpb as pb;

use crate::outbox::Outbox;

/// A poll applies no more entries of one group once it has applied this much.
const SLICE_BYTES: usize = 12 << 10;
/// Unless more than this waits. A slow follower then holds back what it is sent.
const MOST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Backlog {
    entries: VecDeque<pb::Entry>,
    bytes: usize,
    /// The last poll that took any, and how much it took.
    taken: (u64, usize),
}

impl Backlog {
    pub fn add(&mut self, entries: Vec<pb::Entry>) {
        self.bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.entries.extend(entries);
    }

    /// The next entry to apply now. If some must wait, another poll follows at once.
    pub fn next(&mut self, may_wait: bool, out: &mut Outbox) -> Option<pb::Entry> {
        let taken_bytes = if self.taken.0 == out.polls { self.taken.1 } else { 0 };
        let bytes = self.entries.front()?.data.len();
        if may_wait && taken_bytes >= crate::tune!("X_SLICE", SLICE_BYTES) && self.bytes <= MOST_BYTES {
            out.wake = out.now;
            return None;
        }
        (self.bytes, self.taken) = (self.bytes - bytes, (out.polls, taken_bytes + bytes));
        self.entries.pop_front()
    }
}
