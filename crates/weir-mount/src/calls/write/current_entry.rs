//! What has a name, for a caller that is about to change it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use weir_core::{Entry, File, GenId, Kind, Name, Outcome, Query, Request, State};
use weir_node::awaiting::{Place, WANTED_FOR, await_settled, wanting_to_write};
use weir_rules::{FileCommit, FileRule};

use crate::calls::call::Call;
use crate::calls::caller::ancestors;
use crate::error::{Result, Why};
use crate::growing::file::Hold;
use crate::processes::process::Process;
use crate::waits::waiters::Awaited;

/// A commit is logged just after `close` returns, so a file that looks busy gets this long.
pub(crate) const BUSY_GRACE: Duration = Duration::from_millis(500);

/// Longer than a commit is held back, unless its writer's exit status is hidden.
const HAND_OVER_LIMIT: Duration = Duration::from_secs(30);

/// What is at a place once any `close` that came just before has taken effect there.
pub(crate) async fn settled_entry(call: &Call, place: &Place) -> Result<Option<Entry>> {
    loop {
        let entry = call.entry_at(place).await?;
        let Some(growing) = entry.as_ref().and_then(|entry| call.fs.growing_here(entry)) else {
            // A growing file is forgotten once its end is logged, which may have been just now.
            let file = entry.as_ref().and_then(Entry::file);
            let was_growing = file.is_some_and(|file| file.current.state == State::Growing);
            return if was_growing { call.entry_at(place).await } else { Ok(entry) };
        };
        call.wait(&place.path, Awaited::Cluster, growing.await_release()).await?;
        if growing.is_judged() {
            call.wait(&place.path, Awaited::Cluster, growing.ended()).await?;
        }
        if !call.wait(&place.path, Awaited::Cluster, growing.catch_up()).await? {
            return Ok(entry);
        }
    }
}

/// Commits another task's closed file, if it has no rule or a close meets that, before a lock's next
/// holder uses it. That update is finished, and must not depend on how this one ends.
pub(crate) async fn hand_over(call: &Call, to: &Arc<Process>, place: &Place) -> Result<()> {
    let pipeline = call.fs.node.pipeline();
    let is_finished = |rule: &FileRule| rule.commit == FileCommit::Close;
    if !pipeline.file_rule(&place.path).is_none_or(is_finished)
        || !ancestors::is_under_lock(call, to)
    {
        return Ok(());
    }
    let growing = call.entry_at(place).await?.and_then(|entry| call.fs.growing_here(&entry));
    let Some(growing) = growing.filter(|growing| !growing.is_written_by(to)) else { return Ok(()) };
    call.wait(&place.path, Awaited::Cluster, growing.await_release()).await?;
    let deadline = tokio::time::Instant::now() + HAND_OVER_LIMIT;
    // Its commit is held back while its writer may be on its way to a bad end.
    while !growing.is_open() && !growing.is_decided() {
        let now = tokio::time::Instant::now();
        if now >= deadline {
            return Err(Why::Busy.at(&place.path));
        }
        growing.want(now + WANTED_FOR);
        let is_over = tokio::time::timeout(WANTED_FOR / 2, growing.decided_or_open());
        drop(call.wait(&place.path, Awaited::Cluster, is_over).await?);
    }
    if growing.is_decided() {
        call.wait(&place.path, Awaited::Cluster, growing.ended()).await?;
    }
    Ok(())
}

/// As [`free_entry`], for a caller that will write.
pub(crate) async fn writable_entry(call: &Call, place: &Place) -> Result<Option<Entry>> {
    let entry = free_entry(call, place).await?;
    if let Some(entry) = &entry {
        check_single(call, place, entry).await?;
    }
    Ok(entry)
}

/// As [`settled_entry`], but `EBUSY` if another node is writing it.
pub(crate) async fn free_entry(call: &Call, place: &Place) -> Result<Option<Entry>> {
    let deadline = tokio::time::Instant::now() + BUSY_GRACE;
    loop {
        let entry = settled_entry(call, place).await?;
        let generation = match &entry {
            Some(found @ Entry { kind: Kind::File(file), .. })
                if file.current.state == State::Growing
                    && call.fs.growing_here(found).is_none() =>
            {
                file.current.id
            }
            _ => return Ok(entry),
        };
        let settled = await_settled(&call.fs.node, place, generation);
        let settled = tokio::time::timeout_at(
            deadline,
            wanting_to_write(&call.fs.node, &place.path, settled),
        );
        if call.wait(&place.path, Awaited::Cluster, settled).await?.is_err() {
            // Its create may have been answered, here, since the first look.
            if call.fs.growing_files.contains(generation) {
                return Ok(entry);
            } else if !has_ended_here(call, place, generation).await? {
                return Err(Why::Busy.at(&place.path));
            }
        }
    }
}

/// Whether a generation looks like another node's only because it has ended here since the last look.
pub(crate) async fn has_ended_here(call: &Call, place: &Place, id: GenId) -> Result<bool> {
    let grows = |file: &File| file.current.id == id && file.current.state == State::Growing;
    Ok(call.fs.node.incarnation() == Some(id.home)
        && !call.entry_at(place).await?.as_ref().and_then(Entry::file).is_some_and(grows))
}

/// Refuses a change in place of a file that has another name.
pub(crate) async fn check_single(call: &Call, place: &Place, entry: &Entry) -> Result<()> {
    let twins = entry.file().map_or(&[][..], |file| &file.current.rare.twins);
    match named_twins(call, &place.path, twins).await?.is_empty() {
        true => Ok(()),
        false => Err(Why::Linked.at(&place.path)),
    }
}

/// The twins of what is at a place, none of which has a name. Refuses it as [`check_single`] does.
pub(crate) async fn former_twins(call: &Call, place: &Place) -> Result<Vec<GenId>> {
    let Some(entry) = call.entry_at(place).await? else { return Ok(Vec::new()) };
    check_single(call, place, &entry).await?;
    Ok(entry.file().map(|file| file.current.rare.twins.clone()).unwrap_or_default())
}

/// Those of a file's twins that may still have a name. It also lists what a moved one was before it grew again, since a
/// retry may bring that back.
pub(crate) async fn named_twins(call: &Call, path: &Name, twins: &[GenId]) -> Result<Vec<GenId>> {
    if twins.is_empty() {
        return Ok(Vec::new());
    }
    let each = twins.iter().map(|&twin| call.fs.node.call(Request::Query(Query::Locate(twin))));
    let located = call.wait(path, Awaited::Cluster, join_all(each)).await?;
    let is_gone =
        |found: &Option<weir_core::Located>| found.as_ref().is_none_or(|it| !it.is_current);
    let mut twins = twins.to_vec();
    let mut located = located.iter();
    twins.retain(|_| !matches!(located.next(), Some(Ok(Outcome::Located(it))) if is_gone(it)));
    Ok(twins)
}

/// What is at a place. If it grows here, it goes on doing so while the hold lasts.
pub(crate) async fn held_entry(
    call: &Call,
    place: &Place,
    must_be_free: bool,
) -> Result<(Option<Entry>, Option<Hold>)> {
    loop {
        let entry = match must_be_free {
            true => free_entry(call, place).await?,
            false => settled_entry(call, place).await?,
        };
        match entry
            .as_ref()
            .and_then(|entry| call.fs.growing_here(entry))
            .map(|growing| growing.hold())
        {
            Some(None) => {}
            hold => return Ok((entry, hold.flatten())),
        }
    }
}
