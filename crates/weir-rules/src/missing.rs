//! What the rules say of a name that does not exist yet: who waits for it, and until when.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{FileCommit, FileRule, Pipeline};

/// Stands for a name that no pattern spells out.
const ANY_NAME: &[u8] = b"\x01";

/// SQLite's. They are gone when the database's last writer closes it.
const JOURNALS: &[&str] = &["-journal", "-wal", "-shm"];
/// GDAL's, which it may write after it has closed the image.
const SIDECARS: &[&str] = &[".aux.xml", ".ovr", ".msk"];
const ZARR_METADATA: &[&str] = &[".zarray", ".zgroup", ".zattrs", ".zmetadata", "zarr.json"];
/// Every casacore table has this, and its other files' names start alike.
const TABLE: &str = "table.dat";

/// A step that writes another's inputs in a folder.
#[derive(Clone, Copy, Debug)]
pub struct Filler<'a> {
    pub step: &'a str,
    /// Its rule's `wait_limit`.
    pub limit: Option<Duration>,
    pub filling: Filling,
}

/// Which of a step's tasks may add to a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filling {
    /// Any, and its `tasks` says how many there will be.
    Counted,
    /// Any, and nothing says which is the last.
    Uncounted,
    /// A wildcard names the folder and `**` takes all that is in it, as with a MeasurementSet.
    OneTask,
}

/// Whether `path` is one that a database makes and removes as it goes.
pub fn is_journal(path: &[u8]) -> bool {
    JOURNALS.iter().any(|end| path.ends_with(end.as_bytes()))
}

fn join(dir: &[u8], name: &[u8]) -> Vec<u8> {
    if dir.is_empty() { name.into() } else { [dir, name].join(&b'/') }
}

fn split(path: &[u8]) -> (&[u8], &[u8]) {
    let slash = path.iter().rposition(|&byte| byte == b'/');
    slash.map_or((&[], path), |at| (&path[..at], &path[at + 1..]))
}

impl FileRule {
    fn is_written_by(&self, step: &str) -> bool {
        self.writer.as_deref() == Some(step)
    }

    /// Whether `step` is never told that one of its files is missing while it can still come.
    fn is_awaited_by(&self, step: &str) -> bool {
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
        !self.is_own_name(step, path)
            && (self.file_rule(path).is_some_and(|rule| rule.is_awaited_by(step))
                || self.dir_rule(path).is_some_and(|rule| rule.is_reader(step))
                || self.awaits_folder(step, path)
                || self.may_be_scan(step, path) && self.is_numbered_scan(step, path))
    }

    /// Whether such a look may wait for something below `dir`.
    pub fn awaits_below(&self, step: &str, dir: &[u8]) -> bool {
        self.files.iter().any(|it| it.is_awaited_by(step) && it.path.can_match_below(dir))
            || self.directories.iter().any(|it| it.is_reader(step) && it.path.can_match_below(dir))
    }

    /// A folder with no rule is awaited if a pattern spells out its name or takes all that is in it,
    /// unless `step` may be about to make it.
    fn awaits_folder(&self, step: &str, dir: &[u8]) -> bool {
        let other = join(split(dir).0, ANY_NAME);
        let is_awaited = |rule: &FileRule| rule.is_awaited_by(step) && rule.writer.is_some();
        let is_named = |rule: &FileRule| is_awaited(rule) && !rule.path.can_match_below(&other);
        (self.rules_below(dir).any(is_named) || self.tree_rule(dir).is_some_and(is_awaited))
            && !self.rules_below(dir).any(|rule| rule.is_written_by(step))
    }

    /// Whether `path` is no input of `step` but for being, perhaps, a folder that a wildcard names.
    pub fn may_be_scan(&self, step: &str, path: &[u8]) -> bool {
        self.rules_below(path).any(|rule| rule.is_awaited_by(step) && rule.writer.is_some())
            && !self.rules_below(path).any(|rule| rule.is_written_by(step))
            && !self.is_own_name(step, path)
            && !self.file_rule(path).is_some_and(|rule| rule.is_reader(step))
            && !self.dir_rule(path).is_some_and(|rule| rule.is_reader(step))
            && !self.awaits_folder(step, path)
    }

    /// Whether it looks like one of a row, which a step with `tasks` either makes or is known not to.
    fn is_numbered_scan(&self, step: &str, dir: &[u8]) -> bool {
        let (above, name) = split(dir);
        let is_counted = |rule: &FileRule| {
            rule.is_awaited_by(step)
                && rule.writer.as_ref().is_some_and(|writer| self.has_tasks(writer))
                && !rule.path.as_str().contains("**")
        };
        let mut parts = name.split(|&byte| byte == b'.');
        !above.is_empty()
            && parts.next().is_some_and(|first| first.iter().any(u8::is_ascii_digit))
            && parts.all(|part| part.first().is_some_and(u8::is_ascii_digit))
            && self.rules_below(dir).any(is_counted)
    }

    fn rules_below(&self, dir: &[u8]) -> impl Iterator<Item = &FileRule> {
        self.files.iter().filter(|rule| rule.path.can_match_below(dir))
    }

    /// The rule that takes any name below `dir`, at any depth.
    fn tree_rule(&self, dir: &[u8]) -> Option<&FileRule> {
        let child = join(dir, ANY_NAME);
        self.file_rule(&child).filter(|rule| rule.path.matches(&join(&child, ANY_NAME)))
    }

    /// The rule under which a listing of `dir` by `step` waits for the task that made the folder.
    pub fn awaited_folder(&self, step: &str, dir: &[u8]) -> Option<&FileRule> {
        let whole = self.tree_rule(dir).or(self.file_rule(dir));
        let open = self.open_rules(dir).filter(|rule| rule.writer.is_some());
        whole.into_iter().chain(open).find(|rule| rule.is_awaited_by(step))
    }

    /// Whether `dir` is in a tree none of whose files `step` could read before their task has exited.
    pub fn is_read_at_exit(&self, step: &str, dir: &[u8]) -> bool {
        self.tree_rule(dir).or(self.file_rule(dir)).is_some_and(|rule| {
            rule.is_awaited_by(step) && rule.commit == FileCommit::Exit && !rule.streams_to(step)
        })
    }

    /// Whether `rule` takes all that is in `dir`, which is then one whole, as a zarr store is.
    pub fn takes_whole(&self, rule: &FileRule, dir: &[u8]) -> bool {
        self.tree_rule(dir).or(self.file_rule(dir)) == Some(rule)
    }

    /// The steps that fill `dir` with inputs of `step`, under names that only a listing can tell.
    pub fn fillers(&self, step: &str, dir: &[u8]) -> Vec<Filler<'_>> {
        let is_one_tasks = |rule: &FileRule| {
            !dir.is_empty()
                && self.tree_rule(dir) == Some(rule)
                && rule.path.has_wildcard_in(split(dir).0)
        };
        let files = self.open_rules(dir).filter(|it| it.is_awaited_by(step));
        let dirs = (self.directories.iter())
            .filter(|rule| rule.is_reader(step) && rule.path.has_wildcard_in(dir));
        let all = (files.map(|it| (&it.writer, it.wait_limit, is_one_tasks(it))))
            .chain(dirs.map(|it| (&it.writer, it.wait_limit, false)));
        all.filter_map(|(writer, limit, is_one_tasks)| {
            let writer = writer.as_deref().filter(|&writer| writer != step)?;
            let filling = match self.has_tasks(writer) {
                _ if is_one_tasks => Filling::OneTask,
                true => Filling::Counted,
                false => Filling::Uncounted,
            };
            Some(Filler { step: writer, limit, filling })
        })
        .collect()
    }

    /// The rule under which a listing of `dir` by `step` waits for whichever tasks have written in it.
    pub fn anybodys_rule(&self, step: &str, dir: &[u8]) -> Option<&FileRule> {
        self.open_rules(dir).find(|rule| rule.writer.is_none() && rule.is_awaited_by(step))
    }

    /// The inputs of `step` in `dir` whose paths the rules spell out, each with its writer step. Those
    /// that may be made from its own files are left out.
    pub fn named_inputs(&self, step: &str, dir: &[u8]) -> Vec<(&[u8], &str, &FileRule)> {
        let named =
            self.files.iter().filter(|it| it.path.wildcards() == 0 && it.is_awaited_by(step));
        let named =
            named.filter_map(|it| Some((it.path.as_str().as_bytes(), it.writer.as_deref()?, it)));
        let is_input = |&(path, writer, rule): &(&[u8], &str, &FileRule)| {
            split(path).0 == dir
                && self.file_rule(path) == Some(rule)
                && !self.leads_to(step, writer)
        };
        named.filter(is_input).collect()
    }

    /// Whether the listings of some step may wait for the tasks of this one.
    pub fn is_listed_for(&self, step: &str) -> bool {
        self.writers_below(b"").iter().any(|(writer, _)| writer.is_none_or(|it| it == step))
    }

    /// Whether `path` may be what a reader of `step` makes of its files.
    pub fn may_answer(&self, step: &str, path: &[u8]) -> bool {
        let reads = |reader: &str| {
            let is_own = |rule: &FileRule| rule.writer.as_deref().is_none_or(|it| it == step);
            self.files.iter().any(|rule| is_own(rule) && rule.is_awaited_by(reader))
        };
        self.file_rule(path).is_none_or(|rule| rule.writer.as_deref().is_some_and(reads))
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

    /// The steps with `tasks` that put names in `dir` under a wildcard, each with whether it
    /// [has no other such folder](Self::is_only_folder). One that reads what is made from its own files is
    /// left out: its later tasks may be waiting for the folder's reader.
    pub fn counted_writers(&self, dir: &[u8]) -> Vec<(&str, bool)> {
        let steps = BTreeSet::from_iter(self.open_rules(dir).filter_map(|it| it.writer.as_deref()));
        let counted = steps.into_iter().filter(|it| self.has_tasks(it) && !self.leads_to(it, it));
        counted.map(|step| (step, self.is_only_folder(step, dir))).collect()
    }

    /// Whether a rule of `step` has its first wildcard in `dir`, so that all its tasks may write there.
    pub fn is_only_folder(&self, step: &str, dir: &[u8]) -> bool {
        let above = |rule: &FileRule| {
            let mut ends = (0..dir.len()).filter(|&at| at == 0 || dir[at] == b'/');
            ends.any(|end| rule.path.has_wildcard_in(&dir[..end]))
        };
        self.open_rules(dir).any(|rule| rule.is_written_by(step) && !above(rule))
    }

    /// Whether one rule of `step` has a wildcard in both folders.
    pub fn are_alike(&self, step: &str, dir: &[u8], other: &[u8]) -> bool {
        self.open_rules(dir).any(|it| it.is_written_by(step) && it.path.has_wildcard_in(other))
    }

    /// Whether `path`, in or below `dir`, is an output of `step` that only listings from `dir` down would find.
    pub fn adds_to(&self, step: &str, dir: &[u8], path: &[u8]) -> bool {
        let is_it = |rule: &FileRule| rule.is_written_by(step) && rule.path.has_wildcard_in(dir);
        match self.file_rule(path) {
            Some(rule) => is_it(rule),
            None => self.files.iter().any(|rule| is_it(rule) && rule.path.can_match_below(path)),
        }
    }

    /// The rules that have a wildcard in `dir`, up to one that leaves no name to the rest.
    fn open_rules(&self, dir: &[u8]) -> impl Iterator<Item = &FileRule> {
        let (last, mut is_over) = (self.tree_rule(dir), false);
        let open = self.files.iter().filter(|rule| rule.path.has_wildcard_in(dir));
        open.take_while(move |&rule| !std::mem::replace(&mut is_over, Some(rule) == last))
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
            { path = 'cal/own/*', writer = 'r' },
            { path = 'cal/*.db-wal', writer = 'other', readers = ['r'] },
            { path = 'cal/*/**', writer = 'w', readers = ['r', 'monitor'], poll = ['monitor'] },
            { path = 'cal/*', writer = 'w', readers = ['x'] },
            { path = 'closed/**', writer = 'w', readers = ['r'], commit = 'close' },
            { path = 'raw/*/*.vis', writer = 'w', readers = ['r'] },
            { path = '*.in', readers = ['r'] },
        ]";
        Pipeline::reread(text).unwrap()
    }

    #[test]
    fn a_look_waits_for_inputs_and_for_the_folders_that_patterns_name() {
        let waits = |step, path: &str| pipeline().awaits_name(step, path.as_bytes());
        for path in ["cal/a.ms", "cal/a.ms/b/c", "closed", "raw", "raw/1", "raw/1/a.vis", "a.in"] {
            assert!(waits("r", path), "{path}");
            assert!(!waits("monitor", path) && !waits("w", path), "{path}");
        }
        for path in
            ["cal", "cal/own", "cal/own/a", "raw/README", "raw/1.md", "raw/1/a.txt", "other"]
        {
            assert!(!waits("r", path), "{path}");
        }
    }

    #[test]
    fn a_listing_waits_for_the_folders_maker_where_a_wildcard_takes_inputs() {
        let waits = |dir: &str| pipeline().awaited_folder("r", dir.as_bytes()).is_some();
        assert!(["cal/a.ms", "cal/a.ms/FIELD", "closed/a", "raw", "raw/1"].into_iter().all(waits));
        assert!(!["", "other", "raw/1/a"].into_iter().any(waits));
    }

    #[test]
    fn a_listing_waits_for_a_step_unless_the_folder_is_one_tasks() {
        let waits = |step, dir: &str| {
            pipeline().fillers(step, dir.as_bytes()).iter().any(|it| it.filling == Filling::Counted)
        };
        for dir in ["cal", "closed", "raw", "raw/1"] {
            assert!(waits("r", dir) && !waits("monitor", dir) && !waits("w", dir), "{dir}");
        }
        for dir in ["", "cal/a.ms", "cal/a.ms/FIELD", "closed/a", "other"] {
            assert!(!waits("r", dir), "{dir}");
        }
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
