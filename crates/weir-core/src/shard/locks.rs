//! Locks between nodes. Among one node's processes, that node decides.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, LockSpan, Refusal};

/// By inode, and then by the holder's own number for the lock.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Locks(BTreeMap<(u64, u64), (Incarnation, LockSpan)>);

impl Locks {
    pub(super) fn take(&mut self, by: Incarnation, id: u64, span: LockSpan) -> Result<(), Refusal> {
        let mut held = self.0.range((span.inode, 0)..=(span.inode, u64::MAX)).map(|(_, it)| it);
        let clashes = |held: &LockSpan| held.overlaps(&span) && !(held.is_shared && span.is_shared);
        if let Some(&(home, _)) = held.find(|(holder, held)| *holder != by && clashes(held)) {
            return Err(Refusal::Busy { home });
        }
        self.0.insert((span.inode, id), (by, span));
        Ok(())
    }

    pub(super) fn release(&mut self, inode: u64, id: u64) {
        self.0.remove(&(inode, id));
    }

    pub(super) fn retire(&mut self, is_retired: impl Fn(Incarnation) -> bool) {
        self.0.retain(|_, (holder, _)| !is_retired(*holder));
    }
}
