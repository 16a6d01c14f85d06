//! FLUSH, which comes with every `close` and with a process's death; RELEASE, which comes after the
//! last; and `fsync`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use weir_core::{GenId, Refusal, Topic};
use weir_node::awaiting;
use weir_process::exit::Exit;
use weir_process::mappings;

use crate::calls::call::Call;
use crate::calls::caller::inputs;
use crate::calls::read::recycle;
use crate::calls::write::scripts;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::growing::write_handle::{Close, WriteHandle};
use crate::handles::handle::{Content, Handle};
use crate::handles::mappers::is_sent_away;
use crate::handles::{claims, sent};
use crate::waits::waiters::Awaited;

/// A RELEASE that comes this long after the last FLUSH did not come of that `close`.
const LATE: Duration = Duration::from_secs(1);

pub(crate) async fn flush(call: &Call, handle: &Handle, lock_owner: u64) -> Result<()> {
    let named = &handle.file.named;
    handle.sent.note_close();
    if named.locks.are_held() {
        handle.before_unlock();
    }
    named.locks.closed(lock_owner);
    handle.close_ring();
    let Some(write_handle) = handle.write_handle.get() else {
        if let Some(reader) = handle.file.reader() {
            inputs::check_followed(call, &reader).await?;
        }
        let failure = match handle.file.content() {
            Content::Reader(reader) => match reader.try_size() {
                Some(Err(why @ Why::Failed(_))) => Some(why),
                _ => reader
                    .broke
                    .get()
                    .filter(|why| !matches!(why, Why::Unmet(awaiting::Why::WaitLimit(_))))
                    .cloned(),
            },
            Content::Growing(growing) => growing.failure().map(|why| Why::Output(why.into())),
            Content::Unreadable(_) => None,
        };
        return failure.map_or(Ok(()), |why| Err(why.at(&named.path())));
    };
    let growing = &write_handle.growing;
    let finish = async {
        if growing.are_prerequisites_met() {
            let checked = growing.check_prerequisites(&call.fs.node);
            call.wait(&named.path(), Awaited::Cluster, checked).await?;
        }
        if call.process().task.step.is_none() {
            return sync(call, growing).await;
        }
        // A task's proof is its `weir run`'s status, so it need not wait for the second copy.
        call.drain(growing).await?;
        if !growing.writer.may_go_unawaited() {
            return sync(call, growing).await;
        }
        growing.failure().map_or(Ok(()), |why| Err(why.at_output(&named.path())))
    };
    close(call, handle, write_handle, finish).await
}

/// Judges the caller of a FLUSH, and runs `finish` unless the file has failed for its death.
async fn close(
    call: &Call,
    handle: &Handle,
    write_handle: &WriteHandle,
    finish: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (growing, process) = (&write_handle.growing, call.process());
    let exit = match process.life.of_thread(call.tid) {
        Exit::Running if process.is_leaving.load(Relaxed) => Exit::Unseen,
        exit => exit,
    };
    handle.redirection.closed_by(process, exit, growing.len());
    if handle.is_written_back() && !growing.has_author(process) {
        judge_mapper(call, handle, growing, exit).await;
    }
    // A child that only inherited the descriptor matters if its copy turns out to be the last.
    let mut finished = Ok(());
    if growing.has_author(process) {
        growing.judge(process, exit);
        // A mapping that has not been touched has sent no request.
        let may_be_mapped = handle.may_read && growing.commits_on_a_close();
        if exit == Exit::Running
            && may_be_mapped
            && !write_handle.mapped.load(Relaxed)
            && mappings::may_share(call.tid, growing.named.place().name.to_vec()).await
        {
            write_handle.mapped.store(true, Relaxed);
        }
        // The signal that has killed it would end the wait, as if its task had been interrupted.
        let is_killed = exit == Exit::Hidden { is_killed: true };
        if exit == Exit::Running || !is_killed && growing.failure().is_none() {
            finished = finish.await;
        }
    }
    *write_handle.last_close.lock() =
        Some(Close { process: process.clone(), exit, at: Instant::now() });
    growing.set_flushed(write_handle, true);
    finished
}

/// For a process that closes a handle whose pages have been written back, and that may have inherited
/// the mapping. It is known to have used that if it has asked for a page or synced.
async fn judge_mapper(call: &Call, handle: &Handle, growing: &Arc<GrowingFile>, exit: Exit) {
    let (process, name) = (call.process(), growing.named.place().name.to_vec());
    let is_user = handle.has_user(process);
    match exit {
        Exit::Running if is_user && !mappings::may_share(call.tid, name.clone()).await => {
            handle.forget_user(process);
        }
        Exit::Running => {}
        _ if is_user => growing.judge(process, exit),
        Exit::With(status) if status.success() || is_sent_away(status) => {}
        _ if mappings::may_have_inherited(process.pid, name).await => growing.judge(process, exit),
        _ => {}
    }
}

pub(crate) async fn fsync(call: &Call, handle: &Handle) -> Result<()> {
    if handle.may_write && handle.file.has_pages() {
        handle.note_user(call.process());
    }
    sync_own(call, handle).await?;
    // A file that is being written has no other names.
    if handle.write_handle.get().is_none()
        && let Some(entry) = call.entry_of(&handle.file.named).await?
    {
        for &twin in entry.file().iter().flat_map(|file| &file.current.rare.twins) {
            call.wait(&handle.file.named.path(), Awaited::Cluster, sync_twin(call, twin)).await?;
        }
    }
    Ok(())
}

/// For the generation that the handle shows.
async fn sync_own(call: &Call, handle: &Handle) -> Result<()> {
    match handle.file.content() {
        Content::Growing(growing) => {
            let is_left_to_commit = have_commit_put_on_disk(&growing);
            sync(call, &growing).await?;
            if !is_left_to_commit {
                let path = growing.named.path();
                call.wait(&path, Awaited::Cluster, sync_ended(call, &growing)).await?;
                growing.failure().map_or(Ok(()), |why| Err(why.at_output(&path)))?;
            }
            Ok(())
        }
        Content::Reader(reader) => match reader.try_size() {
            Some(Err(why @ Why::Failed(_))) => Err(why.at(&handle.file.named.path())),
            Some(Ok(_)) => {
                let synced = call.fs.node.sync_committed(reader.reading.id());
                call.wait(&handle.file.named.path(), Awaited::Cluster, synced).await
            }
            _ => Ok(()),
        },
        Content::Unreadable(why @ Why::Failed(_)) => Err(why.at(&handle.file.named.path())),
        Content::Unreadable(_) => Ok(()),
    }
}

/// False if it is too late, as when the last write has met a `bytes` rule.
fn have_commit_put_on_disk(growing: &Arc<GrowingFile>) -> bool {
    growing.hold().map(|hold| hold.growing().writer.hurry_to_disk()).is_some()
}

/// For a file whose commit or failure has begun.
async fn sync_ended(call: &Call, growing: &GrowingFile) {
    growing.ended().await;
    call.fs.node.sync_committed(growing.id).await;
}

/// The name that was synced may be removed next. A twin that fails does so by its own rule.
async fn sync_twin(call: &Call, twin: GenId) {
    match call.fs.growing_files.get(twin) {
        Some(growing) if have_commit_put_on_disk(&growing) => _ = growing.writer.sync().await,
        Some(growing) => sync_ended(call, &growing).await,
        None => call.fs.node.sync_committed(twin).await,
    }
}

/// Returns once the bytes so far have all their copies, and the file has not failed.
async fn sync(call: &Call, growing: &GrowingFile) -> Result<()> {
    let most_copies = || call.fs.node.pipeline().most_copies();
    let known = most_copies();
    sync_under_known_rules(call, growing).await?;
    // That has brought the rules up to date.
    if most_copies() > known { sync_under_known_rules(call, growing).await } else { Ok(()) }
}

async fn sync_under_known_rules(call: &Call, growing: &GrowingFile) -> Result<()> {
    let path = growing.named.path();
    let mut synced = Ok(());
    call.drain(growing).await?;
    if growing.len() > 0 && growing.failure().is_none() && !growing.named.unlinked.load(Relaxed) {
        call.serving(&path).await?;
        synced = call.wait(&path, Awaited::SecondCopy, growing.writer.sync()).await?;
    }
    if growing.failure().is_none() && !growing.is_decided() {
        // One refused connection retires a node whose lease still runs, so the lease proves nothing.
        call.serving(&path).await?;
        call.wait(&path, Awaited::Cluster, call.fs.node.sync(Topic::Roster)).await?;
        if !growing.is_decided() && call.fs.node.incarnation() != Some(growing.id.home) {
            growing.fail(&Refusal::Retired.to_string());
        }
    }
    growing.failure().map_or(synced.map_err(Why::from), Err).map_err(|why| why.at_output(&path))
}

pub(crate) fn release(fs: &Arc<Fs>, number: u64) {
    let Some(handle) = fs.handles.remove(number) else { return };
    fs.reading_handles.fetch_sub((!handle.may_write).into(), std::sync::atomic::Ordering::Relaxed);
    handle.file.named.locks.release(|lock| lock.handle == number);
    let _runtime = fs.runtime.enter();
    if let Content::Reader(reader) = handle.file.content()
        && let (Some(coverage), Some(Ok(size))) = (reader.coverage.get(), reader.try_size())
    {
        coverage.committed(size);
    }
    let _hold = handle.end_mapping();
    let Some(write_handle) = handle.write_handle.get() else {
        return recycle::recycle_pages(fs, &handle);
    };
    if handle.claims.have_left_a_gap(handle.file.seen.own_changes.load(Relaxed)) {
        write_handle.growing.fail(claims::LEFT_A_GAP);
    }
    if handle.sent.has_lost_one() && write_handle.growing.commits_on_a_close() {
        write_handle.growing.fail(sent::NEVER_TAKEN);
    }
    handle.judge_release(write_handle);
    write_handle.growing.release(write_handle);
    let (growing, script) = (&write_handle.growing, &handle.opener);
    if script.task.step.is_none()
        && !growing.is_decided()
        && handle.redirection.has_succeeded(growing.len())
    {
        fs.runtime.spawn(scripts::commit_if_awaited(fs.clone(), growing.clone(), script.clone()));
    }
}

impl Handle {
    /// Judges whoever kept the handle open until its RELEASE.
    pub fn judge_release(&self, write_handle: &WriteHandle) {
        let (growing, last) = (&write_handle.growing, write_handle.last_close.lock().take());
        let is_late = last.as_ref().is_some_and(|last| last.at.elapsed() > LATE);
        let is_written_since = last.is_some() && !write_handle.flushed.load(Relaxed);
        // A script that has it until its own end is judged by that.
        if last.as_ref().is_some_and(|last| last.exit == Exit::Running)
            && let Some((run, exit)) = self.redirection.failure(growing.len())
        {
            growing.judge(&run, exit);
        }
        if let Some(last) = last.filter(|last| !growing.has_author(&last.process)) {
            growing.judge(&last.process, last.exit);
        }
        // Not for every handle: `echo x > f; exit 1` would fail or commit by a race.
        if write_handle.mapped.load(Relaxed) || is_written_since {
            growing.judge(&self.opener, self.opener.life.now());
        } else if is_late && let Some(status) = self.opener.life.status() {
            // The server itself may be what is late, so this alone raises no doubt.
            growing.judge(&self.opener, Exit::With(status));
        }
    }
}
