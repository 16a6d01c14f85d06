//! What a file's links call: messages and frames that come in, and turns to send.

use std::ops::Range;
use std::sync::Arc;

use weir_core::NodeId;

use super::File;
use crate::error::RepairError;
use crate::fetch_server::{RELAYED_BYTES, Serve, can_serve};
use crate::host::{Context, Host, Link};
use crate::message::{
    Begin, Message, Open, Purpose, Route, ToFetcher, ToPusher, ToReceiver, ToServer,
};
use crate::repair::Sending;
use crate::second::Second;

impl<H: Host> File<H> {
    /// The file must be tended when one of these dies or falls silent, or its peer is retired.
    pub fn links(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        (self.writer.iter().flat_map(|writer| writer.copies.iter()).flat_map(Second::links))
            .chain(self.sources.holding.link())
            .chain(self.sources.fetch.iter().flat_map(|fetch| fetch.links()))
            .chain(self.serves.iter().map(|serve| &serve.flow.link))
            .chain(self.away.links())
            .chain(self.repair.as_ref().and_then(|repair| repair.link()))
            .chain(self.sendings.iter().map(|sending| &sending.link))
    }

    pub fn hear(&mut self, cx: &mut Context<H>, link: &Arc<H::Link>, message: Message) {
        match message {
            Message::ToServer(message) => self.hear_fetcher(cx, link, message),
            Message::ToFetcher(message) => {
                if let (ToFetcher::Absent { damaged }, Some(repair)) = (&message, &mut self.repair)
                {
                    let error = if *damaged { RepairError::Damaged } else { RepairError::Lost };
                    repair.refused(link, error);
                }
                self.with_fetch(cx, |fetch, cx, needs| fetch.hear(cx, link, message, needs));
            }
            Message::ToReceiver(session, message) => self.hear_pusher(cx, link, session, message),
            Message::ToPusher(session, message) => {
                let is_meant = |it: &Sending<H>| it.push.iter().any(|push| push.is(link, session));
                if let Some(index) = self.sendings.iter().position(is_meant) {
                    if !self.sendings[index].hear(cx, message) {
                        self.sendings.swap_remove(index).end(cx);
                    }
                } else if let Some(copy) = self.further_copies().find(|it| it.sends(link, session))
                {
                    copy.hear(cx, link, session, message);
                }
            }
        }
    }

    fn hear_pusher(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        session: u64,
        message: ToReceiver,
    ) {
        let is_home = link.peer() == cx.id.home.node();
        let is_invited = |begin: &Begin| match &self.repair {
            Some(repair) => begin.rank.is_none() && repair.is_on(link),
            None => begin.rank.is_some() && is_home,
        };
        let is_repair = matches!(message, ToReceiver::Begin(Begin { rank: None, .. }));
        let answer = self.sources.holding.hear(cx, (link, session), message, is_invited);
        if let (Some(ToPusher::Declined { full }), Some(repair), true) =
            (&answer, &mut self.repair, is_repair)
        {
            repair.refused(link, if *full { RepairError::Full } else { RepairError::Lost });
        }
        answer.into_iter().for_each(|answer| cx.send(link, Message::ToPusher(session, answer)));
    }

    fn hear_fetcher(&mut self, cx: &mut Context<H>, link: &Arc<H::Link>, message: ToServer) {
        let index = self.serves.iter().position(|serve| serve.flow.is_on(link));
        match (message, index) {
            (ToServer::Open(open), _) => {
                index.map(|index| self.serves.swap_remove(index));
                if let Err(refusal) = self.open_for(cx, link, open) {
                    // One that has had it open here is sent on, and its handles still count on this copy.
                    if index.is_some() && matches!(refusal, ToFetcher::Redirect { .. }) {
                        drop(self.open_for(cx, link, Open::BARE));
                    }
                    cx.send(link, Message::ToFetcher(refusal));
                }
            }
            (ToServer::Want(range), Some(index)) => self.serves[index].flow.owed.add(range),
            (ToServer::Notify(bytes), Some(index)) => self.serves[index].notifies_at = Some(bytes),
            (ToServer::Close, Some(index)) => drop(self.serves.swap_remove(index)),
            (ToServer::Want(_) | ToServer::Notify(_) | ToServer::Close, None) => {}
            (ToServer::ReadBy(node), _) => self.opened_by(cx, node),
            (ToServer::Repair { to, sum }, _) => {
                self.sendings.push(Sending::new(cx, link, to, sum))
            }
        }
    }

    fn open_for(
        &mut self,
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        open: Open,
    ) -> Result<(), ToFetcher> {
        let Open { first, route, offer, gathers } = open;
        if !can_serve(&self.sources, route) {
            return Err(ToFetcher::Absent { damaged: false });
        }
        let pushed = (offer.is_some() || gathers) && self.offered(cx, link, offer);
        let holding = &self.sources.holding;
        let is_early = gathers && !pushed && holding.changing().is_some();
        let is_large =
            holding.0.as_ref().and_then(|it| it.sum()).is_none_or(|sum| sum.bytes >= RELAYED_BYTES);
        if holding.is_holder() && self.askers.is_none() && !gathers {
            self.opened_by(cx, link.peer());
        }
        if route == Route::Any
            && is_large
            && !pushed
            && let Some(redirect) =
                self.askers.get_or_insert_default().redirect(link.peer(), cx.now)
        {
            return Err(redirect);
        }
        let mut serve = Serve::new(cx, link, route, is_early, pushed);
        serve.awaits_push = gathers && pushed;
        serve.flow.owed.add(if pushed { 0..0 } else { first });
        self.away.came_back(link.peer());
        self.serves.reserve_exact(1);
        self.serves.push(serve);
        if self.askers.as_ref().is_some_and(|askers| askers.are_many(cx.now)) {
            self.serves.iter_mut().for_each(|serve| serve.say_busy(cx));
        }
        Ok(())
    }

    /// The home learns from a file's first readers where its next files will be read.
    fn opened_by(&mut self, cx: &mut Context<H>, node: NodeId) {
        let home = cx.id.home.node();
        if home == cx.node.settings.id {
            let mut peers = cx.node.peers.lock();
            peers.get_mut(node).has_read(cx.now);
            self.series.take().into_iter().for_each(|series| peers.was_first_to_read(node, series));
        } else if let Some(link) = cx.host.open_link(home) {
            cx.send(&link, Message::ToServer(ToServer::ReadBy(node)));
        }
    }

    /// The blob that a frame is for, if it is wanted, and whether to wait a moment for room in it.
    /// The host puts the frame there and calls [`landed`](Self::landed), or else [`missed`](Self::missed).
    pub fn landing_place(
        &self,
        link: &Arc<H::Link>,
        purpose: Purpose,
    ) -> Option<(&Arc<H::Blob>, bool)> {
        match purpose {
            Purpose::Copy(session) => self.sources.holding.landing_place(link, session),
            _ => self.sources.fetch.as_ref()?.landing_place(link, purpose),
        }
    }

    /// It needs no tending afterwards.
    pub fn landed(
        &mut self,
        cx: &mut Context<H>,
        from: NodeId,
        purpose: Purpose,
        range: Range<u64>,
    ) {
        if let (Purpose::Cache | Purpose::Early(_), Some(fetch)) =
            (purpose, &mut self.sources.fetch)
        {
            fetch.came(cx, from, range.clone());
            fetch.landed(purpose, range);
            self.gather_on(cx);
        }
        let was_read = self.is_read();
        self.pass_on(cx);
        if was_read && !self.is_read() {
            self.tend(cx);
        }
    }

    /// There was no room for a frame.
    pub fn missed(
        &mut self,
        cx: &mut Context<H>,
        from: NodeId,
        purpose: Purpose,
        range: Range<u64>,
    ) {
        match (purpose, &mut self.sources.fetch) {
            (Purpose::Copy(_), _) | (_, None) => self.sources.holding.missed(cx, range),
            (_, Some(fetch)) => {
                fetch.came(cx, from, range.clone());
                fetch.cache.missed(cx, range);
            }
        }
    }

    pub fn awaits_room(&self, purpose: Purpose, blob: &Arc<H::Blob>) -> bool {
        match purpose {
            Purpose::Copy(session) => self.sources.holding.awaits_room(session),
            _ => self.sources.fetch.iter().any(|fetch| Arc::ptr_eq(&fetch.cache.blob, blob)),
        }
    }

    pub fn found_room(&mut self, cx: &mut Context<H>, purpose: Purpose, blob: &Arc<H::Blob>) {
        match purpose {
            _ if !self.awaits_room(purpose, blob) => {}
            Purpose::Copy(_) => self.sources.holding.found_room(cx),
            _ => self.sources.fetch.iter_mut().for_each(|fetch| fetch.found_room()),
        }
    }

    /// Sends a little of what this file has for `link`. It needs no tending afterwards.
    pub fn transmit(&mut self, cx: &mut Context<H>, link: &Arc<H::Link>) {
        let pushes = self.writer.iter_mut().flat_map(|writer| writer.pushes());
        let is_due = |flow: &crate::flow::Flow<H>| flow.is_queued && flow.is_on(link);
        pushes.filter(|push| is_due(&push.flow)).for_each(|push| push.transmit(cx));
        let sendings = self.sendings.iter_mut();
        sendings
            .filter(|it| it.push.iter().any(|push| is_due(&push.flow)))
            .for_each(|it| it.transmit(cx));
        let serves = self.serves.iter_mut().filter(|serve| is_due(&serve.flow));
        serves.for_each(|serve| serve.transmit(cx, &mut self.sources));
    }
}
