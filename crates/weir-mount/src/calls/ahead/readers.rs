//! Keeping readers out of the way of writers that go ahead.
//!
//! The kernel holds a directory's lock while it looks up a name that it does not know. A reader that
//! waited there for the catalog would hold up each `mkdir` and create in that directory on its node.
//! So if the catalog is late, it is shown the placeholder that the view calls for. That says nothing
//! of the name, and the reader's next request waits without the lock.

use weir_core::Name;
use weir_process::syscall::{self, Syscall};

use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::calls::lookup::found::Found;
use crate::calls::lookup::{name, placeholder};
use crate::error::Result;

/// Whether the caller's step waits for `path`, or for something below it.
pub(crate) fn may_await(call: &Call, path: &Name) -> bool {
    call.is_step(|step| {
        let pipeline = call.fs.node.pipeline();
        pipeline.file_rule(path).is_some_and(|rule| rule.is_reader(step))
            || !pipeline.awaited_below(step, path).is_empty()
    })
}

pub(crate) async fn guess(call: &Call, parent: u64, path: &Name) -> Option<Result<Found>> {
    let is_missing = |dir| call.fs.node.try_look(dir, |view| view.get(path.split().1).is_none());
    let is_open =
        |syscall| matches!(syscall, Syscall::Open { flags, .. } if flags & libc::O_PATH == 0);
    if !is_missing(places::dir_id(call, parent)?)? || !is_open(syscall::current(call.tid).await) {
        return None;
    }
    let placeholder = placeholder::placeholder(call, path.clone()).await?;
    Some(Ok(name::show(call, parent, placeholder, false)))
}
