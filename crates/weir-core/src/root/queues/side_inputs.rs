//! What a success has opened beside its match, and where that is after a rename.

use super::claims::Key;
use super::queue::{Queue, SideInputs};
use crate::{Condition, Name, Sighting, Version, task_key};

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
