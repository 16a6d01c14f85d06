//! The links to input folders that a task has followed. The kernel's later calls name only their targets.

use std::collections::HashMap;

use parking_lot::Mutex;
use weir_core::Name;
use weir_fs::inputs::parts::InputLink;

const MOST_LINKS: usize = 4096;

/// Each link's path, by its target.
#[derive(Default)]
pub(crate) struct InputLinks(Mutex<HashMap<Name, Name>>);

impl InputLinks {
    /// False if there is no room.
    pub fn note(&self, link: &InputLink) -> bool {
        let mut links = self.0.lock();
        let has_room = links.len() < MOST_LINKS || links.contains_key(&link.target);
        links.extend(has_room.then(|| (link.target.clone(), link.path.clone())));
        has_room
    }

    pub fn over(&self, path: &Name) -> Option<InputLink> {
        let links = self.0.lock();
        let (target, path) = path.ancestors().find_map(|top| links.get_key_value(top))?;
        Some(InputLink { path: path.clone(), target: target.clone() })
    }
}
