//! What a task without an id has done to the files that an earlier task with its key committed. That is
//! what makes it a repeat.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use weir_core::{Attempt, Ending, Entry, Name, digest};

const MOST_PATHS: usize = 4096;
const MOST_ATTEMPTS: usize = 8;

/// Attempts go by their numbers.
#[derive(Default)]
pub(crate) struct Lineage {
    /// The task's own, if it has no id.
    attempt: Option<Attempt>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Whose file was at each path that it has changed, by the path's digest.
    changed: BTreeMap<u64, u64>,
    /// Those of which the root group has been told.
    told: BTreeSet<u64>,
    seen: BTreeSet<u64>,
    /// Makers of folders, of other nights, that did not fail.
    sound: BTreeSet<u64>,
}

impl Lineage {
    pub fn of(attempt: Option<Attempt>) -> Self {
        Self { attempt, ..Self::default() }
    }

    fn earlier(&self, entry: &Entry) -> Option<u64> {
        let (own, mut signatures) =
            (self.attempt?, entry.generations().filter_map(|it| it.signature));
        signatures.find(|signature| signature.may_precede(own)).map(|signature| signature.number)
    }

    pub fn saw(&self, entry: &Entry) {
        if let Some(earlier) = self.earlier(entry) {
            let seen = &mut self.known.lock().seen;
            seen.extend((seen.len() < MOST_ATTEMPTS).then_some(earlier));
        }
    }

    /// Returns the attempt that the root group must be told of first, if any.
    pub fn will_change(&self, path: &Name, entry: &Entry) -> Option<u64> {
        let (earlier, mut known) = (self.earlier(entry)?, self.known.lock());
        if known.changed.len() < MOST_PATHS {
            known.changed.insert(digest(0, [&path[..]]), earlier);
        }
        (known.told.len() < MOST_ATTEMPTS && !known.told.contains(&earlier)).then_some(earlier)
    }

    pub fn told(&self, earlier: u64) {
        self.known.lock().told.insert(earlier);
    }

    pub fn is_sound(&self, maker: u64) -> bool {
        self.known.lock().sound.contains(&maker)
    }

    pub fn found_sound(&self, maker: u64) {
        let sound = &mut self.known.lock().sound;
        sound.extend((sound.len() < MOST_PATHS).then_some(maker));
    }

    pub fn has_changed_any(&self) -> bool {
        !self.known.lock().changed.is_empty()
    }

    pub fn complete(&self, ending: Ending) -> Ending {
        let Known { changed, seen, .. } = std::mem::take(&mut *self.known.lock());
        let rewrote =
            changed.into_iter().filter(|(path, _)| ending.outputs.binary_search(path).is_ok());
        let rewrote = BTreeSet::from_iter(rewrote.map(|(_, earlier)| earlier));
        let rewrote = rewrote.into_iter().take(MOST_ATTEMPTS).collect();
        let saw = seen.into_iter().filter(|_| ending.outputs.is_empty()).collect();
        Ending { rewrote, saw, ..ending }
    }
}
