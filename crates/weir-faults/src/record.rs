//! What happened, as JSON lines. Records from several machines are judged together.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::pattern::Content;
use crate::rules::Step;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Line {
    pub at_ns: i64,
    pub event: Event,
}

/// Intentions are recorded before they are acted on, and results afterwards.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Event {
    /// `weir run` is about to start.
    Launch {
        task: u64,
        step: Step,
        node: String,
        /// Its `--task`.
        name: Option<String>,
    },
    /// A signal that may fail the task is about to be sent to its program, or to its `weir run`.
    Signal {
        task: u64,
        through_run: bool,
    },
    /// The task's program is about to end, with whatever it has open. A signal is 128 + its number.
    Quit {
        task: u64,
        status: i32,
        on_purpose: bool,
    },
    /// `weir run` has ended.
    Exit {
        task: u64,
        status: i32,
        stderr: String,
    },
    /// The task took too long, and was killed.
    Overdue {
        task: u64,
    },
    /// No retry managed to write these files.
    GaveUp {
        paths: Vec<String>,
    },
    /// The calls on one descriptor or path follow. A writer's handle is its attempt's id.
    Handle {
        task: u64,
        handle: u64,
        path: String,
    },
    Call {
        handle: u64,
        op: Op,
    },
    Return {
        handle: u64,
        began_ns: i64,
        outcome: Outcome,
    },
    /// A fault is in force. It began no earlier than `since_ns`.
    Fault {
        fault: Fault,
        node: String,
        since_ns: i64,
    },
    /// The other nodes have acted on this node's silence.
    Retired {
        node: String,
    },
    /// This node's fault is about to be lifted.
    Heal {
        node: String,
    },
    /// The cluster has recovered from every fault that was lifted.
    Calm,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    MakeFolder,
    Create,
    Write {
        offset: u64,
        length: u64,
    },
    Sync,
    Close,
    /// Closes the file, and opens it again to append.
    Reopen,
    Lock,
    Unlock,
    /// Reads all of a ledger.
    ReadEntries,
    /// Adds the id of this handle to a ledger.
    Enter,
    Open,
    Read {
        offset: u64,
        length: u64,
    },
    Stat,
    /// The `user.weir.state` attribute.
    State,
    List,
    /// To the path of this handle.
    Rename {
        to: u64,
    },
    Delete,
    /// Asks `weir ls` which nodes hold the file.
    Locate,
    /// Reads all of the copy that `save_to` made. It is settled if `weir status` had none left to make.
    ReadSaved {
        settled: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Errno(i32),
    /// A read's result. No bytes is the end of the file.
    Data {
        length: u64,
        content: Content,
    },
    Size(u64),
    State(String),
    Holders(Vec<String>),
    /// A ledger's lines. One that is no id is given as 0.
    Entries(Vec<u64>),
    /// A listing, and the error that came in place of its end.
    Names {
        names: Vec<String>,
        errno: Option<i32>,
    },
}

impl Outcome {
    pub fn errno(&self) -> Option<i32> {
        match self {
            Outcome::Errno(errno) => Some(*errno),
            Outcome::Names { errno, .. } => *errno,
            _ => None,
        }
    }
}

/// Each kind of fault excuses certain errors, and none excuses a wrong answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Fault {
    /// A short pause, a clock jump, a stranger, damage to one disk. Excuses nothing.
    Harmless,
    /// A crash, with or without the disk. Excuses the node's own tasks.
    Crash,
    /// A long pause or a partition. Excuses the node's own tasks, and they must commit nothing.
    Silence,
    /// Damage on the wire, or a partition with no clear loser. Excuses any task, but no loss.
    Turmoil,
    /// More than weir promises to survive. Excuses any task, and the loss of earlier files.
    Disaster,
    /// Every node dies, and the disks stay. A disaster, but not for what has had time to reach them.
    Blackout,
}

/// Where a record goes.
#[derive(Debug, Clone, Serialize, Deserialize, clap::Args)]
pub struct Destination {
    /// The file to append to, on a local disk
    #[arg(long)]
    pub record: PathBuf,
    /// Flush each line to the disk, so that the record survives a power cut
    #[arg(long)]
    pub durable: bool,
}

/// Appends whole lines, so that many processes can share one file.
pub struct Recorder(File);

impl Recorder {
    pub fn open(to: &Destination) -> Result<Recorder> {
        let flags = if to.durable { nix::libc::O_DSYNC } else { 0 };
        let file = File::options().create(true).append(true).custom_flags(flags).open(&to.record);
        Ok(Recorder(file.with_context(|| format!("cannot open {}", to.record.display()))?))
    }

    /// Panics if it cannot, since an incomplete record proves nothing.
    pub fn note(&self, event: Event) {
        let mut line = serde_json::to_vec(&Line { at_ns: now_ns(), event }).expect("plain data");
        line.push(b'\n');
        (&self.0).write_all(&line).expect("append to the record");
    }
}

pub fn now_ns() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
}

/// Reads a record. A last line that was cut short is left out.
pub fn load(path: &Path) -> Result<Vec<Line>> {
    let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let whole = text.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"));
    let parse = |(index, line)| {
        serde_json::from_slice(line).with_context(|| format!("{}:{}", path.display(), index + 1))
    };
    whole.enumerate().map(parse).collect()
}
