//! One server: the sockets, clocks and disks around [`weir_core::Core`], and the API above it.
//!
//! Any thread may give the core an input or read its views, under one mutex (`shell`). One task
//! (`core_effects`) then polls it and carries out its effects in order.

mod clock;
mod core_effects;
pub mod coverage;
mod crews;
mod data_dir;
mod disk;
mod files;
mod gather;
mod host;
mod level;
mod linger;
mod links;
mod log;
mod node;
mod overflow;
mod pace;
mod rank;
mod relief;
mod replacing;
mod reserve;
mod save;
pub mod scout;
mod shell;
mod spare_threads;
mod standby;
mod tasks;
mod views;
mod watchers;

pub use crate::spare_threads::keep_spare_threads;
pub use clock::wall_ns;
pub use data_dir::{check_data_dir, count_remains, discard, stored_level};
pub use files::{Oldest, Reader, Short};
pub use gather::Gatherer;
pub use host::{NodeLock, RestingWriter, Writer};
pub use linger::Linger;
pub use log::discard_bookmarks;
pub use node::{Node, Parts};
pub use overflow::claim::{CLAIM_NAME, check_claim, note_mount_point};
pub use pace::changed_pace;
pub use rank::{may_feed, rank, ranking};
pub use save::{Doubt, check_is_mounted, check_is_not_bare};
pub use views::{Changes, Observer};
pub use weir_data_io::{Parked, ReadError, Reading, WriteError};
pub use weir_fs::{Leftovers, Missing, TakenBack, Walked, awaiting, endings};
pub use weir_store::{Held, Loan, Usage, admission};
