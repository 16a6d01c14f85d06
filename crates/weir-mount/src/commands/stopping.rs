//! Ending a task that has not asked for it. The fence comes first, since a program that is signalled
//! may close half a file and exit 0.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use weir_core::{Request, RootOp};
use weir_process::idleness::is_held_in_kernel;

use crate::fs::Fs;
use crate::library::rings::Rings;
use crate::tasks::run::{First, Run};
use crate::waits::waiters::{Awaited, Waiter};

/// Tasks are timed by sampling, so that no call pays for it. A sample counts this much however late it
/// is, so a server that is held up charges nobody.
const TICK: Duration = Duration::from_millis(50);
/// Others may be waiting in the kernel behind a call that has taken this long.
const SLOW_CALL: Duration = Duration::from_millis(200);

/// Fences the task, and then sets [`Run::stopped`], unless something else came [`First`]. `cause` completes "it …".
pub(super) fn stop(fs: &Fs, run: &Arc<Run>, cause: Arc<str>) {
    if run.first.set(First::Stop(cause.clone())).is_err() {
        return;
    }
    tracing::info!("a task of {} is to be ended, since it {cause}", run.step);
    let (node, run) = (fs.node.clone(), run.clone());
    fs.runtime.spawn(async move {
        let fence = RootOp::Fence { task: run.task, cause: cause.clone() };
        // Only a retired node is refused, and its tasks have failed.
        drop(node.call(Request::Root(fence)).await);
        node.sync(weir_core::Topic::Roster).await;
        node.await_word(run.task).await;
        drop(run.stopped.set(cause));
    });
}

/// Enforces the steps' `time_limit`, for as long as the mount lasts.
pub(super) async fn keep_time(fs: Weak<Fs>, rings: Arc<Rings>) {
    while let Some(fs) = fs.upgrade() {
        let mut changes = fs.node.roster_changes();
        changes.mark_unchanged();
        let has_limits = fs.node.pipeline().steps.values().any(|step| step.time_limit.is_some());
        if has_limits && fs.node.is_serving() {
            sample(&fs, &rings).await;
        }
        drop(fs);
        match has_limits {
            true => tokio::time::sleep(TICK).await,
            false => _ = changes.changed().await,
        }
    }
}

async fn sample(fs: &Fs, rings: &Rings) {
    let pipeline = fs.node.pipeline();
    let mut limited = Vec::from_iter(fs.callers.tasks.iter().filter_map(|task| {
        let run = task
            .run
            .as_ref()
            .filter(|run| run.has_programs.load(Relaxed) && run.kin.counts_time())?;
        Some(((task.key, *task.key()), run.clone(), pipeline.steps.get(&*run.step)?.time_limit?))
    }));
    if limited.is_empty() {
        return;
    }
    let threads = Vec::from_iter(fs.waiters.waiting.iter().map(|waiter| waiter.tid));
    let in_calls = threads.into_iter().map(|tid| fs.callers.process(tid).task.key);
    let waiting: HashSet<u64> = in_calls.chain(rings.waiting_tasks()).collect();
    limited.retain(|((key, _), ..)| !waiting.contains(key));
    // The kernel keeps a call back while another has its directory's lock.
    let is_slow_call = |it: &Waiter| {
        matches!(it.awaited, Awaited::Cluster | Awaited::Copy) && it.since.elapsed() > SLOW_CALL
    };
    if fs.waiters.waiting.iter().any(|it| is_slow_call(&it)) {
        let free = move || {
            limited.retain(|&((_, pid), ..)| !is_held_in_kernel(pid));
            limited
        };
        limited = tokio::task::spawn_blocking(free).await.unwrap_or_default();
    }
    for (_, run, limit) in &limited {
        let mut counted = run.counted.lock();
        *counted += TICK;
        if *counted > *limit {
            stop(fs, run, format!("ran longer than its step's time_limit of {limit:?}").into());
        }
    }
}
