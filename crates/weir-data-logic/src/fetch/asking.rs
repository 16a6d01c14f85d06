//! Asking for bytes: of the upstream alone, or of a committed file's other holders too.
//!
//! Those have it open already, as pins. A fetch that was sent to a relay leaves them alone, since the
//! relays are there to spare them.

use std::ops::Range;

use smallvec::SmallVec;
use weir_core::NodeId;

use super::shares::STRIPE_BYTES;
use super::stripes::MOST_LINKS;
use super::{Fetch, Needs};
use crate::host::{Context, Host, Link, Timer};
use crate::message::{Message, ToServer};

impl<H: Host> Fetch<H> {
    /// Asks for whatever part of `range` is neither here nor on its way.
    pub fn want(&mut self, cx: &mut Context<H>, range: Range<u64>) {
        let upstream = self.upstream.as_ref().filter(|it| it.is_open && !self.cache.is_stalled);
        let Some(upstream) = upstream.map(|upstream| upstream.links.peer()) else { return };
        for lacking in self.cache.lacks(range) {
            self.cache.asked.add(lacking.clone());
            match self.shares.as_mut().map(|shares| shares.deal(lacking.clone(), cx.now)) {
                Some(dealt) => dealt.into_iter().for_each(|(peer, part)| self.ask(cx, peer, part)),
                None => self.ask(cx, upstream, lacking),
            }
        }
    }

    fn ask(&mut self, cx: &mut Context<H>, peer: NodeId, range: Range<u64>) {
        if let Some(feed) = &self.feed {
            feed.ask(cx, range);
        } else if let Some(upstream) = self.upstream.as_mut().filter(|it| it.links.peer() == peer) {
            let is_read = upstream.may_stripe && self.counted.is_some();
            let most_links = if is_read { MOST_LINKS / cx.node.fetch_count() } else { 1 };
            upstream.links.want(cx, range, most_links);
        } else if let Some(link) = self.pins.links().find(|link| link.peer() == peer) {
            cx.send(link, Message::ToServer(ToServer::Want(range)));
        }
    }

    /// Keeps the shares in step with the holders that can be asked. A small file has none until it `is_late`.
    pub(super) fn share_out(&mut self, cx: &mut Context<H>, needs: &Needs, is_late: bool) {
        self.tend_feed(cx, needs);
        let is_direct = |it: &&mut super::Upstream<H>| it.is_open && it.holder.is_some();
        let upstream = self.upstream.as_mut().filter(is_direct);
        let (Some(upstream), Some(bytes), None) = (upstream, needs.bytes, self.cache.early) else {
            return;
        };
        upstream.may_stripe = !self.shuns_stripes;
        let (upstream, is_new) = (upstream.links.peer(), self.shares.is_none());
        if is_new && bytes <= 2 * STRIPE_BYTES && !is_late {
            return;
        }
        let pinned = self.pins.answered().filter(|&it| it != upstream && !cx.host.is_suspect(it));
        let lateness = cx.node.lateness.lock();
        let peers = [upstream].into_iter().chain(pinned);
        let peers =
            SmallVec::<[_; 3]>::from_iter(peers.map(|it| (it, lateness.is_late(it, cx.now))));
        drop(lateness);
        if is_new && peers.len() == 1 {
            return;
        }
        let shares = self.shares.get_or_insert_default();
        let lost = shares.follow(&peers, cx.now);
        if is_new {
            self.cache.asked.remove(bytes..u64::MAX);
            self.cache.asked.iter().for_each(|range| shares.owe(upstream, range, cx.now));
        }
        for range in lost.within(&self.cache.asked).iter() {
            self.cache.asked.remove(range.clone());
            self.want(cx, range);
        }
        if self.cache.asked.first().is_some() {
            cx.set(Timer::Tick);
        }
    }

    /// Asks another holder for what one is late with, unless the delay is at this end.
    pub(super) fn ask_again(&mut self, cx: &mut Context<H>) {
        if self.shares.is_none() || self.cache.is_stalled {
            return;
        }
        let upstream = self.upstream.as_ref().map(|upstream| upstream.links.peer());
        for peer in SmallVec::<[_; 3]>::from_iter(upstream.into_iter().chain(self.pins.answered()))
        {
            let late = self.shares.as_ref().and_then(|it| it.late(peer, &self.cache.asked, cx.now));
            let lags = || self.links().any(|link| link.peer() == peer && link.lags());
            let Some((other, late)) = late.filter(|_| !lags()) else { continue };
            for range in late.iter() {
                if cx.node.lateness.lock().may_repeat(range.end - range.start, cx.now) {
                    self.shares.iter_mut().for_each(|it| it.owe(other, range.clone(), cx.now));
                    self.ask(cx, other, range);
                }
            }
        }
    }

    /// A frame has come from `peer`, whether or not there was room for it.
    pub fn came(&mut self, cx: &Context<H>, peer: NodeId, range: Range<u64>) {
        if let Some(late) = self.shares.as_mut().and_then(|it| it.came(peer, range, cx.now)) {
            cx.node.lateness.lock().was_late(late, cx.now);
        }
    }
}
