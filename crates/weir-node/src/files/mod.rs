//! Where a generation's bytes meet its record. Its create and its commit are in `weir-fs`.

mod open;
mod progress;
mod room;

pub use self::open::Reader;
pub use self::room::{Oldest, Short};
pub(crate) use self::room::{ScanFolders, least_oldest_rank};
