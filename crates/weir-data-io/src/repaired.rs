//! Putting repaired copies on disk at once, since the copies that they replace may have been on one.
//!
//! A copy is listed as soon as it is whole, and its file counts as short of one until the disk has had
//! it. It goes beyond the allowance only if a file that was on a disk would otherwise be on none.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{sleep, timeout};
use weir_core::{Copies, GenId, Incarnation, Sum};
use weir_data_logic::RepairError;

use crate::files::{Arrival, Files};
use crate::holders::ask;
use crate::wire::Reply;

/// How long the nodes that a copy came from are given to say where theirs are.
const PATIENCE: Duration = Duration::from_secs(5);
/// The most that goes to disk together, unless one file is larger. An `fsync` may wait behind it.
const BATCH_BYTES: u64 = 16 << 20;
const BATCH_FILES: u64 = 64;
const RETRY: Duration = Duration::from_secs(1);

pub async fn fetch(
    files: &Arc<Files>,
    id: GenId,
    sum: Sum,
    from: Vec<Incarnation>,
    copies: Copies,
) -> Result<(), RepairError> {
    // A copy that is only being moved stays where it was until its successors are as safe.
    let coming = files.arrivals.expect(!copies.are_met_by(from.len()));
    files.fetch_copy(id, sum, from.clone()).await?;
    let theirs = from.iter().map(async |holder| {
        timeout(PATIENCE, ask(files, holder.node(), id, 0, 0)).await.ok().and_then(Reply::remains)
    });
    let theirs = Vec::from_iter(join_all(theirs).await.into_iter().flatten());
    let was_on_disk = theirs.is_empty() || theirs.iter().any(|it| it.was_on_disk);
    files.host.store.get(id).filter(|_| was_on_disk).inspect(|blob| blob.note_other_disk());
    coming.came(id, was_on_disk && !theirs.iter().any(|it| it.is_on_disk));
    Ok(())
}

pub async fn run(files: Arc<Files>) {
    let store = &files.host.store;
    let save = async |arrival: Arrival| {
        let Arrival { id, is_owed, .. } = arrival;
        if let Err(error) = store.save(id, if is_owed { u64::MAX } else { 0 }).await {
            tracing::warn!("cannot put generation {id} on disk: {error}");
        }
        let is_done =
            !is_owed || store.get(id).is_none_or(|blob| blob.is_saved() || blob.sum().is_none());
        match is_done {
            true => files.arrivals.done(arrival),
            false => files.arrivals.put_back(arrival),
        }
        is_done
    };
    loop {
        let mut bytes = 0;
        let batch = files.arrivals.take(|id| {
            bytes += store.get(id).map_or(0, |it| it.len()).max(BATCH_BYTES / BATCH_FILES);
            bytes <= BATCH_BYTES
        });
        if !join_all(batch.await.into_iter().map(save)).await.contains(&true) {
            sleep(RETRY).await;
        }
    }
}
