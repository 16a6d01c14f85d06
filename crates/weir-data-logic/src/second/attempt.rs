//! One node's part in getting a file its second copy, and whether it is holding the writer back.

use std::sync::Arc;
use std::time::Duration;

use weir_core::Incarnation;

use crate::copy_sender::{Check, Push};
use crate::host::{Blob, Context, Host, Link, SILENT};
use crate::message::Begin;
use crate::room::Class;
use crate::unsent::AHEAD_BYTES;
use crate::watch::{Tick, Watch};

/// A second whose link keeps breaking, with nothing confirmed in between, is given up.
const MAX_RESUMES: u32 = 8;
/// Sooner if it cannot be dialled, but one failed dial may be only another broken connection.
const MAX_SUSPECT_RESUMES: u32 = 4;
/// It is raced after this long with nothing moving, if no program waits for it: sooner if it is far behind.
const STUCK_FOR: Duration = Duration::from_millis(800);
const FAR_STUCK_FOR: Duration = Duration::from_millis(250);
/// With this much unsent, the network is what holds it back.
const BACKLOG_BYTES: u64 = 4 << 20;
/// With less, a second that no program waits for is left to catch up: a thread may merely have waited for a core.
const FAR_BYTES: u64 = 32 << 20;
/// Each missed frame is a range that is owed. Scattered writes make too many to add up at each one.
const COUNTED_RANGES: usize = 16;
/// How long repair then yields.
const BUSY_FOR: Duration = Duration::from_millis(200);

pub struct Attempt<H: Host> {
    pub node: Incarnation,
    /// None once the node has the whole file, or the file has failed.
    pub push: Option<Push<H>>,
    /// The latest state that it has confirmed having.
    pub confirmed: Option<Check>,
    pub has_reader: bool,
    /// The largest file that its node has offered to keep.
    pub most_bytes: u64,
    /// What was unsent at the last tick, and for how long that has grown.
    backlog: (u64, Duration),
    /// It has held the writer back since the last tick, so its backlog would have grown.
    has_held: bool,
    resumes: u32,
    watch: Watch,
}

impl<H: Host> Attempt<H> {
    pub fn start(
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        blob: Arc<H::Blob>,
        begin: Begin,
    ) -> Self {
        let (confirmed, has_reader, backlog, has_held, resumes, watch) = Default::default();
        let node = begin.to;
        let push = Some(Push::start(cx, link, blob, begin));
        Self {
            node,
            push,
            confirmed,
            has_reader,
            most_bytes: u64::MAX,
            backlog,
            has_held,
            resumes,
            watch,
        }
    }

    /// Says why it must be given up, if it must. A broken link is only replaced.
    pub fn keep_up(
        &mut self,
        cx: &mut Context<H>,
        begin: impl FnOnce() -> Begin,
    ) -> Option<&'static str> {
        let push = self.push.as_mut()?;
        if cx.host.is_retired(self.node) {
            return Some("was retired");
        }
        if push.flow.link.is_dead() {
            self.resumes += 1;
            let is_suspect = cx.host.is_suspect(self.node.node());
            if self.resumes > if is_suspect { MAX_SUSPECT_RESUMES } else { MAX_RESUMES } {
                return Some("cannot be reached");
            }
            push.resume(cx, &cx.host.link_to(self.node.node()), begin());
            self.watch = Watch::default();
        }
        None
    }

    pub fn has_confirmed(&mut self, check: Check) {
        (self.confirmed, self.resumes) = (Some(check), 0);
    }

    /// Has it confirm `check`, unless it has.
    pub fn want(&mut self, check: Check) {
        if let Some(push) = self.push.as_mut().filter(|_| self.confirmed != Some(check)) {
            push.want(check);
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.push.as_ref().is_some_and(Push::waits_for_peer)
    }

    pub fn tick(&mut self, cx: &Context<H>) {
        let Some(push) = &self.push else { return };
        self.watch.tick(cx.now, push.waits_for_peer().then_some(&*push.flow.link));
        let unsent_bytes = self.unsent_bytes();
        let has_backlog = unsent_bytes >= BACKLOG_BYTES && push.waits_for_peer();
        let has_grown = has_backlog && (unsent_bytes > self.backlog.0 || self.has_held);
        self.has_held = false;
        let behind_for = self.backlog.1 + self.watch.tick.map_or(Duration::ZERO, |tick| tick.span);
        self.backlog = (unsent_bytes, if has_grown { behind_for } else { Duration::ZERO });
        if has_backlog && push.pause.is_none() && !self.has_stopped() {
            cx.node.peers.lock().busy_until = cx.now + BUSY_FOR;
        }
    }

    pub fn unsent_bytes(&self) -> u64 {
        let owed = self.push.iter().flat_map(|push| push.flow.owed.iter().take(COUNTED_RANGES));
        owed.map(|owed| owed.end - owed.start).sum()
    }

    /// Whether its writer should wait for it: it is far behind, and is taking bytes.
    pub fn holds_back(&mut self, cx: &Context<H>) -> bool {
        let holds = self.unsent_bytes() >= AHEAD_BYTES && self.is_taking(cx);
        self.has_held |= holds;
        holds
    }

    pub fn is_taking(&self, cx: &Context<H>) -> bool {
        !(self.is_stuck(None, 1, Duration::ZERO) || cx.peer(self.node.node()).is_slow(cx.now))
    }

    /// Starts to watch it now, and not at the next tick.
    pub fn watch(&mut self, now: Duration) {
        self.push.iter().for_each(|push| self.watch.begin(now, &*push.flow.link));
    }

    pub fn waited_for(&self) -> Duration {
        self.watch.waited_for
    }

    pub fn last_tick(&self) -> Option<Tick> {
        self.watch.tick
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.0 >= BACKLOG_BYTES
    }

    pub fn is_far_behind(&self) -> bool {
        self.backlog.0 >= FAR_BYTES
    }

    /// For how long it has been falling behind its writer.
    pub fn behind_for(&self) -> Duration {
        self.backlog.1
    }

    /// What its link has sent in all.
    pub fn link_bytes(&self) -> u64 {
        self.push.as_ref().map_or(0, |push| push.flow.link.moved().sent_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.push.as_ref().and_then(|push| push.pause).is_some_and(|pause| pause.is_full)
    }

    pub fn has_stopped(&self) -> bool {
        !self.watch.stuck_for.is_zero() || self.is_silent(Duration::ZERO)
    }

    fn is_silent(&self, slack: Duration) -> bool {
        self.is_awaited()
            && self.push.as_ref().is_some_and(|push| push.flow.link.quiet() >= SILENT + slack)
    }

    /// Whether nothing is to be expected of it soon. `limit` is set if a program waits for it.
    pub fn is_stuck(&self, limit: Option<Duration>, patience: u32, slack: Duration) -> bool {
        let limit = limit.unwrap_or(if self.is_far_behind() { FAR_STUCK_FOR } else { STUCK_FOR });
        self.is_full() || self.is_silent(slack) || self.watch.stuck_for >= limit * patience + slack
    }

    /// With `retain`, its node keeps what it has.
    pub fn stop(&mut self, cx: &mut Context<H>, retain: bool) {
        self.push.take().into_iter().for_each(|push| push.end(cx, retain));
    }
}

impl<H: Host> super::Second<H> {
    /// What the attempt that has got furthest has yet to send.
    pub fn unsent_bytes(&self) -> u64 {
        self.attempts.iter().map(Attempt::unsent_bytes).min().unwrap_or_else(|| self.blob.prefix())
    }

    pub fn holds_back(&mut self, cx: &Context<H>) -> bool {
        let room_bytes = cx.host.room().bytes_for(Class::Home { rank: self.rank });
        if !cx.node.unsent.is_over_limit(room_bytes) {
            false
        } else if self.attempts.is_empty() {
            let queued_bytes = self.series.and_then(|it| cx.node.closed.bytes_ahead(it, cx.id));
            queued_bytes.is_some_and(|bytes| bytes + self.unsent_bytes() >= AHEAD_BYTES)
        } else {
            self.attempts.iter_mut().all(|it| it.holds_back(cx))
        }
    }
}
