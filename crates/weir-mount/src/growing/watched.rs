//! A value whose changes can be awaited.

use std::pin::pin;

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

/// Each growing file has one. Tokio's `watch` channel would take 350 bytes more.
pub(super) struct Watched<T> {
    value: RwLock<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: value.into(), changed: Notify::new() }
    }

    pub fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    pub fn send_modify(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.value.write());
        self.changed.notify_waiters();
    }

    pub async fn until(&self, mut holds: impl FnMut(&T) -> bool) {
        loop {
            // It hears of every change from its creation on.
            let changed = pin!(self.changed.notified());
            if holds(&self.borrow()) {
                return;
            }
            changed.await;
        }
    }
}
