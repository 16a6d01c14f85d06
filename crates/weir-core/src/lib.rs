//! weir's protocol, with no I/O, clock or randomness of its own.
#![allow(dead_code)]

mod change;
mod entry;
mod ids;
mod io;
mod request;
mod roster;

pub use entry::*;
pub use ids::*;
pub use io::*;
pub use request::*;
pub use roster::*;

/// What one node's core says to another's.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Message;
