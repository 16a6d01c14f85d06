//! When a second is raced against another node, and what the home learns from that.
//!
//! One that has stopped or is full is raced at once. One that is only behind is put on *trial*,
//! since the fault may be this node's own network: one file at a time gets a rival, which is called
//! off after two ticks unless it is far faster. If it is, all the second's files may leave it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::attempt::Attempt;
use crate::host::{Context, Host};

/// A second is behind once it has kept a writer waiting, or its backlog has grown, for this long.
const BEHIND_AFTER: Duration = Duration::from_millis(90);
/// A commit waits this many times as long. At a scan's end every node is busy, and races would add to that.
const COMMIT_PATIENCE: u32 = 16;
const TRIAL_GAP: Duration = Duration::from_millis(400);
/// A rival must move this many times as much in a tick, and at least this much.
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
    pub cause: Cause,
    /// What the second's link had sent when it began.
    pub link_bytes: u64,
    /// The ticks in which a rival on trial was no faster.
    pub even_ticks: u8,
}

/// Why there should be another attempt, if there should. `waited` is how long a confirmation has
/// been waited for, and `is_urgent` whether a program is held up by that, or only the commit.
pub fn cause<H: Host>(
    cx: &Context<H>,
    attempts: &[Attempt<H>],
    waited: Option<Duration>,
    is_urgent: bool,
) -> Option<Cause> {
    if !attempts.iter().all(Attempt::is_awaited) {
        return None;
    }
    let mut peers = cx.node.peers.lock();
    if !is_urgent && cx.now < peers.urgent_until {
        return None;
    }
    if attempts.iter().all(|it| it.is_stuck(is_urgent, peers.rescues.factor(cx.now))) {
        return Some(Cause::Stuck);
    }
    let waited = waited.map(|waited| if is_urgent { waited } else { waited / COMMIT_PATIENCE });
    let [second] = attempts else { return None };
    let (behind, patience) =
        (second.behind_for().max(waited.unwrap_or_default()), peers.trials.factor(cx.now));
    let peer = peers.get(second.node.node());
    if peer.is_slow(cx.now) {
        (second.has_stopped() || behind >= BEHIND_AFTER / 2).then_some(Cause::Slow)
    } else if peer.was_lately_slow(cx.now) || patience == 1 && is_urgent && second.has_backlog() {
        // It is likely to be slow, or a writer has much to lose and no trial has lately been in vain.
        (behind >= BEHIND_AFTER).then_some(Cause::Trial)
    } else if behind >= BEHIND_AFTER * patience && peers.next_trial_at <= cx.now {
        peers.next_trial_at = cx.now + TRIAL_GAP * patience;
        Some(Cause::Trial)
    } else {
        None
    }
}

impl Race {
    /// Call it at each tick. Returns whether the rival is to be called off.
    pub fn is_in_vain<H: Host>(&mut self, cx: &Context<H>, attempts: &[Attempt<H>]) -> bool {
        let (Cause::Trial, [second, rival]) = (self.cause, attempts) else { return false };
        let Some((ours, theirs)) = second.tick_bytes().zip(rival.tick_bytes()) else {
            return false;
        };
        let mut peers = cx.node.peers.lock();
        if theirs >= FAST_BYTES.max(ours * FASTER) {
            peers.get_mut(second.node.node()).was_slow(cx.now);
            self.cause = Cause::Slow;
        } else if !second.has_stopped() {
            self.even_ticks += 1;
        }
        let in_vain = self.even_ticks >= 2;
        if in_vain {
            peers.trials.learn(true, cx.now);
        }
        in_vain
    }

    /// `overtaken` are those that started before the winner.
    pub fn end<H: Host>(self, cx: &Context<H>, overtaken: &[Attempt<H>], winner: &Attempt<H>) {
        let won_bytes = winner.push.as_ref().map_or(0, |push| push.sent_bytes);
        let (mut peers, mut in_vain) = (cx.node.peers.lock(), true);
        for loser in overtaken {
            tracing::debug!("generation {} has a faster second than {}", cx.id, loser.node);
            cx.node.seconds_replaced.fetch_add(1, Relaxed);
            let is_outrun = won_bytes > loser.link_bytes().saturating_sub(self.link_bytes) * FASTER;
            let is_slow = !loser.is_full()
                && (loser.has_stopped() || self.cause == Cause::Trial && is_outrun);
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
