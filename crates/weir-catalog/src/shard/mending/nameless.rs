//! Finding the entries that a loss has left with no name, since their arrival was forgotten.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::Catalog;
use crate::{Answer, Refusal, Request, ShardId};
use weir_proto::shard_types::{Sighting, Trip};
use weir_proto::shard_types::{TrailOp, TrailQuery, Trails};

/// The most trips in one request.
const BATCH: usize = 1024;

impl<F: Future<Output = Answer>, C: Fn(Request) -> F> Catalog<C> {
    /// Has each entry that was forgotten and has no name taken back. Says whether none was forgotten.
    pub(super) async fn mend_trips(&self, states: &[Trails]) -> Result<bool, Refusal> {
        let Some(mut forgotten) = self.forgotten(states).await? else { return Ok(false) };
        // Several shards may have seen one entry off, and the last has most of it.
        forgotten.sort_by_key(|(from, it)| std::cmp::Reverse((it.ctime_ns, it.arrived_at, *from)));
        let (mut inodes, mut generations) = (BTreeSet::new(), BTreeSet::new());
        let (mut spent, mut wanted) = (Vec::new(), Vec::new());
        for batch in forgotten.chunks(BATCH) {
            let trips = Vec::from_iter(batch.iter().map(|(_, trip)| trip.clone()));
            let (first, second) = (self.seek(&trips).await?, self.seek(&trips).await?);
            for ((it @ (_, trip), first), second) in batch.iter().zip(first).zip(second) {
                let met = trip.generations.iter().filter(|&&id| !generations.insert(id)).count();
                let is_last = inodes.insert(trip.inode) && met == 0;
                if !is_last || second.iter().any(|it| it.is_listed) {
                    spent.push(it);
                } else if first == second {
                    wanted.push(it);
                }
            }
        }
        self.tell_each(&spent, BATCH, TrailOp::Forget).await?;
        // A transfer's id is its command's version, so each needs a command of its own.
        self.tell_each(&wanted, 1, TrailOp::TakeBack).await?;
        Ok(forgotten.is_empty())
    }

    /// The trips that their targets have forgotten, with their sources. None while a transfer is
    /// still open that was in `states`, since it may have arrived in the lost time.
    async fn forgotten(&self, states: &[Trails]) -> Result<Option<Vec<(ShardId, Trip)>>, Refusal> {
        let mut forgotten = Vec::new();
        for (&shard, state) in self.shards.iter().zip(states) {
            let mut next = Some(0);
            while let Some(from) = next {
                let page = self.ask(shard, TrailQuery::Trips { from }).await?;
                if page.oldest_open.is_some() && page.oldest_open <= state.newest_open {
                    return Ok(None);
                }
                next = page.next_inode;
                let by_target = page.trips.into_iter().into_group_map_by(|it| it.to);
                for (to, trips) in BTreeMap::from_iter(by_target) {
                    let seen = self.ask(to, TrailQuery::Seek(trips.clone())).await?.sightings;
                    let lost = trips.into_iter().zip(seen).filter(|(_, it)| it.is_forgotten);
                    forgotten.extend(lost.map(|(trip, _)| (shard, trip)));
                }
            }
        }
        Ok(Some(forgotten))
    }

    /// For each trip, what every shard knows of it.
    async fn seek(&self, trips: &[Trip]) -> Result<Vec<Vec<Sighting>>, Refusal> {
        let mut all = vec![Vec::new(); trips.len()];
        for &shard in &self.shards {
            let seen = self.ask(shard, TrailQuery::Seek(trips.into())).await?.sightings;
            all.iter_mut().zip(seen).for_each(|(all, it)| all.push(it));
        }
        Ok(all)
    }

    async fn tell_each(
        &self,
        trips: &[&(ShardId, Trip)],
        at_once: usize,
        op: fn(Vec<Trip>) -> TrailOp,
    ) -> Result<(), Refusal> {
        for &shard in &self.shards {
            let own =
                Vec::from_iter(trips.iter().filter(|it| it.0 == shard).map(|it| it.1.clone()));
            for batch in own.chunks(at_once) {
                self.tell(shard, op(batch.into())).await?;
            }
        }
        Ok(())
    }
}
