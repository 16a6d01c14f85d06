//! Reading what survives of a failed generation. It is rare, so it is simple rather than fast.

use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::OnceCell;
use weir_core::{GenId, Incarnation, NodeId};
use weir_data_logic::Host;
use weir_data_logic::message::{FRAME_BYTES, MAX_FILE_BYTES};
use weir_store::{Blob, Damaged};

use crate::ReadError;
use crate::files::Files;
use crate::wire::Remains;

pub struct Salvage {
    holders: Vec<Incarnation>,
    /// The node with the latest. Two copies of a file that was rewritten in place must not be mixed.
    chosen: OnceCell<NodeId>,
}

impl Salvage {
    pub fn new(holders: Vec<Incarnation>) -> Self {
        Self { holders, chosen: OnceCell::new() }
    }

    pub async fn read(
        &self,
        files: &Arc<Files>,
        id: GenId,
        offset: u64,
        len: usize,
    ) -> Result<Vec<u8>, ReadError> {
        let node = *self.chosen.get_or_try_init(|| self.choose(files, id)).await?;
        let mut bytes = Vec::new();
        while bytes.len() < len {
            let at = offset.saturating_add(bytes.len() as u64).min(MAX_FILE_BYTES);
            let wanted = FRAME_BYTES.min(len - bytes.len()) as u32;
            let remains = ask(files, node, id, at, wanted).await.ok_or(ReadError::Lost)?;
            if remains.bytes.is_empty() {
                break;
            }
            bytes.extend(remains.bytes);
        }
        Ok(bytes)
    }

    pub async fn surviving_bytes(&self, files: &Arc<Files>, id: GenId) -> Result<u64, ReadError> {
        let node = *self.chosen.get_or_try_init(|| self.choose(files, id)).await?;
        Ok(ask(files, node, id, 0, 0).await.ok_or(ReadError::Lost)?.extent_bytes)
    }

    async fn choose(&self, files: &Arc<Files>, id: GenId) -> Result<NodeId, ReadError> {
        let probes = self.holders.iter().map(|&holder| async move {
            let remains = ask(files, holder.node(), id, 0, 0).await?;
            Some(((holder == id.home, remains.recency, remains.extent_bytes), holder.node()))
        });
        let best = join_all(probes).await.into_iter().flatten().max();
        best.map(|(_, node)| node).ok_or(ReadError::Lost)
    }
}

pub async fn ask(
    files: &Arc<Files>,
    node: NodeId,
    id: GenId,
    offset: u64,
    len: u32,
) -> Option<Remains> {
    if files.host.net.me() == Some(node) {
        remains(files, id, offset, len).await
    } else {
        files.host.link_to(node).salvage(id, offset, len).await
    }
}

/// What this node has of a generation, up to the first byte that it cannot vouch for.
pub async fn remains(files: &Arc<Files>, id: GenId, offset: u64, len: u32) -> Option<Remains> {
    let weir_data_logic::Remains { blob, len: extent_bytes, recency } =
        files.get(id)?.look(|file| file.remains())?;
    let mut bytes = vec![0; extent_bytes.saturating_sub(offset).min(len.into()) as usize];
    for run in blob.present(offset..offset + bytes.len() as u64) {
        let found = copy_out(&blob, run.start, (run.end - run.start) as usize).await.ok()?;
        bytes[(run.start - offset) as usize..][..found.len()].copy_from_slice(&found);
    }
    let hole_end = blob.hole_end(offset);
    Some(Remains { recency, is_on_disk: blob.is_saved(), extent_bytes, bytes, hole_end })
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
