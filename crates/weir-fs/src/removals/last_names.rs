//! The names that a store had when it was taken away. A remover that loses its node cannot say which names it
//! had removed before, so the store's copy is compared with these.

use std::collections::HashSet;

use weir_core::{
    Action, DirId, ERRANDS_SHARD, Entry, Kind, Name, Outcome, Query, Refusal, Request, SavingOp,
    SavingQuery, State, digest,
};

use crate::{Fs, Host, Walked};

/// Follows all other keys of a store, so that those of a node that was lost meanwhile do not count.
const WHOLE: u64 = 0;
const KEYS_AT_ONCE: usize = 4096;

/// By their digests. Paths are from the top of the mount.
pub struct LastNames(HashSet<u64>);

impl LastNames {
    pub fn has(&self, path: &[u8]) -> bool {
        self.0.contains(&name_key(path))
    }

    /// Whether this directory had forgotten the names of freed files.
    pub fn is_forgetful(&self, path: &[u8]) -> bool {
        self.0.contains(&forgetful_key(path))
    }
}

pub(super) fn name_key(path: &[u8]) -> u64 {
    digest(0, [path])
}

pub(super) fn forgetful_key(path: &[u8]) -> u64 {
    digest(1, [path])
}

impl<H: Host> Fs<H> {
    /// `None` unless they have all been logged.
    pub async fn last_names(&self, store: DirId) -> Result<Option<LastNames>, Refusal> {
        Ok(match self.ask_of_stores(SavingQuery::LastNames(store)).await? {
            Outcome::Numbers(keys) if keys.contains(&WHOLE) => {
                Some(LastNames(keys.into_iter().collect()))
            }
            _ => None,
        })
    }

    /// Comes before the remover with this key takes `entry` away from `top`. If it `is_tree`, that may have
    /// stores in it, as it cannot for an `rmdir`.
    pub async fn log_last_names(
        &self,
        top: &Name,
        entry: &Entry,
        remover: u64,
        is_tree: bool,
    ) -> Result<(), Refusal> {
        let rules = self.pipeline();
        let is_outside = rules.saves_within(top) && rules.store_of(top).is_none();
        if !(is_outside && matches!(entry.kind, Kind::Dir(_))) {
            return Ok(());
        }
        let own = self.incarnation().map(|node| (node, remover));
        let unsure = self.ask_of_stores(SavingQuery::Unsure { top: top.clone(), own }).await?;
        let Outcome::Debts(unsure) = unsure else { return Ok(()) };
        for (_, errand) in unsure.errands.into_iter().filter(|(_, it)| is_tree || it.path == *top) {
            let Action::Mirror { store } = errand.action else { continue };
            let keys = self.keys_at(errand.path, remover).await.unwrap_or_default();
            for keys in keys.chunks(KEYS_AT_ONCE).map(Vec::from) {
                self.tell_saver(ERRANDS_SHARD, SavingOp::LastNames { store, keys }).await?;
            }
        }
        Ok(())
    }

    /// For all that the store at `top` has, and all that its last remover has taken from it, as `rm -r` does.
    /// `None` if that is nothing.
    async fn keys_at(&self, top: Name, remover: u64) -> Option<Vec<u64>> {
        let store = self.dir_at(&top, true).await?;
        let (mut keys, mut dirs) = (Vec::new(), vec![(store, top.clone())]);
        let open = self.0.removers.0.lock().get(&remover).cloned();
        if let Some(open) = open
            && let Some(taken) = open.stores.lock().get(&(top.clone(), store))
        {
            keys.extend(taken.names.keys().map(|path| name_key(path)));
            keys.extend(&taken.more_keys);
        }
        let visit = |Walked { path, entry, .. }| {
            let path = top.join(&path);
            let may_have_copy = entry.file().is_none()
                || entry.generations().any(|it| !matches!(it.state, State::Failed(_)));
            keys.extend(may_have_copy.then(|| name_key(&path)));
            if let Kind::Dir(dir) = entry.kind {
                dirs.push((dir, path));
            }
        };
        self.walk(store, visit).await;
        keys.first()?;
        for (dir, path) in dirs {
            keys.extend(self.has_forgotten(dir).await.then(|| forgetful_key(&path)));
        }
        keys.push(WHOLE);
        Some(keys)
    }

    async fn ask_of_stores(&self, query: SavingQuery) -> Result<Outcome, Refusal> {
        self.call(Request::Query(Query::Saving(ERRANDS_SHARD, query))).await
    }
}
