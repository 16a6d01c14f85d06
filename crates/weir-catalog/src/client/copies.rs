//! Keeps the copies on this node and the catalog's lists of holders in step.
//!
//! Only a node itself claims a copy, and only after an audit. It has one audit or claim under way
//! in a shard at a time, so it never discards a copy that it is about to be listed for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use itertools::Itertools;

use super::{Asker, Client};
use crate::{
    Answer, Config, Effect, GenId, GroupId, Incarnation, Outcome, Query, Refusal, Request, Roster,
    ShardId, ShardOp, Sum, TICK, Upkeep,
};
use weir_proto::message::{Body, ToHolder, ToLeader};
use weir_proto::outbox::Outbox;

/// The most copies in one audit.
const BATCH: usize = 2048;

/// How many surplus copies' successors are looked at at once.
const MOST_OUTLASTING: usize = 128;

/// How long a node that has joined puts off serving for claims that are getting nowhere.
const CLAIM_LIMIT: Duration = Duration::from_secs(5);

/// How often a batch is audited for no reason, in case a release was lost.
const SWEEP_EVERY: Duration = Duration::from_secs(5);

/// How often copies whose fate is open are audited again.
const RETRY_EVERY: Duration = TICK.saturating_mul(5);

#[derive(Default)]
pub struct Copies {
    held: BTreeMap<GenId, Option<Sum>>,
    /// To be audited as soon as can be.
    urgent: BTreeMap<ShardId, BTreeSet<GenId>>,
    /// To be audited again shortly.
    undecided: BTreeSet<GenId>,
    /// Since when each has not been needed. The listed holders may be dead and not yet retired, so
    /// it is kept until they would have been, and the shard would have heard of it.
    surplus: BTreeMap<GenId, Duration>,
    /// The surplus copies whose successors are to be looked at, are being, and have proved as safe.
    to_outlast: BTreeSet<GenId>,
    outlasting: BTreeSet<GenId>,
    outlasted: BTreeSet<GenId>,
    fetching: BTreeSet<GenId>,
    /// Those that crowd this node. As in a drain, each goes as soon as its successors have proved as safe.
    offered: BTreeSet<GenId>,
    /// Those that are to replace another holder's, which is crowded.
    taking_over: BTreeMap<GenId, Incarnation>,
    /// Whole copies that are gone, while the catalog may still list them.
    disowning: BTreeSet<GenId>,
    /// Where those that a rename took from their first shard were last sought.
    moved: BTreeMap<GenId, ShardId>,
    /// Those that may be in any shard, with the shards that have been asked about each since it was last
    /// found, and where their forwards led.
    strays: BTreeMap<GenId, BTreeMap<ShardId, Option<ShardId>>>,
    /// How often each has been sent on to another shard since its last verdict or pause.
    hops: BTreeMap<GenId, usize>,
    /// The roster's, when it was last looked at.
    floors: u64,
    /// The retired homes whose files have been audited since.
    retired_homes: BTreeSet<Incarnation>,
    /// The fewest that have been left to audit since all were, and when that was reached.
    fewest_left: Option<(usize, Duration)>,
    /// The last generation that had begun here when a shard's roll was last called. A re-forming may
    /// have undone the create of any up to that.
    last_doubted: Option<GenId>,
    /// Those of them that no shard knew, though none had released them.
    forgotten: BTreeSet<GenId>,
    /// See [`Core::rolls_answered`](crate::Core::rolls_answered).
    pub rolls_answered: u64,
    cursor: Option<GenId>,
    swept_at: Duration,
    retried_at: Duration,
}

impl Copies {
    pub fn new(on_disk: Vec<(GenId, Sum)>) -> Self {
        let mut copies = Self {
            held: on_disk.into_iter().map(|(id, sum)| (id, Some(sum))).collect(),
            ..Self::default()
        };
        copies.audit_all();
        copies
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// Whether every copy that needed it has been audited and claimed.
    pub fn are_claimed(&self) -> bool {
        self.urgent.is_empty()
    }

    /// Whether they are, or that has got no further for a while. Until then, readers could be told
    /// that a file here is lost.
    pub fn is_done_claiming(&mut self, out: &Outbox) -> bool {
        let left = self.urgent.values().map(BTreeSet::len).sum();
        self.fewest_left.take_if(|(fewest, _)| left < *fewest);
        let (_, since) = *self.fewest_left.get_or_insert((left, out.now));
        self.are_claimed() || out.since(since) >= CLAIM_LIMIT
    }

    /// A new incarnation is listed for nothing.
    pub fn audit_all(&mut self) {
        self.disowning.clear();
        self.forgotten.clear();
        self.fewest_left = None;
        self.audit(self.held.keys().copied().collect::<Vec<_>>());
    }

    pub fn audit_group(&mut self, group: GroupId) {
        let held = self.held.keys().filter(|&&id| GroupId::Shard(self.shard_of(id)) == group);
        self.audit(held.copied().collect::<Vec<_>>());
    }

    /// This node answers a shard's roll call, as all must before that is re-formed.
    pub fn doubt_creates(&mut self, me: Incarnation) {
        self.rolls_answered += 1;
        let own =
            self.held.range(GenId { home: me, serial: 0 }..=GenId { home: me, serial: u64::MAX });
        self.last_doubted = own.map(|(&id, _)| id).next_back().max(self.last_doubted);
    }

    pub fn is_doubted(&self, id: GenId) -> bool {
        self.last_doubted.is_some_and(|last| last.home == id.home && id <= last)
    }

    /// See [`Core::may_be_forgotten`](crate::Core::may_be_forgotten).
    pub fn may_be_forgotten(&self, id: GenId) -> bool {
        self.forgotten.contains(&id) || self.is_doubted(id) && self.held.contains_key(&id)
    }

    /// The latest incarnation that any copy here was written by.
    pub fn highest_ordinal(&self) -> u64 {
        self.held.last_key_value().map_or(0, |(id, _)| id.home.ordinal())
    }

    fn audit(&mut self, ids: impl IntoIterator<Item = GenId>) {
        for id in ids {
            self.urgent.entry(id.shard()).or_default().insert(id);
        }
    }

    fn shard_of(&self, id: GenId) -> ShardId {
        self.moved.get(&id).copied().unwrap_or(id.shard())
    }

    /// Follows copies that `from` no longer decides about. Forwards form a ring if a shard has
    /// forgotten a file's return, so it pauses after going twice round all shards.
    fn follow(&mut self, from: ShardId, elsewhere: &[(GenId, ShardId)], roster: &Roster) {
        for &(id, shard) in elsewhere {
            let hops = self.hops.entry(id).or_default();
            *hops += 1;
            if shard == from || *hops > 2 * roster.shards().count().max(1) {
                self.hops.remove(&id);
                self.undecided.insert(id);
            } else {
                self.moved.insert(id, shard);
                self.urgent.entry(shard).or_default().insert(id);
            }
        }
    }

    /// Moves strays from `discard` to `elsewhere`, until every shard has disowned them. One that
    /// has a forward may yet take the file back, so it is asked again after a pause.
    fn seek_strays(
        &mut self,
        from: ShardId,
        discard: &mut Vec<GenId>,
        elsewhere: &mut Vec<(GenId, ShardId)>,
        roster: &Roster,
    ) {
        for (id, _) in elsewhere.extract_if(.., |(_, shard)| *shard == ShardId::ANY) {
            self.strays.entry(id).or_default();
        }
        // The shard that a forward names may have got the file since it was asked.
        for (id, to) in elsewhere.iter() {
            if let Some(asked) = self.strays.get_mut(id) {
                asked.insert(from, Some(*to));
                asked.remove(to);
            }
        }
        discard.retain(|&id| {
            let Some(asked) = self.strays.get_mut(&id) else { return true };
            asked.insert(from, None);
            let next = roster.shards().find(|shard| !asked.contains_key(shard)).or_else(|| {
                let forwards = asked.extract_if(.., |_, forward| forward.is_some()).count();
                (forwards > 0 || roster.founders.is_empty()).then_some(from)
            });
            elsewhere.extend(next.map(|shard| (id, shard)));
            next.is_none()
        });
    }

    /// A forward stays for as long as a freed file's name does, and can take nothing back from there.
    fn end_forwards(&mut self, to: ShardId, freed: &[GenId]) {
        for id in freed {
            let forwards = self.strays.get_mut(id).into_iter().flat_map(BTreeMap::values_mut);
            forwards.for_each(|forward| _ = forward.take_if(|it| *it == to));
        }
    }

    /// Waits for any claim that is under way, which could otherwise be logged after it.
    fn disown(&self, id: GenId, client: &mut Client) {
        if ![id.shard(), self.shard_of(id)].iter().any(|&it| client.is_asking(Asker::Audit(it))) {
            let disown = Request::Shard(id.shard(), ShardOp::Upkeep(Upkeep::Disown(id)));
            client.ask_unless_asking(Asker::Disown(id), disown);
        }
    }

    pub fn holding(&mut self, id: GenId, sum: Option<Sum>) {
        self.held.insert(id, sum);
        if sum.is_some() && (self.disowning.remove(&id) | self.fetching.remove(&id)) {
            self.audit([id]);
        }
    }

    pub fn holding_remains(&mut self, id: GenId) {
        self.fetching.remove(&id);
        self.held.insert(id, None);
        self.audit([id]);
    }

    /// The copy goes if one more audit finds it surplus. It may have been claimed meanwhile.
    pub fn outlasted(&mut self, id: GenId, is_safe: bool, out: &mut Outbox) {
        if self.outlasting.remove(&id) && is_safe && self.surplus.contains_key(&id) {
            self.outlasted.insert(id);
            self.audit([id]);
        }
        self.outlast_more(out);
    }

    fn outlast_more(&mut self, out: &mut Outbox) {
        while self.outlasting.len() < MOST_OUTLASTING
            && let Some(id) = self.to_outlast.pop_first()
        {
            if self.surplus.contains_key(&id) && self.outlasting.insert(id) {
                out.emit(Effect::Outlast(id));
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.undecided.is_empty() && self.surplus.is_empty() && !self.awaits_any()
    }

    pub fn awaits_any(&self) -> bool {
        !(self.fetching.is_empty() && self.disowning.is_empty())
    }

    pub fn is_disowning(&self, id: GenId) -> bool {
        self.disowning.contains(&id)
    }

    pub fn dropped(&mut self, id: GenId, client: &mut Client) {
        if self.held.remove(&id) != Some(None) {
            self.disowning.insert(id);
            self.disown(id, client);
        }
    }

    pub fn disowned(&mut self, id: GenId, answer: &Answer) {
        if !matches!(answer, Err(Refusal::Busy { .. })) && !self.disowning.remove(&id) {
            // It came back while the request was out.
            self.audit([id]);
        }
    }

    pub fn fetch_failed(&mut self, id: GenId, client: &Client, out: &mut Outbox) {
        self.fetching.remove(&id);
        self.taking_over.remove(&id);
        let shard = self.shard_of(id);
        if let Some(leader) = client.routes.known(GroupId::Shard(shard)) {
            out.send(leader, Body::to_shard(shard, ToLeader::RepairFailed(id)));
        }
    }

    /// [`Input::Crowding`](crate::Input::Crowding).
    pub fn offer(&mut self, ids: Vec<GenId>, rank: u8, client: &Client, out: &mut Outbox) {
        self.offered = ids.iter().copied().collect();
        for (shard, ids) in
            ids.iter().copied().into_group_map_by(|&id| self.shard_of(id)).into_iter().sorted()
        {
            if let Some(leader) = client.routes.known(GroupId::Shard(shard)) {
                out.send(leader, Body::to_shard(shard, ToLeader::Offer(ids, rank)));
            }
        }
        self.audit(ids);
    }

    pub fn handle(&mut self, message: ToHolder, me: Option<Incarnation>, out: &mut Outbox) {
        match message {
            ToHolder::Release(ids) => {
                for id in ids {
                    match self.strays.contains_key(&id) {
                        true => self.audit([id]),
                        false => self.discard(id, out),
                    }
                }
            }
            ToHolder::ReleaseRemains(holder, id) if me == Some(holder) => {
                self.handle(ToHolder::Release(vec![id]), me, out)
            }
            ToHolder::ReleaseRemains(..) => {}
            ToHolder::Moved(ids) => self.audit(ids),
            // Two full nodes would pass it back and forth, and neither copy would go.
            ToHolder::TakeOver(job, _) if self.offered.contains(&job.generation) => {}
            ToHolder::TakeOver(job, giver) => {
                self.taking_over.insert(job.generation, giver);
                self.handle(ToHolder::Repair(job), me, out);
            }
            ToHolder::RepairRemains(job) => {
                if self.fetching.insert(job.generation) {
                    out.emit(Effect::FetchRemains(job));
                }
            }
            ToHolder::Repair(job) if self.held.get(&job.generation) == Some(&Some(job.sum)) => {
                self.audit([job.generation])
            }
            ToHolder::Repair(job) => {
                if self.fetching.insert(job.generation) {
                    out.emit(Effect::Fetch(job));
                }
            }
        }
    }

    fn discard(&mut self, id: GenId, out: &mut Outbox) {
        self.held.remove(&id);
        self.surplus.remove(&id);
        out.emit(Effect::Discard(id));
    }

    /// When a node is retired, spare copies may be needed, and so may what is here of its files that
    /// were not committed.
    pub fn roster_changed(&mut self, roster: &Roster, out: &mut Outbox) {
        let floors = roster.floors();
        if std::mem::replace(&mut self.floors, floors) == floors {
            return;
        }
        let homes: BTreeSet<Incarnation> =
            self.held.keys().map(|id| id.home).filter(|&home| roster.is_retired(home)).collect();
        let is_news =
            |id: &&GenId| homes.contains(&id.home) && !self.retired_homes.contains(&id.home);
        let orphans: Vec<GenId> = self.held.keys().filter(is_news).copied().collect();
        self.retired_homes = homes;
        // The shard may answer the audit before it has heard of the retirement.
        let parts = orphans.iter().filter(|id| self.held[id].is_none());
        parts.for_each(|&id| out.emit(Effect::SpreadRemains(id)));
        self.audit(orphans);
        self.undecided.extend(self.surplus.keys());
        self.outlasted.clear();
    }

    pub fn audited(
        &mut self,
        request: Request,
        answer: Answer,
        roster: &Roster,
        config: &Config,
        client: &mut Client,
        out: &mut Outbox,
    ) {
        self.disowning.iter().for_each(|&id| self.disown(id, client));
        if let (Request::Shard(shard, _), Ok(Outcome::Elsewhere(moved))) = (&request, &answer) {
            return self.follow(*shard, moved, roster);
        }
        let (
            Request::Query(Query::Audit(shard, copies)),
            Ok(Outcome::Verdicts {
                claim,
                surplus,
                mut discard,
                growing,
                floors,
                mut elsewhere,
                failed,
                freed,
            }),
        ) = (request, answer)
        else {
            return;
        };
        self.end_forwards(shard, &freed);
        self.seek_strays(shard, &mut discard, &mut elsewhere, roster);
        self.follow(shard, &elsewhere, roster);
        let elsewhere: BTreeSet<GenId> = elsewhere.iter().map(|&(id, _)| id).collect();
        let copies: Vec<_> = copies.into_iter().filter(|(id, _)| !elsewhere.contains(id)).collect();
        for (id, _) in &copies {
            self.strays.entry(*id).and_modify(BTreeMap::clear);
            self.hops.remove(id);
        }
        // A verdict speaks of a copy as it was when the audit was sent.
        let unchanged: BTreeSet<GenId> = copies
            .iter()
            .filter(|(id, sum)| self.held.get(id) == Some(sum) && !self.fetching.contains(id))
            .map(|&(id, _)| id)
            .collect();
        let earlier: BTreeMap<GenId, Duration> =
            copies.iter().filter_map(|(id, _)| self.surplus.remove_entry(id)).collect();
        let outlasted: BTreeSet<GenId> =
            copies.iter().filter_map(|(id, _)| self.outlasted.take(id)).collect();
        let mut takeovers = Vec::new();
        for id in surplus.into_iter().filter(|id| unchanged.contains(id)) {
            if let Some((&giver, &Some(sum))) = self.taking_over.get(&id).zip(self.held.get(&id)) {
                takeovers.push((id, sum, giver));
                continue;
            }
            let since = earlier.get(&id).copied().unwrap_or(out.now);
            let has_waited = out.since(since) >= config.timeout * 2 || self.offered.contains(&id);
            let is_due = has_waited && floors == self.floors;
            if is_due && outlasted.contains(&id) {
                self.discard(id, out);
            } else {
                self.surplus.insert(id, since);
                self.to_outlast.extend((is_due && !self.outlasting.contains(&id)).then_some(id));
            }
        }
        self.outlast_more(out);
        for id in discard.into_iter().filter(|id| unchanged.contains(id)) {
            if self.is_doubted(id) && self.strays.contains_key(&id) {
                self.forgotten.insert(id);
            }
            self.discard(id, out);
        }
        self.undecided.extend(growing.into_iter().filter(|id| roster.is_retired(id.home)));
        failed.into_iter().for_each(|id| out.emit(Effect::SpreadRemains(id)));
        let claims: Vec<_> =
            claim.into_iter().filter_map(|id| Some((id, *self.held.get(&id)?))).collect();
        // Each may have to wait for the claims, or be refused and so be surplus after all.
        self.undecided.extend(takeovers.iter().map(|&(id, ..)| id));
        let upkeep = if !claims.is_empty() {
            Upkeep::Claim(claims)
        } else if !takeovers.is_empty() {
            takeovers.iter().for_each(|(id, ..)| _ = self.taking_over.remove(id));
            Upkeep::TakeOver(takeovers)
        } else {
            return;
        };
        client
            .ask_unless_asking(Asker::Audit(shard), Request::Shard(shard, ShardOp::Upkeep(upkeep)));
    }

    pub fn tick(&mut self, has_lease: bool, client: &mut Client, out: &Outbox) {
        if !has_lease {
            // The root group may be down, and then nobody is being retired.
            self.surplus.values_mut().for_each(|since| *since = out.now);
        }
        if out.every(RETRY_EVERY, &mut self.retried_at) {
            let undecided = std::mem::take(&mut self.undecided);
            self.audit(undecided);
            self.disowning.iter().for_each(|&id| self.disown(id, client));
        }
        if out.every(SWEEP_EVERY, &mut self.swept_at) {
            self.surplus.retain(|id, _| self.held.contains_key(id));
            self.taking_over
                .retain(|id, _| self.fetching.contains(id) || self.undecided.contains(id));
            self.strays.retain(|id, _| self.held.contains_key(id));
            self.hops.retain(|id, _| self.held.contains_key(id));
            self.outlasted.retain(|id| self.held.contains_key(id));
            self.moved.retain(|id, _| self.held.contains_key(id) || self.disowning.contains(id));
            let start = self.cursor.map_or(Bound::Unbounded, Bound::Excluded);
            let batch: Vec<GenId> =
                self.held.range((start, Bound::Unbounded)).map(|(&id, _)| id).take(BATCH).collect();
            self.cursor = batch.get(BATCH - 1).copied();
            self.audit(batch.into_iter().chain(self.surplus.keys().copied().collect::<Vec<_>>()));
        }
    }

    pub fn advance(&mut self, client: &mut Client) {
        self.urgent.retain(|&shard, ids| {
            if client.is_asking(Asker::Audit(shard)) {
                return true;
            }
            let held = std::iter::from_fn(|| ids.pop_first())
                .filter_map(|id| Some((id, *self.held.get(&id)?)));
            let copies: Vec<_> = held.take(BATCH).collect();
            let has_work = !copies.is_empty();
            if has_work {
                client.ask_unless_asking(
                    Asker::Audit(shard),
                    Request::Query(Query::Audit(shard, copies)),
                );
            }
            has_work
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, Now};

    #[test]
    fn the_search_for_a_stray_ends_though_a_forward_leads_back() {
        let id = GenId { home: Incarnation(1), serial: 1 << 16 };
        let mut roster = Roster::default();
        roster.founders = vec![Vec::new(); 3].into();
        let mut copies = Copies::default();
        let mut ask = |&shard: &ShardId| {
            let (mut discard, mut elsewhere) = match shard.0 {
                0 => (vec![], vec![(id, ShardId(1))]),
                1 => (vec![id], vec![(id, ShardId::ANY)]),
                _ => (vec![id], vec![]),
            };
            copies.seek_strays(shard, &mut discard, &mut elsewhere, &roster);
            assert_eq!(discard, [], "a shard with a forward may take the file back");
            // Being sent to the same shard is a pause.
            elsewhere.pop().map(|(_, next)| next).filter(|&next| next != shard)
        };
        let asked = Vec::from_iter(std::iter::successors(Some(ShardId(0)), &mut ask).take(9));
        // It is not yet known for a stray when the first shard is first asked.
        assert_eq!(asked, [0, 1, 0, 1, 2].map(ShardId));
    }

    #[test]
    fn a_stray_that_moves_behind_the_search_is_kept_through_a_second_audit() {
        let id = GenId { home: Incarnation(1), serial: 1 << 16 };
        let mut roster = Roster::default();
        roster.founders = vec![Vec::new(); 3].into();
        let mut copies = Copies::default();
        let mut is_discarded = |from, mut discard, mut elsewhere| {
            copies.seek_strays(ShardId(from), &mut discard, &mut elsewhere, &roster);
            !discard.is_empty()
        };
        assert!(!is_discarded(0, vec![id], vec![(id, ShardId::ANY)]));
        assert!(!is_discarded(1, vec![id], vec![]));
        // It is renamed from shard 2 to shard 1, and a sweep asks shard 0 before shard 1 answers.
        assert!(!is_discarded(2, vec![], vec![(id, ShardId(1))]));
        assert!(!is_discarded(0, vec![id], vec![(id, ShardId::ANY)]));
        // It is deleted, and then the forward goes.
        assert!(!is_discarded(1, vec![id], vec![]));
        assert!(is_discarded(2, vec![id], vec![]));
    }

    #[test]
    fn a_stray_goes_if_the_only_forward_leads_to_its_freed_name() {
        let id = GenId { home: Incarnation(1), serial: 1 << 16 };
        let mut roster = Roster::default();
        roster.founders = vec![Vec::new(); 2].into();
        let mut copies = Copies::default();
        let mut is_discarded = |from, mut discard: Vec<_>, mut elsewhere| {
            copies.end_forwards(ShardId(from), &discard);
            copies.seek_strays(ShardId(from), &mut discard, &mut elsewhere, &roster);
            !discard.is_empty()
        };
        assert!(!is_discarded(1, vec![id], vec![(id, ShardId::ANY)]));
        assert!(!is_discarded(0, vec![], vec![(id, ShardId(1))]));
        assert!(is_discarded(1, vec![id], vec![(id, ShardId::ANY)]));
    }

    #[test]
    fn remains_are_released_only_by_the_incarnation_whose_copy_was_matched() {
        let (earlier, later) = (Incarnation(1 << 16), Incarnation(2 << 16));
        let id = GenId { home: earlier, serial: 1 << 16 };
        let (mut copies, mut out) = (Copies::default(), Outbox::new(NodeId(0), 0, Now::default()));
        copies.holding_remains(id);
        for (me, count) in [(None, 1), (Some(later), 1), (Some(earlier), 0)] {
            copies.handle(ToHolder::ReleaseRemains(earlier, id), me, &mut out);
            assert_eq!(copies.count(), count);
        }
    }

    #[test]
    fn claiming_is_waited_for_as_long_as_it_gets_further() {
        let copy =
            |nth| (GenId { home: Incarnation(1), serial: nth << 16 }, Sum { bytes: 1, crc: 1 });
        let mut copies = Copies::new((0..10 * BATCH as u64).map(copy).collect());
        let mut out = Outbox::new(NodeId(0), 0, Now::default());
        for _ in 0..5 {
            out.now += CLAIM_LIMIT / 2;
            copies.advance(&mut Client::new(&mut out));
            assert!(!copies.is_done_claiming(&out));
        }
        out.now += CLAIM_LIMIT;
        assert!(copies.is_done_claiming(&out));
    }
}
