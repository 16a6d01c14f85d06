//! Keeping some of the server's file descriptors free, for its links and to look at its callers.
//!
//! The kernel gives out the lowest free number, so a new descriptor shows how full the table is.

pub mod flocks;

use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};

use crate::places::Target;

fn is_within(new: impl AsFd, eighths: u64) -> bool {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (new.as_fd().as_raw_fd() as u64) < limit / 8 * eighths
}

/// Whether to keep one that only saves time.
pub fn is_spare(new: impl AsFd) -> bool {
    is_within(new, 2)
}

/// Whether to keep one without which a writer's exit status may be missed.
pub fn has_room_for_writer(new: impl AsFd) -> bool {
    is_within(new, 6)
}

/// Whether a task may start, whose `weir run` holds this one until it ends.
pub fn has_room_for_task(socket: impl AsFd) -> bool {
    is_within(socket, 7)
}

pub fn are_used_up(error: &std::io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// The paths of what a process has open for reading. None of those files is touched.
pub fn open_for_reading(pid: u32) -> Vec<PathBuf> {
    open_with(pid, libc::S_IRUSR).map(|(_, path)| path).collect()
}

/// The same for writing.
pub fn open_for_writing(pid: u32) -> Vec<PathBuf> {
    open_with(pid, libc::S_IWUSR).map(|(_, path)| path).collect()
}

/// What `pick` makes of each path that a process has open for reading, with the inode that the kernel remembers.
pub fn inputs_of<T>(pid: u32, pick: impl Fn(&Path) -> Option<T>) -> Vec<(T, Option<u64>)> {
    let inode = |link: PathBuf| Some(crate::appends::remembered(link.to_str()?)?.stx_ino);
    open_with(pid, libc::S_IRUSR)
        .filter_map(|(link, path)| Some((pick(&path)?, inode(link))))
        .collect()
}

/// The processes that follow `pid` in a pipeline, each with where its standard output goes.
pub fn piped_from(pid: u32) -> Vec<(u32, PathBuf)> {
    let link =
        |pid: u32, fd: u8| std::fs::read_link(format!("/proc/{pid}/fd/{fd}")).unwrap_or_default();
    let (mut pipes, mut found) = (vec![link(pid, 1)], Vec::new());
    if !is_pipe(&pipes[0]) {
        return found;
    }
    let all = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
    let mut readers =
        Vec::from_iter(all.map(|pid| (pid, link(pid, 0))).filter(|it| is_pipe(&it.1)));
    while let Some(pipe) = pipes.pop() {
        for (pid, _) in readers.extract_if(.., |it| it.1 == pipe) {
            let output = link(pid, 1);
            pipes.push(output.clone());
            found.push((pid, output));
        }
    }
    found
}

/// Whether a process's standard output is a pipe that nobody reads any more.
pub fn has_broken_pipe(pid: u32) -> bool {
    let link = format!("/proc/{pid}/fd/1");
    let is_broken = || {
        std::fs::read_link(&link).ok().filter(|it| is_pipe(it))?;
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let pipe = rustix::fs::open(&link, flags, Mode::empty()).ok()?;
        let mut polled = [PollFd::new(&pipe, PollFlags::OUT)];
        poll(&mut polled, Some(&Timespec::default())).ok()?;
        Some(polled[0].revents().contains(PollFlags::ERR))
    };
    is_broken() == Some(true)
}

fn is_pipe(target: &Path) -> bool {
    target.as_os_str().as_bytes().starts_with(b"pipe:")
}

/// Each descriptor's link in `/proc`, and where that leads.
fn open_with(pid: u32, access: u32) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let links = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    // A link's own mode shows how its descriptor was opened.
    let links = links.filter(move |link| link.metadata().is_ok_and(|it| it.mode() & access != 0));
    links.filter_map(|link| Some((link.path(), std::fs::read_link(link.path()).ok()?)))
}

fn leads_to(pid: u32, descriptor: u8, path: &[u8]) -> bool {
    Target::of(&format!("/proc/{pid}/fd/{descriptor}")).is_some_and(|it| it.ends_with(path))
}

/// Whether a process's standard input is a file whose path ends with `path`.
pub fn is_standard_input(pid: u32, path: &[u8]) -> bool {
    leads_to(pid, 0, path)
}

/// The same for its standard error.
pub fn is_standard_error(pid: u32, path: &[u8]) -> bool {
    leads_to(pid, 2, path)
}
