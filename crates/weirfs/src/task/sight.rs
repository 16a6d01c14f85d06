//! Where Yama hides a task's programs from the server, `weir run` looks at them on its behalf.

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use nix::sys::signal::{SigSet, SigmaskHow};
use tokio::net::UnixListener;

use super::SocketPath;

pub const SOCKET_NAME: &str = "sight.sock";

/// For `weir run`, before it starts its command.
pub fn lend(data_dir: &Path) -> io::Result<()> {
    let scope = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    if rustix::process::geteuid().is_root() || !scope.is_ok_and(|scope| scope.trim() == "1") {
        return Ok(());
    }
    let socket = UnixStream::connect(SocketPath::new(data_dir)?.of(SOCKET_NAME))?;
    // The thread inherits this, and so leaves every signal to the first.
    let inherited = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let lent = weir_process::sight::lend_sight(socket);
    inherited.thread_set_mask()?;
    lent
}

/// For the server. Only its own user can reach the socket.
pub async fn borrow(listener: UnixListener) {
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(200)).await;
            continue;
        };
        if let Some(pid) = socket.peer_cred().ok().and_then(|caller| caller.pid()) {
            tokio::spawn(weir_process::sight::borrow_sight(pid as u32, socket));
        }
    }
}
