//! A relay in front of a node's port, which can stall, break or damage its connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;

pub struct Wiretap {
    pub address: String,
    faults: Arc<Faults>,
    listening: JoinHandle<()>,
}

#[derive(Default)]
struct Faults {
    frozen: watch::Sender<bool>,
    cut: Notify,
    /// How many large reads are still to have a bit flipped.
    flips: AtomicU64,
    calls: AtomicU64,
    /// The connection with this number, counted from 1, has no faults.
    spared_call: AtomicU64,
}

impl Wiretap {
    pub async fn start(target: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let faults = Arc::new(Faults::default());
        let shared = faults.clone();
        let listening = tokio::spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let Ok(server) = TcpStream::connect(&target).await else { continue };
                [&caller, &server].iter().for_each(|tcp| tcp.set_nodelay(true).unwrap());
                let (caller, server) = (caller.into_split(), server.into_split());
                let is_spared =
                    shared.calls.fetch_add(1, Relaxed) + 1 == shared.spared_call.load(Relaxed);
                let faults = if is_spared { Arc::default() } else { shared.clone() };
                tokio::spawn(async move {
                    tokio::select! {
                        () = faults.cut.notified() => {}
                        _ = faults.carry(caller.0, server.1) => {}
                        _ = faults.carry(server.0, caller.1) => {}
                    }
                });
            }
        });
        Self { address, faults, listening }
    }

    pub fn calls(&self) -> u64 {
        self.faults.calls.load(Relaxed)
    }

    pub fn spare_next_call(&self) {
        self.faults.spared_call.store(self.calls() + 1, Relaxed);
    }

    pub fn freeze(&self, frozen: bool) {
        self.faults.frozen.send_replace(frozen);
    }

    pub fn cut(&self) {
        self.faults.cut.notify_waiters();
    }

    pub fn flip_bits(&self, count: u64) {
        self.faults.flips.store(count, Relaxed);
    }

    pub fn close(&self) {
        self.listening.abort();
        self.cut();
    }
}

impl Faults {
    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> Option<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let len = from.read(&mut buffer).await.ok().filter(|&len| len > 0)?;
            self.frozen.subscribe().wait_for(|frozen| !frozen).await.ok()?;
            if len > 8000 && self.flips.fetch_update(Relaxed, Relaxed, |n| n.checked_sub(1)).is_ok()
            {
                buffer[fastrand::usize(..len)] ^= 4;
            }
            to.write_all(&buffer[..len]).await.ok()?;
        }
    }
}
