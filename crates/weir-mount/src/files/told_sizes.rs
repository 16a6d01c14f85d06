//! The sizes so far that a task's processes were told without having asked to poll.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use weir_core::{GenId, Incarnation};

/// More than the growing files of one large directory.
const MOST_SIZES: usize = 57_000;

#[derive(Default)]
pub(crate) struct ToldSizes(Mutex<Told>);

#[derive(Default)]
struct Told {
    /// By process and generation.
    sizes: HashMap<(u32, GenId), u64>,
    /// By process and home, a range that has the serial of each generation whose size did not fit.
    forgotten: HashMap<(u32, Incarnation), RangeInclusive<u64>>,
}

impl ToldSizes {
    pub fn note(&self, pid: u32, id: GenId, bytes: u64) {
        let Told { sizes, forgotten } = &mut *self.0.lock();
        if sizes.len() == MOST_SIZES {
            for (pid, GenId { home, serial }) in std::mem::take(sizes).into_keys() {
                let range = forgotten.entry((pid, home)).or_insert(serial..=serial);
                *range = serial.min(*range.start())..=serial.max(*range.end());
            }
            forgotten.retain(|&(pid, _), _| weir_process::is_thread_of(pid, pid));
        }
        sizes.insert((pid, id), bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().sizes.is_empty()
    }

    pub fn get(&self, pid: u32, id: GenId) -> Option<u64> {
        self.0.lock().sizes.get(&(pid, id)).copied()
    }

    /// Whether the process may have been told a size that is no longer known.
    pub fn has_forgotten(&self, pid: u32, id: GenId) -> bool {
        let Told { sizes, forgotten } = &*self.0.lock();
        forgotten.get(&(pid, id.home)).is_some_and(|serials| serials.contains(&id.serial))
            && !sizes.contains_key(&(pid, id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_is_known_or_known_to_be_forgotten() {
        let (told, pid, count) = (ToldSizes::default(), std::process::id(), 3 * MOST_SIZES as u64);
        let id = |serial| GenId { home: Incarnation(2), serial };
        (0..count).for_each(|serial| told.note(pid, id(serial), 7));
        for id in (0..count).map(id) {
            assert_ne!(told.get(pid, id) == Some(7), told.has_forgotten(pid, id));
        }
        assert!(told.has_forgotten(pid, id(0)));
        assert!(!told.has_forgotten(pid, id(count)) && !told.has_forgotten(pid + 1, id(0)));
    }
}
