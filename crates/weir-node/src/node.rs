//! Starting and stopping a server, and the parts of its API that need no logic of their own.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use weir_core::{
    Config, Core, Footprint, Host, Incarnation, Input, NodeId, Recovered, Roster, TaskId, Topic,
};
use weir_data_io::Data;
use weir_fs::Fs;
use weir_net::{Cluster, Conn, Lane, Net, NodeSpec};
use weir_rules::Pipeline;
use weir_store::{Store, Usage};

use crate::clock;
use crate::data_dir::DataDir;
use crate::links::Links;
use crate::log::{BookmarkFile, Log, Owner};
use crate::rank::ranks;
use crate::save::Saves;
use crate::shell::Shell;
use crate::standby::StandbyThread;
use crate::tasks::Tasks;
use weir_archive::random::random;

/// After saving, the whole cluster is about to stop. The first node to do so looks like a crash, and
/// repairing it would only put third copies on disk.
const STOPPING_FOR: Duration = Duration::from_secs(10);

/// A running server. Its methods, and those of its [`Fs`], work from any thread.
#[derive(Clone)]
pub struct Node(pub(crate) Fs<Parts>);

/// The [`weir_fs::Host`] of a real server.
pub struct Parts {
    pub(crate) shell: Arc<Shell>,
    pub(crate) links: Arc<Links>,
    pub(crate) standby_links: Arc<Links>,
    pub(crate) log: Log,
    pub(crate) bookmarks: Arc<BookmarkFile>,
    pub(crate) data: Data,
    pub(crate) store: Store,
    pub(crate) saves: Saves,
    pub(crate) crews: crate::crews::Crews,
    pub(crate) gathering: crate::gather::Gathering,
    pub(crate) overflow: crate::overflow::Overflowing,
    pub(crate) scans: parking_lot::Mutex<crate::reserve::Findings>,
    /// A file has started to grow.
    pub(crate) created: Notify,
    /// Repairs do not start before this.
    pub(crate) repairs_from: parking_lot::Mutex<Instant>,
    pub(crate) tasks: Tasks,
    net: Net,
    pub(crate) cluster: Cluster,
    pub(crate) spec: NodeSpec,
    data_dir: DataDir,
}

impl std::ops::Deref for Node {
    type Target = Fs<Parts>;

    fn deref(&self) -> &Fs<Parts> {
        &self.0
    }
}

impl Node {
    /// Reads the node's disk and opens its port. It joins the cluster afterwards: see
    /// [`Self::serving`]. `admin` gets each connection on [`Lane::Admin`].
    pub async fn start(
        cluster: Cluster,
        id: NodeId,
        levels: weir_core::Levels,
        admin: impl Fn(Self, Conn) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let unknown = || io::Error::other(format!("{:?} has no node {}", cluster.dir, id.0));
        let spec = cluster.node(id).ok_or_else(unknown)?.clone();
        let in_data_dir = |cause: io::Error| {
            io::Error::new(cause.kind(), format!("data_dir {:?}: {cause}", spec.data_dir))
        };
        let data_dir = DataDir::occupy(&spec.data_dir).map_err(in_data_dir)?;
        if crate::stored_level(&cluster, &spec).is_some_and(|stored| stored < levels.oldest) {
            crate::level::refuse_older_servers(&cluster).await?;
        }
        let net = Net::speaking(&cluster, Some(id), levels)?;
        // The runtime's workers may all be waiting for the core, and the standby must be reached.
        let tasks = Tasks::new();
        let (port, listening) = (tasks.on_one_thread("port")?, net.clone());

        let listener = port.runtime.spawn(async move { listening.listen().await }).await??;

        let owner = Owner { cluster: cluster.fingerprint(), node: id };
        let log_dir = data_dir.catalog();
        let records = Log::recover(&log_dir, owner).map_err(in_data_dir)?;
        let (memory_bytes, spill_bytes) = (net.settings().memory_bytes, net.settings().spill_bytes);
        let (store, copies) =
            Store::open(&data_dir.spill(), memory_bytes, spill_bytes).map_err(in_data_dir)?;
        if cluster.overflow.is_none() && store.overflow().part_bytes() > 0 {
            let lacking = "parts of its files are in an overflow; name that folder with --overflow";
            return Err(in_data_dir(io::Error::other(lacking)));
        }
        if let Some(root) = cluster.overflow_root() {
            store.overflow().set_root(root, id);
        }
        store.cap_process();
        if net.settings().prefault || net.settings().map_memory {
            store.prefault();
        }
        let (bookmarks, marked) = BookmarkFile::open(&cluster.dir, owner)?;
        let level = records.level;
        let disk = Recovered {
            logs: records.into_logs(),
            copies: copies.clone(),
            bookmarks: marked,
            level,
        };
        let core = Core::new(config(&cluster, &spec, &net), disk, clock::now());
        let shell = Arc::new(Shell::new(core.map_err(io::Error::other)?));

        store.set_ranks(ranks(&shell.known.read().roster.rules.pipeline));

        let to_core = shell.clone();
        let tell = move |input| to_core.input_later(input);
        let catalog = tasks.on_one_urgent_thread("catalog")?;
        let links = Links::new(net.clone(), Lane::Catalog, catalog.clone(), tell.clone());
        let standby = StandbyThread::start(shell.clone(), net.clone(), &tasks)?;
        let persisted = move |batch| tell(Input::Persisted { batch });
        let log = Log::start(&log_dir, owner, level, persisted)?;
        let data = Data::start(store.clone(), &copies, net.clone(), shell.clone());
        let (saves, created) = (Saves::default(), Notify::new());
        let repairs_from = Instant::now().into();
        #[rustfmt::skip]
        let node = Self(Fs::new(Parts {
            standby_links: standby.links.clone(),
            shell, links, log, bookmarks, data, store, saves, created, repairs_from, tasks, net, cluster,
            spec, data_dir, overflow: Default::default(), scans: Default::default(),
            crews: Default::default(),
            gathering: crate::gather::Gathering::new(memory_bytes),
        }));

        let served = node.clone();
        port.spawn(listener.serve(move |lane, peer, mut conn| {
            let _runtime = served.runtime().enter();
            match (lane, peer) {
                (Lane::Catalog, Some(peer)) => served.0.links.accept(peer, conn),
                (Lane::Standby, Some(peer)) => standby.links.accept(peer, conn),
                (Lane::Data, Some(peer)) => served.0.data.accept(peer, conn),
                (Lane::Saving, Some(_)) => served.spawn(served.clone().serve_commission(conn)),
                (Lane::Admin, _) | (_, None) => match conn.move_here() {
                    Ok(()) => admin(served.clone(), conn),
                    Err(cause) => tracing::warn!("cannot serve a command: {cause}"),
                },
            }
        }));

        catalog.spawn(node.clone().drive(clock::Alarm::on(&catalog.runtime)?));
        node.spawn(node.clone().report_progress());
        node.spawn(node.clone().seek_relief());
        node.spawn(node.clone().see_branches_off());
        node.spawn(node.clone().admit_by_scan());
        std::sync::LazyLock::force(&crate::save::BEGAN_NS);
        node.start_overflow();
        node.spawn(node.clone().follow_greetings());
        Ok(node)
    }

    /// Puts this node's copies and its part of the catalog on disk, and goes on serving.
    pub async fn persist_all(&self) -> io::Result<()> {
        self.0.data.seal_remains();
        let copies = self.0.store.persist_all().await;
        *self.0.repairs_from.lock() = Instant::now() + STOPPING_FOR;
        self.0.log.flush().await.and(copies)
    }

    /// Closes the port, which other nodes take for a crash. With `save` it then calls
    /// [`Self::persist_all`], which no copy can slip past now. It stops even if that fails,
    /// but waits for a disk that hangs, which may yet come back.
    pub async fn shutdown(&self, save: bool) -> io::Result<()> {
        self.0.tasks.stop().await;
        self.0.shell.serving_until_ns.store(0, Ordering::Release);
        self.0.data.shutdown();
        let last = save.then(|| self.0.shell.state.lock().core.last_bookmarks());
        let saved = if save { self.persist_all().await } else { Ok(()) };
        self.0.bookmarks.close(last).await;
        self.0.log.stop().await;
        saved.and(self.0.data_dir.unlock())
    }

    /// What an operator should know about this node's disks and its catalog.
    pub fn problems(&self) -> Vec<String> {
        let footprint = self.footprint();
        let full = footprint.is_full().then(|| {
            let mib = footprint.limit_bytes >> 20;
            format!(
                "the catalog has filled its {mib} MiB of memory, so new names are refused; \
                 delete files, or restart with more memory"
            )
        });
        let mut problems = Vec::from_iter(full.into_iter().chain(self.disk_problems()));
        let unreadable = self.0.data.unreadable();
        problems.extend(unreadable.iter().min().map(|path| {
            format!(
                "it cannot read {} of its copies, such as that of {path}, and knows of no sound \
                 one; mend the disk, or delete those files",
                unreadable.len()
            )
        }));
        problems.extend(self.scan_problem());
        problems.extend(self.0.links.rejection());
        problems.extend(self.0.shell.state.lock().core.stopped_replicas().map(|(group, cause)| {
            format!("its part of the catalog ({group:?}) has stopped, because {cause}; restart it")
        }));
        problems.extend(self.0.saves.problems());
        problems.extend(self.overflow_damage());
        problems
    }

    /// How many copies the catalog counts here that this node knows to be damaged.
    pub fn bad_copies(&self) -> u64 {
        self.0.data.bad_copies(|id| self.0.shell.with(|state, _| state.core.is_disowning(id)))
            + self.0.store.overflow().damaged().len() as u64
    }

    /// The median time of the last syncs of the catalog's log.
    pub fn log_sync_time(&self) -> Option<std::time::Duration> {
        self.0.log.sync_time()
    }

    pub fn tell_efforts(&self, step: Arc<str>, efforts: Vec<weir_core::Effort>) {
        self.0.shell.input(weir_core::Input::Efforts(step, efforts));
    }

    /// The leaders that it has helped to replace for being slow, and how long ago.
    pub fn replaced_as_slow(&self) -> Vec<(NodeId, std::time::Duration)> {
        self.0.shell.state.lock().core.replaced_as_slow()
    }

    pub fn longest_heartbeat_wait(&self) -> std::time::Duration {
        self.0.shell.standby.longest_wait()
    }

    /// The nodes that it can reach only through another.
    pub fn cut_links(&self) -> Vec<NodeId> {
        self.0.shell.state.lock().core.cut_links()
    }

    /// Whether the last copy to some `save_to` folder failed.
    pub fn cannot_save(&self) -> bool {
        !self.0.saves.problems().is_empty()
    }

    pub fn footprint(&self) -> Footprint {
        self.0.shell.state.lock().core.footprint()
    }

    /// Whether programs may be answered now. It takes no lock.
    pub fn is_serving(&self) -> bool {
        self.0.shell.is_serving()
    }

    /// Waits until this node is a member with a lease.
    pub async fn serving(&self) {
        self.0.shell.serving().await;
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.0.shell.known.read().me
    }

    /// How many of this process's incarnations have ended.
    pub fn retirements(&self) -> watch::Receiver<u64> {
        self.0.shell.retirements.subscribe()
    }

    /// Marked when the roster changes, and when this node starts or stops serving.
    pub fn roster_changes(&self) -> watch::Receiver<()> {
        self.0.shell.roster_changes.subscribe()
    }

    pub fn roster<R>(&self, read: impl FnOnce(&Roster) -> R) -> R {
        let roster = self.0.shell.known.read().roster.clone();
        read(&roster)
    }

    /// The rules in force.
    pub fn pipeline(&self) -> Arc<Pipeline> {
        weir_fs::Host::pipeline(&*self.0)
    }

    /// Returns once this node's view has everything that was logged before the call.
    pub async fn sync(&self, topic: Topic) {
        self.0.shell.sync(topic).await;
    }

    pub async fn new_task(&self) -> TaskId {
        self.when_serving(Core::new_task).await
    }

    pub fn usage(&self) -> Usage {
        self.0.store.usage()
    }

    /// Counts `bytes` of other memory against the node's cap, if they can be spared now.
    pub fn lend(&self, bytes: usize) -> Option<crate::Loan> {
        self.0.store.lend(bytes)
    }

    pub fn lend_again(&self, old: Vec<crate::Loan>, bytes: usize) -> Option<crate::Loan> {
        self.0.store.lend_again(old, bytes)
    }

    /// Copies the bytes of a write that may have to wait, without exceeding the node's cap.
    pub fn hold(&self, bytes: &[u8]) -> crate::Held {
        self.0.store.hold(bytes)
    }

    /// How many files are growing with their home here.
    pub fn growing_files(&self) -> usize {
        self.0.data.growing().len()
    }

    /// The nodes that files' bytes are being steered around.
    pub fn troubles(&self) -> weir_data_io::Troubles {
        self.0.data.troubles()
    }

    pub fn traffic(&self) -> weir_data_io::Stats {
        self.0.data.stats()
    }

    /// The cluster's folder as it was at the start.
    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    pub fn spec(&self) -> &NodeSpec {
        &self.0.spec
    }

    pub fn net(&self) -> &Net {
        &self.0.net
    }

    pub fn runtime(&self) -> &Handle {
        &self.0.tasks.runtime
    }

    /// A runtime on a new thread, for tasks that must not queue with all the others. It ends with the node.
    pub fn new_thread(&self, name: &str) -> std::io::Result<tokio::runtime::Handle> {
        Ok(self.0.tasks.on_one_thread(name)?.runtime)
    }

    pub(crate) fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.tasks.spawn(work);
    }
}

/// What the store can give up of its memory, and a part of the allowance beside that.
fn catalog_bytes(net: &Net) -> usize {
    let (memory_bytes, spill_bytes) = (net.settings().memory_bytes, net.settings().spill_bytes);
    ((memory_bytes / 2).min(memory_bytes.saturating_add(spill_bytes) / 4) + (32 << 20)) as usize
}

fn config(cluster: &Cluster, spec: &NodeSpec, net: &Net) -> Config {
    let (name, address) = (spec.name.clone(), spec.address.clone());
    let ids: Vec<NodeId> = cluster.nodes.iter().map(|node| node.id).collect();
    let racks = cluster.nodes.iter().map(|node| (node.id, node.rack.as_deref()));
    let racks = weir_core::Racks::new(racks, |id| !ids.contains(&id));
    Config {
        node: spec.id,
        host: Host {
            name,
            address,
            pid: std::process::id(),
            rack: spec.rack.clone(),
            levels: net.speech().levels,
        },
        nodes: racks.founders_first(&ids),
        rules: cluster.rules.as_str().into(),
        rules_date: cluster.rules_date,
        shards: cluster.settings.shards,
        timeout: cluster.settings.timeout(),
        catalog_bytes: catalog_bytes(net),
        seed: random(),
        checks_invariants: cfg!(debug_assertions),
    }
}
