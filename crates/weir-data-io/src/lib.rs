//! A file's bytes between nodes: the connections, threads and timers around `weir-data-logic`, which
//! makes the decisions.
//!
//! A [`Writer`] puts bytes in its home's store, and they stream to the node with the second copy. A
//! [`Reading`] is served from this node's copy if it has one, and otherwise through a cache.
//!
//! A module uses only those below it here.
//!
//! | Module | Its job |
//! |---|---|
//! | `data`, `writer`, `reading` | What the node and its programs call |
//! | `dispatch` | What the links call |
//! | `durable`, `salvage`, `scrub`, `rescue` | When a copy may go, what survives of a failed file, finding damage, and open files whose holders go |
//! | `repaired`, `spread` | Making a repaired copy, and the best of a failed file, as safe as what was lost |
//! | `remains`, `holders` | Copies that are not whole, and simple calls to other holders |
//! | `files` | Each generation's decisions under their lock, and carrying them out |
//! | `marks` | What incomplete files lack, which goes ahead of their bytes |
//! | `host`, `catalog` | What those decisions can see of the node |
//! | `link`, `wire` | The connections that files share |
//! | `timers`, `tasks` | Time and threads |
//!
//! Locks are taken in this order: a writer's turn, a link's outgoing half, a file, and then any one
//! of the others.

mod catalog;
mod data;
mod dispatch;
mod durable;
mod files;
mod holders;
mod host;
mod link;
mod marks;
mod reading;
mod remains;
mod repaired;
mod rescue;
mod salvage;
mod scrub;
mod spread;
mod tasks;
mod timers;
mod wire;
mod writer;
mod writing;

pub use catalog::{Catalog, Source};
pub use data::{Data, Stats, Troubles};
pub use marks::Marks;
pub use reading::{Parked, Reading};
pub use salvage::Survivor;
pub use weir_data_logic::{Favoured, Gather, ReadError, RepairError, WriteError};
pub use writer::{RestingWriter, Writer};
