//! Mending a few damaged pieces of a copy from its other holder.
//!
//! Giving a copy up for one bad piece would lose the file if the other copy had a bad piece too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_core::{GenId, Incarnation, State, Sum};
use weir_data_logic::Host;
use weir_store::{Blob, Damaged, MAX_CALL_BYTES, PIECE_BYTES, Slices};

use crate::host::Server;

/// A copy on a node that has no room for the piece is made again elsewhere.
const ROOM_LIMIT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);
const PIECE: u64 = PIECE_BYTES as u64;

/// `may_mend` is asked about each damaged piece, and gives the copy's sum.
pub async fn mend_and_read(
    host: &Server,
    may_mend: impl Fn(u64) -> Option<Sum>,
    blob: &Arc<Blob>,
    offset: u64,
    len: usize,
) -> Result<Slices, Damaged> {
    let end = offset + len.min(MAX_CALL_BYTES) as u64;
    for start in (offset / PIECE * PIECE..end).step_by(PIECE_BYTES) {
        if let Err(damage) = blob.read(start, PIECE_BYTES).await {
            let Some(sum) = may_mend(start) else { return Err(damage) };
            mend(host, blob, sum, start).await.ok_or(damage)?;
        }
    }
    blob.read(offset, len).await
}

async fn mend(host: &Server, blob: &Arc<Blob>, sum: Sum, start: u64) -> Option<()> {
    let bytes = fetch_piece(host, blob.id(), sum, start).await?;
    timeout(ROOM_LIMIT, blob.write_all(start, &bytes)).await.ok()?.ok()?;
    host.node.damaged.fetch_add(1, Relaxed);
    tracing::warn!("mended generation {} at byte {start} from its other holder", blob.id());
    (blob.seal() == sum).then_some(())
}

/// The other holder may be paused or cut off, so it is given the cluster's timeout. Just after a
/// start, it may not even be listed yet.
async fn fetch_piece(host: &Server, id: GenId, sum: Sum, start: u64) -> Option<Vec<u8>> {
    let len = sum.bytes.saturating_sub(start).min(PIECE);
    let ask = async |node, len: u64| {
        let remains = host.link_to(node).salvage(id, start, len as u32).await?;
        let is_whole = (remains.extent_bytes, remains.bytes.len() as u64) == (sum.bytes, len);
        is_whole.then_some(remains.bytes)
    };
    let patience = host.net.settings().timeout();
    let deadline = Instant::now() + patience;
    while Instant::now() < deadline {
        let found = host.catalog.locate(id).await;
        let holders = found.filter(|found| found.state == State::Committed(sum))?.holders;
        let mut others: Vec<_> = holders.into_iter().map(Incarnation::node).collect();
        others.retain(|&node| Some(node) != host.net.me());
        if others.is_empty() && host.started_at.elapsed() >= patience {
            return None;
        }
        for node in others {
            // One that answers for no bytes and not for the piece has the same damage.
            if ask(node, 0).await.is_some() {
                if let Some(bytes) = ask(node, len).await {
                    return Some(bytes);
                } else if ask(node, 0).await.is_some() {
                    return ask(node, len).await;
                }
            }
        }
        sleep(RETRY).await;
    }
    None
}
