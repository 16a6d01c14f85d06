//! `unlink` and `rmdir`.

use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use weir_core::{Entry, GenId, Name, Outcome, Query, Request, ShardOp, State, Topic};
use weir_node::awaiting::Place;

use crate::calls::call::Call;
use crate::calls::caller::{notes, places, taking};
use crate::calls::names::{saving, stranded, twin_locks};
use crate::calls::write::current_entry;
use crate::error::{Result, Why};
use crate::fs::Fs;
use crate::waits::waiters::Awaited;

pub(crate) async fn rmdir(call: &Call, parent: u64, name: Name) -> Result<()> {
    let place = places::new_place(call, parent, name).await?;
    let entry = call.entry_at(&place).await?;
    notes::will_remove(call, &place).await?;
    Box::pin(taking::will_remove(call, &place)).await?;
    let removed = call.fs.node.rmdir(place.dir, place.name.clone());
    let removed = call.logged(&place.path, removed).await?;
    removed.map_err(|refusal| Why::from(refusal).at(&place.path))?;
    entry.iter().for_each(|folder| stranded::fail_readers(call, parent, &place, folder));
    deleted(call, &place, entry, &[]).await
}

pub(crate) async fn unlink(call: &Call, parent: u64, name: Name) -> Result<()> {
    let (place, process) = (places::new_place(call, parent, name.clone()).await?, call.process());
    notes::will_remove(call, &place).await?;
    Box::pin(taking::will_remove(call, &place)).await?;
    Box::pin(await_result_elsewhere(call, &place)).await?;
    // Readers that have it open are owed the commit of a file that was closed before this.
    let (entry, _hold) = current_entry::held_entry(call, &place, false).await?;
    let _unlocked = Box::pin(twin_locks::will_remove(call, &place, entry.as_ref())).await?;
    let is_own = entry.as_ref().is_some_and(|entry| process.task.made.has(entry));
    let is_by_writer = is_own && saving::takes_copy(call, &place.path);
    let spared =
        process.task.spared().filter(|_| !call.fs.node.pipeline().is_inside_store(&place.path));
    let sparing = spared.zip(entry.as_ref()).and_then(|(spared, entry)| {
        let may_be_a_peers = process.task.work().is_some_and(|it| !place.path.is_within(&it.path))
            && !process.task.earlier().is_some_and(|it| it.may_have_read(&place.path));
        spared.removal(&call.fs.node, &place, entry, may_be_a_peers, is_by_writer)
    });
    let (sparing, surplus) = sparing.unzip();
    let unlink = sparing.unwrap_or(match is_by_writer {
        true => ShardOp::Retract { dir: place.dir, name },
        false => ShardOp::Unlink { dir: place.dir, name },
    });
    let absent = match call.change(&place, unlink).await? {
        Outcome::Absent(generations) => generations,
        _ => Vec::new(),
    };
    if let Some((spared, surplus)) = process.task.spared().zip(surplus) {
        spared.note_surplus(place.dir, surplus);
    }
    deleted(call, &place, entry, &absent).await
}

/// A result that has met its rule is saved though it is deleted. Only the node that it grows on knows whether it has.
async fn await_result_elsewhere(call: &Call, place: &Place) -> Result<()> {
    let node = &call.fs.node;
    let settle = call.fs.settle_elsewhere.get();
    let Some(settle) = settle.filter(|_| node.pipeline().save_to(&place.path).is_some()) else {
        return Ok(());
    };
    let settled = async {
        node.sync(Topic::Dir(place.dir)).await;
        let entry = node.look(place.dir, |view| view.get(&place.name)).await;
        let growing =
            entry.iter().flat_map(Entry::generations).filter(|it| it.state == State::Growing);
        let homes = growing.map(|it| it.id.home).filter(|&home| Some(home) != node.incarnation());
        join_all(homes.map(|home| settle(home, place.path.clone()))).await;
    };
    call.wait(&place.path, Awaited::Cluster, settled).await
}

async fn deleted(call: &Call, place: &Place, entry: Option<Entry>, absent: &[GenId]) -> Result<()> {
    if let Some(version) = call.fs.node.try_look(place.dir, |view| view.removed_at(&place.name)) {
        call.process().task.made.changed(place.dir, version);
    }
    let Some(entry) = entry else { return Ok(()) };
    removed(call, place, &entry, absent).await;
    saving::unmade(call, place, &entry).await
}

/// Follows the loss of a name, by a removal or a rename over it. The log has said that it has none of `absent`.
pub(crate) async fn removed(call: &Call, place: &Place, entry: &Entry, absent: &[GenId]) {
    if call.logged(&place.path, is_gone(&call.fs, place, entry, absent)).await.unwrap_or(false) {
        unlinked(&call.fs, place, entry);
        call.process().task.missing.forget(|| place.path.clone());
        untwin(call, place, entry).await;
    }
}

/// Tells the twins of a file that has lost its name.
async fn untwin(call: &Call, place: &Place, entry: &Entry) {
    let Some(gone) = entry.file().map(|file| &file.current) else { return };
    call.fs.sharing.note_removed_twin(entry.inode, &gone.rare.twins);
    // The log no longer knows those that have lost their own names, and that the task still has open.
    for handle in call.fs.sharing.handles_of(call.process().task.key) {
        let named = &handle.file.named;
        if named.unlinked.load(Relaxed)
            && let weir_core::Kind::File(file) = &mut named.last_seen.lock().1.kind
        {
            file.current.rare.twins.retain(|&twin| twin != gone.id);
        }
    }
    if !gone.rare.twins.is_empty() {
        let each = gone.rare.twins.iter().map(|&generation| {
            let op = ShardOp::Twin { generation, twin: gone.id, is_linked: false };
            call.fs.node.call(Request::Shard(generation.shard(), op))
        });
        // A twin that is not told finds out when it is written.
        drop(call.logged(&place.path, join_all(each)).await);
    }
}

/// Asks the log whether `entry` has gone with its name. It is from this node's view, and another node
/// may have moved it away in time.
async fn is_gone(fs: &Fs, place: &Place, entry: &Entry, absent: &[GenId]) -> bool {
    // Only its home can move a growing file.
    let Some(file) = entry.file().filter(|_| fs.growing_here(entry).is_none()) else { return true };
    if absent.contains(&file.current.id) {
        return true;
    }
    match fs.node.call(Request::Query(Query::Locate(file.current.id))).await {
        Ok(Outcome::Located(found)) => {
            found.is_none_or(|it| !it.is_current && it.path == place.path)
        }
        _ => false,
    }
}

/// What is open of it lives on as scratch space, until it is closed. A file that the log keeps behind
/// its successor grows on.
fn unlinked(fs: &Fs, place: &Place, entry: &Entry) {
    let growing = fs.growing_here(entry);
    let is_displaced = growing.as_ref().is_some_and(|growing| {
        let now = fs.node.try_look(place.dir, |view| view.get(&place.name)).flatten();
        let is_displaced = now.is_some_and(|now| now.record(growing.id).is_some());
        growing.is_displaced.store(is_displaced, Relaxed);
        growing.note_taken();
        is_displaced
    });
    fs.inodes.named(place.clone(), entry).unlinked.store(true, Relaxed);
    growing.filter(|_| !is_displaced).inspect(|growing| growing.delete());
}
