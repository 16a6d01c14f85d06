//! A task's standard output, where that is a file of the mount. Other tasks may print into it too.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{OFlags, SeekFrom};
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
}

/// A wrapper such as `timeout` is taken for a part of the command.
pub fn sharing(path: &Path) -> Sharing {
    let words = |pid| fs::read(of(pid, "cmdline")).unwrap_or_default();
    let is_file = |link: PathBuf| fs::read_link(link).is_ok_and(|target| target == path);
    let has_it = |pid| {
        fs::read_dir(of(pid, "fd")).into_iter().flatten().flatten().any(|it| is_file(it.path()))
    };
    let mut top = std::process::id();
    while !words(top).is_empty() && words(parent(top)).ends_with(&words(top)) {
        top = parent(top);
    }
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
