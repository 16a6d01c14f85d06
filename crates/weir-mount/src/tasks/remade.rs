//! The ruled directories that a task has taken away, or made again. To its readers the new one is the old one,
//! so it must neither fire empty nor wait for a success that has already come.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Entry, Kind, Name, Note, Request, ShardOp, Topic};
use weir_node::Node;
use weir_node::awaiting::{Walk, end_holds, walk};
use weir_rules::{DirCommit, DirRule};

#[derive(Default)]
pub(crate) struct Remade {
    taken: Mutex<HashMap<Name, Former>>,
    /// Those that may be held for the task.
    held: Mutex<HashSet<DirId>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Former {
    /// Under `after`, it was kept from firing by a failure.
    Held,
    /// Under `"exit"`. The members include those that it was missing.
    Dated { made_at: u64, members: u64 },
}

impl Remade {
    pub async fn will_take(&self, node: &Node, dir: DirId, path: &Name, rule: &DirRule) {
        node.sync(Topic::Dir(dir)).await;
        let former = |view: &DirView| match (&rule.commit, view.info()) {
            (DirCommit::Exit, info) => {
                let members = members(view, rule) + info.work.missing;
                info.exists.then_some(Former::Dated { made_at: info.made_at, members })
            }
            (_, info) => (info.work.held_for.is_some() || info.is_broken())
                .then_some(Former::Held)
                .filter(|_| !info.fired),
        };
        if let Some(former) = node.look(dir, former).await {
            self.taken.lock().entry(path.clone()).or_insert(former);
        }
    }

    pub fn was_held(&self, path: &Name) -> bool {
        self.taken.lock().get(path) == Some(&Former::Held)
    }

    pub fn may_hold(&self, dir: DirId) {
        self.held.lock().insert(dir);
    }

    /// Comes just before the task's success is logged, so that no reader sees that without this.
    pub async fn hand_on_dates(&self, node: &Node) {
        let (taken, pipeline) = (std::mem::take(&mut *self.taken.lock()), node.pipeline());
        for (path, former) in taken {
            if let Former::Dated { made_at, members: had } = former
                && let Some(rule) = pipeline.dir_rule(&path)
                && let Ok(Walk::Found(_, Entry { kind: Kind::Dir(dir), .. })) =
                    walk(node, &path, false).await
            {
                node.sync(Topic::Dir(dir)).await;
                if node.look(dir, |view| members(view, rule) >= had.max(1)).await {
                    let note = ShardOp::Note(dir, Note::Remade { made_at });
                    // Only a retired node is refused, and its task then fails.
                    drop(node.call(Request::Shard(dir.shard(), note)).await);
                }
            }
        }
    }

    /// Follows the task's success.
    pub async fn end_holds(&self, node: &Node) {
        let held = std::mem::take(&mut *self.held.lock());
        for dir in held {
            end_holds(node, dir).await;
        }
    }
}

fn members(view: &DirView, rule: &DirRule) -> u64 {
    view.entries().filter(|(name, _)| rule.counts(name)).count() as u64
}
