//! What Linux can tell about the process behind a request.

pub mod appends;
pub mod code;
pub mod descriptors;
pub mod executable;
pub mod exit;
pub mod idleness;
pub mod interpreter;
pub mod life;
pub mod lock_marks;
pub mod mappings;
pub mod places;
pub mod python;
pub mod remnants;
pub mod reports;
pub mod sight;
pub mod signals;
pub mod site;
pub mod submissions;
pub mod syscall;
pub mod tag;
pub mod takers;
pub mod unwinding;
pub mod uring;

use std::fs::File;
use std::io::{self, Read};

use procfs::FromRead;
use procfs::process::Status;

/// One file of `/proc/<tid>/task/<tid>`, or `None` if the thread is gone or hidden.
///
/// `status` and `statm` never block. `stat` and `syscall` wait for an `exec` in progress, and an
/// `exec` waits for this mount while it closes files.
fn proc_file(tid: u32, name: &str) -> Option<String> {
    text_of(&format!("/proc/{tid}/task/{tid}/{name}")).ok()
}

/// A program's name need not be UTF-8, which `procfs` would refuse.
fn text_of(path: &str) -> io::Result<String> {
    let mut bytes = Vec::with_capacity(4096);
    File::open(path)?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn parsed<T: FromRead>(path: &str) -> io::Result<T> {
    T::from_read(text_of(path)?.as_bytes()).map_err(io::Error::other)
}

fn status(tid: u32) -> io::Result<Status> {
    parsed(&format!("/proc/{tid}/task/{tid}/status"))
}

/// One line of a `status`, which takes several times longer to parse whole than to read.
fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

/// A thread's id in its own namespace.
fn own_id(tid: u32) -> Option<u32> {
    let status = proc_file(tid, "status")?;
    let ids = field(&status, "NSpid:").unwrap_or_default();
    Some(ids.split_whitespace().next_back().and_then(|id| id.parse().ok()).unwrap_or(tid))
}

/// The process that a thread belongs to, and that process's parent.
pub fn family(tid: u32) -> io::Result<(u32, u32)> {
    let status = text_of(&format!("/proc/{tid}/task/{tid}/status"))?;
    let number = |name| field(&status, name)?.parse().ok();
    number("Tgid:").zip(number("PPid:")).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

pub fn has_other_threads(tid: u32) -> bool {
    proc_file(tid, "status").is_some_and(|status| field(&status, "Threads:") != Some("1"))
}

/// None if the thread may have confined itself, as with Landlock, so that only the kernel knows what it may make.
pub fn umask_unless_confined(tid: u32) -> Option<u16> {
    let status = proc_file(tid, "status")?;
    let field = |name| field(&status, name);
    u16::from_str_radix(field("Umask:")?, 8).ok().filter(|_| field("NoNewPrivs:") == Some("0"))
}

/// Whether there is such a thread, even if `/proc` does not show it.
pub fn exists(tid: u32) -> bool {
    let tid = rustix::process::Pid::from_raw(tid.cast_signed());
    tid.is_some_and(|tid| rustix::process::test_kill_process(tid) != Err(rustix::io::Errno::SRCH))
}

/// The name of the program that a thread runs.
pub fn program(tid: u32) -> String {
    proc_file(tid, "comm").unwrap_or_default().trim_end().into()
}

/// Its words, each with a zero after it. Empty if they cannot be seen.
pub async fn command_line(pid: u32) -> Vec<u8> {
    sight::aside(move || std::fs::read(format!("/proc/{pid}/cmdline")).ok())
        .await
        .unwrap_or_default()
}

/// Whether thread `tid` exists in process `pid`. Both numbers are reused over time.
pub fn is_thread_of(tid: u32, pid: u32) -> bool {
    // SAFETY: signal 0 is never delivered, and the call takes no pointers.
    let sent = unsafe { libc::syscall(libc::SYS_tgkill, pid, tid, 0) };
    sent == 0 || std::io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}
