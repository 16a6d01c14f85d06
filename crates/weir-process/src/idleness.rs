//! Whether a task's processes can do anything before one of its waits in the mount ends.
//!
//! Linux names the function in which each thread sleeps. Any that is not known here, and any thread
//! that is hidden, counts as work.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use procfs::process::Stat;

use crate::syscall::Raw;

/// For a child, a pipe or a signal, which only the task's own processes would end.
const SLEEPS: [&str; 5] = ["do_wait", "pipe_read", "pipe_write", "pipe_wait", "sigsuspend"];
/// These count only if they have no timer, and the task has long been waiting.
const TIMED_SLEEPS: [&str; 2] = ["futex", "sigtimedwait"];
const TIMER_ALLOWANCE: Duration = Duration::from_secs(20);
/// These run a command on another host.
const CARRIERS: [&str; 4] = ["ssh", "srun", "mpirun", "mpiexec"];
const MOST_ANCESTORS: usize = 8;
const MOST_PROCESSES: usize = 4096;

/// A script's processes, without those of the tasks that it has started.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Survey {
    /// The `weir run`s below it, each with the time of its start.
    pub launched: Vec<(u32, u64)>,
    /// The steps of those that `ssh` or the like is running for it.
    pub launched_afar: Vec<String>,
    /// Whether only a child, a pipe or a signal would wake any of its threads.
    pub is_asleep: bool,
    /// How often its threads have gone to sleep, if they all are.
    pub sleeps: u64,
}

/// `top` is a `weir run` if `is_run`, and otherwise the task's one process. The threads in `waiting`
/// have been in the mount for `waited` at least. Call it on one of the runtime's blocking threads.
pub fn is_idle(top: u32, is_run: bool, waiting: &[u32], waited: Duration) -> bool {
    let pipes = || Vec::from_iter(descriptors(top).into_iter().filter(|it| is(it, "pipe:")));
    let outside = is_run.then(pipes);
    let is_quiet = |pid, tid| {
        is_run && pid == top
            || waiting.contains(&tid)
            || is_asleep(pid, tid, outside.as_deref(), waited >= TIMER_ALLOWANCE)
    };
    let mut is_idle = true;
    walk(top, |pid, threads| {
        is_idle = is_idle && threads.iter().all(|&tid| is_quiet(pid, tid));
        is_idle
    }) && is_idle
}

/// Of a process outside any task, with all below it. A person at a shell may start more from another, so
/// that never counts as asleep. Call it on one of the runtime's blocking threads.
pub fn survey_script(top: u32) -> Survey {
    let has_job_control =
        super::status(top).is_ok_and(|it| it.sigign & 1 << (libc::SIGTSTP - 1) != 0);
    if has_job_control {
        return Survey::default();
    }
    let mut outside = super::family(top).map(|(_, parent)| descriptors(parent)).unwrap_or_default();
    outside.extend(fs::read_link(format!("/proc/{top}/fd/0")));
    match is_asleep(top, top, Some(&outside), true) {
        true => survey_from(top, outside),
        false => Survey::default(),
    }
}

/// Whether a thread at or below `top` is in an uninterruptible sleep, as one is that waits for a directory's lock.
pub fn is_held_in_kernel(top: u32) -> bool {
    let (is_held, mut has_found) =
        (|&tid: &u32| super::status(tid).is_ok_and(|it| it.state.starts_with('D')), false);
    walk(top, |_, threads| {
        has_found = has_found || threads.iter().any(is_held);
        !has_found
    });
    has_found
}

/// Nearest first.
pub fn ancestors(pid: u32) -> Vec<u32> {
    let parent = |&pid: &u32| super::family(pid).ok().map(|it| it.1).filter(|&parent| parent > 1);
    std::iter::successors(parent(&pid), parent).take(MOST_ANCESTORS).collect()
}

fn survey_from(top: u32, outside: Vec<PathBuf>) -> Survey {
    let (mut survey, mut own) = (Survey::default(), Vec::new());
    let is_whole = walk(top, |pid, threads| {
        let Ok(stat) = super::parsed::<Stat>(&format!("/proc/{pid}/stat")) else { return false };
        let is_carrier = CARRIERS.contains(&&*stat.comm);
        match (pid != top && (is_carrier || stat.comm == "weir"))
            .then(|| step_run_by(pid))
            .flatten()
        {
            Some(step) if is_carrier => survey.launched_afar.push(step),
            Some(_) => survey.launched.push((pid, stat.starttime)),
            None => {
                own.extend(threads.iter().map(|&tid| (pid, tid)).filter(|_| stat.state != 'Z'));
                return true;
            }
        }
        false
    });
    survey.is_asleep = is_whole
        && !survey.launched.is_empty()
        && own.iter().all(|&(pid, tid)| {
            let named = descriptors(pid).into_iter().filter(|it| !is(it, "pipe:"));
            is_asleep(pid, tid, Some(&Vec::from_iter(named.chain(outside.clone()))), true)
        });
    let sleeps = |&(_, tid): &(u32, u32)| super::status(tid).ok()?.voluntary_ctxt_switches;
    survey.sleeps = own.iter().filter(|_| survey.is_asleep).filter_map(sleeps).sum();
    survey
}

/// The step that a process's command line gives to `weir run`.
fn step_run_by(pid: u32) -> Option<String> {
    let line = super::text_of(&format!("/proc/{pid}/cmdline")).ok()?;
    let words = line.split(['\0', ' ', '=']).skip_while(|word| !word.ends_with("weir"));
    let mut words = words.skip_while(|&word| word != "run").skip_while(|&word| word != "--step");
    words.nth(1).map(Into::into)
}

/// Shows `visit` each process from `top` down with its threads, and goes on to its children if that
/// returns true. False if some could not be seen.
pub(super) fn walk(top: u32, mut visit: impl FnMut(u32, &[u32]) -> bool) -> bool {
    let (mut pending, mut is_whole) = (vec![top], true);
    for _ in 0..MOST_PROCESSES {
        let Some(pid) = pending.pop() else { return is_whole };
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let threads =
            Vec::from_iter(threads.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let children = Vec::from_iter(threads.iter().map(|&tid| super::proc_file(tid, "children")));
        is_whole &= !threads.is_empty() && children.iter().all(Option::is_some);
        if visit(pid, &threads) {
            let children = children.iter().flatten().flat_map(|it| it.split_whitespace());
            pending.extend(children.flat_map(str::parse::<u32>));
        }
    }
    false
}

/// Others may write to the pipes in `outside`, or to any if that is `None`. A sleep that could have a timer counts only if it
/// `has_lasted`.
fn is_asleep(pid: u32, tid: u32, outside: Option<&[PathBuf]>, has_lasted: bool) -> bool {
    let place = super::proc_file(tid, "wchan").unwrap_or_default();
    let is_in = |sleeps: &[&str]| sleeps.iter().any(|sleep| place.contains(sleep));
    let call = || tokio::runtime::Handle::current().block_on(Raw::of(tid));
    let is_stuck = || has_lasted && call().is_some_and(has_no_timer);
    let is_own_pipe = |outside: &[PathBuf]| {
        let descriptor = call().map_or(0, |call| call.arguments[0]);
        let pipe = fs::read_link(format!("/proc/{tid}/fd/{descriptor}"));
        pipe.is_ok_and(|pipe| !outside.contains(&pipe))
    };
    match () {
        () if place.contains("poll") || place.contains("select") => {
            is_stuck() && !descriptors(pid).iter().any(|it| is(it, "socket:"))
        }
        () if place.contains("pipe_read") => outside.is_some_and(is_own_pipe),
        () => is_in(&SLEEPS) || is_in(&TIMED_SLEEPS) && is_stuck(),
    }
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
