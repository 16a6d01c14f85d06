//! Which of a task's growing files may hold what it has read from files that it has removed.

use std::collections::{BTreeSet, HashMap};

use parking_lot::Mutex;
use weir_core::GenId;

#[derive(Default)]
pub(crate) struct Fed(Mutex<Files>);

#[derive(Default)]
struct Files {
    /// Each with whether it is *exposed*: should it fail, a retry is shown that too.
    fed: HashMap<GenId, bool>,
    /// The resting files that are not exposed, by the time of their last change.
    resting: BTreeSet<(i64, GenId)>,
    has_consumed: bool,
}

impl Fed {
    /// For the removal of a file that it opened at `opened_ns`. Gives the resting files that have changed since.
    pub fn will_consume(&self, opened_ns: i64) -> Vec<GenId> {
        let mut files = self.0.lock();
        files.has_consumed = true;
        let changed = files.resting.iter().rev().take_while(|(at_ns, _)| *at_ns >= opened_ns);
        changed.map(|&(_, id)| id).collect()
    }

    pub fn has_consumed(&self) -> bool {
        self.0.lock().has_consumed
    }

    pub fn add(&self, id: GenId, is_exposed: bool) {
        *self.0.lock().fed.entry(id).or_default() |= is_exposed;
    }

    pub fn contains(&self, id: GenId) -> bool {
        self.0.lock().fed.contains_key(&id)
    }

    pub fn drop_exposed(&self, ids: &mut Vec<GenId>) {
        let fed = &self.0.lock().fed;
        ids.retain(|id| fed.get(id) != Some(&true));
    }

    pub fn rests(&self, id: GenId, changed_ns: i64) {
        let Files { fed, resting, .. } = &mut *self.0.lock();
        resting.extend((fed.get(&id) != Some(&true)).then_some((changed_ns, id)));
    }

    pub fn wakes(&self, id: GenId, changed_ns: i64) {
        self.0.lock().resting.remove(&(changed_ns, id));
    }

    pub fn ended(&self, id: GenId) {
        self.0.lock().fed.remove(&id);
    }
}
