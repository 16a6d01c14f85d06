//! Moving this node's copies to the overflow, so that its writers, second copies and repairs find room.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};
use weir_core::{GenId, State};
use weir_store::overflow_rules::{Candidate, choose, excess_bytes, needs_parts};
use weir_store::{Blob, MAX_CALL_BYTES, Shortage};

use super::{AT_ONCE, LOOK_EVERY};
use crate::Node;

const REST: Duration = Duration::from_millis(20);
/// A shard that is slower than this to find a file does not hold up the others' files.
const LOCATE_LIMIT: Duration = Duration::from_millis(500);

impl Node {
    pub(super) async fn make_room(self) {
        let (overflow, mut joined_at) = (self.0.store.overflow(), Instant::now());
        // Those that could not move, such as whole copies that are not committed yet.
        let mut passed_over = FxHashMap::<GenId, Instant>::default();
        loop {
            let (folder, began) = (self.overflow_folder().await, Instant::now());
            passed_over.retain(|_, at| at.elapsed() < LOOK_EVERY);
            let bytes = self.bytes_to_move();
            // A copy with parts is too large to repair, and would be lost with its holders.
            let joins = overflow.part_bytes() > 0 && joined_at.elapsed() > LOOK_EVERY;
            let mut whole = if bytes > 0 || joins { self.whole_copies() } else { Vec::new() };
            whole.retain(|blob| !passed_over.contains_key(&blob.id()));
            let candidates = whole.iter().map(|blob| Candidate {
                id: blob.id(),
                bytes: blob.stored_bytes(),
                was_written_here: blob.id().home.node() == self.spec().id,
            });
            let (mut chosen, is_enough) = choose(candidates.filter(|it| it.bytes > 0), bytes);
            if joins && chosen.is_empty() {
                let with_parts = whole.iter().filter(|blob| blob.has_overflowed());
                chosen = with_parts.take(16 * AT_ONCE).map(|blob| blob.id()).collect();
                joined_at = if chosen.is_empty() { began } else { joined_at };
            }
            drop(whole);
            let rest = REST.max(began.elapsed() * 4);

            let count = chosen.len();
            let moves = stream::iter(chosen).map(|id| self.move_copy(folder, id));
            let moves: Vec<_> = moves.buffer_unordered(AT_ONCE).collect().await;
            let stayed = Vec::from_iter(moves.into_iter().filter_map(Result::err));
            let mut has_moved = stayed.len() < count;
            passed_over.extend(stayed.into_iter().map(|id| (id, Instant::now())));

            if !(is_enough && has_moved)
                && (needs_parts(&self.room()) || self.lacks_room())
                && bytes > 0
            {
                let blobs = self.0.data.kept_blobs();
                let moved = overflow.move_part(folder, blobs, self.bytes_to_move()).await;
                has_moved |= moved.is_ok_and(|bytes| bytes > 0);
            }
            if !has_moved {
                sleep(if overflow.trouble().is_some() { LOOK_EVERY / 2 } else { rest }).await;
            }
        }
    }

    fn bytes_to_move(&self) -> u64 {
        // The successor of a file in the overflow is put on disk whatever the allowance.
        let usage = self.0.store.usage();
        let beyond_allowance = usage.spill_bytes.saturating_sub(usage.spill_cap_bytes);
        let for_a_write = 2 * MAX_CALL_BYTES as u64 * u64::from(self.lacks_room());
        excess_bytes(&self.room()).max(beyond_allowance).max(for_a_write)
    }

    fn lacks_room(&self) -> bool {
        self.0.store.stalls().iter().any(|stall| stall.lacks == Shortage::Room)
    }

    /// Oldest first.
    fn whole_copies(&self) -> Vec<Arc<Blob>> {
        let blobs = self.0.store.ids().into_iter().filter_map(|id| self.0.store.get(id));
        let mut whole =
            Vec::from_iter(blobs.filter(|it| it.sum().is_some() && it.vouched().is_none()));
        whole.sort_unstable_by_key(|blob| blob.serial());
        whole
    }

    async fn move_copy(&self, folder: u32, id: GenId) -> Result<(), GenId> {
        let found = timeout(LOCATE_LIMIT, self.0.shell.locate(id)).await.ok().flatten();
        let is_committed = |it: &weir_core::Generation| matches!(it.state, State::Committed(_));
        let generation = found.map(|it| it.generation).filter(is_committed).ok_or(id)?;
        if generation.rare.stowed.is_none() {
            self.stow(folder, &generation).await.ok_or(id)?;
        } else if !self.0.data.is_outlasted(&generation, 0).await {
            return Err(id);
        }
        // The shard says so too, but not to a node with a spare copy, and perhaps after the next round.
        self.0.data.discard(id);
        Ok(())
    }
}
