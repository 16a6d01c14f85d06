//! Sending without a copy, on a connection that is not encrypted.
//!
//! The socket is lent the arena's own pages, through a pipe. The kernel reads them at any time
//! until the peer has them, so each slice is held until the peer has answered a later mark.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::net::SendFlags;
use rustix::pipe::{self, IoSliceRaw, PipeFlags, SpliceFlags};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_data_logic::message::FRAME_BYTES;
use weir_store::Slice;

use super::Link;
use crate::wire::Message;

/// Less than this is copied sooner than the extra calls are made.
const LEAST_BYTES: usize = 128 << 10;
/// A mark costs both ends a wake-up, so it covers this much, or a tick's worth.
const MARK_BYTES: usize = 4 << 20;
/// What is lent cannot be freed, so it is at most this fraction of the node's memory.
const MEMORY_SHARE: u64 = 16;
/// The kernel rations pipe space by user, and the user's programs need theirs.
const MAX_PIPES: usize = 8;

/// What all of a node's links have lent.
pub struct Loans {
    bytes: AtomicU64,
    /// Empty, and closed whenever nothing is on loan.
    spare_pipes: Mutex<Vec<Pipe>>,
    pipe_permits: Arc<Semaphore>,
}

struct Pipe {
    from: OwnedFd,
    to: OwnedFd,
    _permit: OwnedSemaphorePermit,
}

/// The part of a slice that is in a pipe, on its way to the socket.
pub struct Piped {
    pipe: Pipe,
    bytes: usize,
}

/// What one link has lent, oldest first.
#[derive(Default)]
pub struct Lent {
    slices: VecDeque<Slice>,
    /// How many have been given back.
    returned: u64,
    unmarked_bytes: usize,
    /// Whether the kernel may be holding bytes back, for more that were expected to follow.
    is_corked: bool,
}

impl Default for Loans {
    fn default() -> Self {
        let pipe_permits = Arc::new(Semaphore::new(MAX_PIPES));
        Self { bytes: AtomicU64::new(0), spare_pipes: Mutex::default(), pipe_permits }
    }
}

impl Loans {
    fn pipe(&self) -> Option<Pipe> {
        let spare = self.spare_pipes.lock().pop();
        spare.or_else(|| {
            let _permit = self.pipe_permits.clone().try_acquire_owned().ok()?;
            let (from, to) = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
            pipe::fcntl_setpipe_size(&to, FRAME_BYTES).ok()?;
            Some(Pipe { from, to, _permit })
        })
    }
}

impl Link {
    pub(super) fn may_lend(&self, len: usize) -> bool {
        let limit_bytes = self.links.net.settings().memory_bytes / MEMORY_SHARE;
        len >= LEAST_BYTES && self.links.loans.bytes.load(Relaxed) + len as u64 <= limit_bytes
    }

    /// Puts as much of `slice` as fits in a pipe. Without one, it must be sent the ordinary way.
    pub(super) fn lend(&self, slice: Slice) -> Option<Piped> {
        let loans = &self.links.loans;
        let pipe = loans.pipe()?;
        let pages = [IoSliceRaw::from_slice(&slice)];
        // SAFETY: given a pipe's writing end, the call only reads the pages. They stay unchanged
        // while the slice is held below. If the link breaks first, the frame's checksum guards them.
        let bytes = unsafe { pipe::vmsplice(&pipe.to, &pages, SpliceFlags::NONBLOCK) }.ok()?;
        loans.bytes.fetch_add(slice.len() as u64, Relaxed);
        let mut lent = self.lent.lock();
        lent.unmarked_bytes += bytes;
        lent.slices.push_back(slice);
        drop(lent);
        self.mark_after(MARK_BYTES);
        Some(Piped { pipe, bytes })
    }

    /// Moves bytes from the pipe to the socket, and gives the pipe back once it is empty.
    pub(super) fn poll_drain(
        &self,
        tcp: &TcpStream,
        piped: &mut Option<Piped>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<usize>> {
        let Some(Piped { pipe, bytes }) = piped else { return Poll::Ready(Ok(0)) };
        // A frame's last few bytes would otherwise cost a packet of their own.
        let is_followed = !self.queue.lock().ready.is_empty();
        self.lent.lock().is_corked |= is_followed;
        let mut flags = SpliceFlags::NONBLOCK;
        flags.set(SpliceFlags::MORE, is_followed);
        let splice = || pipe::splice(&pipe.from, None, tcp, None, *bytes, flags);
        let moved = ready!(poll_call(tcp, cx, splice))?;
        *bytes -= moved;
        if let Some(empty) = piped.take_if(|piped| piped.bytes == 0) {
            self.links.loans.spare_pipes.lock().push(empty.pipe);
        }
        Poll::Ready(Ok(moved))
    }

    /// Has the kernel send what it holds back, now that nothing follows.
    pub(super) fn uncork(&self, tcp: &TcpStream) -> io::Result<()> {
        let was_corked = std::mem::take(&mut self.lent.lock().is_corked);
        if was_corked { tcp.set_nodelay(true) } else { Ok(()) }
    }

    /// Messages go out between batches, so the mark follows every byte that it covers.
    pub(super) fn mark_after(&self, least_bytes: usize) {
        let mut lent = self.lent.lock();
        if lent.unmarked_bytes >= least_bytes {
            lent.unmarked_bytes = 0;
            let mark = lent.returned + lent.slices.len() as u64;
            drop(lent);
            self.send(&Message::Mark(mark));
        }
    }

    /// Takes back the slices before `mark`.
    pub(super) fn take_back(&self, mark: u64) {
        let (loans, mut lent) = (&self.links.loans, self.lent.lock());
        let count = mark.saturating_sub(lent.returned).min(lent.slices.len() as u64);
        lent.returned += count;
        let bytes = lent.slices.drain(..count as usize).map(|slice| slice.len() as u64).sum();
        if loans.bytes.fetch_sub(bytes, Relaxed) == bytes {
            loans.spare_pipes.lock().clear();
        }
    }

    pub(super) fn has_lent(&self) -> bool {
        !self.lent.lock().slices.is_empty()
    }
}

/// Writes a frame's head so that it shares a packet with the bytes that follow.
pub fn poll_head(tcp: &TcpStream, head: &[u8], cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
    poll_call(tcp, cx, || rustix::net::send(tcp, head, SendFlags::MORE | SendFlags::NOSIGNAL))
}

fn poll_call(
    tcp: &TcpStream,
    cx: &mut Context<'_>,
    call: impl Fn() -> rustix::io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(tcp.poll_write_ready(cx))?;
        match tcp.try_io(Interest::WRITABLE, || Ok(call()?)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}
