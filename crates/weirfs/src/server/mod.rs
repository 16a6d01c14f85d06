//! `weir node`: one server, with its mount, its control socket and its answers to commands.

mod accept;
mod answers;
mod deadlocks;
mod efforts;
mod filling;
mod live_tasks;
mod logs;
mod long_waits;
mod metrics;
mod metrics_port;
mod options;
mod own_folder;
mod peers;
mod ranks;
pub mod record;
mod restart;
pub mod saved;
mod scans;
mod signals;
mod stores;
mod succession;
mod supervisor;
mod task_socket;
mod tasks;
mod trailing;
mod trees;
mod unusable;
mod vitals;
mod workers;

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use record::{Event, Record};
use rustix::fs::{Mode, OFlags};
use tokio::sync::{Notify, OnceCell, SetOnce};
use weir_mount::{Kept, Mount};
use weir_net::{Cluster, NodeSpec};
use weir_node::Node;

use self::restart::Successor;
use self::supervisor::Word;
use crate::{data_dir, folder, host, kernel, mountpoint, private, record_files, text};

pub use options::Options;
/// The most threads in each of a server's pools, and in those of one kind for each of a host's cores.
const MOST_WORKERS: usize = 8;
/// How long a server that is signalled to stop waits for commits that are on their way. The others may be gone.
const LAST_COMMITS: std::time::Duration = std::time::Duration::from_secs(5);
/// How many blocking calls can run at once while the server is refused new threads.
const SPARE_THREADS: usize = 4;
/// Set for a server that has taken its own place. It keeps this name in every release.
const RESTARTED: &str = "WEIR_RESTARTED";
const MOUNT_IS_GONE: &str = "the mount was removed, so its server stops; `weir up` starts it again";
const MOUNT_IS_CLOSED: &str = "its mount is closed, for it is stopping or a drain has begun; run `weir drain` again to finish that, or `kill` its server and run `weir up` to keep the node";

#[derive(clap::Args)]
pub struct Args {
    /// Which of the cluster's nodes this is [default: the one with an address of this host]
    #[arg(long, visible_alias = "node", value_name = "NAME")]
    name: Option<String>,
    /// Log to this file, which is rotated, and not to standard error
    #[arg(long, value_name = "FILE")]
    log_file: Option<PathBuf>,
    /// Where this host has the cluster's overflow [default: the folder that the cluster was given]
    #[arg(long, value_name = "DIR", value_parser = crate::overflow::parse)]
    overflow: Option<PathBuf>,
    /// Do not heed signals, which Slurm sends to all of a job at once: the parent will act on them
    #[arg(long, hide = true)]
    kept: bool,
    /// Standard input leads to a supervisor
    #[arg(long, hide = true)]
    supervised: bool,
    #[command(flatten)]
    options: Options,
}

/// How a server has been started.
struct Start {
    is_kept: bool,
    is_supervised: bool,
    /// Where its program was, and where a newer one is installed.
    program: PathBuf,
    inherited: succession::Inherited,
}

struct Server {
    is_supervised: bool,
    program: PathBuf,
    restart: restart::Restart,
    node: Node,
    mount: Mount,
    device: mountpoint::Device,
    record: Arc<Record>,
    deadlocks: deadlocks::Deadlocks,
    latest_waits: long_waits::Latest,
    branches: ranks::Branches,
    running_tasks: AtomicU64,
    /// Set once the mount is going, so that no task starts without one.
    is_leaving: AtomicBool,
    is_stopping: AtomicBool,
    /// The top of the mount, once a drain has detached it.
    drained_mount: OnceLock<OwnedFd>,
    /// How stopping went.
    stopped: OnceCell<Result<(), String>>,
    /// A command has stopped the server and has been told how that went.
    dismissed: Notify,
}

pub fn run(dir: &Path, args: Args) -> Result<ExitCode> {
    let inherited = succession::inherit();
    weir_store::keep_heap_tight();
    kernel::check()?;
    // A file above `ulimit -f` then gives an error, and does not end the server.
    host::ignore(libc::SIGXFSZ)?;
    let mut cluster = Cluster::load(dir)?;
    cluster.settings.memory_bytes = folder::memory_here(&cluster);
    cluster.overflow = args.overflow.or(cluster.overflow);
    let spec = this_node(&cluster, args.name.as_deref())?.clone();
    let options = args.options.or_remembered(&cluster.dir)?;
    let is_restarted = std::env::var_os(RESTARTED).is_some();
    if options.supervise == Some(true) && !args.supervised && !is_restarted {
        return supervisor::run(&spec.data_dir, args.kept);
    }
    let _lock = data_dir::lock(&spec.data_dir)?;
    // Whoever has killed the supervisor may have looked for a server before there was one.
    ensure!(
        !args.supervised || is_restarted || !supervisor::has_gone(),
        "its supervisor has ended"
    );
    let (is_kept, is_supervised, program) = (args.kept, args.supervised, std::env::current_exe()?);
    let start = Start { is_kept, is_supervised, program, inherited };
    crate::sentence::serve(&cluster, &spec).context("cannot discard this node's old files")?;
    crate::task::preload::install_ahead(&spec.data_dir);
    let record_path = record_files::path(&cluster, &spec, args.log_file.is_some());
    if options.allow_other {
        private::open_way_to(&spec.mount, &cluster.dir)?;
    }
    logs::install(
        options.log_format.unwrap_or(logs::Format::Text),
        args.log_file,
        options.log_bytes.unwrap_or(64 << 20),
    )?;
    host::raise_file_limit();
    let record = Record::start(record_path).context("cannot keep a record of the night")?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = (MOST_WORKERS * cores).div_ceil(on_host_of(&cluster, &spec).count());
    let workers = share.min(cores).min(MOST_WORKERS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    weir_node::keep_spare_threads(runtime.handle(), SPARE_THREADS);
    let result = runtime.block_on(serve(cluster, spec, options, record, start));
    let result =
        result.and_then(|next| next.map_or(Ok(ExitCode::SUCCESS), |it| Err(it.become_it())));
    if let Err(error) = &result {
        tracing::error!("{}", text::printable(&format!("{error:#}")));
    }
    runtime.shutdown_background();
    result
}

fn on_host_of<'c>(cluster: &'c Cluster, spec: &NodeSpec) -> impl Iterator<Item = &'c NodeSpec> {
    cluster.nodes.iter().filter(|it| folder::host_in(&it.address) == folder::host_in(&spec.address))
}

fn this_node<'c>(cluster: &'c Cluster, name: Option<&str>) -> Result<&'c NodeSpec> {
    if let Some(name) = name {
        return folder::node_named(cluster, name);
    }
    match folder::nodes_here(cluster)[..] {
        [node] => Ok(node),
        [] => bail!("no node has an address of this host; say which this is with --name"),
        ref nodes => bail!(
            "this host has {}; say which with --name",
            text::some_of(nodes.iter().map(|node| &node.name))
        ),
    }
}

/// An earlier server's mount, if there is one, and it will do.
fn inherit_mount(
    descriptors: Option<[OwnedFd; 2]>,
    spec: &NodeSpec,
    options: &Options,
    is_supervised: bool,
) -> Result<Option<Arc<Kept>>> {
    let Some(descriptors) = descriptors else { return Ok(None) };
    let kept = Kept::inherit(descriptors, options.allow_other)
        .filter(|_| mountpoint::is_weirs(&spec.mount));
    if kept.is_none() && is_supervised && !supervisor::has_gone() {
        supervisor::tell(Word::Unfit, &[]);
        bail!("the last server's mount will not do, so the next makes another");
    }
    Ok(kept)
}

/// Gives what it is to become, if it ends for `weir restart`.
async fn serve(
    cluster: Cluster,
    spec: NodeSpec,
    options: Options,
    record: Arc<Record>,
    start: Start,
) -> Result<Option<Successor>> {
    let Start { is_kept, is_supervised, program, inherited } = start;
    let kept = inherit_mount(inherited.mount, &spec, &options, is_supervised)?;
    let mut signals = signals::StopSignals::listen()?;
    let metrics = match options.metrics {
        Some(address) => Some(metrics_port::bind(address, &cluster, &spec).await?),
        None => None,
    };
    let bind = |name| tasks::bind(&spec.data_dir, name).context("cannot make the control socket");
    if let Err(error) = weir_process::reports::listen() {
        tracing::info!("the kernel will not report processes' exits: {error}");
    }
    let control = bind(crate::task::SOCKET_NAME)?;
    tokio::spawn(crate::task::sight::borrow(bind(crate::task::sight::SOCKET_NAME)?));
    drop(inherited.lock);
    let started = Arc::new(SetOnce::<Arc<Server>>::new());
    let for_commands = started.clone();
    let on_command = move |_, conn| {
        let started = for_commands.clone();
        tokio::spawn(async move { started.wait().await.answer(conn).await });
    };
    let is_beside = |mount: &Path| mount != spec.mount && mount.parent() == spec.mount.parent();
    let shares_parent = on_host_of(&cluster, &spec).any(|other| is_beside(&other.mount));
    let node = Node::start(cluster, spec.id, options.levels()?, on_command).await?;
    tokio::spawn(crate::sentence::note_joins(node.clone()));
    let threads = tokio::runtime::Handle::current().metrics().num_workers().max(2);
    let mount_options = || weir_mount::Options { allow_other: options.allow_other, threads };
    let start_at =
        |path: &Path, kept| Mount::start(node.clone(), path, &spec.mount, kept, mount_options());
    let mount = match kept {
        Some(kept) => {
            start_at(&spec.mount, kept).context("cannot serve the last server's mount")?
        }
        None => {
            let start_at = |path: &Path| start_at(path, Kept::new(options.allow_other)?);
            let mount = mountpoint::take_over(&spec.mount, shares_parent, start_at)?;
            let descriptors = mount.kept().descriptors().filter(|_| is_supervised);
            descriptors.inspect(|it| supervisor::tell(Word::Mounted, it));
            mount
        }
    };
    let device = mountpoint::device(&spec.mount).context("cannot find the new mount")?;
    let recorder = record.clone();
    mount.on_file_event(move |event| recorder.add_file_event(event));
    let asker = node.clone();
    mount.settle_elsewhere_by(move |home, path| {
        Box::pin(saved::settle_elsewhere(asker.clone(), home, path))
    });
    let server = Arc::new(Server {
        is_supervised,
        program,
        restart: Default::default(),
        node,
        mount,
        device,
        record,
        deadlocks: Default::default(),
        latest_waits: Default::default(),
        branches: Default::default(),
        running_tasks: 0.into(),
        is_leaving: false.into(),
        is_stopping: false.into(),
        drained_mount: OnceLock::new(),
        stopped: OnceCell::new(),
        dismissed: Notify::new(),
    });
    let _ = started.set(server.clone());
    tokio::spawn(task_socket::serve(server.clone(), control));
    tokio::spawn(deadlocks::watch(server.clone()));
    tokio::spawn(own_folder::keep_rules(server.node.clone()));
    tokio::spawn(saved::leave_mark(server.node.clone()));
    let sampled = server.clone();
    tokio::spawn(async move { sampled.record.sample_waits(&sampled.mount).await });
    if let Some(metrics) = metrics {
        tokio::spawn(metrics_port::serve(server.clone(), metrics));
    }
    let (version, mount) = (env!("CARGO_PKG_VERSION"), text::path(&spec.mount));
    tracing::info!(
        "weir {version} runs node {} at {}, mounted on {mount}",
        spec.name,
        spec.address
    );
    let mut is_in_step = Ok(());
    tokio::select! {
        cause = server.node.left_behind() => is_in_step = Err(anyhow::anyhow!(cause)),
        () = signals.next(), if !is_kept => drop(tokio::time::timeout(LAST_COMMITS, server.mount.settle(None)).await),
        () = server.dismissed.notified() => {}
        () = server.mount_is_lost() => {}
        () = server.restart.is_due.notified() => return Ok(Some(server.make_way().await)),
    }
    let stopped = server.stop(false).await;
    // Programs may still hold files open. The end of the process is what gives them their errors.
    std::mem::forget(server);
    stopped.and(is_in_step).map(|()| None)
}

impl Server {
    /// Refuses unless this node takes new tasks. While it is drained, it takes those of `step` that a file needs,
    /// since no other node can write that.
    fn check_open(&self, step: Option<&str>) -> Result<(), String> {
        let spec = self.node.spec();
        if self.node.roster(|roster| {
            roster
                .members
                .get(&spec.id)
                .is_some_and(|me| me.standing == weir_core::Standing::Draining)
        }) && !step.is_some_and(|step| self.mount.awaits_task_of(step))
        {
            return Err(format!("node {} is being drained; run the task on another", spec.name));
        }
        if self.is_leaving.load(std::sync::atomic::Ordering::SeqCst) {
            return Err(format!("node {} is stopping", spec.name));
        }
        Ok(())
    }

    /// Unmounts, leaves the cluster, and saves or discards this node's files. It happens once.
    async fn stop(&self, discard: bool) -> Result<()> {
        self.is_stopping.store(true, Ordering::SeqCst);
        let stop = async || {
            tracing::info!(
                "stopping, and {} this node's files",
                if discard { "discarding" } else { "saving" }
            );
            let unmounted = self.unmount().await;
            self.record.add(Event::Stopped { discard });
            self.record.flush().await;
            self.node.shutdown(!discard).await.context("cannot save every file")?;
            if discard {
                data_dir::wipe(&self.node.spec().data_dir).await?;
            }
            unmounted
        };
        let stopped = self
            .stopped
            .get_or_init(async || stop().await.map_err(|error| format!("{error:#}")))
            .await;
        stopped.clone().map_err(anyhow::Error::msg)
    }

    /// Without its mount, the server would show as healthy while programs wrote to the bare folder.
    /// One that is detached while in use stays connected, so it is looked for too.
    async fn mount_is_lost(&self) {
        let detached = async {
            let changes = mountpoint::Changes::watch();
            while self.mounted_at().await.is_some() {
                changes.next().await;
            }
        };
        tokio::select! {
            () = self.mount.disconnected() => {}
            () = detached => {}
        }
        if self.is_leaving.load(Ordering::SeqCst) {
            std::future::pending().await
        }
        tracing::warn!("{MOUNT_IS_GONE}");
    }

    async fn mounted_at(&self) -> Option<PathBuf> {
        let (path, device) = (self.node.spec().mount.clone(), self.device);
        tokio::task::spawn_blocking(move || mountpoint::find(&path, device)).await.ok()?
    }

    async fn check_mount(&self) -> Result<()> {
        ensure!(!self.is_leaving.load(Ordering::SeqCst), MOUNT_IS_CLOSED);
        ensure!(self.mounted_at().await.is_some(), MOUNT_IS_GONE);
        Ok(())
    }

    /// Without the mount, a task would take every file for absent.
    fn fail_tasks(&self) {
        self.mount.fail_tasks("lost its node's mount");
    }

    /// The kernel ends a detached mount with its last user, and drops that one's releases, without which no file
    /// commits. So the server stays a user.
    async fn unmount_for_drain(&self) -> Result<()> {
        if let Some(path) = self.mounted_at().await {
            let open =
                move || rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            if let Ok(top) = tokio::task::spawn_blocking(open).await? {
                drop(self.drained_mount.set(top));
            }
        }
        self.unmount().await
    }

    async fn unmount(&self) -> Result<()> {
        if !self.is_leaving.swap(true, Ordering::SeqCst) && self.is_supervised {
            supervisor::tell(Word::Leaving, &[]);
        }
        self.fail_tasks();
        let path = self.mounted_at().await.unwrap_or_else(|| self.node.spec().mount.clone());
        tokio::task::spawn_blocking(move || mountpoint::remove(&path)).await?
    }
}
