//! Asking for a plan's files as room allows: those that grow as they grow, and the others in turn.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use weir_core::GenId;
use weir_data_io::Gather;

use super::plan::{Extent, Hold};
use super::room::Claim;
use super::{Gatherer, Shared};
use crate::Reader;

/// A task has at most this much of committed files on the way, so that they come in order.
const IN_FLIGHT_KIB: usize = 64 << 10;
/// A large file counts as only this much of it, so that several holders send at once.
const FILE_IN_FLIGHT_KIB: u64 = 8 << 10;
/// A file that has not come by then no longer holds up the next.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(10);
/// A growing file is asked for a quarter more each time that all has come, within these bounds. So it
/// takes little room that it has not filled, and waits a round trip only now and then.
const LEAST_STEP_BYTES: u64 = 256 << 10;
const MOST_STEP_BYTES: u64 = 32 << 20;
/// How often one that found no room looks again. Thousands may, so they are not woken by each open.
const ROOM_EVERY: Duration = Duration::from_millis(500);

impl Gatherer {
    /// Asks for a growing file, and for more of it until it commits. `share_bytes` is what it would get
    /// if the files that grow with it were alike. Its first bytes take room only when they have come.
    pub(super) fn keep_up(&self, id: GenId, share_bytes: u64) {
        let extent = Extent::WhileGrowing(share_bytes.min(MOST_STEP_BYTES));
        let Some(mut reader) = self.ask(id, extent, None, share_bytes) else { return };
        let gatherer = self.clone();
        self.spawn(&self.0.stopped, async move {
            while reader.filled().await {
                drop(reader);
                let Some(claim) = gatherer.room_to_grow(id).await else { return };
                let extent = Extent::WhileGrowing(claim.bytes);
                let Some(next) = gatherer.ask(id, extent, Some(claim), 0) else { return };
                reader = next;
            }
        });
    }

    /// None once the file has committed, or no more of it is wanted.
    async fn room_to_grow(&self, id: GenId) -> Option<Claim> {
        let Shared { node, state, .. } = &*self.0;
        let room = &node.0.gathering.room;
        loop {
            let limit_bytes = room.total_bytes.min(node.0.data.cache_room_bytes());
            {
                let plan = &mut state.lock().plan;
                let growth = plan.growth(id)?;
                let step_bytes = (growth.asked_bytes / 4).clamp(LEAST_STEP_BYTES, MOST_STEP_BYTES);
                let bytes = growth.most_bytes.min(growth.asked_bytes + step_bytes);
                let spare_bytes = room.spare_bytes() * u64::from(growth.yields);
                let claim = room.claim(id, bytes..=bytes, limit_bytes.saturating_sub(spare_bytes));
                plan.note_room(id, claim.is_some());
                if claim.is_some() {
                    return claim;
                }
            }
            sleep(ROOM_EVERY).await;
        }
    }

    /// Has the plan's committed files asked for, from now until the task ends.
    pub(super) fn keep_asking(&self) {
        if std::mem::replace(&mut self.0.state.lock().is_asking, true) {
            self.0.changed.notify_one();
        } else {
            self.spawn(&self.0.stopped, self.clone().ask_in_turn());
        }
    }

    async fn ask_in_turn(self) {
        let Shared { node, state, changed, stopped, .. } = &*self.0;
        let (room, in_flight) = (&node.0.gathering.room, Arc::new(Semaphore::new(IN_FLIGHT_KIB)));
        loop {
            let freed = room.freed();
            let Some(next) = state.lock().plan.next() else {
                changed.notified().await;
                continue;
            };
            // The start of a file that does not fit is worth having, but not a sliver.
            let least_bytes = next.wanted_bytes.min(room.spare_bytes().max(next.asked_bytes));
            let claim = room.claim(next.id, least_bytes..=next.wanted_bytes, u64::MAX);
            let fits = claim.as_ref().is_some_and(|claim| claim.bytes == next.wanted_bytes);
            state.lock().plan.note_room(next.id, fits);
            let Some(claim) = claim else {
                tokio::select! {
                    () = freed => continue,
                    () = changed.notified() => continue,
                }
            };
            let more_kib = (claim.bytes - next.asked_bytes).div_ceil(1024).min(FILE_IN_FLIGHT_KIB);
            let Ok(turn) = in_flight.clone().acquire_many_owned(more_kib as u32).await else {
                return;
            };
            let extent = Extent::Queued(claim.bytes);
            let Some(reader) = self.ask(next.id, extent, Some(claim), 0) else { continue };
            self.spawn(stopped, async move {
                let _ = timeout(ARRIVAL_LIMIT, reader.gathered()).await;
                drop(turn);
            });
        }
    }

    /// A file that is only guessed at may come as a second copy if it stays within `share_bytes`.
    fn ask(
        &self,
        id: GenId,
        extent: Extent,
        room: Option<Claim>,
        share_bytes: u64,
    ) -> Option<Reader> {
        let ask = self.0.state.lock().plan.ask(id, extent)?;
        let (node, shape) = (&self.0.node, ask.generation.shape);
        // As a second copy it crosses the network once. A guess takes it only if it fits in memory,
        // and leaves that of a streamed file to those who follow it.
        let expected_bytes = shape.declared_bytes.unwrap_or(node.0.gathering.room.expected_bytes());
        let offered_bytes = match ask.is_named {
            true => (ask.range == Self::WHOLE).then_some(u64::MAX),
            false => Some(share_bytes).filter(|&it| !shape.streamed && expected_bytes.max(1) <= it),
        };
        let mut gather = Gather { from: ask.range.start, bytes: ask.bytes, offered_bytes };
        if ask.is_sliced {
            let slice = node.0.data.expected_slice(ask.generation.state.sum()?.bytes)?;
            (gather.from, gather.bytes) = (slice.start, ask.bytes.min(slice.end - slice.start));
        }
        let reader = node.gather(ask.dir, &ask.generation, gather).ok()?;
        let unwanted = self.0.state.lock().plan.hold(id, Hold { reader: reader.clone(), room });
        drop(unwanted);
        Some(reader)
    }
}
