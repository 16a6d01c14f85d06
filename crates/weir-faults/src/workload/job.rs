//! What one task is told to do.

use serde::{Deserialize, Serialize};

use crate::record::Destination;

/// Paths are relative to the mount. A task exits 1 if any of its calls fails.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Job {
    Write(Writing),
    Refine(Refining),
    Update(Updating),
    /// Reads each ledger, without its lock.
    ReadLedgers {
        paths: Vec<String>,
    },
    /// Looks at and reads the files of each chain that was begun.
    LookAtChains {
        folders: Vec<String>,
    },
    /// Writes and closes one file after another, at full speed.
    WriteInTurn {
        paths: Vec<String>,
        bytes: u64,
    },
    /// Reads files to their ends, all at once.
    Read {
        paths: Vec<String>,
        call_bytes: usize,
    },
    /// Reads files to their ends one after another, with one thread.
    ReadInTurn {
        paths: Vec<String>,
        call_bytes: usize,
    },
    /// Reads a file, waits until its input ends, and reads it again.
    Reread {
        path: String,
    },
    /// Reads the start of a file, waits until its input ends, and reads the rest.
    Hold {
        path: String,
    },
    /// Reads all of a file and fails, or only its start and succeeds. Neither may free it.
    Dabble {
        path: String,
        to_end: bool,
    },
    /// Notes which nodes hold each file.
    Locate {
        paths: Vec<String>,
    },
    /// Reads a file's saved copy the moment that it appears, if that is soon.
    AwaitSaved {
        path: String,
    },
    /// Reads the files' saved copies, once the cluster says that it has made them all.
    ReadSaved {
        paths: Vec<String>,
    },
    /// Looks at and reads each file in turn, and succeeds whatever it finds.
    Look {
        paths: Vec<String>,
    },
    /// The same, and then deletes each.
    Sweep {
        paths: Vec<String>,
    },
    /// Renames a file as soon as it exists, or deletes it if there is no new name.
    Move {
        path: String,
        to: Option<String>,
    },
    /// Lists each folder, then looks at and reads each file in it.
    Gather {
        folders: Vec<String>,
    },
    /// Asks for the files' states, and succeeds if all are committed.
    AreCommitted {
        paths: Vec<String>,
    },
    /// Polls sizes and states for this long, and reads the files that have stopped growing. An
    /// eager watcher opens the growing ones too, and so waits for their commits.
    Watch {
        paths: Vec<String>,
        for_ms: u64,
        eager: bool,
    },
}

/// Files that are created together, written in turns, and each closed when it is whole.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Writing {
    /// Each path and its size.
    pub files: Vec<(String, u64)>,
    pub call_bytes: u64,
    /// The time between turns.
    pub pause_us: u64,
    /// Calls `fsync` halfway through each file.
    pub sync: bool,
    /// Waits, once this many turns are done, until its input ends.
    pub hold_after_turns: Option<u64>,
    /// Closes the files and opens them again to append, once this many turns are done.
    pub reopen_after_turns: Option<u64>,
    pub ending: Ending,
}

/// A careless program: it takes any error for the end of its input, and goes on to write and exit 0.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Refining {
    pub input: Input,
    /// The input is read where this would wait, or else before it begins.
    pub output: Writing,
    /// Where the output goes once it is closed. If its own name stays, its folder is renamed.
    pub rename_to: Option<String>,
    /// Runs with a fast timer, whose handler does not ask for calls to be restarted.
    pub timer: bool,
    /// Catches a SIGINT after this long, and carries on.
    pub interrupt_after_ms: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Input {
    None,
    File {
        path: String,
        call_bytes: usize,
        asks_size: bool,
    },
    /// A file that is read through `mmap`.
    Mapped(String),
    Folder(String),
}

/// Takes a ledger's lock, reads it, and adds a line.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Updating {
    pub path: String,
    pub way: Way,
    /// Is killed once it has written, with the ledger open.
    pub dies: bool,
    /// How long it goes on after it has given up the lock.
    pub linger_ms: u64,
}

/// All but the last take `flock` on a file beside the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    Append,
    Truncate,
    Rename,
    /// Opens it read-write, and then takes an `fcntl` lock on it, as a database does.
    InPlace,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Clean,
    /// Exits 0 and leaves the closing to the kernel.
    LeaveOpen,
    /// Ends with this status after so many turns, or after its last. 128 + N means by signal N.
    Die {
        after_turns: u64,
        status: i32,
    },
    /// Has `weir run` pass it a SIGTERM after so many turns, catches that, and exits 0.
    Stopped {
        after_turns: u64,
    },
}

impl Ending {
    /// The turn at which it stops short.
    pub(super) fn cut(self) -> Option<u64> {
        match self {
            Ending::Die { after_turns, .. } | Ending::Stopped { after_turns } => Some(after_turns),
            Ending::Clean | Ending::LeaveOpen => None,
        }
    }
}

impl Writing {
    /// Writes at full speed, and succeeds.
    pub fn new(files: Vec<(String, u64)>) -> Writing {
        Writing {
            files,
            call_bytes: 64 << 10,
            pause_us: 0,
            sync: false,
            hold_after_turns: None,
            reopen_after_turns: None,
            ending: Ending::Clean,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Orders {
    pub task: u64,
    pub to: Destination,
    pub job: Job,
}
