//! What is noted before a task takes away something that was there before it. No restore can put that back.

use std::sync::Arc;

use weir_core::{Entry, Generation, Kind, MetaChange, State, Taken};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::error::{Result, Why};
use crate::growing::file::GrowingFile;

/// Comes before a name is removed.
pub(crate) async fn will_remove(call: &Call, place: &Place) -> Result<()> {
    let Some(entry) = will_vacate(call, place).await? else { return Ok(()) };
    will_take(call, place, &entry, None).await
}

/// Whether the caller's task may have taken another's file away from `place`, by itself or with a folder.
pub(crate) fn has_removed(call: &Call, place: &Place) -> bool {
    place.path.ancestors().any(|path| call.process().task.removed_files.may_have(path_key(path)))
}

/// It stays the same if the directory is removed and made again.
fn path_key(path: &[u8]) -> u64 {
    weir_core::digest(0, [path])
}

/// For a new version of `entry`.
pub(crate) fn writes_over(call: &Call, place: &Place, entry: &Entry) {
    let is_older = |it: &Generation| it.state.sum().is_some() && !is_written(call, it);
    if let Some(earlier) = call.process().task.earlier()
        && entry.generations().any(is_older)
    {
        // The library opens a listed reader's files with no request.
        let step = call.process().task.step.as_deref().unwrap_or_default();
        if call.fs.node.pipeline().file_rule(&place.path).is_some_and(|it| it.is_reader(step)) {
            earlier.reads(&place.path);
        }
        earlier
            .overwrites(place, entry.file().is_some_and(|file| file.current.rare.start_bytes > 0));
    }
}

pub(crate) async fn will_rename(
    call: &Call,
    from: &Place,
    to: &Place,
    no_replace: bool,
) -> Result<()> {
    let Some(moved) = will_vacate(call, from).await?.filter(|_| from != to) else { return Ok(()) };
    will_take(call, from, &moved, Some(moved.inode)).await?;
    if matches!(moved.kind, Kind::Dir(_)) && !is_new(call, from, &moved).await? {
        // Its files leave one path, and those that have been removed from it are missing at the other.
        for place in [from, to] {
            call.process().task.removed_files.add(path_key(&place.path));
        }
    }
    let replaced = if no_replace { None } else { will_vacate(call, to).await? };
    // A file that the task's own file replaces is kept until that commits. A link is not.
    let is_rewrite = moved.file().is_some_and(|file| is_written(call, &file.current));
    match replaced {
        Some(replaced) if is_rewrite && replaced.file().is_some() => {
            writes_over(call, to, &replaced);
            let has_committed = moved.file().is_some_and(|file| file.current.state.sum().is_some());
            match has_committed
                && call.process().task.earlier().is_some_and(|it| it.has_read_older(to))
            {
                true => will_take(call, to, &replaced, None).await,
                false => Ok(()),
            }
        }
        Some(replaced) => will_take(call, to, &replaced, None).await,
        None => Ok(()),
    }
}

/// A committed file's time or mode may say that work is done, as a stamp tells `make`.
pub(crate) async fn will_alter(
    call: &Call,
    place: &Place,
    entry: &Entry,
    change: MetaChange,
) -> Result<()> {
    let is_news = change.mtime_ns.is_some_and(|ns| ns != entry.meta.mtime_ns)
        || change.mode.is_some_and(|mode| mode != entry.meta.mode);
    let is_committed = entry.file().is_some_and(|file| file.current.state.sum().is_some());
    if is_committed && is_news {
        super::guests::refuse(call, &place.path).await?;
    }
    match is_committed && is_news && !is_new(call, place, entry).await? {
        true => will_take(call, place, entry, None).await,
        false => Ok(()),
    }
}

async fn will_take(call: &Call, place: &Place, entry: &Entry, inode: Option<u64>) -> Result<()> {
    let Some(earlier) = call.process().task.earlier().filter(|it| it.may_take()) else {
        return Ok(());
    };
    // A store's last version has it.
    if call.fs.node.pipeline().store_top(&place.path).is_some()
        && entry.store().is_none_or(|it| it.state.sum().is_none())
    {
        return Ok(());
    }
    if !earlier.may_have_overwritten(place) && is_new(call, place, entry).await? {
        return Ok(());
    }
    call.admit(&place.path).await?;
    let noted = earlier.will_take(&call.fs.node, Taken { path: place.path.clone(), inode });
    call.logged(&place.path, noted).await?.map_err(|refusal| Why::from(refusal).at(&place.path))
}

/// Whether it holds nothing but what the caller's attempt has made, or what has failed.
async fn is_new(call: &Call, place: &Place, entry: &Entry) -> Result<bool> {
    let own = call.identity().attempt;
    Ok(match &entry.kind {
        Kind::File(_) => entry
            .generations()
            .all(|it| matches!(it.state, State::Failed(_)) || is_written(call, it)),
        Kind::Symlink(link) => link.maker == own,
        Kind::Dir(dir) => call.look(*dir, &place.path, |view| view.info().maker).await? == own,
        Kind::Pipe => true,
    })
}

/// Whether the caller's task has written it, and no other has.
fn is_written(call: &Call, generation: &Generation) -> bool {
    let is_its_alone = |it: Arc<GrowingFile>| it.is_written_by(call.process()) && !it.is_shared();
    // In this order, since it may end meanwhile.
    call.fs.growing_files.get(generation.id).is_some_and(is_its_alone)
        || call.process().task.made.wrote_alone(generation.id)
}

/// What is at `place`, under `weir run`. A link that the caller makes there is not new, unless that was.
async fn will_vacate(call: &Call, place: &Place) -> Result<Option<Entry>> {
    let Some(own) = call.identity().attempt else { return Ok(None) };
    let entry = call.entry_at(place).await?;
    let was_there = |entry: &Entry| match &entry.kind {
        Kind::Symlink(link) => link.maker != Some(own) || !link.is_new(place.dir, &place.name),
        Kind::File(_) => entry.generations().any(|it| it.state.sum().is_some()),
        Kind::Dir(_) | Kind::Pipe => true,
    };
    if entry.as_ref().is_some_and(was_there) {
        call.process().task.links.will_vacate(place);
    }
    let is_others = |it: &Generation| it.state.sum().is_some() && !is_written(call, it);
    if entry.as_ref().is_some_and(|entry| entry.generations().any(is_others)) {
        call.process().task.removed_files.add(path_key(&place.path));
    }
    Ok(entry)
}
