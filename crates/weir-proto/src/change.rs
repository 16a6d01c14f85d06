//! The unit in which views are kept up to date.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    DirInfo, Entries, Entry, GenId, GroupId, Incarnation, Member, Name, NodeId, Progress, Rules,
    Shared, StepState,
};

/// A new value for one key of a directory or of the roster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Entry(Name, Option<Shared<Entry>>),
    Info(Shared<DirInfo>),
    Progress(GenId, Progress),
    Member(Member),
    #[serde(rename = "Seats")]
    Replicas(GroupId, Vec<NodeId>),
    Founders(Arc<Vec<Vec<Incarnation>>>),
    Rules(Rules),
    Step(Arc<str>, StepState),
    /// All of a directory's entries, in place of those that it had.
    Entries(Entries),
    SucceededAt(Arc<str>, Option<u64>),
    Nights(Arc<str>, crate::night::Nights),
    Fenced(crate::TaskId, Option<Arc<str>>),
    /// With none, the task is forgotten.
    Sealed(crate::TaskId, Vec<crate::Sealed>),
    Worked(Arc<str>, bool),
    Level(crate::Level),
    Provisional(Arc<str>, Option<bool>),
    Slow(NodeId, Option<crate::Slowness>),
    FirstRulesDate(Option<u64>),
}

impl Change {
    /// How many keys it sets.
    pub fn weight(&self) -> usize {
        match self {
            Self::Entries(entries) => entries.len(),
            _ => 1,
        }
    }
}

/// How many of a directory's names may change one by one. Beyond that, [`Change::Entries`] takes
/// less memory.
pub fn most_single_changes(entries: &Entries) -> usize {
    (entries.len() / 8).max(2)
}
