//! A directory's entries, by name.
//!
//! A freed file's name must go on giving an error and counting towards its directory's rule, for
//! as many nights as nobody deletes it. So its entry is in the end *condensed* to its size, its mode, its mark and
//! what its saved copy is known by. Condensed names that count up, as `chunk-08.vis` to `chunk-99.vis` do, are kept as one *run*.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::packed::{Pack, Packed};
use crate::{
    DirId, Entry, File, Fingerprint, GenId, Generation, Incarnation, Kind, Mark, Meta, Name,
    OwedAt, Shared, SpecialCases, State, Sum,
};

/// The bits of a condensed entry's inode that are a hash. Those below are its shard, and the one
/// above is set, as it is in no other inode.
const HASHED: u64 = (1 << 62) - (1 << 16);

/// A name's number has at most this many digits.
const MOST_DIGITS: usize = 18;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entries {
    whole: Packed<Entry>,
    /// By last name. No run has a name that sorts between two of another's.
    #[serde(default, deserialize_with = "crate::added")]
    runs: Packed<(Trace, u32)>,
    #[serde(default, deserialize_with = "crate::added")]
    forgotten: Option<Arc<Forgotten>>,
}

/// Enough of the names that can no longer be listed to know each when it is asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Forgotten {
    /// In ascending order.
    digests: Vec<u64>,
    /// Those that are smaller than their names' digests would be.
    runs: Vec<Run>,
    run_bytes: usize,
}

/// All that is kept of a condensed entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// With the hash of its name, this makes its inode.
    seed: u64,
    mode: u16,
    bytes: u64,
    /// See [`Entry::uncopied`].
    #[serde(default, deserialize_with = "crate::added")]
    is_uncopied: bool,
    /// See [`SpecialCases::left_in`](crate::SpecialCases::left_in).
    #[serde(default, deserialize_with = "crate::added")]
    left_in: u32,
    /// For a file that has been saved, what its copy is known by, and [`SpecialCases::owed_at`](crate::SpecialCases::owed_at).
    #[serde(default, deserialize_with = "crate::added")]
    copy: Option<Box<(Fingerprint, Option<Box<OwedAt>>)>>,
    /// See [`SpecialCases::incomplete`](crate::SpecialCases::incomplete).
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    incomplete: Option<Mark>,
}

/// `count` names that end with `last`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    last: Name,
    trace: Trace,
    count: u32,
}

impl Entry {
    /// What is kept of it, if it is a freed file's. The entry is that of `name` in `dir`.
    pub fn condensed(&self, dir: DirId, name: &[u8], is_uncopied: bool) -> Option<Self> {
        let current = self
            .file()
            .map(|file| &file.current)
            .filter(|it| matches!(it.state, State::Freed(_)))?;
        let seed = 1 << 62 | FxBuildHasher.hash_one(dir) & HASHED | u64::from(dir.shard().0);
        Some(Trace::new(seed, self.meta.mode, current, is_uncopied)?.entry(name))
    }

    /// Such an entry has no times, no version, and a generation that no node ever had.
    pub fn is_condensed(&self) -> bool {
        self.meta == Meta { mode: self.meta.mode, ..Meta::default() }
            && self.file().is_some_and(|file| file.current.id.home == Incarnation(0))
    }
}

impl Trace {
    fn new(seed: u64, mode: u16, freed: &Generation, is_uncopied: bool) -> Option<Self> {
        let (bytes, left_in) = (freed.state.sum()?.bytes, freed.rare.left_in);
        let copy =
            freed.fingerprint.map(|fingerprint| (fingerprint, freed.rare.owed_at.clone()).into());
        Some(Self {
            seed,
            mode,
            bytes,
            is_uncopied,
            left_in,
            copy,
            incomplete: freed.rare.incomplete.clone(),
        })
    }

    fn of(entry: &Entry, name: &[u8]) -> Option<Self> {
        let current = &entry.file().filter(|_| entry.is_condensed())?.current;
        Self::new(entry.inode ^ hash(name), entry.meta.mode, current, entry.uncopied().is_some())
    }

    fn entry(&self, name: &[u8]) -> Entry {
        let inode = self.seed ^ hash(name);
        let id = GenId { home: Incarnation(0), serial: inode };
        let rare = SpecialCases {
            left_in: self.left_in,
            incomplete: self.incomplete.clone(),
            owed_at: self.copy.as_ref().and_then(|copy| copy.1.clone()),
            ..SpecialCases::default()
        };
        let current = Generation {
            state: State::Freed(Sum { bytes: self.bytes, crc: 0 }),
            saved: !self.is_uncopied,
            fingerprint: self.copy.as_ref().map(|copy| copy.0),
            rare: rare.into(),
            ..Generation::growing(id, Default::default(), None)
        };
        let meta = Meta { mode: self.mode, ..Meta::default() };
        Entry {
            inode,
            version: 0,
            maker: None,
            store: None,
            meta,
            kind: Kind::File(File { current, previous: None }),
        }
    }
}

impl Entries {
    /// How many records it has, which is what it costs to send. A run is one.
    pub fn len(&self) -> usize {
        self.whole.len() + self.runs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.runs.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        let forgotten = self.forgotten.as_ref().map(|it| 8 * it.digests.len() + it.run_bytes);
        self.whole.heap_bytes() + self.runs.heap_bytes() + forgotten.unwrap_or(0)
    }

    pub fn contains(&self, name: &[u8]) -> bool {
        self.whole.contains(name) || self.get_condensed(name).is_some()
    }

    pub fn get(&self, name: &[u8]) -> Option<Entry> {
        self.whole.get(name).or_else(|| self.get_condensed(name))
    }

    fn get_condensed(&self, name: &[u8]) -> Option<Entry> {
        let run = self.runs_from(name).next()?;
        (run.position(name).is_ok()).then(|| run.trace.entry(name))
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = (Name, Entry)> {
        self.iter_from(&[])
    }

    /// The same, without the names below `start`.
    pub fn iter_from(&self, start: &[u8]) -> impl Iterator<Item = (Name, Entry)> {
        let condensed = self.runs_from(start).flat_map(move |run| {
            let (Ok(first) | Err(first)) = run.position(start);
            (first..run.count).map(move |nth| {
                let name = run.name(nth);
                let entry = run.trace.entry(&name);
                (name, entry)
            })
        });
        self.whole.iter_from(start).merge_by(condensed, |one, other| one.0 <= other.0)
    }

    /// Those that are not condensed, which are all that can have a holder or a size to come.
    pub fn whole(&self) -> &Packed<Entry> {
        &self.whole
    }

    /// How many are condensed, and their names.
    pub fn condensed(&self) -> (u64, impl Iterator<Item = Name>) {
        let count = self.runs.values().map(|(_, count)| u64::from(count)).sum();
        (count, self.runs_from(&[]).flat_map(Run::names))
    }

    /// The condensed names that are [`Entry::uncopied`].
    pub fn uncopied(&self) -> impl Iterator<Item = Name> {
        self.runs_from(&[]).filter(|run| run.trace.is_uncopied).flat_map(Run::names)
    }

    pub fn condensed_bytes(&self) -> usize {
        self.runs.heap_bytes()
    }

    /// If `may_be_awaited`, [`Self::has_forgotten`] goes on knowing them.
    pub fn forget_condensed(&mut self, may_be_awaited: bool) {
        if may_be_awaited {
            let mut forgotten = Arc::unwrap_or_clone(self.forgotten.take().unwrap_or_default());
            for run in self.runs_from(&[]) {
                let bytes = size_of::<Run>() + run.last.len();
                if bytes < 8 * run.count as usize {
                    forgotten.run_bytes += bytes;
                    forgotten
                        .runs
                        .push(Run { trace: Trace { incomplete: None, ..run.trace }, ..run });
                } else {
                    forgotten.digests.extend(run.names().map(|name| crate::digest(0, [&name[..]])));
                }
            }
            forgotten.digests.sort_unstable();
            forgotten.digests.dedup();
            forgotten.digests.shrink_to_fit();
            self.forgotten = Some(forgotten.into());
        }
        self.runs = Packed::default();
    }

    pub fn has_forgotten(&self, name: &[u8]) -> bool {
        self.forgotten.as_ref().is_some_and(|it| {
            it.digests.binary_search(&crate::digest(0, [name])).is_ok()
                || it.runs.iter().any(|run| run.position(name).is_ok())
        })
    }

    pub fn has_forgotten_as_much_as(&self, other: &Self) -> bool {
        self.forgotten == other.forgotten
    }

    /// Inserts or, with `None`, removes. Returns what was there.
    pub fn set(&mut self, name: &[u8], entry: Option<&Entry>) -> Option<Entry> {
        self.set_shared(name, entry.cloned().map(Shared::from).as_ref())
    }

    /// The same, with no need to encode it again.
    pub fn set_shared(&mut self, name: &[u8], entry: Option<&Shared<Entry>>) -> Option<Entry> {
        let trace = entry.and_then(|entry| Trace::of(entry, name));
        let old = self.whole.set_bytes(name, entry.filter(|_| trace.is_none()).map(Shared::bytes));
        let old = old.or_else(|| self.get_condensed(name));
        if trace.is_some() || old.as_ref().is_some_and(Entry::is_condensed) {
            self.split_at(name);
        }
        if let Some(trace) = trace {
            self.join(Run { last: name.into(), trace, count: 1 });
        }
        old
    }

    fn runs_from(&self, name: &[u8]) -> impl Iterator<Item = Run> {
        self.runs.iter_from(name).map(|(last, (trace, count))| Run { last, trace, count })
    }

    /// Leaves no run that has `name`, or names on both sides of it.
    fn split_at(&mut self, name: &[u8]) {
        let Some(run) = self.runs_from(name).next() else { return };
        let (before, after) = match run.position(name) {
            Ok(nth) => (nth, run.count - nth - 1),
            Err(nth) => (nth, run.count - nth),
        };
        if before > 0 {
            self.runs.set(&run.name(before - 1), Some(&(run.trace.clone(), before)));
        }
        if after < run.count {
            self.runs.set(&run.last, Some(&(run.trace, after)).filter(|_| after > 0));
        }
    }

    /// Adds a run of one name, as a part of its neighbours if it goes on from one or leads to the other.
    fn join(&mut self, mut run: Run) {
        if let Some(before) = counted_back(&run.last, 1)
            && let Some((earlier, next)) = self.two_from(&before)
            && earlier.last == before
            && earlier.trace == run.trace
            && next.is_none_or(|next| next.last > run.last)
        {
            self.runs.set(&before, None);
            run.count += earlier.count;
        }
        if let Some((later, _)) = self.two_from(&run.last)
            && later.trace == run.trace
            && counted_back(&later.last, later.count).as_ref() == Some(&run.last)
        {
            run = Run { count: run.count + later.count, ..later };
        }
        self.runs.set(&run.last, Some(&(run.trace, run.count)));
    }

    fn two_from(&self, name: &[u8]) -> Option<(Run, Option<Run>)> {
        let mut runs = self.runs_from(name);
        Some((runs.next()?, runs.next()))
    }
}

impl Run {
    fn names(self) -> impl Iterator<Item = Name> {
        (0..self.count).map(move |nth| self.name(nth))
    }

    fn name(&self, nth: u32) -> Name {
        counted_back(&self.last, self.count - 1 - nth).unwrap_or_else(|| self.last.clone())
    }

    /// Where `name` is among its names, or else how many sort before it.
    fn position(&self, name: &[u8]) -> Result<u32, u32> {
        let (mut low, mut high) = (0, self.count);
        while low < high {
            let middle = low + (high - low) / 2;
            match (*self.name(middle)).cmp(name) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }
}

impl Pack for (Trace, u32) {
    type Form = Self;

    fn pack(&self) -> impl Serialize {
        self
    }

    fn from_form(form: Self) -> Self {
        form
    }
}

fn hash(name: &[u8]) -> u64 {
    FxBuildHasher.hash_one(name) & HASHED
}

/// Where a name's number is: the last one before its extension, or else the last.
fn digits(name: &[u8]) -> Option<Range<usize>> {
    let last_in = |part: &[u8]| part.iter().rposition(u8::is_ascii_digit);
    let stem = &name[..name.iter().rposition(|&byte| byte == b'.').unwrap_or(0)];
    let end = last_in(stem).or(last_in(name))? + 1;
    let count = name[..end].iter().rev().take(MOST_DIGITS).take_while(|it| it.is_ascii_digit());
    Some(end - count.count()..end)
}

/// The name whose number is so much lower, in as many digits.
fn counted_back(name: &[u8], steps: u32) -> Option<Name> {
    let Range { start, end } = digits(name)?;
    let number: u64 = str::from_utf8(&name[start..end]).ok()?.parse().ok()?;
    let lower = format!("{:01$}", number.checked_sub(steps.into())?, end - start);
    Some([&name[..start], lower.as_bytes(), &name[end..]].concat()[..].into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn condensed(name: &str, bytes: u64) -> Entry {
        Trace {
            seed: 1 << 62,
            mode: 0o644,
            bytes,
            is_uncopied: false,
            left_in: 0,
            copy: None,
            incomplete: None,
        }
        .entry(name.as_bytes())
    }

    #[test]
    fn forgotten_names_are_still_known_and_take_at_most_eight_bytes_each() {
        let mut entries = Entries::default();
        let lone = |number: u64| format!("{:0100x}", crate::digest(number, []));
        let name =
            |number| if number % 2 == 0 { lone(number) } else { format!("run{:04}", number / 2) };
        for some in [0..1000, 1000..2000] {
            some.map(name)
                .for_each(|it| drop(entries.set(it.as_bytes(), Some(&condensed(&it, 7)))));
            entries.forget_condensed(true);
        }
        assert!(entries.is_empty() && entries.heap_bytes() < 8 * 1100);
        assert!((0..4000).all(|it| entries.has_forgotten(name(it).as_bytes()) == (it < 2000)));
    }

    #[test]
    fn names_that_count_up_are_one_record_in_whatever_order_they_come() {
        let (mut entries, mut numbers) = (Entries::default(), Vec::from_iter(0..5000));
        fastrand::Rng::with_seed(1).shuffle(&mut numbers);
        for name in numbers.iter().map(|number| format!("beam2-{number:05}.h5")) {
            entries.set(name.as_bytes(), Some(&condensed(&name, 7)));
        }
        assert_eq!((entries.len(), entries.iter().count()), (1, 5000));
    }

    #[test]
    fn it_agrees_with_a_plain_map() {
        let mut rng = fastrand::Rng::with_seed(2);
        let (mut entries, mut plain) = (Entries::default(), BTreeMap::<Name, Entry>::new());
        for round in 0..40_000 {
            let number = rng.u32(..120);
            let name = match rng.u8(..40) {
                0 => format!("a{number:03}.meta"),
                1 => "plain".into(),
                2..10 => format!("a{number}.vis"),
                10..15 => format!("b.{number:02}"),
                _ => format!("a{number:03}.vis"),
            };
            let entry = match rng.u8(..20) {
                0 | 1 => None,
                2 => Some(Entry { kind: Kind::Symlink("x".into()), ..condensed(&name, 0) }),
                choice => Some(condensed(&name, u64::from(choice == 3))),
            };
            let name = Name::from(&name[..]);
            assert_eq!(entries.get(&name).as_ref(), plain.get(&name));
            assert_eq!(entries.set(&name, entry.as_ref()), plain.remove(&name));
            plain.extend(entry.map(|entry| (name.clone(), entry)));
            if round % 100 == 0 {
                assert!(entries.iter_from(&name).eq(plain.clone().split_off(&name)));
            }
        }
        assert!(entries.len() < plain.len() * 4 / 5);
    }
}
