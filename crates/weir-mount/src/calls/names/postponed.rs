//! `mkdir` outside the kernel's lock on the parent, which would let one at a time wait for the log.
//!
//! The library announces the call. If a crowd is making folders in the same parent, its MKDIR changes
//! nothing and answers [`POSTPONED`]. The library's next request then does what MKDIR would have, so the
//! kernel has made its checks, and the caller still gets the log's answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_core::{Kind, Name};
use weir_node::awaiting::Place;
use weir_preload::POSTPONED;

use crate::calls::call::Call;
use crate::error::{Error, Result, Why};
use crate::ids::inode::Inode;
use crate::processes::mkdirs::Mkdir;

/// inotify does not hear of a postponed call. So a queue is left to the kernel unless it has more calls than
/// this, and has not been empty for this long.
const SHORT_QUEUE: usize = 16;
const BRIEF_QUEUE: Duration = Duration::from_millis(500);

/// Answers [`weir_preload::WILL_MKDIR`]. The task's first looks on the way take their round trips here.
pub(crate) async fn announce(call: &Call, start: &Inode, path: &[u8]) -> Result<()> {
    let mkdirs = &call.process().mkdirs;
    mkdirs.lock().remove(&call.tid);
    match find(call, start, path).await {
        Ok(Some(mkdir)) => {
            mkdirs.lock().insert(call.tid, mkdir);
            Ok(())
        }
        Err(error @ Error { why: Why::Interrupted, .. }) => Err(error),
        // The call itself will meet any other error.
        _ => Err(Error::plain(libc::ENODATA)),
    }
}

/// `None` unless a plain path leads to a missing name in a directory that exists.
async fn find(call: &Call, start: &Inode, path: &[u8]) -> Result<Option<Mkdir>> {
    let Inode::Dir(start) = start else { return Ok(None) };
    let (mut dir, mut inode, mut walked) = (start.id, start.inode(), start.path());
    let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
    let mut names = Vec::from_iter(names.map(Name::from)).into_iter();
    while let Some(name) = names.next().filter(|name| **name != *b"..") {
        walked = walked.join(&name);
        match call.look(dir, &walked, |view| view.get(&name)).await? {
            Some(entry) if let Kind::Dir(child) = entry.kind => (dir, inode) = (child, entry.inode),
            None if names.len() == 0 => {
                let company = call.fs.folder_makers.get_or(inode, Instant::now);
                return Ok(Some(Mkdir { dir, name, company, postponed: None }));
            }
            _ => break,
        }
    }
    Ok(None)
}

/// Turns a MKDIR away, if it was announced and a long queue would have to wait for it.
pub(crate) fn postpone(call: &Call, place: &Place, mode: u16) -> Result<()> {
    let mkdirs = &mut *call.process().mkdirs.lock();
    match mkdirs.remove(&call.tid) {
        Some(mkdir)
            if (mkdir.dir, &mkdir.name, mkdir.postponed) == (place.dir, &place.name, None)
                && Arc::strong_count(&mkdir.company) > SHORT_QUEUE
                && mkdir.company.elapsed() > BRIEF_QUEUE =>
        {
            mkdirs.insert(call.tid, Mkdir { postponed: Some(mode), ..mkdir });
            Err(Error::plain(POSTPONED))
        }
        _ => Ok(()),
    }
}

/// The thread's `mkdir` that was turned away, with its mode. Others wait outside the lock while it is kept.
pub(crate) fn take(call: &Call) -> Option<(Mkdir, u16)> {
    let mkdir = call.process().mkdirs.lock().remove(&call.tid)?;
    mkdir.postponed.map(|mode| (mkdir, mode))
}
