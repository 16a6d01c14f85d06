//! The `mkdir`s that a process's threads have announced.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, Name};

use crate::weak_collections::Member;

/// By thread.
pub(crate) type Mkdirs = Mutex<HashMap<u32, Mkdir>>;

pub(crate) struct Mkdir {
    pub dir: DirId,
    pub name: Name,
    /// Shared by all who are making a folder in `dir`: since when there have been any.
    pub company: Arc<Member<std::time::Instant>>,
    /// Its mode, once the kernel has allowed the call and it has been turned away.
    pub postponed: Option<u16>,
}
