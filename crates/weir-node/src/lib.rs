//! One server: the sockets, clocks and disks around [`weir_core::Core`], and the API above it.
//!
//! Any thread may give the core an input or read its views, under one mutex (`shell`). One task
//! (`core_effects`) then polls it and carries out its effects in order.

pub mod awaiting;
mod clock;
mod core_effects;
pub mod coverage;
mod data_dir;
mod disk;
mod errands;
mod fences;
mod files;
mod gather;
mod level;
mod linger;
mod links;
mod locks;
mod log;
mod names;
mod node;
mod overflow;
mod random;
mod rank;
mod relief;
mod removals;
mod replacing;
mod restore;
mod save;
pub mod scout;
mod shell;
mod standby;
mod tasks;
mod trees;
mod views;
mod watchers;

pub use clock::wall_ns;
pub use data_dir::{check_data_dir, count_remains, discard};
pub use files::{Reader, RestingWriter, Short, Writer};
pub use gather::Gatherer;
pub use linger::Linger;
pub use locks::NodeLock;
pub use log::discard_bookmarks;
pub use node::Node;
pub use rank::rank;
pub use removals::{Removal, Remover};
pub use restore::{Leftovers, TakenBack};
pub use save::Doubt;
pub use trees::Walked;
pub use views::{Changes, Missing, Observer};
pub use weir_data_io::{Parked, ReadError, Reading, WriteError};
pub use weir_store::{Held, Loan, Usage};
