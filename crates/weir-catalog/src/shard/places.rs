//! Which name each of a shard's generations is under.

use crate::{DirId, Entry, GenId, Incarnation, Name};
use weir_proto::packed::Packed;

#[derive(Default)]
pub(super) struct Places(Packed<(DirId, Name)>);

impl Places {
    pub fn get(&self, id: GenId) -> Option<(DirId, Name)> {
        self.0.get(&key(id))
    }

    pub fn contains(&self, id: GenId) -> bool {
        self.0.contains(&key(id))
    }

    /// In the order of their [`key`]s.
    pub fn ids_from(&self, first: &[u8]) -> impl Iterator<Item = GenId> {
        let ids = self.0.iter_from(first).filter_map(|(key, _)| key[..].try_into().ok());
        ids.map(u128::from_be_bytes).map(|key| GenId {
            home: Incarnation((key >> 64) as u64),
            serial: (key as u64).rotate_left(16),
        })
    }

    /// Follows the change of one name's entry from `old` to `new`.
    pub fn update(&mut self, dir: DirId, name: &Name, old: Option<&Entry>, new: Option<&Entry>) {
        let [old, new] = [old, new].map(|entry| entry.filter(|entry| !entry.is_condensed()));
        for (one, other, place) in [(old, new, None), (new, old, Some((dir, name.clone())))] {
            for generation in one.into_iter().flat_map(|it| it.generations().chain(it.store())) {
                if other.is_none_or(|other| other.record(generation.id).is_none()) {
                    self.0.set(&key(generation.id), place.as_ref());
                }
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }
}

/// What differs between one home's generations comes last.
pub(super) fn key(id: GenId) -> [u8; 16] {
    (u128::from(id.home.0) << 64 | u128::from(id.serial.rotate_right(16))).to_be_bytes()
}
