//! Calls that the kernel answers from the size that it holds, which may be out of date.

use core::ffi::c_int;

use super::{is_mounts, kernel, slots, turns};
use crate::ring::Order;

pub fn seek(fd: c_int, ask_kernel: impl FnOnce() -> i64) -> i64 {
    turns::apart(fd, || {
        correct_offset(fd);
        let offset = ask_kernel();
        slots::has_moved(fd, offset as u64);
        offset
    })
}

/// Comes before a seek. The kernel leaves the offset after an append where it took the end to be.
fn correct_offset(fd: c_int) -> Option<()> {
    // No file that is appended to has a ring.
    super::device().filter(|_| !slots::has_ring(fd) && kernel::appends(fd) && is_mounts(fd))?;
    let offset = kernel::move_offset(fd, 0)?;
    let order = Order { kind: Order::POSITION, offset, ..Order::default() };
    let right = kernel::order_ring(fd, order)?.offset;
    kernel::move_offset(fd, right.wrapping_sub(offset) as isize).map(drop)
}

/// How many of `len` bytes to ask the kernel to copy out of its page cache. It takes a page, padded
/// with zeros, and only then looks at the size, which a write may have raised meanwhile.
///
/// # Safety
/// The offset must be null or valid.
pub unsafe fn safe_to_copy(fd: c_int, offset: *const i64, len: usize) -> usize {
    let left = || {
        let device = super::device()?;
        let file = kernel::identify(fd, c"").filter(|it| it.device() == device && it.is_file())?;
        // SAFETY: passed on to the caller.
        let offset = unsafe { offset.as_ref() }.map(|&offset| offset as u64);
        Some(file.size.saturating_sub(offset.or_else(|| kernel::move_offset(fd, 0))?))
    };
    // At the end, the kernel looks at the size before it takes a page.
    left().map_or(len, |left| len.min(left.max(1) as usize))
}
