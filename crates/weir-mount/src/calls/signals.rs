//! How a signal ends a wait.

use std::sync::Arc;
use std::time::Duration;

use dashmap::Entry;
use weir_process::signals;
use weir_tasks::Pending;

use crate::error::Why;
use crate::fs::Fs;
use crate::waits::waiters::{Patience, Waiters};

/// The kernel reports only a request's first signal, so later ones have to be looked for.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Watches the request's caller for signals, for as long as this wait lasts.
pub(crate) fn signalled(fs: &Arc<Fs>, request: u64) {
    if !fs.waiters.waiting.contains_key(&request) {
        return;
    }
    match fs.waiters.signalled.entry(request) {
        Entry::Occupied(_) => return,
        Entry::Vacant(vacant) => drop(vacant.insert(0)),
    }
    let (runtime, fs) = (&fs.runtime, fs.clone());
    runtime.spawn(async move {
        let Waiters { waiting, signalled, .. } = &*fs.waiters;
        let look = || waiting.get(&request).map(|it| (it.tid, it.patience, it.since));
        while let Some((tid, patience, since)) = look() {
            let diverted = signalled.get(&request).map_or(0, |it| *it);
            if patience.gives_way_to(pending_with(&fs, tid, diverted), since.elapsed()) {
                fs.waiters.end(
                    request,
                    match patience {
                        Patience::Lock | Patience::LockAttempt => Why::Plain(libc::EINTR),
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
    pending_with(fs, tid, 0)
}

fn pending_with(fs: &Fs, tid: u32, diverted: u64) -> Pending {
    let policy = fs.policy(&fs.callers.process(tid).task);
    signals::of(tid).map_or(Pending::Fatal, |mut sets| {
        sets.for_process |= diverted & sets.caught;
        sets.pending(policy)
    })
}

/// Process `pid` has been sent `signal`. The kernel gives that to its first thread, unless an earlier
/// one is pending there. Another thread then takes it, and the first would wait on.
pub(crate) fn sent(fs: &Fs, pid: u32, signal: i32) {
    let Waiters { waiting, signalled, .. } = &*fs.waiters;
    let requests = Vec::from_iter(waiting.iter().filter(|it| it.tid == pid).map(|it| *it.key()));
    for request in requests.into_iter().filter(|_| (1..=64).contains(&signal)) {
        signalled.entry(request).and_modify(|diverted| *diverted |= 1 << (signal - 1));
    }
}
