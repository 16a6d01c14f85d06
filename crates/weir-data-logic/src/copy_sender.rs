//! The sending end of a copy that another node is to keep.
//!
//! A push owes every range that its receiver lacks or has an old version of, and always sends what
//! the file holds now. So rewrites, refused frames and reconnects all just add to what is owed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use weir_core::{Incarnation, Sum};

use crate::flow::{Flow, one_frame};
use crate::host::{Blob, Context, Host};
use crate::message::{Begin, Message, Purpose, ToPusher, ToReceiver};

/// How much is sent before the receiver has accepted, so that a small file takes one round trip.
const ADVANCE_BYTES: u64 = 1 << 20;

pub struct Push<H: Host> {
    pub flow: Flow<H>,
    pub sent_bytes: u64,
    /// Set while the receiver has no room.
    pub pause: Option<Pause>,
    to: Incarnation,
    blob: Arc<H::Blob>,
    stage: Stage,
    misses: u32,
    /// The lowest length that the file has been cut to, and that the receiver has yet to hear of.
    cut: Option<u64>,
    /// The lowest of those that were sent since the last check was asked, and of those before it. Until
    /// a later check is confirmed, a broken link may have lost them.
    sent_cuts: [Option<u64>; 2],
    /// Below this, no byte has changed since the receiver first got it.
    stable_bytes: u64,
    /// What the receiver is to confirm next.
    wanted: Option<Check>,
    /// What it has been asked to confirm, and the token of that question.
    asked: Option<(u64, Check)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Offered,
    /// Waiting to hear how much arrived before the last link broke.
    Resuming,
    Accepted,
}

#[derive(Clone, Copy)]
pub struct Pause {
    pub since: Duration,
    /// It will last until files are freed there.
    pub is_full: bool,
}

/// A state of the file that a receiver can confirm having.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Check {
    /// Counts the writer's changes.
    pub version: u64,
    pub len: u64,
    pub sum: Option<Sum>,
}

pub enum Outcome {
    Confirmed(Check),
    /// It cannot go on. The clause is about its receiver.
    Failed(&'static str),
}

fn lowest(cuts: [Option<u64>; 2]) -> Option<u64> {
    cuts.into_iter().flatten().min()
}

impl<H: Host> Push<H> {
    pub fn start(
        cx: &mut Context<H>,
        link: &Arc<H::Link>,
        blob: Arc<H::Blob>,
        begin: Begin,
    ) -> Self {
        let mut push = Self {
            flow: Flow::new(cx, link),
            sent_bytes: 0,
            pause: None,
            to: begin.to,
            blob,
            stage: Stage::Offered,
            misses: 0,
            cut: None,
            sent_cuts: [None; 2],
            stable_bytes: u64::MAX,
            wanted: None,
            asked: None,
        };
        push.flow.owed.add(0..push.blob.size());
        push.say(cx, ToReceiver::Begin(begin));
        push
    }

    /// Goes on over another link.
    pub fn resume(&mut self, cx: &mut Context<H>, link: &Arc<H::Link>, begin: Begin) {
        let resumes = Some(self.flow.token);
        self.flow = Flow::new(cx, link);
        (self.stage, self.pause, self.asked, self.misses) = (Stage::Resuming, None, None, 0);
        self.say(cx, ToReceiver::Begin(Begin { resumes, ..begin }));
    }

    /// With `retain`, the receiver keeps what it has.
    pub fn end(self, cx: &mut Context<H>, retain: bool) {
        self.say(cx, ToReceiver::Release { retain });
    }

    pub fn raise_rank(&self, cx: &mut Context<H>, rank: u8) {
        self.say(cx, ToReceiver::Rank(rank));
    }

    fn say(&self, cx: &mut Context<H>, message: ToReceiver) {
        cx.send(&self.flow.link, Message::ToReceiver(self.flow.token, message));
    }

    pub fn is(&self, link: &Arc<H::Link>, session: u64) -> bool {
        self.flow.token == session && self.flow.is_on(link)
    }

    pub fn wrote(&mut self, range: Range<u64>, is_rewrite: bool) {
        if is_rewrite {
            self.stable_bytes = self.stable_bytes.min(range.start);
        }
        self.flow.owed.add(range);
    }

    pub fn cut(&mut self, len: u64) {
        self.stable_bytes = self.stable_bytes.min(len);
        self.cut = lowest([self.cut, Some(len)]);
    }

    pub fn want(&mut self, check: Check) {
        self.wanted = Some(check);
    }

    fn can_send(&self) -> bool {
        self.pause.is_none() && self.stage != Stage::Resuming && !self.flow.is_loading()
    }

    fn next_owed(&self) -> Option<Range<u64>> {
        let may_go_on = self.stage != Stage::Offered || self.sent_bytes < ADVANCE_BYTES;
        self.flow.owed.first().filter(|_| may_go_on)
    }

    /// Later appends do not hold a check back, so a busy writer cannot starve an `fsync`.
    fn next_check(&self) -> Option<Check> {
        let is_sent = |check: &Check| self.flow.owed.first().is_none_or(|r| r.start >= check.len);
        self.wanted.filter(|check| self.asked.is_none() && is_sent(check))
    }

    fn has_work(&self) -> bool {
        self.can_send()
            && (self.flow.has_loaded()
                || self.cut.is_some()
                || self.next_check().is_some()
                || self.next_owed().is_some())
    }

    /// Whether the next move is the receiver's, or the link's.
    pub fn waits_for_peer(&self) -> bool {
        self.stage != Stage::Accepted
            || self.asked.is_some()
            || self.pause.is_some()
            || self.flow.is_queued
    }

    /// Joins its link's queue if it has anything to send.
    pub fn wake(&mut self, cx: &mut Context<H>) {
        if self.has_work() {
            self.flow.queue(cx);
        }
    }

    /// Sends a little, and goes to the back of the queue.
    pub fn transmit(&mut self, cx: &mut Context<H>) {
        let purpose = Purpose::Copy(self.flow.token);
        self.flow.is_queued = false;
        if !self.can_send() {
            return;
        }
        // These were read before any cut that is still to be sent.
        let has_sent = self.flow.send_loaded(cx, purpose);
        if let Some(len) = self.cut.take() {
            self.say(cx, ToReceiver::Cut(len));
            self.sent_cuts[0] = lowest([self.sent_cuts[0], Some(len)]);
        }
        if !has_sent && let Some(range) = self.next_present() {
            self.sent_bytes += self.flow.send(cx, purpose, &self.blob, range.clone()) - range.start;
        }
        if let Some(check) = self.next_check().filter(|_| self.can_send()) {
            let token = cx.node.token();
            self.asked = Some((token, check));
            self.sent_cuts = [None, lowest(self.sent_cuts)];
            self.say(
                cx,
                ToReceiver::Check { token, to: self.to, sum: check.sum, misses: self.misses },
            );
        }
        self.wake(cx);
    }

    /// The next frame to send. Holes are written off on the way.
    fn next_present(&mut self) -> Option<Range<u64>> {
        while let Some(owed) = self.next_owed() {
            let first_in = |range| self.blob.present(range).into_iter().next();
            let present = first_in(one_frame(owed.clone())).or_else(|| first_in(owed.clone()));
            self.flow.owed.remove(owed.start..present.as_ref().map_or(owed.end, |r| r.start));
            if present.is_some() {
                return present.map(one_frame);
            }
        }
        None
    }

    pub fn hear(&mut self, cx: &Context<H>, message: ToPusher) -> Option<Outcome> {
        match message {
            ToPusher::Accepted { prefix_bytes, .. } => self.accepted(prefix_bytes),
            ToPusher::Missed { range, full } => {
                self.misses += 1;
                self.flow.owed.add(range);
                let since = self.pause.map_or(cx.now, |pause| pause.since);
                (self.pause, self.asked) = (Some(Pause { since, is_full: full }), None);
            }
            ToPusher::Room => self.pause = None,
            ToPusher::Declined { .. } | ToPusher::Fuller(_) => {
                return Some(Outcome::Failed("declined it"));
            }
            ToPusher::Checked { token, matches } => {
                let (_, check) = self.asked.take_if(|asked| asked.0 == token)?;
                self.wanted.take_if(|wanted| *wanted == check);
                self.sent_cuts[1] = None;
                if matches {
                    return Some(Outcome::Confirmed(check));
                }
                cx.node.wrong_copies.fetch_add(1, Relaxed);
                tracing::warn!("node {} has wrong bytes of generation {}", self.to, cx.id);
                return Some(Outcome::Failed("got wrong bytes"));
            }
        }
        None
    }

    fn accepted(&mut self, prefix_bytes: u64) {
        if self.stage == Stage::Resuming {
            let from = prefix_bytes.min(self.stable_bytes);
            // Only what the writer cut is cut. The rest may be synced, and is written over in place.
            self.cut = lowest([self.cut, lowest(std::mem::take(&mut self.sent_cuts))]);
            self.flow.owed.add(from..self.blob.size());
        }
        self.stage = Stage::Accepted;
    }
}
