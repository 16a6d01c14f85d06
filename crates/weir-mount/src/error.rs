//! The errors of file calls, and the record kept of them for `weir why`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use weir_core::Name;
pub use weir_fs::error::{Error, Harm, Result, Why, describe_rule};

const ERRORS_KEPT: usize = 4096;
/// A program that retries in a loop gets one log line in this time.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// An errno that weir chose for a program on this node.
#[derive(Clone, Debug)]
pub struct Logged {
    pub at: SystemTime,
    pub errno: i32,
    pub path: Name,
    pub rule: String,
    pub cause: String,
    pub step: Option<Arc<str>>,
    pub pid: u32,
}

#[derive(Default)]
pub(crate) struct ErrorLog(Mutex<VecDeque<Logged>>);

impl ErrorLog {
    pub fn record(&self, error: Logged) {
        let mut kept = self.0.lock();
        let is_repeat = |last: &Logged| {
            (last.errno, &last.path) == (error.errno, &error.path)
                && last.at.elapsed().is_ok_and(|age| age < REPEAT_AFTER)
        };
        if kept.back().is_some_and(is_repeat) {
            return;
        }
        if kept.len() == ERRORS_KEPT {
            kept.pop_front();
        }
        kept.push_back(error.clone());
        drop(kept);
        let Logged { path, rule, cause, pid, errno, .. } = error;
        let errno = std::io::Error::from_raw_os_error(errno);
        tracing::warn!("{path} ({rule}): process {pid} got \"{errno}\": {cause}");
    }

    pub fn of(&self, path: &[u8]) -> Vec<Logged> {
        self.0.lock().iter().filter(|error| *error.path == *path).cloned().collect()
    }
}
