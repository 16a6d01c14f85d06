//! The names that tasks have deleted from saved folders, beyond the lives of those tasks.
//!
//! A retry finds nothing left to delete, and a `save_to` folder that the rules name again has missed
//! what was done meanwhile. Either would keep those names beside the new version's. The
//! [`ERRANDS_SHARD`](super::ERRANDS_SHARD) remembers the latest.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use super::Shard;
use super::errands::{Action, Errand};
use super::freed_copies::folder_key;
use crate::{Attempt, Name};

/// How many names of each of the two kinds are remembered.
pub const MOST_THINNED: usize = 8192;
/// About what each takes in memory.
const NAME_BYTES: usize = 128;

/// Another task's name that a task has deleted, or moved away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gone {
    pub path: Name,
    /// See [`Errand::number`].
    pub number: u64,
    pub is_folder: bool,
    /// Whether it was a file of the task that made its folder.
    pub was_makers: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Thinned {
    /// By tasks that have not succeeded, each with its attempt's key and number.
    pending: VecDeque<(u64, u64, Gone)>,
    /// By changes in place, each with the top of its folder, and a digest of where that was saved.
    edited: VecDeque<(Name, u32, Gone)>,
}

impl Gone {
    /// What takes it out of its folder's copy.
    pub fn errand(&self) -> Errand {
        let action = if self.is_folder { Action::WithdrawFolder } else { Action::SetAside };
        Errand::new(self.path.clone(), self.number, action)
    }
}

impl Thinned {
    pub fn heap_bytes(&self) -> usize {
        (self.pending.len() + self.edited.len()) * NAME_BYTES
    }

    pub fn note(&mut self, by: Attempt, names: Vec<Gone>) {
        self.pending.extend(names.into_iter().map(|gone| (by.key, by.number, gone)));
        self.pending.drain(..self.pending.len().saturating_sub(MOST_THINNED));
    }

    /// What the attempts before `retry` have deleted.
    pub fn before(&self, retry: Attempt) -> Vec<Gone> {
        let earlier = self.pending.iter().filter(|it| it.0 == retry.key && it.1 < retry.number);
        earlier.map(|(.., gone)| gone.clone()).collect()
    }

    /// See [`SavingQuery::Thinners`](super::SavingQuery::Thinners). The attempts lack their steps.
    pub fn within(&self, top: &Name) -> Vec<(Attempt, Vec<Gone>)> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (key, number, gone) in &self.pending {
            all.entry((*number, *key)).or_default().push(gone.clone());
        }
        all.retain(|_, names| names.iter().any(|gone| gone.path.is_within(top)));
        let by_attempt = |((number, key), names)| (Attempt { key, number, step: 0 }, names);
        all.into_iter().map(by_attempt).collect()
    }

    /// A task has succeeded, and with `is_retry` has dealt with its earlier attempts' names too.
    pub fn end(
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
        self.edited.drain(..self.edited.len().saturating_sub(MOST_THINNED));
        self.pending.shrink_to(2 * self.pending.len());
    }
}

impl Shard {
    /// Repeats the deletions of changes in place, in each folder that new rules name and that has missed them.
    pub(super) fn thin_new_targets(&mut self, old: &Pipeline, new: &Pipeline, version: u64) {
        let missed = self.saving.thinned.edited.iter().filter(|(_, folder, gone)| {
            let [before, now] = [old, new].map(|it| it.save_to(&gone.path).map(folder_key));
            now != before && now != Some(*folder)
        });
        let errand = |(top, _, gone): &(Name, u32, Gone)| Errand {
            only_with: Some(top.clone()),
            at: Some(0),
            ..gone.errand()
        };
        Vec::from_iter(missed.map(errand)).into_iter().for_each(|it| self.add_errand(it, version));
    }
}
