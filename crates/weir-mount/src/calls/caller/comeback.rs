//! Holding a program's use of a name until its task [has come back](crate::processes::comebacks).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::calls::call::Call;
use crate::calls::caller::ancestors::ancestry;
use crate::processes::process::{Bar, Process};
use crate::tasks::run::Run;
use crate::waits::waiters::Awaited;

/// Gives the same request, as a call of the task that its caller is in by then.
pub(crate) async fn rejoin(call: Call) -> Call {
    let may_come_back = |it: &Process| is_remnant(it) || it.task.ticket().is_some();
    if call.fs.callers.comebacks.is_used() && may_come_back(call.process()) {
        // A call that is interrupted is refused further on.
        if Box::pin(outlast_loss(&call)).await.is_some() {
            return Call::new(call.fs.clone(), call.request, call.tid, call.uid);
        }
    }
    call
}

fn is_remnant(process: &Process) -> bool {
    matches!(process.bar, Some(Bar::Remnant))
}

/// Some if its caller has been forgotten, so as to be taken for one of a task that has come back.
async fn outlast_loss(call: &Call) -> Option<()> {
    let (node, callers, process, top) =
        (&call.fs.node, &call.fs.callers, call.process(), "".into());
    // Until then it cannot know whether it has been lost.
    call.serving(&top).await.ok()?;
    let goes_on =
        |run: &Run| node.incarnation() == Some(run.task.node) && run.has_programs.load(Relaxed);
    if process.task.run.as_deref().is_some_and(goes_on) {
        return None;
    }
    let run =
        ancestry(process.pid).into_iter().skip(1).find(|&it| callers.comebacks.includes(it))?;
    call.wait(&top, Awaited::Cluster, callers.comebacks.settled(node, run)).await.ok()?;
    let task = callers.tasks.get(&run)?.clone();
    let has_come_back = task.resumed_tag.get().is_some() && !Arc::ptr_eq(&task, &process.task);
    has_come_back.then(|| callers.forget_lost())
}
