//! Telling a writer's death from its `close`. The kernel sends the same requests for both.
//!
//! | The file stays open through | What shows the death |
//! |---|---|
//! | a descriptor | the dying thread's FLUSH |
//! | a mapping, or an io_uring's table | nothing but the RELEASE, so the process is looked at then |
//!
//! Where its status cannot be seen, the file is in doubt: see [`Draft::suspect`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_process::exit::{Exit, mishap};

use super::Draft;
use crate::state::handles::{Handle, WriteHandle};
use crate::state::tasks::callers::Process;

/// A RELEASE that comes this long after the last FLUSH did not come of that `close`.
const LATE: Duration = Duration::from_secs(1);

/// The latest `close` of one of a handle's descriptors.
pub(crate) struct Close {
    pub process: Arc<Process>,
    pub exit: Exit,
    pub at: Instant,
}

impl Handle {
    /// Judges whoever kept the handle open until its RELEASE.
    pub fn judge_release(&self, write_handle: &WriteHandle) {
        let (draft, last) = (&write_handle.draft, write_handle.last_close.lock().take());
        let is_late = last.as_ref().is_some_and(|last| last.at.elapsed() > LATE);
        let is_written_since = last.is_some() && !write_handle.flushed.load(Relaxed);
        if let Some(last) = last.filter(|last| !draft.has_author(&last.process)) {
            draft.judge(&last.process, last.exit);
        }
        // Not for every handle: `echo x > f; exit 1` would fail or commit by a race.
        if write_handle.mapped.load(Relaxed) || is_written_since || is_late {
            draft.judge(&self.opener, self.opener.life.now());
        }
    }
}

impl Draft {
    /// `process` has the file open.
    pub fn judge(self: &Arc<Self>, process: &Arc<Process>, exit: Exit) {
        match exit {
            Exit::Running => {}
            Exit::With(status) => {
                mishap(status).inspect(|mishap| self.fail(&process.blame(mishap)));
            }
            Exit::Hidden { .. } | Exit::Unseen => self.suspect(process),
        }
    }
}

impl Process {
    pub(super) fn blame(&self, mishap: &str) -> String {
        format!("its writer (process {}) {mishap} with it open", self.pid)
    }
}
