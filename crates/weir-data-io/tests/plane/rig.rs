//! The nodes of a test, and the little of a catalog that they need.

use std::collections::{HashMap, HashSet};
use std::ops::Index;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use weir_core::{
    Copies, Fate, GenId, Generation, Incarnation, NodeId, Racks, Shape, State, Stowed, Sum,
};
use weir_data_io::{Catalog, Data, ReadError, Reading, Source, Writer};
use weir_net::{Cluster, Net, Settings};
use weir_store::Store;

use crate::wiretap::Wiretap;

pub const MIB: usize = 1 << 20;
pub const STREAMED: Shape = Shape {
    streamed: true,
    declared_bytes: None,
    copies: Copies::Two,
    flaws: weir_core::Flaws::NONE,
};
pub const PLAIN: Shape = Shape {
    streamed: false,
    declared_bytes: None,
    copies: Copies::Two,
    flaws: weir_core::Flaws::NONE,
};

pub struct Rig {
    pub nodes: Vec<Node>,
    pub book: Arc<Mutex<Book>>,
    serial: AtomicU64,
}

pub struct Node {
    pub me: Incarnation,
    pub data: Data,
    pub store: Store,
    pub net: Net,
    pub tap: Wiretap,
    dir: TempDir,
}

#[derive(Default)]
pub struct Book {
    pub members: Vec<Incarnation>,
    pub racks: Racks,
    /// No further node may be given a copy.
    pub has_no_rivals: bool,
    pub retired: HashSet<Incarnation>,
    pub committed: HashMap<GenId, (Sum, Vec<Incarnation>)>,
    pub stowed: HashMap<GenId, Stowed>,
    pub holdings: HashMap<(GenId, Incarnation), Option<Sum>>,
}

struct View(Incarnation, Arc<Mutex<Book>>);

impl Catalog for View {
    fn me(&self) -> Option<Incarnation> {
        self.1.lock().members.get(self.0.node().0 as usize).copied()
    }

    fn candidates(&self) -> Arc<[Incarnation]> {
        let book = self.1.lock();
        book.members.iter().copied().filter(|member| !book.retired.contains(member)).collect()
    }

    fn racks(&self) -> Arc<Racks> {
        self.1.lock().racks.clone().into()
    }

    fn second_holders(&self) -> Arc<[Incarnation]> {
        let members = self.candidates();
        let book = self.1.lock();
        let members = if book.has_no_rivals { &[] } else { &members[..] };
        book.racks.next_holders(&[self.0.node()], members).into()
    }

    fn is_retired(&self, who: Incarnation) -> bool {
        self.1.lock().retired.contains(&who)
    }

    fn holding(&self, id: GenId, sum: Option<Sum>) {
        self.1.lock().holdings.insert((id, self.0), sum);
    }

    fn dropped(&self, id: GenId) {
        let mut book = self.1.lock();
        book.holdings.remove(&(id, self.0));
        book.committed.entry(id).and_modify(|(_, holders)| holders.retain(|&who| who != self.0));
    }

    fn locate(&self, id: GenId) -> BoxFuture<'_, Option<Generation>> {
        let book = self.1.lock();
        let found = book.committed.get(&id).cloned().map(|(sum, mut holders)| {
            holders.retain(|holder| !book.retired.contains(holder));
            let state = State::Committed(sum);
            let mut found = Generation { state, holders, ..Generation::growing(id, PLAIN, None) };
            found.rare.stowed = book.stowed.get(&id).copied().map(Box::new);
            found
        });
        Box::pin(async { found })
    }
}

impl Index<usize> for Rig {
    type Output = Node;

    fn index(&self, index: usize) -> &Node {
        &self.nodes[index]
    }
}

impl Node {
    pub fn spill_dir(&self) -> PathBuf {
        self.dir.path().join("spill")
    }
}

impl Rig {
    pub async fn new(nodes: usize) -> Self {
        Self::with(&vec![(64, 1024); nodes], false).await
    }

    /// Each node's memory and spill are given in MiB.
    pub async fn with(sizes: &[(u64, u64)], encryption: bool) -> Self {
        let memory_bytes = sizes[0].0 << 20;
        let settings = Settings {
            memory_bytes,
            spill_bytes: 0,
            encryption,
            timeout_ms: 10_000,
            shards: 1,
            prefault: false,
            map_memory: false,
        };
        let folder = TempDir::new().unwrap();
        let cluster = Cluster::create(folder.path(), settings, Vec::new(), String::new()).unwrap();
        let book = Arc::new(Mutex::new(Book::default()));
        let (mut nodes, mut nets) = (Vec::new(), Vec::new());
        for (index, (memory, spill)) in sizes.iter().enumerate() {
            let (me, dir) = (Incarnation::new(NodeId(index as u16), 1), TempDir::new().unwrap());
            book.lock().members.push(me);
            let net = Net::new(&cluster, Some(me.node())).unwrap();
            net.learn(me.node(), "127.0.0.1:0");
            let listener = net.listen().await.unwrap();
            let tap = Wiretap::start(listener.address().unwrap().to_string()).await;
            let store =
                Store::open(&dir.path().join("spill"), memory << 20, spill << 20).unwrap().0;
            let data =
                Data::start(store.clone(), &[], net.clone(), Arc::new(View(me, book.clone())));
            let acceptor = data.clone();
            tokio::spawn(listener.serve(move |_, peer, conn| acceptor.accept(peer.unwrap(), conn)));
            nodes.push(Node { me, data, store, net: net.clone(), tap, dir });
            nets.push(net);
        }
        for net in nets {
            nodes.iter().for_each(|node| net.learn(node.me.node(), &node.tap.address));
        }
        Self { nodes, book, serial: AtomicU64::new(1) }
    }

    pub fn create(&self, home: usize, shape: Shape) -> Writer {
        let id = GenId { home: self[home].me, serial: self.serial.fetch_add(1, Relaxed) << 16 };
        let writing = self[home].data.create(id, shape, 0);
        writing.logged();
        writing
    }

    /// Syncs with the second that it is given first, however long a busy machine keeps that waiting.
    pub async fn sync_unraced(&self, writing: &Writer) {
        until(|| writing.seconds()[0].is_some()).await;
        self.book.lock().has_no_rivals = true;
        soon(writing.sync()).await.unwrap();
        self.book.lock().has_no_rivals = false;
    }

    /// Returns the second holder.
    pub async fn commit(&self, writing: &Writer) -> usize {
        let (id, (sum, seconds)) = (writing.id(), soon(writing.seal()).await.unwrap());
        let holders = seconds.with_home(id.home);
        self.book.lock().committed.insert(id, (sum, holders.clone()));
        // A rival for the second copy may have got all of it too. The catalog has it dropped.
        for node in self.nodes.iter().filter(|node| !holders.contains(&node.me)) {
            if self.book.lock().holdings.remove(&(id, node.me)).is_some() {
                node.data.discard(id);
            }
        }
        self.settle(id, &Fate::Committed { sum, holders });
        seconds.second.node().0.into()
    }

    pub fn settle(&self, id: GenId, fate: &Fate) {
        self.nodes.iter().for_each(|node| node.data.settle(id, fate.clone()));
    }

    /// Writes and commits a file. Returns it with its second holder.
    pub async fn put(&self, home: usize, bytes: &[u8]) -> (GenId, usize) {
        let writing = self.create(home, PLAIN);
        soon(writing.write(0, bytes)).await.unwrap();
        (writing.id(), self.commit(&writing).await)
    }

    pub fn follow(&self, node: usize, writing: &Writer) -> Reading {
        self[node].data.open(writing.id(), writing.shape(), Source::Growing)
    }

    pub fn open(&self, node: usize, id: GenId) -> Reading {
        let (sum, holders) = self.book.lock().committed[&id].clone();
        self[node].data.open(id, PLAIN, Source::Committed { sum, holders })
    }

    /// A node that is neither the first nor `second`.
    pub fn bystander(&self, second: usize) -> usize {
        (1..self.nodes.len()).find(|&node| node != second).unwrap()
    }

    /// Stops a node, without anybody being told.
    pub fn crash(&self, node: usize) {
        self[node].tap.close();
        self[node].data.shutdown();
    }

    pub fn retire(&self, node: usize) {
        self.book.lock().retired.insert(self[node].me);
        self.nodes.iter().for_each(|node| node.data.roster_changed());
    }

    pub fn sent_bytes(&self) -> usize {
        self.nodes.iter().map(|node| node.data.stats().sent_bytes as usize).sum()
    }
}

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::fill(&mut bytes);
    bytes
}

/// Turns a hang into a failure.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), work).await.expect("it hung")
}

pub async fn until(condition: impl Fn() -> bool) {
    soon(async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

pub async fn stays_blocked<T>(work: impl Future<Output = T>) {
    assert!(timeout(Duration::from_millis(300), work).await.is_err(), "it did not wait");
}

/// Reads from `offset` to the end, and checks each call against `expected` as it goes.
pub async fn verify(
    reading: &Reading,
    mut offset: usize,
    expected: &[u8],
) -> Result<(), ReadError> {
    const CALL_BYTES: usize = 300_000;
    loop {
        let bytes = soon(reading.read_vec(offset as u64, CALL_BYTES, false)).await?;
        let wanted = &expected[offset..expected.len().min(offset + CALL_BYTES)];
        assert!(bytes == wanted, "{} wrong bytes at {offset}, for {}", bytes.len(), wanted.len());
        if bytes.is_empty() {
            return Ok(());
        }
        offset += bytes.len();
    }
}

/// Writes in uneven calls, and lets other tasks run between them.
pub async fn pour(writing: &Writer, mut offset: usize, bytes: &[u8]) {
    while offset < bytes.len() {
        let end = bytes.len().min(offset + fastrand::usize(1..400_000));
        soon(writing.write(offset as u64, &bytes[offset..end])).await.unwrap();
        offset = end;
        tokio::task::yield_now().await;
    }
}
