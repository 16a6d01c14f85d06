//! `weir run`. It starts no runtime, since every task pays for its start.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_net::{Cluster, NodeSpec};

use crate::task::supervise::{Supervised, supervise};
use crate::task::{
    Begin, Begun, Ended, Ending, Report, SOCKET_NAME, SocketPath, WillRead, launch, preload, sight,
    to_line,
};
use crate::{folder, paths, text};

/// The exit status when the fault is not the command's.
pub const FAILED: u8 = 125;
const MOST_PATTERNS: usize = 64;
const MOST_PATTERN_BYTES: usize = 8192;

#[derive(clap::Args)]
pub struct Args {
    /// The step that this task belongs to
    #[arg(long, value_name = "NAME")]
    step: String,
    /// What tells this task from the step's others: a run with the same ID is a repeat of it
    /// [default: its command line, and its launcher's rank or array index]
    #[arg(long, value_name = "ID")]
    task: Option<OsString>,
    /// Files or directories that the task will read, to be brought to its node as they are written.
    /// A pattern as in the pipeline file, in quotes. Give the flag again for more
    #[arg(long, value_name = "PATTERN")]
    will_read: Vec<PathBuf>,
    /// Wait for failed inputs to be written again, for 10 minutes or their rule's wait_limit
    #[arg(long)]
    wait_for_retries: bool,
    /// The node to run on, where this host has several [default: the first that runs]
    #[arg(long, value_name = "NAME", env = "WEIR_NODE")]
    node: Option<String>,
    /// Send every file call through the mount, with no library preloaded
    #[arg(long, env = "WEIR_NO_PRELOAD", value_parser = clap::builder::FalseyValueParser::new())]
    no_preload: bool,
    /// The command and its arguments. It finds the mount in WEIR_MOUNT
    #[arg(value_name = "CMD", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

#[derive(clap::Args)]
pub struct WillReadArgs {
    /// Files or directories, as patterns like those of the pipeline file, in quotes
    #[arg(value_name = "PATTERN", required = true)]
    patterns: Vec<PathBuf>,
}

pub fn will_read(dir: &Path, args: WillReadArgs) -> Result<()> {
    let mount = std::env::var_os("WEIR_MOUNT").context("this works only inside `weir run`")?;
    let cluster = Cluster::load(dir)?;
    let patterns = patterns(&cluster, &args.patterns)?;
    let (node, socket) = (cluster.nodes.iter().filter(|node| node.mount == mount))
        .find_map(|node| Some((node, dial(node).ok()?)))
        .context("this task's node is not running")?;
    let mut server = Server { name: &node.name, socket: BufReader::new(socket) };
    server.ask::<Result<(), String>>(&WillRead { patterns })?.map_err(|refusal| anyhow!(refusal))
}

/// Each from the top of the mount.
fn patterns(cluster: &Cluster, typed: &[PathBuf]) -> Result<Vec<String>> {
    let bytes: usize = typed.iter().map(|path| path.as_os_str().len()).sum();
    ensure!(
        typed.len() <= MOST_PATTERNS && bytes <= MOST_PATTERN_BYTES,
        "at most {MOST_PATTERNS} patterns can be given, of {MOST_PATTERN_BYTES} bytes in all; quote their wildcards"
    );
    let checked = |path: &PathBuf| {
        let inside = paths::inside(cluster, path)?;
        let text = if inside.is_empty() { "." } else { str::from_utf8(&inside)? };
        anyhow::Ok(weir_rules::Pattern::new(text)?.as_str().to_owned())
    };
    let named = |path| checked(path).with_context(|| format!("{} is no pattern", text::path(path)));
    typed.iter().map(named).collect()
}

pub fn run(dir: &Path, args: Args) -> Result<ExitCode> {
    ensure!((1..=255).contains(&args.step.len()), "a step's name has from 1 to 255 bytes");
    let is_fit = |id: &OsString| (1..=255).contains(&id.len());
    ensure!(args.task.as_ref().is_none_or(is_fit), "a task's ID has from 1 to 255 bytes");
    let cluster = Cluster::load(dir)?;
    refuse_launchers(&cluster, &args.command[0])?;
    let will_read = patterns(&cluster, &args.will_read)?;
    let (node, socket) = connect(&cluster, args.node.as_deref())?;
    let mut server = Server { name: &node.name, socket: BufReader::new(socket) };
    let mut launch = launch::describe(&args.step, args.task.as_deref(), &args.command);
    launch.waits_for_retries = args.wait_for_retries;
    let begun: Result<Begun, String> =
        server.ask(&Begin { step: args.step.clone(), launch, will_read })?;
    let begun = begun.map_err(|refusal| anyhow!(refusal))?;
    if begun.is_late {
        let step = text::safe(&args.step);
        eprintln!("weir: step {step} has already succeeded; `weir reset` starts another night");
    }
    if let Some(similar) = begun.similar_step {
        eprintln!(
            "weir: no rule names step {}; did you mean {}?",
            text::safe(&args.step),
            text::safe(similar)
        );
    }
    sight::lend(&node.data_dir).with_context(|| format!("cannot reach node {}", node.name))?;
    let mut command = Command::new(&args.command[0]);
    command
        .args(&args.command[1..])
        .env("WEIR_MOUNT", &node.mount)
        .env("WEIR_CLUSTER", &cluster.dir);
    preload::arrange(&mut command, &cluster, Some(node).filter(|_| !args.no_preload));
    // A server that is not listening must not hold the next signal up.
    let passed = |passed| {
        let (socket, line) = (server.socket.get_ref(), to_line(&passed).unwrap_or_default());
        _ = rustix::net::send(socket, &line, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    };
    let (ending, reaped) = match supervise(command, passed) {
        Ok(Supervised { command: Ending::Exited(0), interrupted_by: Some(signal), reaped }) => {
            (Ending::Signalled(signal), reaped)
        }
        Ok(Supervised { command, reaped, .. }) => (command, reaped),
        Err(error) => {
            eprintln!("weir: cannot run {}: {error}", text::path(args.command[0].as_ref()));
            (Ending::Exited(if error.kind() == ErrorKind::NotFound { 127 } else { 126 }), vec![])
        }
    };
    let report = server.ask::<Report>(&Ended { ending, reaped }).context("the task has failed");
    let succeeded = report.map(|report| tell(&report)).unwrap_or_else(|error| {
        eprintln!("weir: {error:#}");
        false
    });
    Ok(ExitCode::from(match ending {
        Ending::Exited(0) if !succeeded => FAILED,
        Ending::Exited(code) => code as u8,
        Ending::Signalled(signal) => 128 + signal as u8,
    }))
}

/// A launcher's processes are not its descendants, so they would quietly be of no step.
fn refuse_launchers(cluster: &Cluster, program: &OsString) -> Result<()> {
    let name = Path::new(program).file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        !(name == "srun" || matches!(name, "mpirun" | "mpiexec") && !folder::is_local(cluster)),
        "what {name} starts would be outside this task; put it first: {name} … weir run --step NAME -- CMD"
    );
    Ok(())
}

/// Says what went wrong, and returns whether nothing did.
fn tell(report: &Report) -> bool {
    for problem in &report.problems {
        eprintln!("weir: {}", text::printable(problem));
    }
    if !report.succeeded && report.committed_count > 0 {
        let mut lines = report.committed.clone();
        if let more @ 1.. = report.committed_count.saturating_sub(lines.len() as u64) {
            lines.push(format!("and {more} more"));
        }
        let files = text::count(report.committed_count, "file");
        eprintln!(
            "weir: the task failed after it had committed {files}:\n  {}",
            lines.join("\n  ")
        );
    }
    report.succeeded
}

/// Only a node on this host has a socket that takes a connection.
fn connect<'c>(cluster: &'c Cluster, name: Option<&str>) -> Result<(&'c NodeSpec, UnixStream)> {
    if let Some(name) = name {
        let node = folder::node_named(cluster, name)?;
        return match dial(node) {
            Ok(socket) => Ok((node, socket)),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                bail!("node {name} belongs to another user")
            }
            Err(_) => bail!("node {name} is not running on this host; start it with `weir up`"),
        };
    }
    // Relative paths go through the mount that the caller stands in, so that node comes first.
    let here = cluster.mount_of(&std::env::current_dir().unwrap_or_default());
    (here.map(|(node, _)| node).into_iter().chain(&cluster.nodes))
        .find_map(|node| Some((node, dial(node).ok()?)))
        .context("no node is running on this host; start one with `weir up`")
}

fn dial(node: &NodeSpec) -> std::io::Result<UnixStream> {
    UnixStream::connect(SocketPath::new(&node.data_dir)?.of(SOCKET_NAME))
}

struct Server<'n> {
    name: &'n str,
    socket: BufReader<UnixStream>,
}

impl Server<'_> {
    fn ask<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> Result<T> {
        let gone = || format!("the server of node {} has stopped", self.name);
        self.socket.get_mut().write_all(&to_line(message)?).map_err(|_| anyhow!(gone()))?;
        self.socket.get_ref().set_read_timeout(Some(Duration::from_secs(15)))?;
        let mut line = Vec::new();
        while self
            .socket
            .read_until(b'\n', &mut line)
            .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        {
            eprintln!(
                "weir: still waiting for node {}; `weir status` shows what it lacks",
                self.name
            );
            self.socket.get_ref().set_read_timeout(None)?;
        }
        ensure!(line.ends_with(b"\n"), gone());
        serde_json::from_slice(&line)
            .context("the server is from another release of weir; restart it")
    }
}
