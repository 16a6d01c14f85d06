//! Handing descriptors to the next server: the two of the [kept mount](weir_mount::Kept), and after
//! `weir restart` perhaps the [keeper's lock](crate::data_dir::lock_as_keeper).

use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::io::{FdFlags, fcntl_setfd};

/// Their numbers, with commas between. It keeps this form in every release.
const VARIABLE: &str = "WEIR_INHERITED";

#[derive(Default)]
pub(super) struct Inherited {
    pub mount: Option<[OwnedFd; 2]>,
    pub lock: Option<OwnedFd>,
}

/// They must stay open until the command has started.
pub(super) fn pass_on<'d>(
    command: &mut Command,
    descriptors: impl Iterator<Item = BorrowedFd<'d>>,
) {
    let numbers = Vec::from_iter(descriptors.map(|it| it.as_raw_fd()));
    command.env(VARIABLE, Vec::from_iter(numbers.iter().map(RawFd::to_string)).join(","));
    let keep_open = move || {
        // SAFETY: the caller keeps them open.
        let keep = |&it| fcntl_setfd(unsafe { BorrowedFd::borrow_raw(it) }, FdFlags::empty());
        Ok(numbers.iter().try_for_each(keep)?)
    };
    // SAFETY: `keep_open` only makes system calls.
    unsafe { command.pre_exec(keep_open) };
}

/// It must come before this process opens anything.
pub(super) fn inherit() -> Inherited {
    let take = |number: &str| {
        let number: RawFd = number.parse().ok().filter(|&it| it > 2)?;
        // SAFETY: this fails for one that is not open, and nothing else here knows of one that is.
        unsafe {
            (libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC) == 0)
                .then(|| OwnedFd::from_raw_fd(number))
        }
    };
    let numbers = std::env::var(VARIABLE).unwrap_or_default();
    let mut descriptors = numbers.split(',').map_while(take);
    let mount = descriptors.next().zip(descriptors.next()).map(Into::into);
    Inherited { mount, lock: descriptors.next() }
}
