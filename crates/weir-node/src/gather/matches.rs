//! Which of a directory's names a pattern with wildcards matches, found without its whole view.
//!
//! A node that waits for a scan is sent the members' names anyway. So it need hear no more of the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_core::{DirId, DirView, Name};
use weir_rules::Pattern;

use crate::Node;

/// Each new version of the members is gone through whole, so a larger directory is better followed by its changes.
const MOST_MEMBERS: usize = 16 << 10;

pub(super) struct Matches {
    pattern: Arc<Pattern>,
    dir_path: Name,
    /// That of the members that were last gone through.
    version: Option<u64>,
    names: Arc<BTreeSet<Name>>,
    /// Whether those were the members that the directory has fired with.
    pub is_final: bool,
}

impl Matches {
    pub fn new(pattern: Arc<Pattern>, dir_path: Name) -> Self {
        Self { pattern, dir_path, version: None, names: Arc::default(), is_final: false }
    }

    /// The names that have matched so far, or lead to some that may. `None` if the whole view is to be used.
    pub async fn find(&mut self, node: &Node, dir: DirId) -> Option<Arc<BTreeSet<Name>>> {
        let was_final = self.is_final;
        let look = |view: &DirView| {
            let fired = view.known_names().map(|_| view.info().fired)?;
            Some((fired, (fired && !was_final).then(|| view.snapshot_of_members())))
        };
        let (fired, mut members) = node.look(dir, look).await?;
        self.is_final = fired;
        if !fired
            && let Some((version, so_far)) = node.members_so_far(dir)
            && self.version.replace(version) != Some(version)
        {
            members = Some(so_far);
        }
        if let Some(members) = members {
            for (nth, (name, _)) in members.entries().enumerate() {
                let path = Some(self.dir_path.join(&name)).filter(|_| nth < MOST_MEMBERS)?;
                if self.pattern.matches(&path) || self.pattern.can_match_below(&path) {
                    Arc::make_mut(&mut self.names).insert(name);
                }
            }
        }
        Some(self.names.clone())
    }
}
