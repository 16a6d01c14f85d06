//! One node's core: routes inputs to its parts, and keeps them moving.

mod bypass;
mod gateway;
mod idle;
mod keeper;
mod level;
mod recovery;
mod restarts;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hasher};
use std::time::Duration;

use self::bypass::Bypasses;
use self::gateway::Gateways;
use self::keeper::Keeper;
use self::restarts::{check_founding, marked_lineage, no_replica};
pub use self::room::Footprint;
use crate::group::{Around, Group};
use crate::lost_majority::Rolls;
use crate::standby::{Handover, Lease, Standby};
use crate::{
    Config, DirId, DirView, Effect, GenId, GroupId, Incarnation, Input, NodeId, Now, Outcome,
    Query, Recovered, Refusal, Request, RequestId, Roster, ShardId, Standing, TaskId, Topic,
};
use weir_catalog::client::{Asker, Client, Copies, Found, Founding, Membership, Pending, Sizes};
use weir_catalog::view::Views;
use weir_proto::message::{Body, Reply, ToLeader, ToVoter};
use weir_proto::outbox::Outbox;
use weir_proto::replica_id::ReplicaId;

/// A tick that is this late is mentioned in the log.
const LONG_WAIT: Duration = Duration::from_millis(500);

/// A disk that has finished no write for half of the timeout, within these bounds, has stalled.
const STALLED_AFTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(5));

/// The protocol as one node runs it. Call [`poll`](Self::poll) after anything else that takes the
/// time, and at the [`deadline`](Self::deadline).
pub struct Core {
    config: Config,
    out: Outbox,
    founding: Founding,
    membership: Membership,
    client: Client,
    views: Views,
    copies: Copies,
    sizes: Sizes,
    groups: BTreeMap<GroupId, Group>,
    /// The replicas that this process has taken. One that it has given up must never start afresh.
    taken: BTreeSet<(GroupId, ReplicaId)>,
    rolls: Rolls,
    bookmarks: Keeper,
    accepts_loss_until: Duration,
    bypasses: Bypasses,
    gateways: Gateways,
    footprint: Footprint,
    said_full_at: Duration,
    started_at: Duration,
    gave_up_at: BTreeMap<GroupId, Duration>,
    serial: u64,
    next_tick: Duration,
    /// When it wakes for that tick, which is later if it is [idle](Self::idle_until).
    tick_by: Duration,
    standby: Standby,
    limps: bool,
    roster_seen: u64,
    /// Whether this incarnation has done all that comes before serving.
    is_ready: bool,
    was_serving: bool,
    /// The last [`Effect::Level`].
    told_level: crate::Level,
}

impl Core {
    /// Fails if the stored records cannot be read, or must not be given up.
    pub fn new(config: Config, disk: Recovered, now: Now) -> Result<Self, String> {
        let mut out = Outbox::new(config.node, config.seed, now);
        config.host.levels.check_reach(disk.level)?;
        out.level = disk.level;
        let has_past = !disk.bookmarks.groups.is_empty();
        let mut logs = disk.logs.into_iter().filter(|(_, records)| !records.is_empty()).peekable();
        let is_blank = logs.peek().is_none() && disk.copies.is_empty();
        let (mut groups, bookmarks) = (BTreeMap::new(), Keeper::new(disk.bookmarks, is_blank));
        for (id, records) in logs {
            if let Some(lineage) = marked_lineage(&records) {
                check_founding(lineage, &bookmarks)?;
                continue;
            }
            let group = Group::recover(id, &records, bookmarks.get(id), &config, &out)
                .map_err(|cause| format!("the log of {id:?} is unreadable: {cause}"))?;
            check_founding(group.survivor().lineage, &bookmarks)?;
            groups.insert(id, group);
        }
        Ok(Self {
            founding: Founding::new(!is_blank, has_past, &mut out),
            membership: Membership::default(),
            client: Client::new(&mut out),
            views: Views::new(&out),
            copies: Copies::new(disk.copies),
            sizes: Sizes::default(),
            groups,
            taken: BTreeSet::new(),
            rolls: Rolls::default(),
            bookmarks,
            accepts_loss_until: Duration::ZERO,
            bypasses: Bypasses::default(),
            gateways: Gateways::default(),
            footprint: Footprint::default(),
            said_full_at: Duration::ZERO,
            started_at: now.steady,
            gave_up_at: BTreeMap::new(),
            // A cluster that is founded again gives the same incarnations, and may meet an old disk.
            serial: config.seed >> 17,
            next_tick: now.steady,
            tick_by: now.steady,
            standby: Standby::new(&config, now.steady),
            limps: false,
            roster_seen: 0,
            is_ready: false,
            was_serving: false,
            told_level: crate::Level::NONE,
            config,
            out,
        })
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.membership.incarnation
    }

    /// Whether programs may be answered. While it is false they wait.
    pub fn is_serving(&self, now: Now) -> bool {
        now.steady < self.lease_until()
    }

    /// When this node stops serving unless it hears more, on the steady clock.
    pub fn lease_until(&self) -> Duration {
        if self.is_ready { self.membership.lease_until } else { Duration::ZERO }
    }

    pub fn deadline(&self) -> Duration {
        self.out.wake
    }

    pub fn roster(&self) -> &Roster {
        self.views.roster()
    }

    /// It must be woken, and given its messages, without waiting for the core.
    pub fn standby(&self) -> &Standby {
        &self.standby
    }

    pub fn racks(&self) -> &crate::Racks {
        self.views.racks()
    }

    /// The nodes that it can reach only through another.
    pub fn cut_links(&self) -> Vec<NodeId> {
        self.bypasses.cut(&self.out).collect()
    }

    /// How long the disk has taken no write, once that keeps this node from voting.
    pub fn stalled_for(&self) -> Option<Duration> {
        let limit = (self.config.timeout / 2).clamp(STALLED_AFTER.0, STALLED_AFTER.1);
        Some(self.out.disk_wait()).filter(|&wait| wait >= limit)
    }

    /// The leaders that it has helped to replace for being slow in the last hour, and how long ago.
    pub fn replaced_as_slow(&self) -> Vec<(NodeId, Duration)> {
        self.groups.values().filter_map(|group| group.replaced_as_slow(&self.out)).collect()
    }

    /// The groups in which its replica has stopped, and why.
    pub fn stopped_replicas(&self) -> impl Iterator<Item = (GroupId, &str)> {
        self.groups.iter().filter_map(|(&id, group)| Some((id, group.stopped.as_deref()?)))
    }

    /// `None` while the view is being loaded or is stale, or lacks something that `read` has asked
    /// it for. [`Effect::DirChanged`] follows a poll. So `read` must be fit to run again.
    pub fn look<R>(&mut self, now: Now, dir: DirId, read: impl FnOnce(&DirView) -> R) -> Option<R> {
        let view = self.known(now, dir)?;
        view.take_lacks();
        let (seen, lacks) = (read(view), view.take_lacks());
        self.send_for(dir, lacks).then_some(seen)
    }

    /// The first half of a look.
    pub fn known(&mut self, now: Now, dir: DirId) -> Option<&DirView> {
        self.out.set_time(now);
        self.views.known(dir, &self.out)
    }

    /// The second half. True if nothing was lacking.
    pub fn send_for(&mut self, dir: DirId, lacks: crate::Lacks) -> bool {
        self.views.send_for(dir, lacks, &self.out)
    }

    /// Sends for a name at the next poll, unless the view has it.
    pub fn will_look_up(&mut self, now: Now, dir: DirId, name: &crate::Name) {
        self.out.set_time(now);
        self.send_for(dir, crate::Lacks::of(name));
    }

    /// For a guess at which names a pattern matches. [`Effect::DirChanged`] follows each new version.
    pub fn members_so_far(&mut self, now: Now, dir: DirId) -> Option<(u64, DirView)> {
        self.out.set_time(now);
        self.views.members_so_far(dir, &self.out)
    }

    /// Whether a look has left something to send, and so calls for a poll.
    pub fn has_unsent_watches(&self) -> bool {
        self.views.is_seeking()
    }

    /// As much as [`DirView::info`] of a look.
    pub fn standing(&mut self, now: Now, dir: DirId) -> Option<&crate::DirInfo> {
        self.known(now, dir).map(DirView::info)
    }

    /// Likewise, a view that is whole.
    pub fn directory(&mut self, now: Now, dir: DirId) -> Option<&DirView> {
        self.out.set_time(now);
        self.views.directory(dir, &self.out)
    }

    /// Keeps a view, which is otherwise dropped some time after its last use.
    pub fn pin(&mut self, now: Now, dir: DirId) {
        self.out.set_time(now);
        self.views.pin(dir, &self.out);
    }

    pub fn unpin(&mut self, dir: DirId) {
        self.views.unpin(dir, &self.out);
    }

    /// One [`Effect::Settled`] follows, however the file is renamed or replaced.
    pub fn track(&mut self, now: Now, dir: DirId, generation: GenId) {
        self.out.set_time(now);
        self.views.track(dir, generation, &self.out);
    }

    pub fn untrack(&mut self, generation: GenId) {
        self.views.untrack(generation);
    }

    /// `None` while this node is not a member, as for the next two.
    pub fn new_generation(&mut self, dir: DirId) -> Option<GenId> {
        self.new_serial(dir.shard()).map(|(home, serial)| GenId { home, serial })
    }

    pub fn new_task(&mut self) -> Option<TaskId> {
        self.new_serial(ShardId(0)).map(|(node, serial)| TaskId { node, serial })
    }

    /// Directories at the top, and those that rules write into, are spread over the shards. Others
    /// stay with their parent, so that renames between them are atomic.
    pub fn new_dir(&mut self, parent: DirId, path: &[u8]) -> Option<DirId> {
        let roster = self.views.roster();
        let mut shard = parent.shard();
        let (pipeline, above) = (&roster.rules.pipeline, crate::Name::from(path));
        // A draft beside stores may be renamed to one.
        if (parent == DirId::ROOT || pipeline.rules_children(path))
            && (!pipeline.holds_stores(above.split().0) || pipeline.holds_stores(path))
        {
            let mut hasher = rustc_hash::FxBuildHasher.build_hasher();
            hasher.write(path);
            shard = ShardId(hasher.finish().checked_rem(roster.founders.len() as u64)? as u16);
        }
        self.new_serial(shard).map(|(maker, serial)| DirId { maker, serial })
    }

    fn new_serial(&mut self, shard: ShardId) -> Option<(Incarnation, u64)> {
        self.serial += 1;
        Some((self.membership.incarnation?, self.serial << 16 | u64::from(shard.0)))
    }

    /// An [`Effect::Answer`] follows.
    pub fn submit(&mut self, now: Now, request: Request) -> RequestId {
        self.set_time(now);
        if let Request::Query(Query::Sync(topic)) = request {
            self.views.prepare(topic, &self.out);
        }
        self.client.ask(Asker::Shell, request)
    }

    /// [`Input::Holding`]. It needs a poll only if the core [awaits copies](Self::awaits_copies).
    pub fn holding(&mut self, generation: GenId, sum: Option<crate::Sum>) {
        self.copies.holding(generation, sum);
    }

    /// Whether there are copies that it would claim as soon as they were here.
    pub fn awaits_copies(&self) -> bool {
        self.copies.awaits_any()
    }

    /// Whether the catalog may still list a copy that this node has dropped.
    pub fn is_disowning(&self, generation: GenId) -> bool {
        self.copies.is_disowning(generation)
    }

    /// Stops retrying a query. A change runs to its end.
    pub fn cancel(&mut self, request: RequestId) {
        self.client.cancel(request);
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.set_time(now);
        if let Input::Message { message, .. } = &input
            && !self.reach(message.level())
        {
            return;
        }
        let out = &mut self.out;
        match input {
            Input::Level(level) => _ = self.reach(level),
            Input::Message { from, message } => {
                self.gateways.heard(from, &message.0, out.now);
                if let Some((from, body)) = self.bypasses.receive(from, message.0, out)
                    && let Some((from, body)) = self.gateways.receive(from, body, out)
                {
                    self.on_message(from, body);
                }
            }
            Input::LinkBroke(node) if self.bypasses.is_bypassed(node) => {}
            Input::LinkBroke(node) => self.link_broke(node),
            Input::Refused { node, dialled } => {
                self.groups.values_mut().for_each(|group| group.refused(node, dialled, out));
                self.bypasses.refused(node);
                self.link_broke(node);
            }
            Input::AcceptLoss => self.accept_loss(),
            Input::GiveUp(node) => _ = self.rolls.given_up.insert(node),
            Input::Persisted { batch } => {
                out.persisted(batch);
                self.groups.values_mut().for_each(|group| group.persisted(batch))
            }
            Input::Growing(growing) => self.sizes.report(growing, &mut self.client, out),
            Input::Holding { generation, sum } => self.copies.holding(generation, sum),
            Input::HoldingRemains(generation) => self.copies.holding_remains(generation),
            Input::Outlasted { generation, is_safe } => {
                self.copies.outlasted(generation, is_safe, out)
            }
            Input::Protected(number) => _ = self.client.protecting.remove(&number),
            Input::Dropped(generation) => self.copies.dropped(generation, &mut self.client),
            Input::Want(generation) => out.send(generation.home.node(), Body::Wanted(generation)),
            Input::Efforts(step, efforts) => {
                if let Some(leader) = self.client.routes.known(GroupId::Root) {
                    out.send(leader, Body::Leader(GroupId::Root, ToLeader::Efforts(step, efforts)));
                }
            }
            Input::Crowding(ids, rank) => self.copies.offer(ids, rank, &self.client, out),
            Input::FetchFailed(generation) => {
                self.copies.fetch_failed(generation, &self.client, out)
            }
        }
    }

    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.set_time(now);
        self.out.wake = Duration::MAX;
        loop {
            while let Some(body) = self.out.to_self.pop_front() {
                self.on_message(self.out.me, body);
            }
            self.advance();
            if self.out.to_self.is_empty() {
                break;
            }
        }
        self.keep_bookmarks();
        let is_serving = self.is_serving(now);
        if std::mem::replace(&mut self.was_serving, is_serving) != is_serving {
            self.out.emit(Effect::RosterChanged);
        }
        let mut effects = self.out.take();
        // Hundreds of nodes wait for an entry or a push, and only one for a reply.
        effects.sort_by_key(|effect| {
            matches!(effect, Effect::Send { message: crate::Message(Body::Reply(_), _), .. })
        });
        let effects = effects.into_iter().map(|effect| self.gateways.route(effect, &self.out));
        let effects = effects
            .map(|effect| match &effect {
                Effect::Send { message, .. } if message.is_for_standby() => effect,
                _ => self.bypasses.route(effect, self.out.now),
            })
            .collect();
        self.tick_by = self.next_tick.max(self.idle_until().unwrap_or_default());
        self.out.wake = self.out.wake.min(self.tick_by);
        self.standby.polled(self.handover());
        self.stamp(effects)
    }

    /// What the next [`Self::poll`] will give first, as it stands before routing.
    pub fn pending_effects(&self) -> &[Effect] {
        &self.out.effects
    }

    fn handover(&self) -> Handover {
        let Membership { incarnation, lease_until: until, heard_at, .. } = self.membership;
        let incarnation = incarnation.filter(|_| self.is_ready);
        Handover {
            polled_at: self.out.now,
            tick_by: self.tick_by,
            has_replicas: !self.groups.is_empty(),
            lease: incarnation.map(|incarnation| Lease { incarnation, until, heard_at }),
            root_leader: self.client.routes.known(GroupId::Root),
            ..self.groups.get(&GroupId::Root).map(Group::handover).unwrap_or_default()
        }
    }

    /// Ticks first, so that after a pause the timeouts run out before old messages are believed.
    fn set_time(&mut self, now: Now) {
        self.out.set_time(now);
        if self.out.now >= self.next_tick {
            let waited = self.begin_tick();
            self.out.excuse_disk(waited);
            if self.is_ready && waited >= LONG_WAIT {
                tracing::warn!("this node's part of the catalog was held up for {waited:.1?}");
            }
            self.limps = self.standby.limps();
            self.founding.tick(&self.config, &mut self.out);
            self.client.tick(&mut self.out);
            self.client.routes.follow(self.views.roster(), &mut self.out);
            self.views.tick(self.config.timeout, &mut self.client, &mut self.out);
            let has_lease = self.out.now < self.membership.lease_until;
            self.copies.tick(has_lease, &mut self.client, &self.out);
            self.bypasses.tick(&self.config, self.views.roster(), &mut self.out);
            self.ask_for_positions();
            self.tick_rolls();
            self.tick_room();
            let (groups, mut around) = self.split();
            groups.values_mut().for_each(|group| group.tick(&mut around));
            let heartbeats = groups.values().flat_map(|group| group.heartbeats(&around)).collect();
            self.standby.ticked(self.out.now, heartbeats);
        }
    }

    fn split(&mut self) -> (&mut BTreeMap<GroupId, Group>, Around<'_>) {
        let is_stalled = self.stalled_for().is_some();
        let Self { config, out, client, views, groups, membership, limps, .. } = self;
        let (incarnation, limps) = (membership.incarnation, *limps);
        (groups, Around { config, incarnation, limps, is_stalled, client, views, out })
    }

    fn advance(&mut self) {
        if std::mem::replace(&mut self.roster_seen, self.views.roster_version()) != self.roster_seen
        {
            self.follow_roster();
        }
        self.membership.advance(&self.config, &mut self.client, &mut self.out);
        self.copies.advance(&mut self.client);
        if self.gateways.advance(&mut self.out) {
            for group in self.views.roster().shards().map(GroupId::Shard) {
                self.send_again(group, false);
            }
        }
        let (groups, mut around) = self.split();
        for group in groups.values_mut().filter(|group| group.ended.is_none()) {
            group.advance(&mut around);
        }
        self.groups.retain(|&id, group| {
            let Some(cause) = &group.ended else { return true };
            tracing::info!(group = ?id, "giving up a replica: {cause}");
            self.gave_up_at.insert(id, self.out.now);
            self.out.write(no_replica(id, &self.bookmarks));
            false
        });
        self.views.advance(&mut self.client, &mut self.out);
        self.client.advance(self.membership.incarnation, &mut self.out);
        self.client.complain_if_due(self.views.roster(), &mut self.out);
        let peers = |id| self.groups.get(&id).map(Group::peers).unwrap_or_default();
        self.client.routes.advance(&self.config, self.views.roster(), peers, &mut self.out);

        if let (false, Some(me), roster) = (self.is_ready, self.incarnation(), self.views.roster())
        {
            let is_listed =
                roster.members.get(&me.node()).is_some_and(|member| member.incarnation == me);
            let has_claimed = self.copies.is_done_claiming(&self.out);
            let is_founded = !roster.founders.is_empty() && self.bookmarks.founding.is_some();
            self.is_ready = is_listed && is_founded && has_claimed;
        }
    }

    fn follow_roster(&mut self) {
        let roster = self.views.roster();
        self.copies.roster_changed(roster, &mut self.out);
        self.gateways.follow(roster, &mut self.out);
        let Some(me) = self.incarnation() else { return };
        if roster.is_retired(me) {
            self.membership.is_removed |= roster.members[&me.node()].standing == Standing::Removed;
            return self.retire();
        }
        for (shard, voters) in roster
            .shards()
            .zip(roster.founders.clone().iter())
            .filter(|(_, voters)| voters.contains(&me))
        {
            self.take_replica(
                GroupId::Shard(shard),
                ReplicaId::of(me),
                &voters.iter().copied().map(ReplicaId::of).collect::<Vec<_>>(),
            );
        }
    }

    fn take_replica(&mut self, id: GroupId, replica_id: ReplicaId, first_voters: &[ReplicaId]) {
        if self.taken.insert((id, replica_id)) {
            if !first_voters.is_empty() {
                self.bookmarks.forget(id);
            }
            self.groups.insert(id, Group::new(id, replica_id, first_voters, &mut self.out));
        }
    }

    fn retire(&mut self) {
        tracing::warn!("this node has lost its membership: its growing files have failed");
        self.membership.retire();
        self.is_ready = false;
        self.out.emit(Effect::Retired);
        for (request, _) in
            self.client.abandon().into_iter().filter(|(_, pending)| pending.asker == Asker::Shell)
        {
            self.out.emit(Effect::Answer { request, answer: Err(Refusal::Retired) });
        }
        self.copies.audit_all();
    }

    fn link_broke(&mut self, node: NodeId) {
        self.groups.values_mut().for_each(|group| group.link_broke(node));
        self.client.link_broke(node);
        self.gateways.link_broke(node);
        self.views.link_broke(node, &mut self.out);
    }

    fn on_message(&mut self, from: NodeId, body: Body) {
        self.rolls.given_up.remove(&from);
        let out = &mut self.out;
        match body {
            Body::Genesis(message) => {
                if let Some(voters) = self.founding.handle(from, message, &mut self.config, out)
                    && !self.groups.contains_key(&GroupId::Root)
                {
                    self.take_replica(
                        GroupId::Root,
                        Founding::replica_id(self.config.node),
                        &voters,
                    );
                }
            }
            Body::Voter(id, message) => self.on_voter_message(from, id, message),
            Body::Leader(id, message) => {
                let (groups, mut around) = self.split();
                if !groups
                    .get_mut(&id)
                    .is_some_and(|group| group.on_leader_message(from, message, &mut around))
                {
                    let hint = self
                        .groups
                        .get(&id)
                        .and_then(Group::leader_hint)
                        .or(self.client.routes.known(id));
                    self.out.send(from, Body::NotLeader { group: id, hint });
                }
            }
            Body::Leads { group, term } => self.on_leads(from, group, term),
            Body::NotLeader { group, hint } => {
                self.client.routes.not_leader(group, from, hint, out)
            }
            Body::Asks(asks) => asks.into_bodies().for_each(|body| self.on_message(from, body)),
            Body::Replies(all) => {
                all.into_iter().for_each(|reply| self.on_message(from, Body::Reply(reply.into())))
            }
            Body::Lacks(group, ids) => self.client.resend_some(group, ids),
            Body::Reply(reply) => {
                if let Some(pending) = self.client.answered(reply.id, out) {
                    self.on_reply(pending, *reply);
                }
            }
            Body::Lease { incarnation, sent, verdict } => {
                if self.membership.lease(incarnation, sent, verdict, &self.config, out) {
                    self.retire();
                }
            }
            Body::View(topic, message) => self.views.handle(from, topic, message, out),

            Body::Holder(message) => {
                if let weir_proto::message::ToHolder::Moved(ids) = &message {
                    self.sizes.forget_moved(ids);
                }
                self.copies.handle(message, self.membership.incarnation, out)
            }
            Body::Wanted(generation) => out.emit(Effect::Wanted(generation)),
            Body::Bypass(_) | Body::Standby(_) | Body::Gateway(_) => {}
            Body::Position(id, position) => self.on_position(from, id, *position),
            Body::Roll(id, message) => self.on_roll(from, id, message),
        }
    }

    fn on_voter_message(&mut self, from: NodeId, id: GroupId, message: ToVoter) {
        // A leader that writes to this very incarnation has given it a replica.
        if let (ToVoter::Raft { message, .. }, Some(me)) = (&message, self.incarnation())
            && message.is_from_leader()
            && message.to.incarnation() == me
            && !self.groups.get(&id).is_some_and(|group| group.outranks(message.to))
        {
            self.take_replica(id, message.to, &[]);
        }
        let (groups, mut around) = self.split();
        if let Some(group) = groups.get_mut(&id) {
            group.on_voter_message(from, message, &mut around);
        }
    }

    fn on_leads(&mut self, leader: NodeId, group: GroupId, term: u64) {
        self.founding.is_founded = true;
        let found = self.client.routes.leads(group, leader, term);
        if found != Found::Nothing {
            self.send_again(group, found == Found::NewLeader);
        }
    }

    /// What was sent to the group's leader may have been lost.
    fn send_again(&mut self, group: GroupId, is_new_leader: bool) {
        self.client.resend(group);
        self.sizes.forget(group);
        if group == GroupId::Root {
            self.membership.beat_now();
        }
        self.views.leader_found(group, is_new_leader, &mut self.out);
    }

    fn on_reply(&mut self, pending: Pending, reply: Reply) {
        let Reply { id, answer, version, names } = reply;
        let out = &mut self.out;
        if pending.asker == Asker::Shell {
            for (dir, name, entry) in names {
                self.views.run_ahead(dir, name, entry, version, out);
            }
        }
        let Some((id, asker, request)) = self.client.follow_up(id, pending, &answer) else {
            return;
        };
        match (asker, request) {
            (Asker::Shell, Request::Query(Query::Sync(topic))) => {
                self.views.answer_at(topic, version, id, answer, out)
            }

            (Asker::Shell, Request::Root(_)) => {
                self.views.answer_at(Topic::Roster, version, id, answer, out)
            }
            (Asker::Shell, _) => out.emit(Effect::Answer { request: id, answer }),
            (Asker::Proof(topic), _) => self.views.proved(topic, answer.is_ok().then_some(version)),
            (Asker::Join, _) => {
                if answer.is_ok() && !self.groups.contains_key(&GroupId::Root) {
                    out.write(no_replica(GroupId::Root, &self.bookmarks));
                }
                self.membership.joined(answer, out);
                self.ask_for_founding();
                self.follow_roster();
            }
            (Asker::Forwards { from, .. }, Request::Query(Query::Absent(_, _, up_to)))
                if let Ok(Outcome::Absent(generations)) = &answer
                    && !generations.is_empty() =>
            {
                let forget =
                    crate::ShardOp::ForgetForwards { generations: generations.clone(), up_to };
                self.client.ask_unless_asking(asker, Request::Shard(from, forget));
            }
            (
                Asker::Receipts { from, .. },
                Request::Query(Query::Trails(_, weir_proto::shard_types::TrailQuery::Seek(trips))),
            ) => {
                if let Ok(Outcome::Trails(seen)) = answer
                    && let Some(forget) = seen.to_forget(trips)
                {
                    let forget = Request::Shard(from, crate::ShardOp::Trail(forget));
                    self.client.ask_unless_asking(asker, forget);
                }
            }
            (asker @ Asker::Marks(task), Request::Shard(shard, _)) => {
                let moved = match answer {
                    Ok(Outcome::Elsewhere(moved)) => moved,
                    Ok(_) => Vec::new(),
                    Err(_) => return,
                };
                let marked = crate::RootOp::Marked { task, shard: Some(shard), moved };
                self.client.ask_unless_asking(asker, Request::Root(marked));
            }
            (
                Asker::Replicas(_)
                | Asker::Saver
                | Asker::Marks(_)
                | Asker::Transfer(..)
                | Asker::Forwards { .. }
                | Asker::Receipts { .. },
                _,
            ) => {}
            (Asker::Locate(generation), _) => match answer {
                Ok(Outcome::Located(located)) => self.views.located(generation, located, out),
                Ok(Outcome::Departed { sum, holders, .. }) => {
                    self.views.settle(generation, crate::Fate::Committed { sum, holders }, out);
                }
                _ => {}
            },
            (Asker::Audit(_), request) => self.copies.audited(
                request,
                answer,
                self.views.roster(),
                &self.config,
                &mut self.client,
                out,
            ),
            (Asker::Disown(generation), _) => self.copies.disowned(generation, &answer),
        }
    }
}
