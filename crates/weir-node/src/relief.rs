//! Moving committed files off a node whose writers are stalled, to nodes that have room.
//!
//! Other nodes' files go first, and then its own. A copy goes only once its successor is as safe.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_core::{GenId, Input, MIN_NODES};
use weir_store::{Class, Room, Shortage};

use crate::Node;

const REST: Duration = Duration::from_millis(250);
/// The most copies that are offered at once.
const MOST_OFFERED: usize = 1024;
/// After this long the copies are offered in the opposite order, since the first may fit nowhere.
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
                let rank = self.admitted_rank();
                let copies = self.crowding(rank, turns.is_multiple_of(2));
                self.0.shell.input(Input::Crowding(copies, rank.unwrap_or(0)));
            } else if stalled_since.take().is_some() {
                self.0.shell.input(Input::Crowding(Vec::new(), 0));
            }
            rest = REST.max(began.elapsed() * 10);
        }
    }

    /// The latest among the stalled writers, unless an overflow is to make room for them. One that
    /// admission holds back has none, or later scans would fill the cluster with the files that it moved.
    fn admitted_rank(&self) -> Option<u8> {
        let stalls = self.0.store.stalls().into_iter().filter(|it| it.lacks == Shortage::Room);
        let room = self.room();
        let is_next = |id| self.0.store.get(id).is_some_and(|blob| blob.is_next());
        let ranks = stalls.filter_map(|it| match it.class {
            Class::Home { rank } if !room.holds_back(rank, is_next(it.generation)) => {
                Some(rank.min(room.ranks.last_writer))
            }
            _ => None,
        });
        ranks.max().filter(|_| !self.has_overflow())
    }

    /// Enough of the whole copies here that this node would not be crowded without them. With no `rank`,
    /// only those of other nodes' files. Likewise in the smallest cluster, where a full node's second
    /// copies have half filled the others already.
    fn crowding(&self, rank: Option<u8>, largest_first: bool) -> Vec<GenId> {
        let store = &self.0.store;
        let is_own = |id: GenId| id.home.node() == self.spec().id;
        let may_move_own = rank.is_some() && self.roster(|it| it.staying().count()) > MIN_NODES;
        let may_move = |&id: &GenId| !is_own(id) || may_move_own && !self.0.data.is_writing(id);
        let blobs = store.ids().into_iter().filter(may_move).filter_map(|id| store.get(id)).filter(
            |blob| blob.class() != Class::Cache && blob.sum().is_some() && blob.vouched().is_none(),
        );
        let mut copies = Vec::from_iter(blobs.map(|blob| (blob.stored_bytes(), blob.id())));
        copies.retain(|&(bytes, _)| bytes > 0);
        copies.sort_unstable();
        if largest_first {
            copies.reverse();
        }
        copies.sort_by_key(|&(_, id)| is_own(id) == largest_first);
        let mut room = self.room();
        let needed = copies.into_iter().take(MOST_OFFERED).take_while(|&(bytes, _)| {
            let without = Room { kept_bytes: room.kept_bytes.saturating_sub(bytes), ..room };
            std::mem::replace(&mut room, without).is_crowded_for(rank.unwrap_or(0), 0)
        });
        needed.map(|(_, id)| id).collect()
    }
}
