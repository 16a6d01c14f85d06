//! The names that an undeclared store had when an earlier release took it away. If that release still owed a comparison
//! of the store's copy, it is made with these.

use std::collections::HashSet;

use weir_core::{DirId, ERRANDS_SHARD, Outcome, Query, Refusal, Request, SavingQuery, digest};

use crate::{Fs, Host};

/// Follows all other keys of a store, so that those of a node that was lost meanwhile do not count.
const WHOLE: u64 = 0;

/// By their digests. Paths are from the top of the mount.
pub struct LastNames(HashSet<u64>);

impl LastNames {
    pub fn has(&self, path: &[u8]) -> bool {
        self.0.contains(&digest(0, [path]))
    }

    /// Whether this directory had forgotten the names of freed files.
    pub fn is_forgetful(&self, path: &[u8]) -> bool {
        self.0.contains(&digest(1, [path]))
    }
}

impl<H: Host> Fs<H> {
    /// `None` unless they have all been logged.
    pub async fn last_names(&self, store: DirId) -> Result<Option<LastNames>, Refusal> {
        let query = Query::Saving(ERRANDS_SHARD, SavingQuery::LastNames(store));
        Ok(match self.call(Request::Query(query)).await? {
            Outcome::Numbers(keys) if keys.contains(&WHOLE) => {
                Some(LastNames(keys.into_iter().collect()))
            }
            _ => None,
        })
    }
}
