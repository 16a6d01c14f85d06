//! What the rules say of a name that does not exist yet: who waits for it, and until when.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::path::{join, split};
use crate::{DirCommit, DirRule, FileCommit, FileRule, Pattern, Pipeline};

/// Stands for a name that no pattern spells out.
pub(crate) const ANY_NAME: &[u8] = b"\x01";

/// SQLite's. They are gone when the database's last writer closes it.
const JOURNALS: &[&str] = &["-journal", "-wal", "-shm"];
/// GDAL's, which it may write after it has closed the image.
const SIDECARS: &[&str] = &[".aux.xml", ".ovr", ".msk"];
const ZARR_METADATA: &[&str] = &[".zarray", ".zgroup", ".zattrs", ".zmetadata", "zarr.json"];
/// Every casacore table has this, and its other files' names start alike.
const TABLE: &str = "table.dat";

/// Whether `path` is one that a database makes and removes as it goes.
pub fn is_journal(path: &[u8]) -> bool {
    JOURNALS.iter().any(|end| path.ends_with(end.as_bytes()))
}

impl FileRule {
    fn is_written_by(&self, step: &str) -> bool {
        self.writer.as_deref() == Some(step)
    }

    /// Whether `step` is never told that one of its files is missing while it can still come.
    pub(crate) fn is_awaited_by(&self, step: &str) -> bool {
        self.is_reader(step) && !self.is_polled_by(step) && !self.is_written_by(step)
    }
}

impl Pipeline {
    /// Whether `step` is the `writer` of this very name.
    pub fn is_own_name(&self, step: &str, path: &[u8]) -> bool {
        self.file_rule(path).is_some_and(|rule| rule.is_written_by(step))
            || self.dir_rule(path).is_some_and(|rule| rule.writer.as_deref() == Some(step))
    }

    /// Whether a look by `step` at a missing `path`, such as `stat`, waits for it.
    pub fn awaits_name(&self, step: &str, path: &[u8]) -> bool {
        self.is_input(step, path) || self.awaits_folder(step, path)
    }

    /// Whether it does so by the rule for this very name.
    pub fn is_input(&self, step: &str, path: &[u8]) -> bool {
        !self.is_own_name(step, path)
            && (self.file_rule(path).is_some_and(|rule| rule.is_awaited_by(step))
                || self.dir_rule(path).is_some_and(|rule| rule.is_reader(step)))
    }

    /// Whether a missing `path` cannot come once its directory has fired. A folder that is no part of a count, or
    /// that is another step's output, still can.
    pub fn is_kept_out_by_firing(&self, path: &[u8]) -> bool {
        let (dir, name) = split(path);
        let Some(rule) = self.dir_rule(dir).filter(|rule| self.counts(rule, dir, name)) else {
            return false;
        };
        // A rule that could have any name as a folder, as one with `**` does, says nothing of this one.
        let rules_in = |path: &[u8]| {
            self.writers_below(path).len() + usize::from(self.dir_rule(path).is_some())
        };
        // One that gives a folder this very depth does, as `scan/*/*.vis` does in `scan`.
        let depth = path.split(|&byte| byte == b'/').count();
        let fixes_depth =
            |it: &Pattern| !it.as_str().split('/').take(depth).any(|it| it.contains("**"));
        let files = self.files.iter().filter(|it| !it.readers.is_empty()).map(|it| &it.path);
        let dirs = self.directories.iter().filter(|it| !it.readers.is_empty()).map(|it| &it.path);
        let is_needed = (files.chain(dirs))
            .any(|it| (it.matches(path) || it.can_match_below(path)) && fixes_depth(it));
        let is_folder = self.file_rule(path).is_none()
            && (is_needed || rules_in(path) > rules_in(&join(dir, ANY_NAME)));
        !(is_folder && self.admits_folder(rule, path))
    }

    /// Whether a folder can be made at `path` after the directory that holds it has fired under `rule`.
    pub fn admits_folder(&self, rule: &DirRule, path: &[u8]) -> bool {
        matches!(rule.commit, DirCommit::Files { .. })
            || self.has_other_writer_below(rule.writer.as_deref(), path)
    }

    /// Whether a look at `path` waits only because the name could be a folder of inputs.
    pub fn is_only_a_folder(&self, step: &str, path: &[u8]) -> bool {
        !self.is_input(step, path) && self.awaits_folder(step, path)
    }

    /// Whether such a look may wait for something below `dir`.
    pub fn awaits_below(&self, step: &str, dir: &[u8]) -> bool {
        self.files.iter().any(|it| it.is_awaited_by(step) && it.path.can_match_below(dir))
            || self.directories.iter().any(|it| it.is_reader(step) && it.path.can_match_below(dir))
    }

    /// Whether a missing `path` could be a folder of inputs of `step`, so that a listing of it waits.
    pub fn may_be_scan(&self, step: &str, path: &[u8]) -> bool {
        !self.inflows_to_missing(step, path).is_empty()
    }

    /// The rule that takes any name below `dir`, at any depth.
    fn tree_rule(&self, dir: &[u8]) -> Option<&FileRule> {
        let child = join(dir, ANY_NAME);
        self.file_rule(&child).filter(|rule| rule.path.matches(&join(&child, ANY_NAME)))
    }

    /// The rule under which `step` reads all that is in `dir`, which is then one whole, as a zarr store is.
    pub fn whole_input(&self, step: &str, dir: &[u8]) -> Option<&FileRule> {
        self.tree_rule(dir).filter(|rule| rule.is_awaited_by(step))
    }

    /// Whether `dir` is in a tree none of whose files `step` could read before their task has exited.
    pub fn is_read_at_exit(&self, step: &str, dir: &[u8]) -> bool {
        self.whole_input(step, dir)
            .is_some_and(|it| it.commit == FileCommit::Exit && !it.streams_to(step))
    }

    /// Whether the listings of some step may wait for the tasks of this one.
    pub fn is_listed_for(&self, step: &str) -> bool {
        self.writers_below(b"").iter().any(|(writer, _)| writer.is_none_or(|it| it == step))
    }

    pub fn has_tasks(&self, step: &str) -> bool {
        self.steps.get(step).is_some_and(|step| step.tasks.is_some())
    }

    /// Whether the rules lead from step `from`, through its readers and theirs, to step `to`.
    pub fn leads_to(&self, from: &str, to: &str) -> bool {
        let readers_of = |from: &str| {
            let files = self.files.iter().map(|rule| (&rule.writer, &rule.readers));
            let dirs = self.directories.iter().map(|rule| (&rule.writer, &rule.readers));
            let own = files.chain(dirs).filter(|(writer, _)| writer.as_deref() == Some(from));
            let readers = own.flat_map(|(_, readers)| readers).map(|reader| &**reader);
            Vec::from_iter(readers.filter(|&reader| reader != from))
        };
        let (mut reached, mut pending) = (BTreeSet::new(), readers_of(from));
        while let Some(later) = pending.pop() {
            if reached.insert(later) {
                pending.extend(readers_of(later));
            }
        }
        reached.contains(to)
    }

    /// Whether the tasks of `step` can leave files under `after` or `closes`.
    pub fn leaves_files_to_settle(&self, step: &str) -> bool {
        self.files.iter().any(|rule| {
            matches!(rule.commit, FileCommit::After(_) | FileCommit::Closes(_))
                && rule.writer.as_ref().is_none_or(|writer| writer == step)
        })
    }

    /// The `writer` and `wait_limit` of each rule with readers that can match something below `dir`.
    pub fn writers_below(&self, dir: &[u8]) -> Vec<(Option<&str>, Option<Duration>)> {
        let files = self.files.iter().map(|it| (&it.path, &it.readers, &it.writer, it.wait_limit));
        let dirs =
            self.directories.iter().map(|it| (&it.path, &it.readers, &it.writer, it.wait_limit));
        let below = files.chain(dirs).filter(|it| !it.1.is_empty() && it.0.can_match_below(dir));
        below.map(|(.., writer, limit)| (writer.as_deref(), limit)).collect()
    }

    /// Whether `path` has its rule only because that takes any name in its folder.
    pub fn takes_any_name(&self, path: &[u8]) -> bool {
        let other = join(split(path).0, ANY_NAME);
        self.file_rule(path).is_some_and(|rule| rule.path.matches(&other))
    }

    /// Whether some step reads `path` under a rule that does not take any name in its folder.
    pub fn singles_out_input(&self, path: &[u8]) -> bool {
        self.file_rule(path).is_some_and(|rule| !rule.readers.is_empty())
            && !self.takes_any_name(path)
    }

    /// The files of which `path` is an optional part, by their formats. Once one of them has
    /// committed, so have all its parts: to add one later is to write the file again.
    pub fn main_files(&self, path: &[u8]) -> Vec<Vec<u8>> {
        let Some(rule) = self.file_rule(path) else { return Vec::new() };
        let (dir, name) = split(path);
        let without = |ends: &[&str]| ends.iter().find_map(|end| name.strip_suffix(end.as_bytes()));
        let mut names = Vec::from_iter(without(JOURNALS));
        if rule.commit == FileCommit::Exit && rule.writer.is_some() {
            names.extend(without(SIDECARS));
            names.extend(name.starts_with(b"table.").then_some(TABLE.as_bytes()));
            let zarr = ZARR_METADATA.iter().map(|name| name.as_bytes());
            names.extend(zarr.clone().filter(|_| zarr.clone().any(|known| known == name)));
        }
        let others = names.into_iter().filter(|&main| !main.is_empty() && main != name);
        let has_same_rule = |main: &Vec<u8>| self.file_rule(main) == Some(rule);
        others.map(|main| join(dir, main)).filter(has_same_rule).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pipeline() -> Pipeline {
        let text = "steps.w.tasks = 2
        files = [
            { path = 'cal/*.db-wal', writer = 'other', readers = ['r'] },
            { path = 'cal/*/**', writer = 'w', readers = ['r', 'monitor'], poll = ['monitor'] },
            { path = 'cal/*', writer = 'w', readers = ['x'] },
            { path = 'closed/**', writer = 'w', readers = ['r'], commit = 'close' },
        ]";
        Pipeline::reread(text).unwrap()
    }

    #[test]
    fn optional_parts_belong_to_main_files_under_the_same_rule() {
        let mains = |path: &str| {
            let mains = pipeline().main_files(path.as_bytes()).join(&b' ');
            String::from_utf8(mains).unwrap()
        };
        assert_eq!(mains("cal/a.db-journal"), "cal/a.db");
        assert_eq!(mains("closed/a.db-wal"), "closed/a.db");
        assert_eq!(mains("cal/a.tif.aux.xml"), "cal/a.tif");
        assert_eq!(mains("cal/a.ms/table.lock"), "cal/a.ms/table.dat");
        assert!(mains("cal/z/.zattrs").starts_with("cal/z/.zarray cal/z/.zgroup "));
        for path in ["cal/a.db-wal", "closed/a.tif.aux.xml", "cal/a.ms/table.dat", "cal/z/0.1"] {
            assert_eq!(mains(path), "", "{path}");
        }
    }
}
