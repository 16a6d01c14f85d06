//! A file that grows on this node, from its create to its commit or failure.

mod deaths;
mod draft;
mod ending;
mod wanting;

pub(crate) use deaths::Close;
pub(crate) use draft::{Draft, Hold};
pub(crate) use weir_tasks::Terms;
