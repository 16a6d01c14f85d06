//! What a caller sees. That depends on its program, its task and its locks.

pub(crate) mod attempts;
pub mod guests;
pub mod inputs;
pub mod missing;
pub mod name_locks;
pub mod notes;
pub mod places;
pub mod programs;
pub mod restored;
pub mod retry;
pub mod sharing;
pub mod short;
pub mod stale;
pub mod taking;
pub mod tar;
pub mod until;
pub mod whereabouts;
