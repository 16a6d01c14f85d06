//! The generations that this node knows of.
//!
//! Most are copies that nobody is using, and a node has hundreds of thousands. Those rest: they
//! keep only what is needed to make their file again.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::GenId;

type Resting = weir_data_logic::Resting<crate::host::Server>;

pub struct Table<File>(Mutex<HashMap<GenId, Slot<File>>>);

enum Slot<File> {
    Awake(Arc<File>),
    Resting(Box<Resting>),
}

impl<File> Slot<File> {
    fn wake(&mut self, wake: impl FnOnce(&Resting) -> Arc<File>) -> Arc<File> {
        match self {
            Self::Awake(file) => file.clone(),
            Self::Resting(resting) => {
                let file = wake(resting);
                *self = Self::Awake(file.clone());
                file
            }
        }
    }
}

impl<File> Table<File> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self, id: GenId, wake: impl FnOnce(&Resting) -> Arc<File>) -> Option<Arc<File>> {
        Some(self.0.lock().get_mut(&id)?.wake(wake))
    }

    pub fn awake(&self, id: GenId) -> Option<Arc<File>> {
        if let Slot::Awake(file) = self.0.lock().get(&id)? { Some(file.clone()) } else { None }
    }

    pub fn all_awake(&self) -> Vec<Arc<File>> {
        let awake = |slot: &Slot<File>| {
            if let Slot::Awake(file) = slot { Some(file.clone()) } else { None }
        };
        self.0.lock().values().filter_map(awake).collect()
    }

    pub fn get_or_new(
        &self,
        id: GenId,
        new: impl FnOnce() -> Arc<File>,
        wake: impl FnOnce(&Resting) -> Arc<File>,
    ) -> Arc<File> {
        self.0.lock().entry(id).or_insert_with(|| Slot::Awake(new())).wake(wake)
    }

    pub fn add_resting(&self, id: GenId, resting: Resting) {
        self.0.lock().insert(id, Slot::Resting(Box::new(resting)));
    }

    /// Says whether it could. Nobody else may have the file, or they would be left with a stale one.
    pub fn lay_to_rest(&self, id: GenId, resting: impl FnOnce(&File) -> Option<Resting>) -> bool {
        let mut slots = self.0.lock();
        let Entry::Occupied(mut slot) = slots.entry(id) else { return false };
        let Slot::Awake(file) = slot.get_mut() else { return true };
        let Some(resting) = Arc::get_mut(file).and_then(|file| resting(file)) else {
            return false;
        };
        slot.insert(Slot::Resting(Box::new(resting)));
        true
    }

    /// Call it under the file's lock, so that nobody can see it forgotten and find it again.
    pub fn forget(&self, id: GenId) {
        let _dropped_outside_the_lock = self.0.lock().remove(&id);
    }

    /// Forgets everything, and returns the files that were awake.
    pub fn clear(&self) -> impl Iterator<Item = Arc<File>> + use<File> {
        let slots = std::mem::take(&mut *self.0.lock()).into_values();
        slots.filter_map(|slot| if let Slot::Awake(file) = slot { Some(file) } else { None })
    }
}
