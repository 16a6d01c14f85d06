//! Taking a `flock` or `fcntl` lock.
//!
//! A program locks a file in order to see what the last holder did. So a lock brings the task's
//! views and open files up to date, and is not granted while another node still writes one of those.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use weir_core::GenId;
use weir_node::NodeLock;

use super::Access;
use super::open::Opening;
use crate::awaiting::await_settled;
use crate::calls::Call;
use crate::calls::start::BUSY_GRACE;
use crate::error::{Error, Result, Why};
use crate::place::Place;
use crate::state::handles::{Content, Handle, Pace};
use crate::state::ids::{Inode, Role};
use crate::state::locks::{Claim, Lock};
use crate::state::sizes::committed_bytes;
use crate::state::waits::Awaited;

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

impl Call {
    pub async fn lock(&self, lock: Lock, sleep: bool) -> Result<()> {
        let handle = self.fs.handles.get(lock.handle)?;
        handle.file.link.locks.may_leave_unseen.fetch_or(!handle.may_write, Relaxed);
        let (link, busy) = (&handle.file.link, || Error::plain(libc::EAGAIN));
        let Some(is_exclusive) = lock.exclusive else {
            handle.opener.task.locks.before_unlock();
            link.locks.unlock(lock);
            return Ok(());
        };
        let path = link.path();
        let is_shared = |held: &(Lock, _)| held.0.exclusive == Some(false);
        if lock.is_flock && is_exclusive && link.locks.owned_like(&lock).iter().any(is_shared) {
            // As in Linux. Two holders that both upgrade would otherwise wait for each other.
            link.locks.unlock(lock);
        }
        loop {
            if sleep {
                let awaited = Awaited::Lock(lock.span(link.inode));
                self.wait(&path, awaited, link.locks.until_free(&lock)).await?;
            } else if !link.locks.is_free(&lock).await {
                return Err(busy());
            }
            let taken = self.claim(&handle, &lock, sleep).await?.ok_or_else(busy)?;
            self.check_locks(&path)?;
            let (was_held, claim) = (taken.was_held(), self.guard(&handle, &lock, taken));
            let before = link.locks.owned_like(&lock);
            if !link.locks.try_set(lock, &Some(claim.clone())) {
                continue;
            }
            self.fs.locked_files.add(link, &claim);
            handle.opener.task.locks.took(&claim);
            drop(claim);
            let renewal = self.renew_all(&handle).await;
            match renewal {
                // It came while the lock was held, by one who went on to write.
                Ok(Renewal::Moved) if was_held && !sleep => {}
                Ok(Renewal::Current | Renewal::Moved) => {
                    link.locks.vouch(&lock, || handle.vouch(self.process(), &lock));
                    return Ok(());
                }
                _ => {}
            }
            link.locks.restore(&lock, before);
            let Renewal::Behind(place, growing) = renewal? else { return Err(busy()) };
            let patience = if sleep { COMMIT_PATIENCE } else { BUSY_GRACE };
            let settled = await_settled(&self.fs.node, &place, growing);
            let settled = tokio::time::timeout(patience, self.fs.wanting(&place.path, settled));
            let awaited = if sleep { Awaited::Commit } else { Awaited::Cluster };
            match (self.wait(&place.path, awaited, settled).await?, sleep) {
                (Ok(_), _) if sleep || !was_held => {}
                (_, true) => return Err(Why::Busy.at(&place.path)),
                (_, false) => return Err(busy()),
            }
        }
    }

    /// `F_GETLK`. Of another node's lock, only its kind is known.
    pub async fn lock_in_the_way(&self, wanted: Lock) -> Result<Option<Lock>> {
        let handle = self.fs.handles.get(wanted.handle)?;
        if let Some(held) = handle.file.link.locks.conflict(&wanted) {
            return Ok(Some(held));
        }
        if self.claim(&handle, &wanted, false).await?.is_some() {
            return Ok(None);
        }
        let shared = Lock { exclusive: Some(false), ..wanted };
        let is_exclusive = wanted == shared || self.claim(&handle, &shared, false).await?.is_none();
        Ok(Some(Lock { exclusive: Some(is_exclusive), pid: 0, ..wanted }))
    }

    /// Keeps other nodes out. None if one has the range, and the caller will not wait.
    async fn claim(&self, handle: &Handle, lock: &Lock, sleep: bool) -> Result<Option<NodeLock>> {
        let link = &handle.file.link;
        let span = lock.span(link.inode);
        let (awaited, patience) = match sleep {
            true => (Awaited::Lock(span), Duration::MAX),
            // Another node's unlock is logged just after it returns.
            false => (Awaited::Cluster, BUSY_GRACE),
        };
        self.wait(&link.path(), awaited, self.fs.node.lock(span, patience)).await
    }

    /// A lock belongs to whoever opened the file: `flock 9` leaves it to its shell.
    fn guard(&self, handle: &Handle, lock: &Lock, taken: NodeLock) -> Arc<Claim> {
        let (link, lost) = (&handle.file.link, taken.lost());
        let (fs, holder, path) = (self.fs.clone(), handle.opener.clone(), link.path());
        let watch = tokio::spawn(async move {
            lost.await;
            fs.lost_holders.add(&holder, &path);
        });
        Arc::new(Claim {
            taken,
            inode: link.inode,
            dir: link.dir(),
            path: link.path(),
            is_flock: lock.is_flock,
            is_exclusive: lock.exclusive == Some(true),
            _watch: AbortOnDropHandle::new(watch),
        })
    }

    /// Brings up to date the locked file, and the others that the lock may guard.
    async fn renew_all(&self, locked: &Arc<Handle>) -> Result<Renewal> {
        self.process().task.forget_synced();
        let own = self.renew(locked, true).await?;
        for handle in locked.opener.task.locks.guarded_from(locked.file.link.dir()) {
            if !Arc::ptr_eq(&handle.file, &locked.file)
                && let behind @ Renewal::Behind(..) = self.renew(&handle, false).await?
            {
                return Ok(behind);
            }
        }
        Ok(own)
    }

    /// Moves a handle to its name's current generation.
    async fn renew(&self, handle: &Handle, is_locked: bool) -> Result<Renewal> {
        let (file, link) = (&handle.file, &handle.file.link);
        let is_listed = self.is_listed_for(link);
        if is_listed && !(is_locked && handle.may_write) || file.is_left_behind() {
            return Ok(Renewal::Current);
        }
        // A shared node id's pages and size are those of one generation.
        let can_move = matches!(self.fs.inodes.get(file.node_id).as_deref(),
            Ok(Inode::File(node)) if node.role == Role::Private);
        if can_move && !is_listed {
            handle.track();
        }
        if matches!(file.content(), Content::Draft(draft) if !draft.is_decided() && !is_locked) {
            return Ok(Renewal::Current);
        }
        let place = link.place();
        let _starting = self.wait(&place.path, Awaited::Room, link.starting.lock()).await?;
        loop {
            let entry = self.entry_of(link).await?;
            let Some(current) = entry.as_ref().and_then(|entry| Some(&entry.file()?.current))
            else {
                return Ok(Renewal::Current);
            };
            let is_current = file.content().generation() == Some(current.id);
            if !can_move {
                if !is_current {
                    file.leave_behind();
                    self.fs.drop_pages(file.node_id).await;
                }
                return Ok(Renewal::Current);
            }
            let draft = self.fs.drafts.get(&current.id).map(|draft| draft.clone());
            let draft = draft.filter(|draft| !is_listed || draft.is_written_by(self.process()));
            let content = match (draft, committed_bytes(current)) {
                (Some(draft), _) => Content::Draft(draft),
                // It may have grown here, and have been committed since the look.
                (None, Err(Why::Busy)) if self.entry_of(link).await? != entry => continue,
                (None, Err(Why::Busy)) if !(is_current && is_listed) => {
                    return Ok(Renewal::Behind(place, current.id));
                }
                _ if is_current => return Ok(Renewal::Current),
                (None, Err(why)) => Content::Unreadable(why),
                (None, Ok(size)) => {
                    let mut opening = Opening {
                        call: self,
                        access: Access(libc::O_RDWR),
                        node_id: file.node_id,
                        node: None,
                        is_second_walk: true,
                        in_create: false,
                        fetched: None,
                    };
                    let Some(reading) = opening.fetch(&place, current).await? else { continue };
                    let (pipeline, shape) = (self.fs.node.pipeline(), (current.shape, Some(size)));
                    let rule = pipeline.file_rule(&place.path);
                    Content::Reader(Arc::new(opening.reader(reading, shape, Pace::FullCount, rule)))
                }
            };
            file.move_to(content);
            return Ok(if is_current { Renewal::Current } else { Renewal::Moved });
        }
    }
}
