//! `weir work`. It starts a `weir run` for each claim that its node's server hands it, and decides nothing.

mod command;

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::select_all;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::signal::unix::{SignalKind, signal};
use weir_core::{Name, Verdict};
use weir_net::{Cluster, NodeSpec};
use weir_rules::Pattern;

use self::command::Command;
use super::run;
use crate::task::helpers::Daemons;
use crate::task::opening::Opening;
use crate::task::supervise::{TERMINATING, passed_on};
use crate::task::worker::{Enlist, FromWorker, ToWorker};
use crate::task::{setting, to_line};
use crate::text;

/// A worker gives up once so many tasks in a row, a second apart, have not come to their start.
const MOST_FAILED_STARTS: u32 = 10;
/// The status of a `weir run` that has failed for a cause of weir's.
const OWN_FAILURE: i32 = 125;

#[derive(clap::Args)]
pub struct Args {
    /// The step that the tasks belong to
    #[arg(long, value_name = "NAME")]
    step: String,
    /// The files or directories to work on: a pattern as in the pipeline file, in quotes
    #[arg(long, value_name = "PATTERN")]
    each: PathBuf,
    /// How many tasks this worker runs at once
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=4096))]
    slots: u32,
    #[command(flatten)]
    daemons: Daemons,
    /// The node to run on, where this host has several [default: the first that runs]
    #[arg(long, value_name = "NAME", env = "WEIR_NODE")]
    node: Option<String>,
    /// The command and its arguments, in which {} is the match's full path, {1} what the first
    /// wildcard matched, and {mount} the mount. No shell is involved
    #[arg(value_name = "CMD", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

struct Worker<'c> {
    cluster: &'c Cluster,
    node: &'c NodeSpec,
    /// `weir` itself.
    program: PathBuf,
    enlist: Enlist,
    command: Command,
    daemons: Daemons,
    runs: Vec<Run>,
}

/// The `weir run` of a claim, until it has been collected. Till then no other process can get its id.
struct Run {
    claim: u64,
    path: Name,
    child: tokio::process::Child,
}

pub fn run(dir: &Path, args: Args) -> Result<ExitCode> {
    ensure!((1..=255).contains(&args.step.len()), "a step's name has from 1 to 255 bytes");
    let cluster = Cluster::load(dir)?;
    run::refuse_launchers(&cluster, &args.command[0])?;
    let each = run::patterns(&cluster, &[args.each])?.remove(0);
    let command = Command::new(&Pattern::new(&each)?, &args.command)?;
    ensure!(
        !setting::prints_into_mount(&cluster),
        "its tasks would all print into one file in the mount; send that elsewhere"
    );
    let (node, socket) = run::connect(&cluster, args.node.as_deref())?;
    let enlist = Enlist { step: args.step, each, slots: args.slots };
    let program = std::env::current_exe()?;
    let (daemons, runs) = (args.daemons, Vec::new());
    let worker = Worker { cluster: &cluster, node, program, enlist, command, daemons, runs };
    // The tasks die with the thread that started them, so there is only this one.
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(worker.serve(socket))
}

impl Worker<'_> {
    async fn serve(mut self, socket: std::os::unix::net::UnixStream) -> Result<ExitCode> {
        socket.set_nonblocking(true)?;
        let (reader, mut writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let mut lines = BufReader::new(reader).lines();
        let heeded = Vec::from_iter(passed_on());
        let signals = heeded.iter().map(|&it| signal(SignalKind::from_raw(it)));
        let mut signals = signals.collect::<std::io::Result<Vec<_>>>()?;
        let (mut next, mut ended) = (Some(to_line(&Opening::new(&self.enlist))?), None);
        let mut failed_starts = 0;
        while ended.is_none() || !self.runs.is_empty() {
            if let Some(line) = next.take() {
                // A server that has gone shows in what is read.
                drop(writer.write_all(&line).await);
            }
            let (is_heeding, is_running) = (!signals.is_empty(), !self.runs.is_empty());
            let collected = async {
                let exits = self.runs.iter_mut().map(|run| Box::pin(run.child.wait()));
                let (status, nth, _) = select_all(exits).await;
                (status, self.runs.remove(nth))
            };
            let signalled =
                async { select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await.1 };
            tokio::select! {
                biased;
                nth = signalled, if is_heeding => {
                    if TERMINATING.contains(&heeded[nth]) {
                        drop(writer.shutdown().await);
                        ended = Some(Ok(ExitCode::from(128 + heeded[nth] as u8)));
                    }
                    self.signal_all(heeded[nth]);
                }
                (status, Run { claim, path, .. }) = collected, if is_running => {
                    if let Some(status) = status.as_ref().ok().filter(|status| !status.success()) {
                        eprintln!("weir: the task for {path} has failed ({status})");
                    }
                    if status.as_ref().is_ok_and(|status| status.code() != Some(OWN_FAILURE)) {
                        failed_starts = 0;
                    }
                    let has_succeeded = status.is_ok_and(|status| status.success());
                    next = (!has_succeeded).then(|| to_line(&FromWorker::Failed(claim))).transpose()?;
                }
                line = lines.next_line(), if ended.is_none() => match line.ok().flatten() {
                    None => {
                        self.signal_all(libc::SIGKILL);
                        ended = Some(Err(anyhow!("the server of node {} has stopped", self.node.name)));
                    }
                    Some(line) => match serde_json::from_str(&line).context("the server is from another release of weir; restart it")? {
                        ToWorker::Run(claim, path) => if let Err(error) = self.start(claim, &path) {
                            eprintln!("weir: cannot start a task for {path}: {error}");
                            next = Some(to_line(&FromWorker::Failed(claim))?);
                        },
                        ToWorker::Endless => eprintln!(
                            "weir: no rule names a step that writes {}, so `weir finish {}` must end this one",
                            text::safe(&self.enlist.each),
                            text::safe(&self.enlist.step)
                        ),
                        ToWorker::Err(refusal) => ended = Some(Err(anyhow!(refusal))),
                        ToWorker::Lost => self.signal_all(libc::SIGKILL),
                        ToWorker::Ping if failed_starts == MOST_FAILED_STARTS => {
                            drop(writer.shutdown().await);
                            ended = Some(Err(anyhow!("this worker's tasks cannot start")));
                        }
                        ToWorker::Ping => {
                            // The end of a task that runs may be all that the next one needs.
                            failed_starts += u32::from(self.runs.is_empty());
                            next = Some(to_line(&FromWorker::Pong)?);
                        }
                        ToWorker::Ended(verdict) => {
                            ended = Some(verdict.map(|it| self.tell(&it)).map_err(|why| anyhow!(why)));
                        }
                    },
                },
            }
        }
        ended.unwrap_or(Ok(ExitCode::FAILURE))
    }

    fn start(&mut self, claim: u64, path: &Name) -> std::io::Result<()> {
        let flag = |name: &str, value: &[u8]| {
            OsStr::from_bytes(&[name.as_bytes(), value].concat()).to_owned()
        };
        let mut run = tokio::process::Command::new(&self.program);
        run.arg("run").arg(format!("--claim={claim}")).args([
            flag("--step=", self.enlist.step.as_bytes()),
            flag("--each=", self.enlist.each.as_bytes()),
            flag("--task=", path),
            flag("--node=", self.node.name.as_bytes()),
            flag("--cluster=", self.cluster.dir.as_os_str().as_bytes()),
        ]);
        run.args(self.daemons.names.iter().map(|name| flag("--daemon=", name.as_bytes())));
        run.arg("--").args(self.command.fill(&self.node.mount, path)).stdin(Stdio::null());
        let worker = getpid();
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            (getppid() == Some(worker)).then_some(()).ok_or(std::io::ErrorKind::Interrupted.into())
        };
        // SAFETY: `prepare` makes two system calls, and neither allocates nor locks.
        let child = unsafe { run.pre_exec(prepare) }.spawn()?;
        self.runs.push(Run { claim, path: path.clone(), child });
        Ok(())
    }

    fn signal_all(&self, signal: i32) {
        for pid in self.runs.iter().filter_map(|run| run.child.id()) {
            // SAFETY: it takes no pointer, and the child has not been collected.
            unsafe { libc::kill(pid.cast_signed(), signal) };
        }
    }

    fn tell(&self, verdict: &Verdict) -> ExitCode {
        let Verdict { succeeded, given_up, causes, finished, failed_source } = verdict;
        let step = text::safe(&self.enlist.step);
        for (path, cause) in causes {
            eprintln!("weir: gave up {path}: {}", text::printable(cause));
        }
        if let Some(source) = failed_source {
            eprintln!(
                "weir: step {} has failed, so step {step} may lack inputs",
                text::safe(&**source)
            );
        }
        let succeeded = text::count(*succeeded, "task");
        eprintln!("weir: step {step} has ended: {succeeded} succeeded, {given_up} given up");
        ExitCode::from(u8::from(*given_up > 0 || *finished == Some(false)))
    }
}
