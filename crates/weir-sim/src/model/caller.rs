//! A task as the caller of `weir-fs`: a plain program that only reads, and gets no signal.

use std::time::Duration;

use weir_core::{DirId, DirView, Entry, Mark, Name, Topic};
use weir_fs::awaiting::within;
use weir_fs::error::Result;
use weir_fs::{Awaited, Caller, Host as _, Identity};

use super::round::Task;
use crate::host::{Fs, Host};

impl Caller for Task {
    type Host = Host;

    fn node(&self) -> &Fs {
        &self.fs
    }

    fn step(&self) -> Option<&str> {
        Some(&self.step)
    }

    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn stores(&self) -> &weir_fs::stores::Stores {
        &self.stores
    }

    fn is_writing(&self, _: &Entry) -> bool {
        false
    }

    fn is_own(&self, _: &Entry) -> bool {
        false
    }

    fn holds_record_lock_in(&self, _: DirId) -> bool {
        false
    }

    async fn mark_incomplete(&self, _: &Mark) {
        self.is_incomplete.set(true);
    }

    async fn wait<T>(&self, _: &Name, _: Awaited, future: impl Future<Output = T>) -> Result<T> {
        Ok(Box::pin(future).await)
    }

    fn wait_within<T>(
        &self,
        path: &Name,
        _: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        within(&self.fs, path, limit, Duration::ZERO, Box::pin(future))
    }

    async fn look<R>(
        &self,
        dir: DirId,
        path: &Name,
        look: impl Fn(&DirView) -> R + Send + Sync,
    ) -> Result<R> {
        if let Some(seen) = self.stores.try_look(&self.fs, dir, &look) {
            return Ok(seen);
        }
        if !self.synced.borrow().contains(&dir) {
            self.fs.sync(Topic::Dir(dir)).await;
            self.synced.borrow_mut().insert(dir);
        }
        self.stores.look(&self.fs, dir, &look).await.map_err(|why| why.at(path))
    }

    async fn is_in_open(&self) -> bool {
        false
    }

    async fn ignores_size(&self, _: bool) -> bool {
        false
    }

    async fn is_archiver(&self) -> bool {
        false
    }

    async fn is_opaque(&self) -> bool {
        false
    }
}
