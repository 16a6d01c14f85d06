//! Asking a server for its memory through a socket, where `/proc` does not show that server, as in a container.

use core::ffi::c_int;

use crate::sys::{self, call};
use crate::{Address, SOCKET_PREFIX};

const UNIX: usize = 1;
const STREAM_CLOEXEC: usize = 1 | 0o2_000_000;
const SOCKET_LEVEL: usize = 1;
const PEER: usize = 17;
const TIME_LIMITS: [usize; 2] = [20, 21];
const NO_SIGNAL: usize = 0x4000;
const RECEIVE_CLOEXEC: usize = 0x4000_0000;
/// Seconds and microseconds.
static PATIENCE: [u64; 2] = [10, 0];

/// The file that holds the memory.
pub fn ask_for(address: Address, writable: bool) -> Option<c_int> {
    // SAFETY: the call takes no pointer.
    let socket = unsafe { call(sys::SOCKET, [UNIX, STREAM_CLOEXEC]) }.ok()?;
    let fd = connect(socket, address.pid).and_then(|()| exchange(socket, address, writable));
    // SAFETY: the same.
    let _ = unsafe { call(sys::CLOSE, [socket]) };
    fd
}

/// Any user can take an abstract name, so the listener must be seen to be this one.
fn connect(socket: usize, pid: u64) -> Option<()> {
    let letters = (UNIX as u16).to_ne_bytes().into_iter().chain([0]).chain(SOCKET_PREFIX.bytes());
    let mut name = [0; 64];
    let len = name.iter_mut().zip(letters.chain(sys::digits(pid))).map(|(to, it)| *to = it).count();
    let (mut peer, mut peer_bytes) = ([0u32; 3], size_of::<[u32; 3]>() as u32);
    let (peer_at, peer_bytes) = (&raw mut peer as usize, &raw mut peer_bytes as usize);
    // SAFETY: each call reads or fills in as much as it is told.
    unsafe {
        for limit in TIME_LIMITS {
            let patience = PATIENCE.as_ptr() as usize;
            call(sys::SETSOCKOPT, [socket, SOCKET_LEVEL, limit, patience, size_of_val(&PATIENCE)])
                .ok()?;
        }
        restarted(|| call(sys::CONNECT, [socket, name.as_ptr() as usize, len]))?;
        call(sys::GETSOCKOPT, [socket, SOCKET_LEVEL, PEER, peer_at, peer_bytes]).ok()?;
        (call(sys::GETEUID, []) == Ok(peer[1] as usize)).then_some(())
    }
}

fn exchange(socket: usize, address: Address, writable: bool) -> Option<c_int> {
    let (question, mut answer) = ([address.fd, address.inode, writable.into()], 0u8);
    let part = [&raw mut answer as usize, 1];
    // A `struct cmsghdr`, with room for one descriptor, and a `struct msghdr`.
    let mut control = [0usize; 3];
    let mut message = [0, 0, &raw const part as usize, 1, &raw mut control as usize, 20, 0];
    let asked = [socket, question.as_ptr() as usize, size_of_val(&question), NO_SIGNAL];
    let received = [socket, &raw mut message as usize, RECEIVE_CLOEXEC];
    // SAFETY: the first call reads `question`, and the second fills in `message` and what that points to.
    unsafe {
        restarted(|| call(sys::SENDTO, asked))?;
        restarted(|| call(sys::RECVMSG, received))?;
    }
    (control[0] != 0).then_some(control[2] as c_int)
}

fn restarted(call: impl Fn() -> Result<usize, c_int>) -> Option<usize> {
    core::iter::repeat_with(call).find(|result| *result != Err(sys::EINTR))?.ok()
}
