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

use crate::calls::access::Access;
use crate::calls::call::Call;
use crate::calls::caller::sharing;
use crate::calls::open::opening::Opening;
use crate::calls::write::current_entry::{self, BUSY_GRACE};
use crate::error::{Error, Result, Why};
use crate::files::locks::{Claim, Lock};
use crate::files::sizes::committed_bytes;
use crate::handles::handle::{Content, Handle, Pace};
use crate::ids::inode::{Inode, Role};
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

/// How long a lock that is free waits for another node's commit. That node's task may in turn be
/// waiting for this one, in a way that weir cannot see.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);

/// What a lock has done for an open file.
enum Renewal {
    Current,
    Moved,
    /// It must wait for this generation's commit.
    Behind(Place, GenId),
}

pub(crate) async fn lock(call: &Call, lock: Lock, sleep: bool) -> Result<()> {
    let handle = call.fs.handles.get(lock.handle)?;
    handle.file.named.locks.may_leave_unseen.fetch_or(!handle.may_write, Relaxed);
    let (named, busy) = (&handle.file.named, || Error::plain(libc::EAGAIN));
    let Some(is_exclusive) = lock.exclusive else {
        handle.before_unlock();
        named.locks.unlock(lock);
        return Ok(());
    };
    let path = named.path();
    if is_exclusive {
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
        if sleep {
            let awaited = Awaited::Lock(span);
            call.wait(&path, awaited, named.locks.until_free(&lock)).await?;
        } else if !named.locks.is_free(&lock).await {
            return Err(busy());
        }
        let kept = named.locks.kept.find(taker, span);
        let is_kept = kept.is_some();
        let taken = match kept {
            Some(kept) => kept,
            None => claim(call, &path, span, sleep).await?.ok_or_else(busy)?.into(),
        };
        call.admit(&path).await?;
        // HDF5 measures a file before it locks it, so that must not change while the call waits.
        let is_too_late = lock.is_flock && !sleep && taken.was_held();
        let claim = guard(call, &handle.opener, named.dir(), path.clone(), taken.clone());
        let before = named.locks.owned_like(&lock);
        if !named.locks.try_set(lock, &Some(claim.clone())) {
            continue;
        }
        call.fs.locked_files.add(named, &claim);
        handle.opener.task.locks.took(&claim);
        drop(claim);
        let is_same_taker = named.locks.kept.note_taker(taker);
        let is_news = match is_kept {
            true => !is_same_taker,
            false => task.locks.is_news(span.shard(), taken.grant()),
        };
        let renewal = renew_all(call, &handle, is_news).await;
        match renewal {
            Ok(Renewal::Moved) if is_too_late => {}
            Ok(Renewal::Current | Renewal::Moved) => {
                if is_news {
                    task.locks.caught_up(span.shard(), taken.grant());
                }
                if !is_kept {
                    named.locks.kept.keep(taker, taken);
                }
                named.locks.vouch(&lock, || handle.vouch(call.process(), &lock));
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

/// False if another node goes on writing it for longer than a lock may wait.
async fn await_commit(call: &Call, place: &Place, growing: GenId) -> Result<bool> {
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
async fn claim(call: &Call, path: &Name, span: LockSpan, sleep: bool) -> Result<Option<NodeLock>> {
    let (awaited, patience) = match sleep {
        true => (Awaited::Lock(span), Duration::MAX),
        // Another node's unlock is logged just after it returns.
        false => (Awaited::Cluster, BUSY_GRACE),
    };
    call.wait(path, awaited, call.fs.node.lock(span, patience)).await
}

/// A lock belongs to whoever opened the file: `flock 9` leaves it to its shell.
fn guard(
    call: &Call,
    holder: &Arc<Process>,
    dir: DirId,
    path: Name,
    taken: Arc<NodeLock>,
) -> Arc<Claim> {
    let (fs, holder, at, lost) = (call.fs.clone(), holder.clone(), path.clone(), taken.lost());
    let watch = tokio::spawn(async move {
        lost.await;
        fs.lost_holders.add(&holder, &at);
    });
    let LockSpan { inode, is_flock, is_shared, .. } = taken.span();
    let _watch = AbortOnDropHandle::new(watch);
    Arc::new(Claim { taken, inode, dir, path, is_flock, is_exclusive: !is_shared, _watch })
}

/// `flock` on an open directory, which the kernel has granted among this node's processes.
pub(crate) async fn lock_directory(call: &Call, number: u64, operation: i32) -> Result<()> {
    let (listing, process) = (call.fs.listings.get(number)?, call.process());
    let (path, handles) = (&listing.path, call.fs.sharing.handles_of(process.task.key));
    let is_shared = operation & libc::LOCK_SH != 0;
    let is_unlock = operation & libc::LOCK_UN != 0;
    let old = listing.claim.lock().take_if(|old| is_unlock || old.is_exclusive == is_shared);
    old.and(handles.first()).inspect(|handle| handle.before_unlock());
    if is_unlock || listing.claim.lock().is_some() {
        return Ok(());
    }
    let inode = listing.dots[0].inode;
    let span = LockSpan { inode, is_flock: true, first: 0, last: u64::MAX, is_shared };
    let taken = claim(call, path, span, operation & libc::LOCK_NB == 0).await?;
    let taken = taken.ok_or_else(|| Error::plain(libc::EAGAIN))?;
    let claim = guard(call, process, listing.dir, path.clone(), taken.into());
    process.task.locks.took(&claim);
    process.task.views.forget();
    call.sync_now(dirs_to_renew(call, &handles), path).await?;
    for handle in handles {
        while let Renewal::Behind(place, growing) = renew(call, &handle, false).await? {
            let has_settled = await_commit(call, &place, growing).await?;
            has_settled.then_some(()).ok_or_else(|| Why::Busy.at(&place.path))?;
        }
    }
    *listing.claim.lock() = Some(claim);
    Ok(())
}

fn dirs_to_renew(call: &Call, handles: &[Arc<Handle>]) -> Vec<DirId> {
    let named = handles.iter().map(|handle| &handle.file.named);
    named.filter(|named| !sharing::is_listed_for(call, named)).map(|named| named.dir()).collect()
}

/// Brings up to date the locked file, and the others that the lock may guard.
///
/// The kernel does not say which those are. So it is all of the task's if it `is_news`: if the file
/// has had a rival lock since they were last brought up to date. Otherwise the views will do as they are.
async fn renew_all(call: &Call, locked: &Arc<Handle>, is_news: bool) -> Result<Renewal> {
    let mut others = if is_news { locked.task_handles() } else { locked.neighbours() };
    if is_news {
        call.process().task.views.forget();
        call.sync_now(dirs_to_renew(call, &others), &locked.file.named.path()).await?;
    }
    others.retain(|other| !Arc::ptr_eq(&other.file, &locked.file));
    let own = renew(call, locked, true).await?;
    for handle in others {
        if let behind @ Renewal::Behind(..) = renew(call, &handle, false).await? {
            return Ok(behind);
        }
    }
    Ok(own)
}

/// Moves a handle to its name's current generation.
async fn renew(call: &Call, handle: &Handle, is_locked: bool) -> Result<Renewal> {
    let (file, named) = (&handle.file, &handle.file.named);
    let is_listed = sharing::is_listed_for(call, named);
    if is_listed && !(is_locked && handle.may_write) || file.is_left_behind() {
        return Ok(Renewal::Current);
    }
    // A shared node id's pages and size are those of one generation.
    let can_move = matches!(call.fs.inodes.get(file.node_id).as_deref(),
        Ok(Inode::File(node)) if node.role == Role::Private);
    if can_move && !is_listed {
        handle.track();
    }
    if matches!(file.content(), Content::Growing(growing) if !growing.is_decided() && !is_locked) {
        return Ok(Renewal::Current);
    }
    let place = named.place();
    let _starting = call.wait(&place.path, Awaited::Room, named.starting.lock()).await?;
    loop {
        let entry = call.entry_of(named).await?;
        let Some(current) = entry.as_ref().and_then(|entry| Some(&entry.file()?.current)) else {
            return Ok(Renewal::Current);
        };
        let is_current = file.content().generation() == Some(current.id);
        if !can_move {
            if !is_current {
                file.leave_behind();
                call.fs.drop_pages(file.node_id).await;
            }
            return Ok(Renewal::Current);
        }
        let growing = call.fs.growing_files.get(current.id);
        let growing = growing.filter(|growing| !is_listed || growing.is_written_by(call.process()));
        let content = match (growing, committed_bytes(current)) {
            (Some(growing), _) => Content::Growing(growing),
            // It may have grown here, and have been committed since the look.
            (None, Err(Why::Busy)) if call.entry_of(named).await? != entry => continue,
            (None, Err(Why::Busy)) if !(is_current && is_listed) => {
                return Ok(Renewal::Behind(place, current.id));
            }
            _ if is_current => return Ok(Renewal::Current),
            (None, Err(why)) => Content::Unreadable(why),
            (None, Ok(size)) => {
                let mut opening = Opening {
                    call,
                    access: Access(libc::O_RDWR),
                    node_id: file.node_id,
                    node: None,
                    is_second_walk: true,
                    in_create: false,
                    fetched: None,
                };
                let Some(reading) = opening.fetch(&place, current).await? else { continue };
                let (pipeline, shape) = (call.fs.node.pipeline(), (current.shape, Some(size)));
                let rule = pipeline.file_rule(&place.path);
                Content::Reader(Arc::new(opening.reader(reading, shape, Pace::FullCount, rule)))
            }
        };
        file.move_to(content);
        if !is_current && file.has_pages() {
            call.fs.drop_pages(file.node_id).await;
        }
        return Ok(if is_current { Renewal::Current } else { Renewal::Moved });
    }
}
