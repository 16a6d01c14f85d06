//! Threads that append, and their descriptors.

use std::ffi::CString;
use std::process::{Command, Stdio};

use procfs::process::Stat;

use super::sight::aside;
use super::syscall::Raw;

/// What a thread is doing whose append has been answered, perhaps only in part.
pub enum Activity {
    /// It is gone, or is seen to be in some other call.
    Elsewhere,
    /// It waits in an append to that file, or for the kernel in a call that is hidden.
    Appending,
    /// In a call that is hidden, or stopped.
    Asleep,
    /// With the processor time that it has used, in clock ticks.
    Awake(u64),
    Unseen,
}

/// The kernel knows its file by one of `inodes`.
pub async fn activity(tid: u32, inodes: [u64; 2]) -> Activity {
    let stat = aside(move || super::parsed::<Stat>(&format!("/proc/{tid}/task/{tid}/stat")).ok());
    // The kernel gives 0 for a caller in a namespace that the server cannot see into.
    let Some(stat) = stat.await else {
        return if tid == 0 || super::exists(tid) { Activity::Unseen } else { Activity::Elsewhere };
    };
    let awake = Activity::Awake(stat.utime + stat.stime);
    if stat.state == 'R' {
        return awake;
    }
    let Some(Raw { number, arguments: [fd, ..], .. }) = Raw::of(tid).await else {
        return match stat.state {
            'Z' | 'X' => Activity::Elsewhere,
            'D' => Activity::Appending,
            _ => Activity::Asleep,
        };
    };
    // The kernel makes all of an asynchronous append within this call, which does not show the descriptor.
    if number == libc::SYS_io_submit && !matches!(stat.state, 'T' | 't') {
        return Activity::Appending;
    }
    let is_write = matches!(
        number,
        libc::SYS_write
            | libc::SYS_pwrite64
            | libc::SYS_writev
            | libc::SYS_pwritev
            | libc::SYS_pwritev2
    );
    let appends = || {
        aside(move || {
            let is_same = inodes.contains(&remembered(&format!("/proc/{tid}/fd/{fd}"))?.stx_ino);
            Some(is_same && appends(tid, &fd.to_string())?)
        })
    };
    match is_write && !matches!(stat.state, 'T' | 't') && appends().await != Some(false) {
        true => Activity::Appending,
        false => Activity::Elsewhere,
    }
}

/// Has the kernel ask again for the size of a file that has been cut to `size`, through each of a process's
/// descriptors that append to it or only read it. The kernel knows the file by one of `inodes`. It may block.
///
/// A server that called its own mount could not be killed while it waited, so a shell makes the call.
pub fn refresh_size(pid: u32, inodes: [u64; 2], size: u64) {
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    for fd in open.filter_map(|it| it.file_name().into_string().ok()) {
        let path = format!("/proc/{pid}/fd/{fd}");
        let is_too_long = |it: libc::statx| inodes.contains(&it.stx_ino) && it.stx_size > size;
        let goes_by_size = |flags| flags & libc::O_APPEND != 0 || flags & libc::O_ACCMODE == 0;
        if flags(pid, &fd).is_some_and(goes_by_size) && remembered(&path).is_some_and(is_too_long) {
            let mut shell = Command::new("/bin/sh");
            shell.args(["-c", r#"test -s "$0""#, &path]).env_clear().stdin(Stdio::null());
            drop(shell.status());
        }
    }
}

/// The attributes that the kernel has. It asks no server for them.
pub(crate) fn remembered(path: &str) -> Option<libc::statx> {
    let (path, wanted) =
        (CString::new(path).ok()?, libc::STATX_INO | libc::STATX_SIZE | libc::STATX_CTIME);
    // SAFETY: zeros are a valid `statx`, and the call reads a C string and fills in no more than that.
    unsafe {
        let (mut found, how) = (std::mem::zeroed(), libc::AT_STATX_DONT_SYNC);
        (libc::statx(libc::AT_FDCWD, path.as_ptr(), how, wanted, &raw mut found) == 0)
            .then_some(found)
    }
}

/// Whether a descriptor has `O_APPEND`.
fn appends(pid: u32, fd: &str) -> Option<bool> {
    Some(flags(pid, fd)? & libc::O_APPEND != 0)
}

fn flags(pid: u32, fd: &str) -> Option<i32> {
    let info = super::text_of(&format!("/proc/{pid}/fdinfo/{fd}")).ok()?;
    let flags = info.lines().find_map(|line| line.strip_prefix("flags:"))?;
    i32::from_str_radix(flags.trim(), 8).ok()
}
