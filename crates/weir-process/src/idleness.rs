//! Whether a task's processes can do anything before one of its waits in the mount ends.
//!
//! Linux names the function in which each thread sleeps. Any that is not known here, and any thread
//! that is hidden, counts as work.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::syscall::Raw;

/// For a child, a pipe or a signal, which only the task's own processes would end.
const SLEEPS: [&str; 5] = ["do_wait", "pipe_read", "pipe_write", "pipe_wait", "sigsuspend"];
/// These count only if they have no timer, and the task has long been waiting.
const TIMED_SLEEPS: [&str; 2] = ["futex", "sigtimedwait"];
const TIMER_ALLOWANCE: Duration = Duration::from_secs(20);
const MOST_PROCESSES: usize = 4096;

/// `top` is a `weir run` if `is_run`, and otherwise the task's one process. The threads in `waiting`
/// have been in the mount for `waited` at least. Call it on one of the runtime's blocking threads.
pub fn is_idle(top: u32, is_run: bool, waiting: &[u32], waited: Duration) -> bool {
    let outside = descriptors(top).into_iter().filter(|_| is_run).collect::<Vec<_>>();
    let is_asleep = |pid: u32, thread: &Path| {
        let place = fs::read_to_string(thread.join("wchan")).unwrap_or_default();
        let is_in = |sleeps: &[&str]| sleeps.iter().any(|sleep| place.contains(sleep));
        let hears_outside = || {
            let input = fs::read_link(thread.join("fd/0")).ok();
            !is_run || input.is_some_and(|input| is(&input, "pipe:") && outside.contains(&input))
        };
        let is_stuck = || {
            let tid = thread.file_name().and_then(|tid| tid.to_str()?.parse().ok());
            let call = |tid| tokio::runtime::Handle::current().block_on(Raw::of(tid));
            waited >= TIMER_ALLOWANCE && tid.and_then(call).is_some_and(has_no_timer)
        };
        match () {
            () if place.contains("poll") || place.contains("select") => {
                is_stuck() && !descriptors(pid).iter().any(|it| is(it, "socket:"))
            }
            () if place.contains("pipe_read") => !hears_outside(),
            () => is_in(&SLEEPS) || is_in(&TIMED_SLEEPS) && is_stuck(),
        }
    };
    let mut pending = vec![top];
    for _ in 0..MOST_PROCESSES {
        let Some(pid) = pending.pop() else { return true };
        let Ok(threads) = fs::read_dir(format!("/proc/{pid}/task")) else { return false };
        for thread in threads.flatten() {
            let Ok(children) = fs::read_to_string(thread.path().join("children")) else {
                return false;
            };
            pending.extend(children.split_whitespace().flat_map(str::parse::<u32>));
            let is_waiting = waiting.iter().any(|tid| thread.file_name() == *tid.to_string());
            if !(is_run && pid == top || is_waiting || is_asleep(pid, &thread.path())) {
                return false;
            }
        }
    }
    false
}

/// Whether a process has one child, and unless it `is_run` does nothing but wait for that to end.
pub fn only_awaits_child(pid: u32, is_run: bool) -> bool {
    let Ok(threads) = fs::read_dir(format!("/proc/{pid}/task")) else { return false };
    let mut children = 0;
    for thread in threads.flatten() {
        let read = |name| fs::read_to_string(thread.path().join(name)).unwrap_or_default();
        if !is_run && !read("wchan").contains("do_wait") {
            return false;
        }
        children += read("children").split_whitespace().count();
    }
    children == 1
}

/// Whether a call that sleeps is known to have been given no time limit.
fn has_no_timer(Raw { number, arguments, .. }: Raw) -> bool {
    let is_negative = |at: usize| (arguments[at] as i32) < 0;
    match number {
        libc::SYS_ppoll | libc::SYS_rt_sigtimedwait => arguments[2] == 0,
        libc::SYS_futex | libc::SYS_epoll_pwait2 => arguments[3] == 0,
        libc::SYS_pselect6 => arguments[4] == 0,
        libc::SYS_epoll_pwait => is_negative(3),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_select => arguments[4] == 0,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_poll => is_negative(2),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_epoll_wait => is_negative(3),
        _ => false,
    }
}

fn descriptors(pid: u32) -> Vec<PathBuf> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    links.flat_map(|link| fs::read_link(link.path())).collect()
}

fn is(target: &Path, kind: &str) -> bool {
    target.as_os_str().as_encoded_bytes().starts_with(kind.as_bytes())
}
