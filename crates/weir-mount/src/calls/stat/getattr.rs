//! GETATTR: [`weir_fs::stat`] for each kind of FUSE inode.

use std::sync::atomic::Ordering::Relaxed;

use weir_core::{Entry, File, GenId, Generation, State};
use weir_fs::inputs::short::await_member;
use weir_fs::inputs::{missing, restored, retry, unfinished};
use weir_fs::stat::{
    Need, UNKNOWN_SIZE, await_final, await_size, is_locked_journal, is_named_in_poll,
    is_writing_step, size_need, size_of_failed, size_shown,
};

use crate::calls::call::Call;
use crate::calls::caller::programs::{self, FirstAnswer};
use crate::calls::caller::{inputs, kin, sharing, whereabouts};
use crate::calls::read::diagnostic;
use crate::calls::read::short;
use crate::calls::stat::attributes::Attributes;
use crate::calls::stat::{dir_times, other_names, so_far};
use crate::calls::write::current_entry;
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::handles::handle::{Content, OpenFile, Reader};
use crate::ids::inode::{Dir, FileNode, Inode, OnStat, Role};
use crate::waits::waiters::Awaited;

/// How long `stat` waits for the commit that follows a `close` on this node.
const COMMIT_LAG: std::time::Duration = std::time::Duration::from_millis(500);

/// `seeks` says that the kernel asks on behalf of a handle, as for `SEEK_END`.
pub(crate) async fn getattr(call: &Call, fuse_ino: u64, seeks: bool) -> Result<Attributes> {
    match &*call.fs.inodes.get(fuse_ino)? {
        Inode::Dir(dir) => stat_dir(call, dir).await,
        Inode::Special(named) => stat_named(call, named).await,
        Inode::Placeholder(placeholder) => match placeholder.stat {
            OnStat::Missing | OnStat::Creating { .. } => Err(Error::plain(libc::ENOENT)),
            OnStat::Exists => Ok(Attributes::of_placeholder(placeholder)),
            OnStat::Waits | OnStat::Link => {
                Box::pin(missing::await_name(call, &placeholder.path)).await?;
                Err(Box::pin(await_final(call, &placeholder.path)).await?)
            }
        },
        Inode::File(node) => {
            let mut found = match node.open_file().filter(|_| node.role == Role::Private) {
                // A lock's holder asks this to learn that the last holder has removed the file.
                Some(file)
                    if file.is_left_behind()
                        && Box::pin(count_links(call, &node.named)).await? == 0 =>
                {
                    stat_named(call, &node.named).await?
                }
                None if call.fs.sharing.has_left_behind(
                    node.named.inode,
                    fuse_ino,
                    &call.process().task,
                ) && Box::pin(count_links(call, &node.named)).await? > 0 =>
                {
                    return Err(Error::plain(libc::ESTALE));
                }
                Some(file) => stat_open(call, &file, seeks).await?,
                None => stat_name(call, node, seeks).await?,
            };
            // The kernel wants only the size for a seek or a read.
            if !seeks {
                found.links = Box::pin(count_links(call, &node.named)).await?;
            }
            Ok(found)
        }
    }
}

/// Programs ask it after a lock, to learn whether the last holder has removed or replaced the file.
async fn count_links(call: &Call, named: &NamedFile) -> Result<u32> {
    let mut in_place = call.entry_of(named).await?;
    if in_place.is_none() && !named.unlinked.load(Relaxed) {
        in_place = whereabouts::renamed(call, named).await?.map(|(_, entry)| entry);
    }
    let (is_in_place, entry) = (in_place.is_some(), in_place.unwrap_or_else(|| named.last_entry()));
    let elsewhere =
        current_entry::named_twins(call, &named.path(), other_names::twins(&entry)).await?;
    Ok(elsewhere.len() as u32 + u32::from(is_in_place))
}

pub(crate) async fn stat_named(call: &Call, named: &NamedFile) -> Result<Attributes> {
    let entry = call.entry_of(named).await?.unwrap_or_else(|| named.last_entry());
    Ok(Attributes::of_named(named, &entry))
}

async fn stat_dir(call: &Call, dir: &Dir) -> Result<Attributes> {
    let mut attributes = match &dir.named {
        Some(named) => stat_named(call, named).await?,
        None => Attributes::of_root(&call.fs),
    };
    dir_times::show(call, dir, &mut attributes.meta).await?;
    Ok(attributes)
}

/// `fstat` on a private FUSE inode.
async fn stat_open(call: &Call, file: &OpenFile, seeks: bool) -> Result<Attributes> {
    file.seen.was_measured.store(true, Relaxed);
    let size = match file.content() {
        Content::Growing(growing) => {
            let logged = stat_named(call, &file.named).await?;
            let own = logged.of_growing(&growing);
            // A time that is set after the commit is only in the log.
            let is_committed =
                file.named.last_entry().file().is_some_and(|File { current, .. }| {
                    current.id == growing.id && current.state.sum().is_some()
                });
            return Ok(if is_committed { Attributes { meta: logged.meta, ..own } } else { own });
        }
        Content::Reader(reader) => size_for_reader(call, file, &reader, seeks).await?,
        Content::Unreadable(Why::OfKin(id)) => kin::size(call, &file.named.path(), id).await?,
        Content::Unreadable(_) if let Some(remains) = diagnostic::opened(call, file) => {
            remains.bytes
        }
        // Its size is final, and any read gets the error.
        Content::Unreadable(Why::Freed) => return stat_named(call, &file.named).await,
        Content::Unreadable(why) => match size_for_writing_step(call, &file.named).await? {
            Some(size) => size,
            // The library asks after a lock. Any read or write still gets the error.
            None if has_open_to_append(call, file) => return stat_named(call, &file.named).await,
            None => return Err(why.at(&file.named.path())),
        },
    };
    Ok(Attributes { size, ..stat_named(call, &file.named).await? })
}

fn has_open_to_append(call: &Call, file: &OpenFile) -> bool {
    let handles = file.handles();
    let mut own = handles.iter().filter(|it| it.opener.task.key == call.process().task.key);
    own.any(|it| !it.may_read && it.appends.load(Relaxed))
}

/// What `stat` tells the step that wrote a failed file. HDF5 measures a file before it empties it.
async fn size_for_writing_step(call: &Call, named: &NamedFile) -> Result<Option<u64>> {
    let pipeline = call.fs.node.pipeline();
    let (rule, entry) = (pipeline.file_rule(&named.path()), named.last_entry());
    let Some(File { current: failed @ Generation { state: State::Failed(_), .. }, .. }) =
        entry.file()
    else {
        return Ok(None);
    };
    if !is_writing_step(call, failed, rule) {
        return Ok(None);
    }
    let (_, safe_bytes) = measure(call, named, failed.id).await?;
    Ok(size_of_failed(call, failed, safe_bytes, size_need(call, failed, rule).await, rule))
}

/// Never the size so far. Nearly every library calls `fstat` once as it opens a file, to choose
/// a buffer, so that one need not wait. Any other wants the real size.
async fn size_for_reader(
    call: &Call,
    file: &OpenFile,
    reader: &Reader,
    seeks: bool,
) -> Result<u64> {
    let path = file.named.path();
    let is_first = reader.sizes_asked.fetch_add(1, Relaxed) == 0 && !seeks;
    match reader.shape.declared_bytes {
        _ if reader.try_size().is_some() => {}
        Some(bytes) => return Ok(bytes),
        None if is_first => {
            match programs::first_answer(call).await {
                // The kernel would keep the stand-in, and drop its answer to a waiting seek.
                FirstAnswer::StandIn if reader.sizes_asked.load(Relaxed) == 1 => {
                    reader.misstate(call.tid);
                    return Ok(UNKNOWN_SIZE);
                }
                FirstAnswer::Interruption => return Err(Error::plain(libc::EINTR)),
                _ => {}
            }
        }
        None => {}
    }
    let size = async { reader.size().await.map_err(|why| why.at(&path)) };
    call.wait_within(&reader.awaited_path(file), Awaited::Commit, reader.wait_limit, size).await
}

/// Waits for the commit of a growing input whose mode may yet change, or that cannot be read sooner.
pub(crate) async fn await_mode(call: &Call, node: &FileNode, wanted: u16) -> Result<()> {
    let (place, pipeline) = (node.named.place(), call.fs.node.pipeline());
    let (entry, rule) = (node.named.last_entry(), pipeline.file_rule(&place.path));
    let follows = rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
    if let Some(File { current, .. }) = entry.file()
        && unfinished::is_unfinished_input(call, &place.path, &entry)
        && (wanted & 0o1 != 0 || !follows)
        && size_need(call, current, rule).await == Need::Final
    {
        return Err(Box::pin(await_final(call, &place.path)).await?);
    }
    Ok(())
}

/// `stat` on a path, or `fstat` where the size is final.
async fn stat_name(call: &Call, node: &FileNode, seeks: bool) -> Result<Attributes> {
    let (named, place) = (&node.named, node.named.place());
    let stale = || Error::plain(libc::ESTALE);
    let id = node.generation().ok_or_else(stale)?;
    let growing = call.fs.growing_files.get(id);
    let pipeline = call.fs.node.pipeline();
    let rule = pipeline.file_rule(&place.path);
    let is_journal = is_locked_journal(call, &place, rule);
    if let Some(growing) = growing.as_ref().filter(|growing| sharing::sees_size(call, growing)) {
        match node.role {
            Role::Private => return Ok(stat_named(call, named).await?.of_growing(growing)),
            _ if is_journal => {}
            // Readers go by this FUSE inode's size.
            _ => return Err(stale()),
        }
    }
    let (mut entry, mut safe_bytes) = measure(call, named, id).await?;
    // A descriptor with `O_PATH` has no handle that its task's change could have moved.
    if let Some(current) = entry.file().map(|file| file.current.id).filter(|&current| current != id)
        && (weir_fs::Caller::is_writing(call, &entry)
            || call.process().task.made.wrote_already(current))
        && !entry.file().is_some_and(|file| file.current.rare.has_moved)
        && !call.fs.sharing.has_reader(named.inode, id)
    {
        return Err(stale());
    }
    let need = match entry.generation(id).filter(|found| found.state.sum().is_none()) {
        Some(Generation { state: State::Growing, .. }) if is_journal => Need::SoFar,
        Some(unfinished) => size_need(call, unfinished, rule).await,
        None => Need::Nothing,
    };
    if need == Need::Final && await_member(call, &place, &entry).await? {
        if call.entry_at(&place).await?.is_none_or(|it| it.generation(id).is_none()) {
            return Err(Box::pin(await_final(call, &place.path)).await?);
        }
        (entry, safe_bytes) = measure(call, named, id).await?;
    }
    if need == Need::Final && call.process().task.identity.waits_for_retries {
        let has_failed = entry.generation(id).is_some_and(|it| it.state != State::Growing);
        retry::await_retry(call, &place.path).await?;
        // The retry may replace its file again, and the kernel asks only once more.
        if has_failed && call.entry_at(&place).await?.is_none_or(|it| it.generation(id).is_none()) {
            return Err(Box::pin(await_final(call, &place.path)).await?);
        }
        (entry, safe_bytes) = measure(call, named, id).await?;
    }
    let is_growing = entry.generation(id).is_some_and(|found| found.state == State::Growing);
    let waits = is_growing && need == Need::Final;
    if waits {
        await_size(call, &place, id, rule).await?;
    } else if let Some(growing) = &growing {
        drop(tokio::time::timeout(COMMIT_LAG, growing.catch_up()).await);
    }
    if waits || growing.is_some() {
        (entry, safe_bytes) = measure(call, named, id).await?;
    }
    if need == Need::SoFar
        && !is_named_in_poll(call, rule)
        && let Some(found) = entry.generation(id)
        && found.state == State::Growing
        && found.shape.declared_bytes.is_none()
    {
        match Box::pin(so_far::written_bytes(call, named, &place, found)).await? {
            Some(written_bytes) => {
                safe_bytes = safe_bytes.max(written_bytes);
                short::note_told(call, id, safe_bytes).await;
            }
            None => (entry, safe_bytes) = measure(call, named, id).await?,
        }
    }
    let is_restored = !seeks
        && entry
            .generation(id)
            .is_some_and(|it| !restored::awaited_tasks(call, &place.path, it).is_empty())
        && !programs::changes_names(call).await;
    if (need == Need::Final || is_restored)
        && Box::pin(retry::await_retried(call, &place, &entry)).await?
    {
        return Err(Box::pin(await_final(call, &place.path)).await?);
    }
    if let Some(found) = entry.generation(id).filter(|_| need == Need::Final) {
        Box::pin(inputs::check_measured(call, &place, found)).await?;
    }
    let size = match entry.generation(id) {
        found if waits && found.is_none_or(|found| found.state == State::Growing) => {
            return Err(Box::pin(await_final(call, &place.path)).await?);
        }
        Some(found @ Generation { state: State::Failed(failure), .. }) => {
            let remains = Box::pin(diagnostic::find(call, &place.path, found)).await?;
            (remains.map(|it| it.bytes).or(size_of_failed(call, found, safe_bytes, need, rule)))
                .ok_or_else(|| Why::Failed(failure.cause.as_str().into()).at(&place.path))?
        }
        Some(found) => size_shown(found, safe_bytes),
        // The name has left it behind, but a handle may still have it open.
        None => node.final_size.ok_or_else(stale)?,
    };
    Ok(Attributes { size, ..Attributes::of_named(named, &entry) })
}

/// A named file's entry, and how much of generation `id` is safe to read. They are taken together,
/// because a commit ends the progress, and the size must not seem to shrink.
pub(crate) async fn measure(call: &Call, named: &NamedFile, id: GenId) -> Result<(Entry, u64)> {
    let here = call.fs.growing_files.safe_bytes(id).unwrap_or(0);
    let place = named.place();
    let seen = call.look(place.dir, &place.path, |view| {
        let entry = view.get(&place.name).filter(|entry| entry.inode == named.inode);
        (entry, view.progress(id).safe_bytes.max(here))
    });
    let (entry, safe_bytes) = seen.await?;
    call.fs.polled.showing(&place, id, safe_bytes);
    Ok((entry.unwrap_or_else(|| named.last_entry()), safe_bytes))
}
