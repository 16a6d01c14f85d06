//! Asking holders whether a copy is on their disks, and having one put it there.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::timeout;
use weir_core::{GenId, Incarnation};
use weir_data_logic::Host;

use crate::files::Files;
use crate::salvage::{ask, remains};
use crate::wire::{Message, Remains};

/// A holder that is slower than this to answer is taken to have its copy on disk.
const PATIENCE: Duration = Duration::from_millis(500);

pub async fn is_on_disk(files: &Arc<Files>, id: GenId, holders: &[Incarnation]) -> bool {
    let answers = holders.iter().map(async |holder| {
        let answer = timeout(PATIENCE, ask(files, holder.node(), id, 0, 0)).await;
        answer.map_or(true, |remains| remains.is_some_and(|remains| remains.is_on_disk))
    });
    join_all(answers).await.contains(&true)
}

/// False if no holder has room for it.
pub async fn put_on_disk(
    files: &Arc<Files>,
    id: GenId,
    holders: &[Incarnation],
    spare_bytes: u64,
) -> bool {
    for holder in holders {
        let remains = if files.host.net.me() == Some(holder.node()) {
            put_on_disk_here(files, id, spare_bytes).await
        } else {
            let link = files.host.link_to(holder.node());
            link.call(|token| Message::PutOnDisk { token, id, spare_bytes }).await
        };
        if remains.is_some_and(|remains| remains.is_on_disk) {
            return true;
        }
    }
    false
}

pub async fn put_on_disk_here(files: &Arc<Files>, id: GenId, spare_bytes: u64) -> Option<Remains> {
    if let Err(error) = files.host.store.save(id, spare_bytes).await {
        tracing::warn!("cannot put generation {id} on disk: {error}");
    }
    remains(files, id, 0, 0).await
}
