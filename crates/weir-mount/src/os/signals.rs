//! The signals that are waiting for a thread.

use weir_tasks::SignalSets;

use super::{proc_file, status_field};

/// `None` if the thread cannot be seen.
pub fn of(tid: u32) -> Option<SignalSets> {
    let status = proc_file(tid, "status")?;
    let set = |key| u64::from_str_radix(status_field(&status, key)?, 16).ok();
    Some(SignalSets {
        for_thread: set("SigPnd")?,
        for_process: set("ShdPnd")?,
        blocked: set("SigBlk")?,
        ignored: set("SigIgn")?,
        caught: set("SigCgt")?,
    })
}
