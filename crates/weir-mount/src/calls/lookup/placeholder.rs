//! Which missing names a listed reader is told exist, so that it comes to a call where it can wait.

use weir_core::Name;
use weir_process::syscall::{self, Syscall};
use weir_rules::FileRule;

use crate::calls::call::Call;
use crate::calls::caller::programs::{self, CHECKING_PROGRAMS};
use crate::ids::inode::{OnStat, Placeholder};

/// What the rules let a missing name turn out to be, for the caller's step.
#[derive(Clone, Copy)]
struct Expected {
    file: bool,
    ruled_dir: bool,
    /// A ruled directory, or one on the way to something awaited.
    dir: bool,
    /// The step is also the writer of this very name.
    is_own: bool,
    is_named: bool,
    /// It may be a directory above such a file, or above a ruled directory.
    leads_to_named: bool,
}

/// Whether another step is to write files of just these names, and `step` does not poll for them.
fn is_named(rule: &FileRule, step: &str) -> bool {
    // Programs probe for optional files in the folders that `**` stands for.
    rule.writer.is_some() && !rule.is_polled_by(step) && !rule.path.as_str().ends_with("**")
}

pub(crate) async fn placeholder(call: &Call, path: Name) -> Option<Placeholder> {
    let step = call.process().task.step.as_deref()?;
    let pipeline = call.fs.node.pipeline();
    let (file_rule, dir_rule) = (pipeline.file_rule(&path), pipeline.dir_rule(&path));
    let writes = |writer: &Option<String>| writer.as_deref() == Some(step);
    let expected = Expected {
        file: file_rule.is_some_and(|rule| rule.is_reader(step)),
        ruled_dir: dir_rule.is_some_and(|rule| rule.is_reader(step)),
        dir: !pipeline.awaited_below(step, &path).is_empty(),
        is_own: file_rule.is_some_and(|rule| writes(&rule.writer))
            || dir_rule.is_some_and(|rule| writes(&rule.writer)),
        is_named: file_rule.is_some_and(|rule| is_named(rule, step)),
        leads_to_named: pipeline.files.iter().any(|rule| {
            rule.is_reader(step) && is_named(rule, step) && rule.path.can_match_below(&path)
        }) || (pipeline.directories.iter())
            .any(|rule| rule.is_reader(step) && rule.path.can_match_below(&path)),
    };
    if !expected.file && !expected.dir {
        return None;
    }
    let name = path.split().1;
    let (is_dir, stat) = match syscall::current(call.tid).await {
        Syscall::Mkdir { .. } | Syscall::Other => return None,
        Syscall::Open { flags, path_address } => {
            (for_open(call, expected, name, flags, path_address).await?, OnStat::Missing)
        }
        Syscall::Stat { path_address } => for_stat(call, expected, name, path_address).await?,
        // The caller may be about to make this name, so go by what its step writes.
        Syscall::Unknown if expected.file => {
            let stat = if expected.is_named { OnStat::Waits } else { OnStat::Missing };
            (!expected.is_own).then_some((false, stat))?
        }
        Syscall::Unknown if expected.ruled_dir && !expected.is_own => (true, OnStat::Waits),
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
    call: &Call,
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
        true => syscall::last_name(call.tid, path_address).await? == name,
        false => !expected.dir,
    };
    let is_dir = !is_last || flags & libc::O_DIRECTORY != 0;
    (if is_dir { expected.dir } else { expected.file }).then_some(is_dir)
}

/// A program that is told `ENOENT` may carry on as if it had no input, so `stat` waits too.
async fn for_stat(
    call: &Call,
    expected: Expected,
    name: &[u8],
    path_address: u64,
) -> Option<(bool, OnStat)> {
    if expected.is_own {
        return None;
    }
    let checks = || CHECKING_PROGRAMS.contains(&&*call.process().program());
    let wants_file = expected.file && (expected.is_named || checks());
    if (wants_file || expected.ruled_dir) && programs::ignores_size(call, false).await {
        return None;
    }
    let is_file = wants_file
        && !expected.ruled_dir
        && (!expected.dir || syscall::last_name(call.tid, path_address).await? == name);
    match is_file || expected.ruled_dir {
        true => Some((!is_file, OnStat::Waits)),
        false => {
            (expected.leads_to_named || expected.dir && checks()).then_some((true, OnStat::Missing))
        }
    }
}
