//! The types of a shard's `authors`, as requests name them.

use super::Record;
use super::Unsound;
use crate::Attempt;
use crate::DirId;
use crate::Incarnation;
use crate::Name;

impl Record {
    pub fn new(place: (DirId, Name), author: Option<Writer>, unsound: Unsound) -> Self {
        let (authors, (failures, version, last, saved)) =
            (Vec::from_iter(author), Default::default());
        Self { place, authors, failures, unsound, version, has_changed: true, last, saved }
    }
}

/// A task, and its node.
pub type Writer = (Attempt, Incarnation);
