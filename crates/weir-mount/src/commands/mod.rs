//! What weir's own commands ask of the mount.

mod blocked;
pub mod run;
