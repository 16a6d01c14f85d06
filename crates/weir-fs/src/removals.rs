//! Names that are removed from a store, whose copies must leave the store's copy.
//!
//! That waits for the end of the task or process that removes them. It may write them again, or go on to
//! remove the whole store, whose copy then stays as it is.

mod last_names;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, RwLock, oneshot};
use weir_core::{
    Action, DirId, ERRANDS_SHARD, Entry, Errand, Incarnation, Kind, Name, Refusal, SavingOp,
};

pub use self::last_names::LastNames;
use self::last_names::{forgetful_key, name_key};
use crate::{Fs, Host, Walked};

/// With more names than this, a store's whole copy is compared with the mount instead.
const MOST_NAMES: usize = 1 << 16;
const LOOKS_AT_ONCE: usize = 64;

/// A task, a process outside `weir run`, or a command.
pub struct Remover {
    /// No other on this node has it.
    pub key: u64,
    /// That of a process outside `weir run`.
    pub pid: Option<u32>,
    pub has_ended: Box<dyn Fn() -> bool + Send + Sync>,
}

/// By their keys.
#[derive(Default)]
pub(crate) struct Removers(Mutex<BTreeMap<u64, Arc<Open>>>);

struct Open {
    remover: Remover,
    /// Each removal holds it for reading. It is true once the end has been logged.
    is_closed: Arc<RwLock<bool>>,
    stores: Mutex<BTreeMap<(Name, DirId), Thinning>>,
}

#[derive(Default)]
struct Thinning {
    /// The incarnation of this node that has told the log.
    logged_by: Option<Incarnation>,
    names: BTreeMap<Name, Gone>,
    /// For [`LastNames`]: the names for which there was no room, and the directories that had forgotten some.
    more_keys: HashSet<u64>,
    /// Other names may have gone too.
    is_unsure: bool,
}

struct Gone {
    dir: DirId,
    /// See [`Errand::number`].
    number: u64,
    is_dir: bool,
}

/// One removal or rename that is under way. If it is dropped with no word of what went, anything may have.
pub struct Removal<H: Host> {
    node: Fs<H>,
    open: Arc<Open>,
    store: (Name, DirId),
    is_known: bool,
    _under_way: OwnedRwLockReadGuard<bool>,
}

impl<H: Host> Removal<H> {
    /// These names have gone, unless that was refused. Their paths are from the top of the mount.
    pub async fn took(mut self, names: impl IntoIterator<Item = &Walked>) {
        let mut gone = Vec::new();
        for Walked { dir, path, entry } in names {
            let number = self.node.number_of(*dir).await;
            // The view may not have the floor yet that its file came at.
            let number = entry.generations().map(|it| it.number).fold(number, u64::max);
            let is_dir = matches!(entry.kind, Kind::Dir(_));
            gone.push((path.clone(), Gone { dir: *dir, number, is_dir }));
        }
        let mut stores = self.open.stores.lock();
        let thinning = stores.entry(self.store.clone()).or_default();
        if thinning.names.len() + gone.len() <= MOST_NAMES {
            for (path, gone) in gone {
                let is_dir = gone.is_dir;
                // One errand cannot take back both a file and a directory.
                let earlier = thinning.names.insert(path, gone);
                thinning.is_unsure |= earlier.is_some_and(|it| it.is_dir != is_dir);
            }
            self.is_known = true;
        } else {
            thinning.more_keys.extend(gone.iter().map(|(path, _)| name_key(path)));
        }
    }
}

impl<H: Host> Drop for Removal<H> {
    fn drop(&mut self) {
        self.open.stores.lock().entry(self.store.clone()).or_default().is_unsure |= !self.is_known;
    }
}

impl<H: Host> Fs<H> {
    /// Comes before `entry` leaves `path`. If that is inside a store, the log knows of it on return.
    pub async fn begin_removal(
        &self,
        path: &Name,
        entry: &Entry,
        remover: impl Fn() -> Remover,
    ) -> Result<Option<Removal<H>>, Refusal> {
        let pipeline = self.pipeline();
        let Some(top) = pipeline.store_of(path).map(Name::from) else {
            if matches!(entry.kind, Kind::Dir(_)) && pipeline.saves_within(path) {
                // They ended while the store was there.
                self.end_removals(|it| (it.has_ended)()).await;
            }
            return Ok(None);
        };
        let dir = match self.dir_at(&top, false).await {
            None => self.dir_at(&top, true).await,
            dir => dir,
        };
        let Some(dir) = dir else { return Ok(None) };
        let (open, under_way) = loop {
            let remover = remover();
            let new = |remover| {
                Arc::new(Open { remover, is_closed: Arc::default(), stores: Mutex::default() })
            };
            let all = &self.0.removers.0;
            let open = all.lock().entry(remover.key).or_insert_with(|| new(remover)).clone();
            let is_closed = open.is_closed.clone().read_owned().await;
            if !*is_closed {
                break (open, is_closed);
            }
        };
        let (store, now) = ((top.clone(), dir), self.incarnation());
        let logged_by = open.stores.lock().entry(store.clone()).or_default().logged_by;
        if now.is_none() || logged_by != now {
            let begin =
                SavingOp::BeginRemovals { remover: open.remover.key, path: top, store: dir };
            self.tell_saver(ERRANDS_SHARD, begin).await?;
            open.stores.lock().entry(store.clone()).or_default().logged_by = now;
        }
        if let Kind::Dir(dir) = entry.kind
            && self.has_forgotten(dir).await
        {
            open.stores
                .lock()
                .entry(store.clone())
                .or_default()
                .more_keys
                .insert(forgetful_key(path));
        }
        let node = self.clone();
        Ok(Some(Removal { node, open, store, is_known: false, _under_way: under_way }))
    }

    /// Runs `remove`, which takes `top` and all below it for a command, and then sees to their copies.
    pub async fn remove_by_command<T>(
        &self,
        top: &Walked,
        remove: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        // The mount counts its keys upwards.
        static NEXT_KEY: AtomicU64 = AtomicU64::new(u64::MAX);
        let key = NEXT_KEY.fetch_sub(1, Relaxed);
        let remover = || Remover { key, pid: None, has_ended: Box::new(|| false) };
        // Even if the command leaves.
        let (_is_running, has_left) = oneshot::channel::<()>();
        let node = self.clone();
        self.spawn(async move {
            has_left.await.unwrap_or_default();
            node.end_removals(|it| it.key == key).await;
        });
        Box::pin(self.log_last_names(&top.path, &top.entry, key, true)).await?;
        let Some(removal) = self.begin_removal(&top.path, &top.entry, remover).await? else {
            return Ok(remove.await);
        };
        let mut names = vec![top.clone()];
        if let Kind::Dir(dir) = top.entry.kind {
            self.walk(dir, |it| names.push(Walked { path: top.path.join(&it.path), ..it })).await;
        }
        let removed = remove.await;
        removal.took(&names).await;
        self.end_removals(|it| it.key == key).await;
        Ok(removed)
    }

    /// Has the copies set aside of what these removers have taken so far. That begins at once, and goes on
    /// if the result is dropped.
    pub fn end_removals<F: Fn(&Remover) -> bool>(
        &self,
        is_it: F,
    ) -> impl Future<Output = ()> + use<F, H> {
        let all = Vec::from_iter(self.0.removers.0.lock().values().cloned());
        let ends = all.into_iter().filter(|open| is_it(&open.remover)).map(|open| {
            let (node, (tell, told)) = (self.clone(), oneshot::channel());
            self.spawn(async move {
                node.close_removals(&open).await;
                tell.send(()).unwrap_or_default();
            });
            told
        });
        let ends = join_all(ends);
        async { drop(ends.await) }
    }

    async fn close_removals(&self, open: &Open) {
        let mut is_closed = open.is_closed.write().await;
        if std::mem::replace(&mut *is_closed, true) {
            return;
        }
        let (remover, stores) = (open.remover.key, std::mem::take(&mut *open.stores.lock()));
        let log = async {
            for (store, thinning) in stores {
                self.add_errands(&self.errands_for(store, thinning).await?).await?;
            }
            self.tell_saver(ERRANDS_SHARD, SavingOp::EndRemovals { remover }).await
        };
        // Only a retired node is refused, and the log then sees to its stores.
        if let Err(refusal) = log.await {
            tracing::info!("save_to will be compared with the stores that lost names: {refusal}");
        }
        self.0.removers.0.lock().remove(&remover);
    }

    /// Leaves out the names that have been used again, and ranks the others before any file that comes later.
    async fn errands_for(
        &self,
        (top, store): (Name, DirId),
        thinning: Thinning,
    ) -> Result<Vec<Errand>, Refusal> {
        if self.dir_at(&top, true).await != Some(store) {
            return Ok(Vec::new());
        }
        let mut versions = BTreeMap::new();
        for shard in Vec::from_iter(thinning.names.values().map(|gone| gone.dir.shard())) {
            if let std::collections::btree_map::Entry::Vacant(slot) = versions.entry(shard) {
                slot.insert(self.next_version(shard).await?);
            }
        }
        let versions = &versions;
        let errand = |(path, gone): (Name, Gone)| async move {
            let action = if gone.is_dir { Action::WithdrawFolder } else { Action::SetAside };
            let at = Some(versions[&gone.dir.shard()]);
            let is_used = self.has_finished_name(&path).await;
            (!is_used).then(|| Errand { at, ..Errand::new(path, gone.number, action) })
        };
        // A directory goes once it is empty.
        let each = stream::iter(thinning.names.into_iter().rev()).map(errand);
        let errands: Vec<_> = each.buffered(LOOKS_AT_ONCE).collect().await;
        let mirror = thinning.is_unsure.then(|| Errand::new(top, 0, Action::Mirror { store }));
        Ok(errands.into_iter().flatten().chain(mirror).collect())
    }

    /// Whether the mount has anything but a pipe or an unfinished file at `path`.
    pub async fn has_finished_name(&self, path: &Name) -> bool {
        self.resolve(path, true).await.is_ok_and(|(_, entry)| match entry.kind {
            Kind::File(_) => entry.generations().any(|it| it.state.sum().is_some()),
            Kind::Dir(_) | Kind::Symlink(_) => true,
            Kind::Pipe => false,
        })
    }

    /// Whether a directory has forgotten the names of freed files.
    pub async fn has_forgotten(&self, dir: DirId) -> bool {
        self.look(dir, |view| view.info().forgotten.is_some()).await
    }

    pub async fn dir_at(&self, path: &Name, sync: bool) -> Option<DirId> {
        match self.resolve(path, sync).await.ok()?.1.kind {
            Kind::Dir(dir) => Some(dir),
            _ => None,
        }
    }
}
