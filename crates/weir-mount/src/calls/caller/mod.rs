//! What a caller sees. That depends on its program, its task and its locks.

pub mod ancestors;
pub(crate) mod attempts;
pub mod comeback;
mod facts;
mod fillers;

pub mod guests;
pub mod handed_marks;
pub mod inputs;
pub mod kin;
pub mod name_locks;
pub mod notes;
pub mod places;
pub mod programs;
pub mod read_only;
pub mod sharing;
pub mod stale;
pub mod stores;
pub mod taking;
pub mod tar;
pub mod undeclared;
pub mod until;
pub mod whereabouts;
