//! `weir wait --saved`, and the mark by which `weir down` knows that results may be unsaved.

mod arriving;
mod deleted;
mod leftovers;
mod parts;

use std::collections::hash_map::Entry as Slot;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use weir_core::{Action, Attempt, DirId, Errand, Kind, Name, Query, Request};
use weir_node::awaiting::await_inflows;
use weir_node::{Doubt, Walked};

pub(super) use self::arriving::settle_elsewhere;
use super::Server;
use crate::folder::{KEEPS_RESULTS, MAY_LACK_RESULTS};
use crate::text;

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(100);
pub(super) const NO_RULE: &str = "no rule gives it a save_to folder";

pub(super) async fn leave_mark(node: weir_node::Node) {
    let mut changes = node.roster_changes();
    while node.pipeline().targets().is_empty() {
        if changes.changed().await.is_err() {
            return;
        }
    }
    let mark = node.cluster().dir.join(MAY_LACK_RESULTS);
    if let Err(cause) = tokio::fs::write(&mark, "").await {
        tracing::warn!("cannot make {}: {cause}", text::path(&mark));
    }
}

impl Server {
    /// The command may have another copy of the folder than this host's.
    pub(super) async fn remove_mark_if(&self, is_all_saved: bool) {
        for name in [MAY_LACK_RESULTS, KEEPS_RESULTS].into_iter().filter(|_| is_all_saved) {
            let mark = tokio::fs::remove_file(self.node.cluster().dir.join(name));
            // One that stays only has a discard refused once.
            let _ = tokio::time::timeout(std::time::Duration::from_secs(1), mark).await;
        }
    }

    /// The top of the mount stands for all that has met its rule by now.
    ///
    /// The proof is made last: whatever a wait has let change is judged afresh.
    pub(super) async fn wait_saved(&self, path: &Name, caller: Option<Attempt>) -> Result<()> {
        if let Some(top) = self.node.pipeline().store_top(path) {
            Box::pin(self.wait_store_saved(&top.into(), caller)).await?;
            self.check_names(&top.into()).await?;
            let is_whole = top.len() == path.len();
            ensure!(
                is_whole || self.node.resolve(path, true).await.is_ok(),
                "its store has no such name"
            );
            return Ok(());
        }
        ensure!(self.node.pipeline().saves_within(path), NO_RULE);
        if let Some(why) = self.node.pipeline().unserved_within(path) {
            bail!("{why}, and run `weir apply`");
        }
        if path.is_empty() {
            // `weir down` has done that, and now holds all commits up.
            if !self.node.is_holding_changes() {
                let homes = Box::pin(self.homes_of_results(path)).await;
                Box::pin(self.await_arriving(path, homes)).await;
            }
            // What is on its way may be in the copy by then.
            drop(self.node.await_saved(path).await);
            Box::pin(self.check_leftovers()).await?;
            self.await_saved(path).await?;
            return self.check_copies(path).await.map(drop);
        }
        loop {
            if self.node.resolve(path, true).await.is_err() {
                self.await_saved(path).await?;
                if self.is_saved_and_deleted(path, caller).await? {
                    return self.await_saved(path).await;
                }
            }
            Box::pin(weir_node::awaiting::await_whole(&self.node, path, caller)).await?;
            let whole = self.node.resolve(path, true).await.ok().map(|(_, entry)| entry);
            if self.are_parts_committed(path, caller).await? {
                self.prepare(path).await?;
                self.await_saved(path).await?;
                let is_copied = self.check_copies(path).await?;
                let is_unchanged = match (whole, self.node.resolve(path, true).await) {
                    (Some(whole), Ok((_, now))) => whole.inode == now.inode,
                    // It was committed tonight, so the copy is no earlier night's.
                    (_, Err(_)) => self.has_copy(path).await,
                    (None, Ok(_)) => false,
                };
                if is_copied && is_unchanged && self.are_parts_committed(path, caller).await? {
                    return Ok(());
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// For a wait that names the top of the mount. Only what is saved counts there, or a job's log would hold it up.
    pub(super) async fn await_results(
        &self,
        caller: Option<Attempt>,
        ancestors: &[u32],
    ) -> Result<()> {
        let (top, mut stores) = (Name::default(), Vec::new());
        let is_waiting = |step: &str| caller.is_some_and(|it| it.is_of(step));
        await_inflows(&self.node, &top, |rules| rules.inflows_to_results(is_waiting)).await?;
        while !self.are_parts_committed(&top, caller).await? {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let pipeline = self.node.pipeline();
        self.visit_saving_dirs((DirId::ROOT, top), |path, _| {
            let is_store =
                pipeline.product_saved_to(path).is_some() && pipeline.store_of(path).is_none();
            stores.extend(is_store.then(|| path.clone()));
        })
        .await;
        for store in stores {
            let whole = self.wait_filled((&store, true), caller, ancestors).await;
            whole.with_context(|| crate::paths::show(&store))?;
        }
        Ok(())
    }

    pub(super) async fn await_saved(&self, path: &Name) -> Result<()> {
        match self.node.await_saved(path).await {
            Ok(()) => Ok(()),
            Err((lost, false)) => {
                bail!("the nodes that held {lost} were lost before they had saved it")
            }
            Err((lost, true)) => bail!(
                "the nodes that held {lost} were lost before they had saved it; it has been deleted, \
                 and if they will not be back, `weir rm {}` gives it up",
                text::shell_word(&lost)
            ),
        }
    }

    /// Looks at the copies, and has their names mended. False if a file has been committed since all was saved.
    async fn check_copies(&self, top: &Name) -> Result<bool> {
        let doubt = self.node.find_uncopied(top).await?;
        // `weir down` passes over a freed file's error, so that must hide no other.
        self.refuse(doubt.clone().filter(|(_, doubt)| *doubt != Doubt::Freed))?;
        let is_copied = self.check_names(top).await?;
        self.refuse(doubt).map(|()| is_copied)
    }

    async fn check_names(&self, top: &Name) -> Result<bool> {
        let first = self.node.compare_copies(top).await?;
        if let Some(path) = first.unruled {
            bail!(
                "{path} is in a saved folder, but its own rule has no save_to; give that rule the folder's, \
                 or put it before the folder's rule to leave such files out"
            );
        }
        if let Some(path) = first.unconverted {
            bail!("{path} is not saved: {}", weir_node::awaiting::NO_STORE);
        }
        let names = [&first.lacking, &first.surplus];
        if names.iter().all(|it| it.is_empty()) && first.errands.is_empty() {
            return Ok(!first.is_behind);
        }
        // A difference that a running change explains is gone once that is saved.
        self.await_saved(top).await?;
        let (second, pipeline) = (self.node.compare_copies(top).await?, self.node.pipeline());
        let folder_of = |path: &Name| {
            let of_store = pipeline.store_top(path).and_then(|top| pipeline.store_saved_to(top));
            of_store.or(pipeline.save_to(path)).unwrap_or_default().to_owned()
        };
        if let Some(path) = first.lacking.intersection(&second.lacking).next() {
            bail!(
                "{:?} has a copy of its store, but that lacks {path} or has another version of it; \
                 move that copy away, or write a file of the store again in a task",
                folder_of(path)
            );
        }
        if let Some(path) = first.surplus.intersection(&second.surplus).next() {
            bail!(
                "{:?} has {path}, which its store lacks; move it out of the store's copy",
                folder_of(path)
            );
        }
        let lasting =
            HashSet::<_>::from_iter(first.errands.into_iter().map(|(dir, it)| (dir, it.path)));
        let (mut errands, mut has_succeeded) = (Vec::new(), HashMap::new());
        for (dir, errand) in second.errands {
            if lasting.contains(&(dir, errand.path.clone()))
                && self.has_maker_succeeded(errand.unless_failed, &mut has_succeeded).await
            {
                errands.push(errand);
            }
        }
        self.node.add_errands(&errands).await?;
        self.await_saved(top).await?;
        Ok(!second.is_behind)
    }

    /// True for no `maker` too. `known` has the answers so far.
    async fn has_maker_succeeded(
        &self,
        maker: Option<Attempt>,
        known: &mut HashMap<u64, bool>,
    ) -> bool {
        let Some(Attempt { number, .. }) = maker else { return true };
        match known.entry(number) {
            Slot::Occupied(slot) => *slot.get(),
            Slot::Vacant(slot) => {
                *slot.insert(self.node.call(Request::Query(Query::Attempt(number))).await.is_ok())
            }
        }
    }

    fn refuse(&self, doubt: Option<(Name, Doubt)>) -> Result<()> {
        let Some((path, doubt)) = doubt else { return Ok(()) };
        let folder = self.node.save_to(&path).unwrap_or_default();
        match doubt {
            Doubt::Freed => bail!(
                "{path} {} to {folder:?} under that name, and weir has no copy \
                 that it can put there; write it again, or remove it",
                crate::folder::FREED_UNSAVED
            ),
            Doubt::WentBack => bail!(
                "{folder:?} has another version of {path}, which was put there by hand or by a catalog \
                 that has been lost; copy that into the mount, or `touch` the mount's to save it over that. \
                 If the mount's has been freed, remove it"
            ),
        }
    }

    /// Refuses a file that no rule saves, and a folder that has only such files. Links and empty folders
    /// whose tasks have not succeeded are owed from here on.
    async fn prepare(&self, path: &Name) -> Result<()> {
        let pipeline = self.node.pipeline();
        let (dir, entry) = match self.node.resolve(path, true).await {
            Ok(found) => found,
            Err(missing) if missing.is_not_dir => {
                bail!("{missing}: give the path that the link on the way leads to")
            }
            // It has been deleted since.
            Err(_) => return Ok(()),
        };
        ensure!(entry.kind != Kind::Pipe, "a pipe is not saved");
        let (mut has_files, mut has_saved) = (false, false);
        let (mut others, mut filled) = (Vec::new(), HashSet::new());
        let mut visit = |found: Walked| {
            let is_saved = pipeline.save_to(&found.path).is_some();
            filled.insert(found.dir);
            has_saved |=
                found.entry.store.is_some() && pipeline.store_saved_to(&found.path).is_some();
            if matches!(found.entry.kind, Kind::File(_) | Kind::Symlink(_)) {
                (has_files, has_saved) = (true, has_saved || is_saved);
            }
            if is_saved && found.entry.file().is_none() {
                others.push(found);
            }
        };
        visit(Walked { dir, path: path.clone(), entry: entry.clone() });
        if let Kind::Dir(top) = entry.kind {
            self.node.walk(top, |it| visit(Walked { path: path.join(&it.path), ..it })).await;
        }
        ensure!(has_saved || !has_files, NO_RULE);

        let (mut errands, mut has_succeeded) = (Vec::new(), HashMap::new());
        for Walked { dir, path, entry } in others {
            let at = matches!(entry.kind, Kind::Symlink(_)).then_some(entry.version);
            let (dir, maker, action) = match entry.kind {
                Kind::Symlink(link) => (dir, link.maker, Action::MakeLink { target: link.target }),
                Kind::Dir(dir) if !filled.contains(&dir) => {
                    (dir, self.node.look(dir, |view| view.info().maker).await, Action::MakeFolder)
                }
                _ => continue,
            };
            if !self.has_maker_succeeded(maker, &mut has_succeeded).await {
                let errand = Errand::new(path, self.node.number_of(dir).await, action);
                errands.push(Errand { at, only_with: Some(errand.path.clone()), ..errand });
            }
        }
        Ok(self.node.add_errands(&errands).await?)
    }
}
