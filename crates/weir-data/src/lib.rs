//! How a file's bytes move between nodes.
//!
//! A [`Writing`] puts bytes in its home's store, and a *push* streams them to the node with the
//! second copy. A [`Reading`] is served from this node's copy if it has one. Otherwise a *fetch*
//! asks another node for ranges, which *serves* them into a cache here.
//!
//! | Module | Its end of the exchange |
//! |---|---|
//! | `writing`, `second`, `placement` | The home: writes, and who gets the second copy |
//! | `push` → `keep` | Sending and receiving a copy to keep, for a commit or a `repair` |
//! | `serve` → `fetch` | Sending and receiving ranges for a `reading` |
//! | `pins` | Keeping a file open at the holders that it is not read from |
//! | `mend` | Replacing a damaged piece of a copy with the other holder's |
//! | `link` | The connections that all of these share |
//!
//! Everything about one generation sits behind one lock, in `file`. Locks are taken in this order:
//! a writer's turn, a link's outgoing half, a file, and then any one of the others.

mod api;
mod durable;
mod engine;
mod fetch;
mod file;
mod flow;
mod keep;
mod link;
mod mend;
mod parked;
mod pins;
mod placement;
mod push;
mod reading;
mod repair;
mod salvage;
mod second;
mod serve;
mod table;
mod wire;
mod writing;

pub use api::{Catalog, Data, ReadError, Source, Stats, WriteError};
pub use reading::{Parked, Reading};
pub use wire::Folder;
pub use writing::Writing;
