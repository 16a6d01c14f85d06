//! The FUSE inodes that the kernel holds, and how often it has looked each up.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use dashmap::DashMap;
use tokio::sync::Notify;
use weir_core::{DirId, Entry};
use weir_node::awaiting::Place;

use crate::error::{Error, Result};
use crate::files::named::{Named, NamedFile};
use crate::ids::inode::{Dir, Inode, Key, ROOT};
use crate::kept::Kept;
use crate::weak_collections::WeakMap;

/// An id is stale once this many others have been made since its last lookup.
const FRESH_IDS: u64 = 4096;
/// Stale ids are looked for each time that this many have been made.
const SWEEP_EVERY_IDS: u64 = 1024;
/// Ids are counted from here, and so differ from all inode numbers.
const FIRST_ID: u64 = 1 << 62;

struct Slot {
    inode: Arc<Inode>,
    lookups: u64,
    /// The next id to be made, when it was last looked up.
    looked_up_at: u64,
    made_at: u64,
    key: Option<Key>,
}

pub(crate) struct Inodes {
    slots: DashMap<u64, Slot>,
    keys: DashMap<Key, u64>,
    pub named: Arc<WeakMap<Named>>,
    next: AtomicU64,
    sweep_is_due: Notify,
    kept: Arc<Kept>,
}

pub(crate) struct Pinned<'a> {
    inodes: &'a Inodes,
    id: u64,
    pub inode: Arc<Inode>,
}

impl Drop for Pinned<'_> {
    fn drop(&mut self) {
        self.inodes.forget(self.id, 1);
    }
}

impl Inodes {
    pub fn new(kept: Arc<Kept>) -> Self {
        let root = Dir {
            id: DirId::ROOT,
            named: None,
            parent_inode: ROOT,
            private: false,
            crowd: Default::default(),
            newcomers: Default::default(),
        };
        let inode = Arc::new(Inode::Dir(root));
        let root = Slot { inode, lookups: u64::MAX, looked_up_at: u64::MAX, made_at: 0, key: None };
        let slots = DashMap::from_iter([(ROOT, root)]);
        Self {
            slots,
            keys: DashMap::new(),
            named: Arc::default(),
            next: (FIRST_ID + kept.first_number()).into(),
            kept,
            sweep_is_due: Notify::new(),
        }
    }

    pub fn get(&self, id: u64) -> Result<Arc<Inode>> {
        self.slots.get(&id).map(|slot| slot.inode.clone()).ok_or(Error::plain(libc::ESTALE))
    }

    /// Counts one more lookup of the id under `key`, or of a new one.
    ///
    /// A committed file gets its inode number if that is free. The answer to a LOOKUP has one field
    /// for both, so only then can the kernel show its attributes without asking again.
    pub fn look_up(&self, key: Option<Key>, make: impl FnOnce() -> Inode) -> u64 {
        let mut known = key.clone().map(|key| self.keys.entry(key).or_default());
        if let Some(mut slot) = known.as_ref().and_then(|id| self.slots.get_mut(&**id)) {
            slot.lookups += 1;
            slot.looked_up_at = self.next.load(Relaxed);
            return *slot.key();
        }
        let (made_at, inode) = (self.next.fetch_add(1, Relaxed), Arc::new(make()));
        let own = inode.committed().map(|named| self.slots.entry(named.inode));
        let place = own.filter(|place| {
            matches!(place, dashmap::Entry::Vacant(_)) && self.kept.take_inode(*place.key())
        });
        let slot = Slot { inode, lookups: 1, looked_up_at: made_at, made_at, key };
        let id = *place.unwrap_or_else(|| self.slots.entry(made_at)).insert(slot).key();
        if made_at.is_multiple_of(SWEEP_EVERY_IDS) {
            self.sweep_is_due.notify_one();
        }
        if let Some(known) = &mut known {
            **known = id;
        }
        id
    }

    /// As [`Inodes::look_up`], for a key that names a generation of the file `inode`. A restore can bring a
    /// generation back in another file, and the id that it had stays the first's.
    pub fn look_up_file(&self, key: Option<Key>, inode: u64, make: impl FnOnce() -> Inode) -> u64 {
        let is_anothers = |&id: &u64| {
            self.get(id).is_ok_and(|it| it.named().is_some_and(|named| named.inode != inode))
        };
        key.as_ref()
            .and_then(|key| self.id_of(key))
            .filter(is_anothers)
            .inspect(|&id| self.unkey(id));
        self.look_up(key, make)
    }

    pub async fn sweep_is_due(&self) {
        self.sweep_is_due.notified().await;
    }

    /// The ids that have not been looked up for long. The newest come first, since a name holds
    /// its directory in the kernel.
    pub fn stale(&self) -> Vec<u64> {
        let fresh_from = self.next.load(Relaxed).saturating_sub(FRESH_IDS);
        let stale = self.slots.iter().filter(|slot| slot.looked_up_at < fresh_from);
        let mut ids = Vec::from_iter(stale.map(|slot| (slot.made_at, *slot.key())));
        ids.sort_unstable();
        ids.into_iter().rev().map(|(_, id)| id).collect()
    }

    pub fn id_of(&self, key: &Key) -> Option<u64> {
        self.keys.get(key).map(|id| *id)
    }

    /// Makes `id` the answer to lookups of `key`, in place of its old key.
    pub fn rekey(&self, id: u64, key: Key) {
        let Some(old) = self.slots.get_mut(&id).map(|mut slot| slot.key.replace(key.clone()))
        else {
            return;
        };
        self.drop_key(old, id);
        self.keys.insert(key, id);
    }

    /// No later lookup gets this id.
    pub fn unkey(&self, id: u64) {
        let key = self.slots.get_mut(&id).and_then(|mut slot| slot.key.take());
        self.drop_key(key, id);
    }

    /// Gives an id to the file that has taken its name.
    pub fn replace(&self, id: u64, inode: Inode) {
        let key = self.slots.get_mut(&id).and_then(|mut slot| {
            slot.inode = Arc::new(inode);
            slot.key.take()
        });
        self.drop_key(key, id);
    }

    /// As [`Inodes::replace`], unless a request is using the id, or `make` gives nothing.
    pub fn replace_if_idle(&self, id: u64, make: impl FnOnce(&Inode) -> Option<Inode>) -> bool {
        let replaced = self.slots.get_mut(&id).and_then(|mut slot| {
            slot.inode = Arc::new(make(Arc::get_mut(&mut slot.inode)?)?);
            Some(slot.key.take())
        });
        replaced.map(|key| self.drop_key(key, id)).is_some()
    }

    /// Counts one more lookup of an id. False if the kernel has forgotten it.
    pub fn look_up_again(&self, id: u64) -> bool {
        self.slots.get_mut(&id).map(|mut slot| slot.lookups += 1).is_some()
    }

    /// Keeps an id from being given to anything else, even if the kernel forgets it.
    pub fn pin(&self, id: u64) -> Option<Pinned<'_>> {
        let mut slot = self.slots.get_mut(&id)?;
        slot.lookups += 1;
        Some(Pinned { inodes: self, id, inode: slot.inode.clone() })
    }

    pub fn forget(&self, id: u64, lookups: u64) {
        let unused = self.slots.remove_if_mut(&id, |_, slot| {
            slot.lookups = slot.lookups.saturating_sub(lookups);
            slot.lookups == 0
        });
        if let Some((_, slot)) = unused {
            if id != slot.made_at {
                self.kept.release_inode(id);
            }
            self.drop_key(slot.key, id);
        }
    }

    fn drop_key(&self, key: Option<Key>, id: u64) {
        if let Some(key) = key {
            self.keys.remove_if(&key, |_, known| *known == id);
        }
    }

    /// The record of an entry that has just been seen at `place`.
    pub fn named(&self, place: Place, entry: &Entry) -> Arc<NamedFile> {
        let named = self.named.get_or(entry.inode, || Named::new(place.clone(), entry));
        *named.last_seen.lock() = (place, entry.clone());
        named
    }

    pub fn named_by(&self, inode: u64) -> Option<Arc<NamedFile>> {
        self.named.get(inode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::inode::{OnStat, Placeholder};

    #[test]
    fn a_pinned_id_outlasts_the_kernels_lookups() {
        let inodes = Inodes::new(Kept::new(false).unwrap());
        let stat = OnStat::Missing;
        let make = || Inode::Placeholder(Placeholder { path: "a".into(), is_dir: false, stat });
        let id = inodes.look_up(None, make);
        let pinned = inodes.pin(id);
        inodes.forget(id, 1);
        assert!(inodes.get(id).is_ok());
        assert!(!inodes.replace_if_idle(id, |_| Some(make())));
        drop(pinned);
        assert!(inodes.get(id).is_err());
    }

    #[test]
    fn only_ids_that_were_not_looked_up_lately_are_stale() {
        let inodes = Inodes::new(Kept::new(false).unwrap());
        let look_up = |number| {
            let stat = OnStat::Missing;
            let make = || Inode::Placeholder(Placeholder { path: "a".into(), is_dir: false, stat });
            inodes.look_up(Some(Key::Entry(number)), make)
        };
        let [first, busy, third] = [0, 1, 2].map(look_up);
        for number in 3..FRESH_IDS + 3 {
            look_up(number);
            assert_eq!(look_up(1), busy);
        }
        assert_eq!(inodes.stale(), [third, first]);
        inodes.forget(first, 1);
        assert_eq!(inodes.stale(), [third]);
    }
}
