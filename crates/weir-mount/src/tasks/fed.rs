//! Which of a task's growing files may hold what it has read from files that it has removed.

use std::collections::{BTreeSet, HashMap};

use parking_lot::Mutex;
use weir_core::{DirId, GenId};

/// The removal or renaming of another task's file or folder.
pub(crate) struct Claim {
    pub dir: DirId,
    /// Its own, or those of the files in a folder.
    pub inodes: Vec<u64>,
    pub at_ns: i64,
}

#[derive(Default)]
pub(crate) struct Fed(Mutex<Files>);

#[derive(Default)]
struct Files {
    /// Each with whether it is *exposed*: should it fail, a retry is shown that too.
    fed: HashMap<GenId, bool>,
    /// The resting files that are not exposed, by the time of their last change.
    resting: BTreeSet<(i64, GenId)>,
    has_consumed: bool,
    /// The last, if nothing had been made of its file by then.
    claim: Option<Claim>,
    /// When one of its files last committed or failed.
    ended_ns: i64,
}

impl Fed {
    /// For the removal of a file that it opened at `opened_ns`. Gives the resting files that have changed since.
    pub fn will_consume(&self, opened_ns: i64) -> Vec<GenId> {
        let mut files = self.0.lock();
        files.has_consumed = true;
        let changed = files.resting.iter().rev().take_while(|(at_ns, _)| *at_ns >= opened_ns);
        changed.map(|&(_, id)| id).collect()
    }

    /// Gives the claim before this one, if that was of the same folder and all that came of it still grows.
    /// Something has been made already of a file that `is_spent`.
    pub fn claims(&self, new: Claim, is_spent: bool) -> Option<Claim> {
        let Files { claim, ended_ns, .. } = &mut *self.0.lock();
        let (last, dir) = (claim.take(), new.dir);
        *claim = (!is_spent).then_some(new);
        last.filter(|last| !is_spent && last.dir == dir && *ended_ns < last.at_ns)
    }

    pub fn has_ended_one_since(&self, since_ns: i64) -> bool {
        self.0.lock().ended_ns >= since_ns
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

    pub fn ended(&self, id: GenId, is_deleted: bool) {
        let mut files = self.0.lock();
        files.fed.remove(&id);
        if !is_deleted {
            files.ended_ns = weir_node::wall_ns();
        }
    }
}
