//! Reading this node's views of directories, and waiting for them to change.
//!
//! The closures run under the core's mutex. They must be short, and must not call back.

use std::sync::Arc;

use weir_core::{DirId, DirView, Entry, Kind, Meta, Name, Roster, Topic};

use crate::Node;
use crate::shell::Shell;
use crate::watchers::{Interest, Key, Watcher};

/// Where a path stops short.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name:?} {}", if *is_not_dir { "is not a directory" } else { "does not exist" })]
pub struct Missing {
    /// The last directory that was found.
    pub dir: DirId,
    pub name: Name,
    /// The name exists, but the path needs a directory there.
    pub is_not_dir: bool,
}

/// A directory's changes from the moment that this was made. It keeps the view loaded.
pub struct Changes {
    shell: Arc<Shell>,
    dir: DirId,
    key: Key,
    watcher: Arc<Watcher>,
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
    /// A name's entry has changed, or with None, any may have.
    fn changed(&self, dir: DirId, name: Option<&Name>);
}

impl Node {
    pub fn observe(&self, observer: Arc<dyn Observer>) {
        self.0.shell.state.lock().observer = Some(observer);
    }

    /// None while the view is being fetched or this node is not serving.
    pub fn try_look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        let shell = &self.0.shell;
        let seen = shell.with(|state, now| {
            state.core.directory(now, dir).filter(|_| shell.is_serving()).map(read)
        });
        if seen.is_none() {
            shell.poll_due.notify_one();
        }
        seen
    }

    pub async fn look<R>(&self, dir: DirId, read: impl FnOnce(&DirView) -> R) -> R {
        let mut read = Some(read);
        self.wait_for(dir, None, |view, _| read.take().map(|read| read(view))).await
    }

    /// Runs `check` until it gives a value: now, whenever `name` changes (with None, anything in
    /// the directory), and when the roster changes or the directory fires, moves or goes. It is
    /// cancel-safe.
    pub async fn wait_for<R>(
        &self,
        dir: DirId,
        name: Option<&[u8]>,
        mut check: impl FnMut(&DirView, &Roster) -> Option<R>,
    ) -> R {
        if let Some(found) = self.try_check(dir, &mut check) {
            return found;
        }
        let interest = name.map_or(Interest::Anything, |name| Interest::Name(name.into()));
        let changes = self.watch(dir, interest);
        loop {
            if let Some(found) = self.try_check(dir, &mut check) {
                return found;
            }
            changes.watcher.changed.notified().await;
        }
    }

    /// Keeps a directory's view loaded while the result lives.
    pub fn keep_view(&self, dir: DirId) -> Changes {
        self.watch(dir, Interest::Name(Name::default()))
    }

    /// For streamed listings. Call it before the first scan.
    pub fn changed_names(&self, dir: DirId) -> Changes {
        self.watch(dir, Interest::Names)
    }

    /// Finds a path from the top of the mount, and gives its directory and entry. It follows no
    /// links. With `sync`, it sees everything that was logged before the call.
    pub async fn resolve(&self, path: &[u8], sync: bool) -> Result<(DirId, Entry), Missing> {
        self.resolve_below(DirId::ROOT, path, sync).await
    }

    /// The same from `top`. Unless that is the root, `path` must not be empty.
    pub(crate) async fn resolve_below(
        &self,
        top: DirId,
        path: &[u8],
        sync: bool,
    ) -> Result<(DirId, Entry), Missing> {
        let meta = Meta { mode: 0o755, ..Meta::default() };
        let mut found = (top, Entry { inode: 1, version: 0, meta, kind: Kind::Dir(top) });
        let mut last: &[u8] = b"";
        for name in path.split(|&byte| byte == b'/') {
            if matches!(name, b"" | b".") {
                continue;
            }
            let Kind::Dir(dir) = found.1.kind else {
                return Err(Missing { dir: found.0, name: last.into(), is_not_dir: true });
            };
            if sync {
                self.sync(Topic::Dir(dir)).await;
                // Only a retired node is refused, and its next look waits.
                let _ = self.mend_dir(dir, &name.into()).await;
            }
            let entry = self.look(dir, |view| view.get(name)).await;
            let missing = || Missing { dir, name: name.into(), is_not_dir: false };
            (found, last) = ((dir, entry.ok_or_else(missing)?), name);
        }
        Ok(found)
    }

    fn try_check<R>(
        &self,
        dir: DirId,
        check: impl FnOnce(&DirView, &Roster) -> Option<R>,
    ) -> Option<R> {
        self.try_look(dir, |view| self.roster(|roster| check(view, roster))).flatten()
    }

    fn watch(&self, dir: DirId, interest: Interest) -> Changes {
        let shell = self.0.shell.clone();
        // A view that is not loaded yet is asked for by the first look at it.
        let (key, watcher) =
            shell.with(|state, now| state.watchers.add(&mut state.core, now, dir, interest));
        Changes { shell, dir, key, watcher }
    }
}
