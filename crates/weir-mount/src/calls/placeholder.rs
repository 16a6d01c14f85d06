//! Which missing names a listed reader is told exist, so that it comes to a call where it can wait.

use weir_core::{Entry, Name};
use weir_process::program;
use weir_process::syscall::{self, Syscall};

use super::habits::CHECKING_PROGRAMS;
use crate::awaiting::{Source, await_entry};
use crate::calls::Call;
use crate::error::Result;
use crate::place::Place;
use crate::state::ids::{OnStat, Placeholder};
use crate::state::waits::Awaited;

/// What the rules let a missing name turn out to be, for the caller's step.
#[derive(Clone, Copy)]
struct Expected {
    file: bool,
    ruled_dir: bool,
    /// A ruled directory, or one on the way to something awaited.
    dir: bool,
    /// The step is also the writer of this very name.
    is_own: bool,
}

impl Call {
    pub async fn placeholder(&self, path: Name) -> Option<Placeholder> {
        let step = self.process().task.step.as_deref()?;
        let pipeline = self.fs.node.pipeline();
        let (file_rule, dir_rule) = (pipeline.file_rule(&path), pipeline.dir_rule(&path));
        let writes = |writer: &Option<String>| writer.as_deref() == Some(step);
        let expected = Expected {
            file: file_rule.is_some_and(|rule| rule.is_reader(step)),
            ruled_dir: dir_rule.is_some_and(|rule| rule.is_reader(step)),
            dir: !pipeline.awaited_below(step, &path).is_empty(),
            is_own: file_rule.is_some_and(|rule| writes(&rule.writer))
                || dir_rule.is_some_and(|rule| writes(&rule.writer)),
        };
        if !expected.file && !expected.dir {
            return None;
        }
        let name = path.split().1;
        let (is_dir, stat) = match syscall::current(self.tid).await {
            Syscall::Mkdir { .. } | Syscall::Other => return None,
            Syscall::Open { flags, path_address } => {
                (self.for_open(expected, name, flags, path_address).await?, OnStat::Missing)
            }
            Syscall::Stat { path_address } => {
                (self.for_stat(expected, name, path_address).await?, OnStat::Waits)
            }
            // The caller may be about to make this name, so go by what its step writes.
            Syscall::Unknown if expected.file => {
                (!expected.is_own).then_some((false, OnStat::Missing))?
            }
            Syscall::Unknown if file_rule.is_some() => return None,
            Syscall::Unknown if pipeline.files.iter().any(|rule| writes(&rule.writer)) => {
                (!name.contains(&b'.')).then_some((true, OnStat::Exists))?
            }
            Syscall::Unknown => (true, OnStat::Missing),
        };
        Some(Placeholder { path, is_dir, stat })
    }

    /// Whether to show a directory or a file, if either.
    async fn for_open(
        &self,
        expected: Expected,
        name: &[u8],
        flags: i32,
        path_address: u64,
    ) -> Option<bool> {
        // gfortran asks for O_RDWR | O_CREAT even to read.
        let creates = flags & libc::O_CREAT != 0;
        let no_read = libc::O_WRONLY | libc::O_TRUNC | libc::O_EXCL | libc::O_PATH;
        if flags & no_read != 0 || creates && expected.is_own {
            return None;
        }
        let is_last = match expected.dir && (expected.file || creates) {
            true => syscall::last_name(self.tid, path_address).await? == name,
            false => !expected.dir,
        };
        let is_dir = !is_last || flags & libc::O_DIRECTORY != 0;
        (if is_dir { expected.dir } else { expected.file }).then_some(is_dir)
    }

    /// `stat` gets `ENOENT`, so that programs can poll. But some give up on that, before they
    /// come to the `open` that would wait.
    async fn for_stat(&self, expected: Expected, name: &[u8], path_address: u64) -> Option<bool> {
        let program = program(self.tid);
        let needs_file = CHECKING_PROGRAMS.contains(&&*program);
        if expected.is_own || !needs_file && program != "ls" {
            return None;
        }
        match syscall::last_name(self.tid, path_address).await? {
            last if last != name && !last.is_empty() => expected.dir.then_some(true),
            _ if expected.ruled_dir => Some(true),
            _ => (expected.file && needs_file).then_some(false),
        }
    }

    /// Waits until something exists at `path`, or cannot any more.
    pub async fn await_entry(&self, path: &Name) -> Result<(Place, Entry)> {
        self.await_retry(path).await?;
        let (node, limit) = (&self.fs.node, Source::of(&self.fs.node, path).limit);
        self.wait_within(path, Awaited::Missing, limit, await_entry(node, path)).await
    }
}
