//! The types of a shard's `kept`, as requests name them.

use crate::DirId;
use crate::Former;
use crate::Meta;
use crate::Name;

impl Former {
    pub fn at(place: Option<(DirId, Name)>, meta: Meta) -> Self {
        Self { place, meta, was_changed: false }
    }
}
