//! The signals that are waiting for a thread.

use weir_tasks::SignalSets;

/// `None` if the thread cannot be seen. A server that is short of descriptors sees none for now.
pub fn of(tid: u32) -> Option<SignalSets> {
    let status = match super::status(tid) {
        Err(error) if super::descriptors::are_used_up(&error) => return Some(SignalSets::default()),
        status => status.ok()?,
    };
    Some(SignalSets {
        for_thread: status.sigpnd,
        for_process: status.shdpnd,
        blocked: status.sigblk,
        ignored: status.sigign,
        caught: status.sigcgt,
    })
}
