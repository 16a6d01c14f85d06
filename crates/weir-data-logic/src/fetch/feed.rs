//! Gathering a growing file from its second, when its home is too slow to send each byte twice.
//!
//! The home stays the upstream. It does this only for a file that has never been rewritten, so the second's
//! bytes are its own, and it still says whether they are final. Whatever goes wrong, the home is asked again.

use std::ops::Range;
use std::sync::Arc;

use weir_core::NodeId;

use super::{Fetch, Needs};
use crate::host::{Context, Host, Link, SILENT};
use crate::message::{MAX_FILE_BYTES, Message, Open, Purpose, Route, ToServer};

pub(super) struct Feed<H: Host> {
    pub link: Arc<H::Link>,
    early: u64,
}

impl<H: Host> Feed<H> {
    pub fn brings(&self, link: &Arc<H::Link>, purpose: Purpose) -> bool {
        Arc::ptr_eq(&self.link, link) && purpose == Purpose::Early(self.early)
    }

    pub fn ask(&self, cx: &mut Context<H>, range: Range<u64>) {
        cx.send(&self.link, Message::ToServer(ToServer::Want(range)));
    }
}

impl<H: Host> Fetch<H> {
    /// See [`ToFetcher::Feed`](crate::message::ToFetcher::Feed).
    pub(super) fn start_feed(
        &mut self,
        cx: &mut Context<H>,
        early: u64,
        second: NodeId,
        from: u64,
    ) {
        let from = if self.drop_feed(cx) { 0 } else { from };
        let feed = Feed::<H> { link: cx.host.link_to(second), early };
        let open = Open { route: Route::Fed(early), gathers: true, ..Open::BARE };
        cx.send(&feed.link, Message::ToServer(ToServer::Open(open)));
        self.asked_within(from..MAX_FILE_BYTES).into_iter().for_each(|range| feed.ask(cx, range));
        self.feed = Some(feed.into());
    }

    /// A committed file has its holders' shares instead, and a read does not wait behind a feed.
    pub(super) fn tend_feed(&mut self, cx: &mut Context<H>, needs: &Needs) {
        let is_awaited = self.cache.early.is_none() && (needs.has_parked || needs.has_serves);
        let is_lost = |feed: &Feed<H>| feed.link.is_dead() || feed.link.quiet() >= SILENT;
        if self.feed.as_deref().is_some_and(|it| is_lost(it) || is_awaited || needs.bytes.is_some())
        {
            self.end_feed(cx, needs);
        }
    }

    pub(super) fn end_feed(&mut self, cx: &mut Context<H>, needs: &Needs) {
        self.drop_feed(cx);
        for range in self.asked_within(0..needs.bytes.unwrap_or(MAX_FILE_BYTES)) {
            self.cache.asked.remove(range.clone());
            self.want(cx, range);
        }
    }

    /// Asks nobody for what it owed, and says whether there was one.
    pub(super) fn drop_feed(&mut self, cx: &mut Context<H>) -> bool {
        let feed = self.feed.take();
        feed.inspect(|feed| cx.send(&feed.link, Message::ToServer(ToServer::Close))).is_some()
    }

    fn asked_within(&self, span: Range<u64>) -> Vec<Range<u64>> {
        let clipped =
            self.cache.asked.iter().map(|it| it.start.max(span.start)..it.end.min(span.end));
        clipped.filter(|range| !range.is_empty()).collect()
    }
}
