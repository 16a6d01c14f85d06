//! The sending end of a copy that another node is to keep.
//!
//! A push owes every range that its keeper lacks or has an old version of, and always sends what
//! the file holds now. So rewrites, refused frames and reconnects all just add to what is owed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::OwnedSemaphorePermit;
use weir_core::{Incarnation, Sum};
use weir_store::Blob;

use crate::file::{File, State};
use crate::flow::{Flow, one_frame};
use crate::link::{Batch, Link};
use crate::wire::{Keep, Message, ToKeeper, ToPusher};

/// How much is sent before the keeper has accepted, so that a small file takes one round trip.
const ADVANCE_BYTES: u64 = 1 << 20;

pub struct Push {
    pub flow: Flow,
    pub to: Incarnation,
    pub is_repair: bool,
    /// A repair's share of what this node sends at a time.
    pub permits: Option<OwnedSemaphorePermit>,
    blob: Arc<Blob>,
    stage: Stage,
    pub sent_bytes: u64,
    /// The lowest length that the file has been cut to, and that the keeper has yet to hear of.
    cut: Option<u64>,
    /// Below this, no byte has changed since the keeper first got it.
    stable_bytes: u64,
    pub paused_since: Option<Instant>,
    /// What the keeper is to confirm next.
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

/// A state of the file that a keeper can confirm having.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Check {
    /// Counts the writer's changes.
    pub version: u64,
    pub len: u64,
    pub sum: Option<Sum>,
}

impl Push {
    pub fn start(file: &File, link: &Arc<Link>, blob: Arc<Blob>, keep: Keep) -> Self {
        let mut push = Self {
            flow: Flow::new(file, link),
            to: keep.to,
            is_repair: keep.rank.is_none(),
            permits: None,
            blob,
            stage: Stage::Offered,
            sent_bytes: 0,
            cut: None,
            stable_bytes: u64::MAX,
            paused_since: None,
            wanted: None,
            asked: None,
        };
        push.flow.owed.add(0..push.blob.len());
        push.say(file, ToKeeper::Keep(keep));
        push
    }

    /// Goes on over another link.
    pub fn resume(&mut self, file: &File, link: &Arc<Link>, keep: Keep) {
        let resumes = Some(self.flow.token);
        self.flow = Flow::new(file, link);
        (self.stage, self.paused_since, self.asked) = (Stage::Resuming, None, None);
        self.say(file, ToKeeper::Keep(Keep { resumes, ..keep }));
    }

    pub fn say(&self, file: &File, message: ToKeeper) {
        self.flow.link.send(&Message::ToKeeper(file.id, self.flow.token, message));
    }

    pub fn wrote(&mut self, range: Range<u64>, is_rewrite: bool) {
        if is_rewrite {
            self.stable_bytes = self.stable_bytes.min(range.start);
        }
        self.flow.owed.add(range);
    }

    pub fn cut(&mut self, len: u64) {
        self.stable_bytes = self.stable_bytes.min(len);
        self.cut = Some(self.cut.map_or(len, |cut| cut.min(len)));
    }

    pub fn want(&mut self, check: Check) {
        self.wanted = Some(check);
    }

    fn can_send(&self) -> bool {
        self.paused_since.is_none() && self.stage != Stage::Resuming && !self.flow.is_loading()
    }

    fn next_owed(&self) -> Option<Range<u64>> {
        self.flow
            .owed
            .first()
            .filter(|_| self.stage != Stage::Offered || self.sent_bytes < ADVANCE_BYTES)
    }

    /// Later appends do not hold a check back, so a busy writer cannot starve an `fsync`.
    fn next_check(&self) -> Option<Check> {
        let is_sent = |check: &Check| self.flow.owed.first().is_none_or(|r| r.start >= check.len);
        self.wanted.filter(|check| self.asked.is_none() && is_sent(check))
    }

    pub fn has_work(&self) -> bool {
        self.can_send()
            && (self.flow.has_loaded()
                || self.cut.is_some()
                || self.next_check().is_some()
                || self.next_owed().is_some())
    }

    fn produce(&mut self, file: &Arc<File>, batch: &mut Batch) {
        let session = self.flow.token;
        if !self.can_send() {
            return;
        }
        // These were read before any cut that is still to be sent.
        let has_sent = self.flow.send_loaded(file, Some(session), batch);
        if let Some(len) = self.cut.take() {
            batch.message(&Message::ToKeeper(file.id, session, ToKeeper::Cut(len)));
        }
        if !has_sent && let Some(range) = self.next_present() {
            let end = self.flow.send(file, Some(session), (&self.blob, range.clone()), batch);
            self.sent_bytes += end - range.start;
        }
        if let Some(check) = self.next_check().filter(|_| self.can_send()) {
            let token = file.engine.token();
            self.asked = Some((token, check));
            let check = ToKeeper::Check { token, to: self.to, sum: check.sum };
            batch.message(&Message::ToKeeper(file.id, session, check));
        }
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

    fn accepted(&mut self, prefix_bytes: u64) {
        if self.stage == Stage::Resuming {
            let from = prefix_bytes.min(self.stable_bytes);
            if self.stable_bytes != u64::MAX {
                self.cut(from);
            }
            self.flow.owed.add(from..self.blob.len());
        }
        self.stage = Stage::Accepted;
    }
}

impl State {
    pub fn hear_keeper(&mut self, file: &Arc<File>, link: &Link, session: u64, message: ToPusher) {
        let is_meant = |push: &Push| push.flow.token == session && push.flow.link.is(link);
        let Some(index) = self.pushes.iter().position(is_meant) else { return };
        let push = &mut self.pushes[index];
        match message {
            ToPusher::Kept { prefix_bytes } => push.accepted(prefix_bytes),
            ToPusher::Missed(range) => {
                push.flow.owed.add(range);
                push.paused_since.get_or_insert_with(Instant::now);
                push.asked = None;
            }
            ToPusher::Room => push.paused_since = None,
            ToPusher::Declined { full } => {
                if full && let Some(home) = &self.home {
                    file.engine.placement.is_full(link.peer, home.rank);
                }
                self.end_push(file, index, "declined it");
            }
            ToPusher::Checked { token, matches } => {
                let Some((_, check)) = push.asked.take_if(|asked| asked.0 == token) else { return };
                push.wanted.take_if(|wanted| *wanted == check);
                if !matches {
                    tracing::warn!("node {} has wrong bytes of generation {}", push.to, file.id);
                    self.end_push(file, index, "got wrong bytes");
                } else if push.is_repair {
                    self.pushes.swap_remove(index);
                } else {
                    self.second_confirmed(index, check);
                }
            }
        }
    }

    /// Gives up on a push. `why` is a clause about its keeper.
    pub fn end_push(&mut self, file: &File, index: usize, why: &str) {
        let push = self.pushes.swap_remove(index);
        let retain = !push.is_repair && self.second_lost(file, push.to, why);
        push.say(file, ToKeeper::Release { retain });
    }

    pub fn push_damaged(&mut self, file: &File, token: u64) {
        let Some(index) = self.pushes.iter().position(|push| push.flow.token == token) else {
            return;
        };
        if let Some(home) = &mut self.home {
            home.unsendable = true;
        }
        self.end_push(file, index, "cannot be sent damaged bytes");
    }

    pub fn tend_pushes(&mut self, file: &Arc<File>) {
        self.pushes.retain(|push| !(push.is_repair && push.flow.link.is_dead()));
        for push in &mut self.pushes {
            if push.has_work() && push.flow.needs_turn() {
                push.flow.link.enqueue(file);
            }
        }
    }

    /// Returns whether there is more to send.
    pub fn produce_pushes(&mut self, file: &Arc<File>, link: &Link, batch: &mut Batch) -> bool {
        let mut more = false;
        for push in self.pushes.iter_mut().filter(|push| push.flow.link.is(link)) {
            push.produce(file, batch);
            push.flow.has_turn = push.has_work();
            more |= push.flow.has_turn;
        }
        more
    }
}
