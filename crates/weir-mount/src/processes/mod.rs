//! What the mount has learnt about the processes that call it. `weir-process` asks Linux.

pub mod callers;
pub mod comebacks;
pub mod last_lookups;
pub mod lost_holders;
pub mod mkdirs;
pub mod process;
pub mod second_walk;
