//! Small programs that each load a file system in one way.

pub mod listing;
pub mod polling;
pub mod records;
pub mod streams;
pub mod tcp;
