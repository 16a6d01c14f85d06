//! Which of a committed file's holders is asked for what, and when a piece is asked for again.
//!
//! Each stripe goes to the holder that should deliver it first, going by its pace so far and what it owes.
//! One that is late keeps its debt, and so is given nothing new, while another is asked for the same bytes.
//! Whichever come first are read.

use std::ops::Range;
use std::time::Duration;

use weir_core::NodeId;

use crate::ranges::Ranges;

pub const STRIPE_BYTES: u64 = 512 << 10;
/// What a stripe is taken to cost until a holder has shown its pace.
const FIRST_GUESS: Duration = Duration::from_millis(2);
/// One that has lately been late is expected to take this long to begin.
const LATE_START: Duration = Duration::from_millis(200);
/// A pace goes by about this many of the latest bytes.
const PACE_BYTES: u64 = 8 << 20;
/// A holder that has had nothing to do for this long starts afresh, so that it is tried again.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// Bytes are late if another holder should bring them in half the time, and this much sooner still.
const WORTH: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Shares(Vec<Share>);

struct Share {
    peer: NodeId,
    owed: Ranges,
    /// It has delivered so many bytes in so much time of owing some.
    pace: (u64, Duration),
    /// It has lately been late, and has delivered nothing here since.
    is_doubted: bool,
    /// When it last delivered, or began to owe.
    since: Duration,
}

impl Share {
    fn waited(&self, now: Duration) -> Duration {
        self.owed.first().map_or(Duration::ZERO, |_| now.saturating_sub(self.since))
    }

    /// How long it should take for what it owes and `more_bytes`. A wait is expected to last as long again.
    fn needs(&self, more_bytes: u64, now: Duration) -> Duration {
        let ((bytes, time), waited) = (self.pace, self.waited(now));
        let start = waited + LATE_START * u32::from(self.is_doubted);
        start + (time + waited).mul_f64((self.owed.bytes() + more_bytes) as f64 / bytes as f64)
    }

    fn owe(&mut self, range: Range<u64>, now: Duration) {
        self.since = now - self.waited(now);
        self.owed.add(range);
    }
}

impl Shares {
    /// Makes these the holders that may be asked, each with whether it has lately been late. Returns what
    /// those that have gone were the only ones to owe.
    pub fn follow(&mut self, peers: &[(NodeId, bool)], now: Duration) -> Ranges {
        let mut lost = Ranges::default();
        self.0.retain(|share| {
            let stays = peers.iter().any(|peer| peer.0 == share.peer);
            share.owed.iter().filter(|_| !stays).for_each(|range| lost.add(range));
            stays && (share.owed.first().is_some() || now < share.since + FORGET_AFTER)
        });
        self.0.iter().flat_map(|share| share.owed.iter()).for_each(|range| lost.remove(range));
        for &(peer, is_doubted) in peers {
            if self.0.iter().all(|share| share.peer != peer) {
                let (owed, pace) = (Ranges::default(), (STRIPE_BYTES, FIRST_GUESS));
                self.0.push(Share { peer, owed, pace, is_doubted, since: now });
            }
        }
        lost
    }

    fn of(&mut self, peer: NodeId) -> Option<&mut Share> {
        self.0.iter_mut().find(|share| share.peer == peer)
    }

    pub fn owe(&mut self, peer: NodeId, range: Range<u64>, now: Duration) {
        self.of(peer).into_iter().for_each(|share| share.owe(range.clone(), now));
    }

    pub fn is_owed_by(&self, peer: NodeId) -> bool {
        self.0.iter().any(|share| share.peer == peer && share.owed.first().is_some())
    }

    /// Says whom to ask for each part of `range`.
    pub fn deal(&mut self, mut range: Range<u64>, now: Duration) -> Vec<(NodeId, Range<u64>)> {
        let mut dealt = Vec::<(NodeId, Range<u64>)>::new();
        while !range.is_empty() {
            let stripe =
                range.start..range.end.min((range.start + 1).next_multiple_of(STRIPE_BYTES));
            let bytes = stripe.end - stripe.start;
            let Some(share) = self.0.iter_mut().min_by_key(|it| it.needs(bytes, now)) else {
                break;
            };
            share.owe(stripe.clone(), now);
            range.start = stripe.end;
            match dealt.last_mut() {
                Some((peer, last)) if *peer == share.peer => last.end = stripe.end,
                _ => dealt.push((share.peer, stripe)),
            }
        }
        dealt
    }

    /// Returns another holder that owes the same bytes, and has delivered nothing for a while.
    pub fn came(&mut self, peer: NodeId, range: Range<u64>, now: Duration) -> Option<NodeId> {
        let share = self.of(peer)?;
        let (bytes, time) =
            (share.pace.0 + (range.end - range.start), share.pace.1 + share.waited(now));
        share.pace = if bytes > PACE_BYTES { (bytes / 2, time / 2) } else { (bytes, time) };
        (share.since, share.is_doubted) = (now, false);
        share.owed.remove(range.clone());
        let is_beaten = |it: &&Share| it.owed.overlaps(&range) && it.waited(now) >= WORTH;
        self.0.iter().find(is_beaten).map(|share| share.peer)
    }

    /// Those of the `awaited` bytes that `peer` alone owes, and the holder to ask, if they are late.
    pub fn late(&self, peer: NodeId, awaited: &Ranges, now: Duration) -> Option<(NodeId, Ranges)> {
        let share = self.0.iter().find(|share| share.peer == peer)?;
        let others = || self.0.iter().filter(|other| other.peer != peer);
        let mut late = share.owed.within(awaited);
        others().flat_map(|other| other.owed.iter()).for_each(|range| late.remove(range));
        let needs = |other: &Share| other.needs(late.bytes(), now);
        let other = others().min_by_key(|other| needs(other))?;
        let is_late = late.first().is_some() && share.needs(0, now) > needs(other) * 2 + WORTH;
        is_late.then_some((other.peer, late))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: [NodeId; 2] = [NodeId(1), NodeId(2)];
    const MS: Duration = Duration::from_millis(1);

    fn stripes(range: Range<u64>) -> Range<u64> {
        range.start * STRIPE_BYTES..range.end * STRIPE_BYTES
    }

    fn two() -> Shares {
        let mut shares = Shares::default();
        shares.follow(&PEERS.map(|peer| (peer, false)), Duration::ZERO);
        shares
    }

    fn counts(dealt: &[(NodeId, Range<u64>)]) -> [u64; 2] {
        let of = |peer| dealt.iter().filter(move |it| it.0 == peer);
        PEERS.map(|peer| of(peer).map(|it| (it.1.end - it.1.start) / STRIPE_BYTES).sum())
    }

    #[test]
    fn stripes_are_dealt_by_pace() {
        let mut shares = two();
        let dealt = shares.deal(stripes(0..16), Duration::ZERO);
        assert_eq!(counts(&dealt), [8, 8]);
        for (peer, range) in dealt {
            let takes = if peer == PEERS[0] { 2 * MS } else { 7 * MS };
            shares.came(peer, range.clone(), takes * (range.start / STRIPE_BYTES / 2 + 1) as u32);
        }
        assert_eq!(counts(&shares.deal(stripes(16..32), 60 * MS)), [12, 4]);
    }

    #[test]
    fn only_what_is_late_and_still_awaited_is_asked_for_again() {
        let (mut shares, mut awaited) = (two(), Ranges::default());
        shares.deal(stripes(0..4), Duration::ZERO);
        awaited.add(stripes(0..4));
        // Both are slow, so the fault may be this node's.
        assert!(shares.late(PEERS[1], &awaited, 500 * MS).is_none());
        [0..1, 2..3].into_iter().for_each(|it| _ = shares.came(PEERS[0], stripes(it), 4 * MS));
        assert!(shares.late(PEERS[1], &awaited, 5 * MS).is_none());
        awaited.remove(stripes(0..3));
        let (other, late) = shares.late(PEERS[1], &awaited, 50 * MS).unwrap();
        assert_eq!((other, Vec::from_iter(late.iter())), (PEERS[0], vec![stripes(3..4)]));
        shares.owe(other, stripes(3..4), 50 * MS);
        assert!(shares.late(PEERS[1], &awaited, 100 * MS).is_none());
        assert_eq!(shares.came(other, stripes(3..4), 52 * MS), Some(PEERS[1]));
        assert_eq!(counts(&shares.deal(stripes(4..12), 52 * MS)), [8, 0]);
        let lost = shares.follow(&[(PEERS[0], false)], 53 * MS);
        assert_eq!(Vec::from_iter(lost.iter()), [stripes(1..2), stripes(3..4)]);
    }
}
