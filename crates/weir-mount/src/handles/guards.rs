//! What a reading handle keeps so that its program does not take a part of a file for the whole.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{DirView, GenId, State};
use weir_node::Node;
use weir_node::awaiting::{Place, await_settled};

#[derive(Default)]
pub(crate) struct Guards {
    /// In a step that handles errors: the end of the last large call, whose bytes were all written.
    pub awaited_to: Option<AtomicU64>,
    /// The size that its process was told while the file grew, if it has grown since.
    pub told_bytes: Option<u64>,
    /// Where the furthest read has ended, under `told_bytes`.
    pub reached: AtomicU64,
    pub commit: Option<CommitInPlace>,
    /// Where a read has last found no sound copy. Its program may have got only a short count.
    pub unreadable_at: Mutex<Option<u64>>,
}

/// Whether a file that is followed has committed under the name by which it was opened.
pub(crate) struct CommitInPlace {
    seen: Arc<OnceLock<()>>,
    _watch: AbortOnDropHandle<()>,
}

impl CommitInPlace {
    pub fn watch(node: &Node, place: &Place, id: GenId) -> Self {
        let (node, place, seen) = (node.clone(), place.clone(), Arc::new(OnceLock::new()));
        let noted = seen.clone();
        let watch = tokio::spawn(async move {
            let entry = await_settled(&node, &place, id).await;
            let settled = entry.as_ref().and_then(|entry| entry.generation(id));
            if settled.is_some_and(|it| matches!(it.state, State::Committed(_) | State::Freed(_)))
                && node.try_look(place.dir, |view| has_left(view, &place)) != Some(true)
            {
                noted.get_or_init(|| ());
            }
        });
        Self { seen, _watch: AbortOnDropHandle::new(watch) }
    }

    pub fn is_seen(&self) -> bool {
        self.seen.get().is_some()
    }
}

/// Whether the folder of `place` has had another path since.
pub(crate) fn has_left(folder: &DirView, place: &Place) -> bool {
    *folder.info().path != *place.path.split().0
}
