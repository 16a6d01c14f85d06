//! The versions that have had a success, by path and by version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize, Serializer};

use super::claims::Key;
use crate::Version;

/// It is stored as the map alone.
#[derive(Default, Deserialize)]
#[serde(from = "BTreeMap<Key, Version>")]
pub(super) struct Successes {
    by_key: BTreeMap<Key, Version>,
    by_version: BTreeSet<(Version, Key)>,
}

impl Successes {
    pub fn insert(&mut self, key: Key, version: Version) {
        self.remove(&key);
        self.by_key.insert(key, version);
        self.by_version.insert((version, key));
    }

    pub fn remove(&mut self, key: &Key) -> Option<Version> {
        self.by_key.remove(key).inspect(|&version| _ = self.by_version.remove(&(version, *key)))
    }

    pub fn has_version(&self, version: Version) -> bool {
        self.by_version.range((version, Key::MIN)..=(version, Key::MAX)).next().is_some()
    }

    /// Moves the success of `version`, if it has had one, to the path where it has now been seen. A path
    /// that has had another version's success has been rewritten, so it takes none. Nor does one move that
    /// is among the `unopened`.
    pub fn follow_rename(&mut self, key: Key, version: Version, unopened: &BTreeSet<Key>) {
        let earlier = self.by_version.range((version, Key::MIN)..=(version, Key::MAX)).next();
        if let Some(&(_, earlier)) =
            earlier.filter(|it| !self.contains_key(&key) && !unopened.contains(&it.1))
        {
            self.remove(&earlier);
            self.insert(key, version);
        }
    }
}

impl Deref for Successes {
    type Target = BTreeMap<Key, Version>;

    fn deref(&self) -> &Self::Target {
        &self.by_key
    }
}

impl From<BTreeMap<Key, Version>> for Successes {
    fn from(by_key: BTreeMap<Key, Version>) -> Self {
        let by_version = by_key.iter().map(|(&key, &version)| (version, key)).collect();
        Self { by_key, by_version }
    }
}

impl Serialize for Successes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.by_key.serialize(to)
    }
}
