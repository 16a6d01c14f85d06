//! Which directories have a row in the table of scans.

use crate::path::split;
use crate::{DirRule, Pipeline};

impl Pipeline {
    /// The rule of a directory, unless that is a store in a ruled directory, and so only a member of a scan.
    pub fn scan_rule(&self, path: &[u8]) -> Option<&DirRule> {
        let is_member = |rule: &&DirRule| rule.is_store && self.dir_rule(split(path).0).is_some();
        self.dir_rule(path).filter(|rule| !is_member(rule))
    }

    /// The scan that a file or a store at `path` belongs to.
    pub fn scan_around<'p>(&self, path: &'p [u8]) -> Option<(&'p [u8], &DirRule)> {
        let top = self.store_top(path);
        let places = [split(top.unwrap_or(path)).0].into_iter().chain(top);
        places.into_iter().find_map(|dir| Some((dir, self.dir_rule(dir)?)))
    }

    /// The rule that names the readers of a file, or of the store that it is in.
    pub fn input_rule(&self, path: &[u8]) -> Option<&crate::FileRule> {
        self.file_rule(self.store_top(path).unwrap_or(path))
    }
}
