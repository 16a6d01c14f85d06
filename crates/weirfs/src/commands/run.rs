//! `weir run`. It starts no runtime, since every task pays for its start.

mod comeback;

use std::ffi::OsString;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_core::Launch;
use weir_net::{Cluster, NodeSpec};
use weir_process::remnants;

use crate::comeback::{Gone, dial};
use crate::last_word;
use crate::task::dial_now;
use crate::task::helpers::{Daemons, Helpers};
use crate::task::last_words::LastWords;
use crate::task::opening::Opening;
use crate::task::run_name::RunName;
use crate::task::runner::Orders;
use crate::task::supervise::{Attendant, Signals, Supervised, supervise};
use crate::task::{
    Begin, Ended, Ending, Fed, Notice, Passed, Report, WillRead, launch, preload, setting, sight,
    to_line,
};
use crate::{folder, paths, text};

/// The exit status when the fault is not the command's.
pub const FAILED: u8 = 125;
/// Slurm signals a cancelled job's processes one by one, and may reach the command first.
const SLURM_GRACE: Duration = Duration::from_millis(500);
/// How long the server has to say how the task ended, once `weir run` has been told to stop.
const LAST_WORD: Duration = Duration::from_secs(20);
const STILL_WAITING: Duration = Duration::from_secs(15);
const MOST_PATTERNS: usize = 64;
const MOST_PATTERN_BYTES: usize = 8192;

#[derive(clap::Args)]
pub struct Args {
    /// The step that this task belongs to
    #[arg(long, value_name = "NAME", required_unless_present = "join")]
    #[arg(default_value = "", hide_default_value = true)]
    step: String,
    /// Run the command as a rank of the task that WEIR_TASK names, as under mpirun or srun. Its outputs
    /// commit with that task's success
    #[arg(long, conflicts_with_all = ["step", "task", "wait_for_retries", "needs"])]
    join: bool,
    /// What tells this task from the step's others: a run with the same ID is a repeat of it
    /// [default: its command line, its working directory, and its launcher's rank or array index]
    #[arg(long, value_name = "ID")]
    task: Option<OsString>,
    // Empty by default, since only the task knows its inputs, and a wrong pattern fetches files for
    // nothing. A flat-out night sent 1.02 to 1.08 bytes for each written with it, and 1.1 to 1.2
    // without. Give it to a task that reads many files and is busy while they are written. See
    // journal/sending-each-byte-once.md.
    /// Files or directories that the task will read, to be brought to its node as they are written.
    /// A pattern as in the pipeline file, in quotes. Give the flag again for more
    #[arg(long, value_name = "PATTERN")]
    will_read: Vec<PathBuf>,
    /// The part of each of those files that it will read, such as 40MB..80MB [default: all]
    #[arg(long, value_name = "START..END", requires = "will_read", value_parser = parse_range)]
    will_read_bytes: Option<Range<u64>>,
    // Off by default, since a reader is promised a failed input's error at once. It saves running
    // the reader again; that gain was not measured. Turn it on when failed tasks and their readers
    // are retried together. See journal/bugs/wait-for-retries-gives-up-early.md.
    /// Wait for failed inputs to be written again, for 10 minutes or their rule's wait_limit
    #[arg(long)]
    wait_for_retries: bool,
    /// Refuse to run without this variable, input or output, which `weir retries` found that a failed task had
    #[arg(long, value_name = "WORD")]
    needs: Vec<String>,
    // Off outside Slurm, since it makes every task that much longer. It keeps a cancelled task from
    // committing half a result, and gains no speed. Set it under any launcher that signals a task's
    // processes one by one. See journal/bugs/cancelled-job-saves-half-results.md.
    /// After the command has exited 0, wait this long for a signal that cancels the task [default: 0.5s
    /// in a Slurm job, and otherwise 0]
    #[arg(long, value_name = "TIME", env = "WEIR_STOP_GRACE", value_parser = folder::parse_time)]
    stop_grace: Option<Duration>,
    #[command(flatten)]
    daemons: Daemons,
    /// The node to run on, where this host has several [default: the one whose mount holds the
    /// working directory, or else the first that runs]
    #[arg(long, value_name = "NAME", env = "WEIR_NODE")]
    node: Option<String>,
    // Off by default, since calls of 4 KiB are 15 to 20 times as fast with the library. It gains no
    // speed. Turn it on for a program that does not work with a preloaded library, or to rule the
    // library out. See journal/small-calls.md.
    /// Send every file call through the mount, with no library preloaded
    #[arg(long, env = "WEIR_NO_PRELOAD", value_parser = clap::builder::FalseyValueParser::new())]
    no_preload: bool,
    /// Be a runner of the `weir work` with this pattern, and take its orders from standard input
    #[arg(long, hide = true, conflicts_with = "task")]
    each: Option<String>,
    /// The command and its arguments. It finds the mount in WEIR_MOUNT
    #[arg(value_name = "CMD", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl Args {
    /// The flags that change how the task ends or what its programs see, as a retry's line is to set them.
    fn as_variables(&self) -> impl Iterator<Item = (String, weir_core::Name)> {
        let flags = [
            ("WEIR_DAEMONS", Some(self.daemons.names.join(",")).filter(|names| !names.is_empty())),
            ("WEIR_NO_PRELOAD", self.no_preload.then(|| "1".into())),
            ("WEIR_STOP_GRACE", self.stop_grace.map(|grace| format!("{}ms", grace.as_millis()))),
        ];
        flags.into_iter().filter_map(|(name, value)| Some((name.into(), value?.as_str().into())))
    }
}

#[derive(clap::Args)]
pub struct WillReadArgs {
    /// Files or directories, as patterns like those of the pipeline file, in quotes
    #[arg(value_name = "PATTERN", required = true)]
    patterns: Vec<PathBuf>,
    /// The part of each file, such as 40MB..80MB [default: all]
    #[arg(long, value_name = "START..END", value_parser = parse_range)]
    bytes: Option<Range<u64>>,
}

fn parse_range(text: &str) -> Result<Range<u64>> {
    const FORM: &str = "give START..END, with START below END, such as 40MB..80MB";
    let (start, end) = text.split_once("..").context(FORM)?;
    let range = weir_rules::parse_size(start)?..weir_rules::parse_size(end)?;
    ensure!(!range.is_empty(), FORM);
    Ok(range)
}

pub fn will_read(dir: &Path, args: WillReadArgs) -> Result<()> {
    let mount = std::env::var_os("WEIR_MOUNT").context("this works only inside `weir run`")?;
    let cluster = Cluster::load(dir)?;
    let patterns = patterns(&cluster, &args.patterns)?;
    let (node, socket) = (cluster.nodes.iter().filter(|node| node.mount == mount))
        .find_map(|node| Some((node, dial(node).ok()?)))
        .context("this task's node is not running")?;
    let mut server = Server::new(node, socket);
    server
        .ask::<Result<(), String>>(&WillRead { patterns, bytes: args.bytes })?
        .map_err(|refusal| anyhow!(refusal))
}

/// Each from the top of the mount.
pub(super) fn patterns(cluster: &Cluster, typed: &[PathBuf]) -> Result<Vec<String>> {
    let bytes: usize = typed.iter().map(|path| path.as_os_str().len()).sum();
    ensure!(
        typed.len() <= MOST_PATTERNS && bytes <= MOST_PATTERN_BYTES,
        "at most {MOST_PATTERNS} patterns can be given, of {MOST_PATTERN_BYTES} bytes in all; quote their wildcards"
    );
    let checked = |path: &PathBuf| {
        let inside = paths::inside(cluster, path)?;
        let names = Vec::from_iter(str::from_utf8(&inside)?.split('/'));
        // The names that come from the current directory, or from resolving `..`, are no patterns.
        let typed =
            path.components().rev().take_while(|it| matches!(it, std::path::Component::Normal(_)));
        let (found, typed) = names.split_at(names.len().saturating_sub(typed.count()));
        let found = found.iter().map(|name| weir_rules::Pattern::escape(name));
        let text = Vec::from_iter(found.chain(typed.iter().map(|&name| name.into()))).join("/");
        anyhow::Ok(
            weir_rules::Pattern::new(if text.is_empty() { "." } else { &text })?
                .as_str()
                .to_owned(),
        )
    };
    let named = |path| checked(path).with_context(|| format!("{} is no pattern", text::path(path)));
    typed.iter().map(named).collect()
}

/// Has a standard output in a mount fail with this process. That must come before any refusal, since a
/// shell that has opened the file would otherwise commit it empty.
pub fn mark_output() {
    if rustix::fs::fstatfs(std::io::stdout()).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC) {
        weir_preload::ring::Order::mark_output();
    }
}

pub fn run(dir: &Path, args: Args) -> Result<ExitCode> {
    let joins = args.join.then(RunName::inherited).transpose()?;
    ensure!(
        args.join || (1..=255).contains(&args.step.len()),
        "a step's name has from 1 to 255 bytes"
    );
    let is_fit = |id: &OsString| (1..libc::PATH_MAX as usize).contains(&id.len());
    let orders = args.each.as_deref().map(Orders::take_over_input).transpose()?;
    ensure!(args.task.as_ref().is_none_or(is_fit), "a task's ID has from 1 to 4095 bytes");
    args.needs.iter().try_for_each(|need| setting::check(need))?;
    if !args.join {
        crate::task::nesting::check()?;
    }
    let cluster = Cluster::load(dir)?;
    refuse_launchers(&cluster, &args.command)?;
    let will_read = patterns(&cluster, &args.will_read)?;
    let (node, socket) = connect(&cluster, args.node.as_deref())?;
    setting::refuse_other_mounts(&cluster, node)?;
    let mut launch = launch::describe(&cluster, &args.step, args.task.as_deref(), &args.command);
    launch.setting.launcher.extend(args.as_variables());
    launch.waits_for_retries = args.wait_for_retries;
    launch.may_come_back = orders.is_none();
    let (server, environment) = (Server::new(node, socket), environment(&cluster, node, &args));
    let mut place = Place {
        args: &args,
        cluster: &cluster,
        node,
        server,
        will_read,
        environment,
        has_lent: false,
        joins,
    };
    match orders {
        Some(orders) => {
            orders.obey(&args.step, &launch, |it, words| run_task(&mut place, it, words))
        }
        None => run_task(&mut place, launch, &args.command).map(|(status, _)| status),
    }
    .map(ExitCode::from)
}

/// What is the same for all the tasks that this process runs. Only a worker's runner has several.
struct Place<'p> {
    args: &'p Args,
    cluster: &'p Cluster,
    node: &'p NodeSpec,
    server: Server<'p>,
    will_read: Vec<String>,
    /// It has the variables that each command gets.
    environment: Command,
    has_lent: bool,
    joins: Option<RunName>,
}

fn environment(cluster: &Cluster, node: &NodeSpec, args: &Args) -> Command {
    let mut command = Command::new("");
    command.env("WEIR_MOUNT", &node.mount).env("WEIR_CLUSTER", &cluster.dir);
    let slurm_step = remnants::slurm_step(|name| std::env::var(name).ok());
    command.envs(slurm_step.map(|step| (remnants::SLURM_STEP_VARIABLE, step)));
    if args.task.is_some() || args.each.is_some() || args.join {
        crate::task::nesting::mark(&mut command);
    }
    preload::arrange(&mut command, cluster, Some(node).filter(|_| !args.no_preload));
    command
}

/// Gives its status. The signals that have come since stay blocked until they are released.
fn run_task(
    place: &mut Place<'_>,
    launch: Launch,
    words: &[OsString],
) -> Result<(u8, Option<Signals>)> {
    let Place { args, cluster, node, server, will_read, environment, has_lent, joins } = place;
    let input_position = setting::position_in_callers_list();
    server.may_wait_long =
        launch.id.as_ref().is_some_and(|it| weir_core::Part::parse(it).is_some());
    let unwarned = server.may_wait_long.then(crate::task::supervise::Unwarned::begin);
    let begun = server.begin(Begin {
        step: args.step.clone(),
        launch,
        will_read: will_read.clone(),
        will_read_bytes: args.will_read_bytes.clone(),
        joins: *joins,
        comes_back: false,
    })?;
    drop(unwarned);
    server.asks_if_fed = begun.asks_if_fed;
    if begun.rings != weir_preload::ring::LEND && !args.no_preload {
        eprintln!("weir: node {} runs another release, so small calls will be slower", node.name);
    }
    if begun.is_late {
        let step = text::safe(&args.step);
        eprintln!(
            "weir: step {step} has already succeeded; `weir reset` starts another night. Its readers wait for more tasks after a new one, until `weir finish {step}`"
        );
    }
    if let Some(similar) = begun.similar_step {
        eprintln!(
            "weir: no rule names step {}; did you mean {}?",
            text::safe(&args.step),
            text::safe(similar)
        );
    }
    if !std::mem::replace(has_lent, true) {
        sight::lend(&node.data_dir).with_context(|| format!("cannot reach node {}", node.name))?;
    }
    let words = crate::task::members::fill(words, &node.mount, &begun.members);
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    for (name, value) in environment.get_envs() {
        match value {
            Some(value) => command.env(name, value),
            None => command.env_remove(name),
        };
    }
    joins.unwrap_or(RunName { node: node.id, number: begun.attempt }).give_to(&mut command);
    let in_slurm = std::env::var_os("SLURM_JOB_ID").map(|_| SLURM_GRACE);
    let grace = args.stop_grace.or(in_slurm).unwrap_or_default();
    let helpers = Helpers::new(args.daemons.clone());
    let (last_words, streams) = LastWords::attach(args.each.is_some());
    let (mut ending, reaped, signals) = match supervise(&command, streams, helpers, server) {
        Ok((Supervised { command: Ending::Exited(0), interrupted_by, reaped }, signals)) => {
            let grace = in_slurm.map_or(grace, |_| grace.max(signals.cancellation_due()));
            let signal = interrupted_by.or_else(|| signals.await_stop(None, grace));
            (signal.map_or(Ending::Exited(0), Ending::Signalled), reaped, Some(signals))
        }
        Ok((Supervised { command, reaped, .. }, signals)) => (command, reaped, Some(signals)),
        Err(error) => {
            eprintln!("weir: cannot run {}: {error}", text::path(words[0].as_ref()));
            let status = if error.kind() == ErrorKind::NotFound { 127 } else { 126 };
            (Ending::Exited(status), Vec::new(), None)
        }
    };
    let has_left_input = input_position.is_some() && input_position == setting::input_position();
    let last_words = last_words.finish(&mut ending);
    let ended = Ended { ending, reaped, has_left_input, last_words };
    let (report, stopped_by) = server.end(&ended, signals.as_ref());
    if let (Some(signal), Ending::Exited(0)) = (stopped_by, ending)
        && !report.as_ref().is_ok_and(|report| report.succeeded)
    {
        ending = Ending::Signalled(signal);
    }
    let succeeded = report.map(|report| tell(&report)).unwrap_or_else(|error| {
        let may_have_succeeded = matches!(ending, Ending::Exited(0)) && error.is::<Unanswered>() && joins.is_none();
        match may_have_succeeded.then(|| last_word::has_succeeded(cluster, server.attempt)) {
            Some(Ok(true)) => return true,
            Some(Err(unknown)) => eprintln!(
                "weir: {error:#}\nweir: its success may have been logged just before ({unknown:#}); \
                 run it again only if `weir retries` lists it"
            ),
            Some(Ok(false)) | None => eprintln!("weir: {error:#}"),
        }
        false
    });
    let status = match ending {
        Ending::Exited(0) if !succeeded => FAILED,
        Ending::Exited(code) => code as u8,
        Ending::Signalled(signal) => 128 + signal as u8,
    };
    // One that was told to stop has hung up.
    Ok((status, signals.filter(|_| stopped_by.is_none())))
}

/// A launcher's processes are not its descendants, so they would quietly be of no step.
pub(super) fn refuse_launchers(cluster: &Cluster, command: &[OsString]) -> Result<()> {
    let name =
        Path::new(&command[0]).file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        !(name == "srun" || matches!(name, "mpirun" | "mpiexec") && !folder::is_local(cluster))
            || command.iter().any(|word| word.to_string_lossy().contains("--join")),
        "what {name} starts would be outside this task; write {name} … weir run --join -- CMD, \
         or put it first: {name} … weir run --step NAME -- CMD"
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
pub(super) fn connect<'c>(
    cluster: &'c Cluster,
    name: Option<&str>,
) -> Result<(&'c NodeSpec, UnixStream)> {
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
    let nodes = || here.iter().map(|(node, _)| *node).chain(&cluster.nodes);
    let own = here.iter().find_map(|(node, _)| Some((*node, dial(node).ok()?)));
    own.or_else(|| nodes().find_map(|node| Some((node, dial_now(node).ok()?))))
        .or_else(|| nodes().find_map(|node| Some((node, dial(node).ok()?))))
        .context("no node is running on this host; start one with `weir up`")
}

fn unanswered(error: anyhow::Error) -> anyhow::Error {
    anyhow!("{error:#}; `weir status` shows whether it is down, or of an earlier release")
}

/// The server has been told of the command's end, and has not said what came of it.
#[derive(Debug, thiserror::Error)]
#[error("the task has failed")]
struct Unanswered;

struct Server<'n> {
    node: &'n NodeSpec,
    /// The number of the task's attempt.
    attempt: u64,
    /// What to tell the next server, if this one hangs up while the command runs.
    comeback: Option<Begin>,
    /// That has been sent, and its answer is the next line.
    is_coming_back: bool,
    socket: BufReader<UnixStream>,
    /// What has come of its next line.
    line: Vec<u8>,
    has_said_stop: bool,
    asks_if_fed: bool,
    /// A part starts only once its directory has fired.
    may_wait_long: bool,
}

impl AsFd for Server<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.get_ref().as_fd()
    }
}

impl Attendant for Server<'_> {
    fn passed(&self, passed: Passed) {
        self.mention(&passed);
    }

    fn asks_if_fed(&self) -> bool {
        self.asks_if_fed
    }

    fn fed(&self) {
        self.mention(&Fed { is_fed: true });
    }

    fn has_said_stop(&self) -> bool {
        self.has_said_stop
    }

    fn hear(&mut self) -> bool {
        let bytes = self.socket.fill_buf().unwrap_or_default().to_vec();
        self.socket.consume(bytes.len());
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.line.extend(part);
            self.show_notice();
        }
        !bytes.is_empty() || self.come_back()
    }
}

impl<'n> Server<'n> {
    fn new(node: &'n NodeSpec, socket: UnixStream) -> Self {
        Self {
            node,
            attempt: 0,
            comeback: None,
            is_coming_back: false,
            socket: BufReader::new(socket),
            line: Vec::new(),
            has_said_stop: false,
            asks_if_fed: false,
            may_wait_long: false,
        }
    }

    /// A server that is not listening must not hold the next signal up.
    fn mention(&self, message: &impl Serialize) {
        let line = to_line(message).unwrap_or_default();
        _ = rustix::net::send(self, &line, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    }

    /// Takes the line that has come, if it is a whole notice.
    fn show_notice(&mut self) -> bool {
        let line = self.line.strip_suffix(b"\n").unwrap_or_default();
        if self.is_coming_back
            && let Ok(begun) = serde_json::from_slice(line)
        {
            self.has_come_back(begun);
            return true;
        }
        let Ok(Notice { notice, stops }) = serde_json::from_slice(line) else { return false };
        self.has_said_stop |= stops;
        // The command goes on, though nobody reads this.
        _ = writeln!(std::io::stderr(), "weir: {}", text::printable(&notice));
        self.line.clear();
        true
    }

    fn ask<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> Result<T> {
        self.send(&Opening::new(message))?;
        self.answer(None).map_err(unanswered)
    }

    /// Gives the report, and the signal that asked it to stop meanwhile. The server then fails the task
    /// unless it is too late, so the report still decides.
    fn end(&mut self, ended: &Ended, signals: Option<&Signals>) -> (Result<Report>, Option<i32>) {
        let (sent, socket) = (self.send(ended), self.socket.get_ref());
        let stopped_by = signals.filter(|_| sent.is_ok()).and_then(|signals| {
            let (began, socket) = (std::time::Instant::now(), Some(socket.as_fd()));
            signals.await_stop(socket, STILL_WAITING).or_else(|| {
                (began.elapsed() >= STILL_WAITING).then(|| self.say_still_waiting());
                signals.await_stop(socket, Duration::MAX)
            })
        });
        if stopped_by.is_some() {
            drop(socket.shutdown(std::net::Shutdown::Write));
        }
        let report = sent.context(Unanswered.to_string());
        let answer = |()| self.answer(stopped_by.map(|_| LAST_WORD)).context(Unanswered);
        (report.and_then(answer), stopped_by)
    }

    fn gone(&self) -> anyhow::Error {
        Gone(self.node.name.clone()).into()
    }

    fn say_still_waiting(&self) {
        eprintln!(
            "weir: still waiting for node {}; `weir status` shows what it lacks",
            self.node.name
        );
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        self.socket.get_mut().write_all(&to_line(message)?).map_err(|_| self.gone())
    }

    fn answer<T: DeserializeOwned>(&mut self, limit: Option<Duration>) -> Result<T> {
        let patience = Some(STILL_WAITING).filter(|_| !std::mem::take(&mut self.may_wait_long));
        self.socket.get_ref().set_read_timeout(limit.or(patience))?;
        while self
            .socket
            .read_until(b'\n', &mut self.line)
            .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        {
            ensure!(limit.is_none(), "node {} has not said how it ended", self.node.name);
            self.say_still_waiting();
            self.socket.get_ref().set_read_timeout(None)?;
        }
        // One may have been sent just as the command ended.
        if self.show_notice() {
            return self.answer(limit);
        }
        let line = std::mem::take(&mut self.line);
        ensure!(line.ends_with(b"\n"), self.gone());
        serde_json::from_slice(&line)
            .context("the server is from another release of weir; restart it")
    }
}
