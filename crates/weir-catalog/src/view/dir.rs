//! A node's copy of one directory.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{EitherOrBoth, Itertools};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{DirInfo, Entries, Entry, GenId, Kind, Name, Progress, State};
use weir_proto::Shared;
use weir_proto::change::{Change, most_single_changes};

/// It may have only a part of the directory. What is read of it beyond that is wrong, and noted as
/// [lacking](Self::take_lacks). So read it through [`Core::look`](crate::Core::look), which gives no such result.
#[derive(Default)]
pub struct DirView {
    info: DirInfo,
    entries: Entries,
    /// What this node's own requests did to names, each with its version, until the pushed changes
    /// catch up. Kept apart, because children must be sent only what has a single version.
    ahead: BTreeMap<Name, (u64, Option<Shared<Entry>>)>,
    /// The sizes of the growing and failed generations in `entries`.
    sizes: FxHashMap<GenId, Size>,
    changed_ns: i64,
    pub(super) has_had_subdirectory: bool,
    /// Unless it is whole.
    scope: Option<Box<Scope>>,
}

#[derive(Default)]
struct Scope {
    names: BTreeSet<Name>,
    /// Whether the directory has no names at all.
    is_empty: bool,
    /// Those of [`Topic::Members`](crate::Topic::Members), if they are true of this version.
    members: Option<Entries>,
    lacks: Mutex<Lacks>,
}

/// What was read of a partial view, and is not in it.
#[derive(Default)]
pub struct Lacks {
    pub(super) names: Vec<Name>,
    pub(super) members: bool,
    pub(super) all: bool,
    /// The members will be read later.
    pub(super) will_list: bool,
}

impl Lacks {
    pub fn of(name: &Name) -> Self {
        Self { names: vec![name.clone()], ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.names.is_empty() && !self.members && !self.all
    }
}

#[derive(Clone)]
struct Size {
    progress: Progress,
    has_failed: bool,
}

impl DirView {
    pub(super) fn partial() -> Self {
        Self { scope: Some(Box::default()), ..Self::default() }
    }

    /// It is true of the view's version. But a partial view learns of new counts and times only with
    /// its own names, at a sync, or within a pulse.
    pub fn info(&self) -> &DirInfo {
        &self.info
    }

    /// The names that it speaks of, unless that is all of them.
    pub fn known_names(&self) -> Option<&BTreeSet<Name>> {
        self.scope.as_ref().map(|scope| &scope.names)
    }

    pub fn knows(&self, name: &[u8]) -> bool {
        self.known_names().is_none_or(|names| names.contains(name))
    }

    /// If it is not whole, the look is made again once it is.
    pub fn need_whole(&self) -> Option<&Self> {
        self.note_lack(|lacks| lacks.all = true);
        self.scope.is_none().then_some(self)
    }

    /// Has the members sent ahead of [`Self::snapshot_of_members`].
    pub fn will_list(&self) {
        self.note_lack(|lacks| lacks.will_list = true);
    }

    /// What has been read of it in vain since the last call.
    pub fn take_lacks(&self) -> Lacks {
        self.scope.as_ref().map(|it| std::mem::take(&mut *it.lacks.lock())).unwrap_or_default()
    }

    fn note_lack(&self, note: impl FnOnce(&mut Lacks)) {
        if let Some(scope) = &self.scope {
            note(&mut scope.lacks.lock());
        }
    }

    fn need_entries(&self) -> Option<&Self> {
        if self.is_known_empty() { Some(self) } else { self.need_whole() }
    }

    /// A copy that is as partial as it is.
    pub fn copy(&self) -> Self {
        let scope = self.scope.as_deref().map(|Scope { names, is_empty, members, .. }| {
            let (names, members, lacks) = (names.clone(), members.clone(), Mutex::default());
            Box::new(Scope { names, is_empty: *is_empty, members, lacks })
        });
        Self { scope, sizes: self.sizes.clone(), ..self.with_entries(self.entries.clone()) }
    }

    pub fn get(&self, name: &[u8]) -> Option<Entry> {
        if !self.knows(name) {
            self.note_lack(|lacks| lacks.names.push(name.into()));
            return None;
        }
        self.known(name)
    }

    fn known(&self, name: &[u8]) -> Option<Entry> {
        match self.ahead.get(name) {
            Some((_, entry)) => entry.as_deref().cloned(),
            None => self.entries.get(name),
        }
    }

    /// Whether a freed file had this name, in a directory that had not fired when it forgot that.
    pub fn has_forgotten(&self, name: &[u8]) -> bool {
        if self.info.forgotten.is_some() {
            self.need_whole();
        }
        self.entries.has_forgotten(name)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// In the order of their names.
    pub fn entries(&self) -> impl Iterator<Item = (Name, Entry)> {
        self.entries_after(&[])
    }

    /// Those of them that it has, however few.
    pub fn known_entries(&self) -> impl Iterator<Item = (Name, Entry)> {
        self.known_after(&[]).filter(|(name, _)| self.knows(name))
    }

    /// Its entries and state as they are now, without sizes. It shares the entries' memory.
    pub fn snapshot(&self) -> Self {
        self.need_entries();
        if self.info.forgotten.is_some() {
            self.need_whole();
        }
        self.with_entries(self.entries.clone())
    }

    fn with_entries(&self, entries: Entries) -> Self {
        Self { info: self.info.clone(), entries, ahead: self.ahead.clone(), ..Self::default() }
    }

    /// As [`Self::snapshot`], without the files that were [left out](Entry::is_left_out). Only the
    /// inodes and kinds of its entries count.
    pub fn snapshot_of_members(&self) -> Self {
        let mut snapshot = match self.scope.as_deref().filter(|it| self.info.fired && !it.is_empty)
        {
            Some(Scope { members, lacks, .. }) => {
                lacks.lock().members |= members.is_none();
                self.with_entries(members.clone().unwrap_or_default())
            }
            None => self.snapshot(),
        };
        if self.info.short.is_some() {
            let left_out = self.known_after(&[]).filter(|(_, entry)| entry.is_left_out());
            snapshot.ahead.extend(left_out.map(|(name, _)| (name, (0, None))));
        }
        snapshot
    }

    /// The entries whose names sort after `last`.
    pub fn entries_after(&self, last: &[u8]) -> impl Iterator<Item = (Name, Entry)> {
        self.need_entries().map(|view| view.known_after(last)).into_iter().flatten()
    }

    fn known_after(&self, last: &[u8]) -> impl Iterator<Item = (Name, Entry)> {
        let pushed = self.entries.iter_from(last).skip_while(move |(name, _)| **name == *last);
        let own = self.ahead.iter().skip_while(move |(name, _)| ***name <= *last);
        let both = pushed.merge_join_by(own, |(a, _), (b, _)| a.cmp(b));
        both.filter_map(|both| match both.left_and_right() {
            (_, Some((name, (_, own)))) => Some((name.clone(), own.as_deref()?.clone())),
            (pushed, None) => pushed,
        })
    }

    /// How far a generation that is not committed has come. Its safe bytes never shrink.
    pub fn progress(&self, generation: GenId) -> Progress {
        let is_elsewhere = || self.known_entries().all(|(_, it)| it.record(generation).is_none());
        if self.scope.is_some() && !self.has_size(generation) && is_elsewhere() {
            self.need_entries();
        }
        self.size(generation)
    }

    fn size(&self, generation: GenId) -> Progress {
        self.sizes.get(&generation).map(|size| size.progress).unwrap_or_default()
    }

    /// Whether it shows changes of this node's own that its [`Self::info`] has yet to follow.
    pub fn is_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// The same for one name.
    pub fn is_ahead_at(&self, name: &[u8]) -> bool {
        self.ahead.contains_key(name)
    }

    /// For a name that this node has just removed: the version of that, or of a later removal.
    pub fn removed_at(&self, name: &[u8]) -> u64 {
        self.ahead.get(name).map_or(self.info.removed_at, |&(version, _)| version)
    }

    /// When this node last saw a name come or go.
    pub fn changed_ns(&self) -> i64 {
        self.changed_ns
    }

    /// Whether the pushed changes show this generation as growing.
    pub(super) fn is_growing(&self, generation: GenId) -> bool {
        self.sizes.get(&generation).is_some_and(|size| !size.has_failed)
    }

    pub(super) fn sizes(&self) -> impl Iterator<Item = (GenId, Progress)> {
        self.sizes.iter().map(|(&id, size)| (id, size.progress))
    }

    pub(super) fn has_size(&self, generation: GenId) -> bool {
        self.sizes.contains_key(&generation)
    }

    /// With `names`, it is about to be given those.
    pub(super) fn set_scope(&mut self, names: Option<&[Name]>, is_empty: bool) {
        if let Some(scope) = &mut self.scope {
            scope.names.extend(names.into_iter().flatten().cloned());
            scope.is_empty = is_empty;
        }
    }

    pub(super) fn is_known_empty(&self) -> bool {
        self.scope.as_ref().is_some_and(|scope| scope.is_empty)
    }

    pub(super) fn set_members(&mut self, members: Option<Entries>) {
        if let Some(scope) = &mut self.scope {
            scope.members = members;
        }
    }

    pub(super) fn pushed_entries(&self) -> &Entries {
        &self.entries
    }

    /// Takes the place of a part that is no later than its own `version`.
    pub(super) fn succeed(&mut self, part: Self, version: u64) {
        part.sizes().for_each(|(id, progress)| self.recall(id, progress));
        self.ahead.extend(part.ahead.into_iter().filter(|(_, (ahead, _))| *ahead > version));
    }

    /// Takes up a size that was shown earlier, unless a larger one is known.
    pub(super) fn recall(&mut self, generation: GenId, shown: Progress) {
        if let Some(size) = self.sizes.get_mut(&generation)
            && size.progress.safe_bytes < shown.safe_bytes
        {
            size.progress = shown;
        }
    }

    /// Applies one update, and shows `saw` the entries in it. Returns the unfinished generations that
    /// it took out of the directory.
    pub(super) fn apply(
        &mut self,
        changes: &[Change],
        version: u64,
        wall_ns: i64,
        mut saw: impl FnMut(Option<&Entry>),
    ) -> Vec<GenId> {
        // A rename takes a generation out and puts it back, and must not lose its size.
        let mut taken = BTreeMap::new();
        for change in changes {
            match change {
                Change::Info(info) => self.info = DirInfo::clone(info),
                Change::Progress(id, progress) => {
                    if let Some(Size { progress: known, .. }) = self.sizes.get_mut(id) {
                        *known = Progress {
                            safe_bytes: known.safe_bytes.max(progress.safe_bytes),
                            ..*progress
                        };
                    }
                }
                Change::Entry(name, entry) => {
                    let (old, new) =
                        (self.entries.set_shared(name, entry.as_ref()), entry.as_deref());
                    let old_file = old.as_ref().and_then(Entry::file);
                    let size = old_file.and_then(|file| self.sizes.remove_entry(&file.current.id));
                    taken.extend(size.map(|(id, size)| (id, size.progress)));
                    self.note(name, old.as_ref(), new, &mut taken, wall_ns);
                    saw(new);
                }
                Change::Entries(entries) => {
                    taken.extend(self.sizes.drain().map(|(id, size)| (id, size.progress)));
                    let before = std::mem::replace(&mut self.entries, entries.clone());
                    for (name, old, new) in side_by_side(&before, entries) {
                        self.note(&name, old.as_ref(), new.as_ref(), &mut taken, wall_ns);
                        saw(new.as_ref());
                    }
                }
                _ => {}
            }
        }
        self.ahead.retain(|_, (ahead, _)| *ahead > version);
        // Most views soon go quiet, and emptied maps would keep their room.
        if self.ahead.is_empty() {
            self.ahead = BTreeMap::new();
        }
        if self.sizes.is_empty() {
            self.sizes = FxHashMap::default();
        }
        taken.into_keys().collect()
    }

    /// Keeps the time of the last change, and the sizes, in step with one name.
    fn note(
        &mut self,
        name: &Name,
        old: Option<&Entry>,
        entry: Option<&Entry>,
        taken: &mut BTreeMap<GenId, Progress>,
        wall_ns: i64,
    ) {
        if old.map(|old| old.inode) != entry.map(|entry| entry.inode)
            && !self.ahead.contains_key(name)
        {
            self.changed_ns = wall_ns;
        }
        self.has_had_subdirectory |= entry.is_some_and(|entry| matches!(entry.kind, Kind::Dir(_)));
        if let Some(current) = entry.and_then(|entry| entry.file()).map(|file| &file.current) {
            let mut progress = taken.remove(&current.id).unwrap_or_else(|| self.size(current.id));
            if let State::Failed(failure) = &current.state {
                progress.safe_bytes = progress.safe_bytes.max(failure.safe_bytes);
            }
            if current.state.sum().is_none() {
                self.sizes.insert(
                    current.id,
                    Size { progress, has_failed: current.state != State::Growing },
                );
            }
        }
    }

    /// Shows a change that the pushed ones have not reached. False if a later one is shown already.
    pub(super) fn run_ahead(
        &mut self,
        name: &Name,
        entry: Option<Shared<Entry>>,
        version: u64,
        wall_ns: i64,
    ) -> bool {
        let is_news = self.ahead.get(name).is_none_or(|(ahead, _)| *ahead <= version);
        if is_news {
            if self.known(name).map(|old| old.inode) != entry.as_ref().map(|entry| entry.inode) {
                self.changed_ns = wall_ns;
            }
            self.ahead.insert(name.clone(), (version, entry));
        }
        is_news
    }

    pub(super) fn contents(&self) -> Vec<Change> {
        contents(&self.info, &self.entries, self.size_changes())
    }

    fn size_changes(&self) -> impl Iterator<Item = Change> {
        self.sizes().map(|(id, size)| Change::Progress(id, size))
    }

    /// The changes since `version`, and every size, since sizes have no version. `None` if a name
    /// has gone meanwhile, or many have changed.
    pub(super) fn since(&self, version: u64) -> Option<Vec<Change>> {
        if !self.info.exists || self.info.removed_at > version {
            return None;
        }
        let newer = self.entries.iter().filter(|(_, entry)| entry.version > version);
        let names = few(newer, &self.entries)?.into_iter();
        let names = names.map(|(name, entry)| Change::Entry(name, Some(entry.into())));
        Some(
            names
                .chain(self.size_changes())
                .chain([Change::Info(self.info.clone().into())])
                .collect(),
        )
    }

    /// The changes that lead from this view to one with these whole contents.
    pub(super) fn difference(&self, whole: &[Change]) -> Vec<Change> {
        let news = |change: &Change| match change {
            Change::Entries(entries) if *entries == self.entries => Vec::new(),
            Change::Entries(entries) => self.steps_to(entries).unwrap_or(vec![change.clone()]),
            Change::Progress(id, progress) if self.size(*id) == *progress => Vec::new(),
            _ => vec![change.clone()],
        };
        whole.iter().flat_map(news).collect()
    }

    /// `None` if many names differ. They are cleared before any is filled, so that a generation is
    /// never in two places.
    fn steps_to(&self, entries: &Entries) -> Option<Vec<Change>> {
        self.entries.has_forgotten_as_much_as(entries).then_some(())?;
        let differing = side_by_side(&self.entries, entries).filter(|(_, old, new)| old != new);
        let differing = few(differing, entries)?;
        let stale = differing.iter().filter(|(_, old, _)| old.is_some());
        let mut steps: Vec<_> = stale.map(|(name, ..)| Change::Entry(name.clone(), None)).collect();
        let filled = differing.into_iter().filter(|(.., new)| new.is_some());
        steps.extend(filled.map(|(name, _, new)| Change::Entry(name, new.map(Shared::from))));
        Some(steps)
    }
}

/// The changes that build a view of a directory from nothing.
pub fn contents(
    info: &DirInfo,
    entries: &Entries,
    sizes: impl Iterator<Item = Change>,
) -> Vec<Change> {
    [Change::Info(info.clone().into()), Change::Entries(entries.clone())]
        .into_iter()
        .chain(sizes)
        .collect()
}

/// All of `changed`, unless they are too many of `entries` to send one by one.
fn few<T>(changed: impl Iterator<Item = T>, entries: &Entries) -> Option<Vec<T>> {
    let most = most_single_changes(entries);
    Some(changed.take(most + 1).collect::<Vec<_>>()).filter(|changed| changed.len() <= most)
}

/// Every name in either, with its entry in each.
fn side_by_side(
    old: &Entries,
    new: &Entries,
) -> impl Iterator<Item = (Name, Option<Entry>, Option<Entry>)> {
    old.iter().merge_join_by(new.iter(), |(a, _), (b, _)| a.cmp(b)).map(|both| match both {
        EitherOrBoth::Left((name, old)) => (name, Some(old), None),
        EitherOrBoth::Right((name, new)) => (name, None, Some(new)),
        EitherOrBoth::Both((name, old), (_, new)) => (name, Some(old), Some(new)),
    })
}
