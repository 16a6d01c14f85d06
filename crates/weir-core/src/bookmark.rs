//! How far each group had come when this node last took part, kept apart from its disk.
//!
//! A log cannot show that it is an old copy, and an empty disk cannot say what it held. A bookmark
//! can. It names a committed entry, so a log that does not reach it lacks a commit. It may trail by
//! a moment, or be missing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::outbox::Outbox;
use crate::{Config, Effect, GroupId, TICK};

/// Each node writes its bookmarks once a tick at most, for every so many nodes that share a folder.
const NODES_A_TICK: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmarks(BTreeMap<GroupId, Bookmark>);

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

/// A node's bookmarks, and when its shell is given them.
pub(crate) struct Keeper {
    bookmarks: Bookmarks,
    /// The groups that this process has taken part in.
    followed: Vec<GroupId>,
    has_changed: bool,
    next_at: Duration,
}

impl Keeper {
    pub fn new(bookmarks: Bookmarks) -> Self {
        Self { bookmarks, followed: Vec::new(), has_changed: false, next_at: Duration::ZERO }
    }

    pub fn get(&self, group: GroupId) -> Option<Bookmark> {
        self.bookmarks.0.get(&group).copied()
    }

    /// A bookmark goes back only to another lineage.
    pub fn note(&mut self, group: GroupId, mut new: Bookmark) {
        let old = self.get(group).filter(|old| old.lineage == new.lineage);
        if let Some(old) = old {
            new.committed = new.committed.max(old.committed);
            new.changed = new.changed.max(old.changed);
        }
        if old != Some(new) {
            self.bookmarks.0.insert(group, new);
            self.has_changed = true;
        }
        if !self.followed.contains(&group) {
            self.followed.push(group);
        }
    }

    /// The group is being founded, so what is known of an earlier one says nothing about it.
    pub fn forget(&mut self, group: GroupId) {
        self.has_changed |= self.bookmarks.0.remove(&group).is_some();
    }

    pub fn advance(&mut self, config: &Config, out: &mut Outbox) {
        if self.has_changed && out.is_due(self.next_at) {
            self.has_changed = false;
            self.next_at = out.now + TICK * config.nodes.len().div_ceil(NODES_A_TICK) as u32;
            out.emit(Effect::Bookmarks(self.bookmarks.clone()));
        }
    }

    /// For a server that will take no further part.
    pub fn last(&self) -> Bookmarks {
        let mut last = self.bookmarks.clone();
        for (group, bookmark) in &mut last.0 {
            bookmark.is_final |= self.followed.contains(group);
        }
        last
    }
}
