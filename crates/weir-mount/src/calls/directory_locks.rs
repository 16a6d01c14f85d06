//! `flock` on a directory, of which the kernel tells a server nothing.
//!
//! The library does. Without it, the lock is looked for in `/proc` whenever its holder uses a name, and
//! other nodes are kept out from then on.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use weir_core::{LockSpan, Name};

use crate::calls::call::Call;
use crate::calls::caller::ancestors::ancestry;
use crate::calls::lock::{await_commit, await_free, claim, guard};
use crate::calls::renewal::{Renewal, is_bystander, renew, renew_views, with_callers_handles};
use crate::error::{Error, Result, Why};
use crate::files::locks::{Lock, Locks};
use crate::handles::listing::{Flock, Listing};
use crate::handles::unlisted::{Found, OpenDir};
use crate::processes::process::Process;
use crate::waits::waiters::{Awaited, Patience};

/// How often a lock that was found is looked for again. It goes at once if its directory is closed.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// For the library. The kernel has granted the lock, but only among those who have the same
/// FUSE inode, and a streamed listing has its own.
pub(crate) async fn lock_directory(call: &Call, number: u64, operation: i32) -> Result<()> {
    let (listing, process) = (call.fs.listings.get(number)?, call.process());
    call.fs.sharing.unlisted.remove(number);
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
    if let Ok(listing) = call.fs.listings.get(number) {
        let (inodes, is_for_listing) =
            ([fuse_ino, listing.dots[0].inode], flags & libc::O_NONBLOCK != 0);
        call.fs.sharing.unlisted.add(number, call.process().clone(), inodes, is_for_listing);
    }
}

/// Comes before the caller uses a name. It waits for other nodes' holders of any lock that it has.
pub(crate) async fn catch_up(call: &Call) -> Result<()> {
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
        Box::pin(take_late(call, &dir, began)).await?;
    }
    Ok(())
}

/// Comes before a listing. Programs that walk a tree keep many directories open that they have listed,
/// and lock none of them afterwards.
pub(crate) async fn before_listing(call: &Call, number: u64) -> Result<()> {
    catch_up(call).await?;
    let unlisted = &call.fs.sharing.unlisted;
    let is_free = |dir: Arc<OpenDir>| {
        dir.is_for_listing && dir.found.try_lock().is_ok_and(|it| it.claim.is_none())
    };
    if unlisted.get(number).is_some_and(is_free) {
        unlisted.remove(number);
    }
    Ok(())
}

/// One look serves all the calls that `began` before it.
async fn take_late(call: &Call, dir: &Arc<OpenDir>, began: Instant) -> Result<()> {
    // Its handle may have been closed since, and another that shares the look may hold the lock.
    let listing_of = |open: &Arc<OpenDir>| call.fs.listings.get(open.number).ok();
    let of_twin = || {
        let all = call.fs.sharing.unlisted.all();
        all.iter().filter(|open| Arc::ptr_eq(&open.found, &dir.found)).find_map(listing_of)
    };
    let Some(listing) = listing_of(dir).or_else(of_twin) else { return Ok(()) };
    // Its program does not know that it waits for a lock, and expects no signal to end the call.
    let mut call = Call::new(call.fs.clone(), call.request, call.tid, call.uid);
    call.patience = Patience::Full;
    let found = &mut *call.wait(&listing.path, Awaited::Cluster, dir.found.lock()).await?;
    if found.looked_at <= Some(began) {
        let now = Instant::now();
        look_and_claim(&call, dir, found, &listing).await?;
        found.looked_at = Some(now);
    }
    Ok(())
}

async fn look_and_claim(
    call: &Call,
    dir: &OpenDir,
    found: &mut Found,
    listing: &Listing,
) -> Result<()> {
    let (path, inode) = (&listing.path, listing.dots[0].inode);
    let Ok(exclusive) = found.flocks.held_by(dir.opener.pid).await else { return Ok(()) };
    found.claim.take_if(|claim| Some(claim.is_exclusive) != exclusive);
    let Some(is_exclusive) = exclusive.filter(|_| found.claim.is_none()) else { return Ok(()) };
    let span =
        LockSpan { inode, is_flock: true, first: 0, last: u64::MAX, is_shared: !is_exclusive };
    let taken = claim(call, path, span, true).await?.ok_or(Error::plain(libc::EAGAIN))?;
    let claim = guard(call, &dir.opener, listing.dir, path.clone(), taken.into())?;
    dir.opener.task.locks.took(&claim);
    renew_holder(call, &dir.opener, path, is_exclusive).await?;
    tokio::spawn(await_unlock(Arc::downgrade(&dir.found), dir.opener.pid, Arc::downgrade(&claim)));
    found.claim = Some(claim);
    Ok(())
}

async fn await_unlock<T>(found: Weak<tokio::sync::Mutex<Found>>, pid: u32, claim: Weak<T>) {
    while claim.strong_count() > 0 {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(found) = found.upgrade() else { return };
        let found = &mut *found.lock().await;
        // If its opener is gone, a child may still have it.
        if let Ok(None) = found.flocks.held_by(pid).await {
            found.claim = None;
        }
    }
}
