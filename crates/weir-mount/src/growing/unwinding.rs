//! Holding a commit back while the process that closed the file may be unwinding from an error.
//!
//! | It is closed | The commit waits until the process | If that ends badly |
//! |---|---|---|
//! | by Python, for an exception | has ended, or dropped the exception and gone on; and its pool's owner has ended | the file fails |
//! | by Python unasked, as when it shuts down; or unseen, where no rule chose `commit` | has ended or gone on | the file fails |
//! | with no rule, while another task waits for it | has ended or gone on | its task is given time to fail |

use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::GenId;
use weir_process::executable;
use weir_process::exit::{Exit, mishap};
use weir_process::unwinding::{self, Activity, Closing, Exception};
use weir_rules::FileCommit;

use crate::growing::file::{GrowingFile, State};
use crate::processes::callers::Callers;
use crate::processes::process::Process;

const FILES_COMPARED: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A process that has worked for this long since its `close` has gone on.
const UNWINDING_WORK: Duration = Duration::from_millis(300);
/// So has any that is still there after this long. It may be waiting for the file's reader.
const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// An exception that may still be raised again holds its file for this long. Its program may be
/// waiting for that file's reader.
const LONGEST_DOUBT: Duration = Duration::from_secs(600);
/// How long after one of its processes a failing task is expected to end.
const TASK_LAG: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Exception(Exception),
    /// It may be handed its worker's exception at any time, and nothing shows whether it has been.
    PoolOwner,
    Python,
    Wanted,
}

impl GrowingFile {
    /// Looks at a thread whose `close` is about to be answered.
    pub async fn look_at_closer(
        self: &Arc<Self>,
        callers: &Arc<Callers>,
        process: &Arc<Process>,
        tid: u32,
    ) {
        let (commits, is_default, is_wanted) = {
            let state = self.state.borrow();
            let terms = state.growth.terms();
            let commits = !matches!(terms.commit, FileCommit::Exit | FileCommit::Bytes(_));
            (commits && !state.growth.is_deleted(), terms.is_default, state.commits_if_closed())
        };
        let matters = (commits || is_wanted) && !self.is_decided() && self.has_author(process);
        if !matters || process.life.of_thread(tid) != Exit::Running {
            return;
        }
        let mut sign = None;
        if executable::is_python(process.pid) {
            sign = match unwinding::closing(process.pid, tid).await {
                Some(Closing::ForException(exception)) => Some(Sign::Exception(exception)),
                Some(Closing::Unasked) => Some(Sign::Python),
                Some(Closing::Asked) => None,
                None => (is_default && commits).then_some(Sign::Python),
            };
        }
        if let Some(sign) = sign.or(is_wanted.then_some(Sign::Wanted)) {
            if matches!(sign, Sign::Exception(it) if !it.is_flow)
                && let Some(owner) = unwinding::pool_owner(process.pid)
            {
                self.hold_for(callers.process(owner), owner, Sign::PoolOwner);
            }
            self.hold_for(process.clone(), tid, sign);
        }
    }

    /// Another task is about to wait for a file that may have been closed a moment ago.
    pub(super) fn will_be_wanted(self: &Arc<Self>) {
        let state = self.state.borrow();
        let is_fresh = state.growth.terms().is_unruled
            && state.growth.terms().commit == FileCommit::Exit
            && !state.commits_if_closed()
            && state.flushed_at.elapsed() < TASK_LAG;
        let closer = state.authors.last().filter(|_| is_fresh).cloned();
        drop(state);
        if let Some(closer) = closer {
            self.hold_for(closer.clone(), closer.pid, Sign::Wanted);
        }
    }

    fn hold_for(self: &Arc<Self>, process: Arc<Process>, tid: u32, sign: Sign) {
        let Some((hold, table)) = self.hold().zip(self.table.upgrade()) else { return };
        self.update(|state| state.unwinding += 1);
        let files = process.task.growing_files(FILES_COMPARED);
        let is_worker =
            executable::is_python(process.pid) && unwinding::pool_owner(process.pid).is_some();
        table.runtime.spawn(async move {
            let growing = hold.growing().clone();
            let is_terminated =
                || process.life.status().is_some_and(|it| it.signal() == Some(libc::SIGTERM));
            match verdict(&process, tid, sign, &files).await {
                // A pool ends its workers so, however their work went.
                Some(_) if is_worker && is_terminated() => {}
                Some(_) if sign == Sign::Wanted => {
                    let is_over = growing.until(|state| !state.growth.has_running_task());
                    drop(timeout(TASK_LAG, is_over).await);
                }
                Some(mishap) => growing.fail(&format!(
                    "its writer (process {}) closed it on its way out, and {mishap}",
                    process.pid
                )),
                None => {}
            }
            drop(hold);
            growing.update(|state| state.unwinding -= 1);
        });
    }
}

impl State {
    /// Whether it has no rule, and would commit for a task that waits for it.
    fn commits_if_closed(&self) -> bool {
        let terms = self.growth.terms();
        terms.is_unruled
            && terms.commit == FileCommit::Exit
            && self.wanted_until.is_some_and(|until| Instant::now() < until)
    }
}

/// Why a file that is held for `process` is to fail, if it is.
async fn verdict(process: &Process, tid: u32, sign: Sign, files: &[GenId]) -> Option<String> {
    let (start, mut was_in_doubt) = (Instant::now(), false);
    while start.elapsed() < LONGEST_DOUBT {
        if let Ok(mishap) = timeout(LONGEST_HOLD, mishap_of(process, tid, sign, files)).await {
            return mishap;
        }
        let is_in_doubt = match sign {
            Sign::Exception(exception) => {
                !exception.is_flow && exception.is_kept_by(process.pid).await
            }
            sign => sign == Sign::PoolOwner,
        };
        // A process that has just let its exception go may be exiting.
        if !std::mem::replace(&mut was_in_doubt, is_in_doubt) && !is_in_doubt {
            return None;
        }
    }
    None
}

/// How `process` ends, if badly. `None` also once it has gone on, which is not looked for after an
/// exception. Its task was writing `files`.
async fn mishap_of(process: &Process, tid: u32, sign: Sign, files: &[GenId]) -> Option<String> {
    let (mut first, mut last) = (None::<Activity>, None::<Activity>);
    loop {
        match process.life.now() {
            Exit::Running => {}
            Exit::With(status) => return mishap(status),
            Exit::Hidden { .. } | Exit::Unseen => {
                process.life.recorded().await;
                return process.life.status().and_then(mishap);
            }
        }
        if matches!(sign, Sign::Python | Sign::Wanted) {
            // Its process outlives a thread that has ended.
            let now = match unwinding::activity(tid).await {
                None => unwinding::activity(process.pid).await,
                now => now,
            };
            let is_asleep =
                now.is_some_and(|it| it.is_napping || it.sleep.is_some() && now == last);
            let has_worked = first.zip(now).is_some_and(|(first, now)| {
                now.worked.saturating_sub(first.worked) >= UNWINDING_WORK
            });
            let writes_another = sign == Sign::Python
                && process.task.growing_files(FILES_COMPARED).iter().any(|id| !files.contains(id));
            if is_asleep || has_worked || writes_another {
                return None;
            }
            (first, last) = (first.or(now), now);
        }
        sleep(LOOK_EVERY).await;
    }
}
