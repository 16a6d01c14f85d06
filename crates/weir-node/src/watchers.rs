//! Who waits for which change in a directory. A change wakes only those that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use weir_core::{Core, DirId, Name, Now};

/// A listing that falls further behind than this scans the directory again.
const MAX_BACKLOG_NAMES: usize = 4096;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Interest {
    /// Any change, and the names that it touched.
    Names,
    Anything,
    Name(Name),
}

pub(crate) type Key = (Interest, u64);

pub(crate) struct Watcher {
    pub changed: Notify,
    /// For [`Interest::Names`]. None once names have been missed.
    pub backlog: Mutex<Option<Vec<Name>>>,
}

#[derive(Default)]
pub(crate) struct Watchers {
    dirs: FxHashMap<DirId, Watched>,
    next_serial: u64,
}

#[derive(Default)]
struct Watched {
    watchers: BTreeMap<Key, Arc<Watcher>>,
    /// Whether it exists, whether it has fired, and its path. These concern every name.
    standing: Option<(bool, bool, Name)>,
}

/// Watchers to wake once the core's mutex is free.
#[derive(Default)]
pub(crate) struct Woken(Vec<Arc<Watcher>>);

impl Woken {
    pub fn wake(&mut self) {
        self.0.drain(..).for_each(|watcher| watcher.changed.notify_one());
    }
}

impl Watched {
    fn with(&self, interest: Interest) -> impl Iterator<Item = &Arc<Watcher>> {
        self.watchers.range((interest.clone(), 0)..=(interest, u64::MAX)).map(|(_, found)| found)
    }
}

fn standing(core: &mut Core, now: Now, dir: DirId) -> Option<(bool, bool, Name)> {
    let info = core.standing(now, dir)?;
    Some((info.exists, info.fired, info.path.clone()))
}

impl Watchers {
    /// The directory's view is pinned for as long as it has a watcher.
    pub fn add(
        &mut self,
        core: &mut Core,
        now: Now,
        dir: DirId,
        interest: Interest,
    ) -> (Key, Arc<Watcher>) {
        self.next_serial += 1;
        let key = (interest, self.next_serial);
        let backlog = Mutex::new(Some(Vec::new()));
        let watcher = Arc::new(Watcher { changed: Notify::new(), backlog });
        let watched = self.dirs.entry(dir).or_insert_with(|| {
            core.pin(now, dir);
            Watched { watchers: BTreeMap::new(), standing: standing(core, now, dir) }
        });
        watched.watchers.insert(key.clone(), watcher.clone());
        (key, watcher)
    }

    pub fn remove(&mut self, core: &mut Core, dir: DirId, key: &Key) {
        let Some(watched) = self.dirs.get_mut(&dir) else { return };
        watched.watchers.remove(key);
        if watched.watchers.is_empty() {
            self.dirs.remove(&dir);
            core.unpin(dir);
        }
    }

    pub fn name_changed(&self, dir: DirId, name: Name, woken: &mut Woken) {
        let Some(watched) = self.dirs.get(&dir) else { return };
        for listing in watched.with(Interest::Names) {
            let mut backlog = listing.backlog.lock();
            match &mut *backlog {
                Some(names) if names.len() < MAX_BACKLOG_NAMES => names.push(name.clone()),
                _ => *backlog = None,
            }
        }
        woken.0.extend(watched.with(Interest::Name(name)).cloned());
    }

    pub fn dir_changed(
        &mut self,
        core: &mut Core,
        now: Now,
        dir: DirId,
        wholly: bool,
        woken: &mut Woken,
    ) {
        let Some(watched) = self.dirs.get_mut(&dir) else { return };
        if wholly {
            watched.with(Interest::Names).for_each(|listing| *listing.backlog.lock() = None);
        }
        let before = std::mem::replace(&mut watched.standing, standing(core, now, dir));
        if wholly || before != watched.standing {
            woken.0.extend(watched.watchers.values().cloned());
        } else {
            woken.0.extend(watched.with(Interest::Names).cloned());
            woken.0.extend(watched.with(Interest::Anything).cloned());
        }
    }

    pub fn roster_changed(&self, woken: &mut Woken) {
        woken.0.extend(self.dirs.values().flat_map(|watched| watched.watchers.values()).cloned());
    }
}
