//! Asking a node, which may be this one, about its copy.

use std::sync::Arc;

use weir_core::{GenId, NodeId};
use weir_data_logic::Host;
use weir_store::{Blob, Class, Damaged};

use crate::files::Files;
use crate::wire::{Message, Remains, Reply};

pub async fn ask(files: &Arc<Files>, node: NodeId, id: GenId, offset: u64, len: u32) -> Reply {
    if files.host.net.me() == Some(node) {
        answer(files, id, offset, len).await
    } else {
        files.host.link_to(node).salvage(id, offset, len).await
    }
}

/// What this node has of a generation, up to the first byte that it cannot vouch for.
pub async fn answer(files: &Arc<Files>, id: GenId, offset: u64, len: u32) -> Reply {
    let found = files.get(id).and_then(|it| it.look(|it| Some((it.remains()?, it.kept_sum()))));
    let Some((weir_data_logic::Remains { blob, len: extent_bytes, recency }, sum)) = found else {
        return Reply::Absent;
    };
    let mut bytes = vec![0; extent_bytes.saturating_sub(offset).min(len.into()) as usize];
    let end = offset + bytes.len() as u64;
    for run in blob.present(offset..end) {
        let Ok(found) = copy_out(&blob, run.start, (run.end - run.start) as usize).await else {
            return Reply::Unreadable;
        };
        bytes[(run.start - offset) as usize..][..found.len()].copy_from_slice(&found);
    }
    let (is_on_disk, hole_end) = (blob.is_saved(), blob.hole_end(offset));
    let (is_repair, was_on_disk) = (blob.class() == Class::Repair, blob.has_been_on_a_disk());
    Reply::Has(Remains {
        recency,
        is_on_disk,
        was_on_disk,
        is_repair,
        extent_bytes,
        bytes,
        hole_end,
        sum,
    })
}

/// As [`ask`] for no bytes, once the node has read back all that the copy has on disk.
pub async fn verify(files: &Arc<Files>, node: NodeId, id: GenId) -> Reply {
    if files.host.net.me() == Some(node) {
        verify_here(files, id).await
    } else {
        files.host.link_to(node).call(|token| Message::Verify { token, id }).await
    }
}

pub async fn verify_here(files: &Arc<Files>, id: GenId) -> Reply {
    let Some(file) = files.get(id) else { return Reply::Absent };
    let Some(remains) = file.look(|file| file.remains()) else { return Reply::Absent };
    if remains.blob.check().await.is_err() {
        file.start_scrub(remains.blob);
        return Reply::Unreadable;
    }
    // Two holders that each vouched for a copy in doubt could both give theirs up.
    if file.is_in_doubt() {
        return Reply::Unreadable;
    }
    answer(files, id, 0, 0).await
}

/// Up to `len` bytes, as far as the blob has them.
pub async fn copy_out(blob: &Arc<Blob>, offset: u64, len: usize) -> Result<Vec<u8>, Damaged> {
    let mut bytes = Vec::new();
    while bytes.len() < len {
        let slices = blob.read(offset + bytes.len() as u64, len - bytes.len()).await?;
        if slices.is_empty() {
            break;
        }
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
    }
    Ok(bytes)
}
