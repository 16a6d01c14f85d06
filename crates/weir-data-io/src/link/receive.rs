//! A link's incoming half. Bytes go into the arena, or are skipped if there is no room.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use weir_data_logic::message::FRAME_BYTES;
use weir_store::{Blob, Buffer, Class, crc_join};

use super::staging::{STAGE_BYTES, Stage};
use super::window::Window;
use super::{Landing, Link};
use crate::wire::{self, Bytes, HEAD_BYTES, Message};

const BUFFER_BYTES: usize = 16 << 10;
/// How long one frame may hold up the link while the store spills or evicts to make room for it.
/// That is usually enough, and cheaper than having it sent again.
const ROOM_PATIENCE: Duration = Duration::from_millis(20);
/// The same for a second copy that lacks only memory. A busy disk takes this long for a batch, and
/// meanwhile TCP holds the sender back, where skipping would waste all that is on its way.
const SPILL_PATIENCE: Duration = Duration::from_millis(200);
/// After such a wait has been in vain, no frame waits for this long.
const IMPATIENCE: Duration = Duration::from_millis(200);
/// Other tasks get this thread after so many bytes.
const TURN_BYTES: usize = 1 << 20;

struct Incoming<'a, R> {
    link: &'a Link,
    socket: R,
    window: Window,
    buffer: Box<[u8]>,
    unread: Range<usize>,
    waited_in_vain_at: Option<Instant>,
}

impl<R: AsyncRead + Unpin> Incoming<'_, R> {
    /// Fills `out`, without the buffer where that saves a copy of any size.
    async fn read(&mut self, mut out: &mut [u8]) -> io::Result<()> {
        while !out.is_empty() {
            let count = if self.unread.is_empty() && out.len() >= BUFFER_BYTES {
                self.link.count(self.socket.read(out).await?)?
            } else {
                let taken = self.take(out.len()).await?;
                out[..taken.len()].copy_from_slice(taken);
                taken.len()
            };
            out = &mut out[count..];
        }
        Ok(())
    }

    async fn fill(&mut self, buffer: &mut Buffer, stage: Option<&mut Stage>) -> io::Result<()> {
        match stage.and_then(|stage| stage.bytes.get_mut(..buffer.len())) {
            Some(staged) => self.read(staged).await.map(|()| buffer.copy_from(staged)),
            None => self.read(buffer).await,
        }
    }

    /// Between one and `most` bytes.
    async fn take(&mut self, most: usize) -> io::Result<&[u8]> {
        if self.unread.is_empty() {
            self.unread = 0..self.link.count(self.socket.read(&mut self.buffer).await?)?;
        }
        let start = self.unread.start;
        self.unread.start += most.min(self.unread.len());
        Ok(&self.buffer[start..self.unread.start])
    }

    async fn skip(&mut self, mut len: usize) -> io::Result<()> {
        while len > 0 {
            len -= self.take(len).await?.len();
        }
        Ok(())
    }

    async fn message(&mut self) -> io::Result<Message> {
        let mut head = [0; HEAD_BYTES];
        self.read(&mut head).await?;
        let (len, crc) = wire::parse_head(&head)?;
        let mut message = SmallVec::<[u8; 128]>::from_elem(0, len);
        self.read(&mut message).await?;
        Message::decode(&message, crc)
    }
}

impl Link {
    fn count(&self, received: usize) -> io::Result<usize> {
        self.received_bytes.fetch_add(received as u64, Relaxed);
        self.links.received_bytes.fetch_add(received as u64, Relaxed);
        if received == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(received) }
    }

    pub fn count_new(&self, bytes: u64) {
        self.links.new_bytes.fetch_add(bytes, Relaxed);
    }

    pub(super) async fn receive(
        self: &Arc<Self>,
        socket: impl AsyncRead + Unpin,
        window: Window,
    ) -> io::Result<()> {
        let buffer = vec![0; BUFFER_BYTES].into();
        let mut incoming =
            Incoming { link: self, socket, window, buffer, unread: 0..0, waited_in_vain_at: None };
        let _attached = self.probe.attach(incoming.window.socket);
        let mut turn_bytes = 0;
        loop {
            match incoming.message().await? {
                Message::Bytes(head) => {
                    self.receiving.store(true, Relaxed);
                    self.land(&mut incoming, head).await?;
                    self.receiving.store(false, Relaxed);
                    turn_bytes += head.len as usize;
                }
                Message::Marked(id, mark) => self.links.users.marked(id, mark).await,
                message => self.dispatch(message),
            }
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    fn dispatch(self: &Arc<Self>, message: Message) {
        match message {
            Message::Ping => self.send(&Message::Pong),
            Message::Pong | Message::Bytes(_) | Message::Marked(..) => {}
            Message::File(..)
            | Message::Salvage { .. }
            | Message::PutOnDisk { .. }
            | Message::Verify { .. }
            | Message::Bequeath { .. }
            | Message::ProtectHeirs { .. }
            | Message::TakeRemains { .. } => {
                self.links.users.hear(self, message);
            }
            Message::Salvaged { token, reply: answer } => {
                if let Some(reply) = self.queue.lock().calls.remove(&token) {
                    let _ = reply.send(answer);
                }
            }
        }
    }

    async fn land(
        self: &Arc<Self>,
        incoming: &mut Incoming<'_, impl AsyncRead + Unpin>,
        head: Bytes,
    ) -> io::Result<()> {
        let Some(Landing { file, blob, may_wait, is_awaited, is_read }) =
            self.links.users.landing(self, &head)
        else {
            return incoming.skip(head.len as usize).await;
        };
        let mut stage = Stage::take(head.len as usize).filter(|_| !is_awaited);
        let part_bytes = if stage.is_some() { STAGE_BYTES } else { FRAME_BYTES };
        let mut buffers = reserve(&blob, head.range(), part_bytes);
        if buffers.is_none()
            && may_wait
            && incoming.waited_in_vain_at.is_none_or(|at| at.elapsed() > IMPATIENCE)
        {
            let is_second = matches!(blob.class(), Class::Second { .. });
            let patience = if is_second { SPILL_PATIENCE } else { ROOM_PATIENCE };
            let _ = timeout(patience, blob.room(head.offset, head.len as usize)).await;
            buffers = reserve(&blob, head.range(), part_bytes);
            incoming.waited_in_vain_at = buffers.is_none().then(Instant::now);
        }
        let Some(mut buffers) = buffers else {
            file.land(self, &head, &blob, None);
            return incoming.skip(head.len as usize).await;
        };
        let arriving = self.links.intake.admit(
            self.peer,
            blob.class(),
            is_read,
            head.len,
            &mut incoming.window,
        );
        let mut crc = None;
        for buffer in &mut buffers {
            incoming.fill(buffer, stage.as_mut()).await?;
            let (right, len) = (buffer.crc(), buffer.len() as u64);
            crc = Some(crc.map_or(right, |left| crc_join(left, right, len)));
        }
        drop(arriving);
        if crc != Some(head.crc) {
            return Err(wire::nonsense("bytes with a wrong checksum"));
        }
        file.land(self, &head, &blob, Some(buffers));
        Ok(())
    }
}

fn reserve(
    blob: &Arc<Blob>,
    mut range: Range<u64>,
    part_bytes: usize,
) -> Option<SmallVec<[Buffer; 2]>> {
    let mut buffers = SmallVec::new();
    while !range.is_empty() {
        let buffer =
            blob.buffer(range.start, part_bytes.min((range.end - range.start) as usize)).ok()?;
        range.start += buffer.len() as u64;
        buffers.push(buffer);
    }
    Some(buffers)
}
