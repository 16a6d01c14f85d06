//! A file's bytes between nodes: the connections, threads and timers around `weir-transfer`, which
//! makes the decisions.
//!
//! A [`Writing`] puts bytes in its home's store, and they stream to the node with the second copy. A
//! [`Reading`] is served from this node's copy if it has one, and otherwise through a cache.
//!
//! | Module | Its job |
//! |---|---|
//! | `api`, `writing`, `reading` | What the node and its programs call |
//! | `file` | One generation's decisions under their lock, and carrying them out |
//! | `engine`, `table` | All the files, their timers, and what they can see of the node |
//! | `link`, `wire` | The connections that they share |
//! | `mend`, `salvage`, `durable` | Rare requests to other holders, which are simple calls |
//!
//! Locks are taken in this order: a writer's turn, a link's outgoing half, a file, and then any one
//! of the others.

mod api;
mod durable;
mod engine;
mod file;
mod link;
mod mend;
mod reading;
mod salvage;
mod table;
mod wire;
mod writing;

pub use api::{Catalog, Data, Source, Stats, Troubles};
pub use reading::{Parked, Reading};
pub use weir_transfer::{Gather, ReadError, RepairError, WriteError};
pub use writing::{RestingWriting, Writing};
