//! What a caller sees. That depends on its program, its task's earlier attempts and its locks.

pub mod ahead;
mod consumed;
pub mod fillers;
pub mod filling;
pub mod guests;
pub mod inputs;
pub mod missing;
pub mod name_locks;
pub mod notes;
pub mod places;
pub mod programs;
pub mod retry;
mod scans;
pub mod sharing;
pub mod stale;
pub mod tar;
pub mod whereabouts;
