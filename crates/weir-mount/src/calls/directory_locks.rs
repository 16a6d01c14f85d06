//! `flock` on a directory, of which the kernel tells a server nothing.
//!
//! The library does. A lock that was taken without it holds on one node only, so it is refused as soon as it shows:
//! it is looked for in `/proc` whenever its holder uses a name, and now and then while a task has the directory open.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_core::Name;

use crate::calls::call::Call;
use crate::calls::caller::ancestors::ancestry;
use crate::calls::give_error;
use crate::calls::lock::{await_commit, await_free, claim, guard};
use crate::calls::renewal::{Renewal, is_bystander, renew, renew_views, with_callers_handles};
use crate::error::{Error, Result, Why};
use crate::files::locks::{Lock, Locks};
use crate::fs::Fs;
use crate::handles::listing::Flock;
use crate::handles::unlisted::OpenDir;
use crate::processes::process::Process;

/// A program that opens a directory to lock it has mostly done so by then.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(100);

/// For the library. The kernel has granted the lock, but only among those who have the same
/// FUSE inode, and a streamed listing has its own.
pub(crate) async fn lock_directory(call: &Call, number: u64, operation: i32) -> Result<()> {
    let (listing, process) = (call.fs.listings.get(number)?, call.process());
    call.fs.sharing.unlisted.announce(number, listing.dots[0].inode, process.pid);
    if operation == weir_preload::WILL_LOCK {
        return Ok(());
    }
    let (path, handles) = (&listing.path, call.fs.sharing.handles_of(process.task.key));
    let (is_exclusive, sleep) = (operation & libc::LOCK_SH == 0, operation & libc::LOCK_NB == 0);
    let exclusive = (operation & libc::LOCK_UN == 0).then_some(is_exclusive);
    let old = listing.claim.lock().take_if(|old| old.lock.exclusive != exclusive);
    old.as_ref().and(handles.first()).inspect(|handle| handle.before_unlock());
    drop(old);
    if exclusive.is_none() || listing.claim.lock().is_some() {
        return Ok(());
    }
    let (inode, pid, busy) = (listing.dots[0].inode, process.pid, || Error::plain(libc::EAGAIN));
    let (owner, handle) = (number, number);
    let lock = Lock { is_flock: true, owner, handle, pid, first: 0, last: u64::MAX, exclusive };
    let locks = call.fs.sharing.directory_locks.get_or(inode, Locks::default);
    locks.may_leave_unseen.store(true, Relaxed);
    let held = loop {
        await_free(call, path, &locks, (&lock, inode), sleep).await?;
        let taken = claim(call, path, lock.span(inode), sleep).await?.ok_or_else(busy)?;
        let claim = guard(call, process, listing.dir, path.clone(), taken.into())?;
        if locks.try_set(lock, &Some(claim.clone())) {
            process.task.locks.took(&claim);
            break Flock { locks, lock };
        }
    };
    renew_holder(call, process, path, is_exclusive).await?;
    *listing.claim.lock() = Some(held);
    Ok(())
}

async fn renew_holder(
    call: &Call,
    holder: &Process,
    path: &Name,
    is_exclusive: bool,
) -> Result<()> {
    let handles = with_callers_handles(call, call.fs.sharing.handles_of(holder.task.key));
    renew_views(call, holder, &handles, path).await?;
    for handle in handles {
        if is_bystander(call, holder, &handle).await? {
            continue;
        }
        while let Renewal::Behind(place, growing) =
            renew(call, &handle, false, is_exclusive).await?
        {
            let has_settled = await_commit(call, &place, growing).await?;
            has_settled.then_some(()).ok_or_else(|| Why::Busy.at(&place.path))?;
        }
    }
    // The node may have lost its membership meanwhile, and the lock with it.
    call.admit(path).await
}

/// A directory has been opened under a FUSE inode, and may be about to be locked.
pub(crate) fn note_open(call: &Call, fuse_ino: u64, number: u64, flags: i32) {
    let Ok(listing) = call.fs.listings.get(number) else { return };
    let (inodes, is_for_listing) =
        ([fuse_ino, listing.dots[0].inode], flags & libc::O_NONBLOCK != 0);
    let (opener, path) = (call.process().clone(), listing.path.clone());
    call.fs.sharing.unlisted.add(number, opener, path, inodes, is_for_listing);
    // Its holder may use no name. Only a task can be told then.
    if !is_for_listing && call.process().task.step.is_some() {
        tokio::spawn(watch(call.fs.clone(), number));
    }
}

/// Fails the opener's task if a look finds a lock. The looks grow ever rarer.
async fn watch(fs: Arc<Fs>, number: u64) {
    let mut pause = FIRST_LOOK_AFTER;
    loop {
        tokio::time::sleep(pause).await;
        let Some(dir) = fs.sharing.unlisted.get(number) else { return };
        if let Err(error) = refuse_lock(&fs, &dir, Instant::now()).await {
            give_error::report(&fs, dir.opener.pid, &error);
            return;
        }
        pause *= 2;
    }
}

/// Comes before the caller uses a name. It refuses one that has a lock of which no other node knows.
pub(crate) async fn check(call: &Call) -> Result<()> {
    let mut open = call.fs.sharing.unlisted.all();
    if !open.is_empty() {
        let (process, mut line) = (call.process(), None);
        open.retain(|it| {
            // A walk of a tree has its own directories open at each step of each path.
            if it.opener.pid == process.pid {
                return true;
            }
            let is_akin = it.opener.task.key == process.task.key
                || it.opener.task.step.is_none() && process.task.step.is_none()
                || process
                    .first_line
                    .get_or_init(|| ancestry(process.pid))
                    .contains(&it.opener.pid);
            is_akin && line.get_or_insert_with(|| ancestry(process.pid)).contains(&it.opener.pid)
        });
    }
    let (began, mut seen) = (Instant::now(), HashSet::new());
    open.retain(|dir| seen.insert(Arc::as_ptr(&dir.found).addr()));
    for dir in open {
        Box::pin(refuse_lock(&call.fs, &dir, began)).await?;
    }
    Ok(())
}

/// Comes before a listing. Programs that walk a tree keep many directories open that they have listed,
/// and lock none of them afterwards.
pub(crate) async fn before_listing(call: &Call, number: u64) -> Result<()> {
    check(call).await?;
    let unlisted = &call.fs.sharing.unlisted;
    if unlisted.get(number).is_some_and(|dir| dir.is_for_listing) {
        unlisted.remove(number);
    }
    Ok(())
}

/// One look serves all the calls that `began` before it.
async fn refuse_lock(fs: &Fs, dir: &OpenDir, began: Instant) -> Result<()> {
    let found = &mut *dir.found.lock().await;
    if found.looked_at <= Some(began) {
        let now = Instant::now();
        let is_told = |&locker: &u32| fs.sharing.unlisted.is_announced(dir.inode(), locker);
        let mut is_locked = true;
        // One of the library's may have been closed, and so forgotten, since the first look saw it.
        for _ in 0..2 {
            is_locked = is_locked
                && !found.flocks.lockers(dir.opener.pid, &fs.mountpoint).await.iter().all(is_told);
        }
        (found.is_locked, found.looked_at) = (is_locked, Some(now));
    }
    match found.is_locked {
        true => Err(Why::LocalLock.at(&dir.path)),
        false => Ok(()),
    }
}
