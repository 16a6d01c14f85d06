//! A `weir run`'s clock, and the order to end it.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use weir_core::{Launch, Name, TaskId};

/// Which of two ends a task has met first. The other then has no effect.
#[derive(PartialEq)]
pub(crate) enum First {
    /// Its command has exited 0, and its files may commit.
    Exit,
    /// It is to be ended. The cause completes "it …".
    Stop(Arc<str>),
}

pub(crate) struct Run {
    pub task: TaskId,
    pub step: Arc<str>,
    /// As in [`Launch`], like the next.
    pub id: Option<Name>,
    pub command: Vec<Name>,
    pub since: Instant,
    /// Whether its programs run. Before and after that, it waits for weir.
    pub has_programs: AtomicBool,
    /// The time that counts towards its step's `time_limit`.
    pub counted: Mutex<Duration>,
    /// Files commit before their task's success is logged, so the log cannot make this decision.
    pub first: OnceLock<First>,
    /// The cause of its stop, once the task can change nothing more.
    pub stopped: SetOnce<Arc<str>>,
}

impl Run {
    pub fn new(task: TaskId, step: Arc<str>, launch: &Launch) -> Self {
        let (id, command, since) = (launch.id.clone(), launch.command.clone(), Instant::now());
        let (has_programs, counted, first, stopped) = Default::default();
        Self { task, step, id, command, since, has_programs, counted, first, stopped }
    }
}
