//! Taking blobs' bytes to disk: to free memory, and so that a restart finds them.

mod batch;
mod check;
pub mod depth;
pub mod evictor;
pub mod saved;
pub mod savers;
pub mod victims;
pub mod writeback;
