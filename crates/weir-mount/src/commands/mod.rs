//! What the server and weir's own commands ask of the mount.

pub mod blocked;
pub mod mount;
mod outcome;
pub mod run;
mod verdict;
