//! Open files.

pub mod handle;
pub mod sharing;
pub mod table;
