//! The sending end of a fetch, on a holder or on a relay.
//!
//! A holder serves the first few nodes that ask, and sends each later one to an earlier one. These
//! relays form a tree, and each fetches on behalf of those below it, whatever its own readers do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use weir_core::NodeId;

use crate::fetch::Supply;
use crate::flow::{Flow, one_frame};
use crate::host::{Blob, Context, Host, Link, Timer};
use crate::message::{Message, Purpose, Route, ToFetcher};
use crate::sources::Sources;

/// How many nodes a holder serves itself, and how many each relay does.
const FAN_OUT: usize = 3;
/// Sending less than this costs no more than the connection that a redirect would need.
pub const RELAYED_BYTES: u64 = 32 << 10;

pub struct Serve<H: Host> {
    pub flow: Flow<H>,
    pub route: Route,
    /// The fetcher is to be told when this many bytes are final.
    pub notifies_at: Option<u64>,
    /// The fetcher gathers, and was told that the second copy brings it everything.
    pub awaits_push: bool,
    /// Set while it sends bytes that are not final, to whether none has been rewritten yet.
    early: Option<bool>,
    /// Set until the fetcher has been told that it is open, to whether a push brings it everything.
    unanswered: Option<bool>,
    has_said_busy: bool,
    /// The second that the fetcher was last sent to.
    fed_by: Option<NodeId>,
}

/// The nodes that have asked this holder lately, in order.
#[derive(Default)]
pub struct Askers {
    nodes: Vec<NodeId>,
    asked_at: Duration,
}

impl Askers {
    /// Whether it has no place left. It then sends the other holder's fetchers no share of theirs.
    pub fn are_many(&self, now: Duration) -> bool {
        self.nodes.len() >= FAN_OUT && self.are_recent(now)
    }

    fn are_recent(&self, now: Duration) -> bool {
        now.saturating_sub(self.asked_at) <= Timer::Linger.delay() / 2
    }

    pub fn redirect(&mut self, node: NodeId, now: Duration) -> Option<ToFetcher> {
        if !self.are_recent(now) {
            self.nodes.clear();
        }
        self.asked_at = now;
        let place = self.nodes.iter().position(|&asker| asker == node).unwrap_or_else(|| {
            self.nodes.push(node);
            self.nodes.len() - 1
        });
        let relay = self.nodes[place.checked_sub(FAN_OUT)? / FAN_OUT];
        Some(ToFetcher::Redirect { relay, ticket: place as u32 })
    }
}

/// Whether this node may serve one that came by `route`, without a ring of relays coming of it.
pub fn can_serve<H: Host>(sources: &Sources<H>, route: Route) -> bool {
    let own = sources.fetch.as_ref().map(|fetch| fetch.route());
    sources.holding.is_holder()
        || match (route, own) {
            (Route::Ticket(theirs), Some(Some(Route::Ticket(ours)))) => ours < theirs,
            (Route::Ticket(_), own) => own.is_some(),
            (Route::OnTo(_), Some(Some(Route::Ticket(_) | Route::OnTo(_)))) => false,
            (Route::OnTo(_), _) => sources.error().is_none(),
            (Route::Fed(_), _) => sources.holding.link().is_some(),
            (Route::Any | Route::Direct, _) => false,
        }
}

impl<H: Host> Serve<H> {
    pub fn new(
        cx: &Context<H>,
        link: &Arc<H::Link>,
        route: Route,
        is_early: bool,
        pushed: bool,
    ) -> Self {
        Self {
            flow: Flow::new(cx, link),
            route,
            notifies_at: None,
            awaits_push: false,
            early: is_early.then_some(true),
            unanswered: Some(pushed).filter(|_| !matches!(route, Route::Fed(_))),
            has_said_busy: false,
            fed_by: None,
        }
    }

    /// The number that its bytes carry while they are not final.
    fn early(&self) -> Option<u64> {
        if let Route::Fed(early) = self.route {
            Some(early)
        } else {
            self.early.map(|_| self.flow.token)
        }
    }

    pub fn say(&self, cx: &mut Context<H>, message: ToFetcher) {
        cx.send(&self.flow.link, Message::ToFetcher(message));
    }

    /// See [`Askers::are_many`].
    pub fn say_busy(&mut self, cx: &mut Context<H>) {
        if self.route == Route::Direct && !std::mem::replace(&mut self.has_said_busy, true) {
            self.say(cx, ToFetcher::Busy);
        }
    }

    pub fn may_be_fed_by(&self, second: NodeId) -> bool {
        self.early == Some(true) && self.flow.link.peer() != second
    }

    /// Sends the fetcher to `second`, once, if it has not been sent all the bytes before `reached`.
    pub fn hand_to(&mut self, cx: &mut Context<H>, second: NodeId, reached: u64) {
        if let Some(from) = self.flow.owed.first().map(|it| it.start).filter(|&it| it < reached)
            && !(self.flow.is_loading() || self.flow.has_loaded())
            && self.fed_by.replace(second) != Some(second)
        {
            self.flow.owed = Default::default();
            self.say(cx, ToFetcher::Feed { early: self.flow.token, second, from });
        }
    }

    /// Bytes that it may have sent early have been changed.
    pub fn rewritten(&mut self) {
        self.early = self.early.map(|_| false);
    }

    /// Passes on what has become final, and joins the link's queue if there may be bytes to send.
    pub fn wake(&mut self, cx: &mut Context<H>, sources: &Sources<H>) {
        // That answer promises to keep the file, which a relay can do only once a holder has.
        let is_held = sources.fetch.as_ref().is_none_or(|fetch| fetch.supply() == Supply::Held);
        if let Some(pushed) = self.unanswered.take_if(|_| is_held) {
            self.say(cx, ToFetcher::Opened { pushed, early: self.early() });
        }
        if let Some(intact) = self.early.take_if(|_| sources.holding.changing().is_none()) {
            self.say(cx, ToFetcher::Final { early: self.flow.token, intact });
            if !intact {
                self.flow = Flow::new(cx, &self.flow.link);
            }
        }
        if self.notifies_at.take_if(|at| *at <= sources.final_bytes()).is_some() {
            self.say(cx, ToFetcher::Reached(sources.final_bytes()));
        }
        if self.early != Some(false) && (self.flow.has_loaded() || self.flow.owed.first().is_some())
        {
            self.flow.queue(cx);
        }
    }

    /// Sends a little, and goes to the back of the queue.
    pub fn transmit(&mut self, cx: &mut Context<H>, sources: &mut Sources<H>) {
        self.flow.is_queued = false;
        if !self.flow.is_loading()
            && self.send(cx, sources)
            && !self.flow.is_loading()
            && self.flow.owed.first().is_some()
        {
            self.flow.queue(cx);
        }
    }

    fn send(&mut self, cx: &mut Context<H>, sources: &mut Sources<H>) -> bool {
        let purpose = self.early().map_or(Purpose::Cache, Purpose::Early);
        if self.flow.send_loaded(cx, purpose) {
            return true;
        }
        let Some(owed) = self.flow.owed.first().map(one_frame) else { return false };
        if let Some((blob, range)) = self.find(sources, owed.clone())
            && self.flow.send(cx, purpose, blob, range) > owed.start
        {
            return true;
        }
        sources.want(cx, owed);
        false
    }

    fn find<'a>(
        &self,
        sources: &'a Sources<H>,
        range: Range<u64>,
    ) -> Option<(&'a Arc<H::Blob>, Range<u64>)> {
        let unfinished = match self.route {
            Route::Fed(_) => sources.holding.0.as_ref().map(|copy| &copy.blob),
            _ => self.early.and(sources.holding.changing()),
        };
        match unfinished {
            Some(blob) => Some((blob, range.start..range.end.min(blob.prefix())))
                .filter(|it| !it.1.is_empty()),
            None => sources.find(range, 1),
        }
    }
}
