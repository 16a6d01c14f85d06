//! What is done about a copy that cannot be read back from disk.
//!
//! Its bad pieces are mended from its other holder: giving it up for one would lose the file if the
//! other copy had a bad piece too. It is given up only once that holder has read all of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::{GenId, Generation, Incarnation, NodeId, State, Sum};
use weir_data_logic::Host;
use weir_store::{Blob, PIECE_BYTES};

use crate::host::Server;
use crate::wire::{Message, Reply};

/// A copy on a node that has no room for the piece is made again elsewhere.
const ROOM_LIMIT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);
/// How long the other holder's disk is given.
const DISK_LIMIT: Duration = Duration::from_secs(60);

/// Writes the piece at `start` again: from memory if it is there, and otherwise from the other holder.
pub async fn mend(host: &Server, blob: &Arc<Blob>, sum: Sum, start: u64) -> Option<()> {
    let (id, was_saved) = (blob.id(), blob.is_saved());
    let bytes = match blob.read(start, PIECE_BYTES).await {
        Ok(slices) => slices.iter().flat_map(|slice| slice.iter().copied()).collect(),
        Err(_) => fetch_piece(host, id, sum, start).await?,
    };
    // The change takes this copy out of the index for a moment.
    for node in others(host, id, sum).await.into_iter().flatten().filter(|_| was_saved) {
        put_on_disk_at(host, node, id).await;
    }
    let written = timeout(ROOM_LIMIT, blob.write_all(start, &bytes)).await;
    let is_right = blob.seal() == sum;
    if was_saved && let Err(error) = host.store.save(id, PIECE_BYTES as u64).await {
        tracing::warn!("cannot put generation {id} on disk: {error}");
    }
    written.ok()?.ok()?;
    note_mended(host, id, start);
    is_right.then_some(())
}

/// The same for a generation that has failed, or is a growing stream. Another node may have another
/// version of it, so only bytes that have this copy's own checksums are taken.
pub async fn mend_unfinished(
    host: &Server,
    blob: &Arc<Blob>,
    of: &Generation,
    start: u64,
    is_whole: impl Fn() -> bool,
) -> Option<()> {
    let (id, was_saved, vouched) = (of.id, blob.is_saved(), blob.vouched());
    let holders = match of.state {
        State::Failed(_) => &of.holders[..],
        State::Growing if of.shape.streamed => std::slice::from_ref(&of.id.home),
        // A write could come between the check of the bytes and their use.
        _ => return None,
    };
    for node in holders.iter().map(|it| it.node()).filter(|&it| Some(it) != host.net.me()) {
        let theirs = host.link_to(node).salvage(id, start, PIECE_BYTES as u32).await.remains();
        let Some(runs) = theirs.as_ref().and_then(|it| blob.same_as_spilled(start, &it.bytes))
        else {
            continue;
        };
        if was_saved {
            put_on_disk_at(host, node, id).await;
        }
        let mut is_written = true;
        for (offset, bytes) in runs {
            is_written = is_written
                && matches!(timeout(ROOM_LIMIT, blob.write_all(offset, bytes)).await, Ok(Ok(())));
        }
        let is_kept = host.store.get(id).is_some_and(|kept| Arc::ptr_eq(&kept, blob));
        match vouched {
            _ if is_whole() => drop(blob.seal()),
            Some(vouched) if is_kept => host.store.keep_remains(blob, vouched),
            _ => {}
        }
        if was_saved && let Err(error) = host.store.save(id, PIECE_BYTES as u64).await {
            tracing::warn!("cannot put generation {id} on disk: {error}");
        }
        return is_written.then(|| note_mended(host, id, start));
    }
    None
}

fn note_mended(host: &Server, id: GenId, start: u64) {
    host.node.damaged.fetch_add(1, Relaxed);
    tracing::warn!("mended generation {id} at byte {start} from its other holder");
}

/// Whether another holder has read all of its copy back, and has it on disk if this one was.
pub async fn is_sound_elsewhere(host: &Server, blob: &Blob, sum: Sum) -> bool {
    let id = blob.id();
    for node in others(host, id, sum).await.into_iter().flatten() {
        if is_sound_at(host, node, id, sum).await
            && (!blob.is_saved() || put_on_disk_at(host, node, id).await)
        {
            return true;
        }
    }
    false
}

pub async fn is_sound_at(host: &Server, node: NodeId, id: GenId, sum: Sum) -> bool {
    let verified = host.link_to(node).call(|token| Message::Verify { token, id }).await;
    verified.remains().is_some_and(|remains| remains.sum == Some(sum))
}

async fn put_on_disk_at(host: &Server, node: NodeId, id: GenId) -> bool {
    let link = host.link_to(node);
    let reply = link.call(|token| Message::PutOnDisk {
        token,
        id,
        spare_bytes: u64::MAX,
        is_on_a_disk: true,
    });
    timeout(DISK_LIMIT, reply).await.ok().and_then(Reply::remains).is_some_and(|it| it.is_on_disk)
}

/// None unless the catalog has it as committed, and on nodes.
async fn others(host: &Server, id: GenId, sum: Sum) -> Option<Vec<NodeId>> {
    let found = host
        .catalog
        .locate(id)
        .await
        .filter(|it| it.state == State::Committed(sum) && it.rare.stowed.is_none())?;
    let nodes = found.holders.into_iter().map(Incarnation::node);
    Some(nodes.filter(|&node| Some(node) != host.net.me()).collect())
}

/// The other holder may be paused or cut off, so it is given the cluster's timeout. Just after a
/// start, it may not even be listed yet.
async fn fetch_piece(host: &Server, id: GenId, sum: Sum, start: u64) -> Option<Vec<u8>> {
    let len = sum.bytes.saturating_sub(start).min(PIECE_BYTES as u64);
    let patience = host.net.settings().timeout();
    let deadline = Instant::now() + patience;
    while Instant::now() < deadline {
        let others = others(host, id, sum).await?;
        if others.is_empty() && !host.node.may_be_starting(host.now()) {
            return None;
        }
        let mut unreadable = 0;
        for &node in &others {
            match host.link_to(node).salvage(id, start, len as u32).await {
                Reply::Has(it) if (it.extent_bytes, it.bytes.len() as u64) == (sum.bytes, len) => {
                    return Some(it.bytes);
                }
                Reply::Unreadable => unreadable += 1,
                _ => {}
            }
            if unreadable == others.len() {
                return None;
            }
        }
        sleep(RETRY).await;
    }
    None
}
