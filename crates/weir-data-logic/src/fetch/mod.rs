//! The receiving end of a remote read. It opens the file at one node, its *upstream*, and asks for ranges.

mod asking;
mod cache;
mod feed;
mod pins;
mod search;
mod shares;
mod slices;
mod stripes;
mod sweep;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use weir_core::{Generation, Incarnation, NodeId};

use self::cache::Cache;
use self::feed::Feed;
use self::pins::Pins;
use self::search::{Fault, Next, Search};
use self::shares::Shares;
use self::slices::Slicing;
use self::stripes::Stripes;
use self::sweep::{Sweep, WINDOW_BYTES};
use crate::error::ReadError;
use crate::host::{Context, Host, Link, SILENT, Timer};
use crate::message::{Message, Offer, Open, Purpose, Route, ToFetcher, ToServer};
use crate::peers::scatter;
use crate::ranges::Ranges;
use crate::watch::Watch;

/// A holder that owes bytes and has stopped for this long is left, if there is another.
const STUCK_FOR: Duration = Duration::from_millis(200);
const LONG_BYTES: u64 = 4 << 20;

pub struct Fetch<H: Host> {
    pub cache: Cache<H>,
    /// How many bytes are known to be final.
    pub final_bytes: u64,
    pub pins: Pins<H>,
    upstream: Option<Upstream<H>>,
    /// Set while the holders of a committed file share what is asked for.
    shares: Option<Box<Shares>>,
    feed: Option<Box<Feed<H>>>,
    slicing: Slicing,
    search: Search,
    /// A relay has let this node down.
    shuns_relays: bool,
    /// An upstream with several links has been lost, perhaps because no more links could be made.
    shuns_stripes: bool,
    /// Going back to the same holder keeps this node from being a relay in both holders' trees.
    last_holder: Option<Incarnation>,
    /// Counts it among those that share the node's read-ahead.
    counted: Option<Arc<()>>,
}

/// Whether a node knows that this one reads the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Supply {
    /// Nobody is being asked: it is between one holder and the next.
    Sought,
    /// One has been asked, and has not answered.
    Asked,
    /// One keeps it for this node's readers, or none has to.
    Held,
}

struct Upstream<H: Host> {
    links: Stripes<H>,
    /// It is a holder, and the file is committed.
    may_stripe: bool,
    route: Route,
    /// None for a relay.
    holder: Option<Incarnation>,
    is_open: bool,
    /// A push is bringing the whole file.
    is_pushed: bool,
    /// What it has been asked for on behalf of those who gather.
    sweep: Option<Box<Sweep>>,
    /// It will say when this many bytes are final.
    notifies_at: Option<u64>,
    watch: Watch,
}

/// What the rest of the file asks of its fetch.
pub struct Needs<'a> {
    /// Those of a committed file.
    pub holders: Option<&'a [Incarnation]>,
    pub bytes: Option<u64>,
    /// The holder that another node has asked this one to relay from.
    pub relays_from: Option<Incarnation>,
    /// Whether programs here have it open, and whether any of their reads is waiting.
    pub has_readers: bool,
    pub has_parked: bool,
    pub has_serves: bool,
    /// It is open only to be gathered.
    pub gathers: bool,
    /// This node would keep the second copy, if the file stays within this size.
    pub offered_bytes: Option<u64>,
    /// What to ask for along with the open.
    pub first: Range<u64>,
}

impl<H: Host> Fetch<H> {
    pub fn new(cx: &Context<H>) -> Self {
        Self {
            cache: Cache::new(cx),
            final_bytes: 0,
            pins: Pins::new(),
            upstream: None,
            shares: None,
            feed: None,
            slicing: Slicing::default(),
            search: Search::default(),
            shuns_relays: false,
            shuns_stripes: false,
            last_holder: None,
            counted: None,
        }
    }

    pub fn links(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        let upstream = self.upstream.iter().flat_map(|upstream| upstream.links.iter());
        upstream.chain(self.pins.links()).chain(self.feed.iter().map(|feed| &feed.link))
    }

    pub fn route(&self) -> Option<Route> {
        Some(self.upstream.as_ref()?.route)
    }

    pub fn supply(&self) -> Supply {
        match &self.upstream {
            _ if self.cache.is_locked() => Supply::Held,
            None => Supply::Sought,
            Some(Upstream { is_open: false, .. }) => Supply::Asked,
            Some(_) => Supply::Held,
        }
    }

    /// Whether what is asked for now is likely to come.
    pub fn is_flowing(&self) -> bool {
        let is_heard = |upstream: &Upstream<H>| upstream.is_open && upstream.links.quiet() < SILENT;
        !self.cache.is_stalled && self.upstream.as_ref().is_some_and(is_heard)
    }

    fn is_on(&self, link: &Arc<H::Link>) -> bool {
        self.upstream.as_ref().is_some_and(|upstream| upstream.links.has(link))
    }

    /// The blob that a frame is for, and whether the fetch is running freely.
    pub fn landing_place(
        &self,
        link: &Arc<H::Link>,
        purpose: Purpose,
    ) -> Option<(&Arc<H::Blob>, bool)> {
        let cache = &self.cache;
        let is_shared = purpose == Purpose::Cache
            && self.shares.is_some()
            && self.pins.links().any(|pinned| Arc::ptr_eq(pinned, link));
        let is_fed = self.feed.as_ref().is_some_and(|feed| feed.brings(link, purpose));
        (is_shared || is_fed || self.is_on(link) && cache.takes(purpose))
            .then_some((&cache.blob, !cache.is_stalled))
    }

    pub fn landed(&mut self, purpose: Purpose, range: Range<u64>) {
        if purpose == Purpose::Cache {
            self.final_bytes = self.final_bytes.max(range.end);
        }
        self.cache.asked.remove(range);
        self.search.bytes_came();
    }

    /// Asks for what the [`Sweep`] finds lacking of `range`.
    pub fn gather(&mut self, cx: &mut Context<H>, range: Range<u64>, is_committed: bool) {
        if let Some(upstream) = self.upstream.as_mut().filter(|it| it.is_open)
            && (is_committed || !upstream.is_pushed)
            && !self.cache.is_stalled
        {
            let sweep = upstream.sweep.get_or_insert_default();
            let lacking = sweep.advance(&self.cache, range, is_committed);
            lacking.into_iter().for_each(|range| self.want(cx, range));
        }
    }

    /// Whether all of `range` has been gathered, though some may have been dropped since.
    pub fn has_gathered(&self, range: &Range<u64>) -> bool {
        let sweep = self.upstream.as_ref().and_then(|upstream| upstream.sweep.as_ref());
        sweep.is_some_and(|sweep| sweep.has_covered(range))
            && !(self.cache.is_stalled || self.expects(range.end))
    }

    pub fn found_room(&mut self) {
        self.cache.is_stalled = false;
        self.upstream.iter_mut().flat_map(|it| &mut it.sweep).for_each(|sweep| sweep.rewind());
    }

    /// Whether any of the first `bytes` are on their way.
    pub fn expects(&self, bytes: u64) -> bool {
        self.supply() == Supply::Asked
            || self.cache.asked.first().is_some_and(|it| it.start < bytes)
    }

    /// Has `final_bytes` kept up until it reaches `bytes`.
    pub fn await_final(&mut self, cx: &mut Context<H>, bytes: u64) {
        if let Some(upstream) = self.upstream.as_mut().filter(|it| it.is_open)
            && upstream.notifies_at.is_none_or(|at| bytes < at)
        {
            upstream.notifies_at = Some(bytes);
            cx.send(&upstream.links.first, Message::ToServer(ToServer::Notify(bytes)));
        }
    }

    /// How much it may ask for beyond what is being read.
    pub fn read_ahead_bytes(&mut self, cx: &Context<H>) -> u64 {
        self.counted.get_or_insert_with(|| cx.node.fetches.clone());
        cx.node.read_ahead_bytes()
    }

    pub fn hear(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        message: ToFetcher,
        needs: &Needs,
    ) {
        if self.feed.as_ref().is_some_and(|feed| Arc::ptr_eq(&feed.link, link)) {
            return self.end_feed(cx, needs);
        }
        let Some(upstream) = self.upstream.as_mut().filter(|it| it.links.has(link)) else {
            return self.pins.hear(cx, link, &message);
        };
        let is_first = Arc::ptr_eq(&upstream.links.first, link);
        match message {
            ToFetcher::Absent { damaged: true } => self.fail(cx, Fault::Damaged),
            ToFetcher::Absent { damaged: false } if is_first => self.fail(cx, Fault::Absent),
            // This may answer an earlier open on that link.
            ToFetcher::Absent { .. } => self.fail(cx, Fault::Unreachable),
            ToFetcher::Busy => {}
            _ if !is_first => {}
            ToFetcher::Opened { pushed, early } => {
                (upstream.is_open, upstream.is_pushed) = (true, pushed);
                (upstream.sweep, upstream.notifies_at) = (None, None);
                self.drop_feed(cx);
                self.cache.drop_early(cx);
                self.cache.early = early;
                if pushed {
                    (self.cache.asked, self.counted, self.shares) = Default::default();
                }
                self.search.since.take_if(|_| !needs.has_parked);
            }
            ToFetcher::Reached(bytes) => {
                upstream.notifies_at = None;
                self.final_bytes = self.final_bytes.max(bytes);
            }
            ToFetcher::Final { early, .. } | ToFetcher::Feed { early, .. }
                if self.cache.early != Some(early) => {}
            ToFetcher::Feed { early, second, from } => self.start_feed(cx, early, second, from),
            ToFetcher::Final { intact: true, .. } => self.cache.early = None,
            ToFetcher::Final { intact: false, .. } => {
                upstream.sweep = None;
                self.drop_feed(cx);
                self.cache.drop_early(cx);
            }
            ToFetcher::Redirect { relay, ticket } if upstream.route == Route::Any => {
                let has_rejoined = std::mem::take(&mut self.slicing.has_rejoined);
                if let Some(holder) = upstream.holder.filter(|_| has_rejoined) {
                    self.pins.adopt(cx, holder, link.clone(), true);
                }
                self.connect(cx, relay, None, Route::Ticket(ticket), needs);
            }
            ToFetcher::Redirect { .. } => self.fail(cx, Fault::Absent),
        }
    }

    fn connect(
        &mut self,
        cx: &mut Context<H>,
        node: NodeId,
        holder: Option<Incarnation>,
        route: Route,
        needs: &Needs,
    ) {
        // A redirect would make the holder let go of a file that only this node has open.
        match self.pins.take(node) {
            Some(pinned) => self.open_on(cx, pinned, holder, Route::Direct, needs),
            None => self.open_on(cx, cx.host.link_to(node), holder, route, needs),
        }
    }

    fn open_on(
        &mut self,
        cx: &mut Context<H>,
        link: Arc<H::Link>,
        holder: Option<Incarnation>,
        route: Route,
        needs: &Needs,
    ) {
        self.forget_asked(cx);
        let Range { start: from, end } = match &self.slicing.expected {
            _ if needs.gathers => needs.first.clone(),
            Some(slice) => slice.clone(),
            None => 0..needs.first.end,
        };
        let limit = match needs.gathers || needs.first.is_empty() {
            true => needs.bytes.map_or(u64::MAX, |_| from + WINDOW_BYTES),
            false => from.saturating_add(self.read_ahead_bytes(cx)),
        };
        let first = self.cache.lacks(from..end.min(limit)).pop().unwrap_or_default();
        self.cache.asked.add(first.clone());
        self.last_holder = holder.or(self.last_holder);
        let may_offer = needs.holders.is_none() && needs.offered_bytes.is_some();
        let me = cx.host.me().filter(|me| may_offer && cx.host.members().contains(me));
        let offer = holder.and(me).zip(needs.offered_bytes).map(|(from, most_bytes)| Offer {
            from,
            used: cx.host.room().used(),
            most_bytes,
        });
        let open = Open { first, route, offer, gathers: needs.gathers };
        cx.send(&link, Message::ToServer(ToServer::Open(open)));
        let (is_open, is_pushed, sweep, notifies_at, watch) = Default::default();
        self.upstream = Some(Upstream {
            links: Stripes::new(link),
            may_stripe: false,
            route,
            holder,
            is_open,
            is_pushed,
            sweep,
            notifies_at,
            watch,
        });
    }

    fn forget_asked(&mut self, cx: &mut Context<H>) {
        self.drop_feed(cx);
        self.cache.drop_early(cx);
        self.cache.asked = Ranges::default();
        self.shares = None;
    }

    /// Lets go of every holder. The cache stays.
    pub fn close(&mut self, cx: &mut Context<H>) {
        if let Some(upstream) = self.upstream.take() {
            let link = upstream.links.close_others(cx);
            cx.send(&link, Message::ToServer(ToServer::Close));
        }
        self.pins.close(cx);
        self.forget_asked(cx);
        (self.search, self.counted, self.slicing) = Default::default();
    }

    fn fail(&mut self, cx: &mut Context<H>, fault: Fault) {
        let Some(Upstream { links, holder, is_open, .. }) = self.upstream.take() else { return };
        self.slicing.has_rejoined = false;
        self.shuns_stripes |= links.iter().count() > 1;
        let link = links.close_others(cx);
        match (fault, holder) {
            (Fault::Unreachable, Some(holder)) => self.pins.adopt(cx, holder, link, is_open),
            _ => cx.send(&link, Message::ToServer(ToServer::Close)),
        }
        self.shuns_relays |= holder.is_none();
        self.search.failed(holder, fault, cx.now);
        self.forget_asked(cx);
    }

    /// The other members that should have it, best first.
    fn holders(&self, cx: &Context<H>, needs: &Needs) -> SmallVec<[Incarnation; 2]> {
        let only = [needs.relays_from.unwrap_or(cx.id.home)];
        let mut holders = SmallVec::<[Incarnation; 2]>::from_slice(needs.holders.unwrap_or(&only));
        holders.retain(|holder| cx.is_other(*holder));
        holders.sort_by_cached_key(|&holder| {
            let node = holder.node();
            let is_late = cx.node.lateness.lock().is_late(node, cx.now);
            let trouble = (cx.host.is_suspect(node), cx.peer(node).is_slow(cx.now), is_late);
            (
                trouble,
                Some(holder) != self.last_holder,
                scatter((cx.node.settings.id, cx.id, holder)),
            )
        });
        holders
    }

    /// Whether the upstream owes final bytes that somebody is waiting for.
    fn is_owed(&self, needs: &Needs) -> bool {
        let owes = match (&self.shares, &self.upstream) {
            (Some(shares), Some(upstream)) => shares.is_owed_by(upstream.links.peer()),
            _ => true,
        };
        needs.holders.is_some() && needs.has_parked && self.cache.asked.first().is_some() && owes
    }

    pub fn tick(&mut self, cx: &mut Context<H>, needs: &Needs) {
        self.share_out(cx, needs, self.is_owed(needs));
        self.ask_again(cx);
        let is_owed = self.is_owed(needs);
        if let Some(upstream) = &mut self.upstream {
            upstream.watch.tick(cx.now, is_owed.then_some(&upstream.links));
        }
    }

    /// Returns false if there is nobody left to ask, for now.
    pub fn tend(&mut self, cx: &mut Context<H>, needs: &Needs) -> bool {
        // A search is timed from when a read began to wait, and not from a fault before that.
        if needs.has_parked && !std::mem::replace(&mut self.search.is_awaited, true) {
            self.search.since = self.search.since.map(|_| cx.now);
        }
        self.search.is_awaited = needs.has_parked;
        if self.upstream.as_ref().is_some_and(|upstream| self.must_leave(cx, upstream, needs)) {
            self.fail(cx, Fault::Unreachable);
        }
        self.tend_feed(cx, needs);
        self.rejoin_if_strayed(cx, needs);
        let has_prospects = self.upstream.is_some() || self.find_upstream(cx, needs);
        // A gatherer needs no pins, but for fetching much.
        let is_long =
            || self.shares.is_some() || self.cache.owed_bytes(needs.first.end) >= LONG_BYTES;
        if let Some(holders) = needs.holders.filter(|_| !needs.gathers || is_long()) {
            // A relay may have become a holder. A second open on its link would replace the first.
            let read_from = self.upstream.as_ref().map(|upstream| upstream.links.peer());
            let mut others = SmallVec::<[_; 2]>::from_slice(holders);
            others.retain(|holder| cx.is_other(*holder) && Some(holder.node()) != read_from);
            self.pins.tend(cx, &others);
        }
        self.share_out(cx, needs, false);
        has_prospects
    }

    fn must_leave(&self, cx: &mut Context<H>, upstream: &Upstream<H>, needs: &Needs) -> bool {
        let Upstream { links: link, holder, is_open, watch, .. } = upstream;
        if link.is_dead() || holder.is_some_and(|holder| cx.host.is_retired(holder)) {
            return true;
        }
        if !is_open && cx.host.is_suspect(link.peer()) {
            cx.set(Timer::Tick);
            return link.quiet() >= SILENT / 4;
        }
        let is_better = |other: &Incarnation| {
            let node = other.node();
            node != link.peer()
                && self.search.is_untried(*other)
                && !(cx.host.is_suspect(node) || cx.peer(node).is_slow(cx.now))
        };
        if watch.stuck_for >= STUCK_FOR && self.holders(cx, needs).iter().any(is_better) {
            cx.node.peers.lock().get_mut(link.peer()).was_slow(cx.now);
            return true;
        }
        link.quiet() >= SILENT && (!is_open || needs.has_parked || needs.has_serves)
    }

    fn find_upstream(&mut self, cx: &mut Context<H>, needs: &Needs) -> bool {
        let holders = self.holders(cx, needs);
        match self.search.next(cx, &holders, needs.has_readers) {
            Next::Wait => {}
            Next::Holder(holder) => {
                let is_direct = self.shuns_relays || needs.gathers || needs.relays_from.is_some();
                let is_direct = is_direct || self.slicing.expected.is_some();
                let route = if is_direct { Route::Direct } else { Route::Any };
                self.connect(cx, holder.node(), Some(holder), route, needs);
            }
            Next::Relay(relay, holder) => self.connect(cx, relay, None, Route::OnTo(holder), needs),
            Next::Nobody => {
                let has_hope = needs.holders.is_some() && self.search.has_hope(cx);
                // As with a pin, a redirect could lose the file.
                self.shuns_relays |= has_hope;
                // The catalog will settle a growing file whose home is gone. Until then, keep trying.
                if needs.holders.is_none() || has_hope && !needs.has_parked {
                    self.search.rest(cx);
                } else if needs.has_parked {
                    self.search.locate(cx);
                }
                return false;
            }
        }
        true
    }

    /// Returns the error for the reads that wait, if it is time to give up.
    pub fn located(
        &mut self,
        cx: &mut Context<H>,
        answer: Option<Option<&Generation>>,
    ) -> Option<ReadError> {
        self.search.located(cx, answer)
    }
}
