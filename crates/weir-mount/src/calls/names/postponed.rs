//! `mkdir` outside the kernel's lock on the parent, which would let one at a time wait for the log.
//!
//! The library announces the call. If a crowd is making directories in the same parent, its MKDIR changes
//! nothing and answers [`POSTPONED`]. The library's next request then does what MKDIR would have, so the
//! kernel has made its checks, and the caller still gets the log's answer.
//!
//! The kernel tells inotify only of a MKDIR that succeeds. So the library then repeats the call, which finds
//! the name missing and is answered with that directory at once.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_core::{DirId, Entry, Kind, Name};
use weir_node::awaiting::Place;
use weir_preload::POSTPONED;

use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::error::{Error, Result, Why};
use crate::ids::inode::Inode;
use crate::processes::mkdirs::{Mkdir, Stage};
use crate::waits::waiters::Awaited;

/// A postponed call takes the kernel's lock twice. So a queue is left to the kernel unless it has more calls
/// than this, and has not been empty for this long.
const SHORT_QUEUE: usize = 16;
const BRIEF_QUEUE: Duration = Duration::from_millis(500);
/// How long a `mkdir` that has lost waits for the winner's to be repeated, whose process may be stopped.
const SHOWN_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(2);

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
            Some(_) if names.len() == 0 => await_shown(call, &walked, dir, &name).await?,
            Some(entry) if let Kind::Dir(child) = entry.kind => (dir, inode) = (child, entry.inode),
            None if names.len() == 0 => {
                let company = call.fs.dir_makers.get_or(inode, Instant::now);
                return Ok(Some(Mkdir { dir, name, company, stage: Stage::Announced }));
            }
            _ => break,
        }
    }
    Ok(None)
}

/// Turns a MKDIR away, if it was announced and a long queue would have to wait for it. If it is such a
/// call's repeat, gives the directory that has been made.
pub(crate) async fn begin(call: &Call, place: &Place, mode: u16) -> Result<Option<Entry>> {
    let mkdirs = &call.process().mkdirs;
    let mkdir = mkdirs.lock().remove(&call.tid);
    let Some(mkdir) = mkdir.filter(|it| it.name == place.name) else { return Ok(None) };
    match &mkdir.stage {
        Stage::Announced
            if mkdir.dir == place.dir
                && Arc::strong_count(&mkdir.company) > SHORT_QUEUE
                && mkdir.company.elapsed() > BRIEF_QUEUE =>
        {
            let unshown = call.fs.unshown_dirs.get_or(key(place.dir, &place.name), || ());
            let stage = Stage::Postponed { mode, unshown };
            mkdirs.lock().insert(call.tid, Mkdir { stage, ..mkdir });
            Err(Error::plain(POSTPONED))
        }
        // It may have been moved or removed since, and must not be made twice.
        Stage::Made { entry, .. } => {
            let now = call.entry_at(place).await?.filter(|now| now.inode == entry.inode);
            now.map(Some).ok_or_else(|| Error::plain(libc::EEXIST))
        }
        _ => Ok(None),
    }
}

/// Has `make` do the thread's `mkdir` that was turned away. Others wait outside the lock meanwhile.
pub(crate) async fn finish<F: Future<Output = Result<Entry>>>(
    call: &Call,
    make: impl FnOnce(Place, u16) -> F,
) -> Result<()> {
    let mkdirs = &call.process().mkdirs;
    let mkdir = mkdirs.lock().remove(&call.tid);
    let Some(Mkdir { dir, name, company, stage }) = mkdir else {
        return Err(Error::plain(libc::ENODATA));
    };
    let Stage::Postponed { mode, unshown } = stage else {
        drop(stage);
        return await_shown(call, &name, dir, &name).await.and(Err(Error::plain(libc::ENODATA)));
    };
    let (place, _) = places::place_in(call, dir, name.clone()).await?;
    match make(place.clone(), mode).await {
        Ok(entry) => {
            let stage = Stage::Made { entry: entry.into(), _unshown: unshown };
            mkdirs.lock().insert(call.tid, Mkdir { dir, name, company, stage });
            Ok(())
        }
        Err(error) => {
            drop(unshown);
            await_shown(call, &place.path, dir, &name).await.and(Err(error))
        }
    }
}

/// For a `mkdir` that finds its directory made, and may enter it next. During the maker's repeat the kernel
/// takes the name for gone, and `getcwd` would fail there.
async fn await_shown(call: &Call, path: &Name, dir: DirId, name: &Name) -> Result<()> {
    let Some(unshown) = call.fs.unshown_dirs.get(key(dir, name)).as_ref().map(Arc::downgrade)
    else {
        return Ok(());
    };
    let shown = async {
        while unshown.strong_count() > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    call.wait(path, Awaited::Cluster, tokio::time::timeout(SHOWN_WITHIN, shown)).await.map(drop)
}

fn key(dir: DirId, name: &Name) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((dir, name))
}
