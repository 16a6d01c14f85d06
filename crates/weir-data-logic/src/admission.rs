//! Admission by scan: later scans get only the room that is left beside a whole one.
//!
//! Nothing that has been written can be taken back, and a scan frees nothing until it is complete. So
//! each node judges how large a scan grows, and keeps its part of that free of later scans' files.
//! The next scan has only to leave what the oldest still lacks, which may never come.

use std::ops::RangeInclusive;

use crate::room::{Reserve, Room};

/// What one of a scan's folders holds, with all copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Freed files count too, since the next scan's will be as large.
    whole: Files,
    growing: Files,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Files {
    count: u64,
    bytes: u64,
}

/// A ruled directory and the folders of its inputs, in the same order for all scans.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scan {
    /// The ruled directory is the first.
    pub folders: Vec<Tally>,
    /// How many members it is to have, if its rule says so and it has not fired.
    pub members: Option<u64>,
}

impl Tally {
    pub fn add(&mut self, bytes: u64, copies: u64, is_whole: bool) {
        let bytes = bytes.saturating_mul(copies);
        let files = if is_whole { &mut self.whole } else { &mut self.growing };
        (files.count, files.bytes) = (files.count + 1, files.bytes.saturating_add(bytes));
    }

    fn count(&self) -> u64 {
        self.whole.count + self.growing.count
    }

    /// What it will hold with at least `count` files, if the others grow as large as the whole ones.
    fn expected_bytes(&self, count: u64) -> u64 {
        let mean_bytes = self.whole.bytes / self.whole.count.max(1);
        let to_come = mean_bytes.saturating_mul(count.max(self.count()) - self.whole.count);
        self.whole.bytes.saturating_add(to_come.max(self.growing.bytes))
    }
}

impl Scan {
    fn expected_bytes(&self, folder: usize) -> u64 {
        let tally = self.folders[folder];
        // Inputs that are fewer than the members are not one for each.
        let count = self.members.filter(|_| tally.count() >= self.folders[0].count());
        tally.expected_bytes(count.unwrap_or(0))
    }

    /// What it has yet to write. Its folders with no whole file are taken to reach their `peaks`.
    fn lacking_bytes(&self, peaks: &[u64]) -> u64 {
        let lacking = self.folders.iter().zip(peaks).enumerate().map(|(folder, (tally, &peak))| {
            let expected = if tally.whole.count > 0 { self.expected_bytes(folder) } else { peak };
            expected.saturating_sub(tally.whole.bytes.saturating_add(tally.growing.bytes))
        });
        lacking.fold(0, u64::saturating_add)
    }
}

/// The most that each folder of one of these scans may take of the cluster. A step that has finished no
/// file yet is taken to write as much as any other.
fn peaks<'s>(scans: impl Iterator<Item = &'s Scan> + Clone) -> Vec<u64> {
    let folders = 0..scans.clone().next().map_or(0, |scan| scan.folders.len());
    let most = |folder| scans.clone().map(|scan| scan.expected_bytes(folder)).max().unwrap_or(0);
    let is_known = |folder: usize| scans.clone().any(|scan| scan.folders[folder].whole.count > 0);
    let largest = folders.clone().map(most).max().unwrap_or(0);
    folders.map(|it| if is_known(it) { most(it) } else { largest }).collect()
}

/// What `scan`'s members seem to need at once, and the room that so many nodes have, if that is less.
pub fn shortfall(room: &Room, scan: &Scan, nodes: u64) -> Option<(u64, u64)> {
    let room_bytes = room.writers_share(room.ranks.last_writer).saturating_mul(nodes);
    Some((scan.expected_bytes(0), room_bytes)).filter(|(bytes, room_bytes)| bytes > room_bytes)
}

/// Looking has a node follow whole directories, so one that is mostly empty does not begin to.
pub fn is_worth_judging(room: &Room) -> bool {
    room.reserve.is_some() || room.kept_bytes >= room.capacity() / 4
}

/// A node judges again whenever it has taken this much.
pub fn step_bytes(room: &Room) -> u64 {
    room.capacity() / 32
}

/// Its first steps' writers wait once it has taken this much that it has not judged.
pub fn unjudged_bytes(room: &Room) -> u64 {
    room.capacity() / 8
}

/// A scan, as one node sees it.
pub struct Seen {
    pub scan: Scan,
    /// What this node keeps of it.
    pub held_bytes: u64,
    /// False once it has fired, or has stood still for so long that it may never be finished.
    pub is_awaited: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Verdict {
    pub reserve: Reserve,
    /// The first so many scans have its `next_bytes`.
    pub admitted: usize,
}

/// Judges `scans`, which are oldest first. The oldest's files have `ranks`, the last of which is its
/// members'. None if the steps' own shares leave enough.
pub fn judge(
    room: &Room,
    ranks: RangeInclusive<u8>,
    scans: &[Seen],
    nodes: u64,
) -> Option<Verdict> {
    let (rank, all_bytes) = (*ranks.start(), room.writers_share(*ranks.end()));
    let steps_bytes = room.writers_share(rank.checked_sub(1)?);
    let peaks = peaks(scans.iter().map(|it| &it.scan));
    let later_bytes =
        all_bytes.saturating_sub(peaks.iter().copied().fold(0, u64::saturating_add) / nodes);
    let lacks = |it: &Seen| it.scan.lacking_bytes(&peaks) / nodes * u64::from(it.is_awaited);
    let oldest = scans.iter().position(|it| it.is_awaited).filter(|_| later_bytes < steps_bytes)?;
    // What it lacks may fall to a few nodes.
    let kept_bytes = lacks(&scans[oldest]).saturating_mul(4);
    // Those that lack no more can be finished in the same room, and hold nobody back either.
    let needy = scans.iter().skip(oldest + 1).position(|it| lacks(it) > kept_bytes);
    let admitted = needy.map_or(scans.len(), |nth| oldest + nth + 2);
    let limit = |count: usize| {
        let held_bytes = scans[..count].iter().map(|it| it.held_bytes).sum::<u64>();
        later_bytes.max(room.capacity() / 32) + held_bytes
    };
    let next_bytes = all_bytes.saturating_sub(kept_bytes).max(limit(oldest + 1));
    let reserve = Reserve { rank, limit_bytes: limit(admitted).min(next_bytes), next_bytes };
    Some(Verdict { reserve, admitted })
}

/// One of the oldest scan's files, which has stalled, or has found no room for a copy, at the rank that it was given.
#[derive(Clone, Copy)]
pub struct Stuck {
    pub bytes: u64,
    /// As one of the scan's files, and as it is now.
    pub given_rank: u8,
    pub rank: u8,
}

/// The oldest scan's inputs that are committed and kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inputs {
    None,
    MayBeFreed,
    /// They have been waited for, so they probably wait for the files that are stuck.
    Stay,
}

/// Which of a node's `stuck` files may go on into the next rank's share, and that rank.
///
/// Unfinished files can neither move nor be freed, so several may each wait for the others' room. One
/// is let finish, if they take most of the node, or if no input of the scan may be freed soon.
pub fn next_turn(room: &Room, stuck: &[Stuck], inputs: Inputs) -> Option<(usize, u8)> {
    let (index, first) =
        stuck.iter().enumerate().max_by_key(|(_, it)| (it.rank > it.given_rank, it.bytes))?;
    let (rank, last) = (first.rank.saturating_add(1), room.ranks.last_writer);
    let bytes = stuck.iter().map(|it| it.bytes).sum::<u64>();
    let is_needed =
        inputs != Inputs::MayBeFreed || bytes >= room.writers_share(first.given_rank) / 2;
    // A member that is alone, and frees no input, would gain nothing by the last step's room but to stop that step.
    let may_be_last = stuck.len() > 1 || first.given_rank + 1 < last || inputs == Inputs::Stay;
    (is_needed && (rank < last || rank == last && may_be_last)).then_some((index, rank))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scan(members: Option<u64>, folders: [(&[u64], &[u64]); 2]) -> Scan {
        let tally = |(whole, growing): (&[u64], &[u64])| {
            let mut tally = Tally::default();
            whole.iter().for_each(|&bytes| tally.add(bytes, 1, true));
            growing.iter().for_each(|&bytes| tally.add(bytes, 1, false));
            tally
        };
        Scan { folders: folders.map(tally).into(), members }
    }

    fn peak_bytes(scans: &[Scan]) -> u64 {
        peaks(scans.iter()).iter().sum()
    }

    #[test]
    fn a_first_scan_is_judged_by_its_first_whole_file() {
        assert_eq!(peak_bytes(&[scan(Some(12), [(&[], &[1]), (&[40], &[5, 5])])]), 2 * 12 * 40);
    }

    #[test]
    fn an_earlier_scan_tells_what_is_made_from_the_inputs() {
        let fired = scan(None, [(&[4, 4], &[]), (&[40, 40], &[])]);
        assert_eq!(peak_bytes(&[fired, scan(Some(2), [(&[], &[1]), (&[], &[9, 9])])]), 88);
    }

    #[test]
    fn an_input_that_gives_many_members_counts_once() {
        assert_eq!(peak_bytes(&[scan(Some(100), [(&[1, 1], &[]), (&[90], &[])])]), 190);
    }
}
