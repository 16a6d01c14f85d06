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
    pub groups: BTreeMap<GroupId, Bookmark>,
    /// The root group's lineage when this node was last a member, or 0.
    pub founding: u64,
    /// Earlier ones that ended because every disk was empty. Nobody has discarded their files.
    pub abandoned: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// Tells this founding of the group from any other.
    pub lineage: u64,
    /// The term and index of an entry.
    pub committed: (u64, u64),
    /// Those of the last entry that did more than upkeep, or of a later one.
    pub changed: (u64, u64),
    /// The server stopped there in good order, so this does not trail.
    pub is_final: bool,
    /// It has been put back from a backup, so it may trail by any time.
    #[serde(default)]
    pub is_restored: bool,
}

impl Bookmarks {
    /// For those that were found in another file than they were written to.
    pub fn restored(mut self) -> Self {
        for bookmark in self.groups.values_mut() {
            (bookmark.is_final, bookmark.is_restored) = (false, true);
        }
        self
    }
}
