//! The holder: a process that opens files when its server says, and keeps them for programs to copy.
//!
//! The server cannot be that process. One that dies inside a call to its own mount never finishes dying,
//! and whoever may copy a process's descriptors may also read its memory.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{PTracer, set_ptracer};
use tokio::net::UnixDatagram;
use tokio::task::spawn_blocking;

use crate::shared_memory::shelves::MOST_FILES;

/// The subcommand by which the server's program must run [`hold_files`], with the directory after it.
pub const HOLD_FILES: &str = "hold-files";
/// On busy cores, an `open` spends most of its time waiting to be woken.
const THREADS: usize = 64;
/// Stands for a file that could not be opened.
const NO_FD: u64 = u64::MAX;

/// The server's end. An order is a tag and a name, or a tag alone to close that file. An answer is a tag
/// and a descriptor.
pub(super) struct Holder {
    child: Child,
    socket: UnixDatagram,
}

impl Holder {
    pub async fn start(directory: PathBuf) -> io::Result<Self> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let ours = std::os::unix::net::UnixDatagram::from(ours);
        ours.set_nonblocking(true)?;
        let (socket, mut command) = (UnixDatagram::from_std(ours)?, Command::new("/proc/self/exe"));
        command.arg0("weir").arg(HOLD_FILES).arg(directory).env_clear();
        command.stdin(theirs).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { child: spawn_blocking(move || command.spawn()).await??, socket })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub async fn open(&self, tag: u64, name: &[u8]) -> Option<()> {
        self.socket.send(&[&tag.to_ne_bytes(), name].concat()).await.ok().map(drop)
    }

    pub async fn close(&self, tag: u64) -> Option<()> {
        self.open(tag, b"").await
    }

    /// `None` if it has died.
    pub async fn answer(&self) -> Option<(u64, Option<u32>)> {
        let mut words = [[0; 8]; 2];
        self.socket.recv(words.as_flattened_mut()).await.ok().filter(|&len| len > 0)?;
        let [tag, fd] = words.map(u64::from_ne_bytes);
        Some((tag, fd.try_into().ok()))
    }

    pub async fn stop(self) {
        let mut child = self.child;
        drop(spawn_blocking(move || child.kill().and_then(|()| child.wait())).await);
    }
}

/// The holder's whole life. Its standard input is its socket, and it ends when that is closed.
pub fn hold_files(directory: &Path) -> io::Result<()> {
    // Yama would otherwise keep the same user's tasks from copying. Without Yama, this is an error.
    let _ = set_ptracer(PTracer::Any);
    // Once there are threads, each growth of the table of descriptors takes milliseconds.
    drop(rustix::io::fcntl_dupfd_cloexec(io::stdin(), MOST_FILES as i32));
    std::env::set_current_dir(directory)?;
    let files = Mutex::default();
    std::thread::scope(|threads| (0..THREADS).for_each(|_| drop(threads.spawn(|| obey(&files)))));
    Ok(())
}

fn obey(files: &Mutex<HashMap<u64, File>>) -> Option<()> {
    let (socket, mut order) = (io::stdin(), [0; 512]);
    loop {
        let len = rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut order)).ok()?;
        let (tag, name) = order[..len].split_first_chunk()?;
        let tag = u64::from_ne_bytes(*tag);
        if name.is_empty() {
            let file = files.lock().remove(&tag);
            drop(file);
            continue;
        }
        // Unless the kernel has its size, a read that meets its end sends a request.
        let file =
            File::open(OsStr::from_bytes(name)).ok().filter(|it| rustix::fs::fstat(it).is_ok());
        let fd = file.as_ref().map_or(NO_FD, |file| file.as_raw_fd() as u64);
        files.lock().extend(file.map(|file| (tag, file)));
        rustix::io::write(&socket, [tag, fd].map(u64::to_ne_bytes).as_flattened()).ok()?;
    }
}
