//! A file that grows before the log knows of it.

use std::pin::pin;
use std::sync::Arc;

use weir_core::{Author, Create, Entry, Name, Over};
use weir_node::Writer;
use weir_node::awaiting::Place;
use weir_tasks::Start;

use crate::calls::access::Access;
use crate::calls::ahead::{grace, mkdir};
use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::calls::write::new_generation;
use crate::error::{Result, Why};
use crate::fs::new_meta;
use crate::growing::file::Hold;
use crate::growing::unlogged::Pending;
use crate::ids::inode::Inode;

/// Starts a new file. `None` if the caller must wait for the log.
pub(crate) async fn start_ahead(
    call: &Call,
    parent: u64,
    name: &Name,
    mode: u16,
    access: Access,
) -> Result<Option<Hold>> {
    let (node, task) = (&call.fs.node, &call.process().task);
    let may = access.may_go_ahead() && call.fs.unlogged.has_room();
    let path =
        grace::path_below(call, parent, name).filter(|path| may && grace::writes_ahead(call, path));
    let Some(path) = path else { return Ok(None) };
    call.admit(&path).await?;
    new_generation::check_growing(call, &path)?;
    let parent_id = places::dir_id(call, parent);
    let (dir, is_blind) =
        match grace::in_time(call, pin!(places::new_place(call, parent, name.clone()))).await {
            Some(Ok(place)) if place.path != path => return Ok(None),
            Some(place) => (place?.dir, false),
            None => (parent_id.unwrap_or_else(|| node.likely_dir(path.split().0)), true),
        };
    if node.try_look(dir, |view| view.get(name).is_some()) == Some(true) {
        return Ok(None);
    }
    let (terms, place) = (call.terms(&path), Place { dir, name: name.clone(), path: path.clone() });
    let writer = node.begin(dir, terms.shape, task.rank).await;
    // It has not been told that the name is free, and would have emptied what is there.
    let over = if is_blind && access.truncates() { Over::Anything } else { Over::Nothing };
    let create = create_ahead(call, &writer, &place, mode, over);
    let expected = create.entry();
    let (fs, by, at) = (call.fs.clone(), writer.clone(), path.clone());
    let mut logged = Box::pin(async move {
        let dir = mkdir::logged_dir(&fs, if is_blind { parent_id } else { Some(dir) }, &at).await;
        let create = dir.map(|dir| Create { dir, ..create }).inspect_err(|_| by.discard())?;
        let place = Place { dir: create.dir, name: create.name.clone(), path: at };
        let entry = by.log_create(create).await;
        entry.map_err(|refusal| Why::from(refusal).at(&place.path)).map(|entry| (place, entry))
    });
    // The kernel lets one CREATE at a time into a directory, so there a wait holds up the rest.
    let is_rush = is_crowded(call, parent, access) | call.fs.unlogged.is_in_series();
    if !is_rush && let Some(logged) = grace::in_time(call, logged.as_mut()).await {
        let (place, entry) = logged?;
        return Ok(Some(new_generation::follow(call, writer, place, &entry, terms, Start::Empty)));
    }
    let hold = new_generation::follow(call, writer, place, &expected, terms, Start::Empty);
    go_ahead(call, &hold, call.fs.unlogged.add(&path, false, task.key), logged);
    Ok(Some(hold))
}

pub(crate) fn create_ahead(
    call: &Call,
    writer: &Writer,
    place: &Place,
    mode: u16,
    over: Over,
) -> Create {
    Create {
        dir: place.dir,
        name: place.name.clone(),
        generation: writer.id(),
        shape: writer.shape(),
        meta: new_meta(mode),
        over,
        moved_from: None,
        author: call.process().task.identity.attempt.map(Author::Task),
        inode: Some(writer.id().inode()),
    }
}

/// Lets a file grow while `logged` runs.
pub(crate) fn go_ahead(
    call: &Call,
    hold: &Hold,
    pending: Arc<Pending>,
    logged: impl Future<Output = Result<(Place, Entry)>> + Send + 'static,
) {
    let (fs, task, growing) =
        (call.fs.clone(), call.process().task.clone(), hold.growing().clone());
    *growing.unlogged.lock() = Some(pending.clone());
    call.fs.eager.start(async move {
        match logged.await {
            Ok((place, entry)) => {
                growing.named.moved(Place { path: growing.named.path(), ..place });
                growing.named.saw(&entry);
            }
            Err(error) => task
                .fail(&format!("created {}, and the log refused that ({error})", pending.path())),
        }
        *growing.unlogged.lock() = None;
        fs.unlogged.remove(&pending);
    });
}

/// Whether this CREATE is better left to an OPEN.
pub(crate) fn is_crowded(call: &Call, parent: u64, access: Access) -> bool {
    let parent = call.fs.inodes.get(parent);
    let is_crowded = matches!(parent.as_deref(), Ok(Inode::Dir(dir)) if dir.crowd.join(call.tid));
    is_crowded && access.will_write() && access.0 & libc::O_EXCL == 0
}
