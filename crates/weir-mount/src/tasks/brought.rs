//! The links and folders that a task has brought into directories under `after`. They cannot fail as its files
//! do, so its failure holds those directories instead.

use std::collections::HashMap;

use parking_lot::Mutex;
use weir_core::{
    Attempt, DirId, DirView, Entry, Kind, Level, Name, Note, Refusal, Request, ShardOp, Topic,
};
use weir_node::Node;
use weir_node::awaiting::Place;
use weir_rules::{DirCommit, FileCommit, Pipeline};

/// Each directory, with the inode of the last folder that was moved there. A link names its own maker.
#[derive(Default)]
pub(crate) struct Brought(Mutex<HashMap<DirId, Option<u64>>>);

impl Brought {
    /// Follows the making or the rename of a link, or the rename of a folder.
    pub fn note(&self, pipeline: &Pipeline, place: &Place, entry: &Entry) {
        if can_hold(pipeline, &place.path) {
            let mut dirs = self.0.lock();
            let folder = dirs.entry(place.dir).or_default();
            *folder = matches!(entry.kind, Kind::Dir(_)).then_some(entry.inode).or(*folder);
        }
    }

    /// Comes before the failure of `task` is logged.
    pub async fn hold(&self, node: &Node, task: Attempt) -> Result<(), Refusal> {
        let (dirs, pipeline) = (std::mem::take(&mut *self.0.lock()), node.pipeline());
        let (level, is_worked) = node.roster(|roster| (roster.level, roster.is_worked(task)));
        // As for a flag, whose file would have committed already.
        let is_final = |path: &Name| {
            !is_worked && pipeline.file_rule(path).is_some_and(|it| it.commit == FileCommit::Close)
        };
        for (dir, folder) in dirs.into_iter().filter(|_| level >= Level::SETTLED) {
            let own_member = |view: &DirView| {
                let info = Some(view.info()).filter(|info| !info.fired)?;
                view.entries().find_map(|(name, entry)| {
                    let is_own = Some(entry.inode) == folder
                        || matches!(&entry.kind, Kind::Symlink(link) if link.maker == Some(task));
                    let path = is_own.then(|| info.path.join(&name))?;
                    (can_hold(&pipeline, &path) && !is_final(&path)).then_some(name)
                })
            };
            node.sync(Topic::Dir(dir)).await;
            if let Some(name) = node.look(dir, own_member).await {
                let note = ShardOp::Note(dir, Note::FailedMember(name, task));
                node.call(Request::Shard(dir.shard(), note)).await?;
            }
        }
        Ok(())
    }
}

fn can_hold(pipeline: &Pipeline, path: &Name) -> bool {
    let (dir, name) = path.split();
    let rule = pipeline.dir_rule(dir).filter(|rule| rule.counts(name));
    // A folder with a rule of its own answers for itself.
    rule.is_some_and(|rule| matches!(rule.commit, DirCommit::After(_)))
        && pipeline.dir_rule(path).is_none()
}
