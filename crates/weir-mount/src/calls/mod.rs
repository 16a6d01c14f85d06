//! What each file call does. Nothing here knows the kernel's protocol.

mod ahead;
mod attributes;
mod board;
mod call;
mod close;
mod hard_links;
mod known_programs;
mod listing;
mod locking;
mod lookup;
mod names;
mod open;
mod placeholder;
mod queries;
mod read;
mod removing;
mod rename;
mod retry;
mod saving;
mod setattr;
mod sharing;
mod shortcuts;
mod small_files;
mod start;
mod wait_limits;
mod write;

pub(crate) use attributes::{Attributes, BLOCK_BYTES};
pub(crate) use call::Call;
pub(crate) use lookup::Found;
pub(crate) use open::{Access, Opened};
pub(crate) use setattr::Changes;
pub(crate) use write::WriteRequest;
