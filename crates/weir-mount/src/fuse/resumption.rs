//! Serving a connection that an earlier server has begun.
//!
//! fuser starts every session with the kernel's INIT, which comes only once. So it is shown that request
//! again on a socket, and the device is then put in the socket's place.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use fuser::{Config, Session};
use rustix::io::{DupFlags, dup3};

use crate::fuse::dispatch::Edge;
use crate::kept::{Offer, clone_device};

const INIT: u32 = 26;
const MAJOR_VERSION: u32 = 7;
const READ_AHEAD_BYTES: u32 = 128 << 10;
/// Says that the request has a second word of capabilities.
const INIT_EXT: u32 = 1 << 30;

pub(super) fn resume(
    edge: Edge,
    device: BorrowedFd<'_>,
    config: Config,
) -> io::Result<Session<Edge>> {
    let (kernel, ours) = UnixDatagram::pair()?;
    kernel.send(&init_request(edge.fs.kept.offer()))?;
    let session = Session::from_fd(edge, ours.into(), config.acl, config)?;
    // SAFETY: the session keeps the descriptor open and uses it in no other thread yet, and this never closes it.
    let mut place = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(session.as_fd().as_raw_fd()) });
    dup3(clone_device(device)?, &mut place, DupFlags::CLOEXEC)?;
    Ok(session)
}

/// A `fuse_in_header` and a `fuse_init_in`, which have ten and sixteen words.
fn init_request(Offer { minor_version, capabilities }: Offer) -> Vec<u8> {
    let mut words = [0; 26];
    (words[0], words[1]) = (size_of_val(&words) as u32, INIT);
    let (low, high) = (capabilities as u32, (capabilities >> 32) as u32);
    let low = if high == 0 { low } else { low | INIT_EXT };
    words[10..15].copy_from_slice(&[MAJOR_VERSION, minor_version, READ_AHEAD_BYTES, low, high]);
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}
