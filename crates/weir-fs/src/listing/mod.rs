//! What a listing waits for, and what it gives.

mod in_place;
mod item;
mod ruled;
mod snapshot;
mod stream;
pub mod unruled;

pub use item::{FileKind, Item};
pub use ruled::await_members;
pub use snapshot::Snapshot;
pub use stream::Stream;
