//! The links on which a fetch reads from its upstream.
//!
//! One core works each end of a link, and a program can read several times as fast. So a long read of a
//! committed file asks for its stripes on several links in turn. To the holder each is a fetch of its own.
//! To this node they are one link, which fails with any of them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use weir_core::NodeId;

use super::shares::STRIPE_BYTES;
use crate::host::{Context, Host, Link, Moved};
use crate::message::{Message, Open, ToServer};

/// A node's fetches have about this many links between them, and each at least one.
pub const MOST_LINKS: usize = 4;
/// A fetch may take one more link for each of these that it has asked for.
const BYTES_PER_LINK: u64 = 2 << 20;

pub struct Stripes<H: Host> {
    /// The one that the file was opened on. All but wants and their bytes goes there.
    pub first: Arc<H::Link>,
    others: Vec<Arc<H::Link>>,
    asked_bytes: u64,
    /// Counts the stripes, for the links to take in turn.
    stripes: usize,
}

impl<H: Host> Stripes<H> {
    pub fn new(first: Arc<H::Link>) -> Self {
        Self { first, others: Vec::new(), asked_bytes: 0, stripes: 0 }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<H::Link>> {
        std::iter::once(&self.first).chain(&self.others)
    }

    pub fn has(&self, link: &Arc<H::Link>) -> bool {
        self.iter().any(|ours| Arc::ptr_eq(ours, link))
    }

    /// Asks for `range`, and takes another link if it has fewer than `most_links`.
    pub fn want(&mut self, cx: &mut Context<H>, mut range: Range<u64>, most_links: usize) {
        if most_links > 1 {
            self.asked_bytes += range.end - range.start;
            if self.iter().count() < most_links.min((self.asked_bytes / BYTES_PER_LINK) as usize) {
                self.add(cx);
            }
        }
        if self.others.is_empty() {
            return cx.send(&self.first, Message::ToServer(ToServer::Want(range)));
        }
        while !range.is_empty() {
            let stripe = range.start / STRIPE_BYTES;
            let end = range.end.min((stripe + 1) * STRIPE_BYTES);
            let link = self.others.get(self.stripes % self.iter().count());
            self.stripes += 1;
            let want = ToServer::Want(range.start..end);
            cx.send(link.unwrap_or(&self.first), Message::ToServer(want));
            range.start = end;
        }
    }

    /// The host may have no other to give.
    fn add(&mut self, cx: &mut Context<H>) {
        let link = cx.host.link_to(self.peer());
        if !self.has(&link) {
            cx.send(&link, Message::ToServer(ToServer::Open(Open::BARE)));
            self.others.push(link);
        }
    }

    /// Closes the file on all but the first, and gives that back.
    pub fn close_others(self, cx: &mut Context<H>) -> Arc<H::Link> {
        self.others.iter().for_each(|link| cx.send(link, Message::ToServer(ToServer::Close)));
        self.first
    }
}

impl<H: Host> Link for Stripes<H> {
    fn peer(&self) -> NodeId {
        self.first.peer()
    }

    fn is_dead(&self) -> bool {
        self.iter().any(|link| link.is_dead())
    }

    fn quiet(&self) -> Duration {
        self.iter().map(|link| link.quiet()).max().unwrap_or_default()
    }

    fn moved(&self) -> Moved {
        self.iter().map(|link| link.moved()).fold(Moved::default(), |sum, one| Moved {
            sent_bytes: sum.sent_bytes + one.sent_bytes,
            received_bytes: sum.received_bytes + one.received_bytes,
        })
    }

    fn lags(&self) -> bool {
        self.iter().any(|link| link.lags())
    }
}
