//! The types of a shard's `fences`, as requests name them.

use crate::Attempt;
use crate::Author;
use crate::Generation;
use crate::Roster;
use crate::ShardOp;
use crate::TaskId;
use serde::Deserialize;
use serde::Serialize;
use std::sync::Arc;

/// See [`ShardOp::Fence`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    pub task: TaskId,
    /// The later run of that task.
    pub repeat: Attempt,
    /// Completes "it …".
    pub cause: Arc<str>,
    /// An attempt of `weir work` writes only files that it has begun itself.
    pub is_worked: bool,
    /// From the sender's roster, like the next two. They tell which earlier fences can be forgotten.
    pub version: u64,
    pub floors: u64,
    pub fenced: Vec<TaskId>,
}

impl Fence {
    /// `None` unless the roster has `task` among the [fenced](Roster::fenced).
    pub fn of(task: TaskId, repeat: Attempt, roster: &Roster) -> Option<Self> {
        Some(Self {
            task,
            repeat,
            cause: roster.fenced.get(&task)?.clone(),
            is_worked: roster.is_worked(repeat),
            version: roster.version,
            floors: roster.floors(),
            fenced: roster.fenced.keys().copied().collect(),
        })
    }

    pub fn covers(&self, file: &Generation) -> bool {
        let author = if let Some(Author::Task(it)) = &file.author { Some(it) } else { None };
        author.into_iter().chain(&file.rare.joiners).any(|it| it.precedes(self.repeat))
    }
}

impl ShardOp {
    /// The form in which `task` is to send it, so that a fence can refuse it.
    pub fn made_by(self, task: TaskId) -> Self {
        match self {
            // Its author says as much.
            Self::Create(ref create) if matches!(create.author, Some(Author::Task(_))) => self,
            // These finish or give up what has been begun, or are the node's own.
            Self::EndReplacing { .. }
            | Self::SetPath { .. }
            | Self::EndMove { .. }
            | Self::Trail(_)
            | Self::Commit { .. }
            | Self::Fail { .. }
            | Self::Lock { .. }
            | Self::Unlock { .. }
            | Self::Upkeep(_) => self,
            op => Self::For(task, op.into()),
        }
    }
}
