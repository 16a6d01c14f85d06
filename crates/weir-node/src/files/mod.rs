//! Where a generation's bytes meet its record.

mod commit;
mod create;
mod open;

use std::ops::Deref;

use weir_data::{RestingWriting, Writing};

pub use self::open::Reader;
use crate::Node;

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
#[derive(Clone)]
pub struct Writer {
    node: Node,
    writing: Writing,
}

/// What is left of a [`Writer`] while its file is closed.
pub struct RestingWriter(RestingWriting);

impl Writer {
    /// See [`Writing::rest`].
    pub fn rest(&self) -> Option<RestingWriter> {
        self.writing.rest().map(RestingWriter)
    }
}

impl RestingWriter {
    pub fn wake(&self, node: &Node) -> Writer {
        Writer { node: node.clone(), writing: self.0.wake() }
    }
}

impl Deref for Writer {
    type Target = Writing;

    fn deref(&self) -> &Writing {
        &self.writing
    }
}
