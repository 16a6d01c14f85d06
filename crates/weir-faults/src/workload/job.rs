//! What one task is told to do.

use serde::{Deserialize, Serialize};

use crate::record::Destination;

/// Paths are relative to the mount. A task exits 1 if any of its calls fails.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Job {
    Write(Writing),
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
    pub ending: Ending,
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
