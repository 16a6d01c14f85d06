//! What the duties of a `weir run` share.

use std::sync::Arc;

use tokio::sync::Mutex;
use weir_core::{Name, Refusal};

use crate::fs::Fs;
use crate::tasks::run::Run;
use crate::tasks::task::TaskState;

pub(super) const LOCATED_AT_ONCE: usize = 64;

/// How a task's command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskEnd {
    Exited(i32),
    /// It was killed by this signal, or `weir run` passed it on.
    Signalled(i32),
    /// `weir run` itself was killed.
    Vanished,
}

impl TaskEnd {
    /// Completes "it …", if it ended badly.
    pub fn mishap(self) -> Option<String> {
        match self {
            Self::Exited(0) => None,
            Self::Exited(code) => Some(format!("exited with status {code}")),
            Self::Signalled(signal) => Some(format!("was ended by signal {signal}")),
            Self::Vanished => Some("lost its `weir run`".into()),
        }
    }
}

/// The last of a task's duties may outlast its `weir run`.
pub(super) struct Parts {
    pub fs: Arc<Fs>,
    pub pid: u32,
    pub tag: u64,
    pub state: Arc<TaskState>,
    pub run: Arc<Run>,
    /// Whether its end is logged. Whoever is ending it holds the lock.
    pub is_logged: Arc<Mutex<bool>>,
    /// Where its standard output goes, if that is in a mount.
    pub printed: Option<Name>,
    /// Held while the log is told that its standard input has been written to.
    pub feeding: Arc<Mutex<()>>,
}

impl Parts {
    /// Gives `work` up if the task is lost with its node's membership.
    pub async fn while_member<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            () = self.fs.node.retired(self.run.task.node) => Err(Refusal::Retired),
        }
    }
}
