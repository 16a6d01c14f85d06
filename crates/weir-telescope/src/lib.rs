//! A synthetic radio telescope, and a few drills that each exercise one kind of file call.
//!
//! Every program here uses ordinary file calls and links nothing of weir's, so the same binary runs
//! on a weir mount, on a disk and on any other file system. Each checks every byte that it reads,
//! and leaves its timings in a log outside the file system under test.

pub mod clock;
pub mod drills;
pub mod files;
pub mod log;
pub mod night;
pub mod observatory;
pub mod pattern;
pub mod task;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

use drills::{listing, polling, records, streams, tcp};
use night::Night;
use task::TaskArgs;

/// A synthetic radio telescope: plain programs that write, read and check files.
///
/// A night is the steps ingest, calibrate and image. Give every task the same night options and the
/// same seed. On a disk, run one step after another; on weir, start them all at once.
#[derive(Parser)]
#[command(name = "weir-telescope", version)]
enum Program {
    /// Record one antenna's chunk of each scan, into raw/
    Ingest(NightTask),
    /// Check raw chunks, apply gains, and write them to cal/
    Calibrate(NightTask),
    /// Check all of a scan's calibrated chunks and grid them into images/
    Image(NightTask),
    /// Print the weir pipeline file for a night
    Pipeline {
        /// Keep every file, instead of freeing it once its product is committed
        #[arg(long)]
        keep_all: bool,
        #[command(flatten)]
        night: Night,
    },
    /// Sum up the logs of a night's tasks
    Summary {
        /// A folder with the logs of all tasks, from machines whose clocks agree
        logs: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Be one task of `weir bench night`
    Observe(observatory::Args),
    /// Exercise one kind of file call
    #[command(subcommand)]
    Drill(Drill),
}

#[derive(clap::Args)]
struct NightTask {
    #[command(flatten)]
    task: TaskArgs,
    #[command(flatten)]
    night: Night,
}

#[derive(Subcommand)]
enum Drill {
    /// Write a series of files
    Write(streams::Args),
    /// Read and check the files of the writer with the same task number
    Read(streams::ReadArgs),
    /// Send the same bytes over loopback TCP instead
    TcpWrite(streams::Args),
    /// Receive and check them. Start it first, with the same --logs
    TcpRead(streams::Args),
    /// Append small timestamped records to one file
    Send(records::Args),
    /// Follow those records, and log the delay of each
    Receive(records::Args),
    /// Hold many files open and append to them in turn
    Grow(polling::Args),
    /// Call stat on those files without pause
    Poll(polling::PollArgs),
    /// List the directory of the writers
    List(listing::Args),
}

/// Runs the program that the command line names.
pub fn main() -> ExitCode {
    match run(Program::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("weir-telescope: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(program: Program) -> Result<()> {
    match program {
        Program::Ingest(args) => night::ingest(&args.night, &args.task),
        Program::Calibrate(args) => night::calibrate(&args.night, &args.task),
        Program::Image(args) => night::image(&args.night, &args.task),
        Program::Pipeline { keep_all, night } => print(&night.pipeline(keep_all)),
        Program::Summary { logs, json } => {
            let summary = night::Summary::of(&log::Logs::read(&logs)?.files)?;
            let text =
                if json { serde_json::to_string_pretty(&summary)? } else { summary.to_string() };
            print(&(text + "\n"))
        }
        Program::Observe(args) => observatory::run(args),
        Program::Drill(Drill::Write(args)) => streams::write_files(&args),
        Program::Drill(Drill::Read(args)) => streams::read_files(&args),
        Program::Drill(Drill::TcpWrite(args)) => tcp::write(&args),
        Program::Drill(Drill::TcpRead(args)) => tcp::read(&args),
        Program::Drill(Drill::Send(args)) => records::send(&args),
        Program::Drill(Drill::Receive(args)) => records::receive(&args),
        Program::Drill(Drill::Grow(args)) => polling::grow(&args),
        Program::Drill(Drill::Poll(args)) => polling::poll(&args),
        Program::Drill(Drill::List(args)) => listing::list(&args),
    }
}

fn print(text: &str) -> Result<()> {
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

/// Parses a size such as `64MiB` or `2GB`.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text).map_err(|error| format!("{error}; write sizes like 64MiB or 2GB"))
}

/// Parses the size of one read or write call.
pub fn parse_call(text: &str) -> Result<usize, String> {
    match parse_bytes(text)? {
        bytes @ 8..=0x4000_0000 if bytes % 8 == 0 => Ok(bytes as usize),
        _ => Err("a call is a multiple of 8 bytes, and at most 1GiB".into()),
    }
}
