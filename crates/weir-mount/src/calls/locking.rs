//! Taking a `flock` or `fcntl` lock.
//!
//! A program locks a file in order to see what the last holder did. So an exclusive lock brings the
//! task's views up to date, and a handle that may write moves on to the latest generation.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use weir_core::GenId;

use super::Access;
use super::opening::{Opening, Plan};
use crate::awaiting::await_settled;
use crate::call::Call;
use crate::error::{Error, Result, Why};
use crate::handles::{Content, Handle};
use crate::locks::{Claim, Lock};
use crate::waits::Awaited;
use crate::write::BUSY_GRACE;

impl Call {
    pub async fn lock(&self, lock: Lock, sleep: bool) -> Result<()> {
        let handle = self.fs.handles.get(lock.handle)?;
        let (link, busy) = (&handle.file.link, || Error::plain(libc::EAGAIN));
        let (path, is_exclusive) = (link.path(), lock.exclusive == Some(true));
        loop {
            let before = link.locks.owned_like(&lock);
            let claim = match is_exclusive {
                true => Some(self.claim(&handle, &lock, sleep).await?.ok_or_else(busy)?),
                false => None,
            };
            if sleep {
                self.wait(&path, Awaited::Lock, link.locks.set(lock, claim)).await?;
            } else if !link.locks.set_if_free(lock, claim).await {
                return Err(busy());
            }
            if is_exclusive {
                self.process().task.forget_synced();
            }
            // What it has read under an earlier lock must not be mixed with a newer generation.
            let is_first = before.is_empty();
            if !handle.may_write || handle.pen.get().is_some() || !is_exclusive && !is_first {
                return Ok(());
            }
            let newer = match lock.exclusive {
                Some(_) => self.renew(&handle, is_first).await,
                None => Ok(None),
            };
            if newer.as_ref().is_ok_and(|newer| newer.is_none() || !is_exclusive) {
                return Ok(());
            }
            link.locks.restore(&lock, before);
            match newer? {
                Some(growing) if sleep && is_first => {
                    let place = link.place();
                    self.wait(
                        &path,
                        Awaited::Commit,
                        await_settled(&self.fs.node, &place, growing),
                    )
                    .await?;
                }
                _ if sleep => {
                    return Err(
                        Why::Stale("it was rewritten since this handle's first lock").at(&path)
                    );
                }
                _ => return Err(busy()),
            }
        }
    }

    /// Keeps other nodes out. None if one has the range, and the caller will not wait.
    async fn claim(&self, handle: &Handle, lock: &Lock, sleep: bool) -> Result<Option<Arc<Claim>>> {
        let (link, task) = (&handle.file.link, self.process().task.clone());
        let (awaited, patience) = match sleep {
            true => (Awaited::Lock, Duration::MAX),
            // Another node's unlock is logged just after it returns.
            false => (Awaited::Cluster, BUSY_GRACE),
        };
        let path = link.path();
        let taken = self.wait(&path, awaited, self.fs.node.lock(lock.span(link.inode), patience));
        Ok(taken.await?.map(|taken| {
            let lost = taken.lost();
            let watch = AbortOnDropHandle::new(tokio::spawn(async move {
                lost.await;
                task.fail(&format!("lost its lock on {path} while its node was cut off"));
            }));
            Arc::new(Claim { _taken: taken, _watch: watch })
        }))
    }

    /// Moves a handle to its name's current generation. Returns that if it has been left behind.
    async fn renew(&self, handle: &Handle, may_move: bool) -> Result<Option<GenId>> {
        let (file, pipeline) = (&handle.file, self.fs.node.pipeline());
        let mut opening = Opening {
            call: self,
            access: Access(libc::O_RDWR),
            node_id: file.node_id,
            node: None,
            is_retry: true,
            in_create: false,
            fetched: None,
        };
        let place = file.link.place();
        let rule = pipeline.file_rule(&place.path);
        let _starting = self.wait(&place.path, Awaited::Room, file.link.starting.lock()).await?;
        loop {
            let entry = self.settled_entry(&place).await?.filter(|it| it.inode == file.link.inode);
            let current = entry.as_ref().and_then(|entry| Some((entry, &entry.file()?.current)));
            let Some((entry, current)) =
                current.filter(|(_, current)| file.content().generation() != Some(current.id))
            else {
                return Ok(None);
            };
            let content = match opening.plan(entry, current, rule) {
                Ok(Some(Plan::Unreadable(why))) | Err(why) => Content::Unreadable(why),
                _ if !may_move => return Ok(Some(current.id)),
                Ok(Some(Plan::Join(draft))) => Content::Draft(draft),
                Ok(Some(Plan::Read(generation, pace))) => {
                    let Some(reading) = opening.fetch(&place, &generation).await? else { continue };
                    let size = generation.state.sum().map(|sum| sum.bytes);
                    let reader = opening.reader(reading, (generation.shape, size), pace, rule);
                    Content::Reader(Arc::new(reader))
                }
                Ok(None | Some(Plan::Empty)) => return Ok(Some(current.id)),
            };
            *file.content.write() = content;
            return Ok(None);
        }
    }
}
