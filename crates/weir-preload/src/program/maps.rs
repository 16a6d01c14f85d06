//! Mapping a server's sealed copy of a committed file, in place of the mount's pages.

use core::ffi::c_int;

use super::{is_mounts, kernel, originals};
use crate::ring::{LEAST_SEALED_BYTES, Order};
use crate::sys::{self, Lock};

pub const SHARED: c_int = 1;
pub const PRIVATE: c_int = 2;
const READ: c_int = 1;
const READ_WRITE: c_int = 3;
const NO_RESERVE_POPULATE: c_int = 0xc000;

/// For a call that leaves the address to the kernel. `None` leaves the call to it too, with any error.
pub fn map_sealed(
    len: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: i64,
) -> Option<usize> {
    let kind = (access, flags & !NO_RESERVE_POPULATE);
    let only_reads = matches!(kind, (READ, SHARED) | (READ | READ_WRITE, PRIVATE));
    let offset = u64::try_from(offset).ok().filter(|at| at % sys::getpagesize() as u64 == 0)?;
    let is_large = len as u64 >= LEAST_SEALED_BYTES;
    (is_large && only_reads && originals::is_last() && is_mounts(fd)).then_some(())?;
    let order = Order { kind: Order::MAP, offset, call_bytes: len as u64, ..Order::default() };
    let Order { ring: address, offset: byte, .. } = kernel::order_ring(fd, order)?;
    let memory = kernel::open_shared(address, false)?;
    // Until the lock, the server could let go of the copy, or let the task change the file.
    let is_still_lent = |_: &()| {
        kernel::order_ring(fd, Order { ring: address, ..order })
            .is_some_and(|it| it.ring == address)
    };
    let locked = Lock::shared(byte, 1).take(memory).filter(is_still_lent);
    let mapped = locked.and_then(|()| sys::map_huge(len, access, flags, memory, offset).ok());
    kernel::close(memory);
    mapped
}
