//! Reading the copies on disk back in the background, so that damage is found while another copy is left.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::files::Files;

/// The least rest between two passes. It is ten times the last pass if that is longer, up to the most.
const REST: Duration = Duration::from_secs(20);
const MOST_REST: Duration = Duration::from_secs(3600);
const BYTES_PER_S: f64 = 16e6;
/// On a busy disk it takes no more than one part in this many of the time.
const SHARE: u32 = 10;

pub async fn run(files: Arc<Files>) {
    let mut rest = REST;
    loop {
        sleep(rest).await;
        let began = Instant::now();
        for id in files.host.store.ids() {
            check(&files, id).await;
        }
        rest = (began.elapsed() * 10).clamp(REST, MOST_REST);
    }
}

/// It does not keep the blob while it rests, since a copy that is dropped must give its room back.
async fn check(files: &Arc<Files>, id: weir_core::GenId) {
    let kept = || files.host.store.get(id);
    tokio::task::coop::consume_budget().await;
    for start in kept().map(|blob| blob.pieces_on_disk()).unwrap_or_default() {
        let (began, Some(blob)) = (Instant::now(), kept()) else { return };
        let Ok(bytes) = blob.check_piece(start).await else {
            if let Some(file) = files.get(id) {
                file.scrub(&blob).await;
            }
            return;
        };
        drop(blob);
        sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_S).max(began.elapsed() * SHARE))
            .await;
    }
    files.unreadable.lock().remove(&id);
}
