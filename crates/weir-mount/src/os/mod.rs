//! What Linux can tell about the process behind a request. All of this crate's `unsafe` is here.

pub mod executable;
pub mod exit;
pub mod sight;
pub mod signals;
pub mod site;
pub mod submissions;
pub mod syscall;
pub mod tag;
pub mod takers;

use std::fs::File;
use std::io::Read;

/// One file of `/proc/<tid>/task/<tid>`, or `None` if the thread is gone or hidden.
///
/// `status` and `statm` never block. `stat` and `syscall` wait for an `exec` in progress, and an
/// `exec` waits for this mount while it closes files.
fn proc_file(tid: u32, name: &str) -> Option<String> {
    let mut buffer = [0; 16384];
    let len = File::open(format!("/proc/{tid}/task/{tid}/{name}")).ok()?.read(&mut buffer).ok()?;
    Some(String::from_utf8_lossy(&buffer[..len]).into_owned())
}

fn status_field<'a>(status: &'a str, key: &str) -> Option<&'a str> {
    status.lines().find_map(|line| Some(line.strip_prefix(key)?.strip_prefix(':')?.trim()))
}

/// The process that a thread belongs to, and that process's parent.
pub fn family(tid: u32) -> Option<(u32, u32)> {
    let status = proc_file(tid, "status")?;
    let number = |key| status_field(&status, key)?.parse().ok();
    Some((number("Tgid")?, number("PPid")?))
}

/// The name of the program that a thread runs.
pub fn program(tid: u32) -> String {
    proc_file(tid, "comm").unwrap_or_default().trim_end().into()
}

/// Whether thread `tid` exists in process `pid`. Both numbers are reused over time.
pub fn is_thread_of(tid: u32, pid: u32) -> bool {
    // SAFETY: signal 0 is never delivered, and the call takes no pointers.
    let sent = unsafe { libc::syscall(libc::SYS_tgkill, pid, tid, 0) };
    sent == 0 || std::io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}
