//! The last changes of programs that have been killed.
//!
//! A killed program's locks go at once, but its last change may still be on its way to the log. That change
//! must not undo what a lock's next holder does. The kernel does not say which lock guards which change, so
//! every lock on the node waits for all such changes, when it is taken and when it is given up.

use std::sync::Arc;
use std::time::Duration;

use weir_node::NodeLock;
use weir_tasks::Pending;

use crate::calls::signals::pending_signal;
use crate::fs::Fs;
use crate::waits::waiters::{Patience, Waiters};

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Returns once no program that has been killed so far can change anything more.
pub(crate) async fn outlast_changes(fs: &Fs) {
    // A lock's holder may die before the child that makes its change, though both were killed together.
    let Waiters { waiting, signalled, .. } = &*fs.waiters;
    let changing = waiting.iter().filter(|waiter| waiter.patience == Patience::Change);
    let mut dying = Vec::from_iter(changing.map(|waiter| *waiter.key()));
    dying.extend(signalled.iter().map(|request| *request.key()));
    dying.retain(|request| {
        let tid = waiting.get(request).map(|waiter| waiter.tid);
        tid.is_some_and(|tid| tid != 0 && pending_signal(fs, tid) == Pending::Fatal)
    });
    while dying.iter().any(|request| waiting.contains_key(request)) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    fs.node.outlast_abandoned().await;
}

/// Once this is dropped, its lock still keeps other nodes out until [`outlast_changes`] has returned.
pub(crate) struct LateUnlock(pub std::sync::Weak<Fs>, pub Arc<NodeLock>);

impl Drop for LateUnlock {
    fn drop(&mut self) {
        let (Some(fs), lock) = (self.0.upgrade(), self.1.clone()) else { return };
        fs.runtime.clone().spawn(async move {
            outlast_changes(&fs).await;
            drop(lock);
        });
    }
}
