//! The home's care for a second copy: when to start one, and when to race another against it.
//!
//! The home does not wait to be sure that a second is in trouble. It starts a copy elsewhere, asks
//! both to confirm the file as it is then, and keeps whichever does so first. The one that it had
//! loses nothing by this, so a file still commits when every node is slow.
//!
//! A third copy is cared for in the same way, as one more second.

mod attempt;
mod choice;
mod race;
mod streak;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Incarnation, NodeId, Shape, Sum};

use self::attempt::Attempt;
pub use self::choice::Favoured;
use self::choice::Need;
use self::race::{BEHIND_AFTER, Cause, LARGE_BEHIND_AFTER, Race};
use self::streak::Streak;
use crate::closed::Margin;
use crate::copy_sender::{Check, Outcome, Push};
use crate::host::{Blob, Context, Effect, Host, Link, RETRY, Timer};
use crate::message::{Begin, Offer, ToPusher};
use crate::room::{Class, OVERDUE, Used};

/// A file waits for a reader's node to offer itself for this long, or until it has this much.
const UNPLACED_FOR: Duration = Duration::from_millis(100);
const UNPLACED_BYTES: u64 = 16 << 20;
/// A full cluster that is still draining makes room sooner than this.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// While nobody is waiting for them, writes are batched for a tick, or until they come to this.
const BATCH_BYTES: u64 = 256 << 10;
/// Sending this much again takes a good part of the time for which a program may be kept waiting.
const LARGE_BYTES: u64 = 32 << 20;
/// Two rivals, since the first may have been lost along with the second.
const MAX_ATTEMPTS: usize = 3;
/// Each node that turns out fuller than was thought costs the file a round trip.
const MAX_SURPRISES: u8 = 3;

pub struct Second<H: Host> {
    pub blob: Arc<H::Blob>,
    pub shape: Shape,
    pub rank: u8,
    /// A later step waits for it, so it may pass the earlier files of its series.
    is_raised: bool,
    /// The run of files that it belongs to, such as its writer's.
    pub series: Option<u64>,
    /// Until the catalog knows of it, a node that took a copy could be told to drop that.
    pub is_logged: bool,
    /// Its size, if its writer has closed it and gone on, until a second has confirmed all that.
    closed_bytes: Option<u64>,
    /// Later files of its series wait until this version is confirmed.
    leads_until: Option<u64>,
    /// It has been opened for reading on this node.
    pub is_read_here: bool,
    /// The second, and then its rivals.
    attempts: Vec<Attempt<H>>,
    /// Idle pushes to nodes that a reader has taken over from. Each keeps what it has confirmed,
    /// until another node has confirmed as much.
    replaced: Vec<(Push<H>, u64)>,
    /// The node that had the second copy when it was laid to rest.
    pub rested_on: Option<Incarnation>,
    surprises: u8,
    race: Option<Race>,
    /// Counts writes and truncations, from 1.
    version: u64,
    /// The latest that any node has confirmed.
    confirmed_version: u64,
    first_write: Option<Duration>,
    batched_bytes: u64,
    streak: Streak,
    /// Callers of `sync` and `seal`, and since when there have been any.
    waiters: usize,
    waited_since: Duration,
    /// Those of them that call `sync`, and so hold a program up.
    syncs: usize,
    /// What is to be confirmed.
    wanted: Option<Check>,
    /// Nodes that have been given up, until no other is left.
    avoided: Vec<Incarnation>,
    retry_at: Duration,
    /// The nodes that have, or are getting, the file's other copy, if it has three.
    pub beside: Vec<NodeId>,
    pub favoured: Option<Favoured>,
}

impl<H: Host> Second<H> {
    pub fn new(blob: Arc<H::Blob>, shape: Shape, rank: u8) -> Self {
        Self {
            blob,
            shape,
            rank,
            is_raised: false,
            series: None,
            is_logged: false,
            closed_bytes: None,
            leads_until: None,
            is_read_here: false,
            attempts: Vec::new(),
            replaced: Vec::new(),
            rested_on: None,
            surprises: 0,
            race: None,
            version: 1,
            confirmed_version: 0,
            first_write: None,
            batched_bytes: 0,
            streak: Streak::default(),
            waiters: 0,
            syncs: 0,
            waited_since: Duration::ZERO,
            wanted: None,
            avoided: Vec::new(),
            retry_at: Duration::ZERO,
            beside: Vec::new(),
            favoured: None,
        }
    }

    /// The care for one more copy, of which as much is asked as of this one.
    pub fn another(&self) -> Self {
        Self {
            is_raised: self.is_raised,
            series: self.series,
            is_logged: self.is_logged,
            version: self.version,
            confirmed_version: self.confirmed_version,
            first_write: self.first_write,
            waiters: self.waiters,
            syncs: self.syncs,
            waited_since: self.waited_since,
            wanted: self.wanted,

            ..Self::new(self.blob.clone(), self.shape, self.rank)
        }
    }

    fn need(&self) -> Need<'_> {
        Need { rank: self.rank, beside: &self.beside, favoured: self.favoured.as_ref() }
    }

    /// False if bytes have been confirmed to anyone, or have not gone to a second yet.
    pub fn may_rest(&self) -> bool {
        let is_sent = match &self.attempts[..] {
            [] => self.first_write.is_none(),
            [only] => only.push.as_ref().is_some_and(|push| push.flow.owed.first().is_none()),
            _ => false,
        };
        is_sent && self.is_logged && self.wanted.is_none() && self.shape.is_plain()
    }

    /// Its node and the rivals.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.attempts.iter().map(|it| it.node).chain(self.rested_on).map(Incarnation::node)
    }

    /// The node that has, or is getting, the second copy.
    pub fn node(&self) -> Option<Incarnation> {
        self.attempts.first().map(|attempt| attempt.node).or(self.rested_on)
    }

    /// The node that is getting it with no rival, if that is so far behind.
    pub fn behind_by(&self, cx: &Context<H>, bytes: u64) -> Option<NodeId> {
        let [only] = &self.attempts[..] else { return None };
        (only.unsent_bytes() >= bytes && only.is_taking(cx)).then_some(only.node.node())
    }

    pub fn lags(&self) -> bool {
        let confirmed = self.attempts.first().and_then(|second| second.confirmed);
        confirmed.map_or(0, |check| check.version) < self.confirmed_version
    }

    pub fn links(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        self.attempts.iter().filter_map(|attempt| Some(&attempt.push.as_ref()?.flow.link))
    }

    pub fn pushes(&mut self) -> impl Iterator<Item = &mut Push<H>> {
        self.attempts.iter_mut().filter_map(|attempt| attempt.push.as_mut())
    }

    fn begin(&self, to: Incarnation) -> Begin {
        Begin {
            to,
            rank: Some(self.rank),
            streamed: self.shape.streamed,
            expected_bytes: self.blob.prefix(),
            resumes: None,
            most_used: None,
            ranks_by_checks: true,
        }
    }

    fn start(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        to: Incarnation,
        most_used: Option<Used>,
    ) {
        let begin = Begin { most_used, ..self.begin(to) };
        // A `Vec` would make room for four, in each of thousands of open files.
        self.attempts.reserve_exact(1);
        self.rested_on = None;
        self.attempts.push(Attempt::start(cx, link, self.blob.clone(), begin));
    }

    /// Notes a write. Returns whether it is time to see to the first attempt.
    pub fn wrote(&mut self, cx: &mut Context<H>, range: Range<u64>, is_rewrite: bool) -> bool {
        let had_bytes = self.batched_bytes;
        self.version += 1;
        self.batched_bytes += range.end - range.start;
        let is_first = self.first_write.is_none();
        self.first_write.get_or_insert(cx.now);
        cx.set(Timer::Tick);
        let Some(second) = self.attempts.first() else {
            return is_first || had_bytes < UNPLACED_BYTES && self.batched_bytes >= UNPLACED_BYTES;
        };
        let is_followed = self.shape.streamed && second.has_reader;
        let is_due = is_followed && !self.streak.goes_on(cx.now, range.end - range.start)
            || self.batched_bytes >= BATCH_BYTES;
        if is_followed && !is_due {
            cx.set(Timer::Batch);
        }
        let is_outgrown = range.end > second.most_bytes;
        self.batched_bytes *= u64::from(!is_due);
        for push in self.pushes() {
            push.wrote(range.clone(), is_rewrite);
            if is_due {
                push.wake(cx);
            }
        }
        is_outgrown
    }

    pub fn truncated(&mut self, cut: Option<u64>) {
        self.version += 1;
        cut.into_iter().for_each(|len| self.pushes().for_each(|push| push.cut(len)));
    }

    /// The bytes have become final. What the second has may be older, so it starts again.
    pub fn became_streamed(&mut self, cx: &mut Context<H>) {
        let Some((to, link)) = self.node().zip(self.links().next().cloned()) else { return };
        self.stop_sending(cx);
        self.attempts.clear();
        self.start(cx, &link, to, None);
    }

    /// Its writer is closing it. Returns whether it may go on without waiting for the second copy.
    pub fn close(&mut self, cx: &Context<H>) -> bool {
        cx.node.closed.remove(self.closed_bytes.take().unwrap_or(0));
        if self.confirmed(self.version, None).is_some() {
            return true;
        }
        let room_bytes = cx.host.room().bytes_for(Class::Home { rank: self.rank });
        // Another handle may be writing, and what is counted now must be taken off later.
        let bytes = self.blob.size();
        let margin = cx.node.closed.add(bytes, room_bytes);
        self.closed_bytes = (margin != Margin::None).then_some(bytes);
        if margin == Margin::Tight && bytes > 0 {
            self.lead(cx);
        }
        margin != Margin::None
    }

    /// Gives it a larger share of room, here and on the nodes that are getting it.
    pub fn raise_rank(&mut self, cx: &mut Context<H>, rank: u8) {
        if rank > self.rank & !OVERDUE {
            self.is_raised = true;
            self.blob.set_class(Class::Home { rank });
            self.ask_with(cx, rank | self.rank & OVERDUE);
        }
    }

    fn ask_with(&mut self, cx: &mut Context<H>, rank: u8) {
        if std::mem::replace(&mut self.rank, rank) != rank {
            self.retry_at = Duration::ZERO;
            self.avoided.clear();
            self.pushes().for_each(|push| push.raise_rank(cx, rank));
        }
    }

    /// Keeps later files of its series from taking the room that it needs.
    fn lead(&mut self, cx: &Context<H>) {
        if let (Some(series), None) = (self.series, self.leads_until) {
            cx.node.closed.lead(series, cx.id);
            self.leads_until = Some(self.version);
            self.want_all(None);
        }
    }

    /// A second has `version`, or has no more need of it.
    fn settled(&mut self, cx: &mut Context<H>, version: u64) {
        if let Some(bytes) = self.closed_bytes.take_if(|_| version == self.version) {
            cx.node.closed.remove(bytes);
        }
        if let Some((series, _)) = self.series.zip(self.leads_until.take_if(|it| *it <= version)) {
            cx.effects.extend(cx.node.closed.let_pass(series, cx.id).into_iter().map(Effect::Wake));
        }
    }

    /// Gives up for good. The nodes keep what they have, for salvage.
    pub fn stop(&mut self, cx: &mut Context<H>) {
        self.settled(cx, self.version);
        self.stop_sending(cx);
    }

    fn stop_sending(&mut self, cx: &mut Context<H>) {
        self.attempts.iter_mut().for_each(|attempt| attempt.stop(cx, true));
        self.attempts.truncate(1);
        self.replaced.drain(..).for_each(|(push, _)| push.end(cx, true));
        self.race = None;
    }

    /// No copy of it is wanted any more.
    pub fn deleted(&mut self, cx: &mut Context<H>) {
        self.settled(cx, self.version);
        self.confirmed_version = 0;
        self.attempts.drain(..).for_each(|mut attempt| attempt.stop(cx, false));
        self.replaced.drain(..).for_each(|(push, _)| push.end(cx, false));
    }

    fn want_all(&mut self, sum: Option<Sum>) {
        let sum = sum.or(self.wanted.and_then(|wanted| wanted.sum));
        self.wanted = Some(Check { version: self.version, len: self.blob.size(), sum });
    }

    /// A caller starts to wait for the file as it is. Returns its version.
    pub fn add_waiter(&mut self, now: Duration, sum: Option<Sum>) -> u64 {
        self.want_all(sum);
        self.waiters += 1;
        self.syncs += usize::from(sum.is_none());
        if self.waiters == 1 {
            self.waited_since = now;
        }
        self.version
    }

    pub fn remove_waiter(&mut self, sum: Option<Sum>) {
        self.waiters -= 1;
        self.syncs -= usize::from(sum.is_none());
    }

    /// The node that has confirmed `version` or a later one, and `sum` if there is one.
    pub fn confirmed(&self, version: u64, sum: Option<Sum>) -> Option<Incarnation> {
        let is_enough = |it: Check| it.version >= version && sum.is_none_or(|_| it.sum == sum);
        Some(self.attempts.iter().find(|attempt| attempt.confirmed.is_some_and(is_enough))?.node)
    }

    pub fn goes_to(&self, node: NodeId) -> bool {
        self.attempts.first().is_some_and(|it| it.node.node() == node && it.push.is_some())
    }

    /// A reader's node offers to be the second.
    pub fn offered(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        Offer { from: reader, most_bytes, .. }: Offer,
        is_sealed: bool,
    ) {
        // The reader has learnt of it from the catalog.
        self.is_logged = true;
        match self.attempts.first_mut() {
            Some(second) if second.node == reader => {
                second.most_bytes = second.most_bytes.max(most_bytes);
                return second.has_reader = true;
            }
            _ if self.shape.declared_bytes.unwrap_or(self.blob.size()) > most_bytes => return,
            Some(second) if second.has_reader || self.race.is_some() => return,
            // Moving the copy saves sending the rest twice, but makes a close wait for the start again.
            Some(Attempt { push, .. })
                if (is_sealed || self.waiters > 0)
                    && push.as_ref().is_none_or(|push| push.sent_bytes * 2 >= self.blob.size()) =>
            {
                return;
            }
            _ => {}
        }
        if reader.node() == link.peer()
            && !self.avoided.contains(&reader)
            && choice::is_fit(cx, self.need(), reader)
        {
            self.replace(cx);
            self.start(cx, link, reader, None);
            (self.attempts[0].has_reader, self.attempts[0].most_bytes) = (true, most_bytes);
        }
    }

    /// Leaves its only attempt, whose node keeps what it has confirmed until the next has as much.
    fn replace(&mut self, cx: &mut Context<H>) {
        if let Some(mut old) = self.attempts.pop() {
            match old.confirmed.and_then(|check| Some((old.push.take()?, check.version))) {
                Some(replaced) => self.replaced.push(replaced),
                None => old.stop(cx, false),
            }
        }
    }

    /// Gives up a second that offered to keep only a smaller file, and returns it.
    pub fn leave_outgrown(&mut self, cx: &mut Context<H>) -> Option<NodeId> {
        let is_outgrown = |it: &&Attempt<H>| it.push.is_some() && self.blob.size() > it.most_bytes;
        let node = self.attempts.first().filter(is_outgrown)?.node.node();
        self.give_up(cx, 0, "offered to keep less");
        Some(node)
    }

    fn attempt_on(&self, link: &Arc<H::Link>, session: u64) -> Option<usize> {
        self.attempts.iter().position(|it| it.push.iter().any(|push| push.is(link, session)))
    }

    pub fn sends(&self, link: &Arc<H::Link>, session: u64) -> bool {
        self.attempt_on(link, session).is_some()
    }

    pub fn hear(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        session: u64,
        message: ToPusher,
    ) {
        let Some(index) = self.attempt_on(link, session) else { return };
        match message {
            ToPusher::Accepted { used, .. } => {
                cx.node.peers.lock().get_mut(link.peer()).has_used(used, cx.now)
            }
            ToPusher::Fuller(used) => {
                cx.node.peers.lock().get_mut(link.peer()).has_used(used, cx.now);
                self.surprises += 1;
                self.attempts.remove(index);
                return self.race = self.race.take().filter(|_| self.attempts.len() > 1);
            }
            ToPusher::Declined { full: true } | ToPusher::Missed { full: true, .. } => {
                let used = cx.host.room().nearly_full(self.rank);
                cx.node.peers.lock().get_mut(link.peer()).has_refused(self.rank, used, cx.now);
            }
            _ => {}
        }
        match self.attempts[index].push.as_mut().and_then(|push| push.hear(cx, message)) {
            Some(Outcome::Confirmed(check)) => self.has_confirmed(cx, index, check),
            Some(Outcome::Failed(why)) => self.give_up(cx, index, why),
            None => {}
        }
    }

    fn has_confirmed(&mut self, cx: &mut Context<H>, mut index: usize, check: Check) {
        if let Some(race) = self.race.take_if(|race| race.version <= check.version) {
            race.end(cx, &self.attempts, index);
            let winner = self.attempts.remove(index);
            for mut loser in std::mem::replace(&mut self.attempts, vec![winner]) {
                // The winner has all that a writer can have been told of.
                loser.stop(cx, false);
                self.avoided.push(loser.node);
            }
            index = 0;
        }
        let is_covered = |(_, version): &mut (Push<H>, u64)| *version <= check.version;
        self.replaced.extract_if(.., is_covered).for_each(|(push, _)| push.end(cx, false));
        self.settled(cx, check.version);
        self.confirmed_version = self.confirmed_version.max(check.version);
        let attempt = &mut self.attempts[index];
        attempt.has_confirmed(check);
        attempt.push.take_if(|_| check.sum.is_some());
    }

    /// `why` is a clause about the node. It keeps any bytes that a writer was told it has.
    fn give_up(&mut self, cx: &mut Context<H>, index: usize, why: &str) {
        let mut attempt = self.attempts.remove(index);
        tracing::debug!("generation {} gives up a second: node {} {why}", cx.id, attempt.node);
        cx.node.seconds_replaced.fetch_add(u64::from(index == 0), Relaxed);
        attempt.stop(cx, attempt.confirmed.is_some());
        self.avoided.push(attempt.node);
        self.race.take_if(|_| self.attempts.len() < 2);
    }

    /// Gives up the nodes for which `which` is true.
    pub fn drop_nodes(
        &mut self,
        cx: &mut Context<H>,
        why: &str,
        which: impl Fn(Incarnation) -> bool,
    ) {
        self.rested_on.take_if(|node| which(*node));
        while let Some(index) = self.attempts.iter().position(|attempt| which(attempt.node)) {
            self.give_up(cx, index, why);
        }
    }

    /// Whether a program waits for a file that would take a while to send again.
    fn is_hurried(&self) -> bool {
        self.syncs > 0 && self.blob.size() >= LARGE_BYTES
    }

    pub fn tick(&mut self, cx: &mut Context<H>, timer: Timer) {
        if timer != if self.is_hurried() { Timer::QuickTick } else { Timer::Tick } {
            return;
        }
        self.attempts.iter_mut().for_each(|attempt| attempt.tick(cx));
        if self.race.as_mut().is_some_and(|race| race.is_in_vain(cx, &self.attempts)) {
            self.give_up(cx, 1, "is no faster");
        }
    }

    /// `series` is its series, if nobody has opened it yet.
    pub fn tend(&mut self, cx: &mut Context<H>, series: Option<u64>, is_sealed: bool) {
        for index in (0..self.attempts.len()).rev() {
            let begin = self.begin(self.attempts[index].node);
            let attempt = &mut self.attempts[index];
            let why = attempt.keep_up(cx, || begin);
            // Two parts of a copy could take the room in which one would have been finished.
            if let Some(why) = why.or((index > 0 && attempt.is_full()).then_some("has no room")) {
                self.give_up(cx, index, why);
            }
        }
        // A node that is being drained waits until its synced bytes are on another.
        if let [only] = &self.attempts[..]
            && only.confirmed.is_some()
            && only.push.is_some()
            && !cx.host.members().contains(&only.node)
        {
            self.replace(cx);
        }
        if self.attempts.is_empty() {
            self.place(cx, series, is_sealed);
        } else if self.retry_at <= cx.now
            && let waited = (self.waiters > 0).then(|| cx.since(self.waited_since))
            && let limit = if self.is_hurried() { LARGE_BEHIND_AFTER } else { BEHIND_AFTER }
            && let limit = (self.syncs > 0).then_some(limit)
            && let Some(cause) = race::cause(cx, &self.attempts, waited, limit)
        {
            self.start_rival(cx, cause);
        }
        let lacks_room = cx.now < self.retry_at && self.attempts.iter().all(Attempt::is_full);
        if lacks_room {
            cx.node.unplaced.lock().insert(cx.id);
        }
        if lacks_room && self.closed_bytes.is_some() {
            self.lead(cx);
        }
        if let Some((series, _)) = self.series.zip(self.leads_until) {
            let is_moving = self.attempts.iter().any(|attempt| attempt.is_taking(cx));
            cx.node.closed.report(series, cx.id, self.unsent_bytes(), is_moving);
        }
        if lacks_room && is_sealed && choice::is_any_full(cx, self.need()) {
            cx.node.peers.lock().second_refused_at = Some(cx.now);
        }
        if lacks_room && self.waiters > 0 && cx.since(self.waited_since) >= OVERDUE_AFTER {
            self.ask_with(cx, self.rank | OVERDUE);
        }
        if self.race.is_some() && self.syncs > 0 {
            cx.node.peers.lock().urgent_until = cx.now + Timer::Tick.delay();
        }
        for attempt in &mut self.attempts {
            self.wanted.into_iter().for_each(|wanted| attempt.want(wanted));
            attempt.push.iter_mut().for_each(|push| push.wake(cx));
        }
        if self.is_hurried() {
            self.attempts.iter_mut().for_each(|attempt| attempt.watch(cx.now));
            cx.set(Timer::QuickTick);
        }
        let is_unplaced =
            self.attempts.is_empty() && self.first_write.is_some() && self.is_logged && !is_sealed;
        let is_unplaced = is_unplaced || self.leads_until.is_some();
        if is_unplaced || self.waiters > 0 || self.attempts.iter().any(Attempt::is_awaited) {
            cx.set(Timer::Tick);
        }
    }

    fn place(&mut self, cx: &mut Context<H>, series: Option<u64>, is_sealed: bool) {
        let age = self.first_write.filter(|_| !is_sealed).map(|at| cx.since(at));
        let is_awaited = self.waiters > 0 || self.leads_until.is_some();
        if !self.is_logged || age.is_none() && !is_awaited {
            return;
        }
        let regular = series.and_then(|series| cx.node.peers.lock().regular_reader(series));
        let expected = regular.or(self.is_read_here.then_some(cx.id.home.node()));
        let expected = self.rested_on.map(Incarnation::node).or(expected);
        let is_due = is_awaited
            || expected.is_some()
            || age >= Some(UNPLACED_FOR)
            || self.batched_bytes >= UNPLACED_BYTES;
        let is_held_back = || self.series.is_some_and(|it| cx.node.closed.holds_back(it, cx.id));
        if !is_due || cx.now < self.retry_at {
            return;
        }
        if !self.is_raised && is_held_back() {
            cx.node.unplaced.lock().insert(cx.id);
        } else {
            self.start_chosen(cx, expected, None);
        }
    }

    fn start_chosen(
        &mut self,
        cx: &mut Context<H>,
        expected: Option<NodeId>,
        race: Option<Cause>,
    ) -> bool {
        let is_avoided = |node: Incarnation| {
            self.avoided.contains(&node)
                || self.attempts.iter().any(|it| it.node.node() == node.node())
        };
        // Neighbours share a rack, so those of a node that has stopped may have stopped with it.
        let reach = cx.host.members().len() / 6;
        let is_near = |node: Incarnation| {
            let stopped = self.attempts.iter().filter(|it| !it.is_full());
            stopped.map(|it| it.node.node().0.abs_diff(node.node().0)).any(|it| reach > it.into())
        };
        let far = (race == Some(Cause::Stuck)).then(|| {
            choice::choose(cx, self.need(), expected, race, |it| is_avoided(it) || is_near(it))
        });
        let chosen =
            far.flatten().or_else(|| choice::choose(cx, self.need(), expected, race, is_avoided));
        match chosen {
            Some(node) => {
                let is_choosy = Some(node.node()) != expected && self.surprises < MAX_SURPRISES;
                let most_used = choice::most_used(cx, node.node()).filter(|_| is_choosy);
                self.start(cx, &cx.host.link_to(node.node()), node, most_used);
            }
            None => (self.avoided, self.retry_at) = (Vec::new(), cx.now + RETRY),
        }
        chosen.is_some()
    }

    fn start_rival(&mut self, cx: &mut Context<H>, cause: Cause) {
        if !self.start_chosen(cx, None, Some(cause)) {
            return;
        }
        if self.race.is_none() {
            self.race = Some(Race::new(self.version, cause, self.attempts[0].link_bytes()));
            self.want_all(None);
        }
        if self.attempts.len() > MAX_ATTEMPTS {
            self.give_up(cx, MAX_ATTEMPTS - 1, "is silent");
            cx.node.peers.lock().rescues.learn(true, cx.now);
        }
    }
}
