//! Hands out copying work: copies to restore, or to move to another rack or off a full node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use super::Shard;
use crate::{FetchJob, GenId, Incarnation, NodeId, RemainsJob, Roster};
use weir_proto::message::{Body, ToHolder};
use weir_proto::outbox::Outbox;

/// How many of one shard's jobs of a kind a node is given at once.
const JOBS_PER_NODE: usize = 16;

/// How many copies of a shard's move for one reason at once. Nothing is short of them meanwhile.
const MAX_MOVES: usize = 8;

/// How many of one shard's jobs of a kind may be under way, or are looked at in one go.
const MAX_JOBS: usize = 1024;

/// A job is sent again after this long, in case it was lost.
const REMIND_AFTER: Duration = Duration::from_secs(2);

/// How long a job rests after it has failed.
const REST_FOR: Duration = Duration::from_millis(500);

/// A node that is filling up refuses a job, unless all that could take it have, or this many.
const MAX_REFUSALS: usize = 3;

/// No job may then be refused for this long, since each refusal costs it a rest.
const INSIST_FOR: Duration = Duration::from_secs(3);

/// A node's offer of a copy lapses unless it is made again within this time.
const OFFER_LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Repairs {
    copies: Jobs,
    /// The copies that full nodes would be rid of, when each last said so, and for which rank.
    offers: BTreeMap<GenId, (NodeId, Duration, u8)>,
    takeovers: Jobs,
    remains: Jobs,
}

#[derive(Default)]
struct Jobs {
    given: BTreeMap<GenId, Job>,
    /// The last few nodes that did not do each job.
    failed_on: BTreeMap<GenId, Vec<NodeId>>,
    insisted_at: Option<Duration>,
    /// Where the last search for work stopped, so that files which cannot be helped block none.
    cursor: Option<GenId>,
}

struct Job {
    worker: Incarnation,
    sent_at: Option<Duration>,
    failed_at: Option<Duration>,
}

impl Repairs {
    pub fn failed(&mut self, id: GenId, node: NodeId, out: &Outbox) {
        self.copies.failed(id, node, out);
        self.takeovers.failed(id, node, out);
        self.remains.failed(id, node, out);
    }

    /// Where several holders offer a file, one's copy moves at a time, and a later rank's first.
    pub fn offered(&mut self, ids: Vec<GenId>, rank: u8, node: NodeId, out: &Outbox) {
        for id in ids {
            let first = self.offers.entry(id).or_insert((node, out.now, rank));
            if first.0 == node || first.2 < rank {
                *first = (node, out.now, rank);
            }
        }
    }

    pub(super) fn has_offers(&self) -> bool {
        !self.offers.is_empty()
    }

    pub(super) fn hand_out(&mut self, shard: &Shard, roster: &Roster, out: &mut Outbox) {
        self.hand_out_copies(shard, roster, out);
        self.hand_out_takeovers(shard, roster, out);
        self.hand_out_remains(shard, roster, out);
    }

    /// What is left of a failed file may have been synced, so it too has all its copies, kept apart.
    fn hand_out_remains(&mut self, shard: &Shard, roster: &Roster, out: &mut Outbox) {
        let index = &shard.index;
        let suits = |id, worker| shard.may_be_given(id, worker, roster);
        let workers = |id| shard.next_holders(id, &Vec::from_iter(roster.staying()));
        let (wanted, most) = match index.needy_remains.is_empty() {
            true => (&index.remains_together, MAX_MOVES),
            false => (&index.needy_remains, MAX_JOBS),
        };
        for (generation, worker) in self.remains.due(wanted, most, |_| false, suits, workers, out) {
            let from = shard.generation(generation).map(|it| it.holders).unwrap_or_default();
            let job = RemainsJob { generation, from, insists: self.remains.insists(out) };
            out.send(worker.node(), Body::Holder(ToHolder::RepairRemains(job)));
        }
    }

    /// Nothing is short of a copy, so a node that is filling up may always refuse.
    fn hand_out_takeovers(&mut self, shard: &Shard, roster: &Roster, out: &mut Outbox) {
        let listed =
            |id, node| shard.generation(id)?.holders.into_iter().find(|it| it.node() == node);
        self.offers.retain(|&id, (node, at, _)| {
            out.since(*at) < OFFER_LASTS && listed(id, *node).is_some()
        });
        let giver = |id| listed(id, self.offers.get(&id)?.0);
        let suits = |id, worker| {
            !roster.is_retired(worker)
                && (shard.generation(id).zip(giver(id)))
                    .is_some_and(|(it, giver)| shard.may_take_over(&it, giver, worker))
        };
        let (wanted, workers) =
            (self.offers.keys().copied().collect(), |_| roster.staying().collect());
        for (id, worker) in self.takeovers.due(&wanted, MAX_MOVES, |_| false, suits, workers, out) {
            if let Some((generation, giver)) = shard.generation(id).zip(giver(id))
                && let Some(sum) = generation.state.sum()
            {
                let (from, copies) = (generation.holders, generation.shape.copies);
                let (insists, for_rank) = (false, self.offers[&id].2);
                let job = FetchJob { generation: id, sum, from, insists, copies, for_rank };
                out.send(worker.node(), Body::Holder(ToHolder::TakeOver(job, giver)));
            }
        }
    }

    fn hand_out_copies(&mut self, shard: &Shard, roster: &Roster, out: &mut Outbox) {
        let index = &shard.index;
        let is_candidate = |id, worker| shard.may_be_given(id, worker, roster);
        // Shards do not know of each other's jobs, so each starts with members of its own.
        let shards = roster.founders.len().max(1);
        let share = |node: NodeId| usize::from(node.0) % shards == usize::from(shard.id.0);
        let (wanted, most) = match index.needy.is_empty() {
            true => (&index.together, MAX_MOVES),
            false => (&index.needy, MAX_JOBS),
        };
        let members: Vec<Incarnation> =
            if wanted.is_empty() { Vec::new() } else { roster.staying().collect() };
        let workers = |id| shard.next_holders(id, &members);
        for (generation, worker) in self.copies.due(wanted, most, share, is_candidate, workers, out)
        {
            if let Some(it) = shard.generation(generation)
                && let Some(sum) = it.state.sum()
            {
                let insists = self.copies.insists(out);
                let job = FetchJob {
                    generation,
                    sum,
                    from: it.holders,
                    insists,
                    copies: it.shape.copies,
                    for_rank: 0,
                };
                out.send(worker.node(), Body::Holder(ToHolder::Repair(job)));
            }
        }
    }
}

impl Shard {
    fn may_be_given(&self, id: GenId, worker: Incarnation, roster: &Roster) -> bool {
        !roster.is_retired(worker)
            && !self.following.draining.contains(&worker)
            && self.generation(id).is_some_and(|generation| {
                !generation.holders.iter().any(|holder| holder.node() == worker.node())
                    && self.needs_copy_on(worker, &generation)
            })
    }

    /// The `members` that may hold a copy beside those that are staying.
    fn next_holders(&self, id: GenId, members: &[Incarnation]) -> Vec<Incarnation> {
        let generation = self.generation(id);
        let kept = generation.iter().flat_map(|it| self.following.staying(it));
        self.following.racks.next_holders(&Vec::from_iter(kept.map(Incarnation::node)), members)
    }
}

impl Jobs {
    fn insists(&self, out: &Outbox) -> bool {
        self.insisted_at.is_some_and(|at| out.since(at) < INSIST_FOR)
    }

    fn failed(&mut self, id: GenId, node: NodeId, out: &Outbox) {
        if let Some(job) = self.given.get_mut(&id).filter(|job| job.worker.node() == node) {
            job.failed_at = Some(out.now);
            let nodes = self.failed_on.entry(id).or_default();
            nodes.push(node);
            if nodes.len() > MAX_REFUSALS {
                nodes.remove(0);
            }
        }
    }

    /// Gives each wanted job that it can to a suitable worker, and returns those to send now.
    fn due(
        &mut self,
        wanted: &BTreeSet<GenId>,
        most: usize,
        is_own: impl Fn(NodeId) -> bool,
        suits: impl Fn(GenId, Incarnation) -> bool,
        workers: impl Fn(GenId) -> Vec<Incarnation>,
        out: &mut Outbox,
    ) -> Vec<(GenId, Incarnation)> {
        self.given.retain(|id, job| {
            wanted.contains(id)
                && suits(*id, job.worker)
                && job.failed_at.is_none_or(|at| out.since(at) < REST_FOR)
        });
        self.failed_on.retain(|id, _| wanted.contains(id));
        let mut load = BTreeMap::<Incarnation, usize>::new();
        for job in self.given.values() {
            *load.entry(job.worker).or_default() += 1;
        }
        let start = self.cursor.take().map_or(Bound::Unbounded, Bound::Excluded);
        let mut misses = 0;
        for &id in wanted
            .range((start, Bound::Unbounded))
            .filter(|id| !self.given.contains_key(id))
            .take(most + JOBS_PER_NODE)
            .collect::<Vec<_>>()
        {
            if self.given.len() >= most || misses >= JOBS_PER_NODE {
                break;
            }
            self.cursor = Some(id);
            let mut workers = workers(id);
            out.rng.shuffle(&mut workers);
            let failed_on = self.failed_on.get(&id).map_or(&[][..], Vec::as_slice);
            let is_last = |node| failed_on.contains(&node);
            workers.sort_by_cached_key(|it| {
                (is_last(it.node()), load.get(it).copied(), !is_own(it.node()))
            });
            let best = workers.into_iter().find(|&worker| suits(id, worker));
            match best.filter(|worker| load.get(worker).is_none_or(|&jobs| jobs < JOBS_PER_NODE)) {
                Some(worker) => {
                    if is_last(worker.node()) || failed_on.len() == MAX_REFUSALS {
                        self.insisted_at = Some(out.now);
                    }
                    *load.entry(worker).or_default() += 1;
                    self.given.insert(id, Job { worker, sent_at: None, failed_at: None });
                }
                None => misses += 1,
            }
        }
        // The next search starts from the top if this one reached the end.
        self.cursor.take_if(|cursor| wanted.last() == Some(cursor));
        let unsent = self
            .given
            .iter_mut()
            .filter(|(_, job)| job.sent_at.is_none_or(|at| out.since(at) >= REMIND_AFTER));
        unsent
            .map(|(&id, job)| {
                job.sent_at = Some(out.now);
                (id, job.worker)
            })
            .collect()
    }
}
