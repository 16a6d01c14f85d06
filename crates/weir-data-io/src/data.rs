//! What a node tells its data plane.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use weir_core::{
    Copies, Fate, GenId, Generation, Incarnation, Mark, Name, NodeId, Progress, Shape, Sum,
};
use weir_data_logic::{Gather, Host, RepairError, Resting};
use weir_net::{Conn, Net};
use weir_store::{Blob, Store};

use crate::catalog::{Catalog, Source};
use crate::dispatch::Dispatch;
use crate::files::{Decider, Files};
use crate::host::Server;
use crate::link::{Link, Links};
use crate::marks::Marks;
use crate::reading::Reading;
use crate::tasks::Tasks;
use crate::timers::Timers;
use crate::writer::Writer;
use crate::{durable, remains, repaired, rescue, scrub, spread};

/// Counts since this server started. Bytes include the framing, but not TLS's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The part of that which filled a gap in a file. A late piece is asked for again, and may come twice.
    pub new_bytes: u64,
    /// Connections open now.
    pub links: u64,
    /// Second copies that were started again on another node.
    pub seconds_replaced: u64,
    /// What has been written here, and has yet to leave for a second copy.
    pub unsent_bytes: u64,
    /// Frames that arrived damaged, and copies found damaged on disk.
    pub damaged: u64,
}

/// What is in the way of files' bytes.
#[derive(Clone, Debug, Default)]
pub struct Troubles {
    /// Members that have lately refused a connection or been silent on one.
    pub unreachable: Vec<NodeId>,
    pub slow: Vec<NodeId>,
    /// A file that is closed here waits for room on another node.
    pub second_lacks_room: bool,
    /// This node is refusing repairs for want of room.
    pub repair_lacks_room: bool,
    /// How many files are open here that one more loss could take from their readers.
    pub exposed_files: u64,
    /// How many copies here are not yet as safe as the catalog takes them to be: repaired and not on
    /// disk, or synced bytes of a growing or failed file and not on another node.
    pub unsettled_copies: u64,
}

/// One node's data plane. Its methods may run readers' callbacks before they return.
#[derive(Clone)]
pub struct Data(Arc<Files>);

impl Data {
    /// Call it inside the runtime that is to carry the connections. `copies` are the whole ones
    /// that the store found on its disk.
    pub fn start(
        store: Store,
        copies: &[(GenId, Sum)],
        net: Net,
        catalog: Arc<dyn Catalog>,
    ) -> Self {
        let (tasks, (timers, queues)) = (Tasks::new(), Timers::new());
        let files = Arc::new_cyclic(|files| {
            let links = Links::new(net.clone(), tasks.clone(), Box::new(Dispatch(files.clone())));
            Files::new(Server::new(store, net, catalog, links), tasks, timers)
        });
        queues.for_each(|queue| files.tasks.spawn(files.clone().ring(queue)));
        for &(id, sum) in copies {
            if let Some(blob) = files.host.store.get(id) {
                files.add_resting(id, Resting { blob, sum: Some(sum), series: None });
            }
        }
        remains::restore(&files);
        files.tasks.spawn(scrub::run(files.clone()));
        files.tasks.spawn(rescue::run(files.clone()));
        files.tasks.spawn(repaired::run(files.clone()));
        files.tasks.spawn(spread::run(files.clone()));
        Self(files)
    }

    /// Takes over a connection that `peer` made on the data lane.
    pub fn accept(&self, peer: NodeId, conn: Conn) {
        Link::accept(&self.0.host.links, peer, conn);
    }

    /// Moves copies and reads away from members that have been retired.
    pub fn roster_changed(&self) {
        let host = &self.0.host;
        host.node.note_roster(host.me().is_some(), host.now());
        self.0.roster_changed.notify_one();
        for link in self.0.host.links.all() {
            self.0.tend_all(link.bound());
        }
    }

    /// This node's incarnation is over, so every file growing here has failed.
    pub fn retired(&self) {
        for file in self.0.growing_files() {
            file.update(|file, cx| file.abandon(cx));
        }
    }

    /// Drops this node's copy, once nobody has it open here or on another node.
    pub fn discard(&self, id: GenId) {
        self.0.update(id, |file, cx| file.discard(cx));
    }

    /// Says what became of a generation that was opened while it grew.
    pub fn settle(&self, id: GenId, fate: Fate) {
        self.0.update(id, |file, _| file.settle(fate));
    }

    /// Has `mark` go ahead of the bytes that are sent of a generation from now on.
    pub fn mark(&self, id: GenId, mark: &Mark) {
        self.0.mark(id, mark);
    }

    pub fn marks(&self) -> &Marks {
        &self.0.marks
    }

    /// Starts a generation whose home is this node. `rank` is its step's place in the pipeline.
    pub fn create(&self, id: GenId, shape: Shape, rank: u8) -> Writer {
        Writer::create(&self.0, id, shape, rank)
    }

    /// Opens a generation. Opening one that grows offers this node for its second copy.
    pub fn open(&self, id: GenId, shape: Shape, source: Source) -> Reading {
        Reading::open(&self.0, id, shape, source, None)
    }

    /// Has a generation sent here for as long as the handle lives, and before anybody reads it. Its
    /// writer never waits for that. Another call with more bytes asks for the rest.
    pub fn gather(&self, id: GenId, shape: Shape, source: Source, gather: Gather) -> Reading {
        Reading::open(&self.0, id, shape, source, Some(gather))
    }

    /// How much of memory can be had for caches, by spilling if need be.
    pub fn cache_room_bytes(&self) -> u64 {
        self.0.host.room().cache_bytes()
    }

    /// See [`weir_data_logic::Node::expected_slice`].
    pub fn expected_slice(&self, bytes: u64) -> Option<std::ops::Range<u64>> {
        self.0.host.node.expected_slice(bytes)
    }

    /// Gets a whole copy to keep from one of `from`, which then goes to disk. Only a few run at a time.
    pub async fn fetch_copy(
        &self,
        id: GenId,
        sum: Sum,
        from: Vec<Incarnation>,
        copies: Copies,
    ) -> Result<(), RepairError> {
        repaired::fetch(&self.0, id, sum, from, copies).await
    }

    /// Copies the most that any of `holders` has of a failed generation. Says whether this node has as much.
    pub async fn fetch_remains(&self, id: GenId, holders: &[Incarnation]) -> bool {
        remains::fetch(&self.0, id, holders).await
    }

    /// Sees to it from now on that enough other holders have a failed generation's synced bytes. On its
    /// home, the seconds that have confirmed them are enough for as long as they stay.
    pub fn spread_remains(&self, id: GenId) {
        let written = self
            .0
            .awake(id)
            .and_then(|file| file.look(|it| it.shape().map(|_| (it.seconds(), it.second_lags()))));
        match written {
            Some((_, true)) => self.0.seek_match(id),
            Some(([None, None], false)) => {}
            Some((seconds, false)) => {
                self.0.watch_match(id, seconds.into_iter().flatten().collect())
            }
            None => self.0.watch_match(id, Vec::new()),
        }
    }

    /// False only if a restart is known not to find a whole generation on any of its holders.
    pub async fn may_be_on_disk(&self, id: GenId, holders: &[Incarnation]) -> bool {
        durable::may_be_on_disk(&self.0, id, holders).await
    }

    /// Whether its holders say that it is on a disk, or are all silent.
    pub async fn seems_on_disk(&self, id: GenId, holders: &[Incarnation]) -> bool {
        durable::seems_on_disk(&self.0, id, holders).await
    }

    /// Tells a holder of `inputs` that a task has made `heirs` from them.
    pub async fn bequeath(&self, holder: NodeId, inputs: &[GenId], heirs: &[GenId]) {
        durable::bequeath(&self.0, holder, inputs, heirs).await
    }

    /// Has it put on disk all that it has been told was made from them.
    pub async fn protect_heirs(&self, holder: NodeId, inputs: &[GenId]) {
        durable::protect_heirs(&self.0, holder, inputs).await
    }

    /// Makes sure that this node's copy can go though its file stays, and says whether it has.
    pub async fn is_outlasted(&self, generation: &Generation, spare_bytes: u64) -> bool {
        durable::is_outlasted(&self.0, generation, spare_bytes).await
    }

    /// Has the store save what is here of growing and failed files, along with the whole copies.
    pub fn seal_remains(&self) {
        remains::seal_all(&self.0, false);
    }

    /// Puts it on the disk of one of them, if a holder has room in its allowance and `spare_bytes` beyond.
    pub async fn put_on_disk(&self, id: GenId, holders: &[Incarnation], spare_bytes: u64) -> bool {
        durable::put_on_disk(&self.0, id, holders, spare_bytes).await
    }

    /// Whether the overflow is making room here, so that a copy need not fit to be taken.
    pub fn set_overflowing(&self, is_overflowing: bool) {
        self.0.host.node.is_overflowing.store(is_overflowing, Relaxed);
    }

    /// All that takes room here. First come the copies that stay only because they are open, and then
    /// those that are not whole, the largest first.
    pub fn kept_blobs(&self) -> Vec<Weak<Blob>> {
        let store = &self.0.host.store;
        let mut blobs = Vec::from_iter(store.ids().into_iter().filter_map(|id| store.get(id)));
        blobs.sort_by_cached_key(|blob| (blob.sum().is_some(), !blob.len()));
        let pinned = |file: &Decider| file.blob().filter(|_| !file.is_kept()).cloned();
        let pinned = self.0.awake_files().into_iter().filter_map(|file| file.look(pinned));
        pinned.chain(blobs).map(|blob| Arc::downgrade(&blob)).collect()
    }

    /// The files that are being written here.
    pub fn growing(&self) -> Vec<(GenId, Progress)> {
        let files = self.0.growing_files();
        let progress = |file: &Decider| file.progress().filter(|_| file.is_growing());
        let mut all =
            Vec::from_iter(files.iter().filter_map(|it| Some((it.id, it.look(progress)?))));
        let resting = std::mem::take(&mut *self.0.resting_sizes.lock());
        all.extend(
            resting
                .iter()
                .map(|(&id, &written_bytes)| (id, Progress { safe_bytes: 0, written_bytes })),
        );
        all
    }

    /// Whether a writer here still has it, as until its end is logged.
    pub fn is_writing(&self, id: GenId) -> bool {
        self.0.growing.lock().contains_key(&id)
    }

    /// Those that have found no room for a second copy since the last call.
    pub fn take_unplaced(&self) -> Vec<GenId> {
        self.0.host.node.take_unplaced()
    }

    pub fn stats(&self) -> Stats {
        Stats {
            sent_bytes: self.0.host.links.sent_bytes.load(Relaxed),
            received_bytes: self.0.host.links.received_bytes.load(Relaxed),
            new_bytes: self.0.host.links.new_bytes.load(Relaxed),
            links: self.0.host.links.all().len() as u64,
            unsent_bytes: self.0.host.node.unsent.bytes(),
            seconds_replaced: self.0.host.node.seconds_replaced.load(Relaxed),
            damaged: self.0.host.node.damaged.load(Relaxed)
                + self.0.host.links.damaged.load(Relaxed),
        }
    }

    pub fn troubles(&self) -> Troubles {
        let members = self.0.host.members();
        let nodes = members.iter().map(|member| member.node());
        let unreachable = nodes.filter(|&node| self.0.host.is_suspect(node)).collect();
        let (node, now) = (&self.0.host.node, self.0.host.now());
        let lags = |file: &Decider| file.is_growing() && file.second_lags();
        let lagging = self.0.growing_files().iter().filter(|file| file.look(lags)).count();
        Troubles {
            unreachable,
            slow: node.slow_peers(now),
            second_lacks_room: node.second_lacks_room(now),
            repair_lacks_room: node.repair_lacks_room(now),
            exposed_files: rescue::exposed(&self.0).len() as u64,
            unsettled_copies: self.0.arrivals.standing_in()
                + (spread::unmatched(&self.0).len() + lagging) as u64,
        }
    }

    /// The files whose copies here are damaged, and that no other holder has been shown to have whole.
    pub fn unreadable(&self) -> Vec<Name> {
        let unreadable = self.0.unreadable.lock();
        let held = unreadable.iter().filter(|&(&id, bad)| self.still_holds(id, bad));
        held.filter_map(|(_, bad)| bad.path.clone()).collect()
    }

    /// How many damaged copies the catalog takes for sound: those that are still here, and those that
    /// were given up and for which `is_listed` holds.
    pub fn bad_copies(&self, is_listed: impl Fn(GenId) -> bool) -> u64 {
        let mut unreadable = self.0.unreadable.lock();
        unreadable.retain(|&id, bad| self.still_holds(id, bad) || is_listed(id));
        unreadable.len() as u64
    }

    fn still_holds(&self, id: GenId, bad: &crate::files::BadCopy) -> bool {
        self.0.host.store.get(id).is_some_and(|blob| Arc::as_ptr(&blob) == bad.blob.as_ptr())
    }

    /// Closes every connection, and fails the reads that are waiting.
    pub fn shutdown(&self) {
        remains::seal_all(&self.0, true);
        self.0.shutdown();
    }
}
