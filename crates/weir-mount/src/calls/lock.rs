//! Taking a `flock` or `fcntl` lock.
//!
//! A program locks a file in order to see what the last holder did. So a lock brings the task's
//! views and open files up to date, and is not granted while another node still writes one of those.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use weir_core::{DirId, GenId, LockSpan, Name};
use weir_node::NodeLock;
use weir_node::awaiting::{Place, await_settled, wanting};

use crate::calls::call::Call;
use crate::calls::caller::ancestors::ancestry;
use crate::calls::caller::{stores, whereabouts};
use crate::calls::killed::LateUnlock;
use crate::calls::lock_files::keep_in_place;
use crate::calls::renewal::{News, Renewal, renew_all};
use crate::calls::stat::other_names::twins;
use crate::calls::write::current_entry::{self, BUSY_GRACE};
use crate::error::{Error, Result, Why};
use crate::files::locks::{Claim, Lock, Locks};
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::processes::lost_holders::Mark;
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

/// How long a lock that is free waits for another node's commit. That node's task may in turn be
/// waiting for this one, in a way that weir cannot see.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
/// What a node needs to keep track of a lock.
const LOCK_BYTES: u64 = 2 << 10;

pub(crate) async fn lock(call: &Call, lock: Lock, sleep: bool) -> Result<()> {
    let handle = call.fs.handles.get(lock.handle)?;
    handle.file.named.locks.may_leave_unseen.fetch_or(!handle.may_write, Relaxed);
    let (named, busy) = (&handle.file.named, || Error::plain(libc::EAGAIN));
    let Some(is_exclusive) = lock.exclusive else {
        handle.before_unlock();
        named.locks.unlock(lock);
        narrow_claims(call, named);
        return Ok(());
    };
    let path = named.path();
    if !is_exclusive && guards_nothing(call, named, &lock) {
        while !named.locks.try_set(lock, &None) {
            await_free(call, &path, &named.locks, (&lock, named.inode), sleep).await?;
        }
        return Ok(());
    }
    Box::pin(keep_in_place(call, named)).await?;
    // A lock lasts until the last copy of its descriptor is closed, and a shelf's holder may have one.
    let tasks = [call.process().task.key, handle.opener.task.key];
    Box::pin(call.fs.shelves.recall(|it| tasks.contains(&it.lister.task.key))).await;
    if is_exclusive || named.unlinked.load(Relaxed) {
        // It would not keep out those who lock the file's other name.
        current_entry::check_single(call, &named.place(), &named.last_entry()).await?;
    }
    let is_shared = |held: &(Lock, _)| held.0.exclusive == Some(false);
    if lock.is_flock && is_exclusive && named.locks.owned_like(&lock).iter().any(is_shared) {
        // As in Linux. Two holders that both upgrade would otherwise wait for each other.
        named.locks.unlock(lock);
    }
    let (span, task) = (lock.span(named.inode), &call.process().task);
    let taker = (task.key, call.process().pid);
    loop {
        await_free(call, &path, &named.locks, (&lock, named.inode), sleep).await?;
        let is_local = stores::needs_no_claim(call, &handle, &lock);
        let kept = match is_local {
            true => check_room(&call.fs).map(|()| Some(call.fs.node.lock_unlogged(span).into())),
            false => Ok(named.locks.kept.find(taker, span)),
        };
        let kept = kept.map_err(|why| why.at(&path))?;
        let is_kept = kept.is_some();
        let taken = match kept {
            Some(kept) => kept,
            None => claim(call, &path, span, sleep).await?.ok_or_else(busy)?.into(),
        };
        call.admit(&path).await?;
        // HDF5 measures a file before it locks it, so that must not change while the call waits.
        let is_too_late = lock.is_flock && !sleep && taken.was_held();
        let claim = guard(call, &handle.opener, named.dir(), path.clone(), taken.clone())?;
        let before = named.locks.owned_like(&lock);
        if !named.locks.try_set(lock, &Some(claim.clone())) {
            continue;
        }
        call.fs.locked_files.add(named, &claim);
        handle.opener.task.locks.took(&claim);
        drop(claim);
        let is_same_taker = named.locks.kept.note_taker(taker);
        let news = match is_kept && is_same_taker {
            true => News::None,
            false if is_local => News::OfOwnTask,
            false => News::OfAnybody,
        };
        let renewal = async {
            // A rank has joined meanwhile.
            if is_local && task.has_kin() {
                call.wait(&path, Awaited::Cluster, task.signed(Box::pin(taken.log()))).await?;
            }
            let renewal = renew_all(call, &handle, is_exclusive, news).await?;
            Box::pin(check_named(call, named)).await?;
            // The node may have lost its membership meanwhile, and the lock with it.
            call.admit(&path).await.map(|()| renewal)
        };
        let renewal = renewal.await;
        match renewal {
            Ok(Renewal::Moved) if is_too_late => {}
            Ok(Renewal::Current | Renewal::Moved) => {
                if !is_kept {
                    named.locks.kept.keep(taker, taken);
                }
                named.locks.vouch(&lock, || handle.vouch(call.process(), &lock));
                narrow_claims(call, named);
                return Ok(());
            }
            _ => {}
        }
        named.locks.restore(&lock, before);
        named.locks.kept.forget();
        drop(taken);
        let Renewal::Behind(place, growing) = renewal? else { return Err(busy()) };
        if is_too_late || !await_commit(call, &place, growing).await? {
            return Err(if sleep { Why::Busy.at(&place.path) } else { busy() });
        }
    }
}

/// A task sees one version of a store, whoever writes the next. So a shared lock there need keep no other node out.
fn guards_nothing(call: &Call, named: &NamedFile, lock: &Lock) -> bool {
    call.process().task.stores.try_look(&call.fs.node, named.dir(), |_| ()).is_some()
        && named.locks.owned_like(lock).iter().all(|(_, claim)| claim.is_none())
}

/// Refuses a lock on a hard link that another node has removed. Once the lock is held, none can.
async fn check_named(call: &Call, named: &NamedFile) -> Result<()> {
    let entry = named.last_entry();
    if twins(&entry).is_empty()
        || call.entry_of(named).await?.is_some()
        || whereabouts::renamed(call, named).await?.is_some()
    {
        return Ok(());
    }
    current_entry::check_single(call, &named.place(), &entry).await
}

/// Lets other nodes have the parts of locks that have been given up. Like any unlock, that follows the call.
fn narrow_claims(call: &Call, named: &Arc<NamedFile>) {
    if !named.locks.start_narrowing() {
        return;
    }
    let (fs, named) = (call.fs.clone(), named.clone());
    call.fs.runtime.spawn(async move {
        while let Some((lock, wide)) = named.locks.next_remnant(check_room(&fs).is_err()) {
            let taker =
                fs.handles.get(lock.handle).ok().and_then(|it| it.opener.task.identity.task);
            let taken = fs.node.lock(lock.span(named.inode), BUSY_GRACE);
            let taken = weir_fs::in_name_of(taker, taken).await;
            // After a loss, another node may have had the range in between.
            let wide = wide.upgrade().filter(|wide| !wide.taken.is_lost());
            let Some((taken, wide)) = taken.map(Arc::new).zip(wide) else { continue };
            let _late_unlock = Arc::new(LateUnlock(Arc::downgrade(&fs), taken.clone()));
            let narrow = Arc::new(Claim { taken, _late_unlock, ..Claim::clone(&wide) });
            if let Ok(handle) = fs.handles.get(lock.handle) {
                handle.opener.task.locks.took(&narrow);
            }
            named.locks.narrow(&wide, &narrow);
        }
    });
}

fn check_room(fs: &Fs) -> std::result::Result<(), Why> {
    let held = fs.node.locks_held();
    fs.growing_files.has_room_for(held * LOCK_BYTES).then_some(()).ok_or(Why::TooManyLocks(held))
}

/// Returns once no process on this node is in the way of a lock on an inode.
pub(crate) async fn await_free(
    call: &Call,
    path: &Name,
    locks: &Locks,
    (lock, inode): (&Lock, u64),
    sleep: bool,
) -> Result<()> {
    match sleep {
        true => call.wait(path, Awaited::Lock(lock.span(inode)), locks.until_free(lock)).await,
        false => locks.is_free(lock).await.then_some(()).ok_or(Error::plain(libc::EAGAIN)),
    }
}

/// False if another node goes on writing it for longer than a lock may wait.
pub(crate) async fn await_commit(call: &Call, place: &Place, growing: GenId) -> Result<bool> {
    let settled = await_settled(&call.fs.node, place, growing);
    let settled =
        tokio::time::timeout(COMMIT_PATIENCE, wanting(&call.fs.node, &place.path, settled));
    Ok(call.wait(&place.path, Awaited::Commit, settled).await?.is_ok())
}

/// `F_GETLK`. Of another node's lock, only its kind is known.
pub(crate) async fn lock_in_the_way(call: &Call, wanted: Lock) -> Result<Option<Lock>> {
    let handle = call.fs.handles.get(wanted.handle)?;
    if let Some(held) = handle.file.named.locks.conflict(&wanted) {
        return Ok(Some(held));
    }
    let (path, inode) = (handle.file.named.path(), handle.file.named.inode);
    if claim(call, &path, wanted.span(inode), false).await?.is_some() {
        return Ok(None);
    }
    let shared = Lock { exclusive: Some(false), ..wanted };
    let is_exclusive =
        wanted == shared || claim(call, &path, shared.span(inode), false).await?.is_none();
    Ok(Some(Lock { exclusive: Some(is_exclusive), pid: 0, ..wanted }))
}

/// Keeps other nodes out. None if one has the range, and the caller will not wait.
pub(crate) async fn claim(
    call: &Call,
    path: &Name,
    span: LockSpan,
    sleep: bool,
) -> Result<Option<NodeLock>> {
    check_room(&call.fs).map_err(|why| why.at(path))?;
    if sleep && let Some(taken) = call.attempt_lock(path, span).await? {
        return Ok(Some(taken));
    }
    let (awaited, patience) = match sleep {
        true => (Awaited::Lock(span), Duration::MAX),
        // Another node's unlock is logged just after it returns.
        false => (Awaited::Cluster, BUSY_GRACE),
    };
    call.wait(path, awaited, call.process().task.signed(call.fs.node.lock(span, patience))).await
}

/// A lock belongs to whoever opened the file: `flock 9` leaves it to its shell.
pub(crate) fn guard(
    call: &Call,
    holder: &Arc<Process>,
    dir: DirId,
    path: Name,
    taken: Arc<NodeLock>,
) -> Result<Arc<Claim>> {
    let _mark = mark_holders(call, holder).map_err(|why| why.at(&path))?;
    let _mark = Arc::new((_mark, holder.task.ticket().map(|it| it.hinder())));
    let (task, at, lost) = (holder.task.clone(), path.clone(), taken.lost());
    let _watch = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
        lost.await;
        drop(task.locks.lost.set(at.clone()));
        task.fail(&format!("lost its lock on {at} while its node was cut off"));
    })));
    let LockSpan { inode, is_flock, is_shared, .. } = taken.span();
    let is_exclusive = !is_shared;
    let _late_unlock = Arc::new(LateUnlock(Arc::downgrade(&call.fs), taken.clone()));
    Ok(Arc::new(Claim {
        last_rival_at: taken.grant().last_rival_at,
        taken,
        inode,
        dir,
        path,
        is_flock,
        is_exclusive,
        _watch,
        _mark,
        _late_unlock,
    }))
}

/// Marks the caller, the file's opener, and those between them, such as a subshell that runs `flock 9`.
fn mark_holders(call: &Call, opener: &Arc<Process>) -> std::result::Result<Vec<Mark>, Why> {
    let mut holders = vec![call.process().clone()];
    let mut marks = Vec::new();
    if !Arc::ptr_eq(opener, call.process()) && opener.task.step.is_none() {
        let above = &ancestry(call.process().pid)[1..];
        let process = |&pid: &u32| call.fs.callers.process(pid);
        match above.iter().position(|&pid| pid == opener.pid) {
            Some(between) => holders.extend(above[..between].iter().map(process)),
            // The descriptor has been handed on, perhaps to a parent that is another user's.
            None => {
                let parent = above.first().filter(|&&pid| pid > 1).map(process);
                marks.extend(parent.and_then(|it| call.fs.lost_holders.mark(it).ok()));
            }
        }
        holders.push(opener.clone());
    }
    for holder in holders.into_iter().filter(|it| it.task.step.is_none()) {
        match call.fs.lost_holders.mark(holder.clone()) {
            Ok(mark) => marks.push(mark),
            Err(_) if holder.pid != 0 && !weir_process::exists(holder.pid) => {}
            Err(error) => return Err(Why::Unmarked(error.to_string().into())),
        }
    }
    Ok(marks)
}
