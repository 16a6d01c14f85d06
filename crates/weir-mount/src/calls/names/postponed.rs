//! `mkdir` outside the kernel's lock on the parent, which would let one at a time wait for the log.
//!
//! The library announces the call. If a crowd is making directories in the same parent, its MKDIR changes
//! nothing and answers [`POSTPONED`]. The library's next request then does what MKDIR would have, so the
//! kernel has made its checks, and the caller still gets the log's answer.
//!
//! The kernel tells inotify only of a MKDIR that succeeds. So the library then repeats the call, which finds
//! the name missing and is answered with that directory at once.
//!
//! Of the threads that announce one name, one at a time goes on. The others are told once it exists, and take no lock.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_core::{DirId, Entry, Kind, Name};
use weir_node::awaiting::Place;
use weir_preload::POSTPONED;

use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::calls::names::announced::{self, Target};
use crate::error::{Error, Result};
use crate::processes::mkdirs::{Mkdir, Stage, Turn};
use crate::waits::waiters::Awaited;

/// A postponed call takes the kernel's lock twice. So a queue is left to the kernel unless it has more calls
/// than this, and has not been empty for this long.
const SHORT_QUEUE: usize = 16;
const BRIEF_QUEUE: Duration = Duration::from_millis(500);
/// How long a `mkdir` that has lost waits for the winner's to be repeated, whose process may be stopped.
const SHOWN_WITHIN: Duration = Duration::from_secs(2);
/// The same for a rival that has been let go ahead.
const MADE_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// Answers [`weir_preload::WILL_MKDIR`].
pub(crate) async fn announce(call: &Call, start: u64, path: &[u8]) -> Result<Vec<u8>> {
    let mkdirs = &call.process().mkdirs;
    mkdirs.lock().remove(&call.tid);
    let (mut target, mut turn) = (announced::find(call, start, path).await?, None);
    if target.entry.is_none() && target.below == 0 {
        let rivals = call.fs.callers.rivals.get_or(key(target.dir, &target.name), Arc::default);
        let next = tokio::time::timeout(MADE_WITHIN, Arc::clone(&**rivals).lock_owned());
        turn = call.wait(&target.path, Awaited::Cluster, next).await?.ok().map(|it| (it, rivals));
        target = announced::find(call, start, path).await?;
    }
    let Target { dir, dir_inode, name, path, entry, below, .. } = target;
    if below > 0 {
        // A reader may be shown a placeholder there, which only the kernel's walk can do.
        let is_awaited =
            |step: &str| !call.fs.node.pipeline().awaited_below(step, &path).is_empty();
        let below = u8::try_from(below).ok().filter(|_| !call.is_step(is_awaited));
        return below.map(|below| vec![below]).ok_or_else(|| Error::plain(libc::ENODATA));
    }
    if let Some(entry) = entry {
        drop(turn);
        await_shown(call, &path, dir, &name).await?;
        let is_dir = matches!(entry.kind, Kind::Dir(_));
        return Err(Error::plain(if is_dir { libc::EEXIST } else { libc::ENODATA }));
    }
    let company = call.fs.dir_makers.get_or(dir_inode, Instant::now);
    let turn = turn.map(Arc::new);
    mkdirs.lock().insert(call.tid, Mkdir { dir, name, company, turn, stage: Stage::Announced });
    Ok(vec![0])
}

/// To be kept until the caller's MKDIR has the log's answer.
pub(crate) fn turn(call: &Call) -> Option<Turn> {
    call.process().mkdirs.lock().get(&call.tid)?.turn.clone()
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
    let Some(Mkdir { dir, name, company, turn, stage }) = mkdir else {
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
            mkdirs.lock().insert(call.tid, Mkdir { dir, name, company, turn, stage });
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
