//! FLUSH, which comes with every `close` and with a process's death; RELEASE, which comes after the
//! last; and `fsync`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use weir_core::Refusal;
use weir_process::exit::Exit;
use weir_process::mappings;

use crate::calls::Call;
use crate::error::{Result, Why};
use crate::state::Fs;
use crate::state::handles::{Content, Handle, WriteHandle};
use crate::state::waits::Awaited;
use crate::state::write::{Close, Draft};

impl Call {
    pub async fn flush(&self, handle: &Handle, lock_owner: u64) -> Result<()> {
        let link = &handle.file.link;
        if link.locks.are_held() {
            handle.opener.task.locks.before_unlock();
        }
        link.locks.closed(lock_owner);
        handle.close_ring();
        let Some(write_handle) = handle.write_handle.get() else {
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
        let draft = &write_handle.draft;
        let finish = async {
            if self.process().task.step.is_none() {
                return self.sync(draft).await;
            }
            // A task's proof is its `weir run`'s status, so it need not wait for the second copy.
            self.drain(draft).await?;
            if !draft.writer.may_go_unawaited() {
                return self.sync(draft).await;
            }
            draft.failure().map_or(Ok(()), |why| Err(why.at_output(&link.path())))
        };
        self.close(handle, write_handle, finish).await
    }

    /// Judges the caller of a FLUSH, and runs `finish` unless the file has failed for its death.
    async fn close(
        &self,
        handle: &Handle,
        write_handle: &WriteHandle,
        finish: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (draft, process) = (&write_handle.draft, self.process());
        let exit = process.life.of_thread(self.tid);
        // A child that only inherited the descriptor matters if its copy turns out to be the last.
        let mut finished = Ok(());
        if draft.has_author(process) {
            draft.judge(process, exit);
            // A mapping that has not been touched has sent no request.
            let may_be_mapped = handle.may_read && draft.len() > 0 && draft.commits_on_a_close();
            if exit == Exit::Running
                && may_be_mapped
                && !write_handle.mapped.load(Relaxed)
                && mappings::may_share(self.tid, draft.link.place().name.to_vec()).await
            {
                write_handle.mapped.store(true, Relaxed);
            }
            // The signal that has killed it would end the wait, as if its task had been interrupted.
            let is_killed = exit == Exit::Hidden { is_killed: true };
            if exit == Exit::Running || !is_killed && draft.failure().is_none() {
                finished = finish.await;
            }
        }
        *write_handle.last_close.lock() =
            Some(Close { process: process.clone(), exit, at: Instant::now() });
        draft.set_flushed(write_handle, true);
        finished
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
        self.wait(&path, Awaited::Cluster, draft.created()).await?;
        self.drain(draft).await?;
        if draft.len() > 0 && draft.failure().is_none() && !draft.link.unlinked.load(Relaxed) {
            self.serving(&path).await?;
            synced = self.wait(&path, Awaited::SecondCopy, draft.writer.sync()).await?;
        }
        draft.failure().map_or(synced.map_err(Why::from), Err).map_err(|why| why.at_output(&path))
    }
}

impl Fs {
    pub fn release(self: &Arc<Self>, number: u64) {
        let Some(handle) = self.handles.remove(number) else { return };
        handle.file.link.locks.release(|lock| lock.handle == number);
        let _runtime = self.runtime.enter();
        if let Content::Reader(reader) = handle.file.content()
            && let (Some(coverage), Some(Ok(size))) = (&reader.coverage, reader.try_size())
        {
            coverage.committed(size);
        }
        let Some(write_handle) = handle.write_handle.get() else {
            return self.recycle_pages(&handle);
        };
        handle.judge_release(write_handle);
        write_handle.draft.release(write_handle);
    }
}
