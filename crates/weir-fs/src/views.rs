//! Reading this node's views of directories, and waiting for them to change.
//!
//! The closures may be run again, so they must change nothing. They must be short, and
//! must not call back: see [`Host::try_look`].

use weir_core::{DirId, DirView, Entry, Kind, Meta, Name, Roster, Topic};

use crate::{Fs, Host};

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

impl<H: Host> Fs<H> {
    pub async fn look<R>(&self, dir: DirId, read: impl Fn(&DirView) -> R) -> R {
        self.wait_for(dir, None, move |view, _| Some(read(view))).await
    }

    /// Runs `check` until it gives a value: now, whenever `name` changes (with None, anything in
    /// the directory), and when the roster changes or the directory fires, moves or goes. It is
    /// cancel-safe.
    pub async fn wait_for<R>(
        &self,
        dir: DirId,
        name: Option<&[u8]>,
        check: impl Fn(&DirView, &Roster) -> Option<R>,
    ) -> R {
        if let Some(found) = self.try_check(dir, &check) {
            return found;
        }
        let changes = self.watch(dir, name);
        loop {
            if let Some(found) = self.try_check(dir, &check) {
                return found;
            }
            H::changed(&changes).await;
        }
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
        let mut found = (
            top,
            Entry { inode: 1, version: 0, maker: None, store: None, meta, kind: Kind::Dir(top) },
        );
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
}
