//! Which of a task's links and files are new. One that it has made in the place of something that it had removed
//! keeps no earlier version, so it cannot be taken back.

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_core::Symlink;
use weir_node::awaiting::Place;

use crate::tasks::made::REMEMBERED;

/// The places from which it has taken what was there before it.
#[derive(Default)]
pub(crate) struct Vacated(Mutex<HashSet<u64>>);

impl Vacated {
    /// For [`Symlink::new_at`].
    pub fn new_at(&self, place: &Place) -> Option<u64> {
        Some(Symlink::place(place.dir, &place.name)).filter(|&at| !self.may_have(at))
    }

    pub fn will_vacate(&self, place: &Place) {
        self.add(Symlink::place(place.dir, &place.name));
    }

    pub fn may_have(&self, key: u64) -> bool {
        let vacated = self.0.lock();
        vacated.len() >= REMEMBERED || vacated.contains(&key)
    }

    pub fn add(&self, key: u64) {
        let mut vacated = self.0.lock();
        if vacated.len() < REMEMBERED {
            vacated.insert(key);
        }
    }
}
