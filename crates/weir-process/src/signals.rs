//! The signals that are waiting for a thread.

use weir_tasks::SignalSets;

/// `None` if the thread cannot be seen.
pub fn of(tid: u32) -> Option<SignalSets> {
    let status = super::status(tid).ok()?;
    Some(SignalSets {
        for_thread: status.sigpnd,
        for_process: status.shdpnd,
        blocked: status.sigblk,
        ignored: status.sigign,
        caught: status.sigcgt,
    })
}
