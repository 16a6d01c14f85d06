//! The files under `keep = { until = … }` that a task has opened, which its outputs may free.

use std::collections::{BTreeMap, BTreeSet};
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
/// Of the opens of one growing file.
const OPENS_REMEMBERED: usize = 256;

/// The version that was opened last, by the path that frees the file and the file's own.
type Opened = BTreeMap<(Name, Name), Source>;

struct Source {
    version: GenId,
    /// [`Known::clock`] at each of its opens, and how far that has read if the file was still growing.
    /// To read on after an output's close counts as another open.
    opens: Vec<(u64, Option<Arc<AtomicU64>>)>,
}

fn reach(reached: &Option<Arc<AtomicU64>>) -> u64 {
    reached.as_ref().map_or(u64::MAX, |it| it.load(SeqCst))
}

fn is_open(reached: &Option<Arc<AtomicU64>>) -> bool {
    reached.as_ref().is_some_and(|it| Arc::strong_count(it) > 1)
}

impl Source {
    /// What its opens up to `latest` have given an output.
    fn made_from(&self, (until, path): &(Name, Name), latest: u64) -> Option<MadeFrom> {
        let in_time = self.opens.iter().filter(|(opened_at, _)| *opened_at <= latest);
        let bytes = in_time.map(|(_, reached)| reach(reached)).max()?;
        let whole = MadeFrom::new(until, path, self.version);
        Some(if bytes == u64::MAX { whole } else { whole.up_to(bytes) })
    }

    /// Keeps what its handles go on to read apart from what they have read so far. False if none can read on.
    fn split(&mut self, now: u64) -> bool {
        let mut later = Vec::new();
        for (_, reached) in &mut self.opens {
            let bytes = reach(reached);
            if is_open(reached) && bytes < u64::MAX {
                later.push((now, reached.replace(Arc::new(bytes.into()))));
            }
        }
        let reads_on = !later.is_empty();
        self.opens.extend(later);
        self.prune();
        reads_on
    }

    /// Forgets the handles that are closed, and that got no further than an earlier one, or not as far as
    /// the file is known to go.
    fn prune(&mut self) {
        let parts = self.opens.iter().map(|(_, it)| reach(it)).filter(|&it| it < u64::MAX);
        let (known_bytes, mut furthest) = (parts.max(), None);
        self.opens.retain(|(_, reached)| {
            let (is_open, bytes) = (is_open(reached), Some(reach(reached)));
            let is_further = bytes > furthest && bytes >= known_bytes;
            furthest = furthest.max(bytes);
            is_open || is_further
        });
        self.opens.drain(..self.opens.len().saturating_sub(OPENS_REMEMBERED));
    }
}

#[derive(Default)]
pub(crate) struct Sources {
    known: Mutex<Known>,
    /// What the task takes from here it has opened, though no request says so.
    pub shelf: Shelf,
    /// How many files it has opened through the mount since the shelf's session began.
    pub opens: AtomicU64,
    /// Whether an output is to free one that is on a disk, and the outputs that have been put there for that.
    pub frees_from_disk: std::sync::atomic::AtomicBool,
    pub synced_outputs: tokio::sync::Mutex<std::collections::HashSet<GenId>>,
}

#[derive(Default)]
struct Known {
    /// The older half, which is forgotten when the newer is full, and the newer.
    halves: [Opened; 2],
    newly_taken: Vec<Arc<Shelved>>,
    /// Those that were growing when they were opened, and may still be read.
    followed: BTreeSet<(Name, Name)>,
    /// Counts the opens and the closes.
    clock: u64,
    /// What that said when each of the task's outputs was last closed, by inode, in two halves likewise.
    closed_at: [BTreeMap<u64, u64>; 2],
}

fn insert<K: Ord, V>([older, newer]: &mut [BTreeMap<K, V>; 2], key: K, value: V) {
    older.remove(&key);
    newer.insert(key, value);
    if newer.len() >= REMEMBERED {
        *older = std::mem::take(newer);
    }
}

impl Known {
    fn kept_until(&self, path: &Name) -> impl Iterator<Item = (&(Name, Name), &Source)> {
        self.halves.iter().flat_map(move |half| {
            let rest = half.range((path.clone(), Name::default())..);
            rest.take_while(move |((until, _), _)| until == path)
        })
    }

    fn add(&mut self, key: (Name, Name), version: GenId, reached: Option<Arc<AtomicU64>>) {
        self.clock += 1;
        let same = self
            .halves
            .iter_mut()
            .find_map(|half| half.remove(&key))
            .filter(|it| it.version == version);
        let mut source = same.unwrap_or(Source { version, opens: Vec::with_capacity(1) });
        if reached.is_some() {
            self.followed.insert(key.clone());
        }
        source.opens.push((self.clock, reached));
        source.prune();
        insert(&mut self.halves, key, source);
        if self.followed.len() > 2 * REMEMBERED {
            self.split();
        }
    }

    /// What is opened or read from now on comes after all that has been.
    fn split(&mut self) {
        self.clock += 1;
        self.followed.retain(|key| {
            let source = self.halves.iter_mut().find_map(|half| half.get_mut(key));
            source.is_some_and(|it| it.split(self.clock))
        });
    }
}

impl Sources {
    /// It includes every `open` that has returned.
    fn known(&self) -> MutexGuard<'_, Known> {
        let mut known = self.known.lock();
        let taken = self.shelf.lock().taken();
        for file in taken {
            if let Some(until) = file.until.clone() {
                known.add((until, file.place.path.clone()), file.version, None);
            }
            known.newly_taken.push(file);
        }
        known
    }

    /// `reached` says how far a file that is still growing has been read.
    pub fn opened(
        &self,
        pipeline: &Pipeline,
        path: Name,
        version: GenId,
        reached: Option<Arc<AtomicU64>>,
    ) {
        self.opens.fetch_add(1, SeqCst);
        self.shelf.lock().withdraw(digest(&[&path]));
        if let Some(key) = key(pipeline, path) {
            self.known().add(key, version, reached);
        }
    }

    /// What has been taken from the shelf since the last call.
    pub fn newly_taken(&self) -> Vec<Arc<Shelved>> {
        std::mem::take(&mut self.known().newly_taken)
    }

    /// Undoes the opens of `path`. A growing file stays one version when it is emptied, and what comes then has not been read.
    pub fn forget(&self, pipeline: &Pipeline, path: Name) {
        if let Some(key) = key(pipeline, path) {
            self.known().halves.iter_mut().for_each(|half| _ = half.remove(&key));
        }
    }

    /// One of the task's outputs has been closed, so what it opens or reads from now on cannot go into that.
    /// A later handle that has not `changed` it does not count.
    pub fn closed(&self, inode: u64, changed: bool) {
        let known = &mut *self.known();
        if changed || known.closed_at.iter().all(|half| !half.contains_key(&inode)) {
            insert(&mut known.closed_at, inode, known.clock);
            known.split();
        }
    }

    /// A link or a move has made `copy` from `original`, and so it was closed when that was. One that
    /// the task has not written was closed before it opened anything.
    pub fn copied(&self, original: u64, copy: u64) {
        let closed_at = &mut self.known().closed_at;
        let at = closed_at.iter().find_map(|half| half.get(&original).copied());
        insert(closed_at, copy, at.unwrap_or(0));
    }

    /// The versions that have been opened of the files that are kept until a commit at `path`.
    pub fn kept_until(&self, path: &Name) -> Vec<(Name, GenId)> {
        self.known()
            .kept_until(path)
            .map(|((_, own), source)| (own.clone(), source.version))
            .collect()
    }

    /// All, each with the path that it is kept until.
    pub fn all(&self) -> Vec<(Name, GenId, MadeFrom)> {
        let known = self.known();
        let describe = |(key, source): (&(Name, Name), &Source)| {
            Some((key.0.clone(), source.version, source.made_from(key, known.clock)?))
        };
        known.halves.iter().flatten().filter_map(describe).collect()
    }

    /// Those that are kept until a commit at `path`, and the path of the first. If the output has been
    /// closed, its inode is given, and these are only those that were opened before that.
    pub fn inputs_of(&self, path: &Name, closed: Option<u64>) -> (Vec<MadeFrom>, Option<Name>) {
        let known @ Known { clock, closed_at, .. } = &*self.known();
        let closed_at = |id| closed_at.iter().find_map(|half| half.get(&id).copied()).unwrap_or(0);
        let latest = closed.map_or(*clock, closed_at);
        let inputs = known.kept_until(path);
        let mut first = None;
        let made_from = |(key, source): (&(Name, Name), &Source)| {
            source
                .made_from(key, latest)
                .inspect(|_| _ = first.get_or_insert_with(|| key.1.clone()))
        };
        (inputs.filter_map(made_from).collect(), first)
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
        let rules = "files = [{ path = 'raw/*', keep = { until = 'cal/{1}' } }, { path = 'cal/*', writer = 'cal' }]";
        let (pipeline, sources) = (Pipeline::parse("p.toml", rules).unwrap(), Sources::default());
        let version = |serial| GenId { home: Incarnation::new(NodeId(0), 2), serial };
        let name = |dir: &str, nth: u64| Name::from(format!("{dir}/{nth}").as_str());
        let last = 2 * REMEMBERED as u64;
        (0..=last).for_each(|nth| sources.opened(&pipeline, name("raw", nth), version(nth), None));
        sources.opened(&pipeline, name("raw", last - 1), version(0), None);
        let input =
            |nth, serial| MadeFrom::new(&name("cal", nth), &name("raw", nth), version(serial));
        assert_eq!(sources.inputs_of(&name("cal", 0), None).0, []);
        assert_eq!(sources.inputs_of(&name("cal", last - 1), None).0, [input(last - 1, 0)]);
        assert_eq!(sources.inputs_of(&name("cal", last), None).0, [input(last, last)]);
    }
}
