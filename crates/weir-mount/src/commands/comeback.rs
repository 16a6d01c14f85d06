//! Ending a task that [goes on](crate::processes::comebacks) after its node's loss, and beginning it again.

use weir_core::Launch;

use crate::commands::parts::Parts;
use crate::commands::redirected::printed_in_mount;
use crate::fs::Fs;
use crate::tasks::task::TaskState;

/// The last server's tasks are awaited before any call is served.
pub(super) fn expect_all(fs: &Fs) {
    let tickets = fs.kept.take_tickets().into_iter().filter(|&(pid, _)| weir_process::exists(pid));
    tickets.for_each(|(pid, ticket)| fs.callers.comebacks.expect(&fs.node, pid, ticket));
}

/// Comes before a task is given any mark or lock.
pub(super) fn prepare(fs: &Fs, state: &TaskState, launch: &Launch, pid: u32) {
    if launch.resumes.is_some() {
        _ = state.resumed_tag.set(weir_process::tag::get(pid).unwrap_or_default());
        printed_in_mount(fs, launch).into_iter().for_each(|path| _ = state.lost_output.set(path));
    }
    let attempt = state.identity.attempt.filter(|_| launch.may_come_back && state.work().is_none());
    if let Some(ticket) = attempt.and_then(|it| fs.kept.issue(pid, it.number)) {
        _ = state.gaps.ticket.set(ticket);
    }
}

impl Parts {
    /// Lets its programs' calls through.
    pub(super) fn admit_programs(&self) {
        if self.state.ticket().is_some() {
            self.fs.callers.comebacks.runs(self.pid, self.run.task);
        }
    }

    /// Returns only if it is lost with its node and may come back. It is then awaited.
    pub(super) async fn is_to_come_back(&self) {
        let Self { fs, state, run, pid, .. } = self;
        if let Some(ticket) = state.ticket() {
            fs.node.retired(run.task.node).await;
            // What becomes of the lost task from now on must not count against it.
            let next = ticket.is_valid().then(|| fs.kept.issue(*pid, ticket.attempt)).flatten();
            ticket.void();
            match next {
                Some(next) => return fs.callers.comebacks.expect(&fs.node, *pid, next),
                None => fs.callers.comebacks.forget(*pid, run.task),
            }
        }
        std::future::pending().await
    }
}

/// For a task that has come back and exited 0. Fails it if the loss has cost it anything.
pub(super) async fn check_whole(fs: &Fs, state: &TaskState, step: &str) {
    let (Some(attempt), Some(_)) = (state.identity.attempt, state.resumed_tag.get()) else {
        return;
    };
    match fs.node.leftovers(step, attempt).await {
        Ok(left) => {
            let lost = left.failed().next();
            lost.inspect(|path| state.fail(&format!("lost {path} with its node")));
        }
        Err(refusal) => state.fail(&format!("could not check what it had lost: {refusal}")),
    }
    if let Some(path) = state.lost_output.get() {
        state.fail(&format!("could not go on printing into {path}"));
    }
}
