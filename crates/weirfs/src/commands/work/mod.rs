//! `weir work`. It has a runner carry out each claim that its node's server hands it, and decides nothing.

mod command;
mod lasting;
mod runners;

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::select_all;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::signal::unix::{SignalKind, signal};
use weir_core::{Each, Verdict};
use weir_net::{Cluster, NodeSpec};
use weir_rules::Pattern;

use self::command::Command;
use self::runners::Runners;
use super::run;
use crate::comeback::{Gone, RESTARTING};
use crate::task::helpers::Daemons;
use crate::task::opening::Opening;
use crate::task::runner::Order;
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
    /// Run N tasks for each directory, once it has fired. Each gets a share of its members in place of the
    /// argument {files}, and its number from 0 in {part}
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(weir_core::MOST_PARTS)))]
    parts: Option<u16>,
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
    node: &'c NodeSpec,
    enlist: Enlist,
    command: Command,
    runners: Runners,
}

pub fn run(dir: &Path, args: Args) -> Result<ExitCode> {
    ensure!((1..=255).contains(&args.step.len()), "a step's name has from 1 to 255 bytes");
    let cluster = Cluster::load(dir)?;
    run::refuse_launchers(&cluster, &args.command)?;
    let each = run::patterns(&cluster, &[args.each])?.remove(0);
    let each = Each { pattern: Pattern::new(&each)?, parts: args.parts };
    let command = Command::new(&each, &args.command)?;
    let each = each.to_string();
    ensure!(
        !setting::prints_into_mount(&cluster),
        "its tasks would all print into one file in the mount; send that elsewhere"
    );
    let (node, socket) = run::connect(&cluster, args.node.as_deref())?;
    let flags = [
        ("--step=", args.step.as_bytes()),
        ("--each=", each.as_bytes()),
        ("--node=", node.name.as_bytes()),
        ("--cluster=", cluster.dir.as_os_str().as_bytes()),
    ];
    let daemons = args.daemons.names.iter().map(|name| ("--daemon=", name.as_bytes()));
    let flag = |(name, value): (&str, _)| OsString::from_vec([name.as_bytes(), value].concat());
    let arguments = flags.into_iter().chain(daemons).map(flag).chain(["--".into()]);
    let runners = Runners::new(arguments.chain(args.command).collect(), args.slots)?;
    let enlist = Enlist { step: args.step, each, slots: args.slots };
    let worker = Worker { node, enlist, command, runners };
    // The tasks die with the thread that started them, so there is only this one.
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(worker.serve_each_server(socket))
}

impl Worker<'_> {
    async fn serve(&mut self, socket: std::os::unix::net::UnixStream) -> Result<ExitCode> {
        socket.set_nonblocking(true)?;
        let (reader, mut writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let mut lines = BufReader::new(reader).lines();
        let heeded = Vec::from_iter(passed_on());
        let signals = heeded.iter().map(|&it| signal(SignalKind::from_raw(it)));
        let mut signals = signals.collect::<std::io::Result<Vec<_>>>()?;
        let (mut next, mut ended) = (Some(to_line(&Opening::new(&self.enlist))?), None);
        let mut failed_starts = 0;
        while ended.is_none() || !self.runners.are_idle() {
            if let Some(line) = next.take() {
                // A server that has gone shows in what is read.
                drop(writer.write_all(&line).await);
            }
            let is_heeding = !signals.is_empty();
            let signalled =
                async { select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await.1 };
            tokio::select! {
                biased;
                nth = signalled, if is_heeding => {
                    if TERMINATING.contains(&heeded[nth]) {
                        drop(writer.shutdown().await);
                        ended = Some(Ok(ExitCode::from(128 + heeded[nth] as u8)));
                    }
                    self.runners.signal(heeded[nth]);
                }
                Some((Order { claim, path, .. }, status)) = self.runners.next_end() => {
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
                        self.runners.kill();
                        ended = Some(Err(Gone(self.node.name.clone()).into()));
                    }
                    Some(line) => match serde_json::from_str(&line).context("the server is from another release of weir; restart it")? {
                        ToWorker::Run(claim, path) => {
                            let command = self.command.fill(&self.node.mount, &path);
                            if let Err(error) = self.runners.start(Order { claim, path: path.clone(), command }) {
                                eprintln!("weir: cannot start a task for {path}: {error}");
                                next = Some(to_line(&FromWorker::Failed(claim))?);
                            }
                        }
                        ToWorker::Endless => eprintln!(
                            "weir: no rule names a step that writes {}, so `weir finish {}` must end this one",
                            text::safe(&self.enlist.each),
                            text::safe(&self.enlist.step)
                        ),
                        ToWorker::Err(refusal) => ended = Some(Err(anyhow!(refusal))),
                        ToWorker::Lost => self.runners.kill(),
                        ToWorker::Ping if failed_starts == MOST_FAILED_STARTS => {
                            drop(writer.shutdown().await);
                            ended = Some(Err(anyhow!("this worker's tasks cannot start")));
                        }
                        ToWorker::Ping => {
                            // The end of a task that runs may be all that the next one needs.
                            failed_starts += u32::from(self.runners.are_idle());
                            next = Some(to_line(&FromWorker::Pong)?);
                        }
                        ToWorker::Ended(Err(why)) if why == RESTARTING => {
                            ended = Some(Err(Gone(self.node.name.clone()).into()));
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
