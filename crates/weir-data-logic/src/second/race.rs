//! When a second is raced against another node, and what the home learns from that.
//!
//! One that has stopped or is full is raced at once. One that is only behind is put on *trial*,
//! since the fault may be this node's own network: one file at a time gets a rival, which is called
//! off after two rounds unless it is far faster. If it is, all the second's files may leave it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::attempt::Attempt;
use crate::host::{Context, Host};

/// A second is behind once it has kept a writer waiting, or its backlog has grown, for this long.
pub const BEHIND_AFTER: Duration = Duration::from_millis(90);
/// The same for a program that waits for a large file, since most of its wait will be the rival's.
pub const LARGE_BEHIND_AFTER: Duration = Duration::from_millis(35);
/// A commit waits this many times as long. At a scan's end every node is busy, and races would add to that.
const COMMIT_PATIENCE: u32 = 16;
const TRIAL_GAP: Duration = Duration::from_millis(400);
/// In a round of a trial, a rival must move this many times as much, and at least this much.
const ROUND: Duration = Duration::from_millis(40);
const FASTER: u64 = 4;
const FAST_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Stuck,
    /// It is behind, and known to be slow.
    Slow,
    Trial,
}

pub struct Race {
    /// The first to confirm this version wins.
    pub version: u64,
    cause: Cause,
    /// What the second's link had sent when it began.
    link_bytes: u64,
    /// How long this round has lasted, and what the second's and the rival's links have sent in it.
    round: (Duration, u64, u64),
    /// The rounds in which a rival on trial was no faster.
    even_rounds: u8,
}

/// Why there should be another attempt, if there should. `waited` is how long a confirmation has
/// been waited for, and `limit` is set if a program is held up by that, and not only the commit.
pub fn cause<H: Host>(
    cx: &Context<H>,
    attempts: &[Attempt<H>],
    waited: Option<Duration>,
    limit: Option<Duration>,
) -> Option<Cause> {
    let (is_urgent, behind_after) = (limit.is_some(), limit.unwrap_or(BEHIND_AFTER));
    if !attempts.iter().all(Attempt::is_awaited) {
        return None;
    }
    let mut peers = cx.node.peers.lock();
    if !is_urgent && cx.now < peers.urgent_until {
        return None;
    }
    let slack = peers.slack.get(cx.now);
    if attempts.iter().all(|it| it.is_stuck(limit, peers.rescues.factor(cx.now), slack)) {
        return Some(Cause::Stuck);
    }
    let [second] = attempts else { return None };
    let waited = waited.map(|waited| waited.min(second.waited_for()));
    let waited = waited.map(|waited| if is_urgent { waited } else { waited / COMMIT_PATIENCE });
    let falling = (is_urgent || second.is_far_behind()).then(|| second.behind_for());
    let behind = falling.max(waited).unwrap_or_default().saturating_sub(slack);
    let (peer, patience) = (peers.get(second.node.node()), peers.trials.factor(cx.now));
    let has_much_to_lose = is_urgent && (second.has_backlog() || limit == Some(LARGE_BEHIND_AFTER));
    if peer.is_slow(cx.now) {
        (second.has_stopped() || behind >= behind_after / 2).then_some(Cause::Slow)
    } else if peer.was_lately_slow(cx.now) || patience == 1 && has_much_to_lose {
        // It is likely to be slow, or a writer has much to lose and no trial has lately been in vain.
        (behind >= behind_after).then_some(Cause::Trial)
    } else if behind >= behind_after * patience && peers.next_trial_at <= cx.now {
        peers.next_trial_at = cx.now + TRIAL_GAP * patience;
        Some(Cause::Trial)
    } else {
        None
    }
}

impl Race {
    pub fn new(version: u64, cause: Cause, link_bytes: u64) -> Self {
        Self { version, cause, link_bytes, round: Default::default(), even_rounds: 0 }
    }

    /// Call it at each tick. Returns whether the rival is to be called off.
    pub fn is_in_vain<H: Host>(&mut self, cx: &Context<H>, attempts: &[Attempt<H>]) -> bool {
        let (Cause::Trial, [second, rival]) = (self.cause, attempts) else { return false };
        let Some((ours, theirs)) = second.last_tick().zip(rival.last_tick()) else {
            return false;
        };
        let (span, our_bytes, their_bytes) = self.round;
        self.round =
            (span + ours.span, our_bytes + ours.sent_bytes, their_bytes + theirs.sent_bytes);
        if self.round.0 < ROUND {
            return false;
        }
        let (mut peers, (_, ours, theirs)) =
            (cx.node.peers.lock(), std::mem::take(&mut self.round));
        if theirs >= FAST_BYTES.max(ours * FASTER) {
            peers.get_mut(second.node.node()).was_slow(cx.now);
            self.cause = Cause::Slow;
        } else if !second.has_stopped() {
            self.even_rounds += 1;
        }
        let in_vain = self.even_rounds >= 2;
        if in_vain {
            peers.trials.learn(true, cx.now);
        }
        in_vain
    }

    /// `winner` is the place among `attempts` of the one that has confirmed.
    pub fn end<H: Host>(self, cx: &Context<H>, attempts: &[Attempt<H>], winner: usize) {
        let second_bytes = attempts[0].link_bytes().saturating_sub(self.link_bytes);
        let outruns = |rival: &Attempt<H>| {
            let sent_bytes = rival.push.as_ref().map_or(0, |push| push.sent_bytes);
            self.cause == Cause::Trial && sent_bytes > second_bytes * FASTER
        };
        let (mut peers, mut in_vain) = (cx.node.peers.lock(), true);
        // A slow second wins if it had little left to take.
        if let ([second, rival], 0) = (attempts, winner)
            && outruns(rival)
            && rival.push.as_ref().is_some_and(|push| push.sent_bytes >= FAST_BYTES * FASTER)
        {
            peers.get_mut(second.node.node()).was_slow(cx.now);
            in_vain = false;
        }
        for loser in &attempts[..winner] {
            tracing::debug!("generation {} has a faster second than {}", cx.id, loser.node);
            cx.node.seconds_replaced.fetch_add(1, Relaxed);
            let is_slow = !loser.is_full() && (loser.has_stopped() || outruns(&attempts[winner]));
            if is_slow {
                peers.get_mut(loser.node.node()).was_slow(cx.now);
            }
            in_vain &= !(is_slow || loser.is_full() || self.cause == Cause::Slow);
        }
        match self.cause {
            Cause::Stuck => peers.rescues.learn(in_vain, cx.now),
            Cause::Slow | Cause::Trial => peers.trials.learn(in_vain, cx.now),
        }
    }
}
