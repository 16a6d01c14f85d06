//! Whom a fetch turns to next: each holder, then a member that may reach one, then the catalog.

use std::time::Duration;

use weir_core::{Generation, Incarnation, NodeId, State};

use crate::error::ReadError;
use crate::host::{Context, Effect, Host, RETRY, Timer};
use crate::peers::scatter;

/// How long the catalog may go on naming holders that say they have no copy.
const ABSENT_LIMIT: Duration = Duration::from_secs(3);
/// How many rounds in a row may end with every holder unable to read its copy. In the first, one may
/// have spoken of another part of the file.
const DAMAGED_ROUNDS: u8 = 2;
/// How long it may go on naming holders that this node cannot reach, in timeouts of the cluster.
const UNREACHABLE_TIMEOUTS: u32 = 6;

/// What has gone wrong so far.
#[derive(Default)]
pub struct Search {
    /// Since when no bytes have come.
    pub since: Option<Duration>,
    /// Whether a read was waiting when it was last tended.
    pub is_awaited: bool,
    saw_damage: bool,
    damaged_rounds: u8,
    /// The holders that have failed in this round, which ends when there is nobody left to ask.
    tried: Vec<(Incarnation, Fault)>,
    has_tried_relay: bool,
    rounds: u32,
    is_locating: bool,
    retry_at: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Unreachable,
    Absent,
    Damaged,
}

pub enum Next {
    Wait,
    Holder(Incarnation),
    /// A member, and the holder that it is to relay from.
    Relay(NodeId, Incarnation),
    Nobody,
}

impl Search {
    pub fn failed(&mut self, holder: Option<Incarnation>, fault: Fault, now: Duration) {
        self.tried.extend(holder.map(|holder| (holder, fault)));
        self.saw_damage |= fault == Fault::Damaged;
        self.since.get_or_insert(now);
    }

    pub fn bytes_came(&mut self) {
        (self.since, self.damaged_rounds) = (None, 0);
    }

    pub fn is_untried(&self, holder: Incarnation) -> bool {
        self.tried.iter().all(|tried| tried.0 != holder)
    }

    /// The holders that could not be reached and may yet answer. They keep even a deleted file.
    fn unreached<H: Host>(&self, cx: &Context<H>) -> impl Iterator<Item = Incarnation> {
        let unreached = self.tried.iter().filter(|tried| tried.1 == Fault::Unreachable);
        unreached.map(|tried| tried.0).filter(|&holder| !cx.host.is_retired(holder))
    }

    pub fn has_hope<H: Host>(&self, cx: &Context<H>) -> bool {
        self.unreached(cx).next().is_some()
    }

    /// `holders` come best first. Only a node with readers of its own may ask for a relay.
    pub fn next<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        holders: &[Incarnation],
        may_use_relay: bool,
    ) -> Next {
        if self.is_locating {
            return Next::Wait;
        } else if cx.now < self.retry_at {
            cx.set(Timer::Tick);
            return Next::Wait;
        } else if let Some(&holder) = holders.iter().find(|&&holder| self.is_untried(holder)) {
            return Next::Holder(holder);
        }
        let relay = self.relay(cx, holders).filter(|_| may_use_relay && !self.has_tried_relay);
        self.has_tried_relay |= relay.is_some();
        relay.unwrap_or(Next::Nobody)
    }

    /// It is the same member for all of a holder's files, and another in each round.
    fn relay<H: Host>(&self, cx: &Context<H>, holders: &[Incarnation]) -> Option<Next> {
        let holder = self.unreached(cx).find(|holder| cx.host.is_suspect(holder.node()))?;
        let (me, members) = (cx.node.settings.id, cx.host.members());
        let others = members.iter().map(|member| member.node()).filter(|&node| {
            node != me && node != holder.node() && holders.iter().all(|it| it.node() != node)
        });
        let order = |&node: &NodeId| (cx.host.is_suspect(node), scatter((me, node, self.rounds)));
        Some(Next::Relay(others.min_by_key(order)?, holder))
    }

    /// Tries everybody again in a moment.
    pub fn rest<H: Host>(&mut self, cx: &mut Context<H>) {
        if !self.tried.is_empty() {
            self.end_round(cx);
        }
    }

    fn end_round<H: Host>(&mut self, cx: &mut Context<H>) -> Vec<(Incarnation, Fault)> {
        (self.has_tried_relay, self.retry_at) = (false, cx.now + RETRY);
        self.rounds += 1;
        cx.set(Timer::Tick);
        std::mem::take(&mut self.tried)
    }

    pub fn locate<H: Host>(&mut self, cx: &mut Context<H>) {
        self.is_locating = true;
        cx.emit(Effect::Locate);
    }

    /// Returns the error for the reads that wait, if it is time to give up. `answer` is None if
    /// the catalog gave none in time.
    pub fn located<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        answer: Option<Option<&Generation>>,
    ) -> Option<ReadError> {
        let (has_hope, tried) = (self.has_hope(cx), self.end_round(cx));
        let fault_of = |holder| tried.iter().find(|tried| tried.0 == holder).map(|tried| tried.1);
        let spent = cx.since(*self.since.get_or_insert(cx.now));
        self.is_locating = false;
        let error = match answer {
            Some(Some(Generation { state: State::Committed(_), holders, .. })) => {
                let others = holders.iter().filter(|holder| holder.node() != cx.node.settings.id);
                let faults = || others.clone().map(|&who| fault_of(who));
                let is_denied =
                    faults().all(|it| matches!(it, Some(Fault::Absent | Fault::Damaged)));
                let is_damaged = faults().all(|it| it == Some(Fault::Damaged)) && self.saw_damage;
                self.damaged_rounds = self.damaged_rounds.saturating_add(1) * u8::from(is_damaged);
                if others.clone().any(|&who| fault_of(who).is_none()) && !tried.is_empty() {
                    self.retry_at = cx.now;
                }
                let lost = if self.saw_damage { ReadError::Damaged } else { ReadError::Lost };
                let is_hopeless = if holders.is_empty() {
                    !cx.node.may_be_starting(cx.now)
                } else {
                    is_denied && spent >= ABSENT_LIMIT || self.damaged_rounds >= DAMAGED_ROUNDS
                };
                is_hopeless.then_some(lost)
            }
            Some(_) => (!has_hope).then_some(ReadError::Gone),
            // While the catalog is out of reach too, nobody can have been found lost.
            None => return self.since.take().and(None),
        };
        let limit = cx.node.settings.timeout * UNREACHABLE_TIMEOUTS;
        error.or((spent >= limit).then_some(ReadError::Lost))
    }
}
