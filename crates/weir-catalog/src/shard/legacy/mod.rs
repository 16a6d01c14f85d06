//! What is kept only for the logs and snapshots of earlier releases.
//!
//! An entry must replay as it first ran. So the log says which [edition](crate::Following::edition) of the
//! rules its later entries go by.

mod edition_1;
mod edition_4;
mod editions;
mod format_1;
pub(super) mod grants;

pub(super) use edition_4::as_meant;
pub use format_1::UnpackedShard;
