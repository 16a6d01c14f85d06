//! Holding a commit back while the process that closed the file may be unwinding from an error.
//!
//! | It is closed | The commit waits until the process | If that ends badly |
//! |---|---|---|
//! | by Python, for an exception | has ended, or dropped the exception and gone on; and its pool's owner has ended | the file fails |
//! | by a pool's worker, after a job that raised | that owns the pool has ended | the file fails |
//! | by a Python whose memory weir cannot read, for any reason | has ended; and its pool's owner has | the file fails |
//! | by Python as it shuts down, or unseen | has ended, opened another file to write, or lived on and fallen asleep | the file fails |
//! | by Python unasked, as when it drops the file | has ended or gone on | the file fails |
//! | with no rule, while another task waits for it | has ended or gone on | its task is given time to fail |
//!
//! No timer ends the first three. The program does, if it writes the file afresh or waits to read it.
//!
//! Where the kernel has kept no status, a file that was closed for an exception fails. Any other is left to
//! its task's status.

use std::future::pending;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_process::exit::{Exit, mishap};
use weir_process::interpreter::Python;
use weir_process::unwinding::{self, Activity, Closing, Exception};
use weir_rules::FileCommit;
use weir_tasks::Event;

use crate::growing::file::{GrowingFile, State};
use crate::processes::callers::Callers;
use crate::processes::process::Process;
use crate::waits::waiters::{Awaited, Waiters};

const ANCESTORS_SEARCHED: usize = 32;
const LOOK_EVERY: Duration = Duration::from_millis(5);
const LOOK_SELDOM: Duration = Duration::from_millis(200);
/// A process that has worked for this long since its `close` has gone on.
const UNWINDING_WORK: Duration = Duration::from_millis(300);
/// So has any that is still there after this long. It may be waiting for the file's reader.
const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// How long after one of its processes a failing task is expected to end.
const TASK_LAG: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Exception(Exception),
    /// It may be handed its worker's exception at any time, and nothing shows whether it has been.
    PoolOwner,
    /// Any of its closes may be for an exception, which it may keep for any time.
    Unreadable,
    /// It may be on its way out, which can take any amount of work.
    Leaving,
    Python,
    Wanted,
}

/// What has become of a process for which a file is held.
enum Verdict {
    /// It has gone on, or exited 0.
    Well,
    Mishap(String),
    /// It has ended, and its status is not known.
    Unknown,
}

impl Verdict {
    fn of(status: std::process::ExitStatus) -> Self {
        mishap(status).map_or(Self::Well, Self::Mishap)
    }
}

impl GrowingFile {
    /// Looks at a thread whose `close` is about to be answered.
    pub async fn look_at_closer(
        self: &Arc<Self>,
        callers: &Arc<Callers>,
        waiters: &Arc<Waiters>,
        process: &Arc<Process>,
        tid: u32,
    ) {
        let (commits, is_wanted) = {
            let state = self.state.borrow();
            let terms = state.growth.terms();
            let commits = !matches!(terms.commit, FileCommit::Exit | FileCommit::Bytes(_));
            (commits && !state.growth.is_deleted(), state.commits_if_closed())
        };
        let matters = (commits || is_wanted) && !self.is_decided() && self.has_author(process);
        if !matters || process.life.of_thread(tid) != Exit::Running {
            return;
        }
        let (mut sign, mut may_be_passed_on) = (None, false);
        let python = process.code.of(tid).python(process.pid).await;
        if python == Some(Python::Unreadable) {
            tracing::info!(
                "{} waits for process {} to end: weir cannot tell why this build of Python closes a file",
                self.named.path(),
                process.pid
            );
            (sign, may_be_passed_on) = (Some(Sign::Unreadable), true);
        } else if python.is_some() {
            (sign, may_be_passed_on) = match unwinding::closing(process.pid, tid).await {
                Some(Closing::ForException(it)) => (Some(Sign::Exception(it)), !it.is_flow),
                Some(Closing::WithFailedJob) => (Some(Sign::Python), true),
                Some(Closing::Unasked) => (Some(Sign::Python), false),
                Some(Closing::Asked) => (None, false),
                Some(Closing::AtExit) | None => (Some(Sign::Leaving), false),
            };
        }
        let Some(sign) = sign.or(is_wanted.then_some(Sign::Wanted)) else { return };
        let owner = python.and_then(|_| unwinding::pool_owner(process.pid));
        if !may_be_passed_on && sign != Sign::Leaving {
            return self.hold_for(process.clone(), tid, sign, owner.is_some(), pending());
        }
        let taken_up = |pid| self.clone().until_taken_up(pid, callers.clone(), waiters.clone());
        if let Some(owner) = owner.filter(|_| may_be_passed_on) {
            let is_worker = unwinding::pool_owner(owner).is_some();
            self.hold_for(
                callers.process(owner),
                owner,
                Sign::PoolOwner,
                is_worker,
                taken_up(owner),
            );
        }
        self.hold_for(
            process.clone(),
            tid,
            sign,
            owner.is_some(),
            taken_up(owner.unwrap_or(process.pid)),
        );
    }

    /// Returns once process `pid` has shown that it goes on with the file: that is written afresh, or a
    /// new wait to read it comes from `pid` or below, or from a task that `pid` has since started and waits for.
    fn until_taken_up(
        self: Arc<Self>,
        pid: u32,
        callers: Arc<Callers>,
        waiters: Arc<Waiters>,
    ) -> impl Future<Output = ()> + use<> {
        let (closed_at, restarts) = (std::time::Instant::now(), self.state.borrow().restarts);
        let older = unwinding::children(pid);
        async move {
            loop {
                let path = self.named.path();
                let waits = waiters.waiting.iter().filter(|it| {
                    matches!(it.awaited, Awaited::Commit | Awaited::Size | Awaited::Bytes)
                        && it.path == path
                        && it.since > closed_at
                });
                let mut is_read = Vec::from_iter(waits.map(|it| it.tid)).into_iter().any(|tid| {
                    callers.known(tid).is_some_and(|it| it.task.step.is_none())
                        && is_below(tid, &[pid])
                });
                let mut newer = unwinding::children(pid);
                newer.retain(|child| !older.contains(child));
                if !newer.is_empty() && unwinding::may_await_a_child(pid) {
                    waiters.is_curious.store(true, Relaxed);
                    let heard = waiters.everywhere.lock().clone();
                    is_read |= heard.iter().any(|it| it.1 == path && is_below(it.0, &newer));
                }
                let is_over = self.until(|it| it.restarts != restarts || !it.growth.is_growing());
                if is_read || timeout(LOOK_SELDOM, is_over).await.is_ok() {
                    return;
                }
            }
        }
    }

    /// It has been cut to nothing, so what an earlier exception left of it is gone.
    pub fn restarted(&self) {
        self.note_emptying();
        self.update(|state| state.restarts += 1);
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
            self.hold_for(closer.clone(), closer.pid, Sign::Wanted, false, pending());
        }
    }

    fn hold_for(
        self: &Arc<Self>,
        process: Arc<Process>,
        tid: u32,
        sign: Sign,
        is_worker: bool,
        taken_up: impl Future<Output = ()> + Send + 'static,
    ) {
        let Some((hold, table)) = self.hold().zip(self.table.upgrade()) else { return };
        self.update(|state| state.unwinding += 1);
        process.life.will_need_status();
        let begun = process.outputs_begun.load(Relaxed);
        table.runtime.spawn(async move {
            let growing = hold.growing().clone();
            let is_terminated =
                || process.life.status().is_some_and(|it| it.signal() == Some(libc::SIGTERM));
            let verdict = tokio::select! {
                biased;
                () = taken_up => Verdict::Well,
                verdict = verdict(&process, tid, sign, begun) => verdict,
            };
            let fail = |mishap: &str| {
                let pid = process.pid;
                growing.fail(&format!("its writer (process {pid}) closed it on its way out, and {mishap}"));
            };
            let mut is_left_to_task = false;
            match verdict {
                // A pool ends its workers so, however their work went.
                Verdict::Mishap(_) if is_worker && is_terminated() => {}
                Verdict::Mishap(_) | Verdict::Unknown if sign == Sign::Wanted => {
                    let is_over = growing.until(|state| !state.growth.has_running_task());
                    drop(timeout(TASK_LAG, is_over).await);
                }
                Verdict::Mishap(mishap) => fail(&mishap),
                Verdict::Unknown if matches!(sign, Sign::Exception(exception) if !exception.is_flow) => {
                    fail("ended after an exception, with a status that this kernel does not show");
                }
                Verdict::Unknown if process.task.step.is_some() => {
                    growing.update(|state| state.tell(Event::Doubted));
                    is_left_to_task = true;
                }
                Verdict::Well | Verdict::Unknown => {}
            }
            drop(hold);
            if is_left_to_task {
                let is_over =
                    |state: &State| !state.growth.is_growing() || !state.growth.has_running_task();
                growing.until(is_over).await;
                growing.update(|state| state.tell(Event::Cleared));
            }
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

/// Whether a thread is of one of these processes, or of one below them.
fn is_below(tid: u32, processes: &[u32]) -> bool {
    let family = |tid| weir_process::family(tid).ok();
    let line = std::iter::successors(family(tid), |&(_, parent)| family(parent));
    line.take(ANCESTORS_SEARCHED).any(|(process, _)| processes.contains(&process))
}

async fn verdict(process: &Process, tid: u32, sign: Sign, begun: u64) -> Verdict {
    if sign == Sign::Leaving {
        return end_of(process, tid, sign, begun).await;
    }
    let mut was_in_doubt = false;
    loop {
        if let Ok(verdict) = timeout(LONGEST_HOLD, end_of(process, tid, sign, begun)).await {
            return verdict;
        }
        let is_in_doubt = match sign {
            Sign::Exception(exception) => {
                !exception.is_flow && exception.is_kept_by(process.pid).await
            }
            Sign::PoolOwner | Sign::Unreadable => true,
            Sign::Leaving | Sign::Python | Sign::Wanted => false,
        };
        // A process that has just let its exception go may be exiting.
        if !std::mem::replace(&mut was_in_doubt, is_in_doubt) && !is_in_doubt {
            return Verdict::Well;
        }
    }
}

/// How `process` ends. It is also well once it has gone on, which is not looked for after an
/// exception. It had `begun` so many outputs by its `close`.
async fn end_of(process: &Process, tid: u32, sign: Sign, begun: u64) -> Verdict {
    let (mut first, mut last) = (None::<Activity>, None::<Activity>);
    let closed_at = Instant::now();
    let writes_another = || process.outputs_begun.load(Relaxed) != begun;
    loop {
        match process.life.now() {
            Exit::Running => {}
            Exit::With(status) => return Verdict::of(status),
            Exit::Hidden { .. } | Exit::Unseen => {
                process.life.recorded().await;
                return process.life.status().map_or(Verdict::Unknown, Verdict::of);
            }
        }
        if matches!(sign, Sign::Python | Sign::Leaving) && writes_another() {
            return Verdict::Well;
        }
        let has_lived_on = sign == Sign::Leaving && closed_at.elapsed() > LONGEST_HOLD;
        if has_lived_on || matches!(sign, Sign::Python | Sign::Wanted) {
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
            // A hidden process's naps show only so, and it may be polling for the file's reader.
            let has_slept = now.is_some_and(|it| it.sleep.is_some());
            if is_asleep || if has_lived_on { has_slept } else { has_worked } {
                return Verdict::Well;
            }
            (first, last) = (first.or(now), now);
        } else {
            drop(timeout(LOOK_SELDOM, process.life.exited()).await);
        }
        sleep(LOOK_EVERY).await;
    }
}
