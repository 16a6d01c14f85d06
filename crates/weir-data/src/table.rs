//! The generations that this node knows of.
//!
//! Most are copies that nobody is using, and a node has hundreds of thousands. Those rest: they
//! keep only what is needed to make their [`File`] again.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use weir_core::GenId;
use weir_transfer::{Resting, Timer};

use crate::engine::Engine;
use crate::file::{Decider, File};

#[derive(Default)]
pub struct Table(Mutex<HashMap<GenId, Slot>>);

enum Slot {
    Awake(Arc<File>),
    Resting(Box<Resting<Engine>>),
}

impl Slot {
    fn wake(&mut self, engine: &Arc<Engine>, id: GenId) -> Arc<File> {
        match self {
            Self::Awake(file) => file.clone(),
            Self::Resting(resting) => {
                let file = File::new(engine, id, Decider::woken(resting));
                engine.set_timer(Some(Timer::Rest), id);
                *self = Self::Awake(file.clone());
                file
            }
        }
    }
}

impl Table {
    pub fn get(&self, engine: &Arc<Engine>, id: GenId) -> Option<Arc<File>> {
        Some(self.0.lock().get_mut(&id)?.wake(engine, id))
    }

    pub fn awake(&self, id: GenId) -> Option<Arc<File>> {
        if let Slot::Awake(file) = self.0.lock().get(&id)? { Some(file.clone()) } else { None }
    }

    /// Its state is blank if nothing was known of it.
    pub fn get_or_new(&self, engine: &Arc<Engine>, id: GenId) -> Arc<File> {
        let new = || Slot::Awake(File::new(engine, id, Decider::default()));
        self.0.lock().entry(id).or_insert_with(new).wake(engine, id)
    }

    pub fn add_resting(&self, id: GenId, resting: Resting<Engine>) {
        self.0.lock().insert(id, Slot::Resting(Box::new(resting)));
    }

    /// Says whether it could. Nobody else may have the file, or they would be left with a stale one.
    pub fn lay_to_rest(&self, id: GenId, now: Duration) -> bool {
        let mut slots = self.0.lock();
        let Entry::Occupied(mut slot) = slots.entry(id) else { return false };
        let Slot::Awake(file) = slot.get_mut() else { return true };
        let Some(resting) = Arc::get_mut(file).and_then(|file| file.look(|it| it.resting(now)))
        else {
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
    pub fn clear(&self) -> impl Iterator<Item = Arc<File>> {
        let slots = std::mem::take(&mut *self.0.lock()).into_values();
        slots.filter_map(|slot| if let Slot::Awake(file) = slot { Some(file) } else { None })
    }
}
