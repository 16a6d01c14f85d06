//! Noticing that an input has been moved from where its reader came by it.

use weir_core::{DirId, DirView, Entry, GenId, Generation, Kind, Name, Outcome, Query, Request};
use weir_fs::Caller;
use weir_fs::stat::await_final;
use weir_node::awaiting::{Place, Walk, walk};
use weir_rules::Pipeline;

use crate::calls::call::Call;
use crate::calls::caller::programs;
use crate::error::{Error, Result, Why};
use crate::handles::handle::Reader;
use crate::ids::inode::Inode;
use crate::waits::waiters::Awaited;

/// Follows a task's lookup, for [`as_reached`].
pub(crate) fn note_way(call: &Call, place: &Place, entry: &Entry) {
    let task = &call.process().task;
    let directory = |inode| directory_with(call, inode);
    task.views.came_by(place, entry, || {
        let own = call.fs.callers.all().into_iter().filter(|it| it.task.key == task.key);
        own.flat_map(|it| weir_process::places::inodes_held(it.pid)).filter_map(directory).collect()
    });
}

/// The kernel has a directory's id for its inode until it has asked for the attributes.
fn directory_with(call: &Call, inode: u64) -> Option<DirId> {
    match call.fs.inodes.get(inode).as_deref() {
        Ok(Inode::Dir(dir)) => Some(dir.id),
        _ => call.process().task.views.dir_with(inode),
    }
}

/// `place`, with the path by which the caller's task came to its directory.
pub(crate) fn as_reached(call: &Call, place: &Place) -> Place {
    let way = call.process().task.views.way_to(place.dir);
    Place {
        path: way.map_or_else(|| place.path.clone(), |way| way.join(&place.name)),
        ..place.clone()
    }
}

/// Whether the directory of `place` has another path by now.
fn has_left(directory: &DirView, place: &Place) -> bool {
    *directory.info().path != *place.path.split().0
}

/// Where a listed reader takes a committed file to be, if it was never there once committed. The
/// reader has stayed in a directory that was moved.
pub(crate) fn mistaken_place(call: &Call, place: &Place, file: &Generation) -> Option<Place> {
    let (node, reached) = (&call.fs.node, as_reached(call, place));
    let is_listed = |step: &str| {
        node.pipeline().file_rule(&reached.path).is_some_and(|rule| rule.is_reader(step))
    };
    let is_mistaken = file.state.sum().is_some()
        && node.try_look(place.dir, |view| has_left(view, &reached)) == Some(true)
        && !file.was_committed_at(&reached.path)
        && call.is_step(is_listed);
    is_mistaken.then_some(reached)
}

/// Refuses a listing of `dir`, or a missing name in it, if the caller has stayed in it while it was moved to `path`,
/// and `would_wait` in the one that has taken its place.
pub(crate) async fn check_not_left_behind(
    call: &Call,
    (dir, path): (DirId, &[u8]),
    would_wait: impl Fn(&Pipeline, &str, &Name) -> bool,
) -> Result<()> {
    let (node, views) = (&call.fs.node, &call.process().task.views);
    let is_awaited = |way: &Name| call.is_step(|step| would_wait(&node.pipeline(), step, way));
    let Some(way) = views.lost_way(dir, path).filter(is_awaited) else { return Ok(()) };
    let walked = call.wait(&way, Awaited::Cluster, Box::pin(walk(node, &way, true))).await?;
    let Ok(Walk::Found(_, Entry { kind: Kind::Dir(next), .. })) = walked else { return Ok(()) };
    match next == dir || Box::pin(programs::is_remover(call)).await {
        true => Ok(()),
        false => Err(Why::Displaced(path.into()).at(&way)),
    }
}

/// As [`check_in_place`], for a handle that was opened before the commit.
pub(crate) async fn check_followed(call: &Call, reader: &Reader) -> Result<()> {
    let Some(place) = &reader.followed_at else { return Ok(()) };
    check_in_place(call, place, reader.reading.id()).await
}

/// As [`check_in_place`], for a `stat` that found `file` unfinished. The kernel is sent along the path again, unless that
/// may begin in the directory that was moved.
pub(crate) async fn check_measured(call: &Call, place: &Place, file: &Generation) -> Result<()> {
    let Some(mistaken) = mistaken_place(call, place, file) else { return Ok(()) };
    match check_in_place(call, &mistaken, file.id).await {
        Err(Error { why: Why::Displaced(_), .. })
            if !holds_moved_directory(call, &mistaken.path).await? =>
        {
            Err(await_final(call, &mistaken.path).await?)
        }
        checked => checked,
    }
}

/// Whether the caller stands in a directory, or has one open, that has left the path by which its task came to it.
async fn holds_moved_directory(call: &Call, path: &Name) -> Result<bool> {
    // One that it entered before its task began has had no lookup.
    let unseen = |inode| match call.fs.inodes.named_by(inode)?.last_entry().kind {
        Kind::Dir(dir) => Some(dir),
        _ => None,
    };
    let held = weir_process::places::inodes_held(call.tid).into_iter();
    for dir in held.filter_map(|inode| directory_with(call, inode).or_else(|| unseen(inode))) {
        let way = call.process().task.views.way_to(dir);
        let Some(way) = way.filter(|_| dir != DirId::ROOT) else { continue };
        match call.wait(path, Awaited::Cluster, walk(&call.fs.node, &way, true)).await? {
            Ok(Walk::Found(_, Entry { kind: Kind::Dir(now), .. })) if now == dir => {}
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// Refuses a file that was moved aside for another before its commit, alone or with its directory, as in the
/// rotation of a log. It is not what the writer has left at `place`.
pub(crate) async fn check_in_place(call: &Call, place: &Place, id: GenId) -> Result<()> {
    let node = &call.fs.node;
    let is_anothers = |entry: &Entry| entry.generation(id).is_none() && !call.is_own(entry);
    let look = |view: &DirView| (view.get(&place.name), has_left(view, place));
    let entry = match node.try_look(place.dir, look) {
        Some((_, true)) => {
            match call.wait(&place.path, Awaited::Cluster, walk(node, &place.path, true)).await? {
                Ok(Walk::Found(now, entry)) if now.path == place.path => Some(entry),
                _ => None,
            }
        }
        seen => seen.and_then(|(entry, _)| entry),
    };
    if !entry.as_ref().is_some_and(is_anothers) {
        return Ok(());
    }
    let located = node.call(Request::Query(Query::Locate(id)));
    match call.wait(&place.path, Awaited::Cluster, located).await? {
        Ok(Outcome::Located(Some(found)))
            if found.is_current
                && found.path != place.path
                && !found.generation.was_committed_at(&place.path) =>
        {
            Err(Why::Displaced(found.path).at(&place.path))
        }
        _ => Ok(()),
    }
}
