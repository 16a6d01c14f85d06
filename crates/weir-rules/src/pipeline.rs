//! What a pipeline says, and the questions that a mount asks of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Copies, Pattern, Signal, Template};

/// Of each kind. A lookup tries them in turn.
pub(crate) const MAX_RULES: usize = 10_000;

/// The steps and rules of one pipeline file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pipeline {
    /// Only the steps that have a `[steps]` entry; see [`Pipeline::step_names`].
    pub steps: BTreeMap<String, Step>,
    pub files: Vec<FileRule>,
    pub directories: Vec<DirRule>,
}

/// A `[steps.NAME]` entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Step {
    /// The step succeeds when this many tasks have exited 0. Never zero.
    pub tasks: Option<u64>,
    // Off by default, since many programs take an error for the end of a file and exit 0. It lets a
    // task succeed without a failed input; no gain in speed was measured. Turn it on for programs
    // that check every call. See journal/when-a-task-fails.md.
    /// Its programs deal with errors on their inputs, so meeting one does not fail a task.
    pub handles_errors: bool,
    // Empty by default, since most programs take an interrupted read for a short file. It lets a
    // program time its own reads out; no gain in speed was measured. Name a signal only if the
    // program's handler is meant to end a call. See journal/when-a-task-fails.md.
    /// The signals that may end its waits, beside those that ask any program to end.
    pub interrupts: Vec<Signal>,
    // Off by default, since it throws away the work of a job that resumes, and what survives of data
    // that cannot be recorded again. It lets a retry run with nobody awake, and gains no speed. Turn it
    // on for steps whose tasks always start from scratch. See journal/undoing-nothing-for-a-retry.md.
    pub retry: Retry,
    // Off by default, since weir cannot see whether a result outside the mount is safe. It lets inputs be
    // freed with no output in the mount, and gains no speed. Turn it on for steps that archive or only
    // check their inputs. See journal/freeing-on-evidence.md.
    /// Its results go outside the mount, so its success alone frees what it has read.
    pub sink: bool,
    /// See [`Pipeline::attempts`].
    pub attempts: Option<u32>,
    /// See [`Pipeline::may_move`].
    pub speculate: Option<bool>,
    // True by default, since a raw `dup2` beside another thread's `read` or `write` could misplace that
    // call. Set to false, it makes such calls of 4 KiB about 20 times as fast in programs with threads.
    // Do so unless a program is partly in Go, or makes its own system calls. See journal/rings-beside-threads.md.
    /// Its programs may close or replace a descriptor other than through the C library's functions.
    pub raw_closes: Option<bool>,
    // None by default, since only the user knows how long the work may take. It lets a night go on past
    // a task that hangs, and gains no speed. Set it for every step under `weir work`, well above its
    // slowest task. See journal/stuck-work.md.
    /// A task that runs longer, not counting its waits in weir, is ended and has failed.
    pub time_limit: Option<Duration>,
}

/// What a task finds of the files that its earlier attempts have failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retry {
    /// They give it an error, as they do everyone.
    #[default]
    AsIs,
    /// They are restored before its command starts.
    Clean,
}

/// A `[[files]]` entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileRule {
    pub path: Pattern,
    pub writer: Option<String>,
    pub readers: Vec<String>,
    pub commit: FileCommit,
    /// The rule leaves `commit` out, so outside `weir run` it is `"close"`.
    pub commit_is_default: bool,
    // Off by default, since a streamed file cannot be rewritten, and its readers meet its writer's
    // failure. Readers work beside the writer: a paced night's last image came 4.4 to 5.3 times
    // sooner than staged (docs/performance.md). Turn it on for files that are written once, from
    // start to end. See journal/the-end-of-a-night.md.
    pub stream: Stream,
    // Empty by default, since a program that goes by the size takes a part for the whole. With it
    // 14 more of 122 ways of reading follow a growing file. Name monitors, and readers that ask for
    // a size but read to the end. See journal/sizes-of-growing-files.md.
    /// The steps whose `stat` gets the size so far. They need not be readers.
    pub poll: Vec<String>,
    // On by default, since a program that is told that a scan's folder is missing goes on without its
    // inputs. With it off, `test -e raw/STOP` answers at once, and does not wait for the writer step.
    // Turn it off if the readers never look for a folder before they open or list what is in it. See
    // journal/when-a-listing-ends.md.
    /// A look at a missing name waits if a wildcard could make it a folder of these files.
    pub await_folders: bool,
    // Off by default, since many programs take a short read for the end. With it a small record
    // reaches a remote reader in 120 to 140 µs (docs/performance.md); the gain over waiting for a
    // full buffer was not measured. Turn it on for followers that read until they get 0. See
    // journal/small-calls.md.
    /// A streaming `read` returns what has arrived, without waiting for its full count.
    pub short_reads: bool,
    // Off by default, since some readers change their inputs. With it, a large mapping comes from
    // shared memory, and not page by page through the mount. Turn it on for inputs that are mapped
    // and read for the most part. See journal/sealed-copies.md.
    /// Its readers cannot change these files, unless they are its `writer` too.
    pub read_only: bool,
    // Off by default, since a program could take what a failed task has left for a whole result. It lets a
    // workflow manager read a failed job's log, and gains no speed. Turn it on for logs and exit codes. See
    // journal/diagnostic-files.md.
    /// Once failed, it can be read by all but its listed readers. Nothing else depends on it.
    pub diagnostic: bool,
    // Freeing is off by default, since a freed file cannot be read again. It lets a night be larger
    // than memory and spill together; no gain in speed was measured. Turn it on for files that only
    // their listed readers need. See journal/freed-names.md and journal/which-task-is-which.md.
    pub keep: Keep,
    // Off by default, since an output can then free a file that nobody has read. It lets a file be
    // kept until a later step's output, or a flag; no gain in speed was measured. Turn it on where
    // each name is used once. See journal/until-frees-what-was-opened.md.
    /// Its `until` frees whatever has the name when that output commits, opened or not.
    pub any_version: bool,
    // Off by default, since only the user knows where results belong. The copy outlives the
    // cluster; it gains no speed. Set it for every result that must last. See journal/one-saver.md.
    /// A directory on ordinary storage that gets a copy once the file is committed.
    pub save_to: Option<String>,
    // Off by default, since a MeasurementSet or a zarr store would then be read and saved in halves. It lets
    // folders be made where the rule matches, and gains no speed. Turn it on where each file stands alone. See
    // journal/declaring-folders.md.
    /// A folder that it matches is no store: its files are read and saved one by one.
    pub separate: bool,
    // Two by default, since a third takes half as much room again, and its writer's node sends each byte
    // twice. With three, a file outlasts any two nodes at once; it gains no speed. Ask for them where data
    // cannot be made again. See journal/three-copies.md.
    pub copies: Copies,
    pub wait_limit: Option<Duration>,
    /// It is one half of a store's rule, which [`Pipeline::stores`] pairs with the other.
    pub is_store: bool,
}

/// When a file is complete. Counts and lists are never zero or empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum FileCommit {
    Close,
    Closes(u32),
    Bytes(u64),
    #[default]
    Exit,
    After(Vec<Template>),
}

/// When a committed file is freed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Keep {
    #[default]
    UntilDeleted,
    UntilRead,
    Until(Template),
}

/// Which of a rule's readers follow data before its commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Stream {
    #[default]
    Off,
    All,
    Only(Vec<String>),
}

/// A `[[directories]]` entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirRule {
    pub path: Pattern,
    pub writer: Option<String>,
    pub readers: Vec<String>,
    pub commit: DirCommit,
    // Off by default, since a listing then gives names before the set is known to be whole. Readers
    // start on the first members; that gain was not measured. Turn it on for a reader that handles
    // each name as it comes. See journal/open-listings.md.
    pub stream: Stream,
    /// As [`FileRule::await_folders`], for the folders above these.
    pub await_folders: bool,
    // Off by default, since results may then lack some of their inputs. With it, a dead node or a hung
    // task delays a directory by its deadline, and not for ever. Turn it on where a marked result is
    // better than none. See journal/short-firings.md.
    /// Only with [`DirCommit::Files`].
    pub short: Option<crate::Short>,
    pub wait_limit: Option<Duration>,
    // Off by default, since nothing in a store can be read before all of it can. With it, a tree is counted,
    // freed and saved as one file is. Turn it on for MeasurementSets and zarr arrays. See
    // journal/a-store-is-one-file.md.
    /// Each folder that it matches is one thing, with all that is in it.
    pub is_store: bool,
}

/// When a directory is complete. Counts and lists are never zero or empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirCommit {
    /// With no `matching`, it counts every name that does not start with a dot.
    Files {
        count: u64,
        matching: Option<Pattern>,
    },
    Exit,
    After(Vec<Template>),
    /// For a store: when the task that made it succeeds.
    Maker,
}

impl Pipeline {
    /// The first file rule that matches `path`.
    pub fn file_rule(&self, path: &[u8]) -> Option<&FileRule> {
        let is_store = match self.store_top(path) {
            Some(top) if top.len() < path.len() => return None,
            top => top.is_some(),
        };
        self.files.iter().find(|rule| rule.is_store == is_store && rule.path.matches(path))
    }

    /// See [`FileRule::diagnostic`].
    pub fn is_diagnostic(&self, path: &[u8]) -> bool {
        self.files.iter().any(|rule| rule.diagnostic)
            && self.file_rule(path).is_some_and(|rule| rule.diagnostic)
    }

    /// Whether a file of this name is a member of the directory at `dir`, whose rule is `rule`.
    pub fn counts(&self, rule: &DirRule, dir: &[u8], name: &[u8]) -> bool {
        let path = || if dir.is_empty() { name.into() } else { [dir, name].join(&b'/') };
        rule.counts(name)
            && !(self.files.iter().any(|it| it.diagnostic) && self.is_diagnostic(&path()))
    }

    /// The path whose commit frees a file at `path`.
    pub fn kept_until(&self, path: &[u8]) -> Option<Vec<u8>> {
        let rule = self.file_rule(path)?;
        let Keep::Until(template) = &rule.keep else { return None };
        Some(template.expand(&rule.path, path))
    }

    /// The same, if it frees that file whether or not its task has opened it.
    pub fn any_version_kept_until(&self, path: &[u8]) -> Option<Vec<u8>> {
        self.file_rule(path).filter(|rule| rule.any_version).and_then(|_| self.kept_until(path))
    }

    /// The rules whose files may be kept until a commit at `path`.
    pub fn awaiting<'p>(&'p self, path: &'p [u8]) -> impl Iterator<Item = &'p FileRule> {
        self.files.iter().filter(|rule| matches!(&rule.keep, Keep::Until(it) if it.may_name(path)))
    }

    /// Whether any file is kept until another commits.
    pub fn keeps_until(&self) -> bool {
        self.files.iter().any(|rule| matches!(rule.keep, Keep::Until(_)))
    }

    /// The folder that `path` is saved to.
    pub fn save_to(&self, path: &[u8]) -> Option<&str> {
        self.saving_rule(path)?.save_to.as_deref()
    }

    /// The rule that says whether `path` is saved: its own, or with none, that of the nearest folder
    /// above it that a file rule matches.
    pub fn saving_rule(&self, path: &[u8]) -> Option<&FileRule> {
        if self.files.iter().all(|rule| rule.save_to.is_none()) {
            return None;
        }
        self.nearest_file_rule(path).filter(|rule| !rule.is_store)
    }

    pub(crate) fn nearest_file_rule(&self, path: &[u8]) -> Option<&FileRule> {
        let above = (0..path.len()).rev().filter(|&end| path[end] == b'/');
        let mut paths = [path.len()].into_iter().chain(above).map(|end| &path[..end]);
        paths.find_map(|path| self.file_rule(path).filter(|_| !path.is_empty()))
    }

    /// Where `folder` is saved, if it is an undeclared store or part of one. An earlier release may have stored a rule
    /// such as `out/*.zarr/**`, which makes stores too, though it matches only what is in them.
    pub fn product_saved_to(&self, folder: &[u8]) -> Option<&str> {
        let rule =
            self.saving_rule(folder).filter(|rule| rule.save_to.is_some()).or_else(|| {
                let rule = self.saving_rule(&[folder, b"/_"].concat())?;
                let is_tree = rule.path.as_str().ends_with("/**") && rule.path.wildcards() > 1;
                (is_tree && !folder.is_empty()).then_some(rule)
            })?;
        rule.save_to.as_deref().filter(|_| !rule.separate)
    }

    /// Whether `path`, or something below it, may be saved.
    pub fn saves_within(&self, path: &[u8]) -> bool {
        self.save_to(path).is_some()
            || self.files.iter().any(|it| it.save_to.is_some() && it.path.can_match_below(path))
    }

    /// The folders that anything is saved to.
    pub fn targets(&self) -> std::collections::BTreeSet<&str> {
        self.files.iter().filter_map(|rule| rule.save_to.as_deref()).collect()
    }

    /// The first directory rule that matches `path`.
    pub fn dir_rule(&self, path: &[u8]) -> Option<&DirRule> {
        self.first_dir_rule(path).filter(|_| !self.is_inside_store(path))
    }

    pub(crate) fn first_dir_rule(&self, path: &[u8]) -> Option<&DirRule> {
        self.directories.iter().find(|rule| rule.path.matches(path))
    }

    /// Whether a closed file at `path` commits for another task that waits for it. Its task may not be done with it, so
    /// nothing may fire or be freed on that.
    pub fn commits_for_a_look(&self, path: &[u8]) -> bool {
        if self.is_inside_store(path) {
            return true;
        }
        self.file_rule(path).is_none()
            && self.dir_rule(crate::path::split(path).0).is_none()
            && self.awaiting(path).next().is_none()
    }

    /// Whether a file at `path` counts towards a directory, and nothing says that its name is final.
    pub fn may_count_as_temporary(&self, path: &[u8]) -> bool {
        let slash = path.iter().rposition(|&byte| byte == b'/');
        let (dir, name) = slash.map_or((&path[..0], path), |at| (&path[..at], &path[at + 1..]));
        self.dir_rule(dir).is_some_and(|rule| rule.lacks_matching() && rule.counts(name))
            && self.file_rule(path).is_none_or(|rule| rule.path.last_name().contains('*'))
    }

    /// The file rules that can match a direct child of `dir`, in order.
    pub fn rules_in(&self, dir: &[u8]) -> impl Iterator<Item = &FileRule> {
        self.files.iter().filter(|rule| rule.path.can_match_child(dir))
    }

    /// Whether `dir` has a directory rule, or some file rule can match a direct child of it.
    pub fn rules_children(&self, dir: &[u8]) -> bool {
        (self.dir_rule(dir).is_some() || self.rules_in(dir).next().is_some())
            && self.store_top(dir).is_none()
    }

    /// The `writer` of each rule that lists `step` as a reader and can match `dir` itself or
    /// something below it. If there is none, a missing `dir` is a plain `ENOENT` for this step.
    pub fn awaited_below(&self, step: &str, dir: &[u8]) -> Vec<Option<&str>> {
        let files = (self.files.iter())
            .filter(|rule| rule.is_reader(step) && rule.path.can_match_below(dir))
            .map(|rule| rule.writer.as_deref());
        let directories = (self.directories.iter())
            .filter(|rule| rule.is_reader(step))
            .filter(|rule| rule.path.matches(dir) || rule.path.can_match_below(dir))
            .map(|rule| rule.writer.as_deref());
        files.chain(directories).collect()
    }

    /// Whether some rule for what is in `dir` names a writer other than `step`.
    pub fn has_other_writer_below(&self, step: Option<&str>, dir: &[u8]) -> bool {
        let is_other = |writer: &Option<String>| writer.is_some() && writer.as_deref() != step;
        self.dir_rule(dir).is_some_and(|rule| is_other(&rule.writer))
            || self
                .files
                .iter()
                .any(|rule| is_other(&rule.writer) && rule.path.can_match_below(dir))
    }

    /// Whether `step` says `retry = "clean"`.
    pub fn retries_clean(&self, step: &str) -> bool {
        self.steps.get(step).is_some_and(|step| step.retry == Retry::Clean)
    }

    pub fn is_sink(&self, step: &str) -> bool {
        self.steps.get(step).is_some_and(|step| step.sink)
    }

    /// Whether a file at `path` is a result of `step`: by its own rule, or else by that of the nearest folder
    /// above it that names a writer.
    pub fn is_result_of(&self, step: &str, path: &[u8]) -> bool {
        let above = path.iter().enumerate().rev().filter(|(_, byte)| **byte == b'/');
        let of_folder = |folder: &[u8]| {
            let by_directory = || self.dir_rule(folder)?.writer.as_deref();
            by_directory().or_else(|| self.file_rule(folder)?.writer.as_deref())
        };
        let own = self.file_rule(path).and_then(|rule| rule.writer.as_deref());
        !self.is_diagnostic(path)
            && own
                .or_else(|| above.map(|(end, _)| &path[..end]).chain([&[][..]]).find_map(of_folder))
                == Some(step)
    }

    /// Whether `step` is no rule's reader. What it writes may not be there to be had again.
    pub fn is_source(&self, step: &str) -> bool {
        !self.files.iter().any(|rule| rule.is_reader(step))
            && !self.directories.iter().any(|rule| rule.is_reader(step))
    }

    /// Whether some `after` rule may wait for `path`.
    pub fn may_be_flag(&self, path: &[u8]) -> bool {
        let names = |flags: &[Template]| flags.iter().any(|flag| flag.may_name(path));
        self.files.iter().any(|it| matches!(&it.commit, FileCommit::After(all) if names(all)))
            || (self.directories.iter())
                .any(|it| matches!(&it.commit, DirCommit::After(all) if names(all)))
    }

    /// Every step that is named anywhere.
    pub fn step_names(&self) -> BTreeSet<&str> {
        let files = (self.files.iter())
            .flat_map(|rule| rule.writer.iter().chain(&rule.readers).chain(&rule.poll));
        let directories =
            (self.directories.iter()).flat_map(|rule| rule.writer.iter().chain(&rule.readers));
        let names = self.steps.keys().chain(files).chain(directories);
        names.map(String::as_str).collect()
    }
}

impl FileRule {
    /// Whether `step` is a listed reader.
    pub fn is_reader(&self, step: &str) -> bool {
        self.readers.iter().any(|reader| reader == step)
    }

    /// Whether `step` is a listed reader that follows the file as it grows.
    pub fn streams_to(&self, step: &str) -> bool {
        self.stream.covers(step) && self.is_reader(step)
    }

    /// Whether `step` is told the size so far of a growing file.
    pub fn is_polled_by(&self, step: &str) -> bool {
        self.poll.iter().any(|poller| poller == step)
    }

    /// Whether the file is streamed to anybody.
    pub fn is_streamed(&self) -> bool {
        self.readers.iter().any(|reader| self.stream.covers(reader))
    }
}

impl DirRule {
    /// Whether `step` is a listed reader.
    pub fn is_reader(&self, step: &str) -> bool {
        self.readers.iter().any(|reader| reader == step)
    }

    /// Whether `step` is a listed reader that gets names as they commit.
    pub fn streams_to(&self, step: &str) -> bool {
        self.stream.covers(step) && self.is_reader(step)
    }

    /// Whether it fires on a count, and does not say of which names.
    pub fn lacks_matching(&self) -> bool {
        matches!(self.commit, DirCommit::Files { matching: None, .. })
    }

    /// Whether this is the name of a member. For a file, [`Pipeline::counts`] decides.
    pub fn counts(&self, name: &[u8]) -> bool {
        let hidden = name.starts_with(b".");
        match &self.commit {
            DirCommit::Files { matching: Some(matching), .. } => {
                (!hidden || matching.asks_for_dot_names()) && matching.matches(name)
            }
            DirCommit::Files { matching: None, .. } | DirCommit::Exit | DirCommit::After(_) => {
                !hidden
            }
            DirCommit::Maker => false,
        }
    }
}

impl Stream {
    pub(crate) fn covers(&self, reader: &str) -> bool {
        match self {
            Stream::Off => false,
            Stream::All => true,
            Stream::Only(steps) => steps.iter().any(|step| step == reader),
        }
    }
}
