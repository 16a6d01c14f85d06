//! The operator's commands, where they name a store or a folder that has some.

use anyhow::{Result, bail, ensure};
use weir_core::{Attempt, Entry, Kind, Name, Outcome, Refusal, State, StoreOp, StorePage, Topic};
use weir_node::Walked;
use weir_node::awaiting::{NO_STORE, Place, await_whole};
use weir_rules::Pipeline;

use super::Server;
use super::saved::{LOOK_EVERY, NO_RULE};
use crate::admin::Restored;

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

    /// See [`Ask::LastVersion`](crate::admin::Ask::LastVersion).
    pub(super) async fn last_version(&self, path: &Name) -> Result<Vec<StorePage>> {
        let Some(top) = self.node.pipeline().store_top(path).map(Name::from) else {
            return Ok(Vec::new());
        };
        let Kind::Dir(dir) = self.node.resolve(&top, true).await?.1.kind else {
            return Ok(Vec::new());
        };
        let mut listed = None;
        // A version that goes meanwhile has a successor.
        loop {
            self.node.sync(Topic::Dir(dir)).await;
            let version = self.node.look(dir, |view| Some(view.info().head()?.version)).await;
            let Some(version) = version.filter(|&it| listed.replace(it) != Some(it)) else {
                return Ok(Vec::new());
            };
            if let Some(mut pages) = self.node.list_version(dir, version).await? {
                for page in &mut pages {
                    let below = &page.folder;
                    page.folder = if below.is_empty() { top.clone() } else { top.join(below) };
                }
                return Ok(pages);
            }
        }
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

    /// Commits as they are the failed stores at or below `top`, and `top` itself if it is to be one. Counts them.
    pub(super) async fn accept_stores(&self, top: &Name) -> Result<u64> {
        let mut stores = self.stores_within(top).await?;
        stores.retain(|it| has_failed(&it.entry));
        if stores.is_empty() && self.node.pipeline().rule_of_store(top).is_some() {
            let (dir, entry) = self.node.resolve(top, true).await?;
            let is_due = entry.store().is_none_or(|whole| whole.state.sum().is_none());
            stores.extend(is_due.then(|| Walked { dir, path: top.clone(), entry }));
        }
        for Walked { dir, path, entry } in &stores {
            let place = Place { dir: *dir, name: path.split().1.into(), path: path.clone() };
            match self.node.accept_store(&place, entry).await {
                Err(Refusal::CrossShard) => {
                    bail!(
                        "{path} cannot become a store where it is; move it away, and copy it back under `weir run`"
                    )
                }
                Err(refusal) => bail!("{path}: {refusal}"),
                Ok(()) => {}
            }
        }
        Ok(stores.len() as u64)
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
