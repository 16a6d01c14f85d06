//! The numbers by which the kernel refers to open things.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use dashmap::DashMap;

use crate::error::{Error, Result};

/// Hands out the numbers by which the kernel refers to open things.
pub(crate) struct Table<T> {
    open: DashMap<u64, Arc<T>>,
    next: AtomicU64,
}

impl<T> Table<T> {
    pub fn after(number: u64) -> Self {
        Self { open: DashMap::new(), next: (number + 1).into() }
    }

    pub fn insert(&self, value: Arc<T>) -> u64 {
        let number = self.next.fetch_add(1, Relaxed);
        self.open.insert(number, value);
        number
    }

    /// A number that is not known is from an earlier server.
    pub fn get(&self, number: u64) -> Result<Arc<T>> {
        self.open
            .get(&number)
            .map(|value| value.clone())
            .ok_or_else(|| Error::plain(libc::ENOTCONN))
    }

    pub fn matching(&self, suits: impl Fn(&T) -> bool) -> Vec<Arc<T>> {
        self.open.iter().filter(|value| suits(value)).map(|value| value.clone()).collect()
    }

    pub fn remove(&self, number: u64) -> Option<Arc<T>> {
        self.open.remove(&number).map(|(_, value)| value)
    }
}
