//! How large a program's buffered calls may be. `None` leaves them as small as they are.

use std::sync::atomic::Ordering::Relaxed;

use weir_fs::open::Pace;

use crate::calls::call::Call;
use crate::calls::caller::read_only::is_read_only;
use crate::fs::Fs;
use crate::handles::handle::Handle;

/// What is there to be read from `offset`, since a follower must not wait for more than it has asked for.
pub(crate) fn refill_bytes(call: &Call, handle: &Handle, offset: u64) -> Option<u64> {
    let reader = handle.file.reader().filter(|_| !handle.may_write)?;
    // These must know where the program has stopped.
    let is_watched = reader.coverage.get().is_some() || reader.guards.told_bytes.is_some();
    // A buffer cannot be taken back, so its task must be unable to change the bytes.
    let may_read = is_read_only(call, &handle.file.named)
        && (reader.pace != Pace::AfterCommit || reader.try_size().is_some());
    (may_read && !is_watched).then(|| reader.reading.safe_bytes().saturating_sub(offset))
}

/// Nothing is held back from a log, or from followers that want each record at once.
pub(crate) fn hold_bytes(fs: &Fs, handle: &Handle) -> Option<u64> {
    let pipeline = fs.node.pipeline();
    let is_prompt = pipeline.file_rule(&handle.file.named.path()).is_some_and(|it| it.short_reads);
    (!is_prompt && !handle.appends.load(Relaxed)).then_some(u64::MAX)
}
