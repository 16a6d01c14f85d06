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

/// Nodes talk only to nodes with the same number.
pub const PROTOCOL_VERSION: u32 = 1;
/// The version of the records in a node's log.
pub const LOG_FORMAT: u32 = 1;
/// How often growing files' sizes are reported.
pub const PROGRESS_EVERY: std::time::Duration = std::time::Duration::from_millis(200);
