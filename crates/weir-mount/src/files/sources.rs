//! The files under `keep = { until = … }` that a task has opened, which its outputs may free.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, MutexGuard};
use weir_core::{GenId, MadeFrom, Name};
use weir_preload::board::digest;
use weir_rules::Pipeline;

use crate::files::shelved::{Shelf, Shelved};

/// At least this many of the latest are remembered, and at most twice as many. The others stay.
const REMEMBERED: usize = 32_768;

/// The version that was opened last, by the path that frees the file and the file's own.
type Opened = BTreeMap<(Name, Name), GenId>;

#[derive(Default)]
pub(crate) struct Sources {
    known: Mutex<Known>,
    /// What the task takes from here it has opened, though no request says so.
    pub shelf: Shelf,
    /// How many files it has opened through the mount since the shelf's session began.
    pub opens: AtomicU64,
}

#[derive(Default)]
struct Known {
    /// The older half, which is forgotten when the newer is full, and the newer.
    halves: [Opened; 2],
    newly_taken: Vec<Arc<Shelved>>,
}

impl Known {
    fn add(&mut self, key: (Name, Name), version: GenId) {
        let [older, newer] = &mut self.halves;
        older.remove(&key);
        newer.insert(key, version);
        if newer.len() >= REMEMBERED {
            *older = std::mem::take(newer);
        }
    }
}

impl Sources {
    /// It includes every `open` that has returned.
    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.known.lock();
        let taken = self.shelf.lock().taken();
        for file in taken {
            if let Some(until) = file.until.clone() {
                known.add((until, file.place.path.clone()), file.version);
            }
            known.newly_taken.push(file);
        }
        known
    }

    pub fn opened(&self, pipeline: &Pipeline, path: Name, version: GenId) {
        self.opens.fetch_add(1, SeqCst);
        self.shelf.lock().withdraw(digest(&[&path]));
        if let Some(key) = key(pipeline, path) {
            self.known().add(key, version);
        }
    }

    /// What has been taken from the shelf since the last call.
    pub fn newly_taken(&self) -> Vec<Arc<Shelved>> {
        std::mem::take(&mut self.known().newly_taken)
    }

    /// A growing file stays one version when it is emptied, and what comes then has not been read.
    pub fn emptied(&self, pipeline: &Pipeline, path: Name) {
        if let Some(key) = key(pipeline, path) {
            self.known().halves.iter_mut().for_each(|half| _ = half.remove(&key));
        }
    }

    /// Those that are kept until a commit at `output`.
    pub fn inputs_of(&self, output: &Name) -> Vec<MadeFrom> {
        let halves = &self.known().halves;
        let inputs = halves.iter().flat_map(|half| {
            let rest = half.range((output.clone(), Name::default())..);
            rest.take_while(|((until, _), _)| until == output)
        });
        inputs.map(|((until, path), &version)| MadeFrom::new(until, path, version)).collect()
    }
}

fn key(pipeline: &Pipeline, path: Name) -> Option<(Name, Name)> {
    Some((pipeline.kept_until(&path)?[..].into(), path))
}

#[cfg(test)]
mod tests {
    use weir_core::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn only_the_last_version_of_each_of_the_latest_inputs_is_remembered() {
        let rules = "files = [{ path = 'raw/*', keep = { until = 'cal/{1}' } }]";
        let (pipeline, sources) = (Pipeline::parse("p.toml", rules).unwrap(), Sources::default());
        let version = |serial| GenId { home: Incarnation::new(NodeId(0), 2), serial };
        let name = |dir: &str, nth: u64| Name::from(format!("{dir}/{nth}").as_str());
        let last = 2 * REMEMBERED as u64;
        (0..=last).for_each(|nth| sources.opened(&pipeline, name("raw", nth), version(nth)));
        sources.opened(&pipeline, name("raw", last - 1), version(0));
        let input =
            |nth, serial| MadeFrom::new(&name("cal", nth), &name("raw", nth), version(serial));
        assert_eq!(sources.inputs_of(&name("cal", 0)), []);
        assert_eq!(sources.inputs_of(&name("cal", last - 1)), [input(last - 1, 0)]);
        assert_eq!(sources.inputs_of(&name("cal", last)), [input(last, last)]);
    }
}
