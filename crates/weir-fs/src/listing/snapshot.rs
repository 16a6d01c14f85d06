//! A directory's names at one moment, and a listing's place among them.

use weir_core::{DirView, Name};

use crate::listing::item::Item;

/// It shares its memory with the node's view, and with every other listing.
pub struct Snapshot {
    pub view: DirView,
    /// How many names came before the last request's first, and the last of those.
    pub passed: (usize, Option<Name>),
}

impl Snapshot {
    pub fn of(view: &DirView) -> Self {
        Self { view: view.snapshot(), passed: (0, None) }
    }

    /// For a listed reader.
    pub fn of_members(view: &DirView) -> Self {
        Self { view: view.snapshot_of_members(), passed: (0, None) }
    }

    /// Offers names from the `first` on, until `is_full`. False if there are none.
    pub fn offer(&mut self, first: usize, mut is_full: impl FnMut(&Item) -> bool) -> bool {
        if first < self.passed.0 {
            self.passed = (0, None);
        }
        let (passed, last) = self.passed.clone();
        let entries = self.view.entries_after(last.as_deref().unwrap_or_default());
        let mut entries = entries.peekable();
        for (name, _) in entries.by_ref().take(first - passed) {
            self.passed = (self.passed.0 + 1, Some(name));
        }
        let has_more = entries.peek().is_some();
        entries.any(|entry| is_full(&Item::of(entry)));
        has_more
    }
}
