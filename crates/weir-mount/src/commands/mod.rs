//! What the server and weir's own commands ask of the mount.

pub mod attempt;
mod blocked;
pub mod branch;
mod comeback;
mod ending;
mod fence;
mod for_task;
mod harvest;
pub mod mount;
mod outcome;
pub mod parts;
mod redirected;
mod restored;
mod retry;
pub mod run;
pub mod running;
mod share;
mod stopping;
