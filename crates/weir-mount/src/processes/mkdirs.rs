//! The `mkdir`s that a process's threads have announced.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, Entry, Name};

use crate::weak_collections::Member;

/// By thread.
pub(crate) type Mkdirs = Mutex<HashMap<u32, Mkdir>>;

pub(crate) struct Mkdir {
    pub dir: DirId,
    pub name: Name,
    /// Shared by all who are making a directory in `dir`: since when there have been any.
    pub company: Arc<Member<std::time::Instant>>,
    pub turn: Option<Turn>,
    pub stage: Stage,
}

pub(crate) enum Stage {
    Announced,
    /// The kernel has allowed the call, and it has been turned away.
    Postponed {
        mode: u16,
        unshown: Unshown,
    },
    /// Its directory exists, and the kernel has yet to be told.
    Made {
        entry: Box<Entry>,
        _unshown: Unshown,
    },
}

/// Shared by all who have announced one name.
pub(crate) type Rivals = Arc<tokio::sync::Mutex<()>>;
/// The others wait while it lives.
pub(crate) type Turn = Arc<(tokio::sync::OwnedMutexGuard<()>, Arc<Member<Rivals>>)>;

/// Shared by the calls that may yet show the kernel a new directory of one name.
pub(crate) type Unshown = Arc<Member<()>>;

/// Whether a thread is repeating its `mkdir` of this name, and so must find it missing.
pub(crate) fn is_hidden(mkdirs: &Mkdirs, tid: u32, dir: DirId, name: &Name) -> bool {
    let is_it =
        |it: &Mkdir| matches!(it.stage, Stage::Made { .. }) && (it.dir, &it.name) == (dir, name);
    mkdirs.lock().get(&tid).is_some_and(is_it)
}
