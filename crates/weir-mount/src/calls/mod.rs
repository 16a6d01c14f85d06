//! What each file call does. Nothing here knows the kernel's protocol.

mod attributes;
mod close;
mod crowding;
mod following;
mod habits;
mod hard_links;
mod listing;
mod locking;
mod lookup;
mod names;
mod open;
mod opening;
mod placeholder;
mod queries;
mod read;
mod rename;
mod retry;
mod seating;
mod setattr;
mod write;

pub(crate) use attributes::{Attributes, BLOCK_BYTES, FileKind, size_shown};
pub(crate) use crowding::Crowd;
pub(crate) use following::Following;
pub(crate) use listing::{Listing, Stream};
pub(crate) use lookup::Found;
pub(crate) use open::{Access, Opened};
pub(crate) use read::ReadRequest;
pub(crate) use setattr::Changes;
pub(crate) use write::WriteRequest;
