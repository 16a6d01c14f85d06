//! Letting commits share a log entry with the next create.
//!
//! A writer waits for its create, but not for its commit. When files follow each other closely, an
//! entry of commits alone only makes the next create queue for the disk. So while creates keep
//! coming just after commits, a commit waits for one.

use std::time::Duration;

use super::machine::Command;
use crate::outbox::Outbox;
use crate::{Request, ShardOp};

const LONGEST_WAIT: Duration = Duration::from_millis(4);
/// Each commit that a create follows in time earns one. Commits wait while there are this many.
const NEEDED_CREDITS: u32 = 64;
/// What a commit that no create follows costs. Where each create depends on the commit before it, few will wait.
const PENALTY: u32 = 64;
const MOST_CREDITS: u32 = 160;

#[derive(Default)]
pub(super) struct Company {
    credits: u32,
    /// When the first commit since the last create could have been proposed.
    alone_since: Option<Duration>,
}

impl Company {
    /// Whether `commands`, which could be proposed now, should wait.
    pub fn is_awaited(&mut self, commands: &[Command], out: &mut Outbox) -> bool {
        let ops = || commands.iter().map(asked);
        if commands.is_empty() {
            return false;
        }
        let waits = self.credits >= NEEDED_CREDITS;
        if ops().all(|op| matches!(op, Some(ShardOp::Commit { .. }))) {
            let since = *self.alone_since.get_or_insert(out.now);
            if !waits || !out.is_due(since + LONGEST_WAIT) {
                return waits;
            }
        }
        if let Some(since) = self.alone_since.take() {
            let is_in_time = out.since(since) < LONGEST_WAIT;
            self.credits = match ops().any(|op| matches!(op, Some(ShardOp::Create(_)))) {
                true if is_in_time => MOST_CREDITS.min(self.credits + 1),
                _ if !is_in_time => self.credits.saturating_sub(PENALTY),
                _ => self.credits.saturating_sub(1),
            };
        }
        false
    }
}

fn asked(command: &Command) -> Option<&ShardOp> {
    match command {
        Command::Asked(_, ask) if let Request::Shard(_, op) = &ask.request => Some(op),
        _ => None,
    }
}
