//! Folders whose makers have not finished them: `weir wait` for one that a process outside `weir run` is
//! filling, of which only its node knows, and `weir accept` for one whose task has failed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};
use weir_core::{
    Attempt, DirId, Entry, Filler, Kind, Name, Note, Query, Refusal, Request, ShardOp, Topic,
};

use weir_node::awaiting::{await_commit, past_links};

use super::{Server, peers};
use crate::admin::Ask;
use crate::paths;

const ASK_EVERY: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_secs(2);

impl Server {
    /// `ancestors` are the processes above the command, which may be waiting for it.
    pub(super) async fn wait_filled(
        &self,
        (path, saved): (&Name, bool),
        caller: Option<Attempt>,
        ancestors: &[u32],
    ) -> Result<()> {
        // Rules and copies go by the real path.
        if saved && let Some(target) = past_links(&self.node, path).await {
            return self.wait_for_target((&target, saved), caller, ancestors).await;
        }
        self.wait(path, saved, caller).await?;
        while self.mount.await_restored(path, caller).await? {
            self.wait(path, saved, caller).await?;
        }
        if self.meets_link(path).await
            && let Some(target) = await_commit(&self.node, path).await?
        {
            return self.wait_for_target((&target, saved), caller, ancestors).await;
        }
        // `weir down` asks too, and has no ancestors. It would lose nothing of such a store.
        if path.is_empty() && saved && !ancestors.is_empty() {
            return self.check_stores_fillers().await;
        }
        if path.is_empty() || self.node.pipeline().dir_rule(path).is_some() {
            return Ok(());
        }
        let Ok((_, Entry { kind: Kind::Dir(dir), .. })) = self.node.resolve(path, true).await
        else {
            return Ok(());
        };
        if self.node.look(dir, |view| view.info().maker.is_some()).await {
            return Ok(());
        }
        while !self.node.roster(|roster| roster.is_retired(dir.maker))
            && self.is_filling(dir, path, ancestors).await != Some(false)
        {
            sleep(ASK_EVERY).await;
        }
        let mut dirs = vec![(dir, path.clone())];
        let visit = |found: weir_node::Walked| {
            if let Kind::Dir(below) = found.entry.kind {
                dirs.push((below, path.join(&found.path)));
            }
        };
        self.node.walk(dir, visit).await;
        for (dir, path) in dirs {
            self.await_filler(dir, &path, ancestors).await?;
        }
        // Its maker may have added files, and ended, since the first look.
        self.wait(path, saved, caller).await
    }

    /// Waits until the log has the end of the process that fills `dir`, unless that is among `ancestors`.
    async fn await_filler(&self, dir: DirId, path: &Name, ancestors: &[u32]) -> Result<()> {
        loop {
            let Some(filler) = self.node.look(dir, |view| view.info().filler_at(path)).await else {
                return Ok(());
            };
            self.check_filler(filler)?;
            // The maker of a folder above has left this one to another, which may run all night.
            if ancestors.contains(&filler.pid)
                || self.is_filling(dir, path, ancestors).await == Some(true)
            {
                return Ok(());
            }
            sleep(ASK_EVERY).await;
            self.node.sync(Topic::Dir(dir)).await;
        }
    }

    fn check_filler(&self, filler: Filler) -> Result<()> {
        ensure!(
            !filler.has_failed && !self.node.roster(|roster| roster.is_retired(filler.node)),
            "the process that was filling it ({}) has {}; run that command again, or `weir accept` the folder",
            filler.pid,
            if filler.has_failed { "failed" } else { "lost its node" }
        );
        Ok(())
    }

    /// Refuses a saved store that a process has left unfinished, since its copy looks whole.
    async fn check_stores_fillers(&self) -> Result<()> {
        let mut fillers = Vec::new();
        self.visit_saving_dirs((DirId::ROOT, Name::default()), |path, view| {
            fillers.extend(view.info().filler_at(path).map(|it| (path.clone(), it)))
        })
        .await;
        let pipeline = self.node.pipeline();
        let mut of_stores =
            fillers.into_iter().filter(|(path, _)| pipeline.product_saved_to(path).is_some());
        of_stores
            .try_for_each(|(path, it)| self.check_filler(it).with_context(|| paths::show(&path)))
    }

    async fn wait_for_target(
        &self,
        (target, saved): (&Name, bool),
        caller: Option<Attempt>,
        ancestors: &[u32],
    ) -> Result<()> {
        let wait = Box::pin(self.wait_filled((target, saved), caller, ancestors));
        wait.await.with_context(|| format!("it leads to {}", paths::show(target)))
    }

    /// Whether any name in `path` is a symbolic link.
    async fn meets_link(&self, path: &Name) -> bool {
        let last = match self.node.resolve(path, true).await {
            Ok((_, entry)) => Some(entry),
            Err(stop) => self.node.look(stop.dir, |view| view.get(&stop.name)).await,
        };
        matches!(last, Some(Entry { kind: Kind::Symlink(_), .. }))
    }

    /// Releases the folders at and below `top` from their makers' failures, and counts them.
    pub(super) async fn accept_folders(&self, top: DirId) -> Result<u64> {
        let (mut dirs, mut accepted) = (vec![top], 0);
        let visit = |found: weir_node::Walked| {
            if let Kind::Dir(dir) = found.entry.kind {
                dirs.push(dir);
            }
        };
        self.node.walk(top, visit).await;
        for dir in dirs {
            self.node.sync(Topic::Dir(dir)).await;
            let info = self.node.look(dir, |view| view.info().clone()).await;
            if let Some(by) = info.filler_at(&info.path)
                && (by.has_failed || self.node.roster(|roster| roster.is_retired(by.node)))
            {
                let note = ShardOp::Note(dir, Note::Filled { by, is_well: true });
                self.node.call(Request::Shard(dir.shard(), note)).await?;
                accepted += 1;
            }
            let Some(maker) = info.last_maker().filter(|_| info.store().is_none()) else {
                continue;
            };
            let ending = self.node.call(Request::Query(Query::Maker(maker))).await;
            if let Err(Refusal::Invalid(_)) = ending {
                let note = ShardOp::Note(dir, Note::Accepted(maker.number));
                self.node.call(Request::Shard(dir.shard(), note)).await?;
                accepted += 1;
            }
        }
        Ok(accepted)
    }

    /// `None` if the node that made it does not say.
    async fn is_filling(&self, dir: DirId, path: &Name, ancestors: &[u32]) -> Option<bool> {
        let is_empty = self.node.look(dir, |view| view.entries().next().is_none()).await;
        if dir.maker.node() == self.node.spec().id {
            return Some(self.mount.is_filling(path, is_empty, ancestors));
        }
        let ask = || Ask::IsFilling { path: path.clone(), is_empty, except: ancestors.to_vec() };
        timeout(ANSWER_LIMIT, peers::ask(&self.node, dir.maker.node(), ask)).await.ok()?
    }
}
