//! Moving other nodes' files off a node whose own writers are stalled.
//!
//! Repairs and second copies go to a full node when there is no other. Once there is, they move on.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{GenId, Input};
use weir_store::{Class, Room};

use crate::Node;

const REST: Duration = Duration::from_millis(250);
/// The most copies that are offered at once.
const MOST_OFFERED: usize = 1024;
/// The largest copies are offered first, and after this long the smallest, since those may fit nowhere.
const TURN: Duration = Duration::from_secs(10);

impl Node {
    pub(crate) async fn seek_relief(self) {
        let (mut stalled_since, mut rest) = (None, REST);
        loop {
            if stalled_since.is_none() {
                self.0.store.any_stall().await;
            }
            sleep(rest).await;
            let began = Instant::now();
            if !self.stalled_for_room().is_empty() {
                let turns =
                    (began - *stalled_since.get_or_insert(began)).as_secs() / TURN.as_secs();
                self.0.shell.input(Input::Crowding(self.crowding(turns.is_multiple_of(2))));
            } else if stalled_since.take().is_some() {
                self.0.shell.input(Input::Crowding(Vec::new()));
            }
            rest = REST.max(began.elapsed() * 10);
        }
    }

    /// Enough of the whole copies of others' files that this node would not be crowded without them.
    fn crowding(&self, largest_first: bool) -> Vec<GenId> {
        let store = &self.0.store;
        let blobs = store.ids().into_iter().filter(|id| id.home.node() != self.spec().id);
        let blobs = blobs.filter_map(|id| store.get(id)).filter(|blob| {
            blob.class() != Class::Cache && blob.sum().is_some() && blob.vouched().is_none()
        });
        let mut copies = Vec::from_iter(blobs.map(|blob| (blob.stored_bytes(), blob.id())));
        copies.retain(|&(bytes, _)| bytes > 0);
        copies.sort_unstable();
        if largest_first {
            copies.reverse();
        }
        let mut room = self.room();
        let needed = copies.into_iter().take(MOST_OFFERED).take_while(|&(bytes, _)| {
            let without = Room { kept_bytes: room.kept_bytes.saturating_sub(bytes), ..room };
            std::mem::replace(&mut room, without).is_crowded_by(0)
        });
        needed.map(|(_, id)| id).collect()
    }
}
