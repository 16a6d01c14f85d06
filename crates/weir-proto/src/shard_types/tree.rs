//! The types of a shard's `tree`, as requests name them.

use crate::Entry;
use crate::Generation;
use crate::State;
use serde::Deserialize;
use serde::Serialize;

/// The files that keep a store from committing, or from being read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsound {
    pub growing: i64,
    pub failed: i64,
    pub lost: i64,
}

impl Unsound {
    pub fn count(&mut self, entry: Option<&Entry>, sign: i64) {
        match entry.and_then(Entry::member) {
            Some(Generation { state: State::Growing, .. }) => self.growing += sign,
            Some(Generation { state: State::Failed(_), .. }) => self.failed += sign,
            Some(file) if file.is_lost() => self.lost += sign,
            _ => {}
        }
    }
}
