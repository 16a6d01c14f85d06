//! Replacing a lost copy of a committed generation, by having one of its holders push it.

use std::sync::Arc;
use std::time::Duration;

use weir_core::{Incarnation, Sum};

use crate::copy_holder::Holding;
use crate::copy_sender::{Check, Push};
use crate::error::RepairError;
use crate::host::{Blob, Context, Host, Link, SILENT, Timer};
use crate::message::{Begin, Message, ToFetcher, ToPusher, ToServer};
use crate::room::{Class, PIECE_BYTES};
use crate::turns::{Turn, Turns};

/// A repair weighs its size in MiB, up to half of this. So two large files move at a time each
/// way, or enough small ones to hide the round trips.
const LIMIT: u64 = 16;
/// A repair that gets nowhere for this long, such as for want of room, is given up.
const STALL_LIMIT: Duration = Duration::from_secs(10);
/// What a repair may send in a tick while its node's own files wait for the network.
const YIELDING_BYTES: u64 = 1 << 20;

/// The end that wants the copy.
pub struct Repair<H: Host> {
    sum: Sum,
    untried: Vec<Incarnation>,
    turn: Turn,
    attempt: Option<Attempt<H>>,
    error: RepairError,
}

struct Attempt<H: Host> {
    holder: Incarnation,
    link: Arc<H::Link>,
    is_refused: bool,
    /// How much has come, and since when. None while it is in the holder's queue.
    progress: Option<(u64, Duration)>,
}

/// The holder's end. It has its own limit, since many nodes may want copies from one writer's node.
pub struct Sending<H: Host> {
    pub link: Arc<H::Link>,
    pub push: Option<Push<H>>,
    to: Incarnation,
    sum: Sum,
    turn: Turn,
    /// What had been sent at the last tick.
    ticked_bytes: u64,
}

fn queue<H: Host>(cx: &Context<H>, turns: &Turns, sum: Sum) -> Turn {
    turns.queue(cx.id, (sum.bytes >> 20).clamp(1, LIMIT / 2), LIMIT)
}

impl<H: Host> Repair<H> {
    pub fn new(cx: &Context<H>, sum: Sum, from: Vec<Incarnation>) -> Self {
        let turn = queue(cx, &cx.node.repairs_in, sum);
        Self { sum, untried: from, turn, attempt: None, error: RepairError::Lost }
    }

    pub fn link(&self) -> Option<&Arc<H::Link>> {
        Some(&self.attempt.as_ref()?.link)
    }

    pub fn is_on(&self, link: &Arc<H::Link>) -> bool {
        self.link().is_some_and(|ours| Arc::ptr_eq(ours, link))
    }

    pub fn refused(&mut self, link: &Arc<H::Link>, error: RepairError) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| Arc::ptr_eq(&it.link, link)) {
            attempt.is_refused = true;
            self.error = error;
        }
    }

    /// Returns the outcome, once there is one.
    pub fn tend(
        &mut self,
        cx: &mut Context<H>,
        holding: &mut Holding<H>,
    ) -> Option<Result<(), RepairError>> {
        match holding.kept_sum() {
            Some(kept) if kept == self.sum => return Some(Ok(())),
            Some(_) => holding.give_up(cx),
            None => {}
        }
        let has_other = !self.untried.is_empty();
        let has_failed = self.attempt.take_if(|it| it.has_failed(cx, holding, has_other)).is_some();
        if has_failed && holding.repairing().is_some() {
            if cx.host.room().bytes_for(Class::Repair) < PIECE_BYTES as u64 {
                self.error = RepairError::Full;
            }
            holding.discard(cx);
        }
        if self.attempt.is_some() || !self.turn.has_come() {
            return None;
        }
        self.untried.retain(|&holder| cx.is_other(holder));
        self.untried.sort_by_key(|holder| !cx.host.is_suspect(holder.node()));
        let (Some(holder), Some(to)) = (self.untried.pop(), cx.host.me()) else {
            if self.error == RepairError::Full {
                cx.node.peers.lock().repair_refused_at = Some(cx.now);
            }
            return Some(Err(self.error));
        };
        let link = cx.host.link_to(holder.node());
        cx.send(&link, Message::ToServer(ToServer::Repair { to, sum: self.sum }));
        self.attempt = Some(Attempt { holder, link, is_refused: false, progress: None });
        None
    }
}

impl<H: Host> Attempt<H> {
    fn has_failed(&mut self, cx: &mut Context<H>, holding: &Holding<H>, has_other: bool) -> bool {
        let arrived = holding.repairing().filter(|_| holding.link().is_some()).map(|it| it.size());
        let is_over = match (self.progress, arrived) {
            (None, None) => false,
            (Some(_), None) => true,
            (Some((had, since)), Some(has)) if had == has => cx.since(since) >= STALL_LIMIT,
            (_, Some(has)) => {
                self.progress = Some((has, cx.now));
                false
            }
        };
        cx.set(Timer::Rest);
        is_over
            || self.is_refused
            || self.link.is_dead()
            || cx.host.is_retired(self.holder)
            || has_other && self.link.quiet() >= SILENT
    }
}

impl<H: Host> Sending<H> {
    pub fn new(cx: &Context<H>, link: &Arc<H::Link>, to: Incarnation, sum: Sum) -> Self {
        let turn = queue(cx, &cx.node.repairs_out, sum);
        Self { link: link.clone(), push: None, to, sum, turn, ticked_bytes: 0 }
    }

    /// Returns whether it goes on.
    pub fn tend(&mut self, cx: &mut Context<H>, holding: &Holding<H>) -> bool {
        if self.push.is_none() && self.turn.has_come() {
            let Some(copy) = holding.0.as_ref().filter(|copy| copy.sum() == Some(self.sum)) else {
                cx.send(&self.link, Message::ToFetcher(ToFetcher::Absent { damaged: false }));
                return false;
            };
            let (to, expected_bytes) = (self.to, copy.blob.prefix());
            let begin = Begin {
                ranks_by_checks: false,
                to,
                rank: None,
                streamed: true,
                expected_bytes,
                resumes: None,
                most_used: None,
            };
            let push = self.push.insert(Push::start(cx, &self.link, copy.blob.clone(), begin));
            push.want(Check { version: 0, len: self.sum.bytes, sum: Some(self.sum) });
        }
        if !self.must_yield(cx) {
            self.push.iter_mut().for_each(|push| push.wake(cx));
        }
        !self.link.is_dead()
    }

    /// Returns whether it goes on.
    pub fn hear(&mut self, cx: &mut Context<H>, message: ToPusher) -> bool {
        self.push.as_mut().is_some_and(|push| push.hear(cx, message).is_none())
    }

    pub fn end(self, cx: &mut Context<H>) {
        self.push.into_iter().for_each(|push| push.end(cx, false));
    }

    pub fn tick(&mut self) {
        self.ticked_bytes = self.push.as_ref().map_or(0, |push| push.sent_bytes);
    }

    fn must_yield(&self, cx: &mut Context<H>) -> bool {
        let Some(push) = &self.push else { return false };
        cx.set(Timer::Tick);
        push.sent_bytes - self.ticked_bytes >= YIELDING_BYTES
            && cx.now < cx.node.peers.lock().busy_until
    }

    pub fn transmit(&mut self, cx: &mut Context<H>) {
        let must_yield = self.must_yield(cx);
        match &mut self.push {
            Some(push) if must_yield => push.flow.is_queued = false,
            Some(push) => push.transmit(cx),
            None => {}
        }
    }
}
