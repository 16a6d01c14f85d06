//! A file that grows on this node, from its create to its commit or failure.
//!
//! A `close` is judged in `deaths`. Each fact goes through `Draft::update` to `weir_tasks::Growth`,
//! and once that has decided, `ending` logs the commit or the failure.

mod deaths;
mod draft;
mod ending;
mod wanting;

pub(crate) use deaths::Close;
pub(crate) use draft::{Draft, Hold};
pub(crate) use weir_tasks::Terms;
