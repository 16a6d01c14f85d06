//! The sending end of a fetch, on a holder or on a relay.
//!
//! A holder serves the first few nodes that ask, and sends each later one to an earlier one. These
//! relays form a tree, and each fetches on behalf of those below it, whatever its own readers do.

use std::sync::Arc;
use std::time::Instant;

use smallvec::SmallVec;
use weir_core::NodeId;

use crate::engine::LINGER;
use crate::file::{File, State};
use crate::flow::{Flow, one_frame};
use crate::link::{Batch, Link};
use crate::repair;
use crate::wire::{Message, Open, Route, ToFetcher, ToServer};

/// How many nodes a holder serves itself, and how many each relay does.
const FAN_OUT: usize = 3;
/// Sending less than this costs no more than the connection that a redirect would need.
const RELAYED_BYTES: u64 = 32 << 10;

pub struct Serve {
    pub flow: Flow,
    pub route: Route,
}

/// The nodes that have asked this holder lately, in order.
pub struct Askers {
    nodes: Vec<NodeId>,
    asked_at: Instant,
}

impl Askers {
    fn redirect(&mut self, node: NodeId) -> Option<ToFetcher> {
        if std::mem::replace(&mut self.asked_at, Instant::now()).elapsed() > LINGER / 2 {
            self.nodes.clear();
        }
        let place = self.nodes.iter().position(|&asker| asker == node).unwrap_or_else(|| {
            self.nodes.push(node);
            self.nodes.len() - 1
        });
        let relay = self.nodes[place.checked_sub(FAN_OUT)? / FAN_OUT];
        Some(ToFetcher::Redirect { relay, ticket: place as u32 })
    }
}

impl State {
    pub fn hear_fetcher(&mut self, file: &Arc<File>, link: &Arc<Link>, message: ToServer) {
        let index = self.serves.iter().position(|serve| serve.flow.link.is(link));
        let answer = match (message, index) {
            (ToServer::Open(open), _) => {
                index.map(|index| self.serves.swap_remove(index));
                self.open(file, link, open)
            }
            (ToServer::Want(range), Some(index)) => {
                self.serves[index].flow.owed.add(range.clone());
                return self.demand(file, range);
            }
            (ToServer::Close, Some(index)) => return drop(self.serves.swap_remove(index)),
            (ToServer::Want(_) | ToServer::Close, None) => return,
            (ToServer::ReadBy(node), _) => return self.opened_by(file, node),
            (ToServer::Repair { to, sum }, _) => return repair::send_copy(file, link, to, sum),
        };
        link.send(&Message::ToFetcher(file.id, answer));
    }

    fn open(&mut self, file: &Arc<File>, link: &Arc<Link>, open: Open) -> ToFetcher {
        let Open { first, route, offer } = open;
        if !self.can_serve(route) {
            return ToFetcher::Absent { damaged: false };
        }
        let pushed = offer.is_some_and(|reader| self.offered(file, link, reader));
        if self.is_holder() && self.askers.is_none() {
            self.opened_by(file, link.peer);
        }
        let sum = self.copy.as_ref().and_then(|copy| copy.sum());
        if route == Route::Any && !pushed && sum.is_none_or(|sum| sum.bytes >= RELAYED_BYTES) {
            let none_yet = || Box::new(Askers { nodes: Vec::new(), asked_at: Instant::now() });
            if let Some(redirect) = self.askers.get_or_insert_with(none_yet).redirect(link.peer) {
                return redirect;
            }
        }
        let mut flow = Flow::new(file, link);
        if !pushed {
            flow.owed.add(first);
        }
        self.serves.reserve_exact(1);
        self.serves.push(Serve { flow, route });
        ToFetcher::Opened { pushed }
    }

    fn can_serve(&self, route: Route) -> bool {
        let is_above = |ticket| self.fetch.as_ref().is_some_and(|fetch| fetch.ticket() < ticket);
        self.is_holder() || matches!(route, Route::Ticket(ticket) if is_above(ticket))
    }

    pub fn refuse_serves(&mut self, file: &File, damaged: bool, which: impl Fn(&Serve) -> bool) {
        for serve in self.serves.extract_if(.., |serve| which(serve)) {
            serve.flow.link.send(&Message::ToFetcher(file.id, ToFetcher::Absent { damaged }));
        }
    }

    pub fn tend_serves(&mut self, file: &Arc<File>) {
        while let Some(stale) = self.serves.iter().find(|serve| !self.can_serve(serve.route)) {
            let token = stale.flow.token;
            self.refuse_serves(file, false, |serve| serve.flow.token == token);
        }
        self.wake_serves().iter().for_each(|link| link.enqueue(file));
    }

    /// Returns the links that should now give this file a turn.
    pub fn wake_serves(&mut self) -> SmallVec<[Arc<Link>; 2]> {
        let flows = self.serves.iter_mut().map(|serve| &mut serve.flow);
        flows
            .filter(|flow| flow.has_loaded() || flow.owed.first().is_some())
            .filter_map(|flow| flow.needs_turn().then(|| flow.link.clone()))
            .collect()
    }

    /// Returns whether there may be more to send.
    pub fn produce_serves(&mut self, file: &Arc<File>, link: &Link, batch: &mut Batch) -> bool {
        let Some(index) = self.serves.iter().position(|serve| serve.flow.link.is(link)) else {
            return false;
        };
        let has_sent = self.produce_serve(file, index, batch);
        let flow = &mut self.serves[index].flow;
        flow.has_turn = has_sent && !flow.is_loading() && flow.owed.first().is_some();
        flow.has_turn
    }

    fn produce_serve(&mut self, file: &Arc<File>, index: usize, batch: &mut Batch) -> bool {
        let flow = &mut self.serves[index].flow;
        if flow.is_loading() || flow.send_loaded(file, None, batch) {
            return true;
        }
        let Some(range) = flow.owed.first().map(one_frame) else { return false };
        if let Some((blob, end)) = self.source(range.clone(), 1) {
            let (blob, flow) = (blob.clone(), &mut self.serves[index].flow);
            if flow.send(file, None, (&blob, range.start..end), batch) > range.start {
                return true;
            }
        }
        self.demand(file, range);
        false
    }
}
