//! A `weir run`'s clock, and the order to end it.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use weir_core::TaskId;

pub(crate) struct Run {
    pub task: TaskId,
    pub step: Arc<str>,
    /// Whether its programs run. Before and after that, it waits for weir.
    pub has_programs: AtomicBool,
    /// The time that counts towards its step's `time_limit`.
    pub counted: Mutex<Duration>,
    /// Why it is to be ended. Completes "it …".
    pub stop_cause: OnceLock<Arc<str>>,
    /// That cause, once the task can change nothing more.
    pub stopped: SetOnce<Arc<str>>,
}

impl Run {
    pub fn new(task: TaskId, step: Arc<str>) -> Self {
        let (has_programs, counted, stop_cause, stopped) = Default::default();
        Self { task, step, has_programs, counted, stop_cause, stopped }
    }
}
