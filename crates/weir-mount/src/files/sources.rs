//! The files that a task has opened, from which its outputs may be made.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use weir_core::{GenId, Name, Refusal, Request, ShardOp, State};
use weir_node::Node;
use weir_node::awaiting::{Walk, walk};
use weir_rules::{Keep, Pipeline};

/// At least this many of the latest are remembered, and at most twice as many.
const REMEMBERED: usize = 8192;

#[derive(Default)]
pub(crate) struct Sources {
    /// The version that it opened last, by the path that frees the file and the file's own.
    kept: Mutex<Latest<(Name, Name), GenId>>,
}

/// A map that forgets its older half when it is full.
struct Latest<K, V> {
    newer: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<K: Ord, V> Latest<K, V> {
    fn insert(&mut self, key: K, value: V) {
        if self.newer.len() >= REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.older.remove(&key);
        self.newer.insert(key, value);
    }
}

impl Sources {
    pub fn opened_kept(&self, path: Name, until: Name, version: GenId) {
        self.kept.lock().insert((until, path), version);
    }

    /// Those that are kept until a file at `output` commits.
    pub fn kept_until(&self, output: &Name) -> Vec<(Name, GenId)> {
        let Latest { newer, older } = &*self.kept.lock();
        let of_output = [older, newer].into_iter().flat_map(|half| {
            let from_first = half.range((output.clone(), Name::default())..);
            from_first.take_while(|((until, _), _)| until == output)
        });
        of_output.map(|((_, path), &version)| (path.clone(), version)).collect()
    }
}

/// The path that a file at `path` is kept until.
pub(crate) fn awaited_by(pipeline: &Pipeline, path: &Name) -> Option<Name> {
    let rule = pipeline.file_rule(path)?;
    let Keep::Until(template) = &rule.keep else { return None };
    Some(template.expand(&rule.path, path)[..].into())
}

/// Keeps `output`, which is made from `inputs`, from freeing the files that have taken their places.
/// Those that come later see for themselves that it was there first.
pub(crate) async fn spare_successors(
    node: &Node,
    output: GenId,
    inputs: Vec<(Name, GenId)>,
) -> Result<(), Refusal> {
    let at = async |path: &Name, sync| match Box::pin(walk(node, path, sync)).await {
        Ok(Walk::Found(_, entry)) => entry.file().map(|file| file.current.clone()),
        _ => None,
    };
    let mut synced_dir = None;
    for (path, opened) in &inputs {
        let dir = Some(path.split().0);
        let now = at(path, std::mem::replace(&mut synced_dir, dir) != dir).await;
        if now.is_some_and(|now| now.id == *opened && matches!(now.state, State::Committed(_))) {
            continue;
        }
        node.call(Request::Shard(output.shard(), ShardOp::LoseInput(output, path.clone()))).await?;
        if let Some(successor) = at(path, true).await.map(|it| it.id).filter(|id| id != opened) {
            let outdate = ShardOp::Outdate(successor, vec![output]);
            node.call(Request::Shard(successor.shard(), outdate)).await?;
        }
    }
    Ok(())
}
