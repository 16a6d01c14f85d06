//! Nodes whose programs read the same slice of one file after another, as an imager's ranks may.
//!
//! A relay fetches on behalf of those below it, so each slice would cross the network once for each level of the
//! tree, behind a first want that nobody reads. Such a node goes to a holder instead, and asks for its slice with
//! the open. A wrong guess costs that slice and a round trip.

use std::ops::Range;

use super::{Fetch, Needs};
use crate::host::{Context, Host};
use crate::message::Route;

/// A smaller file comes nearly whole with its open.
const LEAST_FILE_BYTES: u64 = 1 << 20;
/// Reads that end before this may be of a header, and are no part of a slice.
const HEADER_BYTES: u64 = 64 << 10;
/// A slice is at most this fraction of its file.
const MOST_SHARE: u64 = 3;
/// Programs and the kernel round offsets by up to about this much.
const SLACK_BYTES: u64 = 8 << 10;

/// What was read of a file of some size.
#[derive(Clone)]
struct Slice {
    read: Range<u64>,
    of_bytes: u64,
}

/// The last two files that this node has read from others, if it read only a slice of each.
#[derive(Default)]
pub(crate) struct Habit([Option<Slice>; 2]);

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

impl Slice {
    fn scaled_to(&self, bytes: u64) -> Range<u64> {
        let scale =
            |at: u64| (u128::from(at) * u128::from(bytes) / u128::from(self.of_bytes)) as u64;
        scale(self.read.start)..scale(self.read.end)
    }
}

fn is_alike(one: &Range<u64>, other: &Range<u64>) -> bool {
    let slack = (one.end - one.start) / 2 + SLACK_BYTES;
    one.start.abs_diff(other.start) <= slack && one.end.abs_diff(other.end) <= slack
}

impl Habit {
    /// The same offsets again, or else the same share of the file.
    pub fn expect(&self, bytes: u64) -> Option<Range<u64>> {
        let [Some(before), Some(last)] = &self.0 else { return None };
        let read = match before.read == last.read && before.of_bytes != last.of_bytes {
            true => last.read.clone(),
            false if is_alike(&before.scaled_to(last.of_bytes), &last.read) => {
                last.scaled_to(bytes)
            }
            false => return None,
        };
        let read = read.start.saturating_sub(SLACK_BYTES)..bytes.min(read.end + SLACK_BYTES);
        (bytes >= LEAST_FILE_BYTES && !read.is_empty()).then_some(read)
    }

    fn learn(&mut self, read: Range<u64>, of_bytes: u64) {
        let is_slice = read.end - read.start <= of_bytes / MOST_SHARE;
        self.0 = [self.0[1].take(), is_slice.then_some(Slice { read, of_bytes })];
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn expected(reads: &[(Range<u64>, u64)], mb: u64) -> Option<Range<u64>> {
        let mut habit = Habit::default();
        reads.iter().for_each(|(it, mb)| habit.learn(it.start * MB..it.end * MB, mb * MB));
        habit.expect(mb * MB).map(|it| (it.start + SLACK_BYTES) / MB..it.end / MB)
    }

    #[test]
    fn two_slices_foretell_the_same_offsets_or_the_same_share() {
        assert_eq!(expected(&[(20..30, 100), (20..30, 150)], 200), Some(20..30));
        assert_eq!(expected(&[(20..30, 100), (30..45, 150)], 200), Some(40..60));
    }

    #[test]
    fn one_slice_two_that_differ_or_a_whole_file_foretell_nothing() {
        assert_eq!(expected(&[(20..30, 100)], 100), None);
        assert_eq!(expected(&[(20..30, 100), (60..70, 100)], 100), None);
        assert_eq!(expected(&[(20..30, 100), (20..30, 100), (0..100, 100)], 100), None);
    }
}
