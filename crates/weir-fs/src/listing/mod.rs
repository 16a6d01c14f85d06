//! What a listing gives: its items, and their stream from a directory that has not fired.

mod in_place;
mod item;
mod snapshot;
mod stream;

pub use in_place::while_in_place;
pub use item::{FileKind, Item};
pub use snapshot::Snapshot;
pub use stream::Stream;
