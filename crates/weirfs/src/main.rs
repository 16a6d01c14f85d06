//! The `weir` program: a node's server, and the commands that start, use and watch a cluster.

/// Stands in for the standard one throughout the program. That makes a write for each part of its
/// line, so tasks that share a log would garble each other's messages. And it panics if that log's
/// disk is full, which must not end a worker.
macro_rules! eprintln {
    ($($parts:tt)*) => {{
        let line = format!($($parts)*) + "\n";
        _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    }};
}

mod admin;
mod catch_up;
mod comeback;
mod commands;
mod data_dir;
mod folder;
mod host;
mod kernel;
mod last_word;
mod launch;
mod mountpoint;
mod overflow;
mod paths;
mod private;
mod record_files;
mod rules;
mod sentence;
mod server;
mod shared_disk;
mod task;
mod text;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

use commands::{
    accept, check, doctor, down, init, ls, manual, members, progress, report, restart, retries, rm,
    run, salvage, status, steer, tasks, top, up, wait, why, work,
};

/// A distributed in-memory file layer that lets a pipeline's steps run at once
#[derive(Parser)]
#[command(name = "weir", version, after_help = "Try `weir demo` first.")]
struct Cli {
    /// The folder with the cluster's addresses and secret
    #[arg(
        long,
        global = true,
        value_name = "DIR",
        env = "WEIR_CLUSTER",
        default_value = ".weir",
        display_order = 900
    )]
    cluster: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a small night on a local cluster and on disk, check every byte and compare the times
    Demo(weir_bench::DemoArgs),
    /// Start a cluster, or whichever of its nodes are not running
    Up(up::Args),
    /// Run a command as a task of a step
    Run(run::Args),
    /// Run a command for each file or directory that matches, with other workers, and retry it
    Work(work::Args),
    /// Inside a task, say what it will read, to have that brought to its node as it is written
    WillRead(run::WillReadArgs),
    /// Print the hosts that are up, with commas between them, as mpirun and srun take them
    Hosts(commands::hosts::Args),
    /// Show the nodes, the files, the steps and what is stalled
    Status(status::Args),
    /// Save the committed files, then stop and unmount every node
    Down(down::Args),
    /// Validate a pipeline file, and show which rule a path gets
    Check(check::Args),
    /// List files with their states and the nodes that hold them
    Ls(ls::Args),
    /// Explain a path's state, and follow what it waits for to the root
    Why(why::Args),
    /// Wait until files are committed, folders are whole, or all is saved
    Wait(wait::Args),
    /// Watch steps, nodes, directories and stalls as they change
    Top(top::Args),
    /// Show each ruled directory: its state, its members, how long it took, and why
    Progress(progress::Args),
    /// Write one HTML page about the night: its timeline, slowest chain, stalls and failures
    Report(report::Args),
    /// Replace the rules of a running cluster
    Apply(steer::ApplyArgs),
    /// Change how many files one directory waits for
    Expect(steer::ExpectArgs),
    /// Say that a step has ended
    Finish(steer::FinishArgs),
    /// Start steps afresh for another night
    Reset(steer::ResetArgs),
    /// List the running, waiting and failed tasks, with their files and waits
    Tasks(tasks::Args),
    /// End running tasks, which fails them
    Cancel(commands::choice::Choice),
    /// List the failed tasks in the order in which to run them again, as a script for bash
    Retries(retries::Args),
    /// Say that failed tasks will not be run again, so that no wait is cut short for them
    WriteOff(commands::choice::Choice),
    /// Commit what survives of failed files, marked as cut short
    Accept(accept::Args),
    /// Copy out what survives of a failed file or folder, or restore its last version
    Salvage(salvage::Args),
    /// Remove files or whole folders, much faster than rm
    Rm(rm::Args),
    /// Make the folder of a cluster of several hosts, without starting it
    Init(init::Args),
    /// Run one node's server in the foreground
    Node(server::Args),
    /// Add a node
    Add(members::AddArgs),
    /// Move a node's files to the others, and take it out
    Drain(members::DrainArgs),
    /// Restart servers with the installed program, one at a time, while workers carry on
    Restart(restart::Args),
    /// Check this host and its peers, and say how to fix what is wrong
    Doctor(doctor::Args),
    /// Measure weir on this host
    Bench(weir_bench::BenchArgs),
    /// Print a shell's completion script
    Completions(manual::CompletionsArgs),
    /// Write the man pages
    Man(manual::ManArgs),
    /// Do on this host what `weir up` on another asks
    #[command(hide = true)]
    OnHost,
    /// Keep a folder's files open for a task, as its server asks
    #[command(hide = true, name = weir_mount::HOLD_FILES)]
    HoldFiles { folder: PathBuf },
}

fn main() -> ExitCode {
    let Cli { cluster, command } = Cli::try_parse().unwrap_or_else(|error| {
        let typed = Cli::command().ignore_errors(true).try_get_matches();
        if typed.is_ok_and(|it| it.subcommand_name() == Some("run")) {
            run::mark_output();
        }
        error.exit()
    });
    if matches!(command, Command::Run(_)) {
        run::mark_output();
    }
    let failure =
        if matches!(command, Command::Run(_) | Command::Work(_)) { run::FAILED } else { 1 };
    dispatch(&cluster, command).unwrap_or_else(|error| {
        let message = format!("{error:#}");
        eprintln!(
            "weir: {}",
            message.lines().map(text::printable).collect::<Vec<_>>().join("\n  ")
        );
        ExitCode::from(failure)
    })
}

fn dispatch(dir: &Path, command: Command) -> Result<ExitCode> {
    if launch::remote::slurm::Job::current().is_some() {
        check_job(dir, &command)?;
    }
    match command {
        Command::Run(args) => return run::run(dir, args),
        Command::Work(args) => return work::run(dir, args),
        Command::WillRead(args) => run::will_read(dir, args),
        Command::Node(args) => return server::run(dir, args),
        Command::Demo(args) => weir_bench::demo(args, &std::env::current_exe()?),
        Command::Bench(args) => weir_bench::bench(args, &std::env::current_exe()?),
        Command::Up(args) => client(up::run(dir, args)),
        Command::Status(args) => client(status::run(dir, args)),
        Command::Hosts(args) => client(commands::hosts::run(dir, args)),
        Command::Down(args) => client(down::run(dir, args)),
        Command::Check(args) => client(async { check::run(dir, args) }),
        Command::Ls(args) => client(ls::run(dir, args)),
        Command::Why(args) => client(why::run(dir, args)),
        Command::Wait(args) => client(wait::run(dir, args)),
        Command::Progress(args) => client(progress::run(dir, args)),
        Command::Top(args) => client(top::run(dir, args)),
        Command::Report(args) => client(report::run(dir, args)),
        Command::Apply(args) => client(steer::apply(dir, args)),
        Command::Expect(args) => client(steer::expect(dir, args)),
        Command::Finish(args) => client(steer::finish(dir, args)),
        Command::Reset(args) => client(steer::reset(dir, args)),
        Command::Tasks(args) => client(tasks::list(dir, args)),
        Command::Cancel(args) => client(tasks::cancel(dir, args)),
        Command::Retries(args) => client(retries::list(dir, args)),
        Command::WriteOff(args) => client(retries::write_off(dir, args)),
        Command::Accept(args) => client(accept::run(dir, args)),
        Command::Rm(args) => client(rm::run(dir, args)),
        Command::Salvage(args) => client(salvage::run(dir, args)),
        Command::Init(args) => client(async { init::run(dir, args) }),
        Command::Add(args) => client(members::add(dir, args)),
        Command::Drain(args) => client(members::drain(dir, args)),
        Command::Restart(args) => client(restart::run(dir, args)),
        Command::Doctor(args) => client(doctor::run(dir, args)),
        Command::Completions(args) => client(async { manual::completions(args, Cli::command()) }),
        Command::HoldFiles { folder } => Ok(weir_mount::hold_files(&folder)?),
        Command::OnHost => client(launch::remote::agent::run()),
        Command::Man(args) => manual::man(args, Cli::command()),
    }
    .map(|()| ExitCode::SUCCESS)
}

/// Another Slurm job may look at a job's cluster, but not change it.
fn check_job(dir: &Path, command: &Command) -> Result<()> {
    use Command::*;
    use launch::remote::ownership::{refuse_other_jobs, refuse_other_runs};
    match command {
        Down(_) | Rm(_) | Reset(_) => refuse_other_runs(dir),
        Run(_) | Work(_) | Apply(_) | Expect(_) | Finish(_) | Cancel(_) | WriteOff(_)
        | Accept(_) | Salvage(_) | Add(_) | Drain(_) | Restart(_) => refuse_other_jobs(dir),
        _ => Ok(()),
    }
}

/// Runs a command that talks to servers, perhaps a thousand at once, and prints what they say.
fn client(command: impl Future<Output = Result<()>>) -> Result<()> {
    host::raise_file_limit();
    end_quietly_when_output_is_closed();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    // A name lookup that has been given up on must not hold back the exit.
    runtime.shutdown_background();
    result
}

/// `weir ls | head` should not end in a panic's message. SIGPIPE stays ignored, since a server that
/// hangs up would raise it too.
fn end_quietly_when_output_is_closed() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if panic.payload_as_str().is_some_and(|message| message.contains("Broken pipe")) {
            std::process::exit(128 + libc::SIGPIPE);
        }
        report(panic);
    }));
}
