//! Which part gets which member: by size, by where the bytes are, and by how fast each part's node is.
//!
//! Only the outcome is logged, so a release may change all of this. journal/parts.md has the reasons.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Seat, Weight};
use crate::NodeId;

/// Opening a file takes about as long as reading this much.
const OPEN_BYTES: u64 = 64 << 10;
/// A byte on another node counts so many times, once a part has more of those than come in a moment.
const TIMES_IF_FAR: u64 = 6;
const NEAR_ENOUGH_BYTES: u64 = 2 << 20;
/// A member stays with its bytes while that makes its part end at most this much later than the last.
const SLACK_PERCENT: u64 = 20;

/// How often each member is then offered to its other holders.
const ROUNDS: usize = 2;
/// A node is slow below this share of the best pace.
const SLOW_PERCENT: u64 = 75;

/// With its place among the members.
type Member<'m> = (usize, &'m Weight);

#[derive(Clone, Copy, Default)]
struct Load {
    /// In bytes at the full pace.
    time: u64,
    far_bytes: u64,
}

struct Parts<'s> {
    seats: &'s [Seat],
    loads: Vec<Load>,
    /// Each part by its time: under its node, and under `None`.
    order: BTreeSet<(Option<NodeId>, u64, Reverse<u8>, u16)>,
}

/// Gives the part of each member. If there are enough members, no part is empty.
pub fn choose(members: &[Weight], seats: &[Seat]) -> Vec<u16> {
    let mut parts =
        Parts { seats, loads: vec![Load::default(); seats.len()], order: BTreeSet::new() };
    (0..seats.len() as u16).for_each(|part| parts.set(part, Load::default()));
    let all_bytes = members.iter().fold(0, |sum, it| it.cost().saturating_add(sum));
    let all_pace: u64 = seats.iter().map(|seat| u64::from(seat.pace)).sum();
    let mut longest = (all_bytes / all_pace.max(1)).saturating_mul(Seat::FULL_PACE.into());
    let mut largest_first = Vec::from_iter(members.iter().enumerate());
    largest_first.sort_by_key(|(_, member)| Reverse(member.bytes));
    let mut chosen = vec![0; members.len()];
    let left = parts.serve_slow_ones(&largest_first, &mut chosen);
    let mut empty = seats.len() - (members.len() - left.len());
    for (nth, (index, member)) in left.iter().copied().enumerate() {
        let must_fill = left.len() - nth <= empty;
        let quickest_at = |node| parts.idlest(node).map(|part| (parts.with(part, member), part));
        let may_take = |(_, part): &(Load, u16)| !must_fill || parts.is_empty(*part);
        let near = member.holders.iter().filter_map(|&node| quickest_at(Some(node)));
        let near = near.filter(may_take).min_by_key(|(load, _)| load.time);
        let limit = longest.saturating_add(longest / 100 * SLACK_PERCENT);
        let any = || near.into_iter().chain(quickest_at(None)).min_by_key(|(load, _)| load.time);
        let Some((load, part)) = near.filter(|it| it.0.time <= limit).or_else(any) else { break };
        // A part that has grown within the slack must not widen that for the next.
        if load.time > limit {
            longest = load.time;
        }
        empty -= usize::from(parts.is_empty(part));
        parts.set(part, load);
        chosen[index] = part;
    }
    for _ in 0..ROUNDS {
        largest_first.iter().for_each(|&(index, member)| parts.improve(member, &mut chosen[index]));
    }
    chosen
}

impl Weight {
    pub(super) fn cost(&self) -> u64 {
        self.bytes.saturating_add(OPEN_BYTES)
    }
}

impl Parts<'_> {
    fn is_empty(&self, part: u16) -> bool {
        self.loads[usize::from(part)].time == 0
    }

    /// A slow node's members would all go to their other holders, and it would then have to fetch one so as not to
    /// be empty. So it first takes its smallest, unless a fetch is quicker. Gives the members that are left.
    fn serve_slow_ones<'m>(
        &mut self,
        largest_first: &[Member<'m>],
        chosen: &mut [u16],
    ) -> Vec<Member<'m>> {
        let best = self.seats.iter().map(|seat| u64::from(seat.pace)).max().unwrap_or(0);
        let is_slow = |seat: &Seat| u64::from(seat.pace) * 100 < best * SLOW_PERCENT;
        let seats = (0..).zip(self.seats).filter(|(_, seat)| is_slow(seat));
        let mut unserved = BTreeMap::from_iter(seats.map(|(part, seat)| (seat.node, part)));
        let (mut left, smallest) = (Vec::new(), largest_first.last().map(|it| it.1));
        for &(index, member) in largest_first.iter().rev() {
            let part = member.holders.iter().find_map(|node| unserved.remove(node));
            let is_best = |&part: &u16| {
                smallest.is_some_and(|it| self.with(part, member).time <= self.with(part, it).time)
            };
            match part.filter(is_best) {
                Some(part) => {
                    self.set(part, self.with(part, member));
                    chosen[index] = part;
                }
                None => left.push((index, member)),
            }
        }
        left.reverse();
        left
    }

    fn idlest(&self, node: Option<NodeId>) -> Option<u16> {
        let first = self.order.range((node, 0, Reverse(u8::MAX), 0)..).next();
        first.filter(|it| it.0 == node).map(|it| it.3)
    }

    /// What the load of `part` would be with `member`.
    fn with(&self, part: u16, member: &Weight) -> Load {
        let (seat, load) = (self.seats[usize::from(part)], self.loads[usize::from(part)]);
        let more_far = if member.holders.contains(&seat.node) { 0 } else { member.bytes };
        let far_bytes = load.far_bytes.saturating_add(more_far);
        let dear_bytes = more_far.min(far_bytes.saturating_sub(NEAR_ENOUGH_BYTES));
        let bytes = member.cost().saturating_add(dear_bytes.saturating_mul(TIMES_IF_FAR - 1));
        let time = (bytes / u64::from(seat.pace.max(1))).saturating_mul(Seat::FULL_PACE.into());
        Load { time: load.time.saturating_add(time), far_bytes }
    }

    /// Moves `member` to another of its holders, if that would end sooner than its `part` does now.
    fn improve(&mut self, member: &Weight, part: &mut u16) {
        let (from, load) = (*part, self.loads[usize::from(*part)]);
        let freed = self.with(from, member).time - load.time;
        let near = member.holders.iter().filter_map(|&node| self.idlest(Some(node)));
        let best = near.map(|to| (self.with(to, member), to)).min_by_key(|(load, _)| load.time);
        if let Some((grown, to)) = best.filter(|it| it.0.time < load.time && freed < load.time)
            && member.holders.contains(&self.seats[usize::from(from)].node)
        {
            self.set(from, Load { time: load.time - freed, ..load });
            self.set(to, grown);
            *part = to;
        }
    }

    fn set(&mut self, part: u16, load: Load) {
        let Seat { node, pace } = self.seats[usize::from(part)];
        let old = std::mem::replace(&mut self.loads[usize::from(part)], load);
        for node in [None, Some(node)] {
            self.order.remove(&(node, old.time, Reverse(pace), part));
            self.order.insert((node, load.time, Reverse(pace), part));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::digest;

    const MB: u64 = 1_000_000;

    fn member(bytes: u64, holders: &[u64]) -> Weight {
        Weight { bytes, holders: holders.iter().map(|&node| NodeId(node as _)).collect() }
    }

    fn seats(nodes: impl IntoIterator<Item = u64>) -> Vec<Seat> {
        let seat = |node| Seat { node: NodeId(node as _), pace: Seat::FULL_PACE };
        nodes.into_iter().map(seat).collect()
    }

    /// Each part's bytes, and how many of all the bytes are on other nodes.
    fn shares(members: &[Weight], seats: &[Seat]) -> (Vec<u64>, u64) {
        let (mut shares, mut far_bytes) = (vec![0; seats.len()], 0);
        for (member, part) in members.iter().zip(choose(members, seats)) {
            shares[usize::from(part)] += member.bytes;
            far_bytes +=
                member.bytes * u64::from(!member.holders.contains(&seats[usize::from(part)].node));
        }
        (shares, far_bytes)
    }

    fn roll(seed: u64, nth: u64, sides: u64) -> u64 {
        digest(seed, [&nth.to_le_bytes()[..]]) % sides
    }

    /// 300 nodes have written it, and hold it.
    fn full_scan(seed: u64) -> Vec<Weight> {
        let chunk = |band| {
            let bytes = (62 + roll(seed, band, 125)) * MB * if band % 32 == 0 { 8 } else { 1 };
            member(bytes, &[roll(!seed, band, 300), roll(seed + 99, band, 300)])
        };
        (0..1600).map(chunk).collect()
    }

    #[test]
    fn a_full_scan_stays_with_its_bytes_and_no_part_is_far_beyond_its_largest_chunk() {
        for seed in 0..20 {
            let (shares, far_bytes) = shares(&full_scan(seed), &seats(0..300));
            assert_eq!(far_bytes, 0, "seed {seed}");
            assert!(shares.iter().all(|&bytes| (1..2200 * MB).contains(&bytes)), "seed {seed}");
        }
    }

    /// One node in eight is slow. It has written one to three usual chunks, and keeps no second copy.
    #[test]
    fn a_slow_node_reads_a_member_that_it_has_and_not_one_from_afar() {
        let mut seats = seats(0..300);
        seats[264..].iter_mut().for_each(|seat| seat.pace = 30);
        for seed in 0..20 {
            let mut members = full_scan(seed);
            let holders = members.iter_mut().flat_map(|member| &mut member.holders);
            holders.for_each(|node| node.0 %= 264);
            let slow = (264..300).flat_map(|node| vec![NodeId(node); 1 + usize::from(node % 3)]);
            let usual = members.iter_mut().filter(|member| member.bytes < 200 * MB);
            usual.zip(slow).for_each(|(member, node)| member.holders[0] = node);
            let (shares, far_bytes) = shares(&members, &seats);
            assert_eq!(far_bytes, 0, "seed {seed}");
            assert!(shares[264..].iter().all(|&bytes| bytes < 600 * MB), "seed {seed}");
        }
    }

    #[test]
    fn small_files_are_balanced_wherever_they_are() {
        let mut members = vec![member(1000 * 1000, &[0, 9])];
        members.extend(vec![member(150 * 1000, &[0, 9]); 10]);
        let (shares, _) = shares(&members, &seats(0..3));
        assert!(shares.iter().all(|bytes| (600_000..=1_150_000).contains(bytes)), "{shares:?}");
    }

    #[test]
    fn large_files_leave_a_node_that_has_them_all_only_as_far_as_that_pays() {
        let (shares, far_bytes) = shares(&vec![member(100 * MB, &[0]); 80], &seats(0..3));
        assert!((1500 * MB..3000 * MB).contains(&far_bytes), "{shares:?}");
    }

    #[test]
    fn a_slow_node_gets_less() {
        let mut seats = seats(0..3);
        seats[1].pace = 25;
        let members = Vec::from_iter((0..90).map(|nth| member(MB * 50, &[nth % 3, (nth + 1) % 3])));
        let (shares, far_bytes) = shares(&members, &seats);
        assert!(shares[1] * 3 < shares[0].min(shares[2]) && far_bytes == 0, "{shares:?}");
    }

    #[test]
    fn no_part_is_empty_whatever_the_sizes_the_holders_and_the_paces() {
        for seed in 0..500 {
            let count = 1 + roll(seed, 0, 12);
            let mut seats = seats((0..count).map(|part| roll(seed, 100 + part, 5)));
            (200..).zip(&mut seats).for_each(|(nth, it)| it.pace = roll(seed, nth, 101) as u8);
            let bytes = |nth| u64::MAX.checked_shr(roll(seed, nth, 65) as u32).unwrap_or(0);
            let members = (300..300 + count + roll(seed, 1, 4))
                .map(|nth| member(bytes(nth), &[roll(!seed, nth, 7)]));
            let chosen = BTreeSet::from_iter(choose(&Vec::from_iter(members), &seats));
            assert_eq!(chosen, BTreeSet::from_iter(0..count as u16), "seed {seed}");
        }
    }
}
