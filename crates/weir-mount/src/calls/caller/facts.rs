//! A kernel request as the caller of `weir-fs`.

use std::time::Duration;

use weir_core::{DirId, DirView, Entry, Mark, Name};
use weir_fs::{Awaited, Caller, Identity};
use weir_node::Parts;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::programs;
use crate::error::Result;

impl Caller for Call {
    type Host = Parts;

    fn node(&self) -> &weir_fs::Fs<Parts> {
        &self.fs.node
    }

    fn step(&self) -> Option<&str> {
        self.process().task.step.as_deref()
    }

    fn identity(&self) -> &Identity {
        Call::identity(self)
    }

    fn stores(&self) -> &weir_fs::stores::Stores {
        &self.process().task.stores
    }

    fn is_writing(&self, entry: &Entry) -> bool {
        self.fs.growing_here(entry).is_some_and(|it| it.is_written_by(self.process()))
    }

    fn is_own(&self, entry: &Entry) -> bool {
        self.process().task.made.has(entry) || self.is_writing(entry)
    }

    fn holds_record_lock_in(&self, dir: DirId) -> bool {
        self.process().task.locks.holds(|claim| claim.is_record_in(dir))
    }

    fn will_be_bound(&self) {
        self.process().task.ticket().inspect(|ticket| ticket.void());
    }

    fn mark_incomplete(&self, mark: &Mark) -> impl Future<Output = ()> {
        self.fs.growing_files.mark_task(&self.process().task, mark)
    }

    fn wait<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T>> {
        Call::wait(self, path, awaited, future)
    }

    fn wait_within<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        Call::wait_within(self, path, awaited, limit, future)
    }

    fn look<R>(
        &self,
        dir: DirId,
        path: &Name,
        look: impl Fn(&DirView) -> R + Send + Sync,
    ) -> impl Future<Output = Result<R>> {
        Call::look(self, dir, path, look)
    }

    async fn is_in_open(&self) -> bool {
        matches!(syscall::current(self.tid).await, Syscall::Open { .. })
    }

    fn ignores_size(&self, has_failed: bool) -> impl Future<Output = bool> {
        programs::ignores_size(self, has_failed)
    }

    fn is_archiver(&self) -> impl Future<Output = bool> {
        programs::is_archiver(self)
    }

    fn is_opaque(&self) -> impl Future<Output = bool> {
        programs::is_opaque_python(self)
    }
}
