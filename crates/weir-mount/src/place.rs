//! Where an entry is.

use weir_core::{DirId, Name};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub dir: DirId,
    pub name: Name,
    pub path: Name,
}
