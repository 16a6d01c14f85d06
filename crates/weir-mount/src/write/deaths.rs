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

use super::Draft;
use crate::call::Call;
use crate::callers::Process;
use crate::error::Result;
use crate::handles::{Handle, Pen};
use crate::os::exit::{Exit, mishap};
use crate::os::mappings;

/// A RELEASE that comes this long after the last FLUSH did not come of that `close`.
const LATE: Duration = Duration::from_secs(1);

/// The latest `close` of one of a handle's descriptors.
pub(crate) struct Close {
    process: Arc<Process>,
    exit: Exit,
    at: Instant,
}

impl Call {
    /// Judges the caller of a FLUSH, and runs `finish` unless the file has failed for its death.
    pub async fn close(
        &self,
        handle: &Handle,
        pen: &Pen,
        finish: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (draft, process) = (&pen.draft, self.process());
        let exit = process.life.of_thread(self.tid);
        // A child that only inherited the descriptor matters if its copy turns out to be the last.
        let mut finished = Ok(());
        if draft.has_author(process) {
            draft.judge(process, exit);
            // A mapping that has not been touched has sent no request.
            let may_be_mapped = handle.may_read && draft.len() > 0 && draft.commits_on_a_close();
            if exit == Exit::Running
                && may_be_mapped
                && !pen.mapped.load(Relaxed)
                && mappings::may_share(self.tid, draft.link.place().name.to_vec()).await
            {
                pen.mapped.store(true, Relaxed);
            }
            if exit == Exit::Running || draft.failure().is_none() {
                finished = finish.await;
            }
        }
        *pen.last_close.lock() = Some(Close { process: process.clone(), exit, at: Instant::now() });
        draft.set_flushed(pen, true);
        finished
    }
}

impl Handle {
    /// Judges whoever kept the handle open until its RELEASE.
    pub fn judge_release(&self, pen: &Pen) {
        let (draft, last) = (&pen.draft, pen.last_close.lock().take());
        let is_late = last.as_ref().is_some_and(|last| last.at.elapsed() > LATE);
        let is_written_since = last.is_some() && !pen.flushed.load(Relaxed);
        if let Some(last) = last.filter(|last| !draft.has_author(&last.process)) {
            draft.judge(&last.process, last.exit);
        }
        // Not for every handle: `echo x > f; exit 1` would fail or commit by a race.
        if pen.mapped.load(Relaxed) || is_written_since || is_late {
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
