//! Which missing names a listed reader is told exist, so that it comes to a call where it can wait.
//!
//! | The caller is in | It is shown | And waits in |
//! |---|---|---|
//! | `open` | a file | OPEN |
//! | `open`, where the name may as well be a directory's | a symbolic link | READLINK |
//! | a call that makes or removes the name | nothing | |
//! | any other call | a symbolic link | READLINK, or whatever asks about the link itself |
//! | any of these, for a name below | a directory | |

use weir_core::Name;
use weir_fs::inputs::store::is_awaited;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::calls::caller::programs::{self, CHECKING_PROGRAMS};
use crate::ids::inode::{OnStat, Placeholder};

/// What the rules let a missing name turn out to be, for the caller's step.
#[derive(Clone, Copy)]
struct Expected {
    file: bool,
    /// A ruled directory, or one on the way to something awaited.
    dir: bool,
    /// The step is also the writer of this very name.
    is_own: bool,
    /// Any look waits for it, and not only `open`.
    is_awaited: bool,
    /// It may be a directory above such a name.
    leads_to_awaited: bool,
    /// Its rule names the step that is to write it.
    has_writer: bool,
}

pub(crate) async fn placeholder(call: &Call, path: Name) -> Option<Placeholder> {
    let step = call.process().task.step.as_deref()?;
    let pipeline = call.fs.node.pipeline();
    if let Some(top) = pipeline.store_top(&path) {
        // A name that is missing from a store which is there is no input that may yet come.
        let may_come = is_awaited(call, top)
            && (top.len() == path.len()
                || places::existing_dir(call, &top.into()).await.ok()?.is_none())
            && !programs::changes_names(call).await;
        return if may_come { in_store(call, path).await } else { None };
    }
    let file_rule = pipeline.file_rule(&path);
    let file = file_rule.is_some_and(|rule| rule.is_reader(step));
    let dir = !pipeline.awaited_below(step, &path).is_empty();
    if !file && !dir {
        return None;
    }
    let expected = Expected {
        file,
        dir,
        is_own: pipeline.is_own_name(step, &path),
        is_awaited: pipeline.awaits_name(step, &path),
        leads_to_awaited: pipeline.awaits_below(step, &path),
        has_writer: file_rule.is_some_and(|rule| rule.writer.is_some()),
    };
    let is_ruled_dir = || pipeline.dir_rule(&path).is_some_and(|rule| rule.is_reader(step));
    let name = path.split().1;
    let (is_dir, stat) = match syscall::current(call.tid).await {
        Syscall::Naming => return None,
        Syscall::Open { flags, path_address } => {
            for_open(call, expected, &path, flags, path_address).await?
        }
        Syscall::Look { path_address } => for_look(call, expected, &path, path_address).await?,
        Syscall::LinkAttribute { path_address } => {
            let (is_dir, stat) = for_look(call, expected, &path, path_address).await?;
            (is_dir, if stat == OnStat::Link { OnStat::Waits } else { stat })
        }
        // The caller may be about to make this name, so go by what its step writes.
        Syscall::Unknown if expected.file && expected.dir && expected.is_awaited => {
            (false, OnStat::Link)
        }
        Syscall::Unknown if expected.file => {
            let stat = if expected.is_awaited { OnStat::Waits } else { OnStat::Missing };
            (!expected.is_own).then_some((false, stat))?
        }
        Syscall::Unknown if is_ruled_dir() && !expected.is_own => (true, OnStat::Waits),
        Syscall::Unknown if file_rule.is_some() => return None,
        Syscall::Unknown if pipeline.files.iter().any(|it| it.writer.as_deref() == Some(step)) => {
            (!name.contains(&b'.')).then_some((true, OnStat::Exists))?
        }
        Syscall::Unknown if expected.is_awaited => (true, OnStat::Waits),
        Syscall::Unknown => (true, OnStat::Missing),
    };
    Some(Placeholder { path, is_dir, stat })
}

/// What a LOOKUP shows in place of a name whose store is missing or has yet to commit, so that its caller comes to
/// a call where it can wait. One that is to make or remove the name is shown the truth, and is then refused.
pub(super) async fn in_store(call: &Call, path: Name) -> Option<Placeholder> {
    let is_last = async |address| {
        syscall::path(call.tid, address).await.is_some_and(|passed| ends_at(&passed, &path))
    };
    let stat = match syscall::current(call.tid).await {
        Syscall::Naming => return None,
        Syscall::Open { flags, .. } if flags & libc::O_EXCL != 0 => return None,
        Syscall::Open { flags, path_address }
            if flags & libc::O_NOFOLLOW != 0 && is_last(path_address).await =>
        {
            let is_dir = flags & libc::O_DIRECTORY != 0;
            return Some(Placeholder { path, is_dir, stat: OnStat::Waits });
        }
        Syscall::LinkAttribute { path_address } if is_last(path_address).await => OnStat::Waits,
        _ => OnStat::Link,
    };
    Some(Placeholder { path, is_dir: false, stat })
}

async fn for_open(
    call: &Call,
    expected: Expected,
    path: &Name,
    flags: i32,
    path_address: u64,
) -> Option<(bool, OnStat)> {
    // gfortran asks for O_RDWR | O_CREAT even to read. A database's reader makes its own journal.
    let creates = flags & libc::O_CREAT != 0;
    let reads = flags & libc::O_WRONLY == 0;
    if flags & (libc::O_TRUNC | libc::O_EXCL) != 0
        || !reads && flags & libc::O_APPEND == 0
        || creates && (expected.is_own || weir_rules::is_journal(path))
    {
        return None;
    }
    let (is_last, is_behind_link) = match expected.file || creates {
        true => match syscall::path(call.tid, path_address).await {
            Some(passed) => {
                let mut names = passed.split(|&byte| byte == b'/');
                (ends_at(&passed, path), names.all(|name| name != path.split().1))
            }
            None => (!expected.dir, false),
        },
        false => (false, false),
    };
    let is_input = expected.file && (reads || expected.is_awaited && expected.has_writer);
    // It may be the last name, and as a directory the kernel would refuse it with `EISDIR`.
    let may_change = creates || flags & libc::O_ACCMODE != libc::O_RDONLY;
    if is_behind_link && is_input && expected.dir && may_change {
        return Some((false, OnStat::Link));
    }
    if is_last && flags & libc::O_DIRECTORY == 0 {
        // A link on the way may have led here, and then more names may follow.
        let may_be_dir = expected.dir && !creates && flags & libc::O_NOFOLLOW == 0;
        return is_input
            .then_some((false, if may_be_dir { OnStat::Link } else { OnStat::Missing }));
    }
    match expected.dir {
        true => Some((true, OnStat::Missing)),
        // It is to be a directory, or the caller has come by a link. Either way it is not known what.
        false => (reads && expected.file).then_some((false, OnStat::Link)),
    }
}

/// A program that is told `ENOENT` may carry on as if it had no input.
async fn for_look(
    call: &Call,
    expected: Expected,
    path: &Name,
    path_address: u64,
) -> Option<(bool, OnStat)> {
    let checks = || CHECKING_PROGRAMS.contains(&&*call.process().program());
    let waits = expected.is_awaited || expected.file && !expected.is_own && checks();
    let leads_on = expected.leads_to_awaited || expected.dir && checks();
    if !waits && !leads_on || programs::changes_names(call).await {
        return None;
    }
    // A path that cannot be seen may lead on, and the kernel walks on through a link too.
    let is_last = !expected.dir
        || syscall::path(call.tid, path_address)
            .await
            .map_or(waits, |passed| ends_at(&passed, path));
    let may_be_scan = || call.is_step(|step| call.fs.node.pipeline().may_be_scan(step, path));
    let waits = waits || is_last && may_be_scan() && programs::is_about_to_list(call).await;
    match (is_last, waits) {
        (true, _) => waits.then_some((false, OnStat::Link)),
        (false, true) => Some((true, OnStat::Waits)),
        (false, false) => Some((true, OnStat::Missing)),
    }
}

/// Whether a walk along the `passed` path is at its last name when it comes to `path`.
pub(super) fn ends_at(passed: &[u8], path: &[u8]) -> bool {
    let backwards = |path| <[u8]>::rsplit(path, |&byte| byte == b'/');
    let (mut passed, mut path) = (backwards(passed), backwards(path));
    let name = path.next();
    let is_same = passed.next() == name;
    let earlier = passed.filter(|it| !matches!(*it, b"" | b".")).take_while(|it| *it != b"..");
    let is_repeated = earlier.clone().any(|it| Some(it) == name);
    is_same && (!is_repeated || earlier.zip(path).all(|(one, other)| one == other))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_comes_twice_is_told_apart_by_those_before_it() {
        let ends = |passed: &str, path: &str| ends_at(passed.as_bytes(), path.as_bytes());
        assert!(ends("/mnt/c/0/0", "c/0/0") && ends("0/./0", "c/0/0") && ends("link/1", "c/1"));
        assert!(!ends("/mnt/c/0/0", "c/0") && !ends("0/0", "c/0") && !ends("c/0/", "c/0"));
    }
}
