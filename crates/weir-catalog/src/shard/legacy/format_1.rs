//! A shard as the snapshots of log format 1 hold it: every entry whole, and no departed generations.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer};

use crate::shard::{Dir, Shard};
use crate::{DirId, DirInfo, Entries, Entry, Following, Name, Rules, ShardId};

#[derive(Deserialize)]
pub struct UnpackedShard {
    id: ShardId,
    dirs: BTreeMap<DirId, UnpackedDir>,
    following: Following,
    rules: Rules,
    dropped_at: u64,
    reformed_ns: Option<i64>,
}

#[derive(Deserialize)]
struct UnpackedDir {
    info: DirInfo,
    version: u64,
    #[serde(deserialize_with = "pack")]
    entries: Entries,
}

fn pack<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
    let mut entries = Entries::default();
    for (name, entry) in BTreeMap::<Name, Entry>::deserialize(deserializer)? {
        entries.set(&name, Some(&entry));
    }
    Ok(entries)
}

impl From<UnpackedShard> for Shard {
    fn from(old: UnpackedShard) -> Self {
        let UnpackedShard { id, dirs, following, rules, dropped_at, reformed_ns } = old;
        let dir = |(id, UnpackedDir { info, version, entries })| {
            (id, Dir { info, version, entries, ..Dir::default() })
        };
        let dirs = dirs.into_iter().map(dir).collect();
        Self { dirs, following, rules, dropped_at, reformed_ns, ..Self::new(id) }
    }
}
