//! Looking for circles through room, and giving a writer in one `ENOSPC`.
//!
//! A node that stands still asks all others which files their waiting tasks keep. If those fill it, it
//! says so. It acts once they do by the word of such nodes alone: any other may yet get room.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use weir_tasks::{Standstill, bound};

use super::{LONGEST_REST, LOOK_EVERY, REST_PER_NODE};
use crate::admin::Ask;
use crate::server::Server;

const SEARCH_AFTER: Duration = Duration::from_secs(5);
/// Until then `weir status` shows the stall, and the writer can still be stopped or its file deleted.
const REFUSE_AFTER: Duration = Duration::from_secs(10);

pub(super) async fn watch(server: Arc<Server>) {
    let mut searched = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let (lasted, is_bound) = (server.mount.stood_still_for(), &server.circles.is_bound);
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        if lasted < SEARCH_AFTER {
            is_bound.store(false, Relaxed);
        } else if searched.elapsed() >= (lasted / 8).min(LONGEST_REST).max(REST_PER_NODE * nodes) {
            let all = server.ask_everyone(Ask::Standstill, server.standstill()).await;
            is_bound.store(server.mount.is_full_of(&bound(&all, |_| true)), Relaxed);
            let is_sure = server.mount.is_full_of(&bound(&all, |node| node.is_bound));
            if is_sure && server.mount.stood_still_for() >= REFUSE_AFTER {
                server.mount.refuse_largest();
            }
            searched = Instant::now();
        }
    }
}

impl Server {
    pub(in crate::server) fn standstill(&self) -> Standstill {
        Standstill { is_bound: self.circles.is_bound.load(Relaxed), tasks: self.mount.bindings() }
    }
}
