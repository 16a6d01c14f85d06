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
    /// For [`Symlink::new_at`]. `None` if `place` may be one of them.
    pub fn new_at(&self, place: &Place) -> Option<u64> {
        let (vacated, at) = (self.0.lock(), Symlink::place(place.dir, &place.name));
        (vacated.len() < REMEMBERED && !vacated.contains(&at)).then_some(at)
    }

    pub fn will_vacate(&self, place: &Place) {
        let mut vacated = self.0.lock();
        if vacated.len() < REMEMBERED {
            vacated.insert(Symlink::place(place.dir, &place.name));
        }
    }
}
