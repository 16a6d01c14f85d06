//! Which files have lately been changed. A handle on one that has since been removed has no entry to tell it.
//!
//! None of this is stored, and no command depends on it. A replica answers only for what it has seen.

use std::collections::VecDeque;

use crate::{Entry, GenId};

const REMEMBERED: usize = 1024;

#[derive(Default)]
pub struct Rewrites {
    /// Oldest first: a generation that was written over, and the version of that.
    latest: VecDeque<(GenId, u64)>,
    /// None is missing that came after this version.
    whole_after: Option<u64>,
    /// Oldest first: a generation that was its file's last when that left a name, and the version of that.
    left: VecDeque<(GenId, u64)>,
}

impl Rewrites {
    /// Comes before each command.
    pub fn watch(&mut self, version: u64) {
        self.whole_after.get_or_insert(version);
    }

    pub fn note(&mut self, old: GenId, version: u64) {
        if self.latest.len() == REMEMBERED {
            self.whole_after = self.latest.pop_front().map(|forgotten| forgotten.1);
        }
        self.latest.push_back((old, version));
    }

    /// For each change of what has a name.
    pub fn note_leaving(&mut self, old: Option<&Entry>, new: Option<&Entry>, version: u64) {
        let old = old.filter(|old| new.is_none_or(|new| new.inode != old.inode));
        if let Some(file) = old.and_then(Entry::file) {
            if self.left.len() == REMEMBERED {
                self.left.pop_front();
            }
            self.left.push_back((file.current.id, version));
        }
    }

    /// See [`crate::Query::Unchanged`].
    pub fn is_unchanged(&self, shown: GenId, since: Option<u64>) -> bool {
        let left_at = self.left.iter().rfind(|left| left.0 == shown).map(|left| left.1);
        let since = since.map(|since| since.max(left_at.unwrap_or(0)));
        self.latest.iter().all(|rewrite| rewrite.0 != shown)
            && since.is_none_or(|since| self.whole_after.is_some_and(|it| it <= since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, NodeId};

    #[test]
    fn a_rewrite_that_may_have_been_forgotten_counts_as_one() {
        let id = |serial| GenId { home: Incarnation::new(NodeId(0), 2), serial };
        let mut rewrites = Rewrites::default();
        assert!(!rewrites.is_unchanged(id(0), Some(5)));
        rewrites.watch(5);
        assert!(rewrites.is_unchanged(id(0), Some(5)));
        rewrites.note(id(0), 6);
        assert!(!rewrites.is_unchanged(id(0), None) && rewrites.is_unchanged(id(1), Some(5)));
        (0..REMEMBERED).for_each(|_| rewrites.note(id(2), 9));
        assert!(!rewrites.is_unchanged(id(0), Some(5)));
    }
}
