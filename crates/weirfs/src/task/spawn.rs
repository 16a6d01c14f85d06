//! Starts a task's command without copying this process.
//!
//! The command must die with its `weir run`, for which `posix_spawn` has no attribute, so the standard library
//! would fork. That was a sixth of a short attempt's CPU time: see journal/what-an-attempt-costs.md. This shares
//! the memory until the `exec`, as `posix_spawn` does.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, c_char, c_int, c_void};
use std::io::{self, PipeWriter};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::sync::atomic::{AtomicI32, Ordering};

use nix::errno::Errno;
use nix::sys::signal::{SigHandler, SigSet};
use rustix::process::{
    Pid, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, waitpid,
};

/// `execvpe` also puts a copy of the arguments' pointers there, for a script with no `#!`.
const STACK_BYTES: usize = 256 << 10;

/// Where a command's standard output and error go, if not to this process's.
#[derive(Default)]
pub struct Streams {
    pub output: Option<PipeWriter>,
    pub errors: Option<PipeWriter>,
}

/// All that the child uses, since it must neither allocate nor lock.
struct Plan {
    words: Vec<*const c_char>,
    variables: Vec<*const c_char>,
    streams: Streams,
    mask: SigSet,
    parent: Pid,
    errno: AtomicI32,
}

/// Of `command`, only the program, its arguments and its variables count. It gets `mask` as its blocked signals.
pub fn spawn(command: &Command, streams: Streams, mask: SigSet) -> io::Result<Pid> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let words = words.map(|word| CString::new(word.as_bytes())).collect::<Result<Vec<_>, _>>()?;
    let variables = variables_of(command)?;
    let pointers = |all: &[CString]| {
        Vec::from_iter(all.iter().map(|it| it.as_ptr()).chain([std::ptr::null()]))
    };
    let (parent, errno) = (getpid(), AtomicI32::new(0));
    let plan = Plan {
        words: pointers(&words),
        variables: pointers(&variables),
        streams,
        mask,
        parent,
        errno,
    };
    // The elements have the alignment that a stack needs.
    let mut stack = Vec::<u128>::with_capacity(STACK_BYTES / size_of::<u128>() + words.len());
    let top = stack.spare_capacity_mut().as_mut_ptr_range().end.cast();
    let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
    // SAFETY: this thread is suspended until the child has called `exec` or ended, so the stack and the plan outlive
    // its use of them. This process handles no signal that the child could be sent meanwhile.
    let child = Errno::result(unsafe {
        libc::clone(start, top, flags, (&raw const plan).cast_mut().cast())
    })?;
    let child = Pid::from_raw(child).ok_or(io::ErrorKind::InvalidData)?;
    match plan.errno.load(Ordering::SeqCst) {
        0 => Ok(child),
        errno => {
            _ = waitpid(Some(child), WaitOptions::empty());
            Err(io::Error::from_raw_os_error(errno))
        }
    }
}

fn variables_of(command: &Command) -> io::Result<Vec<CString>> {
    let mut all = BTreeMap::from_iter(std::env::vars_os());
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => all.insert(name.into(), value.into()),
            None => all.remove(name),
        };
    }
    let join = |name: &OsStr, value: &OsStr| [name.as_bytes(), b"=", value.as_bytes()].concat();
    all.iter().map(|(name, value)| Ok(CString::new(join(name, value))?)).collect()
}

extern "C" fn start(plan: *mut c_void) -> c_int {
    // SAFETY: `spawn` has passed a plan, which nothing changes.
    let plan = unsafe { &*plan.cast::<Plan>() };
    let Err(error) = plan.carry_out();
    plan.errno.store(error.raw_os_error().unwrap_or(libc::EINVAL), Ordering::SeqCst);
    // SAFETY: it runs none of the parent's exit handlers.
    unsafe { libc::_exit(127) }
}

impl Plan {
    fn carry_out(&self) -> io::Result<std::convert::Infallible> {
        // An orphan would go on writing outside any task.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() != Some(self.parent) {
            return Err(Errno::EINTR.into());
        }
        self.streams.output.iter().try_for_each(rustix::stdio::dup2_stdout)?;
        self.streams.errors.iter().try_for_each(rustix::stdio::dup2_stderr)?;
        // SAFETY: the default action runs no code of ours. Rust's runtime ignores this signal, and a command must not.
        unsafe { nix::sys::signal::signal(nix::sys::signal::SIGPIPE, SigHandler::SigDfl) }?;
        self.mask.thread_set_mask()?;
        // SAFETY: each list ends with a null pointer, and its strings are alive in `spawn`.
        unsafe { libc::execvpe(self.words[0], self.words.as_ptr(), self.variables.as_ptr()) };
        Err(io::Error::last_os_error())
    }
}
