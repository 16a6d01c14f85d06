//! Reading spilled bytes, and mending a few damaged pieces of a copy from its other holder.
//!
//! Giving a copy up for one bad piece would lose the file if the other copy had a bad piece too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::timeout;
use weir_core::{State, Sum};
use weir_store::{Blob, Damaged, MAX_CALL_BYTES, PIECE_BYTES, Slices};

use crate::file::File;

/// A copy with more damaged pieces than this is on a bad disk, and is made again elsewhere.
const MAX_PIECES: usize = 16;
/// So is one on a node that has no room for the piece.
const ROOM_LIMIT: Duration = Duration::from_secs(5);
const PIECE: u64 = PIECE_BYTES as u64;

/// As [`Blob::read`], but it fails only for damage that cannot be mended.
pub async fn read(
    file: &Arc<File>,
    blob: &Arc<Blob>,
    offset: u64,
    len: usize,
) -> Result<Slices, Damaged> {
    if let Ok(slices) = blob.read(offset, len).await {
        return Ok(slices);
    }
    let is_first = file.lock().copy.as_ref().is_some_and(|copy| copy.mended.is_empty());
    let slices = mend_and_read(file, blob, offset, len).await?;
    if is_first {
        file.engine.spawn(scrub(file.clone(), blob.clone()));
    }
    Ok(slices)
}

/// Looks for more damage while the other holder is known to be there.
async fn scrub(file: Arc<File>, blob: Arc<Blob>) {
    let runs = blob.present(0..blob.len());
    for offset in runs.into_iter().flat_map(|run| run.step_by(PIECE_BYTES)) {
        if mend_and_read(&file, &blob, offset, PIECE_BYTES).await.is_err() {
            return file.update(|state| state.found_damaged(&file, &blob));
        }
    }
}

async fn mend_and_read(
    file: &File,
    blob: &Arc<Blob>,
    offset: u64,
    len: usize,
) -> Result<Slices, Damaged> {
    let end = offset + len.min(MAX_CALL_BYTES) as u64;
    for start in (offset / PIECE * PIECE..end).step_by(PIECE_BYTES) {
        if let Err(damage) = blob.read(start, PIECE_BYTES).await {
            mend(file, blob, start).await.ok_or(damage)?;
        }
    }
    blob.read(offset, len).await
}

async fn mend(file: &File, blob: &Arc<Blob>, start: u64) -> Option<()> {
    let sum = admit(file, blob, start)?;
    let bytes = fetch_piece(file, sum, start).await?;
    timeout(ROOM_LIMIT, blob.write_all(start, &bytes)).await.ok()?.ok()?;
    file.engine.counts.damaged.fetch_add(1, Relaxed);
    tracing::warn!("mended generation {} at byte {start} from its other holder", file.id);
    (blob.seal() == sum).then_some(())
}

/// Counts a damaged piece. Gives the copy's sum, if it is a whole one and worth mending.
fn admit(file: &File, blob: &Arc<Blob>, start: u64) -> Option<Sum> {
    let mut state = file.lock();
    let copy = state.copy.as_mut().filter(|copy| Arc::ptr_eq(&copy.blob, blob))?;
    let sum = copy.sum()?;
    if !copy.mended.contains(&start) {
        copy.mended.push(start);
    }
    (copy.mended.len() <= MAX_PIECES).then_some(sum)
}

async fn fetch_piece(file: &File, sum: Sum, start: u64) -> Option<Vec<u8>> {
    let (engine, len) = (&file.engine, sum.bytes.saturating_sub(start).min(PIECE));
    let found = engine.catalog.locate(file.id).await;
    for holder in found.filter(|found| found.state == State::Committed(sum))?.holders {
        if Some(holder.node()) != engine.net.me()
            && let Some(remains) =
                engine.link_to(holder.node()).salvage(file.id, start, len as u32).await
            && (remains.extent_bytes, remains.bytes.len() as u64) == (sum.bytes, len)
        {
            return Some(remains.bytes);
        }
    }
    None
}
