//! How a signal ends a wait.

use std::sync::Arc;
use std::time::Duration;

use weir_process::signals;
use weir_tasks::Pending;

use crate::error::Why;
use crate::fs::Fs;
use crate::waits::waiters::{Patience, Waiters};

/// The kernel reports only a request's first signal, so later ones have to be looked for.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Watches the request's caller for signals, for as long as this wait lasts.
pub(crate) fn signalled(fs: &Arc<Fs>, request: u64) {
    if !fs.waiters.waiting.contains_key(&request) || !fs.waiters.signalled.insert(request) {
        return;
    }
    let (runtime, fs) = (&fs.runtime, fs.clone());
    runtime.spawn(async move {
        let Waiters { waiting, signalled } = &*fs.waiters;
        let look = || waiting.get(&request).map(|it| (it.tid, it.patience, it.since));
        while let Some((tid, patience, since)) = look() {
            if patience.gives_way_to(pending_signal(&fs, tid), since.elapsed()) {
                fs.waiters.end(
                    request,
                    match patience {
                        Patience::Lock => Why::Plain(libc::EINTR),
                        _ => Why::Interrupted,
                    },
                );
                break;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        signalled.remove(&request);
    });
}

/// A caller that cannot be seen must still be killable.
pub(crate) fn pending_signal(fs: &Fs, tid: u32) -> Pending {
    let policy = fs.policy(&fs.callers.process(tid).task);
    signals::of(tid).map_or(Pending::Fatal, |sets| sets.pending(policy))
}
