//! Opening a file with no request, by taking its descriptor from the [shelf](crate::shelf).

use core::ffi::{CStr, c_char, c_int};
use core::ptr::null_mut;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};

use super::guarded::Lazy;
use super::kernel::{self, AT_FDCWD};
use super::{is_mounts, originals, polls};
use crate::Address;
use crate::shelf::{FIND, Offer, Shelf};
use crate::sys::{self, call};

pub const O_CLOEXEC: c_int = 0o2_000_000;
const O_NOCTTY: c_int = 0o400;
const EPERM: c_int = 1;
/// A process asks for its task's shelf at its 2nd, 4th, 8th… file and its 1st, 2nd, 4th… listing, and then this often.
const ASK_EVERY: u32 = 256;
/// How long a call waits for the server to take in a change. A request would wait for the same.
const PATIENCE_NS: u64 = 100_000;

#[repr(C)]
struct Known {
    /// It stays mapped for as long as the process lasts.
    shelf: AtomicPtr<Shelf>,
    is_settled: AtomicBool,
}

static KNOWN: Lazy<Known> = Lazy::new();
static LISTINGS: AtomicU32 = AtomicU32::new(0);
static OPENS: AtomicU32 = AtomicU32::new(0);

/// Whether the holder's descriptors are what these flags ask for.
fn is_plain(flags: c_int) -> bool {
    flags & !(O_CLOEXEC | O_NOCTTY) == 0 && originals::is_last() && super::device().is_some()
}

/// Comes after an `open` that the kernel has answered.
pub fn count(fd: c_int, flags: c_int) -> Option<()> {
    is_plain(flags).then(|| look_for_shelf(fd, &OPENS, 2))?
}

/// Comes as a listing is closed. On a busy mount, two opens would take as long as a thousand from the shelf.
pub fn count_listing(fd: c_int) -> Option<()> {
    is_plain(0).then(|| look_for_shelf(fd, &LISTINGS, 1))?
}

fn look_for_shelf(fd: c_int, calls: &AtomicU32, first_call: u32) -> Option<()> {
    let is_settled = KNOWN.get().is_some_and(|known| known.is_settled.load(Relaxed));
    (!is_settled && fd >= 0 && is_mounts(fd)).then_some(())?;
    let calls = calls.fetch_add(1, Relaxed).wrapping_add(1);
    let is_due = calls >= first_call && calls.is_power_of_two() || calls.is_multiple_of(ASK_EVERY);
    (is_due && !is_filtered()).then_some(())?;
    let (address, known) = (find()?, KNOWN.get_or_make()?);
    if !known.is_settled.swap(true, Relaxed) && address.bytes >= size_of::<Shelf>() as u64 {
        known.shelf.store(kernel::map_shared(address, true)?.cast(), Release);
    }
    Some(())
}

/// A seccomp filter may kill a process for `pidfd_getfd`.
fn is_filtered() -> bool {
    const GET_SECCOMP: usize = 21;
    // SAFETY: the call takes no pointer.
    unsafe { call(sys::PRCTL, [GET_SECCOMP]) }.is_ok_and(|mode| mode != 0)
}

fn find() -> Option<Address> {
    let (mut found, len) = (Address::default(), size_of::<Address>());
    let (mount, name) = (super::mount()?.as_ptr() as usize, FIND.as_ptr() as usize);
    // SAFETY: the call reads two C strings, and fills in at most `found`.
    let asked = unsafe { call(sys::LGETXATTR, [mount, name, &raw mut found as usize, len]) };
    (asked == Ok(len)).then_some(found)
}

/// # Safety
/// The path must be null, or a C string.
pub unsafe fn take(dir_fd: c_int, path: *const c_char, flags: c_int) -> Option<c_int> {
    let known = KNOWN.get().filter(|_| is_plain(flags) && !path.is_null())?;
    // SAFETY: see `Known`.
    let shelf = unsafe { known.shelf.load(Acquire).as_ref() }?;
    shelf.is_open(sys::coarse_ns()).then_some(())?;
    // SAFETY: passed on to the caller.
    let (key, is_relative) = polls::path_digest(dir_fd, unsafe { CStr::from_ptr(path) })?;
    let offer = shelf.find(key)?;
    originals::test_cancel();
    // In another namespace, the path or the holder's id may mean something else.
    let start = kernel::identify(AT_FDCWD, if is_relative { c"" } else { super::mount()? })?;
    let copied = copy(&offer, flags);
    if matches!(copied, Err(EPERM | sys::ENOSYS)) {
        known.shelf.store(null_mut(), Relaxed);
    }
    let fd = copied.ok()?;
    let is_it = |it: kernel::Statx| (it.mount_id, it.inode) == (start.mount_id, offer.inode);
    if kernel::identify(fd, c"").is_some_and(is_it) && offer.claim(once_current(shelf)) {
        return Some(fd);
    }
    kernel::close(fd);
    None
}

/// Gives the time.
fn once_current(shelf: &Shelf) -> u64 {
    let began_ns = sys::fine_ns();
    let mut now_ns = began_ns;
    while shelf.is_behind() && now_ns < began_ns + PATIENCE_NS {
        core::hint::spin_loop();
        now_ns = sys::fine_ns();
    }
    now_ns
}

/// The copy gets the lowest free number, as from `open`.
fn copy(offer: &Offer<'_>, flags: c_int) -> Result<c_int, c_int> {
    // SAFETY: the calls take no pointer, and both descriptors are this function's own.
    unsafe {
        let lowest = call(sys::PIDFD_OPEN, [offer.pid as usize])?;
        let moved = call(sys::PIDFD_GETFD, [lowest, offer.fd as usize]).and_then(|copy| {
            let moved = call(sys::DUP3, [copy, lowest, (flags & O_CLOEXEC) as usize]);
            kernel::close(copy as c_int);
            moved
        });
        moved.map(|fd| fd as c_int).inspect_err(|_| kernel::close(lowest as c_int))
    }
}
