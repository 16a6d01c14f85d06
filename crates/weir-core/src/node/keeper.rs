//! Keeping this node's bookmarks up with its replicas.

use std::time::Duration;

use crate::{Bookmarks, Config, Effect, GroupId, TICK};
use weir_proto::bookmark::Bookmark;
use weir_proto::outbox::Outbox;

/// Each node writes its bookmarks once a tick at most, for every so many nodes that share a folder.
const NODES_A_TICK: usize = 8;

/// A `data_dir` in memory starts empty after every boot.
const MOST_ABANDONED: usize = 64;

/// A node's bookmarks, and when its shell is given them.
pub(crate) struct Keeper {
    bookmarks: Bookmarks,
    /// The groups that this process has taken part in.
    followed: Vec<GroupId>,
    /// This process started with an empty disk.
    was_blank: bool,
    /// The root group's lineage, once this process knows it.
    pub founding: Option<u64>,
    has_changed: bool,
    next_at: Duration,
    /// Those to be written next, once this batch of the log is durable.
    waiting: Option<(u64, Bookmarks)>,
}

impl Keeper {
    pub fn new(bookmarks: Bookmarks, was_blank: bool) -> Self {
        let (followed, founding, has_changed, next_at) = Default::default();
        Self { bookmarks, followed, was_blank, founding, has_changed, next_at, waiting: None }
    }

    /// Whether the cluster has started empty since a disk of this founding was last seen.
    pub fn is_abandoned(&self, founding: u64) -> bool {
        self.bookmarks.abandoned.contains(&founding)
    }

    pub fn note_founding(&mut self, new: u64) {
        self.founding = Some(new);
        let Bookmarks { founding, abandoned, .. } = &mut self.bookmarks;
        let old = std::mem::replace(founding, new);
        self.has_changed |= old != new;
        if self.was_blank && old != new && old != 0 {
            abandoned.insert(0, old);
            abandoned.truncate(MOST_ABANDONED);
        }
    }

    pub fn get(&self, group: GroupId) -> Option<Bookmark> {
        self.bookmarks.groups.get(&group).copied()
    }

    /// A bookmark goes back only to another lineage.
    pub fn note(&mut self, group: GroupId, mut new: Bookmark) {
        let old = self.get(group).filter(|old| old.lineage == new.lineage);
        if let Some(old) = old {
            new.committed = new.committed.max(old.committed);
            new.changed = new.changed.max(old.changed);
        }
        if old != Some(new) {
            self.bookmarks.groups.insert(group, new);
            self.has_changed = true;
        }
        if !self.followed.contains(&group) {
            self.followed.push(group);
        }
    }

    /// The group is being founded, so what is known of an earlier one says nothing about it.
    pub fn forget(&mut self, group: GroupId) {
        self.has_changed |= self.bookmarks.groups.remove(&group).is_some();
    }

    /// If a replica `is_ahead` of its disk, they wait for that. After a crash, a bookmark that was ahead of
    /// the log would have the disk taken for an old copy.
    pub fn advance(&mut self, is_ahead: bool, config: &Config, out: &mut Outbox) {
        if self.has_changed && self.waiting.is_none() && out.is_due(self.next_at) {
            self.has_changed = false;
            self.next_at = out.now + TICK * config.nodes.len().div_ceil(NODES_A_TICK) as u32;
            let batch = if is_ahead { out.last_batch() } else { 0 };
            self.waiting = Some((batch, self.bookmarks.clone()));
        }
        if let Some((_, bookmarks)) = self.waiting.take_if(|(batch, _)| out.is_durable(*batch)) {
            out.emit(Effect::Bookmarks(bookmarks));
        }
    }

    /// For a server that will take no further part.
    pub fn last(&self) -> Bookmarks {
        let mut last = self.bookmarks.clone();
        for (group, bookmark) in &mut last.groups {
            bookmark.is_final |= self.followed.contains(group);
        }
        last
    }
}
