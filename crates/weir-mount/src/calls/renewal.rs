//! What a lock does for its holder's views and open files.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::{DirId, GenId, State};
use weir_fs::open::{Access, Pace};
use weir_fs::stat::committed_bytes;
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::{ancestors, sharing, whereabouts};
use crate::calls::open::opening::Opening;
use crate::calls::stat::other_names::twins;
use crate::calls::write::current_entry;
use crate::calls::{killed, pages};
use crate::error::{Result, Why};
use crate::files::locks::Claim;
use crate::files::named::NamedFile;
use crate::handles::handle::{Content, Handle, OpenFile};
use crate::ids::inode::Key;
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

/// What a lock has done for an open file.
pub(crate) enum Renewal {
    Current,
    Moved,
    /// It must wait for this generation's commit.
    Behind(Place, GenId),
}

/// Whose changes a lock's new holder may have missed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum News {
    /// This node has kept the lock since the same process had it.
    None,
    /// This node's views have those already.
    OfOwnTask,
    OfAnybody,
}

/// Has a lock's new holder see all that the last holder did, even if that one was killed in a change.
pub(crate) async fn renew_views(
    call: &Call,
    holder: &Process,
    handles: &[Arc<Handle>],
    path: &weir_core::Name,
) -> Result<()> {
    call.wait(path, Awaited::Cluster, killed::outlast_changes(&call.fs)).await?;
    forget_views(call, holder);
    call.sync_now(dirs_to_renew(call, handles), path).await
}

/// Adds to the handles of a lock's holder those of the process that takes the lock, which may have inherited some.
pub(crate) fn with_callers_handles(call: &Call, mut handles: Vec<Arc<Handle>>) -> Vec<Arc<Handle>> {
    let holder = handles.first().map(|handle| handle.opener.task.key);
    let more = ancestors::own_and_inherited_handles(call).into_iter();
    handles.extend(more.filter(|handle| Some(handle.opener.task.key) != holder));
    handles
}

fn dirs_to_renew(call: &Call, handles: &[Arc<Handle>]) -> Vec<DirId> {
    let named = handles.iter().map(|handle| &handle.file.named);
    named.filter(|named| !sharing::is_listed_for(call, named)).map(|named| named.dir()).collect()
}

/// Has the lock's holder look at each directory afresh. Outside `weir run` nothing says which
/// processes those are: `flock 9` leaves the lock to its shell.
pub(crate) fn forget_views(call: &Call, opener: &Process) {
    call.process().task.views.forget();
    match opener.task.step {
        Some(_) => opener.task.views.forget(),
        None => call.fs.callers.outsiders().iter().for_each(|it| it.task.views.forget()),
    }
}

/// Brings up to date the locked file, and the others that the lock may guard.
///
/// The kernel does not say which those are. So it is all of the task's, if there is any `news`.
pub(crate) async fn renew_all(
    call: &Call,
    locked: &Arc<Handle>,
    is_exclusive: bool,
    news: News,
) -> Result<Renewal> {
    let mut others = match news {
        News::None => locked.neighbours(),
        News::OfOwnTask | News::OfAnybody => with_callers_handles(call, locked.task_handles()),
    };
    let path = locked.file.named.path();
    match news {
        News::None => {}
        News::OfOwnTask => {
            call.wait(&path, Awaited::Cluster, killed::outlast_changes(&call.fs)).await?
        }
        News::OfAnybody => renew_views(call, &locked.opener, &others, &path).await?,
    }
    others.retain(|other| !Arc::ptr_eq(&other.file, &locked.file));
    let own = renew(call, locked, true, is_exclusive).await?;
    for handle in others {
        if Box::pin(is_bystander(call, &locked.opener, &handle)).await? {
            continue;
        }
        if let behind @ Renewal::Behind(..) = renew(call, &handle, false, is_exclusive).await? {
            return Ok(behind);
        }
    }
    Ok(own)
}

/// Brings a handle up to date, and what the kernel has of it.
pub(crate) async fn renew(
    call: &Call,
    handle: &Arc<Handle>,
    is_locked: bool,
    is_exclusive: bool,
) -> Result<Renewal> {
    let (file, path) = (&handle.file, handle.file.named.path());
    let is_listed = sharing::is_listed_for(call, &file.named);
    // The kernel keeps a committed generation's attributes, such as its count of links. This waits for no page.
    if let Some(kernel) = call.fs.kernel.get().filter(|_| !pages::is_private(call, file)) {
        drop(kernel.inval_inode(fuser::INodeNo(file.fuse_ino), -1, 0));
    }
    if is_listed && !(is_locked && handle.may_write) {
        return Ok(Renewal::Current);
    }
    if !is_listed {
        Box::pin(follow_rename(call, &file.named)).await?;
        call.wait(
            &path,
            Awaited::Room,
            pages::collect(&call.fs, &file.openers, Some(file.fuse_ino)),
        )
        .await?;
    }
    if !is_listed && Box::pin(may_miss_last_change(call, handle, is_locked)).await? {
        // The lock is granted all the same: a lock file's next holder looks only at its links.
        handle.leave_behind();
        call.fs.drop_pages(file.fuse_ino).await;
        return Ok(Renewal::Current);
    }
    let is_fixed = file.is_left_behind() || !pages::is_private(call, file);
    if is_fixed && !leaves_shared_id(call, handle, is_locked).await? {
        return Ok(Renewal::Current);
    }
    if !is_listed {
        handle.track();
    }
    if is_exclusive && handle.may_read && handle.may_write {
        pages::enlist_readers(call, &handle.opener.task, &file.named).await;
    }
    let renewal = move_on(call, file, is_locked, is_listed).await?;
    call.wait(&path, Awaited::Room, pages::locked(&call.fs, file, is_exclusive)).await?;
    if let Renewal::Moved = renewal {
        let lowered = pages::lower_sizes(vec![file.clone()], Some(call.process().pid));
        call.wait(&path, Awaited::Room, lowered).await?;
    }
    Ok(renewal)
}

/// Whether the caller has inherited a handle from a task other than its lock's `holder`, and its locks cannot have
/// guarded a change to that file. The handle's owner uses it too, as a loop does that runs a task for each line of a list.
pub(crate) async fn is_bystander(call: &Call, holder: &Process, handle: &Handle) -> Result<bool> {
    let (own, owner, named) = (&call.process().task, &handle.opener.task, &handle.file.named);
    if owner.key == own.key || owner.key == holder.task.key {
        return Ok(false);
    }
    let may_guard = may_guard_inherited(call, handle);
    let Some(current) = call.entry_of(named).await?.and_then(|it| Some(it.file()?.current.clone()))
    else {
        return Ok(!may_guard);
    };
    if sharing::guards(own, named, current.id) {
        return Ok(false);
    }
    if !may_guard || handle.file.content().generation() == Some(current.id) {
        return Ok(true);
    }
    let is_finished = match call.fs.growing_files.get(current.id) {
        Some(growing) => {
            current_entry::hand_over(call, call.process(), &named.place()).await?;
            growing.is_decided() && growing.failure().is_none()
        }
        // A lock waits for another node's commit.
        None => matches!(current.state, State::Committed(_) | State::Growing),
    };
    Ok(!is_finished)
}

/// Whether another holder of the caller's locks may have changed a file that it reads by another task's handle.
/// Nothing shows under which lock another node did that, so the handle follows its file as on a disk.
fn may_guard_inherited(call: &Call, handle: &Handle) -> bool {
    let (own, named) = (&call.process().task, &handle.file.named);
    handle.may_read
        && handle.opener.task.key != own.key
        && own.locks.holds(|claim| has_had_rival(claim, &handle.file))
        && !sharing::is_listed_for(call, named)
        && !sharing::is_listed_for(&call.on_behalf_of(&handle.opener), named)
}

/// Whether a lock may have had another holder since `file` was opened.
fn has_had_rival(claim: &Claim, file: &OpenFile) -> bool {
    // Two shards' versions cannot be compared.
    let has_crossed = claim.taken.span().shard() != file.named.dir().shard();
    claim.last_rival_at > if has_crossed { 0 } else { file.entry_version }
}

/// Whether a file has been removed, and may have been changed before that in a way that its handles do not
/// show. That is assumed of the locked file itself, if it may have had another holder since it was opened.
async fn may_miss_last_change(call: &Call, handle: &Handle, is_locked: bool) -> Result<bool> {
    let file = &handle.file;
    let (named, shown) = (&file.named, file.content());
    if matches!(&shown, Content::Growing(growing) if !growing.is_decided() || growing.is_deleted())
    {
        return Ok(false);
    }
    if named.unlinked.load(Relaxed) {
        // It has gone before its commit, and so has no size to give.
        if is_locked && file.reader().is_some_and(|it| !matches!(it.try_size(), Some(Ok(_)))) {
            return Ok(true);
        }
        let entry = named.last_entry();
        let Some(shown) = shown.generation() else { return Ok(file.is_left_behind()) };
        return Ok(Some(shown) != entry.file().map(|last| last.current.id)
            || !twins(&entry).is_empty()
                && whereabouts::was_changed(call, named, shown, None).await?);
    }
    if call.entry_of(named).await?.is_some() || whereabouts::renamed(call, named).await?.is_some() {
        return Ok(false);
    }
    let is_passed_on = |claim: &Claim| has_had_rival(claim, file);
    let locks = [&handle.opener.task.locks, &call.process().task.locks];
    if is_locked && locks[0].holds(|claim| claim.inode == named.inode && is_passed_on(claim)) {
        return Ok(true);
    }
    let Some(shown) = shown.generation().filter(|_| handle.may_read) else { return Ok(false) };
    let since = locks.iter().any(|it| it.holds(is_passed_on)).then_some(file.entry_version);
    if *file.seen.known_last.lock() == Some(shown) {
        return Ok(false);
    }
    let was_changed = whereabouts::was_changed(call, named, shown, since).await?;
    if !was_changed && since.is_some() && twins(&named.last_entry()).is_empty() {
        *file.seen.known_last.lock() = Some(shown);
    }
    Ok(was_changed)
}

/// Gives a file its new name, if another node has both renamed and changed it.
async fn follow_rename(call: &Call, named: &NamedFile) -> Result<()> {
    if named.unlinked.load(Relaxed) || call.entry_of(named).await?.is_some() {
        return Ok(());
    }
    let Some((place, entry)) = whereabouts::renamed(call, named).await? else { return Ok(()) };
    let last = named.last_entry();
    let Some((now, last)) = entry.file().zip(last.file()) else { return Ok(()) };
    // A rename to a rule that is not met makes a copy, which its mover may keep growing for long.
    let is_copy = match now.current.state.sum() {
        Some(sum) => last.current.state.sum() == Some(sum),
        None => now.current.rare.has_moved,
    };
    if now.current.id != last.current.id && !is_copy {
        call.fs.inodes.named(place, &entry);
    }
    Ok(())
}

/// A shared FUSE inode's pages and size are those of one generation. A handle that is out of date on
/// one takes the id for itself if it can, and is otherwise of no more use.
async fn leaves_shared_id(call: &Call, handle: &Arc<Handle>, is_locked: bool) -> Result<bool> {
    let (file, named) = (&handle.file, &handle.file.named);
    if !file.is_left_behind() {
        let entry = call.entry_of(named).await?;
        let current = entry.as_ref().and_then(|entry| Some(entry.file()?.current.id));
        let Some(current) = current.filter(|&id| file.content().generation() != Some(id)) else {
            return Ok(false);
        };
        // A reader whose locks have nothing to do with this file must not be given two generations.
        let tasks = [&handle.opener.task, &call.process().task];
        let is_guarded = tasks.iter().any(|task| sharing::guards(task, named, current));
        if (is_guarded || may_guard_inherited(call, handle))
            && pages::make_private(call, file.fuse_ino, |_| true).await
        {
            return Ok(true);
        }
        handle.leave_behind();
        call.fs.drop_pages(file.fuse_ino).await;
    }
    // Another reader could fill the pages again.
    if is_locked { Err(Why::Outdated.at(&named.path())) } else { Ok(false) }
}

/// Moves what is open to its name's current generation.
async fn move_on(
    call: &Call,
    file: &Arc<OpenFile>,
    is_locked: bool,
    is_listed: bool,
) -> Result<Renewal> {
    let named = &file.named;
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
                    fuse_ino: file.fuse_ino,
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
        for task in file.reading_tasks().iter().filter(|_| !is_current) {
            Box::pin(call.fs.growing_files.note_input(task, named, current.id)).await;
        }
        file.move_to(content);
        // Those who open it next are to have the same pages.
        let key = Key::Writers(current.id);
        let is_mappable = !is_listed && !file.mappable_handles().is_empty();
        if !is_current && is_mappable && call.fs.inodes.id_of(&key).is_none() {
            call.fs.inodes.rekey(file.fuse_ino, key);
        }
        return Ok(if is_current { Renewal::Current } else { Renewal::Moved });
    }
}
