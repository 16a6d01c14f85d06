//! Looking after what a node has of generations that are not whole: on its disk, and for a node that leaves or is lost.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_core::{GenId, Incarnation, NodeId};
use weir_data_logic::message::FRAME_BYTES;
use weir_data_logic::{Host, Remains};
use weir_store::{Blob, Class, Vouched};

use crate::files::Files;
use crate::holders::{answer, ask};
use crate::wire::{self, Message, Reply};

/// How long a piece of them waits for room.
const ROOM_LIMIT: Duration = Duration::from_secs(10);
/// How long the disk of the node that they come from is given.
const DISK_LIMIT: Duration = Duration::from_secs(60);

/// Has the store treat this node's part of a generation as a copy to save. With `is_over`, no push
/// will go on, so the bytes that an earlier one synced may take the place of a later one's.
pub fn seal(files: &Arc<Files>, id: GenId, is_over: bool) {
    let store = &files.host.store;
    // What a repair has brought so far is part of a file that is whole elsewhere.
    let is_part = |blob: Arc<Blob>| {
        blob.vouched().is_some() || blob.sum().is_none() && blob.class() != Class::Repair
    };
    let Some(file) = store.get(id).is_some_and(is_part).then(|| files.get(id)).flatten() else {
        return;
    };
    file.look(|file| {
        if let Some(Remains { blob, len: len @ 1.., recency }) = file.remains_to_save(&files.host)
            && file.is_kept()
            && file.kept_sum().is_none()
            && (is_over || file.blob().is_some_and(|current| Arc::ptr_eq(current, &blob)))
        {
            // A home's record that no write has undone need not be struck and made again.
            let is_home = files.host.net.me() == Some(id.home.node());
            let standing = blob.vouched().filter(|it| is_home && it.len == len);
            store.keep_remains(&blob, standing.unwrap_or(Vouched { len, recency }));
        }
    });
}

pub fn seal_all(files: &Arc<Files>, is_over: bool) {
    files.host.store.ids().into_iter().for_each(|id| seal(files, id, is_over));
}

/// Takes up the remains that the store has found on its disk.
pub fn restore(files: &Arc<Files>) {
    let store = &files.host.store;
    for blob in store.ids().into_iter().filter_map(|id| store.get(id)) {
        if let Some(Vouched { len, recency }) = blob.vouched() {
            keep(files, Remains { blob, len, recency });
        }
    }
}

fn keep(files: &Arc<Files>, Remains { blob, len, recency }: Remains<crate::host::Server>) {
    files.update(blob.id(), |file, _| {
        if file.keep_remains(Remains { blob: blob.clone(), len, recency }) {
            files.host.store.keep_remains(&blob, Vouched { len, recency });
            files.host.catalog.holding_remains(blob.id());
        }
    });
}

/// See [`crate::Data::fetch_remains`]. A holder that is silent may have the most.
pub async fn fetch(files: &Arc<Files>, id: GenId, holders: &[Incarnation]) -> bool {
    let mut offers = Vec::new();
    for node in holders.iter().map(|holder| holder.node()) {
        match ask(files, node, id, 0, 0).await {
            Reply::Has(theirs) if theirs.extent_bytes > 0 => offers.push((theirs.worth(), node)),
            Reply::Silent => return false,
            _ => {}
        }
    }
    let Some((best, node)) = offers.into_iter().max() else { return true };
    take(files, node, id).await.remains().is_some_and(|ours| ours.worth() >= best)
}

/// Has one more node take this node's remains: one of `first`, or else of a few others, those in
/// another rack first. Not one of `but`.
pub async fn pass_on(
    files: &Arc<Files>,
    id: GenId,
    ours: &wire::Remains,
    first: &[Incarnation],
    but: &[Incarnation],
) -> bool {
    let mut others = files.host.members().to_vec();
    others.retain(|it| {
        files.host.net.me() != Some(it.node()) && !first.contains(it) && !but.contains(it)
    });
    let start = (id.serial >> 16) as usize % others.len().max(1);
    others.rotate_left(start);
    let apart = files.host.second_holders();
    others.sort_by_cached_key(|it| !apart.contains(it));
    for other in first.iter().chain(others.iter().take(3)) {
        let link = files.host.link_to(other.node());
        let taken = link.call(|token| Message::TakeRemains { token, id }).await;
        if taken.remains().is_some_and(|it| it.worth() >= ours.worth()) {
            return true;
        }
    }
    false
}

/// Copies what `from` has of a failed generation, unless this node has as much.
pub async fn take(files: &Arc<Files>, from: NodeId, id: GenId) -> Reply {
    let coming = files.arrivals.expect(true);
    let copy = async {
        let theirs = ask(files, from, id, 0, 0).await.remains()?;
        let ours = answer(files, id, 0, 0).await.remains();
        if ours.as_ref().is_some_and(|ours| ours.worth() >= theirs.worth()) {
            return None;
        }
        let (blob, mut offset) = (files.host.store.detached(id, Class::Repair), 0);
        while offset < theirs.extent_bytes {
            let piece = ask(files, from, id, offset, FRAME_BYTES as u32).await.remains();
            let piece = piece.filter(|piece| piece.worth() == theirs.worth())?;
            if piece.hole_end > offset {
                offset = piece.hole_end;
            } else {
                timeout(ROOM_LIMIT, blob.write_all(offset, &piece.bytes)).await.ok()?.ok()?;
                offset += piece.bytes.len() as u64;
            }
        }
        let was_on_disk = theirs.was_on_disk || ours.as_ref().is_some_and(|it| it.was_on_disk);
        if was_on_disk {
            blob.note_other_disk();
        }
        let mut is_on_disk = theirs.is_on_disk;
        // These take the place of a part that is on disk here.
        if !is_on_disk && ours.is_some_and(|it| it.is_on_disk) {
            let (spare_bytes, is_on_a_disk) = (u64::MAX, true);
            let call = |token| Message::PutOnDisk { token, id, spare_bytes, is_on_a_disk };
            let saved = timeout(DISK_LIMIT, files.host.link_to(from).call(call)).await;
            is_on_disk = saved.ok().and_then(Reply::remains).is_some_and(|it| it.is_on_disk);
        }
        let remains = Remains { blob, len: theirs.extent_bytes, recency: theirs.recency };
        Some((remains, was_on_disk && !is_on_disk))
    };
    if let Some((remains, is_owed)) = copy.await {
        keep(files, remains);
        files.seek_match(id);
        coming.came(id, is_owed);
    }
    answer(files, id, 0, 0).await
}
