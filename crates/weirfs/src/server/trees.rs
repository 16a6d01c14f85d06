//! The commands that treat a folder as one thing: waiting for it, restoring it and removing it.

use std::collections::HashSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use weir_core::{Attempt, Entry, Kind, Name, Request, ShardOp, State, Symlink};
use weir_node::{TakenBack, Walked};
use weir_rules::Keep;

use super::Server;
use crate::admin::{COMMIT_LIMIT, Restored};
use crate::{paths, text};

const USUAL_COMMIT: Duration = Duration::from_secs(2);
const UNLINKS_AT_ONCE: usize = 64;

impl Server {
    pub(super) async fn wait(
        &self,
        path: &Name,
        saved: bool,
        caller: Option<Attempt>,
    ) -> Result<()> {
        if saved {
            return self.wait_saved(path, caller).await;
        }
        self.refuse_own_store(path, caller).await?;
        let whole = || weir_node::awaiting::await_whole(&self.node, path, caller);
        whole().await?;
        if self.node.seek_missing_at(path).await {
            whole().await?;
        }
        Ok(())
    }

    /// Undoes what failed tasks did to a file or to a folder's files. The files and empty folders that
    /// those same tasks had added go too, with their new links.
    pub(super) async fn restore(&self, top: &Name) -> Result<Restored> {
        match self.restore_stores(top).await? {
            None => self.restore_files(top).await,
            Some(stores) if self.node.pipeline().rule_of_store(top).is_some() => Ok(stores),
            // A folder with stores need have no other failure.
            Some(stores) => Ok(match self.restore_files(top).await {
                Ok(rest) => Restored {
                    files: stores.files + rest.files,
                    left: stores.left + rest.left,
                    ..rest
                },
                Err(_) => stores,
            }),
        }
    }

    async fn restore_files(&self, top: &Name) -> Result<Restored> {
        let (parent, entry) = self.node.resolve(top, true).await?;
        let pipeline = self.node.pipeline();
        let (mut failed, mut folders, mut links) = (Vec::new(), Vec::new(), Vec::new());
        let mut sort = |found: Walked| match &found.entry.kind {
            _ if pipeline.store_top(&top.join(&found.path)).is_some() => {}
            Kind::File(file) if matches!(file.current.state, State::Failed(_)) => {
                failed.push(found)
            }
            &Kind::Dir(child) => folders.push((found, child)),
            Kind::Symlink(link) => links.push((link.clone(), found)),
            _ => {}
        };
        match entry.kind {
            Kind::Dir(dir) => self.node.walk(dir, sort).await,
            _ => sort(Walked { dir: parent, path: top.clone(), entry }),
        }
        ensure!(!failed.is_empty(), "it has not failed");
        let has_previous = |found: &Walked| found.entry.generations().count() > 1;
        let (rewritten, new): (Vec<_>, Vec<_>) = failed.into_iter().partition(has_previous);
        ensure!(!rewritten.is_empty(), "it has no earlier committed version");
        let attempt = |found: &Walked| found.entry.file()?.current.failed_attempt();
        let culprits: HashSet<u64> =
            rewritten.iter().filter_map(attempt).map(|it| it.number).collect();
        let is_culprit =
            |attempt: Option<Attempt>| attempt.is_some_and(|it| culprits.contains(&it.number));
        let (mut added, mut left) = (Vec::new(), 0);
        for found in new {
            if is_culprit(attempt(&found))
                && (found.entry.generations())
                    .all(|it| !it.dates.replaces_freed && !it.dates.replaces_removed)
                && !self.may_have_been_freed(&top.join(&found.path)).await
            {
                added.push(found);
            } else {
                left += 1;
            }
        }
        tracing::info!("the operator restores {}", paths::show(top));
        let mut made = Vec::new();
        for (found, child) in folders {
            made.extend(
                is_culprit(self.node.look(child, |view| view.info().maker).await).then_some(found),
            );
        }
        // Any other link may have taken the place of one that the last version had.
        let going = HashSet::<&Name>::from_iter(added.iter().chain(&made).map(|it| &it.path));
        links.retain(|(link, found): &(Symlink, Walked)| {
            let (folder, target) = (Name::from(found.path.split().0), paths::as_path(&link.target));
            let reached = paths::normalize(&paths::as_path(&folder).join(target)).ok();
            is_culprit(link.maker)
                && (link.is_new(found.dir, found.path.split().1)
                    || going.contains(&folder)
                    || target.is_relative() && reached.is_some_and(|it| going.contains(&it)))
        });
        let links = links.into_iter().map(|(_, found)| found);
        let going = links.chain(added).chain(made).chain(rewritten).collect();
        let TakenBack { restored, removed } = self.node.take_back(going).await?;
        Ok(Restored { files: restored, removed, left })
    }

    /// Whether a saved store may have had a version of `path` that was freed, of which a rewrite before level 12
    /// keeps no trace.
    async fn may_have_been_freed(&self, path: &Name) -> bool {
        let pipeline = self.node.pipeline();
        pipeline.store_of(path).is_some()
            && pipeline.saving_rule(path).is_some_and(|rule| rule.keep != Keep::UntilDeleted)
            && self.has_copy(path).await
    }

    /// Counts the names that it removed.
    pub(super) async fn remove(&self, path: &Name, recursive: bool) -> Result<u64> {
        ensure!(!path.is_empty(), "it is the top of the mount; name what is in it");
        self.node.finish_moves().await?;
        let (dir, entry) = match self.node.resolve(path, true).await {
            Ok(found) => found,
            Err(missing) => match self.node.give_up_lost(path).await? {
                0 => return Err(missing.into()),
                count => return Ok(count),
            },
        };
        // Status may have named a lost store that had this one's path.
        if !recursive
            && entry.store.is_some()
            && let count @ 1.. = self.node.give_up_lost(path).await?
        {
            return Ok(count);
        }
        ensure!(recursive || !matches!(entry.kind, Kind::Dir(_)), "it is a directory; add -r");
        self.node.spoil_store(dir, "`weir rm` has removed a part of it").await?;
        let found = Walked { dir, path: path.clone(), entry };
        let early = Box::pin(self.let_results_commit(&found)).await?;
        Ok(early + self.remove_found(&found).await?)
    }

    /// A result that has met its rule is saved though it is removed. Its commit may lack room, so if that is slow,
    /// the finished files beside it go first. It counts those.
    async fn let_results_commit(&self, Walked { path, entry, .. }: &Walked) -> Result<u64> {
        if !self.node.pipeline().saves_within(path) {
            return Ok(0);
        }
        let mut arrived = pin!(self.await_arriving(path, self.homes_of_results(path).await));
        if timeout(USUAL_COMMIT, &mut arrived).await.is_ok() {
            return Ok(0);
        }
        let mut finished = Vec::new();
        if let Kind::Dir(dir) = entry.kind {
            let is_finished = |it: &Entry| {
                it.file().is_some() && it.generations().all(|it| it.state != State::Growing)
            };
            self.node.walk(dir, |it| finished.extend(is_finished(&it.entry).then_some(it))).await;
        }
        let unlink = |Walked { dir, path, .. }| {
            let name = path.split().1.into();
            self.node.call(Request::Shard(dir.shard(), ShardOp::Unlink { dir, name }))
        };
        let unlinked = stream::iter(finished).map(unlink).buffer_unordered(UNLINKS_AT_ONCE);
        let count =
            unlinked.fold(0, |count, it| std::future::ready(count + u64::from(it.is_ok()))).await;
        ensure!(
            timeout(COMMIT_LIMIT, arrived).await.is_ok(),
            "a result there has met its rule, and has yet to commit; if `weir status` says that it lacks room, remove other files first"
        );
        Ok(count)
    }

    async fn remove_found(&self, Walked { dir, path, entry }: &Walked) -> Result<u64> {
        let (dir, name) = (*dir, Name::from(path.split().1));
        let Kind::Dir(child) = entry.kind else {
            self.node.call(Request::Shard(dir.shard(), ShardOp::Unlink { dir, name })).await?;
            self.node.excuse_lost(path).await?;
            return Ok(1);
        };
        let count = self.node.clear(child).await? + 1;
        self.node.rmdir(dir, name).await?;
        self.node.excuse_lost(path).await?;
        tracing::info!("the operator has removed {path}: {}", text::count(count, "name"));
        Ok(count)
    }
}
