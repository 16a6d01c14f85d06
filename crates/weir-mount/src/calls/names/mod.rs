//! The calls that make, change, remove and list names.

pub mod announced;
pub mod hard_links;
pub mod listing;
pub mod make;
pub mod new_rule;
pub mod postponed;
pub mod remove;
pub mod rename;
pub mod restored;
pub mod saving;
mod stranded;
mod twin_locks;
mod unfinished;
pub mod unruled;
