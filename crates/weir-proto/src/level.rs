//! Levels, by which adjacent releases run in one cluster. docs/architecture.md says how to add one.
//!
//! A level is one version of all that nodes send and log. Each node joins with the range that it
//! speaks, and the entry after which every member speaks a higher level raises the cluster to it.
//! Every message then carries that level, so whatever is of it reaches a node no sooner than the news.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// Nothing is known, or it is from before there were levels.
    pub const NONE: Self = Self(0);
    /// The first that a release speaks beside another.
    pub const FIRST: Self = Self(10);
    /// Requests share a message, as do replies. Only a lost one is sent again, and a task's end is pushed.
    pub const BATCHES: Self = Self(11);
    /// Files are freed, directories fire and copies go only on what can no longer be taken back.
    pub const SETTLED: Self = Self(12);
    /// Nodes hear only what they wait for, and a fence needs no answer. No earlier level is spoken beside it.
    pub const DIRECT: Self = Self(13);
}

/// A range of levels. It keeps this form in every release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

impl Levels {
    /// Those of this release.
    pub const SPOKEN: Self = Self { oldest: Level::DIRECT, newest: Level::DIRECT };

    /// Those of a node that the operator holds at `most`.
    pub fn up_to(most: Level) -> Result<Self, String> {
        let Self { oldest, newest } = Self::SPOKEN;
        match most >= oldest {
            true => Ok(Self { oldest, newest: newest.min(most) }),
            false => {
                Err(format!("this weir speaks {}, so it cannot be held at {most}", Self::SPOKEN))
            }
        }
    }

    /// The one that is spoken in a cluster that has reached `level`, if any is.
    pub fn at(self, level: Level) -> Option<Level> {
        Some(level.max(self.oldest)).filter(|&it| it <= self.newest)
    }

    /// The newest that both have.
    pub fn shared_with(self, other: Self) -> Option<Level> {
        Some(self.newest.min(other.newest)).filter(|&it| it >= self.oldest.max(other.oldest))
    }

    /// Refuses a node with these levels a place in a cluster that has reached `level`.
    pub fn check_reach(self, level: Level) -> Result<(), String> {
        self.at(level).map(drop).ok_or_else(|| {
            format!(
                "the cluster has risen to {level}, and this node speaks {self}; install a release \
                 that speaks {level}, or raise its --max-level"
            )
        })
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "level {}", self.0)
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "only {}", self.newest),
            false => write!(f, "levels {} to {}", self.oldest.0, self.newest.0),
        }
    }
}
