//! The middle of the bare chain: recycled blocks, a thread that sends them and one that receives.
//!
//! A block travels as its length and its bytes. An empty one is an end-of-file.

use std::io::{self, BufReader, IoSlice, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::mpsc::{self, sync_channel};
use std::thread;

/// Few enough to stay in the cache, and enough that no stage waits for its neighbour's wake-up.
const BLOCKS: usize = 8;

/// One end of a loop of blocks: it takes them from the other end, uses them and hands them back.
struct End {
    take: mpsc::Receiver<Vec<u8>>,
    give: mpsc::SyncSender<Vec<u8>>,
}

impl End {
    /// The end that fills blocks, and the end that empties them.
    fn pair() -> (Self, Self) {
        let ((give_full, take_full), (give_free, take_free)) =
            (sync_channel(BLOCKS), sync_channel(BLOCKS));
        while give_free.try_send(Vec::new()).is_ok() {}
        (Self { take: take_free, give: give_full }, Self { take: take_full, give: give_free })
    }

    fn take(&self) -> io::Result<Vec<u8>> {
        self.take.recv().map_err(io::Error::other)
    }

    fn give(&self, block: Vec<u8>) -> io::Result<()> {
        self.give.send(block).map_err(io::Error::other)
    }
}

pub struct Sender(End);

pub struct Receiver {
    end: End,
    /// A block that has been read up to an offset.
    current: Option<(Vec<u8>, usize)>,
}

pub fn new() -> io::Result<(Sender, Receiver)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let outgoing = weir_telescope::drills::tcp::connect(listener.local_addr()?)?;
    outgoing.set_nodelay(true)?;
    let incoming = listener.accept()?.0;
    let ((sender, to_send), (to_fill, end)) = (End::pair(), End::pair());
    thread::spawn(move || send_all(&to_send, outgoing));
    thread::spawn(move || receive_all(&to_fill, incoming));
    Ok((Sender(sender), Receiver { end, current: None }))
}

fn send_all(blocks: &End, mut socket: TcpStream) -> io::Result<()> {
    loop {
        let block = blocks.take()?;
        let length = (block.len() as u32).to_le_bytes();
        let mut slices = &mut [IoSlice::new(&length), IoSlice::new(&block)][..];
        while !slices.is_empty() {
            let sent = socket.write_vectored(slices)?;
            IoSlice::advance_slices(&mut slices, sent);
        }
        blocks.give(block)?;
    }
}

fn receive_all(blocks: &End, socket: TcpStream) -> io::Result<()> {
    let mut socket = BufReader::new(socket);
    loop {
        let (mut block, mut length) = (blocks.take()?, [0; 4]);
        socket.read_exact(&mut length)?;
        block.resize(u32::from_le_bytes(length) as usize, 0);
        socket.read_exact(&mut block)?;
        blocks.give(block)?;
    }
}

impl Sender {
    pub fn send(&self, bytes: &[u8]) -> io::Result<()> {
        let mut block = self.0.take()?;
        block.clear();
        block.extend_from_slice(bytes);
        self.0.give(block)
    }
}

impl Receiver {
    /// Waits for the next bytes, `limit` at most.
    pub fn receive(&mut self, limit: usize) -> io::Result<&[u8]> {
        let (block, from) = match self.current.take() {
            Some((block, offset)) if offset < block.len() => (block, offset),
            spent => {
                spent.map_or(Ok(()), |(block, _)| self.end.give(block))?;
                (self.end.take()?, 0)
            }
        };
        let to = block.len().min(from + limit);
        Ok(&self.current.insert((block, to)).0[from..to])
    }
}
