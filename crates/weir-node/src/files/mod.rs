//! Where a generation's bytes meet its record.

mod commit_or_fail;
mod create;
mod open;
mod room;
mod successors;

use std::ops::Deref;

pub use self::open::Reader;
pub use self::room::Short;
use crate::Node;

/// A generation that grows on this node. It must be committed or failed: dropping it does neither.
#[derive(Clone)]
pub struct Writer {
    node: Node,
    writing: weir_data_io::Writer,
}

/// What is left of a [`Writer`] while its file is closed.
pub struct RestingWriter(weir_data_io::RestingWriter);

impl Writer {
    /// See [`weir_data_io::Writer::rest`].
    pub fn rest(&self) -> Option<RestingWriter> {
        self.writing.rest().map(RestingWriter)
    }
}

impl RestingWriter {
    pub fn stored_bytes(&self) -> u64 {
        self.0.stored_bytes()
    }

    pub fn wake(&self, node: &Node) -> Writer {
        Writer { node: node.clone(), writing: self.0.wake() }
    }
}

impl Deref for Writer {
    type Target = weir_data_io::Writer;

    fn deref(&self) -> &weir_data_io::Writer {
        &self.writing
    }
}
