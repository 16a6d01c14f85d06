//! What the handles of a file's readers call.

use std::ops::Range;
use std::sync::Arc;

use weir_core::{Fate, Sum};

use super::File;
use crate::copy_holder::{Copy, Role};
use crate::error::ReadError;
use crate::fetch::Supply;
use crate::host::{Answer, Blob, Context, Effect, Host};
use crate::message::MAX_FILE_BYTES;
use crate::read_ahead::ReadAhead;
use crate::waiting_reads::{Parked, Request};

/// Having a file sent here before anybody reads it, even while its bytes may still change.
#[derive(Clone, Copy, Default)]
pub struct Gather {
    /// Where to start, and how much to bring from there.
    pub from: u64,
    pub bytes: u64,
    /// This node offers to keep the second copy, if the file stays within this size. It then fills a
    /// cache only if that is refused or outgrown.
    pub offered_bytes: Option<u64>,
}

impl Gather {
    /// The first `bytes`, as a cache.
    pub fn first(bytes: u64) -> Self {
        Self { bytes, ..Self::default() }
    }

    pub(super) fn range(self) -> Range<u64> {
        self.from.min(MAX_FILE_BYTES)..self.from.saturating_add(self.bytes).min(MAX_FILE_BYTES)
    }

    /// Both, and what lies between.
    fn with(self, other: Self) -> Self {
        let ranges = [self.range(), other.range()].into_iter().filter(|it| !it.is_empty());
        let all = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let offered_bytes = self.offered_bytes.max(other.offered_bytes);
        Self { from: all.start, bytes: all.end - all.start, offered_bytes }
    }
}

impl<H: Host> File<H> {
    /// Opening a file that grows offers this node for its second copy.
    pub fn open(&mut self, copies: weir_core::Copies) {
        self.copies = self.copies.max(copies);
        self.readers += 1;
        self.further_copies().for_each(|copy| copy.is_read_here = true);
    }

    pub fn close(&mut self) {
        self.readers -= 1;
    }

    pub fn start_gathering(&mut self, gather: Gather) {
        self.gatherers += 1;
        self.gather = self.gather.with(gather);
    }

    pub fn stop_gathering(&mut self) {
        self.gatherers -= 1;
        if self.gatherers == 0 {
            self.gather = Gather::default();
        }
    }

    /// Whether nothing that is to be gathered is on its way. Of a growing file, more always may be.
    pub fn is_gathered(&self) -> bool {
        let bytes = self.sources.committed_sum().map_or(u64::MAX, |sum| sum.bytes);
        let is_pushed = self.sources.holding.link().is_some();
        self.gatherers > 0
            && !(is_pushed
                || self
                    .sources
                    .fetch
                    .iter()
                    .any(|it| it.expects(bytes.min(self.gather.range().end))))
    }

    /// Whether a cache has been sent all that is to be gathered, so that it could take more.
    pub fn is_filled(&self) -> bool {
        self.sources.fetch.as_ref().is_some_and(|fetch| fetch.has_gathered(&self.gather.range()))
    }

    /// Gives the answer, or else the token of a later [`Effect::Answer`]. It needs tending
    /// afterwards only if it waits and its [`supply`](Self::supply) is not held.
    pub fn read(
        &mut self,
        cx: &mut Context<H>,
        request: Request,
        ahead: &mut ReadAhead,
    ) -> Result<Answer<H>, u64> {
        if self.sources.fetch.as_mut().is_some_and(|fetch| fetch.note_read(request.range())) {
            self.tend(cx);
        }
        let mut read = Parked::new(cx.node.token(), request);
        let answer = read.advance(cx, &mut self.sources);
        if let Some(fetch) =
            self.sources.fetch.as_mut().filter(|_| self.sources.holding.link().is_none())
        {
            let limit_bytes = fetch.read_ahead_bytes(cx) / u64::from(self.readers.max(1));
            let end = fetch.end_of_slice(&request.range());
            for range in ahead.after(request.range(), limit_bytes, self.sources.fate.is_some()) {
                self.sources.want(cx, range.start.min(end)..range.end.min(end));
            }
        }
        let token = read.token;
        if answer.is_none() {
            self.parked.push(read);
        }
        answer.ok_or(token)
    }

    /// Its readers are served from `blob`, which is its file in the overflow, until the last has left.
    pub fn read_from_overflow(&mut self, cx: &mut Context<H>, blob: Arc<H::Blob>, sum: Sum) {
        let holding = &mut self.sources.holding;
        if !holding.is_holder() {
            holding.discard(cx);
            holding.0 = Some(Copy { discarded: true, ..Copy::new(blob, Role::Whole(sum)) });
        }
    }

    pub fn cancel(&mut self, token: u64) {
        self.parked.retain(|read| read.token != token);
    }

    /// Fails the reads that are waiting now. Later ones try again.
    pub fn fail_reads(&mut self, cx: &mut Context<H>, error: &ReadError) {
        self.parked
            .drain(..)
            .for_each(|read| cx.emit(Effect::Answer(read.token, Err(error.clone()))));
    }

    pub fn supply(&self) -> Supply {
        self.sources.fetch.as_ref().map_or(Supply::Held, |fetch| fetch.supply())
    }

    /// Whether the holders that are not read from have heard of the readers here, or seem to be lost.
    pub fn is_pinned(&self, host: &H) -> bool {
        self.sources.fetch.as_ref().is_none_or(|fetch| fetch.pins.are_answered(host))
    }

    /// None while it grows.
    pub fn fate(&self) -> Option<&Fate> {
        self.sources.fate.as_ref()
    }

    /// How many bytes this node knows to be final.
    pub fn final_bytes(&self) -> u64 {
        self.sources.final_bytes()
    }

    /// How much is here from the start on, whether or not it may be read yet.
    pub fn local_bytes(&self) -> u64 {
        let kept = self.sources.holding.0.as_ref().map(|copy| copy.blob.prefix());
        kept.max(self.sources.fetch.as_ref().map(|fetch| fetch.cache.blob.prefix())).unwrap_or(0)
    }
}
