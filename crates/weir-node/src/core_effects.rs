//! The one task that polls the core and carries out its effects.
//!
//! Having one keeps effects in order, and lets inputs that arrive together share a poll. It costs
//! no hop, since it shares a thread with the links.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::Instant;
use weir_core::{Answer, Effect, FetchJob, GenId, Input, Now, Refusal, RemainsJob, RequestId};

use crate::rank::ranks;
use crate::shell::{Asker, Known, State, nanoseconds};
use crate::watchers::Woken;
use crate::{Node, clock};

/// What one poll leaves to be done once the mutex is free.
#[derive(Default)]
struct Chores {
    effects: Vec<Effect>,
    answers: Vec<(Asker, Answer)>,
    woken: Woken,
    roster_changed: bool,
}

impl Node {
    /// Has `hear`, which must not block, told of each effect before it is carried out. There can be
    /// one. It is not told of answers and views.
    pub fn on_effect(&self, hear: impl Fn(&Effect) + Send + Sync + 'static) {
        drop(self.0.shell.on_effect.set(Box::new(hear)));
    }

    /// Tells a growing file's home that a task waits for its commit. The message may be lost.
    pub fn want(&self, generation: GenId) {
        self.0.shell.input(Input::Want(generation));
    }

    /// See [`weir_core::Core::may_be_forgotten`].
    pub fn may_be_forgotten(&self, generation: GenId) -> bool {
        self.0.shell.with(|state, _| state.core.may_be_forgotten(generation))
    }

    /// Tells which retirements this node has acted on: see [`weir_core::Roster::floors`].
    pub fn heeded_floors(&self) -> u64 {
        self.0.shell.heeded_floors.load(Ordering::Acquire)
    }

    pub(crate) async fn drive(self, mut alarm: clock::Alarm) {
        let mut chores = Chores::default();
        loop {
            let deadline = self.0.shell.with(|state, now| self.poll(state, now, &mut chores));
            self.carry_out(&mut chores);
            // The links share this thread. What a poll has queued must leave before the next one holds them up.
            if deadline <= clock::steady()
                || self.0.shell.poll_due.notified().now_or_never().is_some()
            {
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                () = self.0.shell.poll_due.notified() => {}
                () = alarm.until(deadline) => {}
            }
        }
    }

    /// The part under the mutex. Returns the core's next deadline.
    fn poll(&self, state: &mut State, now: Now, chores: &mut Chores) -> Duration {
        let inputs = std::mem::take(&mut *self.0.shell.inbox.lock());
        if !inputs.is_empty() {
            state.observer.iter().for_each(|observer| observer.behind(true));
        }
        inputs.into_iter().for_each(|input| state.core.handle(now, input));
        for effect in state.core.poll(now) {
            match effect {
                Effect::Answer { request, answer } => {
                    chores.answers.extend(self.asker(state, now, request).map(|to| (to, answer)));
                }
                Effect::NameChanged { dir, name } => {
                    state.observer.iter().for_each(|observer| observer.changed(dir, Some(&name)));
                    state.watchers.name_changed(dir, name, &mut chores.woken);
                }
                Effect::DirChanged { dir, wholly } => {
                    let State { core, watchers, observer, .. } = state;
                    observer.iter().filter(|_| wholly).for_each(|it| it.changed(dir, None));
                    for observer in observer.iter().filter(|it| it.follows(dir)) {
                        observer.stands(dir, core.standing(now, dir));
                    }
                    watchers.dir_changed(core, now, dir, wholly, &mut chores.woken);
                }
                Effect::RosterChanged => chores.roster_changed = true,
                effect => {
                    if let Effect::Settled { generation, .. } = &effect {
                        state.tracked.remove(generation);
                    }
                    chores.roster_changed |= matches!(effect, Effect::Retired);
                    chores.effects.push(effect);
                }
            }
        }
        state.observer.iter().for_each(|observer| observer.behind(false));
        self.0.store.expect_burst(state.core.footprint().burst_bytes);
        let shell = &self.0.shell;
        shell.awaits_copies.store(state.core.awaits_copies(), Ordering::Release);
        let is_serving = state.core.is_serving(now);
        chores.roster_changed |= is_serving && !shell.is_serving();
        chores.roster_changed |= shell.was_renewed.swap(false, Ordering::AcqRel);
        if chores.roster_changed {
            self.follow_roster(state, is_serving);
            state.watchers.roster_changed(&mut chores.woken);
        }
        let until_ns = if is_serving { nanoseconds(shell.standby.lease_until()) } else { 0 };
        let old_ns = shell.serving_until_ns.swap(until_ns, Ordering::AcqRel);
        // The old lease may have run out since the check above, and someone may have seen that.
        if is_serving && u128::from(old_ns) <= clock::steady().as_nanos() {
            chores.roster_changed = true;
        }
        state.core.deadline()
    }

    /// Who waits for `request`. If it was a sync, the next one of its topic starts.
    fn asker(&self, state: &mut State, now: Now, request: RequestId) -> Option<Asker> {
        let asker = state.askers.remove(&request)?;
        if let Asker::Sync(topic, _) = asker
            && let Some(Some(next)) = state.syncing.remove(&topic)
        {
            state.start_sync(now, topic, next);
            self.0.shell.poll_due.notify_one();
        }
        Some(asker)
    }

    fn follow_roster(&self, state: &State, is_serving: bool) {
        let (net, known) = (self.net(), Known::of(&state.core));
        for (&node, member) in &state.core.roster().members {
            // A roster from disk, or a retired member, may have an address that is out of date.
            let is_current = is_serving && member.is_live();
            if node != self.spec().id && (is_current || net.address(node).is_none()) {
                net.learn(node, &member.host.address);
            }
        }
        if is_serving {
            let members = state.core.roster().members.iter();
            let members = members.filter(|(_, it)| it.standing != weir_core::Standing::Removed);
            net.set_names(members.map(|(&node, it)| (node, it.host.name.clone())).collect());
        }
        if !Arc::ptr_eq(&self.pipeline(), &known.roster.rules.pipeline) {
            self.0.store.set_ranks(ranks(&known.roster.rules.pipeline));
        }
        *self.0.shell.known.write() = known;
    }

    fn carry_out(&self, chores: &mut Chores) {
        for effect in chores.effects.drain(..) {
            self.0.shell.on_effect.get().inspect(|hear| hear(&effect));
            self.perform(effect);
        }
        if std::mem::take(&mut chores.roster_changed) {
            self.0.data.roster_changed();
            let floors = self.roster(|roster| roster.floors());
            self.0.shell.heeded_floors.store(floors, Ordering::Release);
            self.0.shell.roster_changes.send_replace(());
        }
        chores.woken.wake();
        for (asker, answer) in chores.answers.drain(..) {
            match asker {
                Asker::One(asker) => drop(asker.send(answer)),
                Asker::Sync(_, round) => drop(round.send_replace(answer != Err(Refusal::Retired))),
            }
        }
    }

    fn perform(&self, effect: Effect) {
        let data = &self.0.data;
        match effect {
            Effect::Send { to, message } if message.is_for_standby() => {
                self.0.standby_links.send(to, &message)
            }
            Effect::Send { to, message } => self.0.links.send(to, &message),
            Effect::Persist { batch, writes } => self.0.log.push(batch, writes),
            Effect::Level(level) => self.reach(level),
            Effect::Bookmarks(bookmarks) => self.0.bookmarks.write(bookmarks),
            Effect::Settled { generation, fate } => data.settle(generation, fate),
            Effect::Discard(generation) => data.discard(generation),
            Effect::Outlast(generation) => self.spawn(self.clone().shed(generation)),
            Effect::Protect(number, outputs) => self.spawn(self.clone().protect(number, outputs)),
            Effect::Retired => {
                data.retired();
                self.0.shell.retirements.send_modify(|count| *count += 1);
            }
            // A node that others' losses fill would stall its writers until those copies had moved on.
            Effect::Fetch(job)
                if !job.insists && self.room().is_crowded_for(job.for_rank, job.sum.bytes) =>
            {
                self.0.shell.input_later(Input::FetchFailed(job.generation));
            }
            Effect::Fetch(FetchJob { generation, sum, from, copies, .. }) => {
                let node = self.clone();
                self.spawn(async move {
                    let from_when = *node.0.repairs_from.lock();
                    if from_when > Instant::now() {
                        tokio::time::sleep_until(from_when).await;
                    }
                    if let Err(cause) = node.0.data.fetch_copy(generation, sum, from, copies).await
                    {
                        tracing::warn!("cannot repair generation {generation}: {cause}");
                        node.0.shell.input(Input::FetchFailed(generation));
                    }
                });
            }
            Effect::FetchRemains(RemainsJob { generation, from, insists }) => {
                let node = self.clone();
                self.spawn(async move {
                    let has_room = insists || !node.room().is_crowded_by(0);
                    node.0.shell.input(
                        match has_room && node.0.data.fetch_remains(generation, &from).await {
                            true => Input::HoldingRemains(generation),
                            false => Input::FetchFailed(generation),
                        },
                    );
                });
            }
            Effect::SpreadRemains(generation) => data.spread_remains(generation),
            Effect::Save => self.save(),
            Effect::MendTrails(shard) => self.mend_trails(shard),
            Effect::FinishMove { dir, name } => self.adopt_move(dir, name),
            Effect::Wanted(_) => {}
            // Dealt with under the mutex.
            Effect::Answer { .. }
            | Effect::NameChanged { .. }
            | Effect::DirChanged { .. }
            | Effect::RosterChanged => {}
        }
    }
}
