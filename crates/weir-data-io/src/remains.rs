//! Looking after what a node has of generations that are not whole: on its disk, and for a node that leaves or is lost.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_core::{GenId, Incarnation, NodeId};
use weir_data_logic::Remains;
use weir_data_logic::message::FRAME_BYTES;
use weir_store::{Blob, Class, Vouched};

use crate::files::Files;
use crate::holders::{answer, ask};
use crate::wire::Reply;

/// How long a piece of them waits for room.
const ROOM_LIMIT: Duration = Duration::from_secs(10);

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
        if let Some(Remains { blob, len: len @ 1.., recency }) = file.remains()
            && file.is_kept()
            && file.kept_sum().is_none()
            && (is_over || file.blob().is_some_and(|current| Arc::ptr_eq(current, &blob)))
        {
            store.keep_remains(&blob, Vouched { len, recency });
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

/// Copies what `from` has of a failed generation, unless this node has as much.
pub async fn take(files: &Arc<Files>, from: NodeId, id: GenId) -> Reply {
    let copy = async {
        let theirs = ask(files, from, id, 0, 0).await.remains()?;
        let ours = answer(files, id, 0, 0).await.remains();
        if ours.is_some_and(|ours| ours.worth() >= theirs.worth()) {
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
        Some(Remains { blob, len: theirs.extent_bytes, recency: theirs.recency })
    };
    copy.await.into_iter().for_each(|remains| keep(files, remains));
    answer(files, id, 0, 0).await
}
