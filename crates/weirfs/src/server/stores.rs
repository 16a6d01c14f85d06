//! The operator's commands, where they name a store or a folder that has some.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use weir_core::{
    Attempt, DirId, Entry, Kind, Name, Outcome, Query, Refusal, Request, State, StoreOp,
};
use weir_node::Walked;
use weir_node::awaiting::{NO_STORE, Place, await_whole};
use weir_rules::Pipeline;

use super::Server;
use super::saved::{LOOK_EVERY, NO_RULE};
use crate::admin::Restored;

/// How long new rules wait for the copies that they would keep from being made.
const DEBTS_WAIT: Duration = Duration::from_secs(3);

impl Server {
    /// The stores at or below `top`, with their whole paths.
    async fn stores_within(&self, top: &Name) -> Result<Vec<Walked>> {
        let (dir, entry) = self.node.resolve(top, true).await?;
        let mut stores = Vec::new();
        match entry.kind {
            _ if entry.store.is_some() => stores.push(Walked { dir, path: top.clone(), entry }),
            Kind::Dir(dir) if self.node.pipeline().has_stores() => {
                let visit = |it: Walked| {
                    stores.extend(
                        it.entry.store.is_some().then(|| Walked { path: top.join(&it.path), ..it }),
                    )
                };
                self.node.walk(dir, visit).await
            }
            _ => {}
        }
        Ok(stores)
    }

    /// Without its rule, half a store would be read and saved as if it were whole.
    pub(super) async fn refuse_to_bare_stores(&self, rules: &str) -> Result<()> {
        let old = self.node.pipeline();
        // The catalog refuses rules that are not valid.
        let Some(Ok(new)) = old.has_stores().then(|| Pipeline::parse("the new rules", rules))
        else {
            return Ok(());
        };
        if old.stores().all(|(_, old)| new.stores().any(|(_, new)| new.path == old.path)) {
            return Ok(());
        }
        for Walked { path, entry, .. } in self.stores_within(&Name::default()).await? {
            ensure!(
                entry.store().is_some_and(|whole| whole.state.sum().is_some())
                    || old.rule_of_store(&path).is_none()
                    || new.rule_of_store(&path).is_some(),
                "{path} has not committed, and would be no store under these rules; let it finish, or restore, accept or remove it"
            );
        }
        Ok(())
    }

    /// Nothing could be added to a folder that the new rules leave undeclared.
    pub(super) async fn refuse_undeclared(&self, rules: &str) -> Result<()> {
        let (old, Ok(new)) = (self.node.pipeline(), Pipeline::reread(rules)) else { return Ok(()) };
        let is_it = |path: &Name| {
            new.undeclared_folder(path).is_some() && old.undeclared_folder(path).is_none()
        };
        let (top, may_be) = (Name::default(), |path: &Name| new.may_have_undeclared(path));
        if let Some(path) = self.node.find_folder((DirId::ROOT, &top), may_be, is_it).await
            && let Some(rule) = new.undeclared_folder(&path)
        {
            bail!(
                "{path} is a folder, and these rules do not say what it is; {}",
                rule.declarations()
            );
        }
        Ok(())
    }

    /// No file in a store is saved by itself, so a store's rule would give up those that are owed where it matches.
    pub(super) async fn refuse_to_drop_debts(&self, rules: &str) -> Result<()> {
        let (old, Ok(new)) = (self.node.pipeline(), Pipeline::reread(rules)) else { return Ok(()) };
        let deadline = Instant::now() + DEBTS_WAIT;
        for (rule, top) in new.stores_saved_by_file_in(&old) {
            let top = Name::from(&top[..]);
            loop {
                let unsaved = self.node.unsaved(&top).await;
                if let Some((lost, _)) = unsaved.iter().find_map(|it| it.lost.as_ref()) {
                    bail!(
                        "{lost} was lost before it was saved, and the rule for \"{}\" would give it up; \
                         bring its nodes back, or run `weir rm` on it",
                        rule.path
                    );
                }
                if unsaved.iter().all(|it| !it.is_owed) {
                    break;
                }
                ensure!(
                    Instant::now() < deadline,
                    "files have yet to be saved where \"{}\" is to match stores, and that rule would give \
                     them up; run `weir wait --saved`, and then apply it",
                    rule.path
                );
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
        Ok(())
    }

    /// Puts back the last versions of the failed stores at or below `top`. `None` if there are none.
    pub(super) async fn restore_stores(&self, top: &Name) -> Result<Option<Restored>> {
        if let Some(store) = self.node.pipeline().store_top(top).filter(|it| it.len() < top.len()) {
            bail!("a store is restored as a whole; name {}", Name::from(store));
        }
        let mut restored = None;
        for Walked { path, entry, .. } in self.stores_within(top).await? {
            let (Kind::Dir(dir), true) = (&entry.kind, has_failed(&entry)) else { continue };
            let Restored { files, left, .. } = restored.get_or_insert_default();
            match self.node.tell_store(*dir, StoreOp::Restore { top: *dir, retry: None }).await {
                Ok(Outcome::Entry(_)) => *files += 1,
                Err(Refusal::NotFound) if path != *top => *left += 1,
                Err(Refusal::NotFound) => bail!("it has no earlier committed version"),
                other => drop(other?),
            }
        }
        Ok(restored)
    }

    /// Commits as they are the failed stores at or below `top`, and the folders that are to be stores. Counts them.
    pub(super) async fn accept_stores(&self, top: &Name) -> Result<u64> {
        let mut stores = self.stores_within(top).await?;
        stores.retain(|it| has_failed(&it.entry));
        if stores.is_empty() && self.node.pipeline().rule_of_store(top).is_some() {
            let (dir, entry) = self.node.resolve(top, true).await?;
            let is_due = entry.store().is_none_or(|whole| whole.state.sum().is_none());
            stores.extend(is_due.then(|| Walked { dir, path: top.clone(), entry }));
        }
        if self.node.pipeline().store_top(top).is_none() {
            stores.extend(self.ordinary_folders_within(top).await);
        }
        for Walked { dir, path, entry } in &stores {
            if let (Kind::Dir(folder), None) = (&entry.kind, &entry.store)
                && let Some(maker) = self.node.look(*folder, |it| it.info().last_maker()).await
            {
                let ending = self.node.call(Request::Query(Query::Maker(maker))).await;
                ensure!(
                    !matches!(ending, Err(Refusal::Busy { .. })),
                    "{path}: its task still runs"
                );
            }
            let place = Place { dir: *dir, name: path.split().1.into(), path: path.clone() };
            self.node.accept_store(&place, entry).await.map_err(|why| anyhow!("{path}: {why}"))?;
        }
        Ok(stores.len() as u64)
    }

    /// The folders below `top` that are older than the rules that make them stores.
    async fn ordinary_folders_within(&self, top: &Name) -> Vec<Walked> {
        let (pipeline, mut folders) = (self.node.pipeline(), Vec::new());
        let visit = |it: Walked| {
            let path = top.join(&it.path);
            let is_ordinary = matches!(it.entry.kind, Kind::Dir(_)) && it.entry.store.is_none();
            // An interrupted conversion's draft goes with its folder.
            if is_ordinary
                && pipeline.rule_of_store(&path).is_some()
                && !path.split().1.starts_with(b".weir-")
            {
                folders.push(Walked { path, ..it });
            }
        };
        if let Some(dir) = self.node.dir_at(top, true).await.filter(|_| pipeline.has_stores()) {
            self.node.walk(dir, visit).await;
        }
        folders
    }

    /// `weir wait --saved`, for a store or a part of one.
    pub(super) async fn wait_store_saved(&self, top: &Name, caller: Option<Attempt>) -> Result<()> {
        loop {
            ensure!(self.node.pipeline().store_saved_to(top).is_some(), NO_RULE);
            if self.node.resolve(top, true).await.is_err() {
                self.await_saved(top).await?;
                if self.is_saved_and_deleted(top, caller).await? {
                    return Ok(());
                }
            }
            self.refuse_own_store(top, caller).await?;
            Box::pin(await_whole(&self.node, top, caller)).await?;
            self.await_saved(top).await?;
            if let Ok((_, entry)) = self.node.resolve(top, true).await {
                let Some(whole) = entry.store() else { bail!(NO_STORE) };
                if matches!(whole.state, State::Freed(_)) {
                    ensure!(
                        self.has_copy(top).await,
                        "it has been freed, and its copy is not there"
                    );
                }
                if whole.state.sum().is_some() && whole.saved {
                    return Ok(());
                }
            } else if self.has_copy(top).await {
                // It was committed tonight, so the copy is no earlier night's.
                return Ok(());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Refuses a wait that could never end.
    pub(super) async fn refuse_own_store(
        &self,
        path: &Name,
        caller: Option<Attempt>,
    ) -> Result<()> {
        let top = self.node.pipeline().store_top(path).map(Name::from);
        if let Some(top) = top.filter(|_| caller.is_some())
            && let Ok((_, entry)) = self.node.resolve(&top, true).await
        {
            let is_own =
                entry.store().is_some_and(|it| it.state == State::Growing && it.task() == caller);
            ensure!(!is_own, "{top} commits only when this very task has ended");
        }
        Ok(())
    }
}

fn has_failed(entry: &Entry) -> bool {
    entry.store().is_some_and(|whole| matches!(whole.state, State::Failed(_)))
}
