//! The files that a task has opened beside its match, and that a `keep` rule may free.

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use weir_core::{GenId, Name};
use weir_rules::Pipeline;

/// Of each rule's, so many are noted, and so many of those are told. One that is freed bars the match.
const MOST_NOTED: usize = 1024;
const MOST_TOLD: usize = 4;

/// By the pattern of their rule.
#[derive(Default)]
pub(crate) struct SideInputs(Mutex<BTreeMap<String, BTreeMap<Name, GenId>>>);

impl SideInputs {
    pub fn note(&self, rule: &str, path: Name, generation: GenId) {
        let mut all = self.0.lock();
        let noted = all.entry(rule.into()).or_default();
        if noted.len() == MOST_NOTED {
            noted.pop_last();
        }
        noted.insert(path, generation);
    }

    /// Prefers those that the success frees: it has `read` them through, or they await its `outputs`.
    pub fn choose(&self, pipeline: &Pipeline, read: &[GenId], outputs: &[Name]) -> Vec<Name> {
        let read = HashSet::<_>::from_iter(read);
        let outputs = HashSet::<_>::from_iter(outputs.iter().map(|it| &it[..]));
        let mut chosen = Vec::new();
        for noted in self.0.lock().values() {
            let (freed, others): (Vec<_>, Vec<_>) = noted.iter().partition(|(path, id)| {
                read.contains(id)
                    || pipeline.kept_until(path).is_some_and(|it| outputs.contains(&it[..]))
            });
            chosen.extend(freed.into_iter().chain(others).take(MOST_TOLD).map(|it| it.0.clone()));
        }
        chosen
    }
}
