//! Admission by scan: later scans get only the room that is left beside a whole one.
//!
//! Nothing that has been written can be taken back, and a scan frees nothing until it is complete. So
//! each node judges how large a scan grows, and keeps its part of that free of later scans' files.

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
}

/// The most that one of these scans may take of the cluster. A step that has finished no file yet is
/// taken to write as much as any other.
pub fn peak_bytes(scans: &[Scan]) -> u64 {
    let folders = 0..scans.first().map_or(0, |scan| scan.folders.len());
    let most = |folder| scans.iter().map(|scan| scan.expected_bytes(folder)).max().unwrap_or(0);
    let is_known = |folder: usize| scans.iter().any(|scan| scan.folders[folder].whole.count > 0);
    let largest = folders.clone().map(most).max().unwrap_or(0);
    folders.map(|it| if is_known(it) { most(it) } else { largest }).fold(0, u64::saturating_add)
}

/// Looking has a node follow whole directories, so one that is mostly empty does not begin to.
pub fn is_worth_judging(room: &Room) -> bool {
    room.reserve.is_some() || room.kept_bytes >= room.capacity() / 4
}

/// A node judges again whenever it has taken this much.
pub fn step_bytes(room: &Room) -> u64 {
    room.capacity() / 32
}

/// The oldest scan, as one node sees it.
pub struct Need {
    /// The ranks of its files, the last of which is its members'.
    pub ranks: std::ops::RangeInclusive<u8>,
    /// This node's part of [`peak_bytes`].
    pub peak_bytes: u64,
    /// What this node keeps of it, and of the earlier scans that only wait to be read.
    pub held_bytes: u64,
}

/// None if the steps' own shares leave the oldest scan enough.
pub fn reserve(room: &Room, need: &Need) -> Option<Reserve> {
    let (rank, members) = (*need.ranks.start(), *need.ranks.end());
    let later_bytes = room.writers_share(members).saturating_sub(need.peak_bytes);
    (later_bytes < room.writers_share(rank.checked_sub(1)?)).then(|| Reserve {
        rank,
        limit_bytes: later_bytes.max(room.capacity() / 8) + need.held_bytes,
    })
}

/// One of the oldest scan's files, which has stalled at the rank that it was given.
#[derive(Clone, Copy)]
pub struct Stuck {
    pub bytes: u64,
    /// As one of the scan's files, and as it is now.
    pub given_rank: u8,
    pub rank: u8,
}

/// Which of a node's `stuck` files may go on into the next rank's share, and that rank.
///
/// Unfinished files can neither move nor be freed, so several may each wait for the others' room. One
/// is let finish, if they take most of the node, or if the scan has no input that `may_be_freed` soon.
pub fn next_turn(room: &Room, stuck: &[Stuck], may_be_freed: bool) -> Option<(usize, u8)> {
    let (index, first) =
        stuck.iter().enumerate().max_by_key(|(_, it)| (it.rank > it.given_rank, it.bytes))?;
    let (rank, last) = (first.rank.saturating_add(1), room.ranks.last_writer);
    let bytes = stuck.iter().map(|it| it.bytes).sum::<u64>();
    let is_needed = !may_be_freed || bytes >= room.writers_share(first.given_rank) / 2;
    // A file that is alone would gain nothing by the last step's room but to stop that step.
    (is_needed && (rank < last || rank == last && stuck.len() > 1)).then_some((index, rank))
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
