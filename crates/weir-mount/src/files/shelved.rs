//! A file that has been opened for a task before it asks. See [`weir_preload::shelf`].

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use weir_core::{GenId, Name};
use weir_node::awaiting::Place;
use weir_preload::shelf::Stock;

/// A task's shelf. The core's mutex may be taken before this one, and no other after it.
pub(crate) type Shelf = Arc<Mutex<Stock<Arc<Shelved>>>>;

pub(crate) struct Shelved {
    pub place: Place,
    pub version: GenId,
    pub bytes: u64,
    /// The path whose commit frees it.
    pub until: Option<Name>,
    /// 0 until the holder has looked it up.
    pub fuse_ino: AtomicU64,
}
