//! The unit in which views are kept up to date.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    DirInfo, Entry, GenId, GroupId, Incarnation, Member, Name, NodeId, Progress, Rules, StepState,
};

/// A new value for one key of a directory or of the roster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Change {
    Entry(Name, Option<Arc<Entry>>),
    Info(DirInfo),
    Progress(GenId, Progress),
    Member(Member),
    Seats(GroupId, Vec<NodeId>),
    Founders(Arc<Vec<Vec<Incarnation>>>),
    Rules(Rules),
    Step(Arc<str>, StepState),
}
