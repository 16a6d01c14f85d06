//! Links and empty folders that a failed task has left beside committed files.
//!
//! They are saved when their task succeeds. If another command has redone its work, their folder looks
//! finished without them, so a wait that names nothing must not pass them over.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, bail};
use weir_core::{Action, Attempt, DirId, Kind, Name, Query, Refusal, Request};
use weir_node::Walked;

use crate::server::Server;
use crate::{paths, text};

impl Server {
    pub(super) async fn check_leftovers(&self) -> Result<()> {
        let mut looks_finished = HashMap::new();
        for maker in self.node.leaf_makers().await? {
            let ending = self.node.call(Request::Query(Query::Maker(maker))).await;
            let Err(Refusal::Invalid(cause)) = ending else { continue };
            for leaf in self.node.left_by(maker).await? {
                let Some((top, is_accepted)) = self.folder_around(&leaf.path, maker).await else {
                    continue;
                };
                if let std::collections::hash_map::Entry::Vacant(slot) = looks_finished.entry(top) {
                    slot.insert(self.has_only_commits(top).await);
                }
                let save_to = self.node.save_to(&leaf.path).unwrap_or_default();
                let copy = Path::new(&save_to).join(paths::as_path(&leaf.path));
                let is_saved = match &leaf.action {
                    Action::MakeLink { target } => tokio::fs::read_link(copy)
                        .await
                        .is_ok_and(|it| it.as_os_str() == paths::as_path(target)),
                    _ => tokio::fs::symlink_metadata(copy).await.is_ok_and(|it| it.is_dir()),
                };
                if !looks_finished[&top] || is_saved {
                    continue;
                }
                if !is_accepted {
                    bail!(
                        "{} is not saved, since the task that made it has failed: {cause}; run that again, \
                         remove it, or keep it with `weir accept` and `weir wait --saved {}`",
                        leaf.path,
                        text::shell_word(&leaf.path)
                    );
                }
                self.prepare(&leaf.path).await?;
            }
        }
        Ok(())
    }

    /// The topmost folder above `leaf` that is a store or is `maker`'s, and whether `weir accept` has taken
    /// a folder of `maker` from there down.
    async fn folder_around(&self, leaf: &Name, maker: Attempt) -> Option<(DirId, bool)> {
        let store = self.node.pipeline().store_of(leaf).map(Name::from);
        let (mut top, mut is_accepted) = (None, false);
        for path in Vec::from_iter(leaf.ancestors().map(Name::from)) {
            let Kind::Dir(dir) = self.node.resolve(&path, true).await.ok()?.1.kind else { break };
            self.node.sync(weir_core::Topic::Dir(dir)).await;
            let info = self.node.look(dir, |view| view.info().clone()).await;
            let is_makers = info.maker.is_some_and(|it| it.key == maker.key);
            if path != *leaf && (is_makers || Some(&path) == store.as_ref()) {
                top = top.or(Some(dir));
            }
            is_accepted |= is_makers && info.last_maker().is_none();
        }
        Some((top?, is_accepted))
    }

    /// Whether there are files below `top`, and all are committed.
    async fn has_only_commits(&self, top: DirId) -> bool {
        let (mut has_files, mut has_others) = (false, false);
        let visit = |Walked { entry, .. }| {
            has_files |= entry.file().is_some();
            has_others |= entry.file().is_some_and(|it| it.current.state.sum().is_none());
        };
        self.node.walk(top, visit).await;
        has_files && !has_others
    }
}
