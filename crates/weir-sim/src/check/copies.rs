//! The rule for copies, which is checked whenever one goes.
//!
//! A copy goes only when its user or `keep` has removed the file, or when its successor is as safe:
//! committed, on enough nodes, and on disk if this one is. A synced copy in the overflow is as safe as any.

use weir_core::{DirId, GenId, Generation, NodeId, State};

use super::Ledger;

impl Ledger {
    pub fn wanted(&self, id: GenId) -> usize {
        self.generations.get(&id).map_or(2, |record| record.wanted)
    }

    pub fn may_be_lost(&self, id: GenId) -> bool {
        self.may_lose && !(self.spares_three_copies && self.wanted(id) == 3)
    }

    /// Whether weir itself, and no fault, took its last copy.
    pub(super) fn was_discarded(&self, id: GenId) -> bool {
        self.generations.get(&id).is_some_and(|record| record.last_discard.is_some())
    }

    /// A file that a rename has brought under a rule has that rule's copies before anybody sees it there,
    /// unless it had been lost.
    pub(super) fn saw_named(&mut self, dir: DirId, name: &[u8], file: &Generation) {
        let (id, wanted) = (file.id, self.wanted_at(dir, name));
        let Some(record) = self.generations.get(&id).filter(|it| it.wanted < wanted) else {
            return;
        };
        if !matches!(file.state, State::Committed(_)) || !self.is_needed(id) {
            return;
        }
        if record.copies.len() >= wanted {
            self.edit(id, |record| record.wanted = wanted);
        } else if record.destroyed_at.is_empty() && !record.copies.is_subset(&self.retired) {
            self.broken(
                "commit",
                format!("{id} was renamed with copies only on {:?}", record.copies),
            );
        }
    }

    pub fn put_on_disk(&mut self, id: GenId, node: NodeId) {
        self.edit(id, |record| _ = record.on_disk.insert(node));
    }

    pub fn is_on_disk(&self, id: GenId, node: NodeId) -> bool {
        self.generations.get(&id).is_some_and(|record| record.on_disk.contains(&node))
    }

    pub fn is_in_overflow(&self, id: GenId) -> bool {
        self.overflow.iter().any(|file| file.0 == id)
    }

    pub fn copied(&mut self, id: GenId, node: NodeId) {
        self.edit(id, |record| {
            record.copies.insert(node);
            record.ever_held_by.insert(node);
        });
    }

    pub fn destroyed(&mut self, id: GenId, node: NodeId) {
        let now = self.now;
        self.edit(id, |record| {
            record.copies.remove(&node);
            record.on_disk.remove(&node);
            record.destroyed_at.push(now);
        });
    }

    /// `is_healthy` if this is the home's own copy, and it is still being written.
    pub fn discarded(&mut self, id: GenId, node: NodeId, is_whole: bool, is_healthy: bool) {
        let was_on_disk = self.is_on_disk(id, node);
        self.edit(id, |record| _ = (record.copies.remove(&node), record.on_disk.remove(&node)));
        let Some(record) = self.generations.get(&id).filter(|_| self.is_needed(id)) else { return };
        if self.is_in_overflow(id) {
            return;
        }
        // The catalog cannot know of a copy that has only just been destroyed.
        let unnoticed = record.destroyed_at.iter().filter(|&&at| self.now < at + self.timeout * 3);
        let unnoticed = unnoticed.count();
        let is_too_few = is_whole && record.copies.len() + unnoticed < record.wanted;
        let is_last_on_disk = is_whole && was_on_disk && record.on_disk.len() + unnoticed == 0;
        let is_last = is_whole && record.copies.is_empty() && record.is_committed();
        if is_healthy || (is_too_few && record.is_committed()) {
            self.forgot("copies", format!("node {} discarded {id}, which is needed", node.0));
        } else if is_last_on_disk && record.is_committed() {
            self.forgot("disks", format!("node {} discarded the last {id} on a disk", node.0));
        } else if is_too_few {
            self.edit(id, |record| record.suspect_discard = Some(node));
        }
        if is_last {
            self.edit(id, |record| record.last_discard = Some(node));
        }
    }
}
