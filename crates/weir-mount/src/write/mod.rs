//! A file that grows on this node, from its create to its commit or failure.

mod draft;
mod progress;
mod start;

pub(crate) use draft::{Draft, Hold};
pub(crate) use progress::Terms;
pub(crate) use start::{BUSY_GRACE, Origin, committed_bytes};
