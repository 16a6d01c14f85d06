//! On how many nodes a file is kept.

use serde::{Deserialize, Serialize};

use crate::Pipeline;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Copies {
    // Every file's record has one of these names.
    #[default]
    #[serde(rename = "2")]
    Two = 2,
    #[serde(rename = "3")]
    Three = 3,
}

impl Copies {
    pub fn count(self) -> usize {
        self as usize
    }

    /// Whether so many nodes are enough.
    pub fn are_met_by(self, holders: usize) -> bool {
        holders >= self.count()
    }

    /// How many nodes may be lost at once.
    pub fn losses(self) -> usize {
        self.count() - 1
    }

    /// How many voters keep a majority through those losses, and so how many nodes a cluster needs.
    pub fn voters(self) -> usize {
        2 * self.losses() + 1
    }
}

impl Pipeline {
    pub fn copies(&self, path: &[u8]) -> Copies {
        // A name with no rule is part of a store, if a rule matches a folder above it.
        let rule = (self.most_copies() > Copies::default()).then(|| self.nearest_file_rule(path));
        rule.flatten().map_or(Copies::default(), |rule| rule.copies)
    }

    /// The most that any rule asks for.
    pub fn most_copies(&self) -> Copies {
        self.files.iter().map(|rule| rule.copies).max().unwrap_or_default()
    }

    /// Whether a file at or below `path` may need more than the default.
    pub fn adds_copies_within(&self, path: &[u8]) -> bool {
        let mut rules = self.files.iter().filter(|rule| rule.copies > Copies::default());
        rules.any(|rule| rule.path.matches(path) || rule.path.can_match_below(path))
    }
}
