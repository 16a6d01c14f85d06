//! Open files.

pub mod appends;
pub mod handle;
pub mod sharing;
pub mod table;
