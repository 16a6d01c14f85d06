//! What a group's leader does for one term: log changes, answer queries, publish, and its duties.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::Around;
use super::listeners::Listeners;
use super::machine::{Command, Machine, State};
use super::polls::Polls;
use super::publisher::{Publisher, outputs};
use super::replicas::Replicas;
use super::syncs::Syncs;
use super::turns::Turns;
use crate::consensus::Replica;
use crate::{Answer, GenId, GroupId, NodeId, Outcome, Query, Refusal, Request, RequestId, Topic};
use weir_catalog::root::{Leases, Mover};
use weir_catalog::shard::Duties;
use weir_proto::change::Change;
use weir_proto::encoding::store;
use weir_proto::message::{Ask, Body, Heartbeat, Reply, ToHolder, ToLeader};
use weir_proto::outbox::Outbox;
use weir_proto::output::Output;

/// The most requests that may be in progress. Senders repeat those that are dropped.
const MAX_IN_PROGRESS: usize = 1 << 16;

/// How many entries may be on their way at once.
const MAX_UNAPPLIED: u64 = 2;

/// How long new names are refused after a node has said that it is full.
const FULL_FOR: Duration = Duration::from_millis(700);

/// What may be answered only once a quorum has confirmed that this node still leads.
enum Read {
    Query(NodeId, Box<Ask>),
    Lease(Heartbeat),
}

enum Role {
    /// The standby renews leases too.
    Root(Arc<Mutex<Leases>>),
    Shard(Box<Duties>),
}

pub(super) struct Leader {
    pub term: u64,
    pub replicas: Replicas,
    group: GroupId,
    role: Role,
    publisher: Publisher,
    listeners: Listeners,
    commands: Vec<Command>,
    /// Requests that are logged or waiting, so that a repeat costs nothing.
    in_progress: FxHashSet<(NodeId, RequestId)>,
    /// Reads for the next round of confirmation, and whether anyone is in a hurry for it.
    reads: Vec<Read>,
    reads_are_urgent: bool,
    /// The reads of the round that is under way, whose number is `round`.
    confirming: Vec<Read>,
    round: u64,
    syncs: Syncs,
    polls: Polls,
    turns: Turns,
    /// Only the root's has anything to do.
    pub mover: Mover,
    full_until: Duration,
}

impl Leader {
    pub fn new(group: GroupId, term: u64, machine: &Machine, around: &mut Around<'_>) -> Self {
        tracing::info!(?group, term, "leading");
        let role = match &machine.state {
            State::Root(root) => {
                Role::Root(Arc::new(Leases::new(root, term, around.config, around.out).into()))
            }
            State::Shard(_) => Role::Shard(Box::default()),
        };
        around.out.send(around.out.me, Body::Leads { group, term });
        Self {
            term,
            replicas: Replicas::new(group, around.out),
            group,
            role,
            publisher: Publisher::default(),
            listeners: Listeners::default(),
            commands: Vec::new(),
            in_progress: FxHashSet::default(),
            reads: Vec::new(),
            reads_are_urgent: false,
            confirming: Vec::new(),
            round: 0,
            syncs: Syncs::default(),
            polls: Polls::default(),
            turns: Turns::default(),
            mover: Mover::default(),
            full_until: Duration::ZERO,
        }
    }

    pub fn leases(&self) -> Option<Arc<Mutex<Leases>>> {
        if let Role::Root(leases) = &self.role { Some(leases.clone()) } else { None }
    }

    /// Has those who wait for an answer or a notice look for the next leader at once.
    pub fn step_down(self, out: &mut Outbox) {
        let askers = self.in_progress.iter().map(|&(node, _)| node);
        for node in BTreeSet::from_iter(askers.chain(self.listeners.nodes())) {
            out.send(node, Body::NotLeader { group: self.group, hint: None });
        }
    }

    /// A new shard serves nobody until it has the rules.
    pub fn is_open(&self, machine: &Machine) -> bool {
        !matches!(&machine.state, State::Shard(shard) if shard.rules().version == 0)
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        message: ToLeader,
        machine: &Machine,
        around: &mut Around<'_>,
    ) {
        let out = &mut *around.out;
        match (message, &mut self.role, &machine.state) {
            (ToLeader::WhoLeads, ..) => {
                out.send(from, Body::Leads { group: self.group, term: self.term })
            }
            (ToLeader::Ask(ref ask), _, State::Shard(shard))
                if let Request::Query(Query::Turn(dir, name)) = &ask.request =>
            {
                let is_free = shard.entry(*dir, name).is_err()
                    && self.turns.take(*dir, name.clone(), from, out);
                let answer = Ok(Outcome::Settled(is_free));
                self.reply(from, Reply { id: ask.id, answer, version: 0, names: Vec::new() }, out)
            }
            (ToLeader::Ask(ask), ..) => {
                if matches!(ask.request, Request::Query(Query::Saving(_, crate::SavingQuery::Call)))
                {
                    out.emit(crate::Effect::Save);
                }

                self.admit(from, ask, out)
            }
            (ToLeader::Awaits(mut ids), ..) => {
                ids.retain(|&id| !self.in_progress.contains(&(from, id)));
                if !ids.is_empty() {
                    out.send(from, Body::Lacks(self.group, ids));
                }
            }
            (ToLeader::Full, ..) => self.full_until = out.now + FULL_FOR,
            (ToLeader::NearlyFull, Role::Shard(duties), _) => duties.is_short_of_room = true,
            (ToLeader::Watch { topic, have, avoid }, ..) => {
                self.watch(from, topic, (have, avoid), machine, around)
            }
            (ToLeader::Listen(listen), _, State::Shard(shard)) if shard.is_ruled(listen.dir) => {
                self.listeners.listen(from, listen)
            }
            (ToLeader::Listen(listen), ..) => {
                self.watch(from, Topic::Dir(listen.dir), (None, None), machine, around)
            }
            (ToLeader::Unlisten(dir, serial), ..) => self.listeners.unlisten(dir, from, serial),
            (ToLeader::Unwatch(topic), ..) => self.publisher.unwatch(topic, from, out),
            (ToLeader::Heartbeat(heartbeat), Role::Root(leases), _)
                if self.reads.len() < MAX_IN_PROGRESS =>
            {
                leases.lock().heard(&heartbeat, out.now);
                self.mover.heard(from, out.now);
                self.reads_are_urgent |= heartbeat.urgent;
                self.reads.push(Read::Lease(heartbeat));
            }
            (ToLeader::Sizes(sizes), Role::Shard(duties), State::Shard(shard)) => {
                let mut moved = BTreeMap::<_, Vec<_>>::new();
                for (generation, progress) in sizes {
                    if let Some(to) = shard.transfers.forward(generation) {
                        moved.entry(to).or_default().push((generation, progress));
                    } else if let Some(dir) = duties.grew(shard, generation, progress) {
                        let change = Change::Progress(generation, progress);
                        self.listeners.add(dir, &change, shard);
                        self.publisher.add(Topic::Dir(dir), change);
                    }
                }
                for (to, sizes) in moved {
                    if let Some(leader) = around.client.routes.leader(GroupId::Shard(to), out) {
                        out.send(leader, Body::to_shard(to, ToLeader::Sizes(sizes)));
                    }
                }
            }
            (ToLeader::Offer(generations, rank), Role::Shard(duties), _) => {
                duties.repairs.offered(generations, rank, from, out)
            }
            (ToLeader::Efforts(step, efforts), _, State::Root(root)) => {
                self.mover.told(root, &step, efforts)
            }
            (ToLeader::RepairFailed(generation), Role::Shard(duties), _) => {
                duties.repairs.failed(generation, from, out)
            }
            _ => {}
        }
    }

    fn admit(&mut self, from: NodeId, ask: Box<Ask>, out: &Outbox) {
        if self.in_progress.len() >= MAX_IN_PROGRESS || !self.in_progress.insert((from, ask.id)) {
            return;
        }
        if matches!(ask.request, Request::Query(_)) {
            self.reads_are_urgent = true;
            return self.reads.push(Read::Query(from, ask));
        }
        if out.now < self.full_until {
            self.commands.push(Command::AskedWhileFull(from, ask));
        } else {
            self.commands.push(Command::Asked(from, ask));
        }
    }

    fn watch(
        &mut self,
        from: NodeId,
        topic: Topic,
        (have, avoid): (Option<u64>, Option<NodeId>),
        machine: &Machine,
        around: &mut Around<'_>,
    ) {
        let (version, changes) = match (&machine.state, &self.role, topic) {
            _ if topic.group() != self.group => return,
            _ if from != around.out.me => {
                return self.publisher.place(topic, from, have, avoid, around.views, around.out);
            }
            (State::Shard(shard), Role::Shard(duties), Topic::Dir(dir)) => {
                (shard.version(dir), duties.contents(shard, dir))
            }
            (State::Shard(shard), _, Topic::Members(dir)) => {
                self.listeners.stir(dir);
                self.publisher.members.start(dir, shard)
            }
            (State::Shard(shard), _, Topic::Outputs(dir)) => {
                (shard.version(dir), vec![Change::Entries(outputs(&shard.entries(dir)))])
            }
            (State::Root(root), ..) => (root.version, root.roster.snapshot()),
            _ => return,
        };
        self.publisher.start(topic, version, changes, around.out);
    }

    pub fn refused(&mut self, node: NodeId, dialled: Duration, out: &Outbox) {
        if let Role::Root(leases) = &mut self.role {
            self.commands.extend(leases.lock().refused(node, dialled, out).map(Command::Own));
        }
    }

    pub fn tick(&mut self, replica: &mut Replica, machine: &Machine, around: &mut Around<'_>) {
        self.reads_are_urgent = true;

        self.publisher.tick(machine, around.views.roster(), around.out);
        self.listeners.tick(around.views.roster(), around.out);
        self.turns.tick(around.out);
        self.replicas.tick(replica, around);
        match (&mut self.role, &machine.state) {
            (Role::Root(leases), State::Root(root)) => {
                root.marks.finish(&root.roster, around.client);
                let mut requests = leases.lock().tick(root, around.config, around.out);
                requests.extend(self.mover.tick(root, around.out).into_iter().map(Request::Root));
                self.commands.extend(requests.into_iter().map(Command::Own));
            }
            (Role::Shard(duties), State::Shard(shard)) => {
                duties.tick(shard, around.client, around.out);
            }
            _ => {}
        }
    }

    /// Sends on what was applied. True if it has given the replica more to do.
    pub fn advance(
        &mut self,
        output: Output,
        replica: &mut Replica,
        machine: &Machine,
        around: &mut Around<'_>,
    ) -> bool {
        let changed = !output.changes.is_empty();
        // A replica that was never taken cannot be told from a wiped one. With one among its voters,
        // a single wipe would look like the loss of a majority, and fail every growing file.
        let may_open = self.is_open(machine)
            || replica.voters().into_iter().all(|id| replica.has_reached(id, 1));
        let requests = match (&mut self.role, &machine.state) {
            (Role::Root(leases), State::Root(root)) if changed => {
                leases.lock().advance(root, around.config, around.out)
            }
            (Role::Shard(duties), State::Shard(shard)) if may_open => {
                duties.advance(shard, changed, around.views, around.client, around.out)
            }
            _ => Vec::new(),
        };
        self.commands.extend(requests.into_iter().map(|it| Command::own(it, around.out.wall_ns)));
        self.send(output, machine, around.out);
        let is_busy = !self.commands.is_empty() || replica.unapplied() > 0;
        self.publisher.push(machine, is_busy, around.out);
        self.answer_reads(replica, machine, around);
        for (node, topic, reply) in self.syncs.take_due(machine) {
            if let Topic::Dir(dir) = topic {
                self.listeners.remind(dir, node);
            }
            self.reply(node, reply, around.out);
        }
        if let (State::Shard(shard), Role::Shard(duties)) = (&machine.state, &self.role) {
            self.listeners.push(shard, duties, &self.publisher.members, around.out);
        }
        for (node, id, answer) in self.polls.take_due(&machine.state, machine.clock, around.out) {
            self.reply(node, Reply { id, answer, version: 0, names: Vec::new() }, around.out);
        }
        self.propose(replica) | self.confirm_reads(replica)
    }

    fn send(&mut self, output: Output, machine: &Machine, out: &mut Outbox) {
        for (topic, change) in output.changes {
            if let (Topic::Dir(dir), Change::Entry(name, _)) = (topic, &change) {
                self.turns.end(dir, name);
            }
            let size = match &mut self.role {
                Role::Shard(duties) => duties.changed(&change),
                Role::Root(_) => None,
            };
            for change in [change].into_iter().chain(size) {
                if let (Topic::Dir(dir), State::Shard(shard)) = (topic, &machine.state) {
                    self.listeners.add(dir, &change, shard);
                    if !matches!(change, Change::Entry(..)) || output.relisted.contains(&dir) {
                        self.publisher.relist(dir, &change, shard);
                    }
                }
                self.publisher.add(topic, change);
            }
        }
        output.replies.into_iter().for_each(|(node, reply)| self.reply(node, reply, out));
        let mut tell_holders = |copies, message: fn(_) -> _| {
            let mut by_node = BTreeMap::<NodeId, Vec<GenId>>::new();
            for (node, generation) in copies {
                by_node.entry(node).or_default().push(generation);
            }
            by_node.into_iter().for_each(|(node, ids)| out.send(node, Body::Holder(message(ids))));
        };
        tell_holders(output.releases, ToHolder::Release);
        tell_holders(output.moved, ToHolder::Moved);
        for (holder, id) in output.released_remains {
            out.send(holder.node(), Body::Holder(ToHolder::ReleaseRemains(holder, id)));
        }
    }

    fn reply(&mut self, node: NodeId, reply: Reply, out: &mut Outbox) {
        self.in_progress.remove(&(node, reply.id));
        reply.names.iter().for_each(|&(dir, ..)| self.listeners.remind(dir, node));
        out.send(node, Body::Reply(Box::new(reply)));
    }

    fn propose(&mut self, replica: &mut Replica) -> bool {
        // What comes meanwhile shares the next entry, and so its messages and its disk write.
        if replica.unapplied() >= MAX_UNAPPLIED || replica.is_handing_over() {
            return false;
        }
        let commands = std::mem::take(&mut self.commands);
        if !commands.is_empty() && !replica.propose(store(&commands)) {
            self.in_progress.clear();
        }
        !commands.is_empty()
    }

    fn confirm_reads(&mut self, replica: &mut Replica) -> bool {
        if !self.confirming.is_empty()
            || !std::mem::take(&mut self.reads_are_urgent)
            || self.reads.is_empty()
        {
            return false;
        }
        // No tag repeats, so a late acknowledgement cannot confirm a later round.
        self.round += 1;
        self.confirming = std::mem::take(&mut self.reads);
        replica.confirm_read(self.round);
        true
    }

    fn answer_reads(&mut self, replica: &mut Replica, machine: &Machine, around: &mut Around<'_>) {
        let applied = replica.applied();
        if !replica
            .confirmed_reads
            .iter()
            .any(|&(tag, index)| tag == self.round && index <= applied)
        {
            return;
        }
        replica.confirmed_reads.clear();
        for read in std::mem::take(&mut self.confirming) {
            match (read, &self.role, &machine.state) {
                (Read::Lease(heartbeat), Role::Root(leases), State::Root(root)) => {
                    leases.lock().answer(root, &heartbeat, around.out)
                }
                (Read::Lease(_), ..) => {}
                (Read::Query(node, ask), ..)
                    if let Request::Query(Query::Sync(topic)) = ask.request =>
                {
                    self.syncs.add(node, ask.id, topic, machine)
                }

                (Read::Query(node, ref ask), ..)
                    if let Request::Query(query) = &ask.request
                        && ask.request.is_poll() =>
                {
                    self.polls.add(node, ask.id, query.clone(), around.out)
                }

                (Read::Query(node, ask), ..) => {
                    let answer = self.query(&ask, replica, machine, around);
                    self.reply(
                        node,
                        Reply { id: ask.id, answer, version: 0, names: Vec::new() },
                        around.out,
                    );
                }
            }
        }
    }

    fn query(
        &self,
        ask: &Ask,
        replica: &Replica,
        machine: &Machine,
        around: &Around<'_>,
    ) -> Answer {
        match (&ask.request, &machine.state, ask.sender) {
            (Request::Query(Query::NextTick), State::Root(_), _) => {
                Ok(Outcome::Numbers(vec![machine.clock + 1]))
            }
            (Request::Query(Query::Steps), State::Root(root), _) => {
                Ok(Outcome::Steps(root.step_reports()))
            }
            (Request::Query(Query::FailedTasks { after }), State::Root(root), _) => {
                Ok(Outcome::FailedTasks(root.failed_tasks(*after)))
            }
            (Request::Query(Query::Attempt(number)), State::Root(root), _) => {
                root.check_over(*number).map(|()| Outcome::Done)
            }
            (Request::Query(Query::OwnEnd(number)), State::Root(root), _) => {
                root.check_own_end(*number).map(|()| Outcome::Done)
            }
            (Request::Query(Query::Maker(maker)), State::Root(root), _) => {
                root.check_maker(*maker).map(|()| Outcome::Done)
            }
            (Request::Query(Query::Peers(number)), State::Root(root), _) => {
                root.check_peers_over(*number).map(|()| Outcome::Done)
            }
            (Request::Query(Query::Running(step)), State::Root(root), _) => {
                Ok(Outcome::Numbers(root.running_attempts(step)))
            }
            (Request::Query(Query::RootSettled), State::Root(_), _) => {
                Ok(Outcome::Settled(self.replicas.are_settled(replica, around.views, around.out)))
            }
            (Request::Query(Query::Locate(id)), State::Shard(shard), _) => {
                shard.check_here(*id).map(|()| Outcome::Located(shard.locate(*id)))
            }
            (Request::Query(Query::Sample(id)), State::Shard(shard), _) => {
                shard.check_here(*id).map(|()| Outcome::Located(shard.locate(shard.sample(*id))))
            }
            (Request::Query(Query::Fate(id)), State::Shard(shard), _) => {
                shard.check_here(*id).map(|()| shard.fate(*id))
            }
            (Request::Query(Query::Absent(_, ids, _)), State::Shard(shard), _) => {
                Ok(Outcome::Absent(shard.absent(ids)))
            }
            (Request::Query(Query::Retired(_, home)), State::Shard(shard), _) => {
                shard.check_retired(*home).map(|()| Outcome::Done)
            }
            (Request::Query(Query::Arrival(_, inode)), State::Shard(shard), _) => {
                Ok(shard.arrival(*inode))
            }
            (Request::Query(Query::Unchanged { shown, since, .. }), State::Shard(shard), _) => {
                Ok(Outcome::Settled(shard.rewrites.is_unchanged(*shown, *since)))
            }
            (Request::Query(Query::Spared { by, after, .. }), State::Shard(shard), _) => {
                Ok(Outcome::Spared(shard.spared(*by, *after)))
            }
            (Request::Query(Query::Split(id, query)), State::Shard(shard), _) => {
                shard.answer_split(id, *query)
            }
            (Request::Query(Query::Leftovers(_, query)), State::Shard(shard), _) => {
                Ok(Outcome::Leftovers(shard.leftovers(query).into()))
            }
            (Request::Query(Query::Overflow(_, query)), State::Shard(shard), _) => {
                Ok(Outcome::Overflow(shard.answer_overflow(query)))
            }
            (Request::Query(Query::GivenUp { after }), State::Root(root), _) => {
                Ok(Outcome::Names(root.given_up_paths(after)))
            }
            (Request::Query(Query::Scans(_, query)), State::Shard(shard), _) => {
                Ok(Outcome::Scans(shard.scans(*query).into()))
            }
            (Request::Query(Query::Trails(_, query)), State::Shard(shard), _) => {
                Ok(shard.trails(query))
            }
            (Request::Query(Query::Saving(_, query)), State::Shard(shard), _) => {
                Ok(shard.answer_saver(query))
            }
            (Request::Query(Query::Paths { dir, name }), State::Shard(shard), _) => {
                Ok(shard.paths(*dir, name.as_ref()))
            }
            (Request::Query(Query::Replaced(replacement)), State::Shard(shard), _) => {
                shard.is_replaced(replacement)
            }
            (Request::Query(Query::Audit(_, copies)), State::Shard(shard), Some(holder)) => {
                shard.audit(holder, copies)
            }
            (Request::Query(Query::Stats(_)), State::Shard(shard), _) => {
                let roster = around.views.roster();
                let settled = self.replicas.are_settled(replica, around.views, around.out)
                    && shard.is_following(roster);
                let stats = match &self.role {
                    Role::Shard(duties) => duties.stats(shard, settled),
                    _ => shard.stats(settled),
                };

                Ok(Outcome::Stats(stats.into()))
            }
            _ => Err(Refusal::Invalid("the query went to the wrong group".into())),
        }
    }
}
