//! What `weir run` and its node's server say to each other, one JSON line at a time, over a Unix
//! socket in the node's `data_dir`. The connection lasts as long as the task, or for all of a runner's.

mod feeding;
pub mod helpers;
pub mod last_words;
pub mod launch;
pub mod members;
pub mod nesting;
pub mod opening;
mod output;
pub mod preload;
pub mod run_name;
pub mod runner;
pub mod setting;
pub mod sight;
mod spawn;
pub mod supervise;
pub mod worker;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub const SOCKET_NAME: &str = "control.sock";

/// It comes inside an [`opening::Opening`].
#[derive(Deserialize)]
#[serde(untagged)]
pub enum FirstLine {
    Begin(Begin),
    WillRead(WillRead),
    Enlist(worker::Enlist),
}

/// The only line from `weir will-read`. The server answers with a `Result<(), String>`.
#[derive(Serialize, Deserialize)]
pub struct WillRead {
    pub patterns: Vec<String>,
    /// The part of each file, if not all.
    pub bytes: Option<Range<u64>>,
}

/// The first line from `weir run`. The server answers with a `Result<Begun, String>`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Begin {
    pub step: String,
    pub launch: weir_core::Launch,
    pub will_read: Vec<String>,
    pub will_read_bytes: Option<Range<u64>>,
    /// Under `--join`, which has no step or launch of its own.
    #[serde(default)]
    pub joins: Option<run_name::RunName>,
    /// Its command runs already, as a task that was told that it [may come back](Begun::may_come_back).
    #[serde(default)]
    pub comes_back: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Begun {
    /// A step of the pipeline that the given name looks like a slip for.
    pub similar_step: Option<String>,
    /// Whether the step has succeeded without this task.
    pub is_late: bool,
    /// The task's [`weir_core::Attempt::number`].
    pub attempt: u64,
    /// The server's [`weir_preload::ring::LEND`], which names the layout of its rings.
    pub rings: u32,
    /// Whether it wants to be sent [`Fed`].
    #[serde(default)]
    pub asks_if_fed: bool,
    /// Their paths, if the task is a part.
    #[serde(default)]
    pub members: Vec<weir_core::Name>,
    /// Whether it is to begin again if the server hangs up while its command runs.
    #[serde(default)]
    pub may_come_back: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum LaterLine {
    Passed(Passed),
    Ended(Ended),
    Fed(Fed),
}

/// The task's standard input, which was an empty pipe, has been written to. There is no answer.
#[derive(Serialize, Deserialize)]
pub struct Fed {
    pub is_fed: bool,
}

/// `weir run` has passed a signal on to its command. There is no answer.
#[derive(Serialize, Deserialize)]
pub struct Passed {
    pub pid: u32,
    pub signal: i32,
}

/// A sentence from the server for the user, while the command runs. There is no answer.
#[derive(Serialize, Deserialize)]
pub struct Notice {
    pub notice: String,
    /// The task has been fenced, and its processes are to be ended.
    #[serde(default)]
    pub stops: bool,
}

/// The last line from `weir run`. The server answers with a [`Report`].
#[derive(Serialize, Deserialize)]
pub struct Ended {
    pub ending: Ending,
    /// The ids and wait statuses of the last processes that it collected.
    pub reaped: Vec<(u32, i32)>,
    /// See [`weir_core::Ending::has_left_input`].
    pub has_left_input: bool,
    /// The end of its standard error.
    #[serde(default)]
    pub last_words: Option<weir_core::Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Exited(i32),
    Signalled(i32),
}

/// What became of a task's files. Paths and causes are already escaped.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// Whether the task was counted as a success.
    pub succeeded: bool,
    /// The first of the files that it committed.
    pub committed: Vec<String>,
    pub committed_count: u64,
    /// Sentences on what failed.
    pub problems: Vec<String>,
}

/// A short name for a node's socket. Socket addresses end at 108 bytes, and cluster folders can be
/// deeper than that, so it goes through an open descriptor of the folder, which is no other user's.
pub struct SocketPath(File);

impl SocketPath {
    pub fn new(data_dir: &Path) -> io::Result<Self> {
        let refused = |cause| io::Error::new(io::ErrorKind::PermissionDenied, cause);
        let folder = File::open(data_dir)?;
        weir_net::trust::check_owner(&folder.metadata()?)?;
        crate::private::check(data_dir).map_err(refused)?;
        Ok(Self(folder))
    }

    /// Valid while `self` lives.
    pub fn of(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

pub fn dial_now(node: &weir_net::NodeSpec) -> io::Result<UnixStream> {
    UnixStream::connect(SocketPath::new(&node.data_dir)?.of(SOCKET_NAME))
}

pub fn to_line(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(line)
}
