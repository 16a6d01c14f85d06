//! The commands that wait at a leader for a place in the log.
//!
//! One scan's commits come with the next one's creates. Readers wait for the commits, while a new file's first
//! bytes are a whole scan ahead of anybody's need. So creates give way.

use std::collections::VecDeque;

use super::machine::Command;
use crate::{GroupId, Request, ShardOp};

/// The most commands in one entry, which is applied in one piece.
const MOST_COMMANDS: usize = 128;
/// So many of them are kept for creates.
const KEPT_FOR_CREATES: usize = MOST_COMMANDS / 8;

/// How many entries may be on their way at once: what comes meanwhile shares the next, and so its messages and
/// its disk write. A full entry gains nothing by waiting, until this many are ahead of it.
const MOST_UNAPPLIED: u64 = 2;
const MOST_FULL_UNAPPLIED: u64 = 12;

pub(super) struct Proposals {
    most: usize,
    creates: VecDeque<Command>,
    others: VecDeque<Command>,
}

impl Proposals {
    /// The root group applies all that is committed at once, so it has no use for small entries.
    pub fn new(group: GroupId) -> Self {
        let most = if group == GroupId::Root { usize::MAX } else { crate::tune!("X_ENTRY", MOST_COMMANDS) };
        Self { most, creates: VecDeque::new(), others: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.creates.is_empty() && self.others.is_empty()
    }

    /// Those of the next entry, if it is due now that so many are `unapplied`.
    pub fn next_entry(&mut self, unapplied: u64) -> Option<Vec<Command>> {
        let most = self.most;
        let is_full = self.creates.len() + self.others.len() >= most;
        let most_unapplied = if is_full { MOST_FULL_UNAPPLIED } else { MOST_UNAPPLIED };
        (!self.is_empty() && unapplied < most_unapplied).then_some(())?;
        let others = self.others.len().min(most - self.creates.len().min(KEPT_FOR_CREATES));
        let creates = self.creates.len().min(most - others);
        Some(self.others.drain(..others).chain(self.creates.drain(..creates)).collect())
    }
}

impl Extend<Command> for Proposals {
    fn extend<I: IntoIterator<Item = Command>>(&mut self, commands: I) {
        for command in commands {
            match &command {
                Command::Asked(_, ask) if matches!(&ask.request, Request::Shard(_, op) if is_create(op)) => {
                    self.creates.push_back(command)
                }
                _ => self.others.push_back(command),
            }
        }
    }
}

fn is_create(op: &ShardOp) -> bool {
    match op {
        ShardOp::For(_, op) => is_create(op),
        op => matches!(op, ShardOp::Create(_)),
    }
}
