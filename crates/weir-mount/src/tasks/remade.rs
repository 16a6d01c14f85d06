//! The ruled directories that a task has taken away, or made again. To its readers the new one is the old one,
//! so it must not fire empty.

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Name, Topic};
use weir_node::Node;
use weir_node::awaiting::end_holds;
use weir_rules::{DirCommit, DirRule};

#[derive(Default)]
pub(crate) struct Remade {
    /// Those that a failure had kept from firing.
    taken: Mutex<HashSet<Name>>,
    /// Those that may be held for the task.
    held: Mutex<HashSet<DirId>>,
}

impl Remade {
    pub async fn will_take(&self, node: &Node, dir: DirId, path: &Name, rule: &DirRule) {
        if rule.commit == DirCommit::Exit {
            return;
        }
        node.sync(Topic::Dir(dir)).await;
        let is_held = |view: &DirView| {
            let info = view.info();
            !info.fired && (info.work.held_for.is_some() || info.is_broken())
        };
        if node.look(dir, is_held).await {
            self.taken.lock().insert(path.clone());
        }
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
