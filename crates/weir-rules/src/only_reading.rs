//! Where the rules say that a step reads, and that another one writes.

use crate::{Keep, Pipeline};

impl Pipeline {
    /// Whether an `"until-read"` file may stay after `step` is done with it, for another reader or for its
    /// `save_to`.
    pub fn may_outlast_read(&self, step: &str) -> bool {
        self.outlast_read(step).any(|may_stay| may_stay)
    }

    /// Whether some `"until-read"` file goes as soon as `step` is done with it.
    pub fn frees_on_read(&self, step: &str) -> bool {
        self.outlast_read(step).any(|may_stay| !may_stay)
    }

    /// Whether `step` reads `"until-read"` files that another step reads too.
    pub fn shares_reading(&self, step: &str) -> bool {
        self.files
            .iter()
            .any(|it| it.keep == Keep::UntilRead && it.is_reader(step) && it.readers.len() > 1)
    }

    /// Whether the file at `path` goes as soon as a task of `step` has made its result from it.
    pub fn goes_with(&self, step: &str, path: &[u8]) -> bool {
        self.file_rule(path).is_some_and(|rule| match self.kept_until(path) {
            _ if rule.save_to.is_some() => false,
            Some(output) => self.is_result_of(step, &output),
            None => rule.keep == Keep::UntilRead && rule.is_reader(step) && rule.readers.len() == 1,
        })
    }

    fn outlast_read(&self, step: &str) -> impl Iterator<Item = bool> {
        let inputs =
            self.files.iter().filter(move |it| it.keep == Keep::UntilRead && it.is_reader(step));
        inputs.map(|rule| rule.readers.len() > 1 || rule.save_to.is_some())
    }

    /// Whether a task for which `is_own` holds may add `path` to a directory that has fired: that is one whole input
    /// of its step, which it changes as casacore does a table, and the name is nobody's awaited output.
    pub fn lets_reader_add(&self, path: &[u8], is_own: impl Fn(&str) -> bool) -> bool {
        let dir = crate::path::split(path).0;
        let Some(rule) = self.dir_rule(dir) else { return false };
        let Some(step) = rule.readers.iter().find(|step| is_own(step)) else { return false };
        let has_same_writer = |it: &crate::FileRule| it.writer == rule.writer;
        !matches!(rule.commit, crate::DirCommit::Files { .. })
            && rule.writer.is_some()
            && self.whole_input(step, dir).is_some_and(has_same_writer)
            && self.file_rule(path).is_none_or(has_same_writer)
            && !self.is_readers_lock(step, path)
    }

    /// Whether `path` is a lock file in another step's directory, which `step` reads, and no rule makes it
    /// an output. Open MPI's ranks try to make `FILE-JOB.lock` and `FILE.locktest.RANK` beside what they read.
    pub fn is_readers_lock(&self, step: &str, path: &[u8]) -> bool {
        let is_other = |writer: &Option<String>| writer.as_deref().is_some_and(|it| it != step);
        let dir = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
        let mut suffixes = path[dir.len()..].rsplit(|&byte| byte == b'.');
        let is_lock = match [suffixes.next(), suffixes.next()] {
            [Some(b"lock"), Some(_)] => true,
            [Some(rank), Some(b"locktest")] => rank.iter().all(u8::is_ascii_digit),
            _ => false,
        };
        is_lock
            && self.dir_rule(dir).is_some_and(|it| it.is_reader(step) && is_other(&it.writer))
            && self.file_rule(path).is_none_or(|it| it.is_reader(step) && is_other(&it.writer))
    }
}
