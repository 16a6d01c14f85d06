//! A copy goes only when its successor is as safe: with all its copies, and on a disk if it is on one.
//!
//! The commit or rename that drops an old generation waits until the new one is on a disk too, or a
//! power cut in the next minute would lose both.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use weir_core::{Entry, GenId, Generation, Incarnation, State};

use crate::{Fs, Host};

/// Room on disk that an old copy is about to give back is not to be waited for.
pub const BEYOND_ALLOWANCE: u64 = u64::MAX;

/// For each generation that grows here, what its commit must not leave less safe.
#[derive(Default)]
pub(crate) struct Replacing(Mutex<FxHashMap<GenId, Duties>>);

#[derive(Clone, Default)]
pub(crate) struct Duties {
    /// The committed generations that it succeeds.
    olds: Vec<Old>,
    is_synced: bool,
    /// Its store's commit will drop a version that is on a disk.
    succeeds_disk: bool,
}

#[derive(Clone)]
struct Old {
    id: GenId,
    holders: Vec<Incarnation>,
    /// One that is away may come back with it on its disk.
    lacks_holders: bool,
}

impl From<&Generation> for Old {
    fn from(old: &Generation) -> Self {
        Self { id: old.id, holders: old.holders.clone(), lacks_holders: old.lacks_holders() }
    }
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
        olds.retain(|other| other.id != old.id);
        olds.push(old.into());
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

impl<H: Host> Fs<H> {
    /// As [`Self::outlast_all`], for a committed generation that a rename is to put in place of `old`.
    pub(crate) async fn outlast(
        &self,
        old: &Generation,
        new: GenId,
        holders: &[Incarnation],
    ) -> bool {
        let duties = Duties { olds: vec![old.into()], ..Duties::default() };
        self.outlast_all(&duties, new, holders).await
            || self.locate(new).await.is_some_and(|it| it.generation.rare.stowed.is_some())
    }

    /// Puts `new` on the disk of one of its `holders` if it must be there, or has been synced and fits.
    /// False if it must, and is not.
    pub(crate) async fn outlast_all(
        &self,
        duties: &Duties,
        new: GenId,
        holders: &[Incarnation],
    ) -> bool {
        if duties.succeeds_disk {
            return self.put_on_disk(new, holders, BEYOND_ALLOWANCE).await;
        }
        for old in &duties.olds {
            if old.lacks_holders || self.may_be_on_disk(old.id, &old.holders).await {
                return self.put_on_disk(new, holders, BEYOND_ALLOWANCE).await;
            }
        }
        if duties.is_synced {
            self.put_on_disk(new, holders, 0).await;
        }
        true
    }

    /// As an `fsync` of a generation that grows here: its commit waits for a disk, if one has room for it.
    pub fn will_sync(&self, id: GenId) {
        self.0.replacing.note_sync(id);
    }

    /// For a generation that grows here, in a store whose last version is on a disk: its commit waits for one too.
    pub fn will_outlast_version(&self, id: GenId) {
        self.0.replacing.0.lock().entry(id).or_default().succeeds_disk = true;
    }

    /// For an `fsync` of a committed generation: puts it on a disk, if one has room for it.
    pub async fn sync_committed(&self, id: GenId) {
        self.put_committed_on_disk(id, 0).await
    }

    /// It may go `spare_bytes` beyond that room.
    pub async fn put_committed_on_disk(&self, id: GenId, spare_bytes: u64) {
        if let Some(found) = self.locate(id).await
            && matches!(found.generation.state, State::Committed(_))
        {
            self.put_on_disk(id, &found.generation.holders, spare_bytes).await;
        }
    }
}
