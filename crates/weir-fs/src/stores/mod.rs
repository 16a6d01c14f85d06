//! A task's dealings with stores: the one version of each that it sees, and the versions that it makes.
//!
//! Core `shard/stores` decides when a store commits. [`crate::inputs::store`] is what callers wait for, and [`writing`] what the
//! log is told before a task's first change and at its end.

mod converting;
mod versions;
mod writing;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{DirId, DirView, GenId, InStore, Name, Topic};
use weir_rules::DirCommit;

pub use self::writing::Sealing;
use crate::error::Why;
use crate::{Fs, Host};

/// One task's.
#[derive(Default)]
pub struct Stores {
    known: Mutex<Known>,
    /// Held for reading while a version is being begun, so that the task's end comes after.
    beginning: tokio::sync::RwLock<()>,
}

#[derive(Default)]
struct Known {
    /// The committed versions that it has looked into, by their tops.
    seen: FxHashMap<DirId, u64>,
    /// Those tops, by the paths that they had then.
    tops: BTreeMap<Name, DirId>,
    /// The folders that it has listed before it was bound, by their stores' tops, with their stamps then.
    listed: FxHashMap<DirId, FxHashMap<DirId, u64>>,
    /// The versions that it has begun, or is about to.
    own: BTreeMap<DirId, Own>,
    /// The stores of which it has opened a file, with their paths and their stand-ins' ids.
    read: BTreeMap<DirId, (Name, GenId)>,
    sealed: Vec<(Name, GenId)>,
    /// Whether it has begun a version of a store that was there before.
    has_begun_next: bool,
    is_over: bool,
}

#[derive(Clone)]
struct Own {
    path: Name,
    /// `None` until the log has answered.
    id: Option<GenId>,
}

impl Stores {
    /// Whether a folder has the names of the version that the task sees. `None` if the task is bound to none.
    fn agrees_with(&self, view: &DirView) -> Option<bool> {
        let part = view.info().store()?;
        self.known.lock().seen.get(&part.top).map(|&version| version == part.version)
    }

    /// Looks at a folder if its view has the version of a store that the task sees. Such a view cannot be too old.
    pub fn try_look<R>(
        &self,
        node: &Fs<impl Host>,
        dir: DirId,
        look: impl Fn(&DirView) -> R,
    ) -> Option<R> {
        let agreeing = |view: &DirView| (self.agrees_with(view) == Some(true)).then(|| look(view));
        let is_bound = !self.known.lock().seen.is_empty();
        is_bound.then(|| node.try_look(dir, agreeing)).flatten().flatten()
    }

    /// Looks at any directory. An error if it is in a store, and has left the version that the task sees.
    pub async fn look<R>(
        &self,
        node: &Fs<impl Host>,
        dir: DirId,
        look: impl Fn(&DirView) -> R,
    ) -> Result<R, Why> {
        let look = |view: &DirView| (self.agrees_with(view) != Some(false)).then(|| look(view));
        if let Some(seen) = node.look(dir, &look).await {
            return Ok(seen);
        }
        node.sync(Topic::Dir(dir)).await;
        node.look(dir, &look).await.ok_or(Why::StoreChanged)
    }

    /// Has it see this version from now on. An error if it has seen another, or another store at that path.
    pub(crate) fn bind(&self, top: DirId, path: &Name, version: u64) -> Result<(), Why> {
        let Known { tops, seen, listed, .. } = &mut *self.known.lock();
        if listed.get(&top).is_some_and(|folders| folders.values().any(|&it| it != version)) {
            return Err(Why::StoreChanged);
        }
        listed.remove(&top);
        let is_same = *tops.entry(path.clone()).or_insert(top) == top
            && *seen.entry(top).or_insert(version) == version;
        is_same.then_some(()).ok_or(Why::StoreChanged)
    }

    /// A listing binds no task that its rule does not name. But that may then read only the version that it has listed.
    pub fn note_listed(&self, dir: DirId, part: &InStore) {
        let Known { seen, listed, own, .. } = &mut *self.known.lock();
        if !seen.contains_key(&part.top) && !own.contains_key(&part.top) {
            listed.entry(part.top).or_default().insert(dir, part.version);
        }
    }

    pub fn is_bound(&self, top: DirId) -> bool {
        self.known.lock().seen.contains_key(&top)
    }

    pub(crate) fn has_read(&self, top: DirId) -> bool {
        self.known.lock().read.contains_key(&top)
    }

    /// True the first time.
    pub(crate) fn note_read(&self, top: DirId, path: &Name, id: GenId) -> bool {
        self.known.lock().read.insert(top, (path.clone(), id)).is_none()
    }

    /// Whether it is bound to a version of a store that was at `path`, or above it.
    pub fn has_seen_at(&self, path: &Name) -> bool {
        let known = self.known.lock();
        !known.tops.is_empty() && path.ancestors().any(|top| known.tops.contains_key(top))
    }

    /// Whether it has begun the version that is growing.
    pub fn is_writing(&self, top: DirId) -> bool {
        let known = self.known.lock();
        !known.is_over && known.own.get(&top).is_some_and(|own| own.id.is_some())
    }

    /// Whether `dir` is in a store whose growing version is this task's, and can be no other's as well.
    pub fn writes_alone(&self, node: &Fs<impl Host>, step: Option<&str>, dir: DirId) -> bool {
        let top = node.try_look(dir, |view| Some(view.info().store()?.top)).flatten();
        let top = top.filter(|&top| self.is_writing(top));
        let path = top.and_then(|top| node.try_look(top, |view| view.info().path.clone()));
        path.is_some_and(|path| {
            let pipeline = node.pipeline();
            let rule = pipeline.rule_of_store(&path);
            rule.is_some_and(|it| it.commit == DirCommit::Maker || it.writer.as_deref() != step)
        })
    }

    /// The stores of which it has opened a file for reading, with their stand-ins' ids.
    pub fn read(&self) -> Vec<(Name, GenId)> {
        self.known.lock().read.values().cloned().collect()
    }

    /// Those of which it is making a version, likewise, and whether any of them may have a last one.
    pub fn begun(&self) -> (Vec<(Name, GenId)>, bool) {
        let known = self.known.lock();
        let own = known.own.values().filter_map(|own| Some((own.path.clone(), own.id?)));
        (own.collect(), known.has_begun_next)
    }

    /// Those of which it has sealed a version, likewise.
    pub fn written(&self) -> Vec<(Name, GenId)> {
        self.known.lock().sealed.clone()
    }

    /// Follows its own rename of a store, or of a folder above some.
    pub fn moved(&self, from: &Name, to: &Name) {
        let Known { tops, own, .. } = &mut *self.known.lock();
        let renamed = |path: &Name| Name::from(&[&to[..], &path[from.len()..]].concat()[..]);
        let moved = Vec::from_iter(tops.extract_if(from.., |path, _| path.is_within(from)));
        tops.extend(moved.into_iter().map(|(path, top)| (renamed(&path), top)));
        for own in own.values_mut().filter(|own| own.path.is_within(from)) {
            own.path = renamed(&own.path);
        }
    }
}
