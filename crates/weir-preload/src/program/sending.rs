//! `sendmsg`. A descriptor that dies in a socket is closed by nobody, so the server is told to expect a `close`.

use core::ffi::c_int;

use super::{is_mounts, kernel};

/// A `struct msghdr`.
#[repr(C)]
pub struct Message {
    _before: [usize; 4],
    control: *const u8,
    control_bytes: usize,
}

/// A `struct cmsghdr`.
#[repr(C)]
struct Control {
    bytes: usize,
    level_and_kind: [c_int; 2],
}

/// `SOL_SOCKET` and `SCM_RIGHTS`.
const RIGHTS: [c_int; 2] = [1, 1];

impl Message {
    /// # Safety
    /// Its control data must be readable.
    unsafe fn tell(&self, count: c_int) {
        let (mut at, mut left) = (self.control, self.control_bytes);
        while !at.is_null() && left >= size_of::<Control>() {
            // SAFETY: passed on to the caller, and that much is left.
            let Control { bytes, level_and_kind } =
                unsafe { at.cast::<Control>().read_unaligned() };
            let Some(data) = bytes.checked_sub(size_of::<Control>()).filter(|_| bytes <= left)
            else {
                return;
            };
            let first = at.wrapping_add(size_of::<Control>()).cast::<c_int>();
            for index in (0..data / size_of::<c_int>()).take_while(|_| level_and_kind == RIGHTS) {
                // SAFETY: it lies within `bytes`.
                let fd = unsafe { first.add(index).read_unaligned() };
                if !kernel::is_read_only(fd) && is_mounts(fd) {
                    let _ = kernel::tell(fd, crate::IS_SENT, count);
                }
            }
            let step = bytes.next_multiple_of(size_of::<usize>());
            (at, left) = (at.wrapping_add(step), left.saturating_sub(step));
        }
    }
}

/// # Safety
/// The message must be valid for the call, which `ask_kernel` makes.
pub unsafe fn run(message: *const Message, ask_kernel: impl FnOnce() -> isize) -> isize {
    // SAFETY: passed on to the caller.
    let tell = |count| unsafe { message.as_ref().inspect(|message| message.tell(count)) };
    tell(1);
    let sent = ask_kernel();
    if sent < 0 {
        tell(-1);
    }
    sent
}
