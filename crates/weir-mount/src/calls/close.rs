//! FLUSH, which comes with every `close` and with a process's death; RELEASE, which comes after the
//! last; and `fsync`.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::Refusal;

use crate::call::{Call, Fs};
use crate::error::{Result, Why};
use crate::handles::{Content, Handle};
use crate::waits::Awaited;
use crate::write::Draft;

impl Call {
    pub async fn flush(&self, handle: &Handle, lock_owner: u64) -> Result<()> {
        let link = &handle.file.link;
        link.locks.closed(lock_owner);
        handle.close_ring();
        let Some(pen) = handle.pen.get() else {
            let failure = match handle.file.content() {
                Content::Reader(reader) => match reader.try_size() {
                    Some(Err(why @ Why::Failed(_))) => Some(why),
                    _ => {
                        reader.broke.get().filter(|why| !matches!(why, Why::WaitLimit(_))).cloned()
                    }
                },
                Content::Draft(draft) => draft.failure().map(|why| Why::Output(why.into())),
                Content::Unreadable(_) => None,
            };
            return failure.map_or(Ok(()), |why| Err(why.at(&link.path())));
        };
        self.close(handle, pen, self.sync(&pen.draft)).await
    }

    pub async fn fsync(&self, handle: &Handle) -> Result<()> {
        match handle.file.content() {
            Content::Draft(draft) => {
                draft.writer.hurry_to_disk();
                self.sync(&draft).await?;
                // An empty file has no bytes to wait for, but fails with its node like any other.
                self.serving(&draft.link.path()).await?;
                let is_orphan =
                    !draft.is_decided() && self.fs.node.incarnation() != Some(draft.id.home);
                if is_orphan {
                    draft.fail(&Refusal::Retired.to_string());
                }
                draft.failure().map_or(Ok(()), |why| Err(why.at_output(&draft.link.path())))
            }
            Content::Reader(reader) => match reader.try_size() {
                Some(Err(why @ Why::Failed(_))) => Err(why.at(&handle.file.link.path())),
                _ => Ok(()),
            },
            Content::Unreadable(why @ Why::Failed(_)) => Err(why.at(&handle.file.link.path())),
            Content::Unreadable(_) => Ok(()),
        }
    }

    /// Returns once the bytes so far are on two nodes.
    async fn sync(&self, draft: &Draft) -> Result<()> {
        let path = draft.link.path();
        let mut synced = Ok(());
        self.drain(draft).await?;
        if draft.len() > 0 && draft.failure().is_none() && !draft.link.unlinked.load(Relaxed) {
            self.serving(&path).await?;
            synced = self.wait(&path, Awaited::SecondCopy, draft.writer.sync()).await?;
        }
        draft.failure().map_or(synced.map_err(Why::from), Err).map_err(|why| why.at_output(&path))
    }
}

impl Fs {
    pub fn release(&self, number: u64) {
        let Some(handle) = self.handles.remove(number) else { return };
        handle.file.link.locks.release(|lock| lock.handle == number);
        let _runtime = self.runtime.enter();
        if let Content::Reader(reader) = handle.file.content()
            && let (Some(coverage), Some(Ok(size))) = (&reader.coverage, reader.try_size())
        {
            coverage.committed(size);
        }
        let Some(pen) = handle.pen.get() else { return };
        handle.judge_release(pen);
        pen.draft.release(pen);
    }
}
