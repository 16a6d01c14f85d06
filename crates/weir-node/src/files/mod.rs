//! Where a generation's bytes meet its record.

mod commit;
mod create;
mod open;

use std::ops::Deref;

use weir_data::Writing;

pub use self::open::Reader;
use crate::Node;

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
#[derive(Clone)]
pub struct Writer {
    node: Node,
    writing: Writing,
}

impl Deref for Writer {
    type Target = Writing;

    fn deref(&self) -> &Writing {
        &self.writing
    }
}
