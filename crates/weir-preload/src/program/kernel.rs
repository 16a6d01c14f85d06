//! What the library asks the kernel. None of it reaches a server, except [`order_ring`],
//! [`read_at`], [`move_bytes`], [`refresh_size`], [`tell`] and [`watch`].

use core::ffi::{CStr, c_int, c_void};
use core::mem::MaybeUninit;
use core::sync::atomic::AtomicPtr;
use core::sync::atomic::Ordering::Relaxed;

use super::asking;
use crate::Address;
use crate::board::{WATCH, Watch};
use crate::ring::{LEND, Order};
use crate::sys::{self, call, digits};
use crate::window::LOCK_BYTE;

pub const AT_FDCWD: c_int = -100;
const AT_EMPTY_PATH: usize = 0x1000;
const AT_STATX_DONT_SYNC: usize = 0x4000;
const ACCESS_MODE: usize = 0o3;
pub const O_APPEND: usize = 0o2000;
const F_GETFL: usize = 3;
const F_SETSIG: usize = 10;
const F_GETSIG: usize = 11;
/// The signal that an open file would raise anyway, so naming it changes nothing for a program.
const MARK: usize = 29;

/// A `struct iovec`.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Part {
    pub start: *mut u8,
    pub len: usize,
}

/// The kernel's `struct statx`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Statx {
    _before: [u16; 14],
    mode: u16,
    pub inode: u64,
    pub size: u64,
    _between: [u64; 11],
    device: [u32; 2],
    pub mount_id: u64,
    _after: [u64; 13],
}

impl Statx {
    pub fn is_dir(&self) -> bool {
        self.mode >> 12 == 4
    }

    pub fn is_file(&self) -> bool {
        self.mode >> 12 == 8
    }

    pub fn device(&self) -> u64 {
        device(self.device[0], self.device[1])
    }
}

/// A device's number as `stat` gives it.
pub fn device(major: u32, minor: u32) -> u64 {
    let (major, minor) = (u64::from(major), u64::from(minor));
    (major & !0xfff) << 32 | (major & 0xfff) << 8 | (minor & !0xff) << 12 | minor & 0xff
}

/// What the kernel already knows about a file. An empty `path` means `fd` itself.
pub fn identify(fd: c_int, path: &CStr) -> Option<Statx> {
    const TYPE_AND_INODE: usize = 0x101;
    statx(fd, path, AT_STATX_DONT_SYNC, TYPE_AND_INODE).ok()
}

/// Two open files that agree in this give the same answer to every `pread` and `pwrite`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Likeness {
    /// A `struct file_handle`, which names the FUSE inode. `stat` gives all versions of a file one number.
    handle: [u32; 5],
    mount_id: c_int,
    flags: usize,
}

impl Likeness {
    pub fn fuse_ino(&self) -> u64 {
        u64::from(self.handle[2]) << 32 | u64::from(self.handle[3])
    }
}

pub fn likeness(fd: c_int) -> Option<Likeness> {
    let mut found = Likeness { handle: [12, 0, 0, 0, 0], ..Likeness::default() };
    let (handle, mount_id) = (&raw mut found.handle as usize, &raw mut found.mount_id as usize);
    let arguments = [fd as usize, c"".as_ptr() as usize, handle, mount_id, AT_EMPTY_PATH];
    // SAFETY: the call fills in the mount's id, and as many bytes as the handle says that it has.
    unsafe { call(sys::NAME_TO_HANDLE_AT, arguments) }.ok()?;
    Some(Likeness { flags: fcntl(fd, F_GETFL, 0)?, ..found })
}

/// Has the kernel ask the server for the file's size.
pub fn ask_size(fd: c_int) -> Result<(), c_int> {
    const SIZE: usize = 0x200;
    statx(fd, c"", 0, SIZE).map(drop)
}

pub fn refresh_size(fd: c_int) {
    let _ = ask_size(fd);
}

fn statx(fd: c_int, path: &CStr, flags: usize, mask: usize) -> Result<Statx, c_int> {
    let mut found = Statx::default();
    let (path, flags) = (path.as_ptr() as usize, AT_EMPTY_PATH | flags);
    // SAFETY: the call reads `path` and fills in `found`.
    unsafe { call(sys::STATX, [fd as usize, path, flags, mask, &raw mut found as usize]) }?;
    Ok(found)
}

/// Moves a file's offset in one step, as against all who share it, and returns the new one.
pub fn move_offset(fd: c_int, by: isize) -> Option<u64> {
    const SEEK_CUR: usize = 1;
    // SAFETY: the call takes no pointer.
    Some(unsafe { call(sys::LSEEK, [fd as usize, by as usize, SEEK_CUR]) }.ok()? as u64)
}

fn fcntl(fd: c_int, command: usize, value: usize) -> Option<usize> {
    // SAFETY: none of this module's commands takes a pointer.
    unsafe { call(sys::FCNTL, [fd as usize, command, value]) }.ok()
}

/// Whether a ring may read the file, and whether it may write it. `None` if the kernel would do
/// something for a call that a ring would not.
pub fn plain_access(fd: c_int, known: Option<Likeness>) -> Option<(bool, bool)> {
    const APPEND_SYNC: usize = O_APPEND | 0o10000;
    const ASYNC: usize = 0o20000;
    const RLIMIT_FSIZE: usize = 1;
    let flags = known.map(|it| it.flags).or_else(|| fcntl(fd, F_GETFL, 0));
    let flags = flags.filter(|flags| flags & ASYNC == 0)?;
    let may_write = flags & APPEND_SYNC == 0 && is_unlimited(RLIMIT_FSIZE);
    Some((matches!(flags & ACCESS_MODE, 0 | 2), may_write && matches!(flags & ACCESS_MODE, 1 | 2)))
}

/// Under `ulimit -v`, a whole file's mapping would take what the program needs.
pub fn has_addresses_to_spare() -> bool {
    const RLIMIT_AS: usize = 9;
    is_unlimited(RLIMIT_AS)
}

fn is_unlimited(resource: usize) -> bool {
    let mut limit = [0u64; 2];
    // SAFETY: the call only fills in `limit`.
    let _ = unsafe { call(sys::GETRLIMIT, [resource, &raw mut limit as usize]) };
    limit[0] == u64::MAX
}

pub fn appends(fd: c_int) -> bool {
    fcntl(fd, F_GETFL, 0).is_none_or(|flags| flags & O_APPEND != 0)
}

pub fn is_write_only(fd: c_int) -> bool {
    fcntl(fd, F_GETFL, 0).is_some_and(|flags| flags & ACCESS_MODE == 1)
}

pub fn pid() -> u32 {
    // SAFETY: the call takes nothing.
    unsafe { call(sys::GETPID, []) }.unwrap_or(0) as u32
}

/// `pread` or `pwrite`, except that a thread cannot be cancelled in it.
///
/// # Safety
/// The part must be valid for that call.
pub unsafe fn move_bytes(fd: c_int, writes: bool, part: Part, offset: u64) -> isize {
    let call = if writes { sys::PWRITE } else { sys::PREAD };
    // SAFETY: passed on to the caller.
    unsafe { sys::syscall(call, fd as isize, part.start, part.len, offset) as isize }
}

pub fn is_read_only(fd: c_int) -> bool {
    fcntl(fd, F_GETFL, 0).is_some_and(|flags| flags & ACCESS_MODE == 0)
}

/// # Safety
/// The parts must be the caller's to fill.
pub unsafe fn read_at(fd: c_int, parts: &[Part], offset: u64) -> Option<usize> {
    let arguments = [fd as usize, parts.as_ptr() as usize, parts.len(), offset as usize];
    // SAFETY: passed on to the caller.
    unsafe { call(sys::PREADV, arguments) }.ok()
}

/// Marks an open file. A descriptor's number is free for another thread to take before the server
/// hears of the `close`, and the mark is what tells the two files apart meanwhile.
pub fn mark(fd: c_int) -> bool {
    match fcntl(fd, F_GETSIG, 0) {
        Some(0) => fcntl(fd, F_SETSIG, MARK).is_some(),
        signal => signal == Some(MARK),
    }
}

/// Keeps an open file open until the process ends.
pub fn keep_open(fd: c_int) {
    const F_DUPFD_CLOEXEC: usize = 1030;
    fcntl(fd, F_DUPFD_CLOEXEC, 3);
}

pub fn is_marked(fd: c_int) -> bool {
    fcntl(fd, F_GETSIG, 0) == Some(MARK)
}

pub fn order_ring(fd: c_int, mut order: Order) -> Option<Order> {
    // SAFETY: the call reads and fills in `order`, whose size is part of the command.
    unsafe { call(sys::IOCTL, [fd as usize, LEND as usize, &raw mut order as usize]) }.ok()?;
    Some(order)
}

/// For one of the mount's commands that takes an `i32`, or nothing.
pub fn tell(fd: c_int, command: u32, value: c_int) -> Result<usize, c_int> {
    // SAFETY: the call reads no more than `value`, whose size is part of the command.
    unsafe { call(sys::IOCTL, [fd as usize, command as usize, &raw const value as usize]) }
}

pub fn watch(path: &CStr) -> Option<Watch> {
    let (mut watch, len) = (Watch::default(), size_of::<Watch>());
    let arguments = [path.as_ptr() as usize, WATCH.as_ptr() as usize, &raw mut watch as usize, len];
    // SAFETY: the call reads two C strings, and fills in at most `watch`.
    (unsafe { call(sys::LGETXATTR, arguments) } == Ok(len)).then_some(watch)
}

pub fn cwd(buffer: &mut [MaybeUninit<u8>]) -> Option<&[u8]> {
    // SAFETY: the call fills in as much of `buffer` as it says, which ends with a zero.
    unsafe {
        let len = call(sys::GETCWD, [buffer.as_mut_ptr() as usize, buffer.len()]).ok()?;
        Some(core::slice::from_raw_parts(buffer.as_ptr().cast(), len.checked_sub(1)?))
    }
}

const READ: usize = 1;
const READ_WRITE: usize = 3;
const PRIVATE_ANONYMOUS: usize = 0x22;
const SHARED: usize = 1;
const DONT_FORK: usize = 10;

/// Zeroed memory of the process's own, which is zero again in a forked child.
pub fn map_private(bytes: usize) -> Option<*mut u8> {
    const WIPE_ON_FORK: usize = 18;
    map([0, bytes, READ_WRITE, PRIVATE_ANONYMOUS, usize::MAX, 0], WIPE_ON_FORK)
}

/// A server's memory, which a forked child does not inherit. A lock shows the server that it is mapped.
pub fn map_shared(address: Address, writable: bool) -> Option<*mut u8> {
    let (fd, access) = (open_shared(address, writable)?, if writable { READ_WRITE } else { READ });
    let map = |()| map([0, address.bytes as usize, access, SHARED, fd as usize, 0], DONT_FORK);
    let base = sys::Lock::shared(0, 1).take(fd).and_then(map);
    close(fd);
    base
}

/// A sealed copy, for a window. Its server keeps it for as long as it is mapped.
pub fn map_copy(address: Address) -> Option<Part> {
    const DONT_DUMP: usize = 16;
    let (fd, len) = (open_shared(address, false)?, address.bytes as usize);
    let map = |()| sys::map_huge(len, READ as c_int, SHARED as c_int, fd, 0).ok();
    let start = sys::Lock::shared(LOCK_BYTE, 1).take(fd).and_then(map);
    close(fd);
    for advice in [DONT_FORK, DONT_DUMP] {
        // SAFETY: neither changes a byte.
        let _ = unsafe { call(sys::MADVISE, [start?, len, advice]) };
    }
    Some(Part { start: start? as *mut u8, len })
}

impl Address {
    fn path(self) -> [u8; 64] {
        let mut path = [0; 64];
        let parts = b"/proc/".iter().copied().chain(digits(self.pid));
        let parts = parts.chain(*b"/fd/").chain(digits(self.fd));
        path.iter_mut().zip(parts).for_each(|(to, byte)| *to = byte);
        path
    }

    fn is_of(self, found: Option<Statx>) -> bool {
        found.is_some_and(|found| (found.inode, found.size) == (self.inode, self.bytes))
    }
}

/// The file that holds a server's memory.
pub fn open_shared(address: Address, writable: bool) -> Option<c_int> {
    const CLOEXEC_NONBLOCK_NOCTTY: usize = 0o2_000_000 | 0o4000 | 0o400;
    let (path, flags) = (address.path(), CLOEXEC_NONBLOCK_NOCTTY | if writable { 2 } else { 0 });
    let is_seen =
        CStr::from_bytes_until_nul(&path).is_ok_and(|path| address.is_of(identify(AT_FDCWD, path)));
    let fd = match is_seen {
        // SAFETY: the call only reads `path`.
        true => unsafe { call(sys::OPENAT, [AT_FDCWD as usize, path.as_ptr() as usize, flags]) }
            .ok()? as c_int,
        false => asking::ask_for(address, writable)?,
    };
    if !address.is_of(identify(fd, c"")) {
        close(fd);
        return None;
    }
    Some(fd)
}

/// For a descriptor that the program has not been given.
pub fn close(fd: c_int) {
    // SAFETY: the call takes no pointer.
    let _ = unsafe { call(sys::CLOSE, [fd as usize]) };
}

fn map(arguments: [usize; 6], advice: usize) -> Option<*mut u8> {
    // SAFETY: the kernel chooses an address, so the mapping is new and nothing else uses it.
    unsafe {
        let base = call(sys::MMAP, arguments).ok()?;
        if call(sys::MADVISE, [base, arguments[1], advice]).is_err() {
            unmap(base as *mut u8, arguments[1]);
            return None;
        }
        Some(base as *mut u8)
    }
}

/// # Safety
/// Nothing may use the mapping again.
pub unsafe fn unmap(base: *mut u8, bytes: usize) {
    // SAFETY: passed on to the caller.
    let _ = unsafe { call(sys::MUNMAP, [base as usize, bytes]) };
}

/// Changes the pointers in a library's table that have these values, and leaves its pages as writable as they
/// were. That differs between releases of glibc. If the kernel refuses, the pointers stay.
pub fn overwrite(table: &[AtomicPtr<c_void>], changes: &[(*mut c_void, *mut c_void)]) {
    const PRIVATE_WAKE_OP: usize = 128 | 5;
    const ADD_ZERO: usize = 1 << 28;
    let page_of = |it: &AtomicPtr<_>| it.as_ptr() as usize & !(sys::getpagesize() as usize - 1);
    for part in table.chunk_by(|a, b| page_of(a) == page_of(b)) {
        let change = || {
            for place in part.iter().filter(|it| !it.load(Relaxed).is_null()) {
                let new = changes.iter().find(|(old, _)| *old == place.load(Relaxed));
                new.inspect(|(_, new)| place.store(*new, Relaxed));
            }
        };
        let at = part.as_ptr() as usize;
        // SAFETY: adding zero changes nothing, and only tells whether the word can be written.
        let probe = unsafe { call(sys::FUTEX, [at, PRIVATE_WAKE_OP, 0, 0, at, ADD_ZERO]) };
        // SAFETY: the page holds data, and stays readable.
        let allow = |access| unsafe { call(sys::MPROTECT, [page_of(&part[0]), 1, access]) };
        if probe.is_ok() {
            change();
        } else if probe == Err(sys::EFAULT) && allow(READ_WRITE).is_ok() {
            change();
            let _ = allow(READ);
        }
    }
}
