//! Which system call a LOOKUP belongs to.
//!
//! The request looks the same for `open`, `stat` and `mkdir`, and for the middle and the end of a
//! path. Only an `open` for reading may be told that a missing name exists.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use super::proc_file;

const QUICK_TRIES: u32 = 20;
const SLOW_TRIES: u32 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syscall {
    Open {
        flags: i32,
        path_address: u64,
    },
    Stat {
        path_address: u64,
    },
    Other,
    /// The server may not look, or the arguments are out of sight.
    Unknown,
}

/// What the thread, which is waiting for a LOOKUP, is doing.
pub async fn current(tid: u32) -> Syscall {
    line(tid).await.as_deref().and_then(parse).unwrap_or(Syscall::Unknown)
}

/// Whether the thread's write sets `O_APPEND` aside, which its request does not show.
pub async fn declines_to_append(tid: u32) -> Option<bool> {
    const RWF_NOAPPEND: u64 = 0x20;
    let line = line(tid).await?;
    let mut words = line.split_whitespace();
    let has_flags = words.next()?.parse() == Ok(libc::SYS_pwritev2);
    Some(has_flags && hexadecimal(words.nth(5)?)? & RWF_NOAPPEND != 0)
}

/// Whether the thread is in `io_uring_enter`. Where that is hidden, whether its process has a ring.
pub async fn is_in_uring(tid: u32) -> bool {
    let has_ring = move || {
        Some(std::fs::read_to_string(format!("/proc/{tid}/maps")).ok()?.contains("[io_uring]"))
    };
    match line(tid).await {
        Some(line) => line.starts_with(&format!("{} ", libc::SYS_io_uring_enter)),
        None => in_memory(has_ring).await.unwrap_or(false),
    }
}

/// A waiting thread's call number, arguments, stack pointer and program counter.
pub(super) async fn line(tid: u32) -> Option<String> {
    for tried in 0..QUICK_TRIES + SLOW_TRIES {
        match proc_file(tid, "syscall") {
            // It has sent the request, and not yet gone to sleep.
            Some(line) if line.starts_with("running") => {}
            line => return line,
        }
        if tried < QUICK_TRIES {
            std::thread::yield_now();
        } else {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    None
}

pub(super) fn hexadecimal(word: &str) -> Option<u64> {
    u64::from_str_radix(word.strip_prefix("0x")?, 16).ok()
}

/// Looks at a caller's memory. Another of its threads may hold the lock on that while it waits for
/// this mount.
pub(super) async fn in_memory<T: Send + 'static>(
    look: impl FnOnce() -> Option<T> + Send + 'static,
) -> Option<T> {
    tokio::time::timeout(Duration::from_secs(1), tokio::task::spawn_blocking(look))
        .await
        .ok()?
        .ok()?
}

fn parse(line: &str) -> Option<Syscall> {
    let mut words = line.split_whitespace();
    let number: libc::c_long = words.next()?.parse().ok()?;
    let mut arguments = words.map(hexadecimal);
    let path_position = match number {
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => 0,
        libc::SYS_openat => 1,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access => return Some(Syscall::Stat { path_address: arguments.next()?? }),
        libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_faccessat | libc::SYS_faccessat2 => {
            return Some(Syscall::Stat { path_address: arguments.nth(1)?? });
        }
        ..0 | libc::SYS_openat2 | libc::SYS_io_uring_enter | libc::SYS_io_uring_setup => {
            return None;
        }
        _ => return Some(Syscall::Other),
    };
    let path_address = arguments.nth(path_position)??;
    Some(Syscall::Open { path_address, flags: arguments.next()?? as i32 })
}

/// The last name of the path that the thread passed. It is empty after a trailing slash.
pub async fn last_name(tid: u32, path_address: u64) -> Option<Vec<u8>> {
    let read = in_memory(move || {
        let mut path = [0; libc::PATH_MAX as usize];
        File::open(format!("/proc/{tid}/mem")).ok()?.read_at(&mut path, path_address).ok()?;
        let path = path.split(|&byte| byte == 0).next()?;
        path.rsplit(|&byte| byte == b'/').next().map(<[u8]>::to_vec)
    });
    read.await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_an_open_from_other_calls() {
        let line = |number| format!("{number} 0xffffff9c 0x7f00 0x80042 0x1b6 0x0 0x0 0x7ffd 0x7f");
        let open = Syscall::Open { flags: 0x80042, path_address: 0x7f00 };
        assert_eq!(parse(&line(libc::SYS_openat)), Some(open));
        assert_eq!(parse(&line(libc::SYS_mkdirat)), Some(Syscall::Other));
        assert_eq!(parse("-1 0x7ffd 0x7f"), None);
    }
}
