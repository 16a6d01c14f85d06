//! A file that is on a disk stays on one when it is replaced.
//!
//! The commit or rename that drops the old generation waits until the new one is on a disk too.
//! Otherwise a power cut in the next minute would lose both.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{Entry, GenId, Generation, Incarnation, State};

use crate::Node;

/// For each generation that grows here, the committed one that it is to replace.
#[derive(Default)]
pub(crate) struct Replacing(Mutex<FxHashMap<GenId, Generation>>);

impl Replacing {
    /// Looks at the entry that a create or a rename has left.
    pub fn note(&self, entry: &Entry) {
        if let Some(file) = entry.file().filter(|file| file.current.state == State::Growing)
            && let Some(previous) = file.previous.as_deref()
        {
            self.0.lock().insert(file.current.id, previous.clone());
        }
    }

    pub fn take(&self, id: GenId) -> Option<Generation> {
        self.0.lock().remove(&id)
    }
}

impl Node {
    /// If `old` is on a disk, puts `new` on the disk of one of its `holders`.
    pub(crate) async fn outlast(&self, old: &Generation, new: GenId, holders: &[Incarnation]) {
        let (data, State::Committed(sum)) = (&self.0.data, &old.state) else { return };
        // The old one's room is about to be free.
        let spare_bytes = sum.bytes.next_multiple_of(weir_store::PIECE_BYTES as u64);
        if data.is_on_disk(old.id, &old.holders).await
            && !data.put_on_disk(new, holders, spare_bytes).await
        {
            tracing::warn!("generation {new} replaces one that is on disk, and has no room there");
        }
    }
}
