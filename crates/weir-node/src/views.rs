//! Reading this node's views of directories, and waiting for them to change.
//!
//! The closures run under the core's mutex. They must be short, and must not call back. One that has
//! read what a partial view lacks is run again: see [`weir_core::Core::look`].

use std::sync::Arc;

use weir_core::{DirId, DirView, Name};

use crate::Node;
use crate::shell::Shell;
use crate::watchers::{Interest, Key, Watcher};

/// A directory's changes from the moment that this was made. It keeps the view loaded.
pub struct Changes {
    shell: Arc<Shell>,
    dir: DirId,
    key: Key,
    pub(crate) watcher: Arc<Watcher>,
}

impl Changes {
    /// Waits for a change. Gives the names touched, which are none if only the directory's state or
    /// the roster changed, or None if any name may have been. It is cancel-safe.
    pub async fn next(&mut self) -> Option<Vec<Name>> {
        self.watcher.changed.notified().await;
        self.watcher.backlog.lock().replace(Vec::new())
    }
}

impl Drop for Changes {
    fn drop(&mut self) {
        let state = &mut *self.shell.state.lock();
        state.watchers.remove(&mut state.core, self.dir, &self.key);
    }
}

/// Keeps something outside the server in step with its views. It is called under the core's mutex.
pub trait Observer: Send + Sync {
    /// True before the views may change, and false once it has been told of every change.
    fn behind(&self, is_behind: bool);
    /// The views may already show this, though it is told of the change only later.
    fn pending(&self, _effect: &weir_core::Effect) {}
    /// A name's entry has changed, or with None, any may have.
    fn changed(&self, dir: DirId, name: Option<&Name>);
    /// Whether it is to be told how `dir` [stands](Self::stands) after each change.
    fn follows(&self, _dir: DirId) -> bool {
        false
    }
    fn stands(&self, _dir: DirId, _info: Option<&weir_core::DirInfo>) {}
}

impl Node {
    pub fn observe(&self, observer: Arc<dyn Observer>) {
        self.0.shell.state.lock().observer.push(observer);
    }

    /// None while the view is being fetched or this node is not serving.
    pub fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        self.0.shell.try_look(dir, read)
    }

    /// Sends for a name that a partial view lacks, so that it comes while the caller waits for a sync.
    pub fn will_look_up(&self, dir: DirId, name: &Name) {
        self.0.shell.with(|state, now| state.core.will_look_up(now, dir, name));
    }

    /// See [`weir_core::Core::members_so_far`].
    pub(crate) fn members_so_far(&self, dir: DirId) -> Option<(u64, DirView)> {
        let (members, has_unsent) = self.0.shell.with(|state, now| {
            (state.core.members_so_far(now, dir), state.core.has_unsent_watches())
        });
        if has_unsent {
            self.0.shell.poll_due.notify_one();
        }
        members
    }

    /// Keeps a directory's view loaded while the result lives.
    pub fn keep_view(&self, dir: DirId) -> Changes {
        self.0.shell.watch(dir, Interest::Name(Name::default()))
    }

    /// For streamed listings. Call it before the first scan.
    pub fn changed_names(&self, dir: DirId) -> Changes {
        self.0.shell.watch(dir, Interest::Names)
    }
}

impl Shell {
    pub fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        let (seen, has_unsent) = self.with(|state, now| {
            let seen = state.core.look(now, dir, |view| self.is_serving().then(|| read(view)));
            (seen.flatten(), state.core.has_unsent_watches())
        });
        if has_unsent {
            self.poll_due.notify_one();
        }
        seen
    }

    pub fn watch(self: &Arc<Self>, dir: DirId, interest: Interest) -> Changes {
        let shell = self.clone();
        // A view that is not loaded yet is asked for by the first look at it.
        let (key, watcher) =
            shell.with(|state, now| state.watchers.add(&mut state.core, now, dir, interest));
        Changes { shell, dir, key, watcher }
    }
}
