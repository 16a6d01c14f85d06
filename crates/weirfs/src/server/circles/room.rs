//! Looking for circles through room, and giving a writer in one `ENOSPC`.
//!
//! A node that stands still asks all others which files their waiting tasks keep. If those fill it, it
//! says so. It acts once they do by the word of such nodes alone: any other may yet get room.
//!
//! If what fills it would be freed by a task whose listing waits for the writer, that listing gets
//! `EDEADLK`. To list what is there so far would pass a part of the inputs for all of them.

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
        let (lasted, is_bound) = (server.mount.stood_still_for(), &server.circles.is_bound);
        let nodes = server.node.roster(|roster| roster.members.len() as u32);
        if lasted < SEARCH_AFTER {
            is_bound.store(false, Relaxed);
            hopeless.clear();
        } else if searched.elapsed() >= (lasted / 8).min(LONGEST_REST).max(REST_PER_NODE * nodes) {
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
        let is_bound = self.circles.is_bound.load(Relaxed);
        Standstill { is_bound, tasks: self.mount.bindings(), progress: self.mount.progress() }
    }

    /// A listing must have been hopeless at every search for a while, which `since` remembers: the
    /// files that a reader frees go only some time after it has ended.
    async fn end_hopeless_listings(
        &self,
        all: &[Standstill],
        since: &mut HashMap<(NodeId, u64), Instant>,
    ) {
        let listings = timeout(WALK_LIMIT, self.mount.hopeless_listings(all, SEARCH_AFTER)).await;
        let dated = |listing| (listing, since.get(&listing).copied().unwrap_or_else(Instant::now));
        *since = listings.unwrap_or_default().into_iter().map(dated).collect();
        let due = since.iter().filter(|(_, at)| at.elapsed() >= REFUSE_AFTER - SEARCH_AFTER);
        let due = Vec::from_iter(due.map(|(&listing, _)| listing));
        if !due.is_empty() && self.mount.stood_still_for() >= REFUSE_AFTER {
            self.end_listings(&due);
            self.ask_everyone(Ask::EndListings(due), ()).await;
        }
    }

    pub(in crate::server) fn end_listings(&self, listings: &[(NodeId, u64)]) {
        let own = listings.iter().filter(|(node, _)| *node == self.node.spec().id);
        if own.filter(|(_, request)| self.mount.break_circle(*request, LISTING_CAUSE)).count() > 0 {
            self.circles.tell(LISTING_CAUSE, "The listing");
        }
    }
}
