//! Open directories.

pub mod item;
pub mod open;
pub mod stream;
