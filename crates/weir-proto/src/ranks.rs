//! What the ranks of `weir run --join` and the root group say to each other.
//!
//! A task's ranks on one node are a *branch*. It has a [`TaskId`] of its own, and the [`Attempt`](crate::Attempt)
//! of the task, which is its *head*.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{GenId, Launch, MadeFrom, Mark, Name, Sealed, Started, TaskId, Version};

/// No node's counter gets this far.
const BRANCH_BIT: u64 = 1 << 63;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RankOp {
    /// Refused once the head has closed, failed or ended.
    Join(TaskId),
    /// The head's command has exited 0, so each branch is to seal its outputs.
    Close,
    /// This branch changes nothing more. One that has failed sends [`RootOp::EndTask`](crate::RootOp::EndTask).
    Seal(TaskId, Box<Harvest>),
}

/// What a head or a branch waits for, in the order in which they come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Milestone {
    Closed,
    /// Every branch has sealed. The answer is the sum of their harvests.
    Sealed,
    /// The head's success is logged. It and each branch must then send [`QueueOp::Committed`](crate::QueueOp::Committed).
    Succeeded,
    /// Every branch has sent that.
    Committed,
    /// After a failure, no branch can change anything more.
    Over,
}

/// What branches have to show at their task's end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Harvest {
    pub sealed: Vec<Sealed>,
    /// As in [`Ending`](crate::Ending).
    pub read: Vec<GenId>,
    /// What they have opened of the files under `until`, each with the path that it is kept until.
    pub sources: Vec<(Name, GenId, MadeFrom)>,
    /// One has an output under a rule of its step.
    pub has_result: bool,
    /// One has lost something that it wrote.
    pub lacks_an_output: bool,
    pub mark: Option<Mark>,
    /// The versions of their match that they have opened.
    pub opened: Vec<Version>,
    /// As in [`Freed::Beside`](crate::Freed::Beside), like the next.
    pub side_inputs: Vec<Name>,
    pub other_matches: Vec<Name>,
}

/// What a head's node tells one that is to have a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kinship {
    pub head: TaskId,
    pub step: Arc<str>,
    pub launch: Launch,
    pub started: Started,
    /// If it is an attempt: its match's version, whether that is a file, and where it leads if it is a link.
    pub matched: Option<(Option<Version>, bool, Option<Name>)>,
}

impl Harvest {
    pub fn add(&mut self, other: Self) {
        self.sealed.extend(other.sealed);
        self.read.extend(other.read);
        self.sources.extend(other.sources);
        self.has_result |= other.has_result;
        self.lacks_an_output |= other.lacks_an_output;
        other.mark.inspect(|mark| _ = Mark::add(&mut self.mark, mark));
        self.opened.extend(other.opened);
        self.side_inputs.extend(other.side_inputs);
        self.other_matches.extend(other.other_matches);
    }
}

impl TaskId {
    /// The id of a branch, from a new one of its node's.
    pub fn for_branch(self) -> Self {
        Self { serial: self.serial | BRANCH_BIT, ..self }
    }

    pub fn is_branch(self) -> bool {
        self.serial & BRANCH_BIT != 0
    }
}
