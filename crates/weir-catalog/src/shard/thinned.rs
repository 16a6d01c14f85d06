//! The stores from which names are being removed.
//!
//! A remover's node knows the names, and has their copies set aside when the remover ends. The
//! [`ERRANDS_SHARD`](super::ERRANDS_SHARD) hears of each store before its first name goes. If that node is
//! lost, the store's whole copy is compared with the mount. In case the store has gone by then, whoever takes
//! it away first tells the shard which names it had.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use weir_proto::shard_types::Gone;

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use super::Shard;
use crate::{Attempt, DirId, Incarnation, Name};
use weir_proto::shard_types::Since;
use weir_proto::shard_types::folder_key;
use weir_proto::shard_types::{Action, Errand};

/// How many names of each kind a log before edition 5 remembered.
const MOST_IN_EDITION_4: usize = 8192;
/// About what a name takes in memory.
const NAME_BYTES: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub struct Thinned {
    /// Before edition 5: by tasks that have not succeeded, each with its attempt's key and number.
    pending: VecDeque<(u64, u64, Gone)>,
    /// Likewise by those that have, each with the top of its folder, and a digest of where that was saved.
    edited: VecDeque<(Name, u32, Gone)>,
    /// The stores of each remover that has not ended, by its node and its number there.
    #[serde(default, deserialize_with = "crate::added")]
    open: BTreeMap<(Incarnation, u64), Vec<(Name, DirId)>>,
    /// See [`SavingOp::LastNames`](super::SavingOp::LastNames).
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    pub(super) last_names: BTreeMap<DirId, BTreeSet<u64>>,
}

impl Thinned {
    pub fn heap_bytes(&self) -> usize {
        let open: usize = self.open.values().map(Vec::len).sum();
        (self.pending.len() + self.edited.len() + open) * NAME_BYTES
            + self.last_names.values().map(|keys| 24 * keys.len()).sum::<usize>()
    }

    pub fn begin(&mut self, remover: (Incarnation, u64), path: Name, store: DirId) {
        self.open.entry(remover).or_default().push((path, store));
    }

    pub fn end(&mut self, remover: (Incarnation, u64)) {
        self.open.remove(&remover);
    }

    /// Whether names are being removed from a store that is at, below or above `top`.
    pub fn is_open(&self, top: &Name) -> bool {
        self.open.values().flatten().any(|(path, _)| path.is_within(top) || top.is_within(path))
    }

    pub fn note_in_edition_4(&mut self, by: Attempt, names: Vec<Gone>) {
        self.pending.extend(names.into_iter().map(|gone| (by.key, by.number, gone)));
        self.pending.drain(..self.pending.len().saturating_sub(MOST_IN_EDITION_4));
    }

    /// A task has succeeded, and with `is_retry` has dealt with its earlier attempts' names too.
    pub fn end_in_edition_4(
        &mut self,
        by: Attempt,
        is_retry: bool,
        edited: Vec<(Name, Gone)>,
        rules: &Pipeline,
    ) {
        self.pending.retain(|&(key, number, _)| {
            key != by.key || number > by.number || number < by.number && !is_retry
        });
        for (top, gone) in edited {
            let folder = rules.save_to(&gone.path).map_or(0, folder_key);
            self.edited.push_back((top, folder, Gone { number: 0, ..gone }));
        }
        self.edited.drain(..self.edited.len().saturating_sub(MOST_IN_EDITION_4));
    }
}

impl Shard {
    /// The stores whose copies are to be compared with the mount, or will be if a remover but `own` is lost.
    pub(super) fn unsure_stores(
        &self,
        own: Option<(Incarnation, u64)>,
    ) -> impl Iterator<Item = (&Name, DirId)> {
        let Thinned { open, last_names, .. } = &self.saving.thinned;
        let open = open.iter().flat_map(|(by, stores)| stores.iter().map(move |it| (*by, it)));
        // Names from before a store came back would not do.
        let open = open.filter(move |(by, it)| Some(*by) != own || last_names.contains_key(&it.1));
        let owed = self.errands.0.values().filter_map(|errand| match errand.action {
            Action::Mirror { store } => Some((&errand.path, store)),
            _ => None,
        });
        open.map(|(_, (path, store))| (path, *store)).chain(owed)
    }

    pub(super) fn drop_needless_last_names(&mut self) {
        if !self.saving.thinned.last_names.is_empty() {
            let unsure = BTreeSet::from_iter(self.unsure_stores(None).map(|(_, store)| store));
            self.saving.thinned.last_names.retain(|store, _| unsure.contains(store));
        }
    }

    /// Owes what the removers that have lost their nodes can no longer bring. That includes an earlier release's.
    pub(super) fn end_lost_removals(&mut self, version: u64) {
        let open = std::mem::take(&mut self.saving.thinned.open);
        let (lost, open): (BTreeMap<_, _>, _) =
            open.into_iter().partition(|((node, _), _)| self.is_retired(*node));
        self.saving.thinned.open = open;
        for (path, store) in lost.into_values().flatten() {
            self.add_errand(Errand::new(path, 0, Action::Mirror { store }), version);
        }
        if self.following.is(Since::RemoversKeepNames) {
            self.saving.thinned.edited = VecDeque::new();
            let mut pending = Vec::from(std::mem::take(&mut self.saving.thinned.pending));
            // A folder goes once it is empty.
            pending.sort_by(|(.., one), (.., other)| other.path.cmp(&one.path));
            for (.., gone) in pending {
                if let Some(store) = self.rules.pipeline.store_of(&gone.path) {
                    self.add_errand(gone.errand(store.into()), version);
                }
            }
        }
    }

    /// Before edition 5, deletions were repeated in each folder that new rules named and that had missed them.
    pub(super) fn thin_new_targets(&mut self, old: &Pipeline, new: &Pipeline, version: u64) {
        let missed = self.saving.thinned.edited.iter().filter(|(_, folder, gone)| {
            let [before, now] = [old, new].map(|it| it.save_to(&gone.path).map(folder_key));
            now != before && now != Some(*folder)
        });
        let errand =
            |(top, _, gone): &(Name, u32, Gone)| Errand { at: Some(0), ..gone.errand(top.clone()) };
        Vec::from_iter(missed.map(errand)).into_iter().for_each(|it| self.add_errand(it, version));
    }
}
