//! The links and folders that a task has brought into directories under `after`. They cannot fail as its files
//! do, so its failure holds those directories instead.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use weir_core::{Attempt, DirId, Entry, Kind, Name, Note, Request, ShardOp};
use weir_node::Node;
use weir_node::awaiting::Place;
use weir_rules::{DirCommit, FileCommit, Pipeline};

const TOLD_AT_ONCE: usize = 64;

/// The directories that have been told of one. `None` once the task has ended, though its daemons may go on.
pub(crate) struct Brought(Mutex<Option<HashSet<DirId>>>);

impl Default for Brought {
    fn default() -> Self {
        Self(Mutex::new(Some(HashSet::new())))
    }
}

impl Brought {
    /// What to tell its directory of an `entry` that the task `by` has made or moved, if anything.
    pub fn note(&self, node: &Node, by: Attempt, place: &Place, entry: &Entry) -> Option<Note> {
        let is_own = match &entry.kind {
            Kind::Symlink(link) => link.maker == Some(by),
            kind => matches!(kind, Kind::Dir(_)),
        };
        let pipeline = node.pipeline();
        if !is_own || !can_hold(&pipeline, &place.path) {
            return None;
        }
        let is_worked = node.roster(|roster| roster.is_worked(by));
        // As for a flag, whose file would have committed already.
        let is_final = !is_worked
            && pipeline.file_rule(&place.path).is_some_and(|it| it.commit == FileCommit::Close);
        let node = node.incarnation().filter(|_| !is_final)?;
        self.0.lock().as_mut()?.insert(place.dir);
        Some(Note::Brought { name: place.name.clone(), inode: entry.inode, by, node })
    }

    /// Comes before the task's failure is logged, or after its success.
    pub async fn end(&self, node: &Node, by: Option<Attempt>, is_well: bool) {
        let Some((dirs, by)) = self.0.lock().take().zip(by) else { return };
        // Only a retired node is refused, whose tasks count as lost.
        let tell = |dir: DirId| async move {
            let note = ShardOp::Note(dir, Note::BringerEnded { by, is_well });
            drop(node.call(Request::Shard(dir.shard(), note)).await)
        };
        stream::iter(dirs).for_each_concurrent(TOLD_AT_ONCE, tell).await;
    }
}

fn can_hold(pipeline: &Pipeline, path: &Name) -> bool {
    let (dir, name) = path.split();
    let rule = pipeline.dir_rule(dir).filter(|rule| rule.counts(name));
    // A folder with a rule of its own answers for itself.
    rule.is_some_and(|rule| matches!(rule.commit, DirCommit::After(_)))
        && pipeline.dir_rule(path).is_none()
}
