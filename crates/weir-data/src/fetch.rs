//! The receiving end of a remote read: which node to ask, for what, and whom to turn to next.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::timeout;
use weir_core::{Fate, Generation, Incarnation, NodeId};
use weir_store::{Blob, Class};

use crate::ReadError;
use crate::engine::{TICK, Timer};
use crate::file::{File, State};
use crate::flow::Ranges;
use crate::link::{Binding, Link, SILENT_TICKS};
use crate::pins::Pins;
use crate::placement::scatter;
use crate::wire::{Message, Open, Route, ToFetcher, ToServer};

/// Asked for along with the open, so that a small file takes one round trip.
const FIRST_BYTES: u64 = 256 << 10;
const LOCATE_LIMIT: Duration = Duration::from_secs(2);
/// How long the catalog may go on naming holders that say they have no copy.
const ABSENT_LIMIT: Duration = Duration::from_secs(3);
/// How long it may go on naming holders that this node cannot reach, in timeouts of the cluster.
const UNREACHABLE_TIMEOUTS: u32 = 6;

pub struct Fetch {
    pub cache: Arc<Blob>,
    /// The end of the furthest bytes that have come.
    pub final_bytes: u64,
    upstream: Option<Upstream>,
    pins: Pins,
    /// What the upstream owes.
    asked: Ranges,
    /// Waiting for room in the cache.
    stalled: bool,
    /// A relay has let this node down.
    shuns_relays: bool,
    /// Going back to the same holder keeps this node from being a relay in both holders' trees.
    last_holder: Option<Incarnation>,
    search: Search,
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

struct Upstream {
    link: Binding,
    route: Route,
    /// None for a relay.
    holder: Option<Incarnation>,
    is_open: bool,
}

/// What has gone wrong since bytes last came.
#[derive(Default)]
struct Search {
    since: Option<Instant>,
    /// The holders that have failed since the catalog was last asked.
    tried: Vec<(Incarnation, Fault)>,
    locating: bool,
    retry_at: Option<Instant>,
    saw_damage: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    Unreachable,
    Absent,
}

impl Fetch {
    /// This node's place in the tree of relays. Those that ask a holder itself are at the top.
    pub fn ticket(&self) -> u32 {
        match self.upstream {
            Some(Upstream { route: Route::Ticket(ticket), .. }) => ticket,
            _ => 0,
        }
    }

    fn upstream_on(&mut self, link: &Link) -> Option<&mut Upstream> {
        self.upstream.as_mut().filter(|upstream| upstream.link.is(link))
    }

    pub fn landing_place(&self, link: &Link) -> Option<(Arc<Blob>, bool)> {
        self.upstream.as_ref()?.link.is(link).then(|| (self.cache.clone(), !self.stalled))
    }

    pub fn received(&mut self, range: Range<u64>) {
        self.final_bytes = self.final_bytes.max(range.end);
        self.asked.remove(range);
        self.search.since = None;
    }

    fn lacks(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut lacking = Ranges::default();
        for gap in self.asked.gaps(&range) {
            lacking.add(gap.clone());
            self.cache.present(gap).into_iter().for_each(|present| lacking.remove(present));
        }
        lacking.iter().collect()
    }

    fn close(&mut self, file: &File) {
        let upstream = self.upstream.take().map(|upstream| upstream.link);
        self.pins.drain().chain(upstream).for_each(|link| send_close(file, &link));
        self.asked = Ranges::default();
    }

    fn fail(&mut self, file: &File, fault: Fault) {
        let Some(Upstream { link, holder, is_open, .. }) = self.upstream.take() else { return };
        match (fault, holder) {
            (Fault::Unreachable, Some(holder)) => self.pins.adopt(holder, link, is_open),
            _ => send_close(file, &link),
        }
        match holder {
            Some(holder) => self.search.tried.push((holder, fault)),
            None => self.shuns_relays = true,
        }
        self.asked = Ranges::default();
        self.search.since.get_or_insert_with(Instant::now);
    }

    /// Whether a holder that could not be reached may yet answer. It keeps even a deleted file.
    fn has_hope(&self, file: &File) -> bool {
        let is_live = |holder| !file.engine.catalog.is_retired(holder);
        self.search.tried.iter().any(|&(who, fault)| fault == Fault::Unreachable && is_live(who))
    }
}

/// Whether `holder` is a member, and not this node.
fn is_other(file: &File, holder: Incarnation) -> bool {
    Some(holder.node()) != file.engine.net.me() && !file.engine.catalog.is_retired(holder)
}

fn send_close(file: &File, link: &Link) {
    link.send(&Message::ToServer(file.id, ToServer::Close));
}

impl State {
    pub fn supply(&self) -> Supply {
        match self.fetch.as_ref().map(|fetch| &fetch.upstream) {
            Some(None) => Supply::Sought,
            Some(Some(Upstream { is_open: false, .. })) => Supply::Asked,
            _ => Supply::Held,
        }
    }

    /// The holders that are not read from.
    pub fn pins(&self) -> Option<&Pins> {
        self.fetch.as_ref().map(|fetch| &fetch.pins)
    }

    /// Asks for whatever part of `range` is neither here nor on its way.
    pub fn demand(&mut self, file: &File, range: Range<u64>) {
        let range = self.clip(range);
        if self.fetch.is_none() || self.is_fed(range.start) {
            return;
        }
        let Some(fetch) = self.fetch.as_mut().filter(|fetch| !fetch.stalled) else { return };
        let Some(upstream) = fetch.upstream.as_ref().filter(|up| up.is_open) else { return };
        for lacking in fetch.lacks(range) {
            upstream.link.send(&Message::ToServer(file.id, ToServer::Want(lacking.clone())));
            fetch.asked.add(lacking);
        }
    }

    /// The part of `range` that a fetch could be needed for.
    fn clip(&self, range: Range<u64>) -> Range<u64> {
        let end = self.committed_sum().map_or(range.end, |sum| sum.bytes.min(range.end));
        let is_here = self.copy.as_ref().is_some_and(|copy| copy.final_bytes() >= end);
        if is_here { 0..0 } else { range.start.min(end)..end }
    }

    pub fn hear_server(&mut self, file: &Arc<File>, link: &Link, message: ToFetcher) {
        if let ToFetcher::Absent { damaged } = message {
            self.repair_refused(link, damaged);
        }
        let Some(fetch) = &mut self.fetch else { return };
        let Some(upstream) = fetch.upstream_on(link) else {
            return fetch.pins.hear(link, &message);
        };
        match message {
            ToFetcher::Opened { pushed } => {
                upstream.is_open = true;
                if pushed {
                    fetch.asked = Ranges::default();
                }
                if self.parked.is_empty() {
                    fetch.search.since = None;
                }
            }
            ToFetcher::Redirect { relay, ticket } if upstream.route == Route::Any => {
                self.connect(file, relay, None, Route::Ticket(ticket));
            }
            ToFetcher::Redirect { .. } => fetch.fail(file, Fault::Absent),
            ToFetcher::Absent { damaged } => {
                fetch.search.saw_damage |= damaged;
                fetch.fail(file, Fault::Absent);
            }
        }
    }

    fn connect(&mut self, file: &File, node: NodeId, holder: Option<Incarnation>, route: Route) {
        let first = if self.is_fed(0) { 0..0 } else { self.clip(0..FIRST_BYTES) };
        let is_fresh = self.parked.iter().all(|read| read.offset() < FIRST_BYTES);
        let catalog = &file.engine.catalog;
        let may_offer = self.fate.is_none() && self.readers > 0 && holder.is_some();
        let offer = catalog.me().filter(|me| may_offer && catalog.candidates().contains(me));
        let Some(fetch) = &mut self.fetch else { return };
        fetch.asked = Ranges::default();
        let first = fetch.lacks(first).pop().filter(|_| is_fresh).unwrap_or_default();
        fetch.asked.add(first.clone());
        fetch.last_holder = holder.or(fetch.last_holder);
        // A redirect would make the holder let go of a file that only this node has open.
        let (link, route) = match fetch.pins.take(node) {
            Some(pinned) => (pinned, Route::Direct),
            None => (file.engine.link_to(node).bind(file.id), route),
        };
        link.send(&Message::ToServer(file.id, ToServer::Open(Open { first, route, offer })));
        fetch.upstream = Some(Upstream { link, route, holder, is_open: false });
    }

    pub fn missed_fetch(&mut self, file: &Arc<File>, cache: &Arc<Blob>, range: Range<u64>) {
        let Some(fetch) = &mut self.fetch else { return };
        fetch.asked.remove(range.clone());
        if std::mem::replace(&mut fetch.stalled, true) {
            return;
        }
        let (file, cache) = (file.clone(), cache.clone());
        file.engine.clone().spawn(async move {
            let _ = cache.room(range.start, (range.end - range.start) as usize).await;
            file.update(|state| state.fetch.as_mut().map(|fetch| fetch.stalled = false));
        });
    }

    pub fn tend_fetch(&mut self, file: &Arc<File>) {
        if self.serves.extract_if(.., |serve| serve.flow.link.is_dead()).count() > 0 {
            self.spared_until = Some(Instant::now() + file.engine.net.settings().timeout());
        }
        let is_empty = self.committed_sum().is_some_and(|sum| sum.bytes == 0);
        if self.is_holder() || is_empty || self.doom().is_some() {
            self.fetch.take().iter_mut().for_each(|fetch| fetch.close(file));
            return;
        }
        if !self.is_read() {
            if let Some(fetch) = &mut self.fetch {
                fetch.close(file);
                fetch.search = Search::default();
            }
            return;
        }
        if self.fetch.is_none() && self.readers > 0 {
            self.fetch = Some(Box::new(Fetch {
                cache: file.engine.store.detached(file.id, Class::Cache),
                final_bytes: 0,
                upstream: None,
                pins: Pins::default(),
                asked: Ranges::default(),
                stalled: false,
                shuns_relays: false,
                last_holder: None,
                search: Search::default(),
            }));
        }
        self.judge_upstream(file);
        self.find_upstream(file);
        self.tend_pins(file);
        let owed: Vec<_> = self.serves.iter().flat_map(|serve| serve.flow.owed.iter()).collect();
        owed.into_iter().for_each(|range| self.demand(file, range));
    }

    /// The other members that should have it, best first.
    fn holders(&self, file: &File) -> Vec<Incarnation> {
        let (engine, me) = (&file.engine, file.engine.net.me());
        let mut holders = match &self.fate {
            Some(Fate::Committed { holders, .. }) => holders.clone(),
            _ => vec![file.id.home],
        };
        holders.retain(|&holder| is_other(file, holder));
        let last = self.fetch.as_ref().and_then(|fetch| fetch.last_holder);
        holders.sort_by_cached_key(|&holder| {
            let is_suspect = engine.links.is_suspect(holder.node());
            (is_suspect, Some(holder) != last, scatter((me, file.id, holder)))
        });
        holders
    }

    fn tend_pins(&mut self, file: &File) {
        let (Some(Fate::Committed { holders, .. }), Some(fetch)) = (&self.fate, &mut self.fetch)
        else {
            return;
        };
        // A relay may have become a holder. A second open on its link would replace the first.
        let read_from = fetch.upstream.as_ref().map(|upstream| upstream.link.peer);
        let others = holders.iter().copied().filter(|&holder| is_other(file, holder));
        if fetch.pins.tend(file, others.filter(|&holder| Some(holder.node()) != read_from)) {
            self.set_timer(file, Timer::Tick);
        }
    }

    fn judge_upstream(&mut self, file: &File) {
        let Some(upstream) = self.fetch.as_ref().and_then(|fetch| fetch.upstream.as_ref()) else {
            return;
        };
        let is_stuck = upstream.link.quiet_ticks() >= SILENT_TICKS
            && !(upstream.is_open && self.parked.is_empty() && self.serves.is_empty())
            && (upstream.holder.is_none() || self.holders(file).len() > 1);
        let is_retired = upstream.holder.is_some_and(|who| file.engine.catalog.is_retired(who));
        if (is_stuck || is_retired || upstream.link.is_dead())
            && let Some(fetch) = &mut self.fetch
        {
            fetch.fail(file, Fault::Unreachable);
        }
    }

    fn find_upstream(&mut self, file: &Arc<File>) {
        let Some(fetch) = self.fetch.as_ref().filter(|fetch| fetch.upstream.is_none()) else {
            return;
        };
        let search = &fetch.search;
        let is_untried = |holder: &Incarnation| search.tried.iter().all(|tried| tried.0 != *holder);
        if search.locating {
            // Its answer tends the file again.
        } else if search.retry_at.is_some_and(|at| at > Instant::now()) {
            self.set_timer(file, Timer::Tick);
        } else if let Some(holder) = self.holders(file).into_iter().find(is_untried) {
            let route = if fetch.shuns_relays { Route::Direct } else { Route::Any };
            self.connect(file, holder.node(), Some(holder), route);
        } else {
            // Those below can ask the holders as well as this node can.
            self.refuse_serves(file, false, |_| true);
            self.ask_catalog(file);
        }
    }

    fn ask_catalog(&mut self, file: &Arc<File>) {
        let Some(fetch) = self.fetch.as_deref_mut() else { return };
        let has_hope = self.fate.is_some() && fetch.has_hope(file);
        // As with a pin, a redirect could lose the file.
        fetch.shuns_relays |= has_hope;
        let search = &mut fetch.search;
        if self.fate.is_none() || has_hope && self.parked.is_empty() {
            // The catalog will settle a growing file whose home is gone. Until then, keep trying.
            if !std::mem::take(&mut search.tried).is_empty() {
                search.retry_at = Some(Instant::now() + TICK);
                self.set_timer(file, Timer::Tick);
            }
        } else if !self.parked.is_empty() {
            search.locating = true;
            let file = file.clone();
            file.engine.clone().spawn(async move {
                let answer = timeout(LOCATE_LIMIT, file.engine.catalog.locate(file.id)).await;
                file.update(|state| state.located(&file, answer.ok()));
            });
        }
    }

    /// `answer` is None if the catalog gave none in time.
    fn located(&mut self, file: &File, answer: Option<Option<Generation>>) {
        let Some(fetch) = self.fetch.as_deref_mut() else { return };
        let (has_hope, search) = (fetch.has_hope(file), &mut fetch.search);
        let tried = std::mem::take(&mut search.tried);
        let fault_of = |holder| tried.iter().find(|tried| tried.0 == holder).map(|tried| tried.1);
        let spent = search.since.get_or_insert_with(Instant::now).elapsed();
        let lost = if search.saw_damage { ReadError::Damaged } else { ReadError::Lost };
        search.locating = false;
        search.retry_at = Some(Instant::now() + TICK);
        let error = match answer {
            Some(Some(Generation { state: weir_core::State::Committed(sum), holders, .. })) => {
                let me = file.engine.net.me();
                let others = holders.iter().filter(|holder| Some(holder.node()) != me);
                let is_denied = others.clone().all(|&who| fault_of(who) == Some(Fault::Absent));
                if others.clone().any(|&who| fault_of(who).is_none()) && !tried.is_empty() {
                    search.retry_at = None;
                }
                let is_hopeless = holders.is_empty() || is_denied && spent >= ABSENT_LIMIT;
                self.settle(Fate::Committed { sum, holders });
                is_hopeless.then_some(lost)
            }
            Some(_) => (!has_hope).then_some(ReadError::Gone),
            None => None,
        };
        let limit = file.engine.net.settings().timeout() * UNREACHABLE_TIMEOUTS;
        if let Some(error) = error.or((spent >= limit).then_some(ReadError::Lost)) {
            self.fail_reads(error);
        }
    }
}
