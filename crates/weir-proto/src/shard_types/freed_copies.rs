//! The types of a shard's `freed_copies`, as requests name them.

use crate::Entry;
use crate::Generation;
use crate::State;
use crate::Sum;
use crate::digest;
use std::ffi::OsStr;
use std::path::Path;

impl Entry {
    /// Whether it is a freed file's that was saved to this folder under earlier rules.
    pub fn was_saved_to(&self, save_to: &str) -> bool {
        self.file().is_some_and(|file| file.current.rare.left_in == folder_key(save_to))
    }

    /// The length and checksum of a freed file that is not known to be saved under its name.
    pub fn uncopied(&self) -> Option<Sum> {
        match self.file()?.current {
            Generation { state: State::Freed(sum), saved: false, .. } => Some(sum),
            _ => None,
        }
    }
}

/// For [`SpecialCases::left_in`](crate::SpecialCases::left_in). A slash too many makes no other folder.
pub fn folder_key(save_to: &str) -> u32 {
    digest(0, Path::new(save_to).iter().map(OsStr::as_encoded_bytes)) as u32
}
