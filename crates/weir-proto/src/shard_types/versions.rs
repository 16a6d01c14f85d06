//! The types of a shard's `versions`, as requests name them.

use crate::DirId;
use crate::Entries;
use crate::GenId;
use crate::Generation;
use crate::Meta;
use crate::Name;
use serde::Deserialize;
use serde::Serialize;

/// A committed version, as it was when the next began. It shares its blocks with the folders until those change.
#[derive(Serialize, Deserialize)]
pub struct LastVersion {
    pub whole: Generation,
    pub meta: Meta,
    /// As [`Shard::tree`] gives them. Their files' holders may have changed since.
    pub folders: Vec<(DirId, Name, Entries)>,
}

impl LastVersion {
    pub fn files(&self) -> impl Iterator<Item = GenId> {
        let entries = self.folders.iter().flat_map(|(.., entries)| entries.whole().values());
        entries.filter_map(|entry| Some(entry.file()?.current.id))
    }
}
