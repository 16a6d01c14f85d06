//! A link's incoming half. Bytes go into the arena, or are skipped if there is no room.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::timeout;
use weir_net::Opener;
use weir_store::{Blob, Buffer, crc_join};

use super::Link;
use super::staging::{STAGE_BYTES, Stage};
use crate::salvage;
use crate::wire::{self, Bytes, FRAME_BYTES, HEAD_BYTES, Message};

const BUFFER_BYTES: usize = 16 << 10;
/// How long one frame may hold up the link while the store spills or evicts to make room for it.
/// That is usually enough, and cheaper than having it sent again.
const ROOM_PATIENCE: Duration = Duration::from_millis(20);
/// After such a wait has been in vain, no frame waits for this long.
const IMPATIENCE: Duration = Duration::from_millis(200);
/// Other tasks get this thread after so many bytes.
const TURN_BYTES: usize = 1 << 20;

struct Incoming<'a> {
    /// Large reads pass its buffer by.
    socket: BufReader<Counted<'a>>,
    opener: Option<Opener>,
    waited_in_vain_at: Option<Instant>,
}

/// Tells the link of each byte as it arrives, so that a slow peer is not taken for a silent one.
struct Counted<'a>(OwnedReadHalf, &'a Link);

impl AsyncRead for Counted<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self(socket, link), before) = (&mut *self, out.filled().len());
        ready!(Pin::new(socket).poll_read(cx, out))?;
        link.heard.store(true, Relaxed);
        link.engine.counts.received_bytes.fetch_add((out.filled().len() - before) as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl Incoming<'_> {
    async fn read(&mut self, out: &mut [u8]) -> io::Result<()> {
        match &mut self.opener {
            Some(opener) => opener.read_exact(&mut self.socket, out).await,
            None => self.socket.read_exact(out).await.map(drop),
        }
    }

    async fn fill(&mut self, buffer: &mut Buffer, stage: Option<&mut Stage>) -> io::Result<()> {
        match stage.and_then(|stage| stage.bytes.get_mut(..buffer.len())) {
            Some(staged) => self.read(staged).await.map(|()| buffer.copy_from(staged)),
            None => self.read(buffer).await,
        }
    }

    async fn skip(&mut self, len: usize) -> io::Result<()> {
        let mut ignored = vec![0; len.min(BUFFER_BYTES)];
        for start in (0..len).step_by(BUFFER_BYTES) {
            self.read(&mut ignored[..BUFFER_BYTES.min(len - start)]).await?;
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
    pub(super) async fn receive(
        self: &Arc<Self>,
        socket: OwnedReadHalf,
        opener: Option<Opener>,
    ) -> io::Result<()> {
        let socket = BufReader::with_capacity(BUFFER_BYTES, Counted(socket, self));
        let mut incoming = Incoming { socket, opener, waited_in_vain_at: None };
        let mut turn_bytes = 0;
        loop {
            match incoming.message().await? {
                Message::Bytes(head) => {
                    self.receiving.store(true, Relaxed);
                    self.land(&mut incoming, head).await?;
                    self.receiving.store(false, Relaxed);
                    turn_bytes += head.len as usize;
                }
                message => self.dispatch(message),
            }
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    fn dispatch(self: &Arc<Self>, message: Message) {
        let engine = &self.engine;
        match message {
            Message::Ping => self.send(&Message::Pong),
            Message::Mark(mark) => self.send(&Message::Marked(mark)),
            Message::Marked(mark) => self.take_back(mark),
            Message::Pong | Message::Bytes(_) => {}
            Message::Expects(folders) => engine.placement.expects(self.peer, &folders),
            Message::ToServer(id, message) => {
                engine.update(id, |state, file| state.hear_fetcher(file, self, message));
            }
            Message::ToFetcher(id, message) => {
                engine.update(id, |state, file| state.hear_server(file, self, message));
            }
            Message::ToKeeper(id, session, message) => {
                engine.update(id, |state, file| state.hear_pusher(file, self, session, message));
            }
            Message::ToPusher(id, session, message) => {
                engine.update(id, |state, file| state.hear_keeper(file, self, session, message));
            }
            Message::Salvage { token, id, offset, len } => {
                let link = self.clone();
                engine.spawn(async move {
                    let remains = salvage::remains(&link.engine, id, offset, len).await;
                    link.send(&Message::Salvaged { token, remains });
                });
            }
            Message::Salvaged { token, remains } => {
                if let Some(reply) = self.queue.lock().calls.remove(&token) {
                    let _ = reply.send(remains);
                }
            }
        }
    }

    async fn land(self: &Arc<Self>, incoming: &mut Incoming<'_>, head: Bytes) -> io::Result<()> {
        let file = self.engine.file(head.id);
        let place = file.as_ref().and_then(|file| file.lock().landing_place(self, &head));
        let (Some(file), Some((blob, may_wait))) = (file, place) else {
            return incoming.skip(head.len as usize).await;
        };
        let mut stage = Stage::take(head.len as usize).filter(|_| !file.lock().is_awaited());
        let part_bytes = if stage.is_some() { STAGE_BYTES } else { FRAME_BYTES };
        let mut buffers = reserve(&blob, head.range(), part_bytes);
        if buffers.is_none()
            && may_wait
            && incoming.waited_in_vain_at.is_none_or(|at| at.elapsed() > IMPATIENCE)
            && self.engine.store.room_bytes(blob.class()) > 0
        {
            let _ = timeout(ROOM_PATIENCE, blob.room(head.offset, head.len as usize)).await;
            buffers = reserve(&blob, head.range(), part_bytes);
            incoming.waited_in_vain_at = buffers.is_none().then(Instant::now);
        }
        let Some(mut buffers) = buffers else {
            file.update(|state| state.missed(&file, &blob, &head));
            return incoming.skip(head.len as usize).await;
        };
        let mut crc = None;
        for buffer in &mut buffers {
            incoming.fill(buffer, stage.as_mut()).await?;
            let (right, len) = (buffer.crc(), buffer.len() as u64);
            crc = Some(crc.map_or(right, |left| crc_join(left, right, len)));
        }
        if crc != Some(head.crc) {
            return Err(wire::nonsense("bytes with a wrong checksum"));
        }
        file.land(self, &head, &blob, buffers);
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
