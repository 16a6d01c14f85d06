//! What each step has opened on this node in its last directories, and so will probably open in the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use weir_core::{DirId, Name};

/// A name is expected if it was opened in two of this many directories, so one odd scan changes nothing.
const VISITS: usize = 3;
/// More names than this of one directory are only counted.
const MOST_NAMES: usize = 1024;

/// A step, and the pattern of a directory rule that it reads.
pub(super) type Key = (Arc<str>, Box<str>);

#[derive(Default)]
pub(super) struct Habits {
    /// The latest first.
    visits: Mutex<FxHashMap<Key, VecDeque<Arc<Visit>>>>,
    /// Rung whenever a task leaves a directory.
    pub changed: Arc<Notify>,
}

/// What all of a step's tasks here have opened in one directory.
struct Visit {
    dir: DirId,
    dir_name: Name,
    opened: Mutex<Opened>,
}

/// A task's part in a visit. Until the last is dropped, what has been opened may be only a beginning.
pub(super) struct Visitor(Arc<Visit>, Arc<Notify>);

#[derive(Default)]
struct Opened {
    names: BTreeSet<Name>,
    count: usize,
    /// How many the directory has, if that is known.
    files: Option<u64>,
    visitors: usize,
}

#[derive(Debug, PartialEq)]
pub(super) enum Forecast {
    Unknown,
    /// It opens most files, though it may read only a part of each.
    Most,
    Some {
        /// Those that it should open, which are none if it takes others each time.
        names: BTreeSet<Name>,
        /// The most that it has opened in a directory.
        most_opens: usize,
        /// They come from more than one directory.
        is_proven: bool,
    },
}

impl Opened {
    fn is_most(&self) -> bool {
        self.files.is_some_and(|files| self.count as u64 * 4 >= files * 3)
    }
}

impl Visitor {
    pub fn opened(&self, name: &[u8]) {
        let opened = &mut *self.0.opened.lock();
        if !opened.names.contains(name) {
            opened.count += 1;
            opened.names.extend((opened.count <= MOST_NAMES).then(|| name.into()));
        }
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.0.opened.lock().visitors -= 1;
        self.1.notify_waiters();
    }
}

impl Habits {
    /// `files` is how many the directory has, if that is known.
    pub fn visit(&self, key: Key, (dir, dir_name): (DirId, &[u8]), files: Option<u64>) -> Visitor {
        let mut all = self.visits.lock();
        let visits = all.entry(key).or_default();
        let visit = visits.iter().find(|visit| visit.dir == dir).cloned().unwrap_or_else(|| {
            let visit =
                Arc::new(Visit { dir, dir_name: dir_name.into(), opened: Mutex::default() });
            visits.push_front(visit.clone());
            // As many again may be under way.
            visits.truncate(2 * VISITS);
            visit
        });
        let mut opened = visit.opened.lock();
        (opened.files, opened.visitors) = (files.max(opened.files), opened.visitors + 1);
        drop(opened);
        Visitor(visit, self.changed.clone())
    }

    /// Whether the step has been to enough directories for a forecast to be proven.
    pub fn is_old(&self, key: &Key) -> bool {
        self.visits.lock().get(key).is_some_and(|visits| visits.len() >= 2)
    }

    pub fn forecast(&self, key: &Key, dir: DirId, dir_name: &[u8]) -> Forecast {
        let mut visits = self.visits.lock().get(key).cloned().unwrap_or_default();
        visits.retain(|visit| visit.dir != dir && visit.opened.lock().visitors == 0);
        visits.truncate(VISITS);
        if visits.is_empty() {
            return Forecast::Unknown;
        } else if visits.iter().any(|visit| visit.opened.lock().is_most()) {
            return Forecast::Most;
        }
        let (mut votes, mut most_opens) = (BTreeMap::<Name, usize>::new(), 0);
        for visit in &visits {
            let opened = visit.opened.lock();
            most_opens = most_opens.max(opened.count);
            let names = opened.names.iter().flat_map(|it| namesakes(it, &visit.dir_name, dir_name));
            BTreeSet::from_iter(names)
                .into_iter()
                .for_each(|it| *votes.entry(it).or_default() += 1);
        }
        votes.retain(|_, votes| *votes >= visits.len().min(2));
        Forecast::Some {
            names: votes.into_keys().collect(),
            most_opens,
            is_proven: visits.len() > 1,
        }
    }
}

/// What a file of the directory `from` may be called in `to`: the same, or with the directory's name or
/// its last number changed where the file's name has that too.
fn namesakes(name: &[u8], from: &[u8], to: &[u8]) -> Vec<Name> {
    let with = |at: usize, len: usize, new: &[u8]| [&name[..at], new, &name[at + len..]].concat();
    let (mut all, is_number) = (vec![name.to_vec()], from.iter().all(u8::is_ascii_digit));
    if let Some(at) = (0..name.len()).find(|&at| !is_number && name[at..].starts_with(from)) {
        all.push(with(at, from.len(), to));
    } else if let (Some((.., old)), Some((.., new))) = (numbers(from).last(), numbers(to).last()) {
        for (at, len, _) in numbers(name).filter(|number| number.2 == old) {
            all.push(with(at, len, format!("{new:0len$}").as_bytes()));
        }
    }
    all.iter().map(|name| name.as_slice().into()).collect()
}

/// Where each run of digits starts, its length and its value.
fn numbers(name: &[u8]) -> impl Iterator<Item = (usize, usize, u128)> {
    let mut end = 0;
    name.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).filter_map(move |run| {
        end += run.len();
        Some((end - run.len(), run.len(), str::from_utf8(run).ok()?.parse().ok()?))
    })
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    /// The forecast for `next`, after opening these names of directories of 100 files.
    fn after(visits: &[(&str, &[&str])], next: &str) -> Forecast {
        let (habits, key) = (Habits::default(), Key::from(("image".into(), "cal/*".into())));
        let dir = |serial| DirId { maker: Incarnation(1), serial };
        for (serial, (dir_name, names)) in (1..).zip(visits) {
            let visitor = habits.visit(key.clone(), (dir(serial), dir_name.as_bytes()), Some(100));
            names.iter().for_each(|name| visitor.opened(name.as_bytes()));
        }
        // One that is still being read does not count.
        let unfinished = habits.visit(key.clone(), (dir(99), b"unfinished"), Some(100));
        unfinished.opened(b"z");
        habits.forecast(&key, dir(0), next.as_bytes())
    }

    fn names_after(visits: &[(&str, &[&str])], next: &str) -> Vec<String> {
        let Forecast::Some { names, .. } = after(visits, next) else { panic!("it has no names") };
        names.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_name_is_expected_if_it_was_opened_twice_lately_or_in_the_only_directory() {
        assert_eq!(after(&[], "a"), Forecast::Unknown);
        assert_eq!(names_after(&[("p", &["x", "y"])], "q"), ["x", "y"]);
        assert!(names_after(&[("p", &["x"]), ("q", &["y"])], "r").is_empty());
        let visits: [(_, &[_]); 4] =
            [("p", &["w"]), ("q", &["w", "x", "y"]), ("r", &["x", "y"]), ("s", &["x", "z"])];
        assert_eq!(names_after(&visits, "t"), ["x", "y"]);
    }

    #[test]
    fn names_that_hold_their_directorys_name_or_number_follow_it() {
        let visits: [(_, &[_]); 2] = [("scan8", &["s008-b8.vis"]), ("scan9", &["s009-b8.vis"])];
        assert_eq!(names_after(&visits, "scan10"), ["s010-b8.vis"]);
        let visits: [(_, &[_]); 2] = [("10h58", &["10h58_b3"]), ("10h59", &["10h59_b3"])];
        assert_eq!(names_after(&visits, "11h00"), ["11h00_b3"]);
    }

    #[test]
    fn a_step_that_opens_most_files_is_given_no_names() {
        let names = Vec::from_iter((0..75).map(|n| n.to_string()));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        assert_eq!(after(&[("a", &names)], "b"), Forecast::Most);
        assert_eq!(names_after(&[("a", &names[1..])], "b").len(), 74);
    }
}
