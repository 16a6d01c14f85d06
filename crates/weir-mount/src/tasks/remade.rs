//! The ruled directories that a task has taken away, or made again. To its readers the new one is the old one,
//! so it must not fire empty or short, nor fail to fire.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use weir_core::{Attempt, DirId, Name, Topic};
use weir_node::Node;
use weir_node::awaiting::end_holds;
use weir_rules::{DirCommit, DirRule};

#[derive(Default)]
pub(crate) struct Remade {
    /// Those that a failure had kept from firing.
    taken: Mutex<HashSet<Name>>,
    /// Those under `"exit"` that only this task had filled, each with its date.
    dates: Mutex<HashMap<Name, u64>>,
    /// The counts that `weir expect` had given to unfired ones.
    counts: Mutex<HashMap<Name, u64>>,
    /// Those that may be held for the task.
    held: Mutex<HashSet<DirId>>,
}

impl Remade {
    pub async fn will_take(
        &self,
        node: &Node,
        own: Attempt,
        dir: DirId,
        path: &Name,
        rule: &DirRule,
    ) {
        node.sync(Topic::Dir(dir)).await;
        let info = node.look(dir, |view| view.info().clone()).await;
        let lineage = &info.times.lineage;
        if let Some(files) = info.expected_files.filter(|_| !info.fired) {
            self.counts.lock().insert(path.clone(), files);
        }
        if rule.commit == DirCommit::Exit {
            let mut dates = self.dates.lock();
            dates.remove(path);
            if info.maker.is_some_and(|it| it == own || it.precedes(own)) && !lineage.is_shared {
                dates.insert(
                    path.clone(),
                    lineage.remake.as_ref().map_or(info.made_at, |it| it.made_at),
                );
            }
        } else if !info.fired && (info.work.held_for.is_some() || info.is_broken()) {
            self.taken.lock().insert(path.clone());
        }
    }

    /// The date of what the task has taken from `path`, for the directory that has come in its place.
    pub fn take_date(&self, path: &Name) -> Option<u64> {
        self.dates.lock().remove(path)
    }

    pub fn take_count(&self, path: &Name) -> Option<u64> {
        self.counts.lock().remove(path)
    }

    pub fn was_held(&self, path: &Name) -> bool {
        self.taken.lock().contains(path)
    }

    pub fn may_hold(&self, dir: DirId) {
        self.held.lock().insert(dir);
    }

    /// Follows the task's success.
    pub async fn end_holds(&self, node: &Node) {
        let held = std::mem::take(&mut *self.held.lock());
        for dir in held {
            end_holds(node, dir).await;
        }
    }
}
