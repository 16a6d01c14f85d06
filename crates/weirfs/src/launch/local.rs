//! Starting and ending server processes on this host.

use std::fs;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures_util::future::join_all;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use weir_net::{Cluster, NodeSpec};

use crate::admin::{Ask, Client, Vitals};
use crate::folder::log_path;
use crate::{data_dir, mountpoint, private, text};

/// How long a server that does not answer is waited for. It may be saving, or only overloaded.
const SAVE_PATIENCE: Duration = Duration::from_secs(45);

/// Starts `node` unless it runs, and returns once its server answers. That needs no other node.
/// A server that `is_kept` is left to the caller to end when its job does.
pub async fn start(client: &Client, node: &NodeSpec, is_kept: bool) -> Result<()> {
    data_dir::check(&client.cluster, node)?;
    let stays = async || {
        let vitals = client.ask_soon::<Vitals>(node.id, &Ask::Vitals).await;
        vitals.is_ok_and(|vitals| !vitals.is_stopping)
    };
    let mut child = None;
    let mut pause = Duration::from_millis(5);
    loop {
        match (&mut child, data_dir::is_in_use(&node.data_dir)) {
            (None, false) => child = Some(spawn(&client.cluster, node, is_kept)?),
            (Some(child), false) => {
                if let Some(status) = child.try_wait()? {
                    return Err(last_words(&client.cluster, node)
                        .unwrap_or(anyhow!("its server ended with {status}")));
                }
            }
            (_, true) if stays().await => return Ok(()),
            (_, true) => {}
        }
        sleep(pause).await;
        pause = (pause * 5 / 4).min(Duration::from_millis(250));
    }
}

fn spawn(cluster: &Cluster, node: &NodeSpec, is_kept: bool) -> Result<Child> {
    let logs = cluster.dir.join("logs");
    private::make(&logs)?;
    let stderr = private::file().write(true).truncate(true).open(log_path(cluster, node, "stderr"));
    let stderr = stderr.with_context(|| format!("cannot write logs in {}", text::path(&logs)))?;
    let program = std::env::current_exe()?;
    let mut command =
        if is_kept { Command::new(program) } else { super::login::outliving(program) };
    command.arg("node").arg("--cluster").arg(&cluster.dir).arg(format!("--name={}", node.name));
    command.arg("--log-file").arg(log_path(cluster, node, "log"));
    command.args(is_kept.then_some("--kept"));
    command.current_dir("/").stdin(Stdio::null()).stdout(Stdio::null()).stderr(stderr);
    detach(&mut command).spawn().context("cannot start a server")
}

/// Makes `command` leave the caller's terminal and process group, and let go of whatever pipes the
/// caller was given.
pub fn detach(command: &mut Command) -> &mut Command {
    let leave = || {
        rustix::process::setsid()?;
        // SAFETY: this only marks descriptors to be closed by the coming exec.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        Ok(())
    };
    // SAFETY: `leave` makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(leave) }
}

/// Why the node's server ended, if it has and said so.
pub fn last_words(cluster: &Cluster, node: &NodeSpec) -> Option<anyhow::Error> {
    let said = fs::read_to_string(log_path(cluster, node, "stderr")).ok()?;
    let said =
        said.trim().trim_start_matches("weir: ").lines().take(2).collect::<Vec<_>>().join(" ");
    (!said.is_empty()).then(|| anyhow!(text::printable(&said)))
}

/// A server on this host, after its supervisor if it has one. Signals sent through it never reach a later
/// process with the same id.
pub struct Process(Vec<(OwnedFd, Pid)>);

impl Process {
    pub fn of(node: &NodeSpec) -> Option<Self> {
        let open = |holder: fn(&Path) -> Option<Pid>| {
            let pid = holder(&node.data_dir)?;
            let pidfd = pidfd_open(pid, PidfdFlags::empty()).ok()?;
            // It may have ended in between, and left its id to another process.
            (holder(&node.data_dir) == Some(pid)).then_some((pidfd, pid))
        };
        let found =
            Vec::from_iter([data_dir::keeper, data_dir::holder].into_iter().filter_map(open));
        (!found.is_empty()).then_some(Self(found))
    }

    pub fn signal(&self, signal: Signal) {
        // One that has just ended needs no signal.
        self.0.iter().for_each(|(pidfd, _)| _ = pidfd_send_signal(pidfd, signal));
    }

    /// Has it save its files and end, and says whether it has in time.
    async fn stop(&self) -> bool {
        [Signal::CONT, Signal::TERM].into_iter().for_each(|signal| self.signal(signal));
        timeout(SAVE_PATIENCE, self.ended()).await.is_ok()
    }

    /// Gives it `grace` to end by itself, and then kills it.
    pub async fn end(&self, grace: Duration) -> Result<()> {
        if timeout(grace, self.ended()).await.is_err() {
            self.signal(Signal::KILL);
            if timeout(Duration::from_secs(30), self.ended()).await.is_err() {
                bail!(
                    "process {} has not ended 30 s after it was killed",
                    self.0[self.0.len() - 1].1
                );
            }
        }
        Ok(())
    }

    pub async fn ended(&self) {
        let runs = |(pidfd, _): &(OwnedFd, Pid)| {
            poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
        };
        while self.0.iter().any(runs) {
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Waits for its end, and leaves no zombie of it if it is this process's child.
    pub async fn reap(&self) {
        self.ended().await;
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        while matches!(waitid(WaitId::PidFd(self.0[0].0.as_fd()), options), Ok(None)) {
            sleep(Duration::from_millis(5)).await;
        }
    }
}

/// What clearing a host has found there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Found {
    NoServer,
    Stopped,
    /// It has been left running.
    StillSaving,
}

/// Ends whichever of this host's `nodes` still run, and removes their mounts. A server that holds its
/// lock may hold files, so it is killed only to `discard` them.
pub async fn clear_here(cluster: &Cluster, nodes: &[&NodeSpec], discard: bool) -> Result<Found> {
    let clear = async |node: &&NodeSpec| {
        data_dir::check(cluster, node)?;
        let process = Process::of(node);
        match &process {
            Some(process) if discard => process.end(Duration::ZERO).await?,
            Some(process) if !process.stop().await => return Ok(Found::StillSaving),
            _ => {}
        }
        if !mountpoint::is_served(&node.mount)? {
            mountpoint::remove(&node.mount)?;
        }
        if discard { data_dir::wipe(&node.data_dir).await } else { Ok(()) }
            .context(node.name.clone())?;
        Ok(if process.is_some() { Found::Stopped } else { Found::NoServer })
    };
    let found = join_all(nodes.iter().map(clear)).await.into_iter();
    Ok(found.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(Found::NoServer))
}
