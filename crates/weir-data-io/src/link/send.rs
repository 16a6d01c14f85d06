//! A link's outgoing half: messages first, then each ready file in turn, straight from the arena.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use tokio::io::{AsyncWrite, WriteHalf};
use tokio::net::tcp::OwnedWriteHalf;
use weir_core::GenId;
use weir_data_logic::message::Purpose;
use weir_net::Conn;
use weir_store::{Slice, Slices};

use super::{Link, Sender};
use crate::wire::{Bytes, Message};

/// A batch is closed once it has this much. It pins that memory until the socket has taken it.
const BATCH_BYTES: usize = 512 << 10;
const BATCH_PARTS: usize = 64;
/// A write that comes this long after the link's last is sent by the writer's own thread. Closer
/// ones are left to the link's task, and so gather into batches.
const LONE_GAP: Duration = Duration::from_micros(100);

pub(super) enum Socket {
    Plain(OwnedWriteHalf),
    Encrypted(WriteHalf<Conn>),
}

pub(super) struct Outgoing {
    socket: Socket,
    batch: Batch,
    /// The sending task's, so that it finishes what another thread could not.
    waker: Waker,
    last_write: Instant,
}

/// Frames on their way into the socket.
#[derive(Default)]
pub struct Batch {
    messages: Vec<u8>,
    parts: VecDeque<Part>,
    bytes: usize,
    /// How much of the first part has been written.
    written: usize,
}

enum Part {
    Messages(Range<usize>),
    Slice(Slice),
}

impl Batch {
    pub fn message(&mut self, message: &Message) {
        self.extend(|out| message.encode(out));
    }

    pub fn frames(&mut self, id: GenId, purpose: Purpose, mut offset: u64, slices: Slices) {
        for slice in slices {
            let (len, crc) = (slice.len() as u32, slice.crc());
            self.message(&Message::Bytes(Bytes { id, purpose, offset, len, crc }));
            offset += u64::from(len);
            self.bytes += slice.len();
            self.parts.push_back(Part::Slice(slice));
        }
    }

    fn extend(&mut self, add: impl FnOnce(&mut Vec<u8>)) {
        let start = self.messages.len();
        add(&mut self.messages);
        let end = self.messages.len();
        self.bytes += end - start;
        match self.parts.back_mut() {
            Some(Part::Messages(last)) => last.end = end,
            _ if start < end => self.parts.push_back(Part::Messages(start..end)),
            _ => {}
        }
    }

    fn is_full(&self) -> bool {
        self.bytes >= BATCH_BYTES || self.parts.len() >= BATCH_PARTS
    }

    fn part<'a>(&'a self, part: &'a Part) -> &'a [u8] {
        match part {
            Part::Messages(range) => &self.messages[range.clone()],
            Part::Slice(slice) => slice,
        }
    }

    fn unwritten(&self) -> SmallVec<[IoSlice<'_>; 8]> {
        let skips = std::iter::once(self.written).chain(std::iter::repeat(0));
        let parts = self.parts.iter().zip(skips);
        parts.map(|(part, skip)| IoSlice::new(&self.part(part)[skip..])).collect()
    }

    fn advance(&mut self, written: usize) {
        self.written += written;
        while let Some(len) = self.parts.front().map(|part| self.part(part).len()) {
            if self.written < len {
                return;
            }
            self.written -= len;
            self.parts.pop_front();
        }
        self.messages.clear();
        self.messages.shrink_to(4096);
        self.bytes = 0;
    }
}

impl Link {
    /// Starts a task on this thread, which ends when the link is closed.
    pub(super) fn start_sending(self: &Arc<Self>, socket: Socket) {
        let link = self.clone();
        tokio::spawn(async move {
            let _closer = Closer(&link);
            let waker = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
            let (batch, last_write) = (Batch::default(), Instant::now());
            *link.outgoing.lock() = Some(Outgoing { socket, batch, waker, last_write });
            while poll_fn(|cx| link.poll_batch(cx)).await.is_ok() {
                tokio::task::yield_now().await;
            }
        });
    }

    /// Ready after each full batch, so that other links get their turn on this thread.
    fn poll_batch(self: &Arc<Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut outgoing = self.outgoing.lock();
        let Some(outgoing) = &mut *outgoing else { return Poll::Ready(Err(closed())) };
        loop {
            {
                let mut queue = self.queue.lock();
                if self.is_dead() {
                    return Poll::Ready(Err(closed()));
                }
                queue.sleeper = Some(cx.waker().clone());
            }
            if !self.sending.load(Relaxed) {
                self.fill(&mut outgoing.batch);
                if outgoing.batch.parts.is_empty() {
                    return Poll::Pending;
                }
            }
            let was_full = outgoing.batch.is_full();
            ready!(self.poll_write(&mut outgoing.socket, &mut outgoing.batch, cx))?;
            outgoing.last_write = Instant::now();
            if was_full {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn fill(self: &Arc<Self>, batch: &mut Batch) {
        self.take_messages(batch);
        while !batch.is_full() {
            let Some(file) = self.queue.lock().ready.pop_front() else { return };
            file.transmit(self, batch);
        }
    }

    pub fn take_messages(&self, batch: &mut Batch) {
        let queued = &mut self.queue.lock().messages;
        batch.extend(|out| out.append(queued));
        queued.shrink_to(4096);
    }

    fn poll_write(
        &self,
        socket: &mut Socket,
        batch: &mut Batch,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        self.sending.store(true, Relaxed);
        while !batch.parts.is_empty() {
            let written = ready!(match socket {
                Socket::Plain(tcp) => Pin::new(tcp).poll_write_vectored(cx, &batch.unwritten()),
                Socket::Encrypted(tls) => Pin::new(tls).poll_write_vectored(cx, &batch.unwritten()),
            })?;
            if written == 0 {
                return Poll::Ready(Err(closed()));
            }
            batch.advance(written);
            self.sent_bytes.fetch_add(written as u64, Relaxed);
            self.links.sent_bytes.fetch_add(written as u64, Relaxed);
        }
        if let Socket::Encrypted(tls) = socket {
            ready!(Pin::new(tls).poll_flush(cx))?;
        }
        self.sending.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    /// Gives `file` a turn to send: on this thread if the link is idle, to save waking another.
    pub fn send_now(self: &Arc<Self>, file: Arc<dyn Sender>) {
        if let Some(mut outgoing) = self.outgoing.try_lock()
            && let Some(Outgoing { socket, batch, waker, last_write }) = &mut *outgoing
            && !self.sending.load(Relaxed)
            && last_write.elapsed() > LONE_GAP
        {
            file.transmit(self, batch);
            let result = self.poll_write(socket, batch, &mut Context::from_waker(waker));
            *last_write = Instant::now();
            if let Poll::Ready(Err(_)) = result {
                self.close();
            }
        } else {
            self.enqueue(file);
        }
    }
}

fn closed() -> io::Error {
    ErrorKind::BrokenPipe.into()
}

/// Releases the socket and the batch's memory, however the sending task ends.
struct Closer<'a>(&'a Link);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.close();
        *self.0.outgoing.lock() = None;
    }
}
