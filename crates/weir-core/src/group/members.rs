//! What a leader keeps to publish [`Topic::Members`](crate::Topic::Members).
//!
//! A scan's names are made long before it fires, and no commit changes them. So they reach those who wait to
//! list them beforehand, and the firing has only to say which version of them is final.

use std::collections::BTreeMap;

use crate::{DirId, Entries, Entry};
use weir_catalog::shard::Shard;
use weir_proto::change::Change;

#[derive(Default)]
pub(super) struct Members(BTreeMap<DirId, Listed>);

struct Listed {
    entries: Entries,
    /// A version of the directory since which they have not changed.
    version: u64,
}

impl Members {
    pub fn version(&self, dir: DirId) -> Option<u64> {
        self.0.get(&dir).map(|listed| listed.version)
    }

    /// Follows the directory from now on. Gives the topic's version and contents.
    pub fn start(&mut self, dir: DirId, shard: &Shard) -> (u64, Vec<Change>) {
        let listed = self.0.entry(dir).or_insert_with(|| Listed {
            entries: listed(&shard.entries(dir)),
            version: shard.version(dir),
        });
        (listed.version, vec![Change::Entries(listed.entries.clone())])
    }

    pub fn stop(&mut self, dir: DirId) {
        self.0.remove(&dir);
    }

    /// What a change of the directory, which `shard` has applied, does to its members.
    pub fn follow(&mut self, dir: DirId, change: &Change, shard: &Shard) -> Option<Change> {
        let Listed { entries, version } = self.0.get_mut(&dir)?;
        let change = match change {
            Change::Entry(name, entry) => {
                let member = entry.as_deref().and_then(Entry::as_listed);
                (entries.get(name) != member).then_some(())?;
                let member = member.map(Into::into);
                entries.set_shared(name, member.as_ref());
                Change::Entry(name.clone(), member)
            }
            Change::Entries(all) => {
                *entries = Some(listed(all)).filter(|new| new.iter().ne(entries.iter()))?;
                Change::Entries(entries.clone())
            }
            _ => return None,
        };
        *version = shard.version(dir);
        Some(change)
    }
}

fn listed(all: &Entries) -> Entries {
    let mut members = Entries::default();
    all.iter().for_each(|(name, entry)| drop(members.set(&name, entry.as_listed().as_ref())));
    members
}
