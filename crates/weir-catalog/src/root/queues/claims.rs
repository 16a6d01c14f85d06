//! A queue's claims, and finding some of them without going through them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize, Serializer};

use crate::{Sealed, TaskId, Version, WorkerId};

/// [`Attempt::key`](crate::Attempt::key), which stands for the match's path.
pub(super) type Key = u64;

#[derive(Serialize, Deserialize)]
pub(super) struct Claimed {
    pub number: u64,
    /// `None` if somebody has started it with `weir run --task`.
    pub worker: Option<WorkerId>,
    /// `None` once a reset has made it another night's.
    pub version: Option<Version>,
    /// With the number of its attempt, once that has started.
    pub task: Option<(TaskId, u64)>,
    pub slot: Slot,
    pub is_stalled: bool,
    /// Its outputs, once it has succeeded.
    pub sealed: Option<Vec<Sealed>>,
    /// The version that it opened, if it has succeeded. Until then, the one that a reset took from it.
    pub opened: Option<Version>,
    /// See [`RootOp::Anchor`](crate::RootOp::Anchor).
    #[serde(default)]
    pub is_anchored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Slot {
    Held,
    /// It waits for a directory.
    Parked,
    Wanted,
}

/// It is stored as the map alone.
#[derive(Default, Deserialize)]
#[serde(from = "BTreeMap<Key, Claimed>")]
pub(super) struct Claims {
    all: BTreeMap<Key, Claimed>,
    by_task: BTreeMap<TaskId, Key>,
    by_worker: BTreeSet<(WorkerId, Key)>,
    /// The version that each was claimed for.
    by_version: BTreeSet<(Version, Key)>,
    /// All that want a slot, and some that do not.
    may_want: BTreeSet<Key>,
    /// Those of `by_worker` that have not started.
    idle: BTreeSet<(WorkerId, Key)>,
    /// Those that are to be counted again towards their workers' loads.
    pub changed: BTreeSet<(WorkerId, Key)>,
}

impl Claims {
    pub fn insert(&mut self, key: Key, claim: Claimed) {
        self.remove(&key);
        self.by_task.extend(claim.task.map(|(task, _)| (task, key)));
        self.by_worker.extend(claim.worker.map(|worker| (worker, key)));
        self.by_version.extend(claim.version.map(|version| (version, key)));
        self.idle.extend(claim.worker.filter(|_| claim.task.is_none()).map(|it| (it, key)));
        self.changed.extend(claim.worker.map(|worker| (worker, key)));
        self.may_want.insert(key);
        self.all.insert(key, claim);
    }

    pub fn remove(&mut self, key: &Key) -> Option<Claimed> {
        let claim = self.all.remove(key)?;
        claim.task.inspect(|(task, _)| _ = self.by_task.remove(task));
        if let Some(place) = claim.worker.map(|worker| (worker, *key)) {
            self.by_worker.remove(&place);
            self.idle.remove(&place);
            self.changed.insert(place);
        }
        claim.version.inspect(|&version| _ = self.by_version.remove(&(version, *key)));
        Some(claim)
    }

    pub fn has_version(&self, version: Version) -> bool {
        self.by_version.range((version, Key::MIN)..=(version, Key::MAX)).next().is_some()
    }

    pub fn start(&mut self, key: Key, task: TaskId, number: u64) {
        if let Some(claim) = self.remove(&key) {
            self.insert(key, Claimed { task: Some((task, number)), ..claim });
        }
    }

    /// Its worker, its task and its version must stay as they are.
    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Claimed> {
        let claim = self.all.get_mut(key)?;
        self.changed.extend(claim.worker.map(|worker| (worker, *key)));
        self.may_want.insert(*key);
        Some(claim)
    }

    pub fn key_of(&self, task: TaskId) -> Option<Key> {
        self.by_task.get(&task).copied()
    }

    pub fn of_worker(&self, worker: WorkerId) -> impl Iterator<Item = (Key, &Claimed)> {
        self.among(&self.by_worker, worker)
    }

    /// Those of them that have not started.
    pub fn idle_of(&self, worker: WorkerId) -> impl Iterator<Item = (Key, &Claimed)> {
        self.among(&self.idle, worker)
    }

    fn among<'c>(
        &'c self,
        index: &'c BTreeSet<(WorkerId, Key)>,
        worker: WorkerId,
    ) -> impl Iterator<Item = (Key, &'c Claimed)> {
        let keys = index.range((worker, Key::MIN)..=(worker, Key::MAX));
        keys.map(|(_, key)| (*key, &self.all[key]))
    }

    pub fn wanting(&mut self) -> impl Iterator<Item = Key> {
        self.may_want.retain(|key| self.all.get(key).is_some_and(|it| it.slot == Slot::Wanted));
        self.may_want.iter().copied()
    }
}

impl Deref for Claims {
    type Target = BTreeMap<Key, Claimed>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl From<BTreeMap<Key, Claimed>> for Claims {
    fn from(all: BTreeMap<Key, Claimed>) -> Self {
        let mut claims = Self::default();
        all.into_iter().for_each(|(key, claim)| claims.insert(key, claim));
        claims
    }
}

impl Serialize for Claims {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.all.serialize(to)
    }
}
