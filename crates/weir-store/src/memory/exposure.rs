//! The file that holds the arena's pages, where programs may map them.

use std::fs::File;
use std::io::{self, PipeWriter};
use std::process::{Command, Stdio};

use rustix::fs::{MemfdFlags, Mode};

/// Empties its standard output once its standard input has ended.
const JANITOR: &str = "trap '' HUP INT TERM; read line; : > /proc/self/fd/1";

pub struct Exposure {
    pub file: File,
    /// One mapping would keep all of a dead server's memory. So a process waits for this to be
    /// closed, and then empties the file.
    _lifeline: PipeWriter,
}

impl Exposure {
    pub fn new(bytes: usize) -> io::Result<Self> {
        let file = File::from(rustix::fs::memfd_create("weir-arena", MemfdFlags::CLOEXEC)?);
        rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
        file.set_len(bytes as u64)?;
        let (watched, _lifeline) = io::pipe()?;
        let mut janitor = Command::new("/bin/sh");
        janitor.args(["-c", JANITOR, "weir-janitor"]).env_clear().current_dir("/");
        janitor.stdin(watched).stdout(file.try_clone()?).stderr(Stdio::null()).spawn()?;
        Ok(Self { file, _lifeline })
    }
}
