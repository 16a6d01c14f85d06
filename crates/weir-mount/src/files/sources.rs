//! The files that a task has opened, from which its outputs may be made.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use parking_lot::Mutex;
use weir_core::{GenId, Inputs, MOST_MADE_FROM, MadeFrom, Name};
use weir_rules::Pipeline;

/// At least this many of the latest are remembered, and at most twice as many.
const REMEMBERED: usize = 32_768;
/// Of one input: the version that was opened, and the latest edits of it.
const MOST_VERSIONS: usize = 8;
/// Enough of a [`Trail`] for as many opens as a file can pass on.
const LOOKED_BACK: usize = MOST_MADE_FROM * MOST_MADE_FROM;

#[derive(Default)]
pub(crate) struct Sources {
    kept: Mutex<Kept>,
}

/// The files under `keep = { until = … }`.
#[derive(Default)]
struct Kept {
    /// By the path that frees the file, and the file's own.
    opened: Latest<(Name, Name), Input>,
    /// The keys of the paths that have yet to be written, and of whose inputs some are forgotten.
    forgotten: HashSet<u32>,
    /// What the other files that it has opened were made from.
    inherited: BTreeSet<MadeFrom>,
    trail: Trail,
}

/// The order in which it has come upon them, for files that cannot pass on all.
#[derive(Default)]
struct Trail {
    /// Oldest first: when, which input, and its place in the record that it came with.
    steps: VecDeque<(i64, MadeFrom, u8)>,
    /// By input. A file that lacked one of these might keep the very version that it is to free.
    versions: Latest<MadeFrom, Vec<MadeFrom>>,
}

impl Trail {
    fn add_version(&mut self, version: MadeFrom) {
        let mut all =
            self.versions.get_mut(&version.input()).map(std::mem::take).unwrap_or_default();
        if !all.contains(&version) {
            // The first may be the one that it has opened itself.
            if all.len() == MOST_VERSIONS {
                all.remove(1);
            }
            all.reserve_exact(1);
            all.push(version);
        }
        self.versions.insert(version.input(), all);
    }

    fn step(&mut self, version: MadeFrom, place: u8) {
        if self.steps.len() == 4 * REMEMBERED {
            self.steps.pop_front();
        }
        self.steps.push_back((weir_node::wall_ns(), version.input(), place));
    }

    fn latest_before(&mut self, written_ns: i64) -> Vec<MadeFrom> {
        let end = self.steps.partition_point(|&(at_ns, ..)| at_ns <= written_ns);
        // So one long record does not crowd out the files that were opened just before it.
        let mut opens = 0;
        let by_age = self.steps.range(..end).rev().take(LOOKED_BACK).map(|&(_, input, place)| {
            opens += usize::from(place == 0);
            (opens + usize::from(place), input)
        });
        let (mut by_age, mut latest) = (Vec::from_iter(by_age), Vec::<MadeFrom>::new());
        by_age.sort_by_key(|&(age, _)| age);
        for (_, input) in by_age {
            if let Some(versions) = self.versions.get_mut(&input)
                && latest.len() + versions.len() <= MOST_MADE_FROM
                && latest.iter().all(|it| it.input() != input)
            {
                latest.extend(&*versions);
            }
        }
        latest
    }
}

struct Input {
    /// The one that it opened last, and what it has made of that.
    versions: Vec<GenId>,
    has_output: bool,
}

/// A map that forgets its older half when it is full.
struct Latest<K, V> {
    newer: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<K: Ord, V> Latest<K, V> {
    /// Gives what it forgets.
    fn insert(&mut self, key: K, value: V) -> BTreeMap<K, V> {
        self.older.remove(&key);
        self.newer.insert(key, value);
        match self.newer.len() >= REMEMBERED {
            true => std::mem::replace(&mut self.older, std::mem::take(&mut self.newer)),
            false => BTreeMap::new(),
        }
    }

    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.newer.get_mut(key).or_else(|| self.older.get_mut(key))
    }

    fn len(&self) -> usize {
        self.newer.len() + self.older.len()
    }
}

impl Sources {
    pub fn opened_kept(&self, path: Name, until: Name, version: GenId) {
        let Kept { opened, forgotten, trail, .. } = &mut *self.kept.lock();
        let record = MadeFrom::new(&until, &path, Some(version));
        trail.versions.insert(record.input(), vec![record]);
        trail.step(record, 0);
        let gone =
            opened.insert((until, path), Input { versions: vec![version], has_output: false });
        let unused = gone.into_iter().filter(|(_, input)| !input.has_output);
        forgotten.extend(unused.map(|((until, _), _)| MadeFrom::key(&until)));
    }

    /// It has opened the file at `path`, which was made from these.
    pub fn inherit(&self, path: &Name, made_from: &[MadeFrom]) {
        // A longer record has only the inputs that were kept for that very file.
        if made_from.is_empty() || made_from.len() > MOST_MADE_FROM {
            return;
        }
        let (Kept { inherited, trail, .. }, key) = (&mut *self.kept.lock(), MadeFrom::key(path));
        made_from.iter().for_each(|&version| trail.add_version(version));
        let still_kept = Vec::from_iter(made_from.iter().filter(|it| it.until != key));
        for (place, &version) in still_kept.into_iter().enumerate().rev() {
            trail.step(version, place as u8);
        }
        if inherited.len() < 2 * REMEMBERED {
            inherited.extend(made_from);
        }
    }

    /// For [`Inputs::latest`].
    pub fn latest_before(&self, written_ns: i64) -> Vec<MadeFrom> {
        self.kept.lock().trail.latest_before(written_ns)
    }

    pub fn has_kept(&self) -> bool {
        self.kept.lock().opened.len() > 0
    }

    /// It has begun version `new` of the kept file at `path` as an edit of `old`.
    pub fn edits(&self, path: Name, until: Name, old: GenId, new: GenId) {
        let Kept { opened, trail, .. } = &mut *self.kept.lock();
        let edit = MadeFrom::new(&until, &path, Some(new));
        let input = opened.get_mut(&(until, path)).filter(|it| it.versions.contains(&old));
        if let Some(Input { versions, .. }) = input {
            trail.add_version(edit);
            versions.insert(1, new);
            versions.truncate(MOST_VERSIONS);
        }
    }

    /// What it writes to this version from now on is no edit of what it has opened.
    pub fn empties(&self, path: Name, until: Name, version: GenId) {
        let Kept { opened, trail, .. } = &mut *self.kept.lock();
        let emptied = MadeFrom::new(&until, &path, Some(version));
        if let Some(versions) = trail.versions.get_mut(&emptied.input()) {
            versions.retain(|&it| it != emptied);
        }
        if let Some(input) = opened.get_mut(&(until, path)) {
            input.versions.retain(|&it| it != version);
        }
    }

    /// Adds what a file is made from, which is about to be committed at `output`.
    pub fn add_inputs_of(&self, output: &Name, inputs: &mut Inputs) {
        let Kept { opened, forgotten, inherited, .. } = &mut *self.kept.lock();
        // A task with few inputs may be the first of several, so its files pass them all on.
        let has_few = opened.len() + inherited.len() <= MOST_MADE_FROM;
        let (key, first) =
            (MadeFrom::key(output), if has_few { Name::default() } else { output.clone() });
        for half in [&mut opened.older, &mut opened.newer] {
            let rest = half.range_mut((first.clone(), Name::default())..);
            for ((until, path), input) in
                rest.take_while(|((until, _), _)| has_few || until == output)
            {
                let versions = input.versions.iter().copied().map(Some);
                let versions = versions.chain(input.versions.is_empty().then_some(None));
                inputs
                    .made_from
                    .extend(versions.map(|version| MadeFrom::new(until, path, version)));
                if until == output {
                    input.has_output = true;
                    inputs.opened.push((path.clone(), input.versions.clone()));
                }
            }
        }
        let rest = inherited.range(MadeFrom::unknown(if has_few { 0 } else { key })..);
        inputs.made_from.extend(rest.take_while(|it| has_few || it.until == key));
        inputs.has_forgotten |= forgotten.remove(&key);
    }
}

/// The path that a file at `path` is kept until.
pub(crate) fn awaited_by(pipeline: &Pipeline, path: &Name) -> Option<Name> {
    Some(pipeline.kept_until(path)?[..].into())
}

#[cfg(test)]
mod tests {
    use weir_core::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn an_input_is_not_forgotten_without_trace_before_its_output_is_written() {
        let (sources, home) = (Sources::default(), Incarnation::new(NodeId(0), 2));
        let inputs_of = |nth: u64| {
            let mut inputs = Inputs::default();
            sources.add_inputs_of(&format!("cal/{nth}").as_str().into(), &mut inputs);
            (inputs.opened.len(), inputs.has_forgotten)
        };
        let last = 2 * REMEMBERED as u64;
        for serial in 0..=last {
            let [path, until] = ["raw", "cal"].map(|dir| format!("{dir}/{serial}").as_str().into());
            sources.opened_kept(path, until, GenId { home, serial });
            if serial == 1 {
                assert_eq!(inputs_of(1), (1, false));
            }
        }
        assert_eq!([0, 1, last].map(inputs_of), [(0, true), (0, false), (1, false)]);
    }
}
