//! How far each group had come when this node last took part, kept apart from its disk.
//!
//! A log cannot show that it is an old copy, and an empty disk cannot say what it held. A bookmark
//! can. It names a committed entry, so a log that does not reach it lacks a commit. It may trail by
//! a moment, or be missing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::GroupId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmarks {
    pub(crate) groups: BTreeMap<GroupId, Bookmark>,
    /// The root group's lineage when this node was last a member, or 0.
    pub(crate) founding: u64,
    /// Earlier ones that ended because every disk was empty. Nobody has discarded their files.
    pub(crate) abandoned: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// Tells this founding of the group from any other.
    pub lineage: u64,
    /// The term and index of an entry.
    pub committed: (u64, u64),
    /// Those of the last entry that did more than upkeep, or of a later one.
    pub changed: (u64, u64),
    /// The server stopped there in good order, so this does not trail.
    pub is_final: bool,
}
