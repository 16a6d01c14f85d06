//! Waiting: for what, for how long, and who is.

pub mod paths;
pub mod quiet;
pub mod resumed;
pub mod waiters;
pub mod wanting;
