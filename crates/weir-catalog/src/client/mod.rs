//! What every node does as a client of the groups. This file sends requests until they are answered.

mod complaints;
mod copies;
mod follow_up;
mod genesis;
mod membership;
mod routes;
mod sizes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use self::copies::Copies;
pub use self::genesis::Founding;
pub use self::membership::Membership;
pub use self::routes::Found;
use self::routes::Routes;
pub use self::sizes::Sizes;
use crate::{Effect, GenId, GroupId, Incarnation, Query, Request, RequestId, ShardId};
use weir_proto::message::{Ask, Body, ToLeader};
use weir_proto::outbox::Outbox;

/// A request that has waited this long is mentioned in the log.
const LONG_WAIT: Duration = Duration::from_secs(10);

/// The leader is asked about a request after this long without an answer, or half its age if that is more.
const RESEND_AFTER: Duration = Duration::from_millis(700);

/// A leader whose last answer took this long is behind. A request then waits for the answer to the last ones,
/// or for an eighth of that time up to the second bound, so that those of a node's many programs share a packet.
const BEHIND: (Duration, Duration) = (Duration::from_millis(64), Duration::from_millis(400));

/// How many of its programs' changes a node has at the root group at once. The rest wait here, where
/// they hold up no heartbeat.
const MOST_ROOT_CHANGES: usize = 32;

/// Who is waiting for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Shell,
    Join,
    Replicas(GroupId),
    Locate(GenId),
    /// An audit, or the claim that follows it.
    Audit(ShardId),
    Disown(GenId),
    /// The root's leader, that tells the shards what a task of a dead node had read.
    Marks(crate::TaskId),
    /// A shard's leader that is about to act on this view.
    Proof(crate::Topic),
    /// A shard's leader that has work for the saver.
    Saver,
    /// A shard's leader that finishes a rename into another shard.
    Transfer(ShardId, u64),
    /// A shard's leader that checks which of its forwards are still needed.
    Forwards {
        from: ShardId,
        to: ShardId,
    },
    /// Likewise, of its receipts.
    Receipts {
        from: ShardId,
        to: ShardId,
    },
}

pub struct Pending {
    pub asker: Asker,
    pub request: Request,
    sent_at: Option<Duration>,
    first_sent_at: Option<Duration>,
    /// If it follows up another.
    origin: Option<Box<follow_up::Origin>>,
    /// It is first sent at one of the next ticks.
    is_deferred: bool,
}

pub struct Client {
    pub routes: Routes,
    pending: BTreeMap<GroupId, BTreeMap<RequestId, Pending>>,
    /// The core's own askers that have a request out.
    asking: BTreeSet<Asker>,
    unsent: BTreeMap<GroupId, Vec<RequestId>>,
    /// The last request sent to each group, and when.
    last_sent: BTreeMap<GroupId, (RequestId, Duration)>,
    /// For the groups that are [`BEHIND`], how long a request may wait for that one.
    shares_for: BTreeMap<GroupId, Duration>,
    /// See [`MOST_ROOT_CHANGES`]. Some may have been answered.
    root_changes: BTreeSet<RequestId>,
    complaints: complaints::Complaints,
    /// The numbers of the [`Effect::Protect`]s that have not been answered.
    pub protecting: BTreeSet<u64>,
    next_id: u64,
    warned_at: Duration,
}

impl Client {
    pub fn new(out: &mut Outbox) -> Self {
        Self {
            routes: Routes::default(),
            pending: BTreeMap::new(),
            asking: BTreeSet::new(),
            unsent: BTreeMap::new(),
            last_sent: BTreeMap::new(),
            shares_for: BTreeMap::new(),
            root_changes: BTreeSet::new(),
            complaints: Default::default(),
            protecting: BTreeSet::new(),
            warned_at: Duration::ZERO,
            // So that an answer meant for this node's last process matches nothing.
            next_id: out.rng.u64(..1 << 62),
        }
    }

    pub fn ask(&mut self, asker: Asker, request: Request) -> RequestId {
        self.enqueue(request.group(), Pending::new(asker, request))
    }

    /// Gives its number.
    pub fn protect(&mut self, outputs: Vec<(GenId, Vec<GenId>)>, out: &mut Outbox) -> u64 {
        self.next_id += 1;
        self.protecting.insert(self.next_id);
        out.emit(Effect::Protect(self.next_id, outputs));
        self.next_id
    }

    fn enqueue(&mut self, group: GroupId, pending: Pending) -> RequestId {
        self.next_id += 1;
        let id = RequestId(self.next_id);
        if !pending.is_deferred {
            self.unsent.entry(group).or_default().push(id);
        }
        self.pending.entry(group).or_default().insert(id, pending);
        id
    }

    pub fn is_idle(&self) -> bool {
        self.pending.values().all(BTreeMap::is_empty) && self.routes.is_idle()
    }

    pub fn is_asking(&self, asker: Asker) -> bool {
        self.asking.contains(&asker)
    }

    pub fn ask_unless_asking(&mut self, asker: Asker, request: Request) {
        if self.asking.insert(asker) {
            self.ask(asker, request);
        }
    }

    /// Forgets a query. A change runs to its end, since it may already be logged.
    pub fn cancel(&mut self, id: RequestId) {
        for pending in self.pending.values_mut() {
            if pending.get(&id).is_some_and(|pending| matches!(pending.request, Request::Query(_)))
            {
                pending.remove(&id);
            }
        }
    }

    pub fn answered(&mut self, id: RequestId, out: &Outbox) -> Option<Pending> {
        let (group, pending) =
            self.pending.iter_mut().find_map(|(&group, all)| Some((group, all.remove(&id)?)))?;
        match pending.first_sent_at.map(|at| out.since(at)) {
            _ if pending.may_be_kept_waiting() => {}
            Some(took) if took >= BEHIND.0 => {
                _ = self.shares_for.insert(group, took.min(BEHIND.1) / 8)
            }
            _ => _ = self.shares_for.remove(&group),
        }
        self.asking.remove(&pending.asker);
        Some(pending)
    }

    /// Takes back every request that speaks for an incarnation, now that it is over.
    pub fn abandon(&mut self) -> Vec<(RequestId, Pending)> {
        let abandoned: Vec<_> = (self.pending.values_mut())
            .flat_map(|pending| pending.extract_if(.., |_, pending| pending.needs_incarnation()))
            .map(|(id, pending)| (pending.known_as(id), pending))
            .collect();
        for (_, pending) in &abandoned {
            self.asking.remove(&pending.asker);
        }
        abandoned
    }

    pub fn resend(&mut self, group: GroupId) {
        if let Some(pending) = self.pending.get(&group).filter(|pending| !pending.is_empty()) {
            self.unsent.insert(group, pending.keys().copied().collect());
        }
    }

    pub fn resend_some(&mut self, group: GroupId, mut ids: Vec<RequestId>) {
        let Some(pending) = self.pending.get_mut(&group) else { return };
        ids.retain(|id| pending.get_mut(id).is_some_and(|it| it.sent_at.take().is_some()));
        self.unsent.entry(group).or_default().extend(ids);
    }

    pub fn link_broke(&mut self, node: crate::NodeId) {
        for group in self.routes.link_broke(node) {
            self.resend(group);
        }
    }

    pub fn tick(&mut self, out: &mut Outbox) {
        for (&group, requests) in &mut self.pending {
            let leader = self.routes.known(group);
            let mut overdue = Vec::new();
            for (&id, pending) in requests {
                // By chance, so that two renames that are in each other's way do not meet again.
                if pending.is_deferred && out.rng.bool() {
                    pending.is_deferred = false;
                    self.unsent.entry(group).or_default().push(id);
                }
                let age = pending.first_sent_at.map_or(Duration::ZERO, |at| out.since(at));
                if age >= LONG_WAIT && out.every(LONG_WAIT, &mut self.warned_at) {
                    let leader = self.routes.known(group).map(|leader| leader.0);
                    tracing::warn!(?group, ?leader, "the catalog has not answered for {age:.0?}");
                }
                let limit = (age / 2).clamp(RESEND_AFTER, RESEND_AFTER * 4);
                if pending.sent_at.take_if(|at| out.since(*at) >= limit).is_some() {
                    if !pending.may_be_kept_waiting() {
                        self.routes.doubt(group, out);
                    }
                    pending.sent_at = leader.map(|_| out.now);
                    overdue.push(id);
                }
            }
            match leader {
                _ if overdue.is_empty() => {}
                Some(leader) => out.send(leader, Body::Leader(group, ToLeader::Awaits(overdue))),
                None => self.unsent.entry(group).or_default().extend(overdue),
            }
        }
    }

    pub fn complain_if_due(&mut self, roster: &crate::Roster, out: &mut Outbox) {
        for (&group, requests) in self.pending.iter().filter(|(_, all)| !all.is_empty()) {
            let since = requests
                .values()
                .filter(|it| !it.request.is_poll())
                .find_map(|it| it.first_sent_at);
            if let Some(since) = since
                && let Some(leader) = self.routes.known(group)
            {
                self.complaints.advance((group, leader), since, roster, out);
            }
        }
    }

    pub fn advance(&mut self, sender: Option<Incarnation>, out: &mut Outbox) {
        self.unsent.retain(|&group, ids| {
            let Some(leader) = self.routes.leader(group, out) else { return true };
            let requests = self.pending.entry(group).or_default();
            let Some(&oldest) = requests.keys().next() else { return false };
            if let Some(((last, at), span)) =
                self.last_sent.get(&group).zip(self.shares_for.get(&group))
                && requests.contains_key(last)
                && !out.is_due(*at + *span)
            {
                return true;
            }
            self.root_changes.retain(|id| group != GroupId::Root || requests.contains_key(id));
            ids.retain(|&id| match requests.get_mut(&id) {
                Some(pending) if sender.is_none() && pending.needs_incarnation() => true,
                Some(pending) => {
                    if let (Asker::Shell, Request::Root(_)) = (pending.asker, &pending.request) {
                        if self.root_changes.len() < MOST_ROOT_CHANGES {
                            self.root_changes.insert(id);
                        } else if !self.root_changes.contains(&id) {
                            return true;
                        }
                    }
                    pending.sent_at = Some(out.now);
                    self.last_sent.insert(group, (id, out.now));
                    pending.first_sent_at.get_or_insert(out.now);
                    let (request, at_ns) = (pending.request.clone(), out.wall_ns);
                    let ask = Ask { id, sender, oldest, request, at_ns };
                    out.send(leader, Body::Leader(group, ToLeader::Ask(Box::new(ask))));
                    false
                }
                None => false,
            });
            !ids.is_empty()
        });
    }
}

impl Pending {
    fn new(asker: Asker, request: Request) -> Self {
        Self {
            asker,
            request,
            sent_at: None,
            first_sent_at: None,
            origin: None,
            is_deferred: false,
        }
    }

    /// Whether a leader does so on purpose.
    fn may_be_kept_waiting(&self) -> bool {
        matches!(self.request, Request::Query(Query::Queue(_)))
    }

    fn needs_incarnation(&self) -> bool {
        match &self.request {
            // A recall is followed by the change that called for it.
            Request::Query(query) => matches!(query, Query::Audit(..)),
            Request::Shard(..) | Request::Root(_) => self.asker != Asker::Join,
        }
    }
}
