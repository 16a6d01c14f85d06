//! The server's end of `weir restart`: it waits until nothing runs here, and becomes the installed program.
//!
//! The process, and so its launcher's hold on it, stays the same. So does the mount.

use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::sync::{Mutex, OwnedRwLockWriteGuard, RwLock, watch};
use tokio::time::{Instant, sleep};
use weir_core::{Request, RootOp};
use weir_mount::Kept;

use super::answers::Reply;
use super::{Server, succession};
use crate::{data_dir, text};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// An attempt that has not ended after this long is moved, if its step allows that.
const MOVED_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Restart {
    /// Held by the one command that is restarting the server.
    turn: Mutex<()>,
    is_pending: watch::Sender<bool>,
    /// Each task holds it for reading, and a restart that is under way for writing.
    pub tasks: Arc<RwLock<()>>,
    pub is_due: tokio::sync::Notify,
}

/// Lets the workers back in if the command is interrupted.
struct Pending<'r>(&'r Restart);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.is_pending.send_replace(false);
    }
}

impl Server {
    /// Returns once a worker of `step` is to take no more attempts. It goes on for the tasks here that it feeds,
    /// which may have no other to wait for.
    pub(super) async fn sends_worker_away(&self, step: &str) {
        loop {
            drop(self.restart.is_pending.subscribe().wait_for(|&it| it).await);
            let (pipeline, tasks) = (self.node.pipeline(), self.mount.running_tasks());
            if !tasks.iter().any(|task| weir_node::may_feed(&pipeline, step, &task.step)) {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) async fn takes_workers(&self) {
        drop(self.restart.is_pending.subscribe().wait_for(|&it| !it).await);
    }

    /// Says what is in the way whenever that changes, and `None` just before the server ends.
    pub(super) async fn restart(&self, reply: &mut Reply) -> Result<()> {
        let _turn = self.restart.turn.try_lock().context("it is being restarted already")?;
        self.check_program().await?;
        self.restart.is_pending.send_replace(true);
        let (pending, mut moved_at, mut told) = (Pending(&self.restart), Instant::now(), None);
        let closed = loop {
            self.check_open(None).map_err(anyhow::Error::msg)?;
            if let Some(closed) = self.close_if_idle().await? {
                break closed;
            }
            if moved_at.elapsed() >= MOVED_AFTER {
                self.move_attempts().await;
                moved_at = Instant::now();
                let obstacle = self.obstacle();
                if obstacle.is_some() && std::mem::replace(&mut told, obstacle.clone()) != obstacle
                {
                    reply.send(&obstacle).await?;
                }
            }
            sleep(LOOK_EVERY).await;
        };
        reply.send(&None::<String>).await?;
        std::mem::forget((pending, closed));
        self.restart.is_due.notify_one();
        Ok(())
    }

    /// Leaves the cluster, and not the mount, whose new calls wait.
    pub(super) async fn make_way(self: Arc<Self>) -> Successor {
        tracing::info!("restarting with {}", text::path(&self.program));
        let lock = data_dir::lock_as_keeper(&self.node.spec().data_dir).ok();
        self.record.flush().await;
        // Only the copies that have come since it last saved can be missed, and those have others.
        if let Err(error) = self.node.shutdown(true).await {
            tracing::warn!("cannot save every file: {error}");
        }
        let successor =
            Successor { program: self.program.clone(), kept: self.mount.kept().clone(), lock };
        std::mem::forget(self);
        successor
    }

    async fn check_program(&self) -> Result<()> {
        let program = text::path(&self.program);
        let ran = tokio::process::Command::new(&self.program).arg("--version").output().await;
        let ran = ran.with_context(|| format!("cannot run {program}"))?;
        ensure!(ran.status.success(), "{program} does not run ({})", ran.status);
        Ok(())
    }

    /// Its copies are on its disk first, so that it does not end if they cannot be.
    async fn close_if_idle(&self) -> Result<Option<OwnedRwLockWriteGuard<()>>> {
        let closed = self.restart.tasks.clone().try_write_owned().ok();
        let Some(closed) = closed.filter(|_| self.obstacle().is_none()) else { return Ok(None) };
        self.unless_hung(self.node.persist_all()).await?.context("cannot save every file")?;
        Ok(self.obstacle().is_none().then_some(closed))
    }

    /// Completes "waiting for …".
    fn obstacle(&self) -> Option<String> {
        let name = |task: &weir_mount::RunningTask| match &task.id {
            Some(id) => format!("{id} of {}", text::safe(&*task.step)),
            None => format!("process {} of {}", task.pid, text::safe(&*task.step)),
        };
        let mut tasks = Vec::from_iter(self.mount.running_tasks().iter().map(name));
        tasks.sort_unstable();
        match (tasks.len(), self.vitals().usage.growing_files) {
            (0, 0) => None,
            (0, files) => Some(text::count(files, "growing file")),
            (count, _) => Some(format!("{}: {}", text::count(count, "task"), text::some_of(tasks))),
        }
    }

    async fn move_attempts(&self) {
        let pipeline = self.node.pipeline();
        let steps = pipeline.step_names().into_iter().filter(|step| pipeline.may_move(step));
        let attempts = Vec::from_iter(steps.flat_map(|step| self.mount.attempts(step)));
        let moves = attempts.into_iter().map(|it| {
            let cause = "was moved off a node that is being restarted".into();
            self.node.call(Request::Root(RootOp::Move { task: it.task, cause }))
        });
        // One that is refused is awaited.
        futures_util::future::join_all(moves).await;
    }
}

/// A server that has stopped, with its mount in place.
pub(super) struct Successor {
    pub program: PathBuf,
    pub kept: Arc<Kept>,
    /// None under a supervisor, which holds it.
    pub lock: Option<data_dir::Lock>,
}

impl Successor {
    /// It returns only if it fails.
    pub fn become_it(self) -> anyhow::Error {
        let mut command = Command::new(&self.program);
        command.args(std::env::args_os().skip(1)).env(super::RESTARTED, "1");
        let mount = self.kept.descriptors().into_iter().flatten();
        succession::pass_on(&mut command, mount.chain(self.lock.as_ref().map(AsFd::as_fd)));
        anyhow::Error::from(command.exec())
            .context(format!("cannot run {}", text::path(&self.program)))
    }
}
