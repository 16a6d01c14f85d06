//! Makes system calls in a child process, of which nothing outlasts a killed server.
//!
//! A child that had the server's descriptors would keep its lock, its port and its mount from the next one.

use std::{io, thread};

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};
use rustix::io::Errno;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

/// `work` may only make system calls, and starts with no descriptor.
pub fn in_child(work: impl Fn() -> rustix::io::Result<()> + Send) -> io::Result<()> {
    thread::scope(|scope| {
        let forker = thread::Builder::new().spawn_scoped(scope, || {
            leave_every_descriptor()?;
            fork_and_wait(work)
        })?;
        forker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Gives this thread an empty table of its own. The other threads keep theirs.
fn leave_every_descriptor() -> io::Result<()> {
    // SAFETY: this thread uses no descriptor afterwards.
    let closed =
        unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    Ok(nix::Error::result(closed).map(drop)?)
}

fn fork_and_wait(work: impl Fn() -> rustix::io::Result<()>) -> io::Result<()> {
    let parent = getpid();
    let work_while_parent_lives = || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { work() } else { Err(Errno::SRCH) }
    };
    // SAFETY: the child neither allocates nor locks, and ends without running any handler.
    let child = match unsafe { fork() }? {
        ForkResult::Parent { child } => child,
        // SAFETY: as above.
        ForkResult::Child => unsafe {
            libc::_exit(work_while_parent_lives().map_or_else(Errno::raw_os_error, |()| 0))
        },
    };
    loop {
        return match waitpid(child, None) {
            Err(nix::Error::EINTR) => continue,
            Ok(WaitStatus::Exited(_, 0)) => Ok(()),
            Ok(WaitStatus::Exited(_, errno)) => Err(io::Error::from_raw_os_error(errno)),
            ending => Err(io::Error::other(format!("{ending:?}"))),
        };
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::CString;
    use std::fs::File;
    use std::os::unix::ffi::OsStrExt;

    use rustix::fs::{CWD, Mode, OFlags};

    use super::*;

    #[test]
    fn a_child_that_still_runs_keeps_no_lock_of_its_parents() {
        let folder = tempfile::tempdir().unwrap();
        let pipe = folder.path().join("pipe");
        rustix::fs::mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        let name = CString::new(pipe.as_os_str().as_bytes()).unwrap();
        let first = File::open(&folder).unwrap();
        first.try_lock().unwrap();
        thread::scope(|scope| {
            let child = scope.spawn(|| {
                in_child(|| {
                    let pipe = rustix::fs::open(&name, OFlags::RDONLY, Mode::empty())?;
                    rustix::io::read(pipe, &mut [0]).map(drop)
                })
            });
            let keeps_the_child = File::create(&pipe).unwrap();
            drop(first);
            let second = File::open(&folder).unwrap().try_lock();
            drop(keeps_the_child);
            child.join().unwrap().unwrap();
            second.unwrap();
        });
    }
}
