//! The types of a shard's `thinned`, as requests name them.

use super::Action;
use super::Errand;
use crate::Name;
use serde::Deserialize;
use serde::Serialize;

/// In logs before edition 5: another task's name that a task has deleted, or moved away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gone {
    pub path: Name,
    /// See [`Errand::number`].
    pub number: u64,
    pub is_folder: bool,
    pub was_makers: bool,
}

impl Gone {
    /// What takes it out of the copy of `top`, if the mount still has that.
    pub fn errand(&self, top: Name) -> Errand {
        let action = if self.is_folder { Action::WithdrawFolder } else { Action::SetAside };
        Errand { only_with: Some(top), ..Errand::new(self.path.clone(), self.number, action) }
    }
}
