//! Collections that do not keep their members alive.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use dashmap::DashMap;

/// Drops the dead whenever the list would otherwise have to grow.
pub(crate) fn push_pruning<T>(list: &mut Vec<T>, item: T, is_live: impl FnMut(&T) -> bool) {
    if list.len() == list.capacity() {
        list.retain(is_live);
        list.reserve(list.len());
    }
    list.push(item);
}

/// Each value lasts for as long as somebody has it.
pub(crate) struct WeakMap<T>(Arc<DashMap<u64, Weak<Member<T>>>>);

pub(crate) struct Member<T> {
    key: u64,
    map: WeakMap<T>,
    value: T,
}

impl<T> Default for WeakMap<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> WeakMap<T> {
    pub fn get_or(&self, key: u64, make: impl FnOnce() -> T) -> Arc<Member<T>> {
        let mut known = self.0.entry(key).or_default();
        known.upgrade().unwrap_or_else(|| {
            let member = Arc::new(Member { key, map: Self(self.0.clone()), value: make() });
            *known = Arc::downgrade(&member);
            member
        })
    }

    pub fn get(&self, key: u64) -> Option<Arc<Member<T>>> {
        self.0.get(&key)?.upgrade()
    }
}

impl<T> Member<T> {
    pub fn sibling(&self, key: u64) -> Option<Arc<Self>> {
        self.map.get(key)
    }
}

impl<T> Deref for Member<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Drop for Member<T> {
    fn drop(&mut self) {
        self.map.0.remove_if(&self.key, |_, known| known.strong_count() == 0);
    }
}
