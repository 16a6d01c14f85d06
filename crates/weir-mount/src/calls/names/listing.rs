//! OPENDIR and READDIR. A listed reader of a ruled directory gets the end only when it has fired.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_core::{DirId, DirView, Name};
use weir_fs::inputs::store::Need;
use weir_fs::inputs::{missing, retry, short};
use weir_fs::listing::{FileKind, Item, Snapshot, Stream, await_members};
use weir_node::awaiting::walk;
use weir_rules::{DirRule, Pipeline};

use crate::calls::call::Call;
use crate::calls::caller::{guests, inputs, places, stores, undeclared};
use crate::calls::names::unruled;
use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::handles::listing::{Listing, Names};
use crate::ids::inode::{Dir, Inode};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::waits::waiters::Awaited;

pub(crate) async fn opendir(call: &Call, fuse_ino: u64) -> Result<u64> {
    let (node, inode) = (&call.fs.node, call.fs.inodes.get(fuse_ino)?);
    let (dir, path) = match &*inode {
        Inode::Dir(dir) => (Some(dir), path_of(call, dir).await?),
        Inode::Placeholder(placeholder) => (None, placeholder.path.clone()),
        _ => return Err(Error::plain(libc::ENOTDIR)),
    };
    let is_second_walk =
        call.take_second_walk().is_some_and(|second_walk| second_walk.path == path);
    guests::refuse(call, &path).await?;
    if dir.is_some() {
        undeclared::check_listing(call, &path)?;
    }
    let pipeline = node.pipeline();
    let is_in_store = match dir {
        Some(dir) => stores::enter(call, dir.id, &path, Need::Names).await,
        None => stores::await_behind(call, &path).await,
    }?;
    if let Some(dir) = dir.filter(|_| is_in_store && call.identity().attempt.is_some()) {
        let part = call.look(dir.id, &path, |view| view.info().store().cloned()).await?;
        part.inspect(|part| call.process().task.stores.note_listed(dir.id, part));
    }
    let rule = pipeline.dir_rule(&path).filter(|rule| call.is_step(|step| rule.is_reader(step)));
    let rule = rule.filter(|_| !is_in_store);
    let streams = rule.is_some_and(|rule| call.is_step(|step| rule.streams_to(step)));
    let again = || {
        let want = if streams { Want::List } else { Want::Read };
        call.second_walk(SecondWalk { path: path.clone(), want, fetched: None })
    };
    let Some(dir) = dir else {
        if is_in_store {
            return Err(again());
        }
        if rule.is_none() && !Box::pin(unruled::awaits_missing(call, &path)).await {
            return Err(Error::plain(libc::ENOENT));
        }
        Box::pin(missing::await_file_or_dir(call, &path)).await?;
        return Err(again());
    };
    // The store that it has waited for may have taken this one's place.
    if pipeline.store_top(&path).is_some() && path_of(call, dir).await? != path {
        return Err(again());
    }
    Box::pin(inputs::check_not_left_behind(call, (dir.id, &path), is_awaited)).await?;
    if rule.is_some() {
        retry::await_retry(call, &path).await?;
    }
    let state = |view: &DirView| (view.info().fired, view.info().forgotten.is_some());
    let (has_fired, has_forgotten) = call.look(dir.id, &path, state).await?;
    if rule.is_some() && has_forgotten {
        return Err(Why::Freed.at(&path));
    }
    if let Some(gatherer) = call.process().task.gatherer().filter(|_| rule.is_some()) {
        gatherer.lists((dir.id, &path), dir.inode(), has_fired);
    }
    let names = match (rule, dir.named.as_ref().filter(|_| dir.private)) {
        (None, _) if is_in_store => Names::Current(Mutex::default()),
        (None, _) => match unruled::open(call, dir.id, &path).await {
            Err(Error { why: Why::Gone, .. }) => {
                await_successor(call, &path).await?;
                return Err(again());
            }
            names => names?,
        },
        (Some(rule), Some(named)) if streams && !has_fired => {
            Names::Streamed(stream(call, dir.id, named, &path, rule).await?)
        }
        (Some(_), _) if streams && !has_fired && !is_second_walk => return Err(again()),
        // Also for a streaming reader that opened ".", which the kernel does not look up.
        (Some(rule), _) => match await_members(call, dir.id, &path, rule).await {
            Ok((names, end)) => {
                call.process().task.gatherer().inspect(|it| it.has_listed(dir.id, &names.view));
                Names::Awaited(names.into(), end)
            }
            Err(Error { why: Why::Gone, .. }) => {
                await_successor(call, &path).await?;
                return Err(again());
            }
            Err(error) => return Err(error),
        },
    };
    if matches!(names, Names::Awaited(_, Ok(()))) {
        call.process().task.views.note_taken(dir.id);
    }
    call.process()
        .task
        .timing()
        .filter(|_| rule.is_some() && pipeline.scan_rule(&path).is_some())
        .inspect(|it| it.listed(dir.id));
    Box::pin(short::note(call, dir.id, &path)).await?;
    let dot = |name: &str, inode| Item { name: name.into(), inode, kind: FileKind::Dir };
    let dots = [dot(".", dir.inode()), dot("..", dir.parent_inode)];
    Ok(call.fs.listings.insert(Arc::new(Listing {
        ahead: Mutex::default(),
        dir: dir.id,
        path,
        dots,
        names,
        claim: None.into(),
    })))
}

/// Whether the rules may have a listing by `step` wait.
fn is_awaited(pipeline: &Pipeline, step: &str, path: &Name) -> bool {
    pipeline.dir_rule(path).is_some_and(|rule| rule.is_reader(step))
        || !pipeline.inflows_to_listing(step, path).is_empty()
}

/// The kernel walks a path again only once, so the directory that is to take it must be there by then.
async fn await_successor(call: &Call, path: &Name) -> Result<()> {
    call.wait(path, Awaited::Cluster, walk(&call.fs.node, path, true)).await??;
    if call.is_step(|step| call.fs.node.pipeline().awaits_name(step, path)) {
        Box::pin(missing::await_file_or_dir(call, path)).await?;
    }
    Ok(())
}

/// The directory's stream, unless that would show what a new one would not.
async fn stream(
    call: &Call,
    dir: DirId,
    named: &NamedFile,
    path: &Name,
    rule: &DirRule,
) -> Result<Arc<Stream<weir_node::Parts>>> {
    let new = Arc::new(Stream::new(&call.fs.node, dir, path, rule));
    let view = call.look(dir, path, DirView::snapshot).await?;
    let mut known = named.stream.lock();
    let stream = known.upgrade().filter(|old| old.rule == *rule && old.is_true_to(&view));
    let stream = stream.unwrap_or(new);
    stream.add(&view, None, false);
    *known = Arc::downgrade(&stream);
    Ok(stream)
}

async fn path_of(call: &Call, dir: &Dir) -> Result<Name> {
    if let Some(named) = &dir.named {
        places::mend_dir(call, named).await?;
    }
    let path = call
        .look(dir.id, &dir.path(), |view| view.info().exists.then(|| view.info().path.clone()))
        .await?;
    match path {
        Some(path) => Ok(path),
        None => Err(places::dir_gone(call, &dir.path()).await),
    }
}

/// Offers items from `offset` on, each with the offset after it, until `is_full` says so.
pub(crate) async fn readdir(
    call: &Call,
    handle: u64,
    offset: u64,
    mut is_full: impl FnMut(&Item, u64) -> bool,
) -> Result<()> {
    let listing = call.fs.listings.get(handle)?;
    let Listing { dir, path, dots, names, .. } = &*listing;
    let mut next = offset;
    let mut is_full = |item: &Item| {
        next = next.saturating_add(1);
        is_full(item, next)
    };
    let first = (offset as usize).checked_sub(dots.len());
    // Any reply has room for these.
    dots.iter().skip(offset as usize).for_each(|dot| _ = is_full(dot));
    match names {
        Names::Current(kept) | Names::Unawaited(kept) => {
            let known = kept.lock().take().filter(|_| offset > 0);
            if known.is_none() && matches!(names, Names::Unawaited(_)) {
                Box::pin(unruled::check_filled(call, *dir, path)).await?;
            }
            let mut snapshot = match known {
                Some(snapshot) => snapshot,
                None => call.look(*dir, path, Snapshot::of).await?,
            };
            snapshot.offer(first.unwrap_or(0), is_full);
            *kept.lock() = Some(snapshot);
            Ok(())
        }
        Names::Awaited(snapshot, end) => {
            let is_rewound = offset == 0 && snapshot.lock().passed.0 > 0;
            if is_rewound && end.is_ok() {
                let look = |view: &DirView| {
                    (!view.info().has_lost_members()).then(|| Snapshot::of_members(view))
                };
                let members = call.look(*dir, path, look).await?;
                *snapshot.lock() = members.ok_or_else(|| Why::MemberFailed.at(path))?;
            }
            let has_more = snapshot.lock().offer(first.unwrap_or(0), is_full);
            if has_more || first.is_none() { Ok(()) } else { end.clone() }
        }
        Names::Streamed(stream) => {
            if let Some(first) = first {
                let more = stream.reach(&call.fs.node, first);
                call.wait_within(path, Awaited::Directory, stream.wait_limit(), more).await?;
            }
            stream.offer(first.unwrap_or(0), is_full);
            Ok(())
        }
    }
}
