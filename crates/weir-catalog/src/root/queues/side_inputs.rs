//! What a success has opened beside its match, and where that is after a rename.

use super::claims::Key;
use super::queue::{Queue, SideInputs};
use crate::{Condition, Name, Sighting, Version, task_key};

/// So many are kept of the matches that the workers' present pattern leaves out.
const MOST_UNMATCHED: usize = 1 << 14;
/// And so many of those that have left their paths. They may have been moved aside, and come back.
const MOST_GONE: usize = 1 << 11;

impl SideInputs {
    /// Their paths if the match is now at `path`. Those in the folder that was renamed have moved with it.
    pub fn beside(&self, path: &Name) -> Vec<Name> {
        let (mut from, mut to) = (self.matched.clone(), path.clone());
        while from.split().1 == to.split().1 && !from.split().0.is_empty() {
            (from, to) = (from.split().0.into(), to.split().0.into());
        }
        let prefix = from.join(b"");
        let moved = |it: &Name| it.strip_prefix(&*prefix).map_or(it.clone(), |rest| to.join(rest));
        self.paths.iter().map(moved).collect()
    }
}

impl Queue {
    pub fn remember(&mut self, matched: Name, version: Version, paths: Vec<Name>) {
        self.remembered
            .side_inputs
            .insert(version, SideInputs { paths, matched, round: self.round });
    }

    /// Follows a survey, which says nothing of the paths that it did not look for.
    pub fn forget_unseen(&mut self) {
        let (each, all) = (crate::Each::new(&self.each), &mut self.remembered.side_inputs);
        let mut unseen = Vec::from_iter(all.extract_if(.., |_, it| it.round != self.round));
        unseen.sort_by_key(|(_, it)| std::cmp::Reverse(it.round));
        let (gone, unmatched): (Vec<_>, Vec<_>) = unseen
            .into_iter()
            .partition(|(_, it)| each.as_ref().is_ok_and(|each| each.matches(&it.matched)));
        all.extend(
            gone.into_iter().take(MOST_GONE).chain(unmatched.into_iter().take(MOST_UNMATCHED)),
        );
    }

    /// The version under which the queue knows `version`.
    pub fn original(&self, version: Version) -> Version {
        self.remembered.originals.get(&version).copied().unwrap_or(version)
    }

    pub fn note_copy(&mut self, original: Version, copy: Version) {
        let original = self.original(original);
        if self.done.has_version(original)
            || self.claims.has_version(original)
            || self.remembered.side_inputs.contains_key(&original)
        {
            self.remembered.originals.insert(copy, original);
        }
    }

    /// Takes over the success that a task had with this very version before the step had workers.
    pub fn adopt(&mut self, seen: &Sighting, has_success: impl Fn(Key) -> bool) {
        let key = task_key(&self.step, &seen.path);
        if self.remembered.side_inputs.get(&seen.version).is_some_and(|it| it.matched == seen.path)
            && seen.condition != Condition::Gone
            && !self.open.contains_key(&key)
            && !self.done.contains_key(&key)
            && has_success(key)
        {
            self.done.insert(key, seen.version);
            self.succeeded += 1;
        }
    }
}
