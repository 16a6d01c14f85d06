//! What file calls decide and wait for, as async code over a [`Host`] and a [`Caller`].
//!
//! The server and the simulator run this same code. So it has no I/O, clock, thread or randomness of
//! its own, and each `select!` in it is `biased`: a seed must replay exactly.

mod abandoned;
pub mod awaiting;
mod caller;
pub mod commit_rules;
pub mod endings;
mod errands;
pub mod error;
mod fences;
mod files;
mod fs;
mod host;
pub mod inputs;
mod last_names;
pub mod listing;
mod locks;
mod more_copies;
mod names;
pub mod open;
mod replacing;
mod restore;
pub mod stat;
pub mod stores;
mod task;
mod trees;
mod views;

pub use caller::{Awaited, Caller};
pub use fences::in_name_of;
pub use files::{RestingWriter, Writer};
pub use fs::Fs;
pub use host::{Host, Writing};
pub use last_names::LastNames;
pub use locks::NodeLock;
pub use replacing::BEYOND_ALLOWANCE;
pub use restore::{Leftovers, TakenBack};
pub use task::{Earlier, Identity, Spared};
pub use trees::Walked;
pub use views::Missing;
