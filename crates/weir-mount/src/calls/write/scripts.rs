//! A script outside `weir run` that has opened an `"exit"` file for a task, and then waits for its reader.
//!
//! The file waits for the script's exit, since the script may add to it. So it commits only once the script
//! can do nothing more until it has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_process::idleness::{self, Survey};
use weir_process::unwinding;

use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) async fn commit_if_awaited(
    fs: Arc<Fs>,
    growing: Arc<GrowingFile>,
    script: Arc<Process>,
) {
    let mut last = None;
    while tokio::time::timeout(LOOK_EVERY, growing.ended()).await.is_err() {
        let stuck = stuck_on(&fs, &growing, script.pid).await;
        // One look may come just as a child exits.
        if stuck.is_some() && stuck == last {
            growing.dismiss(&script.task);
        }
        last = stuck;
    }
}

/// The waiting threads and the state of `script`, if it only waits for what waits on this host for `growing`.
async fn stuck_on(fs: &Fs, growing: &GrowingFile, script: u32) -> Option<(Vec<u32>, Survey)> {
    let path = growing.named.path();
    let waiters = fs.waiters.waiting.iter().filter(|it| {
        matches!(it.awaited, Awaited::Commit | Awaited::Size | Awaited::Bytes) && it.path == path
    });
    let mut threads = Vec::from_iter(waiters.map(|it| it.tid));
    let is_others_run =
        |pid: &u32| !fs.callers.tasks.contains_key(pid) && weir_process::program(*pid) == "weir";
    if unwinding::children(script).iter().any(is_others_run) {
        fs.waiters.is_curious.store(true, Relaxed);
    }
    let heard = fs.waiters.everywhere.lock().clone();
    let mut heard = Vec::from_iter(heard.into_iter().filter(|it| it.1 == path).map(|it| it.0));
    heard.retain(|&pid| idleness::ancestors(pid).contains(&script));
    let above_heard = Vec::from_iter(heard.iter().flat_map(|&pid| idleness::ancestors(pid)));
    let here = threads.clone();
    threads.extend(heard);
    threads.sort_unstable();
    threads.dedup();
    if threads.is_empty() {
        return None;
    }
    let waiting = threads.clone();
    let look = move || {
        let is_below = |&tid: &u32| idleness::ancestors(tid).contains(&script);
        let is_idle = waiting.iter().any(is_below)
            && idleness::is_idle(script, false, &waiting, Duration::ZERO);
        (is_idle, idleness::survey_script(script))
    };
    let (is_idle, survey) = tokio::task::spawn_blocking(look).await.ok()?;
    let waits = |&(run, _): &(u32, u64)| match fs.callers.tasks.get(&run).map(|task| task.key) {
        Some(task) => here.iter().any(|&tid| fs.callers.process(tid).task.key == task),
        None => above_heard.contains(&run),
    };
    let only_waits =
        survey.is_asleep && survey.launched_afar.is_empty() && survey.launched.iter().all(waits);
    (is_idle || only_waits).then_some((threads, survey))
}
