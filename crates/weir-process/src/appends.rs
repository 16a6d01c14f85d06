//! Threads that append, and their descriptors.

use procfs::process::Stat;

use super::sight::aside;
use super::syscall::Raw;

/// What a thread is doing whose append has been answered, perhaps only in part.
pub enum Activity {
    /// It is gone, or is seen to be in some other call.
    Elsewhere,
    /// It waits in a write to a descriptor that appends, or for the kernel in a call that is hidden.
    Appending,
    /// In a call that is hidden, or stopped.
    Asleep,
    /// With the processor time that it has used, in clock ticks.
    Awake(u64),
    Unseen,
}

pub async fn activity(tid: u32) -> Activity {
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
    let is_write = matches!(
        number,
        libc::SYS_write
            | libc::SYS_pwrite64
            | libc::SYS_writev
            | libc::SYS_pwritev
            | libc::SYS_pwritev2
    );
    let appends = || aside(move || Some(appends(tid, &fd.to_string())));
    match is_write && !matches!(stat.state, 'T' | 't') && appends().await != Some(Some(false)) {
        true => Activity::Appending,
        false => Activity::Elsewhere,
    }
}

/// Whether a descriptor has `O_APPEND`.
fn appends(pid: u32, fd: &str) -> Option<bool> {
    let info = super::text_of(&format!("/proc/{pid}/fdinfo/{fd}")).ok()?;
    let flags = info.lines().find_map(|line| line.strip_prefix("flags:"))?;
    Some(i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_APPEND != 0)
}
