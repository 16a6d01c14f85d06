//! A node's copy of one directory.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::change::Change;
use crate::{DirInfo, Entry, GenId, Name, Progress, State};

#[derive(Default)]
pub struct DirView {
    info: DirInfo,
    entries: BTreeMap<Name, Arc<Entry>>,
    /// What this node's own requests did to names, each with its version, until the pushed changes
    /// catch up. Kept apart, because children must be sent only what has a single version.
    ahead: BTreeMap<Name, (u64, Option<Arc<Entry>>)>,
    /// The sizes of the growing and failed generations in `entries`.
    sizes: FxHashMap<GenId, Size>,
    changed_ns: i64,
}

struct Size {
    progress: Progress,
    has_failed: bool,
}

impl DirView {
    pub fn info(&self) -> &DirInfo {
        &self.info
    }

    pub fn get(&self, name: &[u8]) -> Option<&Entry> {
        match self.ahead.get(name) {
            Some((_, entry)) => entry.as_deref(),
            None => self.entries.get(name).map(Arc::as_ref),
        }
    }

    /// In the order of their names.
    pub fn entries(&self) -> impl Iterator<Item = (&Name, &Entry)> {
        let pushed = self.entries.iter().filter(|(name, _)| !self.ahead.contains_key(*name));
        let own = self.ahead.iter().filter_map(|(name, (_, entry))| Some((name, entry.as_ref()?)));
        merge(pushed.peekable(), own.peekable()).map(|(name, entry)| (name, &**entry))
    }

    /// How far a generation that is not committed has come. Its safe bytes never shrink.
    pub fn progress(&self, generation: GenId) -> Progress {
        self.sizes.get(&generation).map(|size| size.progress).unwrap_or_default()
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

    /// Takes up a size that was shown earlier, unless a larger one is known.
    pub(super) fn recall(&mut self, generation: GenId, shown: Progress) {
        if let Some(size) = self.sizes.get_mut(&generation)
            && size.progress.safe_bytes < shown.safe_bytes
        {
            size.progress = shown;
        }
    }

    /// Applies one update. Returns the unfinished generations that it took out of the directory.
    pub(super) fn apply(&mut self, changes: &[Change], version: u64, wall_ns: i64) -> Vec<GenId> {
        // A rename takes a generation out and puts it back, and must not lose its size.
        let mut taken = BTreeMap::new();
        for change in changes {
            match change {
                Change::Info(info) => self.info = info.clone(),
                Change::Progress(id, progress) => {
                    if let Some(Size { progress: known, .. }) = self.sizes.get_mut(id) {
                        *known = Progress {
                            safe_bytes: known.safe_bytes.max(progress.safe_bytes),
                            ..*progress
                        };
                    }
                }
                Change::Entry(name, entry) => self.set(name, entry.as_ref(), &mut taken, wall_ns),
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

    fn set(
        &mut self,
        name: &Name,
        entry: Option<&Arc<Entry>>,
        taken: &mut BTreeMap<GenId, Progress>,
        wall_ns: i64,
    ) {
        let old = match entry {
            Some(entry) => self.entries.insert(name.clone(), entry.clone()),
            None => self.entries.remove(name),
        };
        if old.as_ref().map(|old| old.inode) != entry.map(|entry| entry.inode)
            && !self.ahead.contains_key(name)
        {
            self.changed_ns = wall_ns;
        }
        let old_size = old
            .as_ref()
            .and_then(|entry| entry.file())
            .and_then(|file| self.sizes.remove_entry(&file.current.id));
        taken.extend(old_size.map(|(id, size)| (id, size.progress)));
        if let Some(current) = entry.and_then(|entry| entry.file()).map(|file| &file.current) {
            let mut progress =
                taken.remove(&current.id).unwrap_or_else(|| self.progress(current.id));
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
        entry: Option<Arc<Entry>>,
        version: u64,
        wall_ns: i64,
    ) -> bool {
        let is_news = self.ahead.get(name).is_none_or(|(ahead, _)| *ahead <= version);
        if is_news {
            if self.get(name).map(|old| old.inode) != entry.as_ref().map(|entry| entry.inode) {
                self.changed_ns = wall_ns;
            }
            self.ahead.insert(name.clone(), (version, entry));
        }
        is_news
    }

    pub(super) fn contents(&self) -> Vec<Change> {
        contents(&self.info, &self.entries, |id| self.sizes.get(&id).map(|size| size.progress))
    }

    /// The changes since `version`, and every size, since sizes have no version. `None` if a name
    /// has gone meanwhile.
    pub(super) fn since(&self, version: u64) -> Option<Vec<Change>> {
        let newer = self.entries.iter().filter(|(_, entry)| entry.version > version);
        let names = newer.map(|(name, entry)| Change::Entry(name.clone(), Some(entry.clone())));
        let sizes = self.sizes().map(|(id, size)| Change::Progress(id, size));
        let is_enough = self.info.exists && self.info.removed_at <= version;
        is_enough.then(|| names.chain(sizes).chain([Change::Info(self.info.clone())]).collect())
    }

    /// The changes that lead from this view to one with these whole contents. Names are cleared
    /// before any is filled, so that a generation is never in two places.
    pub(super) fn difference(&self, whole: &[Change]) -> Vec<Change> {
        let mut stale: BTreeMap<&Name, &Arc<Entry>> = self.entries.iter().collect();
        let news: Vec<&Change> = (whole.iter())
            .filter(|change| match change {
                Change::Entry(name, entry) => {
                    stale.get(name).copied() != entry.as_ref() || stale.remove(name).is_none()
                }
                Change::Progress(id, progress) => self.progress(*id) != *progress,
                _ => true,
            })
            .collect();
        stale
            .into_keys()
            .map(|name| Change::Entry(name.clone(), None))
            .chain(news.into_iter().cloned())
            .collect()
    }
}

/// The changes that build a view of a directory from nothing.
pub(crate) fn contents(
    info: &DirInfo,
    entries: &BTreeMap<Name, Arc<Entry>>,
    size: impl Fn(GenId) -> Option<Progress>,
) -> Vec<Change> {
    let mut changes = vec![Change::Info(info.clone())];
    for (name, entry) in entries {
        changes.push(Change::Entry(name.clone(), Some(entry.clone())));
        changes.extend(
            entry
                .file()
                .and_then(|file| Some(Change::Progress(file.current.id, size(file.current.id)?))),
        );
    }
    changes
}

fn merge<'a>(
    mut left: Peekable<impl Iterator<Item = (&'a Name, &'a Arc<Entry>)>>,
    mut right: Peekable<impl Iterator<Item = (&'a Name, &'a Arc<Entry>)>>,
) -> impl Iterator<Item = (&'a Name, &'a Arc<Entry>)> {
    std::iter::from_fn(move || match (left.peek(), right.peek()) {
        (Some((first, _)), Some((second, _))) if second < first => right.next(),
        (Some(_), _) => left.next(),
        (None, _) => right.next(),
    })
}
