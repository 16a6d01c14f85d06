//! Waiting: for what, for how long, and who is.

pub mod paths;
pub mod resumed;
pub mod waiters;
pub mod wanting;
