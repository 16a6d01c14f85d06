//! The types of a shard's `ops`, as requests name them.

use super::LastVersion;
use super::Unsound;
use crate::Attempt;
use crate::DirId;
use crate::Failure;
use crate::Incarnation;
use crate::Name;
use crate::output::Output;
use serde::Deserialize;
use serde::Serialize;
use std::sync::Arc;

impl Record {
    pub fn has_author(&self, task: Attempt) -> bool {
        self.authors.iter().any(|&(author, _)| author == task)
    }

    pub fn fail(&mut self, task: Option<Attempt>, failure: Arc<Failure>) {
        self.authors.retain(|&(author, _)| Some(author) != task);
        if self.failures.iter().all(|(known, _)| *known != task) {
            // The first is shown, and one that no repeat can mend says the most.
            self.failures.insert(task.map_or(0, |_| self.failures.len()), (task, failure));
        }
    }
}

pub fn failure(cause: String, output: &Output) -> Arc<Failure> {
    Arc::new(Failure { cause, at_ns: output.at_ns, safe_bytes: 0 })
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Where its entry is, or last was.
    pub place: (DirId, Name),
    /// The tasks that have begun and have not sealed, with their nodes.
    pub authors: Vec<(Attempt, Incarnation)>,
    /// The tasks that have failed in it, and whose repeats have not come. `None` stands for one that has no repeat.
    pub failures: Vec<(Option<Attempt>, Arc<Failure>)>,
    pub unsound: Unsound,
    /// The last that has committed, or 0.
    pub version: u64,
    pub has_changed: bool,
    /// Kept from the beginning of the next version until that commits.
    pub last: Option<Box<LastVersion>>,
    /// A digest of what was saved last, and where.
    pub saved: u64,
}
