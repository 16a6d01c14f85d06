//! Nodes whose programs read the same slice of one file after another, as an imager's ranks may.
//!
//! A relay fetches on behalf of those below it, so each slice would cross the network once for each level of the
//! tree, behind a first want that nobody reads. Such a node goes to a holder instead, and asks for its slice with
//! the open. A wrong guess costs that slice and a round trip.

use std::ops::Range;

use super::{Fetch, Needs};
use crate::habit::{Habit, LEAST_FILE_BYTES};
use crate::host::{Context, Host};
use crate::message::Route;

/// Reads that end before this may be of a header, and are no part of a slice.
const HEADER_BYTES: u64 = 64 << 10;

/// One fetch's reads.
#[derive(Default)]
pub(super) struct Slicing {
    read: Option<Range<u64>>,
    pub expected: Option<Range<u64>>,
    /// Its reads have gone beyond that, so it is to take its place among the relays.
    has_strayed: bool,
    /// It has asked for that place, and its holder keeps the file open for it whatever the answer.
    pub has_rejoined: bool,
}

impl<H: Host> Fetch<H> {
    /// A program has opened a committed file of so many bytes, and read nothing yet.
    pub fn expect_slice(&mut self, cx: &Context<H>, bytes: u64) {
        if self.slicing.read.is_none() && self.slicing.expected.is_none() {
            self.slicing.expected = cx.node.expected_slice(bytes);
        }
    }

    /// Returns whether the file needs tending.
    pub fn note_read(&mut self, read: Range<u64>) -> bool {
        let Slicing { read: all, expected, has_strayed, .. } = &mut self.slicing;
        if read.end > HEADER_BYTES {
            let all = all.get_or_insert(read.clone());
            *all = all.start.min(read.start)..all.end.max(read.end);
            let is_beyond = |it: &mut Range<u64>| {
                all.end - all.start > 2 * (it.end - it.start) + (read.end - read.start)
            };
            *has_strayed |= expected.take_if(is_beyond).is_some();
        }
        *has_strayed
    }

    /// Nothing beyond this is worth asking for ahead of `read`.
    pub fn end_of_slice(&self, read: &Range<u64>) -> u64 {
        match &self.slicing.expected {
            // Each open reads the first byte, to prove that the file is there.
            Some(_) if read.end <= 1 => 0,
            Some(slice) if read.end <= slice.end && read.end > slice.start => slice.end,
            Some(_) if read.end <= HEADER_BYTES => HEADER_BYTES,
            _ => u64::MAX,
        }
    }

    /// Its last reader has left. `bytes` is the file's size, if it has committed.
    pub fn end_slice(&mut self, cx: &Context<H>, bytes: Option<u64>) {
        let bytes = bytes.filter(|&it| it >= LEAST_FILE_BYTES);
        let was_expected = self.slicing.expected.take().is_some();
        match self.slicing.read.take().zip(bytes) {
            Some((read, bytes)) => {
                cx.node.slices.lock().learn(read.start.min(bytes)..read.end.min(bytes), bytes)
            }
            None if was_expected => *cx.node.slices.lock() = Habit::default(),
            None => {}
        }
    }

    /// Many nodes may be about to read all of it, and its holders must not have to serve each.
    pub(super) fn rejoin_if_strayed(&mut self, cx: &mut Context<H>, needs: &Needs) {
        if self.upstream.as_ref().is_none_or(|it| it.is_open)
            && std::mem::take(&mut self.slicing.has_strayed)
            && !(self.shuns_relays || needs.has_serves)
            && let Some(upstream) = self.upstream.take_if(|it| it.route == Route::Direct)
        {
            let link = upstream.links.close_others(cx);
            self.slicing.has_rejoined = true;
            self.open_on(cx, link, upstream.holder, Route::Any, needs);
        }
    }
}
