//! On which workers a directory's parts should run.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use serde::{Deserialize, Serialize};

use super::Weight;
use crate::{Name, NodeId, Roster, digest};

/// A laggard has under this share of the middle worker's pace.
const LAGGARD_PERCENT: u32 = 75;

/// The workers of a step that has parts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Crew {
    parts: u16,
    /// Of each node that is not slow, unless all are.
    pub slots: BTreeMap<NodeId, u64>,
    /// Those of them whose pace is far below most. Their parts should have little, so no copy is brought to them.
    #[serde(default)]
    pub laggards: BTreeSet<NodeId>,
}

impl Crew {
    /// Each worker has its node, its slots and its pace.
    pub fn new(parts: u16, mut workers: Vec<(NodeId, u32, u8)>, roster: &Roster) -> Self {
        let is_fit = |(node, ..): &(NodeId, u32, u8)| !roster.slow.contains_key(node);
        if workers.iter().any(is_fit) {
            workers.retain(is_fit);
        }
        let mut slots = BTreeMap::<NodeId, u64>::new();
        workers
            .iter()
            .for_each(|&(node, more, _)| *slots.entry(node).or_default() += u64::from(more));
        workers.sort_unstable_by_key(|&(.., pace)| pace);
        let usual = workers.get(workers.len() / 2).map_or(0, |&(.., pace)| u32::from(pace));
        workers.retain(|&(.., pace)| u32::from(pace) * 100 < usual * LAGGARD_PERCENT);
        Self { parts, slots, laggards: workers.iter().map(|&(node, ..)| node).collect() }
    }

    /// Each part's node, while nothing is known of the members of `dir`. The scout and the members' writers all
    /// work this out. Where there are more slots than parts, directories take turns by the numbers in their names.
    pub fn spread(&self, dir: &Name) -> Vec<NodeId> {
        let digits = dir.split().1.iter().filter(|byte| byte.is_ascii_digit()).map(|it| it - b'0');
        let number = digits.map(u64::from).reduce(|sum, it| sum.wrapping_mul(10).wrapping_add(it));
        let turn = number.unwrap_or_else(|| digest(0, [&dir[..]]));
        let (parts, slots) = (u64::from(self.parts), self.slots.values().sum::<u64>());
        let first = if parts < slots { turn % slots * parts % slots } else { 0 };
        self.by_bytes(&[]).skip(first as usize).take(parts as usize).collect()
    }

    /// A node for one part after another. All slots are taken before any has a second part, and among those
    /// the most bytes for each part come first.
    pub fn by_bytes(&self, members: &[Weight]) -> impl Iterator<Item = NodeId> + use<'_> {
        let mut held = BTreeMap::<NodeId, u64>::new();
        for member in members {
            for &node in &member.holders {
                let bytes = held.entry(node).or_default();
                *bytes = bytes.saturating_add(member.cost());
            }
        }
        let rank = move |node: NodeId, taken: u64| {
            let bytes = held.get(&node).copied().unwrap_or(0) / (taken + 1);
            (Reverse(taken / self.slots[&node].max(1)), bytes, Reverse((taken, node)))
        };
        let mut offers = BinaryHeap::from_iter(self.slots.keys().map(|&node| rank(node, 0)));
        std::iter::from_fn(move || {
            let (.., Reverse((taken, node))) = offers.pop()?;
            offers.push(rank(node, taken + 1));
            Some(node)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crew(parts: u16, slots: u64) -> Crew {
        Crew { parts, slots: (0..4).map(|node| (NodeId(node), slots)).collect(), ..Crew::default() }
    }

    #[test]
    fn a_machine_is_a_laggard_only_beside_quicker_ones() {
        let laggards = |paces: [u8; 4]| {
            let workers = (0..).zip(paces).map(|(node, pace)| (NodeId(node), 1, pace));
            let crew = Crew::new(4, workers.collect(), &Roster::default());
            Vec::from_iter(crew.laggards.iter().map(|node| node.0))
        };
        assert_eq!(laggards([90, 40, 100, 80]), [1]);
        assert!(laggards([45, 40, 50, 40]).is_empty());
    }

    #[test]
    fn parts_that_have_not_started_go_to_the_workers_with_the_most_bytes() {
        let members = [(90, 3), (40, 2), (1, 1)]
            .map(|(mb, node)| Weight { bytes: mb << 20, holders: vec![NodeId(node), NodeId(7)] });
        let seat = |slots| Vec::from_iter(crew(5, slots).by_bytes(&members).take(5).map(|it| it.0));
        assert_eq!(seat(1), [3, 2, 1, 0, 3]);
        assert_eq!(seat(2), [3, 3, 2, 2, 1]);
    }

    #[test]
    fn scans_with_few_parts_take_turns_on_the_workers() {
        let spread =
            |dir: &str| Vec::from_iter(crew(3, 1).spread(&dir.into()).iter().map(|it| it.0));
        assert_eq!([spread("9/scan08"), spread("9/scan09")], [[0, 1, 2], [3, 0, 1]]);
        assert_eq!(crew(6, 1).spread(&"any".into()).len(), 6);
    }
}
