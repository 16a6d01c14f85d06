//! Looking for deadlocks through room, and giving a writer in one `ENOSPC`.
//!
//! A node that stands still asks all others which files their waiting tasks keep. If those fill it, it
//! says so. It acts once they do by the word of such nodes alone: any other may yet get room.
//!
//! If what fills it would be freed by a task whose listing waits for the writer, that listing gets
//! `EDEADLK`. So does one that would free nothing, in the end.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use weir_core::NodeId;
use weir_tasks::{Standstill, bound};

use super::{LONGEST_REST, LOOK_EVERY, REST_PER_NODE};
use crate::admin::Ask;
use crate::server::Server;

const SEARCH_AFTER: Duration = Duration::from_secs(5);
/// Until then `weir status` shows the stall, and the writer can still be stopped or its file deleted.
const REFUSE_AFTER: Duration = Duration::from_secs(10);
/// A part of the catalog that is slower than this to show the listers' inputs is tried again.
const WALK_LIMIT: Duration = Duration::from_secs(30);
const LISTING_CAUSE: &str = "a listing waits for all that a step will write, and that step is held up by a \
    full node. Open the inputs by name, give their folders a directory rule, or add the reader to the rule's `poll`";

pub(super) async fn watch(server: Arc<Server>) {
    let (mut searched, mut hopeless) = (Instant::now(), HashMap::new());
    loop {
        sleep(LOOK_EVERY).await;
        let (lasted, is_bound) = (server.mount.stood_still_for(), &server.deadlocks.is_bound);
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        let rest = if hopeless.is_empty() { lasted / 16 } else { LOOK_EVERY };
        if lasted < SEARCH_AFTER {
            is_bound.store(false, Relaxed);
            hopeless.clear();
        } else if searched.elapsed() >= rest.min(LONGEST_REST).max(REST_PER_NODE * nodes) {
            let all = server.ask_everyone(Ask::Standstill, server.standstill()).await;
            is_bound.store(server.mount.is_full_of(&bound(&all, |_| true)), Relaxed);
            let is_sure = server.mount.is_full_of(&bound(&all, |node| node.is_bound));
            if is_sure && server.mount.stood_still_for() >= REFUSE_AFTER {
                server.mount.refuse_largest();
            }
            match is_bound.load(Relaxed) {
                true => hopeless.clear(),
                false => server.end_hopeless_listings(&all, &mut hopeless).await,
            }
            searched = Instant::now();
        }
    }
}

impl Server {
    pub(in crate::server) fn standstill(&self) -> Standstill {
        let is_bound = self.deadlocks.is_bound.load(Relaxed);
        let (tasks, progress) = (self.mount.bindings(), self.mount.progress());
        Standstill { is_bound, tasks, progress }
    }

    /// A listing must have been hopeless at every search for a while, which `since` remembers: the
    /// files that a reader frees go only some time after it has ended.
    async fn end_hopeless_listings(
        &self,
        all: &[Standstill],
        since: &mut HashMap<(NodeId, u64), Instant>,
    ) {
        let listings = timeout(WALK_LIMIT, self.mount.hopeless_listings(all, SEARCH_AFTER)).await;
        let mut listings = listings.unwrap_or_default();
        let dated = |listing| (listing, since.get(&listing).copied().unwrap_or_else(Instant::now));
        *since = listings.iter().copied().map(dated).collect();
        listings.retain(|listing| since[listing].elapsed() >= REFUSE_AFTER - SEARCH_AFTER);
        if self.mount.stood_still_for() >= REFUSE_AFTER {
            self.end_listings_everywhere(Vec::from_iter(listings), LISTING_CAUSE).await;
        }
    }
}
