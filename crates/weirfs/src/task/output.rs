//! Who else has a task's standard streams. Other tasks may print into its output file too.

use std::fs;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags, SeekFrom};
use rustix::stdio::stdout;

/// Whether it adds to what the file already has.
pub fn appends() -> bool {
    rustix::fs::fcntl_getfl(stdout()).is_ok_and(|flags| flags.contains(OFlags::APPEND))
        || rustix::fs::seek(stdout(), SeekFrom::Current(0)).is_ok_and(|offset| offset > 0)
}

/// Who else may print into a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sharing {
    Nobody,
    /// The later commands of a shell that waits for this one. In dash, a plain `>` looks so too.
    InTurn,
    AtOnce,
    /// Both outputs are pipes, as under a launcher that only shows them, or a caller that takes its result there.
    Unknown,
}

/// This process or its outermost wrapper, such as `timeout`, which is taken for a part of the command.
fn command() -> u32 {
    let words = |pid| fs::read(of(pid, "cmdline")).unwrap_or_default();
    let mut top = std::process::id();
    while !words(top).is_empty() && words(parent(top)).ends_with(&words(top)) {
        top = parent(top);
    }
    top
}

fn stream(pid: u32, descriptor: u8) -> Option<PathBuf> {
    fs::read_link(of(pid, &format!("fd/{descriptor}"))).ok()
}

fn own_stream(descriptor: u8) -> Option<PathBuf> {
    stream(std::process::id(), descriptor)
}

/// Whether its caller has the same. One that cannot be looked into is a daemon, which has not.
pub fn is_inherited(descriptor: u8) -> bool {
    stream(parent(command()), descriptor) == own_stream(descriptor)
}

pub fn is_pipe(stream: BorrowedFd<'_>) -> bool {
    let kind = rustix::fs::fstat(stream).map(|found| FileType::from_raw_mode(found.st_mode));
    matches!(kind, Ok(FileType::Fifo | FileType::Socket))
}

/// Whether its standard output and error are one file of its caller's, as a job's log is.
pub fn is_callers_log() -> bool {
    own_stream(1) == own_stream(2) && is_inherited(1)
}

/// Whether its standard output is that file, wherever its own errors go.
pub fn prints_into_callers_log() -> bool {
    is_inherited(1) && stream(parent(command()), 2) == own_stream(1)
}

/// Who shares the pipe that a script has given its standard output, if one has.
pub fn piping() -> Option<Sharing> {
    if !is_pipe(stdout()) {
        return None;
    }
    let has_both = is_pipe(rustix::stdio::stderr());
    Some(match is_inherited(1) {
        true if !has_both => Sharing::AtOnce,
        false if !has_both || is_inherited(2) => Sharing::InTurn,
        _ => Sharing::Unknown,
    })
}

/// Whether an earlier command of a shell's pipeline, or a process substitution, may still write to its standard input.
pub fn is_fed() -> bool {
    let (input, mut top) = (own_stream(0), std::process::id());
    while input.is_some() && stream(parent(top), 0) == input {
        top = parent(top);
    }
    let mut others = [parent(top), top].into_iter().flat_map(super::helpers::children).flatten();
    input.is_some() && others.any(|other| other != top && stream(other, 1) == input)
}

pub fn sharing(path: &Path) -> Sharing {
    let is_file = |link: PathBuf| fs::read_link(link).is_ok_and(|target| target == path);
    let has_it = |pid| {
        fs::read_dir(of(pid, "fd")).into_iter().flatten().flatten().any(|it| is_file(it.path()))
    };
    let top = command();
    let caller = parent(top);
    // A caller that closes the file has started all who share it, so they are looked for second.
    let is_callers = has_it(caller);
    let mut children = super::helpers::children(caller).into_iter().flatten();
    let has_peers = children.any(|child| child != top && is_file(of(child, "fd/1")));
    match (is_callers, has_peers) {
        (false, false) => Sharing::Nobody,
        (true, false) if is_awaited_by_shell(top) && !has_it(parent(caller)) => Sharing::InTurn,
        _ => Sharing::AtOnce,
    }
}

/// A shell has the commands that it starts with `&` ignore `SIGQUIT`.
fn is_awaited_by_shell(pid: u32) -> bool {
    let quit = |pid| weir_process::signals::of(pid).map(|it| it.ignored & 1 << (libc::SIGQUIT - 1));
    let shell = fs::read_link(of(parent(pid), "exe")).unwrap_or_default();
    ["dash", "busybox", "bash"].iter().any(|name| shell.ends_with(name))
        && quit(pid) <= quit(parent(pid))
}

fn of(pid: u32, name: &str) -> PathBuf {
    format!("/proc/{pid}/{name}").into()
}

fn parent(pid: u32) -> u32 {
    weir_process::family(pid).map_or(0, |(_, parent)| parent)
}
