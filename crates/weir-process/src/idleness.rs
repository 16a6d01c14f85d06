//! Whether a task's processes can do anything before one of its waits in the mount ends.
//!
//! Linux names the function in which each thread sleeps. Any that is not known here, and any thread
//! that is hidden, counts as work.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// For a child, a pipe or a signal, which only the task's own processes would end.
const SLEEPS: [&str; 5] = ["do_wait", "pipe_read", "pipe_write", "pipe_wait", "sigsuspend"];
/// These may also end on a timer, which does not show.
const TIMED_SLEEPS: [&str; 2] = ["futex", "sigtimedwait"];
const TIMER_ALLOWANCE: Duration = Duration::from_secs(20);
const MOST_PROCESSES: usize = 4096;

/// `top` is a `weir run` if `is_run`, and otherwise the task's one process. The threads in `waiting`
/// have been in the mount for `waited` at least.
pub fn is_idle(top: u32, is_run: bool, waiting: &[u32], waited: Duration) -> bool {
    let outside = descriptors(top).into_iter().filter(|_| is_run).collect::<Vec<_>>();
    let is_asleep = |pid: u32, thread: &Path| {
        let place = fs::read_to_string(thread.join("wchan")).unwrap_or_default();
        let is_in = |sleeps: &[&str]| sleeps.iter().any(|sleep| place.contains(sleep));
        let hears_outside = || {
            let input = fs::read_link(thread.join("fd/0")).ok();
            !is_run || input.is_some_and(|input| is(&input, "pipe:") && outside.contains(&input))
        };
        match () {
            () if place.contains("poll") || place.contains("select") => {
                waited >= TIMER_ALLOWANCE && !descriptors(pid).iter().any(|it| is(it, "socket:"))
            }
            () if place.contains("pipe_read") => !hears_outside(),
            () => is_in(&SLEEPS) || is_in(&TIMED_SLEEPS) && waited >= TIMER_ALLOWANCE,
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

fn descriptors(pid: u32) -> Vec<PathBuf> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    links.flat_map(|link| fs::read_link(link.path())).collect()
}

fn is(target: &Path, kind: &str) -> bool {
    target.as_os_str().as_encoded_bytes().starts_with(kind.as_bytes())
}
