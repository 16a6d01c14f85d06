//! Which files are short of room, and which of them the oldest unfired directories need.
//!
//! A directory is read, and its files freed, only once it is complete. Quick writers would fill
//! their step's share with later directories, so the oldest one has [ranks](crate::rank) of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use futures_util::future::OptionFuture;
use weir_core::{DirId, DirView, GenId, Kind, Name, State};
use weir_rules::{DirCommit, DirRule, FileRule, Keep, Pattern, Pipeline, Stream};
use weir_store::{Class, Shortage};

use crate::Node;
use crate::awaiting::Place;
use crate::rank::{OldestRanks, gatherer};

/// Once readers are done with this many later directories, an unfired one is not holding them up.
const PASSED_BY: usize = 4;
/// How many of a directory's names tell whether its readers are done with it.
const SAMPLE: usize = 16;
/// How many `keep` rules are followed from a file.
const MAX_HOPS: usize = 8;
const PAGE_BYTES: u64 = 4096;

/// Of the directories that share a rule and a [series](into_series), the first that has files and has not fired.
/// If there is none, it is the first whose inputs have begun.
pub struct Oldest {
    /// None until it has been made.
    pub dir: Option<DirId>,
    pub path: Name,
    pub(crate) rule: DirRule,
    /// An older one has yet to be read, and will then make room.
    pub follows_unread: bool,
    /// The later ones, itself, and the last few before it.
    pub(crate) series: Vec<ScanFolders>,
}

pub(crate) struct ScanFolders {
    pub path: Name,
    /// The ruled directory, and then the folder of each of its inputs that has been made.
    pub dirs: Vec<Option<DirId>>,
    pub is_later: bool,
}

struct Folder {
    dir: DirId,
    path: Name,
    made_ns: i64,
}

/// A ruled directory, and the folder that dates it: the first that holds its inputs, or else itself.
struct Scan<'a> {
    path: Name,
    /// None until it has been made.
    ruled: Option<DirId>,
    first: &'a Folder,
    inputs: Vec<Option<DirId>>,
}

/// Groups scans by the nearest folder that holds several, such as a night's. A scan that an earlier
/// night has left unfinished must not keep the room from a later night's.
fn into_series(scans: Vec<Scan<'_>>) -> Vec<Vec<Scan<'_>>> {
    fn upwards(path: &[u8]) -> impl Iterator<Item = &[u8]> {
        (0..path.len()).rev().filter(|&at| path[at] == b'/').map(|at| &path[..at])
    }
    let (mut counts, mut series) = (HashMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
    for above in scans.iter().flat_map(|it| upwards(&it.path)) {
        *counts.entry(above.to_vec()).or_default() += 1;
    }
    for scan in scans {
        let above = upwards(&scan.path).find(|it| counts[*it] > 1).map(<[u8]>::to_vec);
        series.entry(above).or_default().push(scan);
    }
    series.into_values().collect()
}

#[derive(PartialEq)]
enum Stage {
    Empty,
    /// It has no file yet, and its inputs have some.
    Begun,
    Filling,
    Unread,
    Read,
}

impl Stage {
    fn of(view: &DirView, is_ruled: bool) -> Self {
        let states = sample(view);
        match (view.info().fired, states.is_empty()) {
            _ if states.iter().any(|it| matches!(it, State::Freed(_))) && !is_ruled => Self::Read,
            (false, true) => Self::Empty,
            (false, false) => Self::Filling,
            (true, false) if !states.iter().any(|it| matches!(it, State::Freed(_))) => Self::Unread,
            (true, _) => Self::Read,
        }
    }
}

fn sample(view: &DirView) -> Vec<State> {
    let state = |(_, entry): (Name, weir_core::Entry)| Some(entry.file()?.current.state.clone());
    view.entries().take(SAMPLE).filter_map(state).collect()
}

/// Whether a folder of inputs has files, and none of them has been freed.
fn has_begun(view: &DirView) -> bool {
    let states = sample(view);
    !states.is_empty() && !states.iter().any(|it| matches!(it, State::Freed(_)))
}

/// The path for which `pattern` has these `captures`, if its wildcards are all stars.
fn with_captures(pattern: &Pattern, captures: &[&[u8]]) -> Option<Name> {
    let fillers = captures.iter().copied().chain([&b""[..]]);
    let parts = pattern.as_str().split('*').map(str::as_bytes).zip(fillers);
    let path = Vec::from_iter(parts.flat_map(|(text, filler)| [text, filler].concat()));
    (pattern.matches(&path) && pattern.captures(&path) == captures).then(|| path[..].into())
}

fn folders_of(rule: &FileRule) -> Option<Pattern> {
    Pattern::new(rule.path.as_str().rsplit_once('/')?.0).ok()
}

/// The folders of the files that `rule`'s writer reads, and of those that their writers read in turn.
fn input_folders(pipeline: &Pipeline, rule: &DirRule) -> Vec<Pattern> {
    let (mut rest, mut found) = (Vec::from_iter(&pipeline.files), Vec::new());
    let mut steps = Vec::from_iter(rule.writer.as_deref());
    while let Some(step) = steps.pop() {
        for input in rest.extract_if(.., |it| it.is_reader(step)) {
            steps.extend(input.writer.as_deref());
            // What is never freed, such as a sky model, may be of any age.
            found.extend(folders_of(input).filter(|_| input.keep != Keep::UntilDeleted));
        }
    }
    found
}

/// A directory whose files one commit frees is needed whole too, though it has no rule.
fn implied_rules(pipeline: &Pipeline) -> Vec<DirRule> {
    let imply = |rule: &FileRule| {
        let readers = vec![gatherer(pipeline, rule)?.to_owned()];
        let path = folders_of(rule)?;
        let (writer, commit) = (rule.writer.clone(), DirCommit::Exit);
        let (stream, await_folders, short) = (Stream::Off, rule.await_folders, None);
        Some(DirRule {
            path,
            writer,
            readers,
            commit,
            stream,
            await_folders,
            short,
            is_store: false,
            wait_limit: None,
        })
    };
    pipeline.files.iter().filter_map(imply).collect()
}

fn read_rules(pipeline: &Pipeline) -> impl Iterator<Item = &DirRule> {
    pipeline.directories.iter().filter(|it| !it.readers.is_empty())
}

/// The least rank that any oldest scan's files have, or 0 if the rules have no scans.
pub(crate) fn least_oldest_rank(pipeline: &Pipeline) -> u8 {
    let implied = implied_rules(pipeline);
    let ranks = read_rules(pipeline).chain(&implied).filter_map(|it| OldestRanks::of(pipeline, it));
    ranks.map(|it| it.least()).min().unwrap_or(0)
}

/// A file that is short of room.
pub struct Short<'a> {
    /// None once it has been deleted.
    pub path: Option<Name>,
    pub step: Option<&'a str>,
    /// Its step's.
    pub rank: u8,
    /// What its task is working on.
    pub input: Option<Name>,
}

impl Oldest {
    pub fn rank_for(&self, pipeline: &Pipeline, file: &Short) -> Option<u8> {
        self.rank_in(&self.path, pipeline, file)
    }

    /// Whether the scan of its series whose ruled directory is at `scan` needs the file.
    pub(crate) fn is_needed_by(&self, scan: &Name, pipeline: &Pipeline, file: &Short) -> bool {
        self.rank_in(scan, pipeline, file).is_some()
    }

    /// The rank of a file that `scan` needs. Its writers cannot go on without their logs and scratch files
    /// either. Where nothing tells whose such a file is, it gets the least of the ranks.
    fn rank_in(&self, scan: &Name, pipeline: &Pipeline, file: &Short) -> Option<u8> {
        let ranks = OldestRanks::of(pipeline, &self.rule)?;
        let is_its = |path: &Option<Name>| self.is_made_from(scan, pipeline, path.as_ref()?);
        let writers = pipeline.files.iter().map(|it| &it.writer).chain([&self.rule.writer]);
        let is_writer = writers.flatten().any(|writer| Some(&**writer) == file.step);
        match (is_its(&file.path), is_its(&file.input)) {
            _ if file.path.as_ref().is_some_and(|it| it.is_within(scan)) => Some(ranks.members),
            (Some(true), _) | (None, Some(true)) => ranks.for_step(file.rank),
            (None, None) if is_writer && file.input.is_none() && is_aside(pipeline, file) => {
                ranks.for_step(file.rank).and(Some(ranks.least()))
            }
            _ => None,
        }
    }

    /// By the file's place or `keep` rule, or else because its wildcards begin as this directory's do.
    /// None if nothing ties it to any such directory.
    fn is_made_from(&self, scan: &Name, pipeline: &Pipeline, path: &Name) -> Option<bool> {
        let freed_by = |path: &Name| {
            let rule = pipeline.file_rule(path)?;
            let Keep::Until(later) = &rule.keep else { return None };
            Some(Name::from(&later.expand(&rule.path, path)[..]))
        };
        let is_in_any = |path: &Name| {
            let slashes = path.iter().enumerate().filter(|(_, byte)| **byte == b'/');
            slashes.map(|(at, _)| &path[..at]).any(|dir| self.rule.path.matches(dir))
        };
        let mut chain = std::iter::successors(Some(path.clone()), freed_by).take(MAX_HOPS);
        if let Some(member) = chain.find(is_in_any) {
            return Some(member.is_within(scan));
        }
        let own = self.rule.path.captures(scan);
        pipeline.file_rule(path)?.path.captures(path).starts_with(&own).then_some(true)
    }
}

/// Whether no step is to read it.
fn is_aside(pipeline: &Pipeline, file: &Short) -> bool {
    let rule = file.path.as_ref().and_then(|path| pipeline.file_rule(path));
    rule.is_none_or(|rule| rule.readers.is_empty() && rule.keep == Keep::UntilDeleted)
}

impl Node {
    /// The files growing here whose writes wait for files to be freed.
    pub fn stalled_for_room(&self) -> Vec<GenId> {
        let stalls = self.0.store.stalls().into_iter();
        let stalls = stalls.filter(|it| it.lacks == Shortage::Room);
        stalls.filter(|it| matches!(it.class, Class::Home { .. })).map(|it| it.generation).collect()
    }

    /// Those that have found no room for a second copy since the last call.
    pub fn take_unplaced(&self) -> Vec<GenId> {
        self.0.data.take_unplaced()
    }

    /// How much of `--memory` the store can give up for the heap. A full one can give up little.
    pub fn spare_bytes(&self) -> u64 {
        self.0.store.spare_bytes()
    }

    /// Whether the process is at least `bytes` below its memory limit now.
    pub fn is_below_limit_by(&self, bytes: usize) -> bool {
        self.0.store.is_below_limit_by(bytes)
    }

    /// See [`weir_store::Store::is_short_of_heap`].
    pub fn is_short_of_heap(&self) -> bool {
        self.0.store.is_short_of_heap()
    }

    /// Gives the store 50 ms at most to give up memory for the heap, so a call is slowed and never stalled.
    pub async fn make_room_for_heap(&self) {
        for _ in (0..10).take_while(|_| self.is_short_of_heap()) {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    }

    pub fn room(&self) -> weir_store::Room {
        self.0.store.room()
    }

    /// One for each directory rule and series, as far as this node's views know.
    pub async fn oldest_unfired(&self, pipeline: &Pipeline) -> Vec<Oldest> {
        let implied = implied_rules(pipeline);
        let rules = read_rules(pipeline).chain(&implied);
        let rules = Vec::from_iter(rules.map(|it| (it, input_folders(pipeline, it))));
        let patterns =
            Vec::from_iter(rules.iter().flat_map(|(it, inputs)| inputs.iter().chain([&it.path])));
        let (folders, mut found) = (self.folders_towards(&patterns).await, Vec::new());
        for (rule, inputs) in &rules {
            let is_implied = implied.iter().any(|it| std::ptr::eq(it, *rule));
            let is_ruled = |path: &Name| match pipeline.dir_rule(path) {
                Some(first) => std::ptr::eq(first, *rule),
                None => is_implied && rule.path.matches(path),
            };
            // Tasks make their output folders in any order, but each source writes its scans in turn.
            let by_captures = Vec::from_iter(inputs.iter().map(|input| {
                let matching = folders.iter().filter(|it| input.matches(&it.path));
                HashMap::<_, _>::from_iter(matching.map(|it| (input.captures(&it.path), it)))
            }));
            let made = folders.iter().filter(|it| is_ruled(&it.path));
            let mut ruled = BTreeMap::from_iter(made.map(|it| (it.path.clone(), Some(it))));
            let to_come = by_captures.iter().flat_map(HashMap::keys);
            for path in to_come.filter_map(|it| with_captures(&rule.path, it)).filter(is_ruled) {
                ruled.entry(path).or_default();
            }
            let mut scans = Vec::from_iter(ruled.iter().filter_map(|(path, &ruled)| {
                let captures = rule.path.captures(path);
                let inputs = by_captures.iter().map(|it| it.get(&captures).copied());
                let first = inputs.clone().flatten().min_by_key(|it| it.made_ns).or(ruled)?;
                let inputs = inputs.map(|it| Some(it?.dir)).collect();
                Some(Scan { path: path.clone(), ruled: ruled.map(|it| it.dir), first, inputs })
            }));
            scans.sort_by_key(|it| Reverse(it.first.made_ns));
            for series in into_series(scans) {
                found.extend(self.oldest_among(series, rule, !is_implied).await);
            }
        }
        found
    }

    /// All that these patterns may match, the newest first.
    async fn folders_towards(&self, patterns: &[&Pattern]) -> Vec<Folder> {
        let mut parents =
            Vec::from_iter((!patterns.is_empty()).then(|| (DirId::ROOT, Name::default())));
        let mut found = Vec::new();
        while let Some((parent, above)) = parents.pop() {
            for (name, entry) in self.look(parent, DirView::snapshot).await.entries() {
                let Kind::Dir(dir) = entry.kind else { continue };
                let path = above.join(&name);
                parents.extend(
                    patterns
                        .iter()
                        .any(|it| it.can_match_below(&path))
                        .then(|| (dir, path.clone())),
                );
                found.push(Folder { dir, path, made_ns: entry.meta.ctime_ns });
            }
        }
        found.sort_by_key(|it| Reverse(it.made_ns));
        found
    }

    /// Scans count in the order in which their first folders were made. Those that got their first file
    /// only after the last was made were made in advance, and count by that file.
    async fn oldest_among(
        &self,
        newest_first: Vec<Scan<'_>>,
        rule: &DirRule,
        is_ruled: bool,
    ) -> Option<Oldest> {
        let (made_ns, mut seen, mut read) = (newest_first.first()?.first.made_ns, Vec::new(), 0);
        for Scan { path, ruled, first, inputs: input_dirs } in newest_first {
            let view = OptionFuture::from(ruled.map(|it| self.look(it, DirView::snapshot))).await;
            let inputs = self.look(first.dir, DirView::snapshot).await;
            let entries = view.iter().chain([&inputs]).flat_map(DirView::entries);
            let begun_ns = made_ns.max(entries.map(|(_, it)| it.meta.atime_ns).min().unwrap_or(0));
            let stage = match view.map(|view| Stage::of(&view, is_ruled)) {
                None | Some(Stage::Empty) if has_begun(&inputs) => Stage::Begun,
                stage => stage.unwrap_or(Stage::Empty),
            };
            read += usize::from(matches!(stage, Stage::Read) && begun_ns == made_ns);
            let dirs = [ruled].into_iter().chain(input_dirs).collect();
            seen.push((begun_ns, stage, ScanFolders { path, dirs, is_later: false }));
            if read == PASSED_BY {
                break;
            }
        }
        seen.sort_by_key(|(begun_ns, ..)| Reverse(*begun_ns));
        let (mut stages, mut series, mut read) = (Vec::new(), Vec::new(), 0);
        for (_, stage, scan) in seen {
            read += usize::from(stage == Stage::Read);
            stages.push(stage);
            series.push(scan);
            if read == PASSED_BY {
                break;
            }
        }
        // Inputs that a later scan's have overtaken may never be worked on.
        let newest = stages.iter().take_while(|it| matches!(it, Stage::Empty | Stage::Begun));
        let begun = || stages[..newest.count()].iter().rposition(|it| *it == Stage::Begun);
        let later = stages.iter().rposition(|it| *it == Stage::Filling).or_else(begun)?;
        series[..later].iter_mut().for_each(|scan| scan.is_later = true);
        let (dir, path) = (series[later].dirs[0], series[later].path.clone());
        let follows_unread = stages[later..].contains(&Stage::Unread);
        Some(Oldest { dir, path, rule: rule.clone(), follows_unread, series })
    }

    /// Whether any of its inputs has committed, and has yet to be freed.
    pub async fn keeps_whole_input(&self, oldest: &Oldest) -> bool {
        let own = oldest.series.iter().find(|scan| !scan.is_later);
        for &dir in own.iter().flat_map(|scan| scan.dirs[1..].iter().flatten()) {
            let view = self.look(dir, DirView::snapshot).await;
            let mut files =
                view.entries().filter_map(|(_, it)| Some(it.file()?.current.state.clone()));
            if files.any(|state| matches!(state, State::Committed(_))) {
                return true;
            }
        }
        false
    }

    /// Whether a file is there, and has not been freed.
    pub async fn is_kept_at(&self, place: &Place) -> bool {
        let entry = self.look(place.dir, |view| view.get(&place.name)).await;
        entry.is_some_and(|it| {
            it.file().is_some_and(|it| !matches!(it.current.state, State::Freed(_)))
        })
    }

    pub async fn generations_in(&self, dir: DirId) -> HashSet<GenId> {
        let view = self.look(dir, DirView::snapshot).await;
        view.entries().filter_map(|(_, it)| Some(it.file()?.current.id)).collect()
    }

    /// The generations under these rules, as far as this node's views know.
    pub async fn generations_under(&self, pipeline: &Pipeline, rules: &[&FileRule]) -> Vec<GenId> {
        let (mut found, mut pending) = (Vec::new(), vec![(DirId::ROOT, Name::default())]);
        while let Some((dir, above)) = pending.pop() {
            for (name, entry) in self.look(dir, DirView::snapshot).await.entries() {
                let path = above.join(&name);
                if let Kind::Dir(dir) = entry.kind {
                    let may_hold_any = rules.iter().any(|rule| rule.path.can_match_below(&path));
                    pending.extend(may_hold_any.then_some((dir, path)));
                } else if pipeline.file_rule(&path).is_some_and(|rule| rules.contains(&rule)) {
                    found.extend(entry.file().map(|file| file.current.id));
                }
            }
        }
        found
    }

    /// What this node has to keep of all other generations.
    pub fn room_taken_beside(&self, ids: &HashSet<GenId>) -> u64 {
        let store = &self.0.store;
        let is_kept = |id: &GenId| store.get(*id).is_some_and(|it| it.class() != Class::Cache);
        self.room_taken_by(store.ids().into_iter().filter(|id| !ids.contains(id) && is_kept(id)))
    }

    /// What this node stores of these generations, with the padding of small ones.
    pub fn room_taken_by(&self, ids: impl Iterator<Item = GenId>) -> u64 {
        let stored = ids.filter_map(|id| self.0.store.get(id)).map(|blob| blob.stored_bytes());
        stored.map(|bytes| bytes.next_multiple_of(PAGE_BYTES).min(2 * bytes)).sum()
    }
}
