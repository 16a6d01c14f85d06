//! A task that fills a directory of its own with small files, as zarr does.
//!
//! Such a file is not streamed and commits when the task exits, so until then no other node needs
//! it. Its create goes [ahead of the log](super), and is kept back for a moment as well: a
//! rename from a temporary name then only changes what will be logged, and creates share entries.

use std::pin::pin;

use futures_util::future::poll_immediate;
use weir_core::{Name, Over, Shape};
use weir_node::awaiting::Place;
use weir_rules::FileCommit;
use weir_tasks::{Start, Terms};

use crate::calls::access::Access;
use crate::calls::ahead::file;
use crate::calls::call::Call;
use crate::calls::caller::places;
use crate::calls::lookup::found::{self, Found};
use crate::calls::names::rename;
use crate::calls::write::new_generation;
use crate::error::{Result, Why};
use crate::growing::file::Hold;

/// `None` unless it is one of a quick series of such files.
pub(crate) async fn start_small(
    call: &Call,
    place: &Place,
    mode: u16,
    access: Access,
) -> Result<Option<Hold>> {
    let (node, task, unlogged) = (&call.fs.node, &call.process().task, &call.fs.unlogged);
    let (terms, attempt) = (call.terms(&place.path), task.identity.attempt);
    let is_own_and_free = || {
        node.try_look(place.dir, |view| {
            view.info().maker == attempt && !view.info().fired && view.get(&place.name).is_none()
        })
    };
    // Whoever takes a lock next is owed all that was done under it.
    let may = access.may_go_ahead()
        && attempt.is_some()
        && is_private(&terms)
        && !task.locks.holds(|_| true)
        && is_own_and_free() == Some(true)
        && unlogged.is_in_series()
        && unlogged.has_room();
    if !may {
        return Ok(None);
    }
    new_generation::check_growing(call, &place.path)?;
    let writer = node.begin(place.dir, terms.shape, task.rank).await;
    let create = file::create_ahead(call, &writer, place, mode, Over::Nothing);
    let hold = new_generation::follow(
        call,
        writer.clone(),
        place.clone(),
        &create.entry(),
        terms,
        Start::Empty,
    );
    let (pending, named) =
        (unlogged.add(&place.path, false, task.key), hold.growing().named.clone());
    let expects_rename = unlogged.has_just_renamed(task.key);
    let before = unlogged.keep_back(&pending, create, named.clone());
    file::go_ahead(call, &hold, pending.clone(), async move {
        pending.is_due(expects_rename).await;
        // In order, since the last file may tell others that the rest are there.
        if let Some(before) = before {
            before.sent().await;
        }
        let create = pending.take_create();
        let mut logged = pin!(writer.log_create(create));
        let at_once = poll_immediate(&mut logged).await;
        pending.note_sent();
        let logged = if let Some(logged) = at_once { logged } else { logged.await };
        let place = named.place();
        logged.map_err(|refusal| Why::from(refusal).at(&place.path)).map(|entry| (place, entry))
    });
    Ok(Some(hold))
}

/// One of the caller's own files, if its create is still kept back.
pub(crate) fn find_kept_back(call: &Call, path: &Name) -> Option<Found> {
    let named = call.fs.unlogged.get(path)?.kept_back_file(call.process().task.key)?;
    Some(found::found(call, named.place(), &named.last_entry(), 0))
}

pub(crate) async fn rename_ahead(
    call: &Call,
    from: (u64, Name),
    to: (u64, Name),
    no_replace: bool,
) -> Result<()> {
    match from.0 == to.0 && rename_kept_back(call, from.0, &from.1, &to.1, no_replace).is_some() {
        true => Ok(()),
        false => call.in_order(rename::rename(call, from, to, no_replace)).await,
    }
}

fn rename_kept_back(call: &Call, dir: u64, from: &Name, to: &Name, no_replace: bool) -> Option<()> {
    let (dir, unlogged) = (places::dir_path(call, dir)?, &call.fs.unlogged);
    unlogged.note_rename(call.process().task.key);
    let pending = unlogged.get(&dir.join(from))?;
    let named = pending.kept_back_file(call.process().task.key)?;
    let place = Place { dir: named.dir(), name: to.clone(), path: dir.join(to) };
    let terms = Some(call.terms(&place.path)).filter(is_private)?;
    let hold = call.fs.growing_here(&named.last_entry())?.hold()?;
    call.fs.node.try_look(place.dir, |view| view.get(to).is_none())?.then_some(())?;
    unlogged.rename(&pending, place, if no_replace { Over::Nothing } else { Over::Anything })?;
    hold.growing().set_terms(terms);
    Some(())
}

fn is_private(terms: &Terms) -> bool {
    terms.commit == FileCommit::Exit && terms.shape == Shape::default()
}
