//! A committed file under `save_to` is saved even if it is deleted first.

use weir_core::GenId;

use super::rules::area;
use super::{Act, Ledger};

impl Ledger {
    /// Whether it is committed under `save_to` and not saved, and only deletes were asked of its name.
    pub(super) fn is_owed(&self, id: GenId) -> bool {
        let Some(record) = self.generations.get(&id) else { return false };
        let [(_, slot @ (dir, name))] = &record.names[..] else { return false };
        let mut acts = self.slots[slot].asks.iter().map(|ticket| self.asks[ticket.0].act);
        record.is_committed()
            && !record.is_saved
            && area(&self.path(*dir)).0 == b"mid"
            && name.ends_with(b".vis")
            && acts.all(|act| act == Act::Creates(id) || act == Act::Unlinks)
    }

    /// A file that still has a copy from which it should be saved.
    pub(super) fn unsaved(&self) -> Option<GenId> {
        let owed = self.needed().find(|&(id, copies)| self.is_owed(id) && !copies.is_empty());
        owed.filter(|_| !self.may_forget).map(|(id, _)| id)
    }
}
