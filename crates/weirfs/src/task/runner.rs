//! A *runner* is a `weir run` that runs a worker's attempts, one after another.
//!
//! Each task needs a process of its own above its command, which adopts its orphans and by which the server
//! knows its programs. Starting one costs more than all else of a short attempt, so it is used again.

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use weir_core::{Claim, Launch, Name};

use super::helpers::children;
use super::supervise::Signals;

/// A line from the worker. The runner answers with one byte if the attempt has succeeded and it can take
/// another. Otherwise it exits with the attempt's status.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub claim: u64,
    pub path: Name,
    pub command: Vec<OsString>,
}

/// The runner's end of its socket to the worker.
pub struct Orders {
    socket: BufReader<UnixStream>,
    each: Arc<str>,
}

impl Orders {
    /// Leaves standard input empty, for the commands.
    pub fn take_over_input(each: &str) -> Result<Self> {
        let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
        Ok(Self { socket: BufReader::new(socket), each: each.into() })
    }

    /// Has each order `run`, with a launch like `model`, and gives the last one's status.
    pub fn obey(
        mut self,
        step: &str,
        model: &Launch,
        mut run: impl FnMut(Launch, &[OsString]) -> Result<(u8, Option<Signals>)>,
    ) -> Result<u8> {
        let mut line = Vec::new();
        while self.socket.read_until(b'\n', &mut line)? > 0 {
            let Order { claim, path, command } =
                serde_json::from_slice(&std::mem::take(&mut line))?;
            let words = command.iter().map(|word| word.as_encoded_bytes().into()).collect();
            let launch = Launch {
                setting: model.setting.clone(),
                claim: Some(Claim { number: claim, each: self.each.clone() }),
                ..Launch::new(step, Some(path), model.rank.clone(), words, model.dir.clone())
            };
            let signals = match run(launch, &command)? {
                (0, Some(signals)) if is_alone() => signals,
                (status, _) => return Ok(status),
            };
            self.socket.get_mut().write_all(&[0])?;
            signals.release()?;
        }
        Ok(0)
    }
}

/// A daemon that a task has left would be taken for a part of the next one.
fn is_alone() -> bool {
    children(std::process::id()).is_ok_and(|all| all.is_empty())
}
