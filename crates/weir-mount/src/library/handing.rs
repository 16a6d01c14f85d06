//! Handing shared memory to programs that cannot find it in `/proc`, since they have a namespace of their own.
//!
//! Only the server's user gets any, and only in a process that has used the mount.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::Weak;
use std::time::Duration;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};

use crate::fs::Fs;

const PATIENCE: Duration = Duration::from_secs(10);
/// For a server that has no descriptor to spare.
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(crate) async fn serve(fs: Weak<Fs>) {
    let name = format!("\0{}{}", weir_preload::SOCKET_PREFIX, std::process::id());
    let listener = match UnixListener::bind(name) {
        Ok(listener) => listener,
        Err(error) => {
            return tracing::info!("programs in containers get no shared memory: {error}");
        }
    };
    loop {
        let accepted = listener.accept().await;
        let Some(fs) = fs.upgrade() else { return };
        match accepted {
            Ok((link, _)) if is_caller(&fs, &link) => {
                drop(tokio::spawn(timeout(PATIENCE, answer(link))))
            }
            Ok(_) => {}
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

fn is_caller(fs: &Fs, link: &UnixStream) -> bool {
    let peer = link.peer_cred().ok().filter(|peer| peer.uid() == fs.owner.0);
    let pid = peer.and_then(|peer| u32::try_from(peer.pid()?).ok()).filter(|&pid| pid != 0);
    pid.is_some_and(|pid| fs.callers.known(pid).is_some())
}

async fn answer(mut link: UnixStream) -> io::Result<()> {
    let mut question = [[0; 8]; 3];
    link.read_exact(question.as_flattened_mut()).await?;
    let [fd, inode, writable] = question.map(u64::from_ne_bytes);
    let memory = reopen(fd, inode, writable != 0)?;
    let send = || {
        let (fds, mut room) =
            ([memory.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut room);
        control.push(SendAncillaryMessage::ScmRights(&fds));
        Ok(rustix::net::sendmsg(&link, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?)
    };
    link.async_io(Interest::WRITABLE, send).await.map(drop)
}

/// The program locks the open file, so it needs one of its own. Nothing is opened until it is known to be such memory.
fn reopen(fd: u64, inode: u64, writable: bool) -> io::Result<File> {
    let path = |fd| format!("/proc/self/fd/{fd}");
    let found = File::options().read(true).custom_flags(libc::O_PATH).open(path(fd))?;
    let found_at = path(found.as_raw_fd() as u64);
    let is_shared = fs::read_link(&found_at)?.to_string_lossy().starts_with("/memfd:weir-");
    if !is_shared || found.metadata()?.ino() != inode {
        return Err(io::ErrorKind::NotFound.into());
    }
    File::options().read(true).write(writable).open(found_at)
}
