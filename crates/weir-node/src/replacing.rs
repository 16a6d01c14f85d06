//! A copy goes only when its successor is as safe: on two nodes, and on a disk if it is on one.
//!
//! The commit or rename that drops an old generation waits until the new one is on a disk too, or a
//! power cut in the next minute would lose both. A spare copy, and those of a node that is being
//! drained, wait likewise for the holders that stay.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{Entry, GenId, Generation, Incarnation, Name, State};
use weir_store::Class;

use crate::Node;

/// Room on disk that an old copy is about to give back is not to be waited for.
const BEYOND_ALLOWANCE: u64 = u64::MAX;
const HANDED_OVER_AT_ONCE: usize = 64;
/// How long the catalog is given to say who holds a generation.
const LOCATE_LIMIT: Duration = Duration::from_secs(10);

/// For each generation that grows here, what its commit must not leave less safe.
#[derive(Default)]
pub(crate) struct Replacing(Mutex<FxHashMap<GenId, Duties>>);

#[derive(Clone, Default)]
pub(crate) struct Duties {
    /// The committed generations that it succeeds, with their holders.
    olds: Vec<(GenId, Vec<Incarnation>)>,
    is_synced: bool,
}

impl Replacing {
    /// Looks at the entry that a create or a rename has left.
    pub fn note(&self, entry: &Entry) {
        if let Some(file) = entry.file().filter(|file| file.current.state == State::Growing) {
            entry.generations().skip(1).for_each(|old| self.add(file.current.id, old));
        }
    }

    pub fn add(&self, new: GenId, old: &Generation) {
        let mut all = self.0.lock();
        let olds = &mut all.entry(new).or_default().olds;
        olds.retain(|(other, _)| *other != old.id);
        olds.push((old.id, old.holders.clone()));
    }

    pub fn note_sync(&self, id: GenId) {
        self.0.lock().entry(id).or_default().is_synced = true;
    }

    /// Gives `new` the duties of `original`, and says whether that had any.
    pub fn share(&self, original: GenId, new: GenId) -> bool {
        let mut all = self.0.lock();
        all.get(&original).cloned().map(|duties| all.insert(new, duties)).is_some()
    }

    pub fn take(&self, id: GenId) -> Duties {
        self.0.lock().remove(&id).unwrap_or_default()
    }
}

impl Node {
    /// As [`Self::outlast_all`], for a committed generation that a rename is to put in place of `old`.
    pub(crate) async fn outlast(
        &self,
        old: &Generation,
        new: GenId,
        holders: &[Incarnation],
    ) -> bool {
        let duties = Duties { olds: vec![(old.id, old.holders.clone())], is_synced: false };
        self.outlast_all(&duties, new, holders).await
            || self.0.shell.locate(new).await.is_some_and(|it| it.generation.stowed.is_some())
    }

    /// Puts `new` on the disk of one of its `holders` if it must be there, or has been synced and fits.
    /// False if it must, and is not.
    pub(crate) async fn outlast_all(
        &self,
        duties: &Duties,
        new: GenId,
        holders: &[Incarnation],
    ) -> bool {
        let data = &self.0.data;
        for (old, old_holders) in &duties.olds {
            if data.may_be_on_disk(*old, old_holders).await {
                return data.put_on_disk(new, holders, BEYOND_ALLOWANCE).await;
            }
        }
        if duties.is_synced {
            data.put_on_disk(new, holders, 0).await;
        }
        true
    }

    /// For an `fsync` of a committed generation: puts it on a disk, if one has room for it.
    pub async fn sync_committed(&self, id: GenId) {
        if let Some(found) = self.0.shell.locate(id).await
            && matches!(found.generation.state, State::Committed(_))
        {
            self.0.data.put_on_disk(id, &found.generation.holders, 0).await;
        }
    }

    /// Whether this node's copy can go, with its path if that is known.
    async fn is_outlasted(&self, id: GenId, spare_bytes: u64) -> Result<(), Option<Name>> {
        match tokio::time::timeout(LOCATE_LIMIT, self.0.shell.locate(id)).await {
            Ok(Some(found)) if !self.0.data.is_outlasted(&found.generation, spare_bytes).await => {
                Err(Some(found.path))
            }
            Ok(_) => Ok(()),
            Err(_) => Err(None),
        }
    }

    /// A spare copy stays for as long as the listed holders have no room for it on disk.
    pub(crate) async fn shed(self, generation: GenId) {
        let is_safe = self.is_outlasted(generation, 0).await.is_ok();
        self.0.shell.input(weir_core::Input::Outlasted { generation, is_safe });
    }

    /// Makes sure that none of this node's copies is needed. Counts those that still are, and names one.
    pub async fn hand_over(&self) -> (u64, Option<Name>) {
        let each =
            stream::iter(self.0.store.ids()).map(|id| self.is_outlasted(id, BEYOND_ALLOWANCE));
        let count = async |(count, named): (u64, Option<Name>), outcome| match outcome {
            Ok(()) => (count, named),
            Err(path) => (count + 1, named.or(path)),
        };
        each.buffer_unordered(HANDED_OVER_AT_ONCE).fold((0, None), count).await
    }

    /// Puts on disk the copies that repair has brought here, whose forerunners may have been on one.
    pub async fn save_repairs(&self) -> std::io::Result<()> {
        let store = &self.0.store;
        let is_repair = |id: &GenId| store.get(*id).is_some_and(|it| it.class() == Class::Repair);
        let repairs = Vec::from_iter(store.ids().into_iter().filter(is_repair));
        let each = stream::iter(repairs).map(|id| store.save(id, BEYOND_ALLOWANCE));
        futures_util::TryStreamExt::try_collect(each.buffer_unordered(HANDED_OVER_AT_ONCE)).await
    }
}
