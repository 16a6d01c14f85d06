//! What a success has opened beside its match, and where that is after a rename.

use serde::{Deserialize, Serialize};

use crate::Name;

/// See [`Freed::Beside`](crate::Freed::Beside).
#[derive(Serialize, Deserialize)]
pub(super) struct SideInputs {
    pub paths: Vec<Name>,
    /// The path that the match had.
    pub matched: Name,
    /// The last round in which the match was seen.
    pub round: u64,
}

impl SideInputs {
    /// Their paths if the match is now at `path`. Those in the folder that was renamed have moved with it.
    pub fn beside(&self, path: &Name) -> Vec<Name> {
        let (mut from, mut to) = (self.matched.clone(), path.clone());
        while from.split().1 == to.split().1 && !from.split().0.is_empty() {
            (from, to) = (from.split().0.into(), to.split().0.into());
        }
        let prefix = from.join(b"");
        let moved = |it: &Name| it.strip_prefix(&*prefix).map_or(it.clone(), |rest| to.join(rest));
        self.paths.iter().map(moved).collect()
    }
}
