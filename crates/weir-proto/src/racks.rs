//! Which nodes may fail together, and so where copies and voters may go. Nothing else decides that.
//!
//! Where hosts name three racks or more, two nodes are *apart* if their racks differ. Otherwise
//! neighbours in the list of nodes are taken to share a rack, and two nodes are apart if a sixth of
//! the list, or 40 places, lies between them. Nodes on one host are never apart, unless there is no
//! other host.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Copies, GroupId, Incarnation, MAX_VOTERS, MIN_NODES, Member, NodeId, Roster, ShardId, Standing,
};

/// The most nodes that an unnamed rack is taken to have, and its largest share of the list.
const LARGEST_RACK: usize = 40;
const FEWEST_RACKS: usize = 6;

/// The most branches of a push tree.
const MOST_BRANCHES: usize = 16;

/// Where each node stands. It changes when nodes are added or removed, not when they fail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Racks {
    /// By node id.
    spots: Vec<Spot>,
    /// How many places apart unnamed nodes must be.
    gap: u16,
    /// How many racks have names.
    named: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Spot {
    /// In the list, of which removed nodes are no part.
    place: u16,
    rack: Option<u16>,
    /// Set where some nodes share a host, and not all.
    #[serde(default)]
    host: Option<u16>,
}

impl Racks {
    /// From the nodes in the list with their racks' names, and those that have left it.
    pub fn new<'a>(
        nodes: impl IntoIterator<Item = (NodeId, Option<&'a str>)>,
        is_removed: impl Fn(NodeId) -> bool,
    ) -> Self {
        let names: BTreeMap<NodeId, Option<&str>> =
            nodes.into_iter().filter(|&(node, _)| !is_removed(node)).collect();
        let racks: Vec<&str> = names.values().flatten().copied().sorted().dedup().collect();
        let ids = names.keys().last().into_iter().flat_map(|last| 0..=last.0).map(NodeId);
        let mut places = 0_usize;
        let spot = |node| {
            let name = names.get(&node).copied().flatten().filter(|_| racks.len() >= MIN_NODES);
            let rack = name.and_then(|name| racks.binary_search(&name).ok());
            let spot =
                Spot { place: places as u16, rack: rack.map(|rack| rack as u16), host: None };
            places += usize::from(!is_removed(node));
            spot
        };
        let spots = ids.map(spot).collect();
        let gap = places.div_ceil(FEWEST_RACKS).min(LARGEST_RACK) as u16;
        Self { spots, gap, named: racks.len() as u16 }
    }

    pub fn of(members: &BTreeMap<NodeId, Member>) -> Self {
        let nodes = members.iter().map(|(&node, member)| (node, member.host.rack.as_deref()));
        let is_removed =
            |node| members.get(&node).is_some_and(|it| it.standing == Standing::Removed);
        let listed = members.iter().filter(|(node, _)| !is_removed(**node));
        Self::new(nodes, is_removed).at(listed.map(|(&node, it)| (node, &*it.host.address)))
    }

    /// Finds the nodes that share a host, from each one's `HOST:PORT`.
    fn at<'a>(mut self, addresses: impl Iterator<Item = (NodeId, &'a str)>) -> Self {
        let on_hosts = addresses.filter_map(|(node, it)| Some((it.rsplit_once(':')?.0, node)));
        let hosts = on_hosts.sorted().chunk_by(|&(host, _)| host);
        let hosts = hosts.into_iter().map(|(_, nodes)| nodes.collect_vec()).collect_vec();
        for nodes in hosts.iter().filter(|nodes| nodes.len() > 1 && hosts.len() > 1) {
            for (_, node) in nodes {
                self.spots[usize::from(node.0)].host = Some(nodes[0].1.0);
            }
        }
        self
    }

    /// How many racks the hosts name.
    pub fn named(&self) -> usize {
        self.named.into()
    }

    /// Whether those are enough to go by.
    pub fn are_named(&self) -> bool {
        self.named() >= MIN_NODES
    }

    /// How many places apart two nodes are kept when their racks are not known.
    pub fn gap(&self) -> usize {
        self.gap.into()
    }

    /// Whether the loss of one rack leaves at least one of them.
    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        let spot = |node: NodeId| self.spots.get(usize::from(node.0));
        match (spot(one), spot(other)) {
            (Some(one), Some(other)) if one.host.is_some() && one.host == other.host => false,
            (Some(Spot { rack: Some(one), .. }), Some(Spot { rack: Some(other), .. })) => {
                one != other
            }
            (Some(one), Some(other)) => one.place.abs_diff(other.place) >= self.gap,
            _ => one != other,
        }
    }

    /// The `members` that may hold the next copy of a file that `holders` have: those apart from all of
    /// them. Only if there is none may those on other hosts or apart from fewer, and repair moves that copy later.
    pub fn next_holders(&self, holders: &[NodeId], members: &[Incarnation]) -> Vec<Incarnation> {
        let others = members.iter().copied().filter(|member| !holders.contains(&member.node()));
        let host = |node: NodeId| self.spots.get(usize::from(node.0))?.host;
        let shared_hosts = |node| {
            holders.iter().filter(|&&it| host(it).is_some() && host(it) == host(node)).count()
        };
        others.min_set_by_key(|it| (shared_hosts(it.node()), self.crowding(it.node(), holders)))
    }

    /// The most of `holders` that are all apart from each other, up to `copies`.
    pub fn most_apart(&self, holders: &[Incarnation], copies: Copies) -> usize {
        self.apart_among(&mut Vec::new(), holders, copies.count())
    }

    /// How many of `rest`, up to `most`, can join `taken`.
    fn apart_among(&self, taken: &mut Vec<NodeId>, rest: &[Incarnation], most: usize) -> usize {
        let mut best = 0;
        for (nth, next) in rest.iter().enumerate() {
            if best < most && self.crowding(next.node(), taken) == 0 {
                taken.push(next.node());
                best = best.max(1 + self.apart_among(taken, &rest[nth + 1..], most - 1));
                taken.pop();
            }
        }
        best
    }

    /// The voters of the smallest group, once all have settled on `nodes`.
    pub fn fewest_voters(&self, shards: usize, nodes: &[NodeId]) -> usize {
        let groups = (0..shards as u16).map(|shard| GroupId::Shard(ShardId(shard)));
        let count = |group| self.voters(group, shards, nodes).len();
        groups.map(count).fold(count(GroupId::Root), usize::min)
    }

    /// Refuses `nodes` whose catalog would not outlast as many losses as `copies` do.
    pub fn check_copies(
        &self,
        copies: Copies,
        shards: usize,
        nodes: &[NodeId],
    ) -> Result<(), String> {
        let (count, needed) = (copies.count(), copies.voters());
        if copies == Copies::default() {
            Ok(())
        } else if nodes.len() < needed {
            Err(format!("copies = {count} needs {needed} nodes, not {}", nodes.len()))
        } else if self.fewest_voters(shards, nodes) < needed {
            Err(format!(
                "copies = {count} needs {needed} nodes of which no rack has more than {}",
                copies.losses()
            ))
        } else {
            Ok(())
        }
    }

    /// Which branch of a push tree `node` belongs in: its rack's, so that the loss of one rack
    /// cuts off no other. Where racks are very many, some share a branch.
    pub fn branch(&self, node: NodeId) -> usize {
        let places = self.spots.last().map_or(0, |last| usize::from(last.place) + 1);
        match self.spots.get(usize::from(node.0)) {
            Some(&Spot { rack: Some(rack), .. }) => usize::from(rack) % MOST_BRANCHES,
            Some(spot) => usize::from(spot.place) / self.gap().max(places / MOST_BRANCHES + 1),
            None => 0,
        }
    }

    /// How many of `others` may be lost together with `node`.
    pub fn crowding(&self, node: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|&&other| other != node && !self.are_apart(node, other)).count()
    }

    /// The best voters for `group` among `nodes`, which are in order, with its first leader first.
    /// They are five, unless only fewer keep a majority through the loss of any named rack.
    pub fn voters(&self, group: GroupId, shards: usize, nodes: &[NodeId]) -> Vec<NodeId> {
        let most = nodes.len().min(MAX_VOTERS);
        let spread = |count| self.spread(group, shards, nodes, count);
        let outlast_a_rack = |voters: &Vec<NodeId>| {
            voters.iter().all(|&voter| 2 * (self.crowding(voter, voters) + 1) < voters.len())
        };
        let counts = (MIN_NODES..=most).rev().filter(|_| self.are_named());
        // Where some nodes have no rack, one start may find more voters than another.
        let choices = |count| [spread(count), self.spread(GroupId::Root, shards, nodes, count)];
        counts.flat_map(choices).find(outlast_a_rack).unwrap_or_else(|| spread(most))
    }

    /// Aims at even steps round the list, from a start of the group's own, and takes the first node
    /// from there that is least crowded by those already taken.
    fn spread(&self, group: GroupId, shards: usize, nodes: &[NodeId], count: usize) -> Vec<NodeId> {
        let nth = match group {
            GroupId::Root => 0,
            GroupId::Shard(shard) => usize::from(shard.0) + 1,
        };
        let start = match nodes.len() / (MAX_VOTERS * (shards + 1)) {
            0 => nth,
            stride => nth * stride + nth % count * nodes.len() / count,
        };
        let mut voters = Vec::new();
        for step in 0..count {
            let aim = (start + step * nodes.len() / count) % nodes.len();
            let free = nodes[aim..].iter().chain(&nodes[..aim]).filter(|it| !voters.contains(*it));
            voters.extend(free.copied().min_by_key(|&node| self.crowding(node, &voters)));
        }
        voters
    }

    /// `nodes` as [`Config::nodes`](crate::Config::nodes) wants them: the root group's voters first.
    pub fn founders_first(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let founders = self.spread(GroupId::Root, 0, nodes, nodes.len().min(MAX_VOTERS));
        founders.into_iter().chain(nodes.iter().copied()).unique().collect()
    }
}

impl Roster {
    /// It takes time in proportion to the members, so keep it until the roster changes.
    pub fn racks(&self) -> Racks {
        Racks::of(&self.members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unnamed(count: u16) -> (Racks, Vec<NodeId>) {
        let nodes = (0..count).map(NodeId).collect_vec();
        (Racks::new(nodes.iter().map(|&node| (node, None)), |_| false), nodes)
    }

    /// One letter for each node.
    fn named(racks: &str) -> (Racks, Vec<NodeId>) {
        let nodes = (0..racks.len() as u16).map(NodeId).collect_vec();
        let rack = |node: NodeId| (node, racks.get(node.0.into()..=node.0.into()));
        (Racks::new(nodes.iter().copied().map(rack), |_| false), nodes)
    }

    fn groups(shards: u16) -> impl Iterator<Item = GroupId> {
        (0..shards).map(ShardId).map(GroupId::Shard).chain([GroupId::Root])
    }

    #[test]
    fn unnamed_nodes_are_apart_by_a_sixth_of_the_list_or_forty_places() {
        for (count, gap) in [(3, 1), (6, 1), (7, 2), (50, 9), (500, 40)] {
            let (racks, nodes) = unnamed(count);
            let nearest = nodes.iter().find(|&&node| racks.are_apart(NodeId(0), node));
            assert_eq!(nearest, Some(&NodeId(gap)));
        }
        let racks = Racks::new((0..13).map(|id| (NodeId(id), None)), |node| node == NodeId(1));
        assert!(!racks.are_apart(NodeId(0), NodeId(2)) && racks.are_apart(NodeId(0), NodeId(3)));
    }

    #[test]
    fn a_neighbour_on_another_host_comes_before_any_node_of_the_same_host() {
        let (racks, nodes) = unnamed(7);
        let racks = racks.at(nodes.iter().map(|&it| (it, if it.0 < 6 { "a:1" } else { "b:1" })));
        let members = nodes.iter().map(|&node| Incarnation::new(node, 2)).collect_vec();
        assert_eq!(racks.next_holders(&[NodeId(5)], &members), [members[6]]);
    }

    #[test]
    fn a_copy_stays_in_its_rack_only_when_no_other_is_left() {
        let (racks, nodes) = named("abcabc");
        let members = nodes.iter().map(|&node| Incarnation::new(node, 2)).collect_vec();
        let holders = |members: &[Incarnation]| {
            racks.next_holders(&[NodeId(0)], members).iter().map(|it| it.node().0).collect_vec()
        };
        assert_eq!(holders(&members), [1, 2, 4, 5]);
        assert_eq!(holders(&[members[0], members[3]]), [3]);
    }

    #[test]
    fn a_third_copy_goes_to_a_third_rack_or_else_to_one_with_a_single_copy() {
        let (racks, nodes) = named("abcabca");
        let members = nodes.iter().map(|&node| Incarnation::new(node, 2)).collect_vec();
        let some = |ids: &[usize]| ids.iter().map(|&id| members[id]).collect_vec();
        let next = |holders: [u16; 2], up| racks.next_holders(&holders.map(NodeId), &some(up));
        assert_eq!(next([0, 1], &[0, 1, 2, 3, 4, 5, 6]), some(&[2, 5]));
        assert_eq!(next([0, 3], &[0, 1, 3, 4, 6]), some(&[1, 4]));
        let apart = |ids| racks.most_apart(&some(ids), Copies::Three);
        assert_eq!([&[0, 3, 6][..], &[0, 3, 1], &[0, 3, 1, 4, 2]].map(apart), [1, 2, 3]);
    }

    #[test]
    fn three_copies_need_five_voters_that_outlast_a_rack() {
        let suits = |layout| {
            let (racks, nodes) = named(layout);
            racks.check_copies(Copies::Three, 4, &nodes).is_ok()
        };
        assert_eq!(["aaaaa", "aabbc", "abcde", "aaaabbbbc"].map(suits), [true; 4]);
        assert_eq!(["abcd", "aaabc", "aaaaaabc"].map(suits), [false; 3]);
    }

    #[test]
    fn nodes_on_one_host_are_apart_only_if_there_is_no_other() {
        let apart_from_first = |addresses: [&str; 3]| {
            let (racks, nodes) = unnamed(3);
            let racks = racks.at(nodes.into_iter().zip(addresses));
            [1, 2].map(|other| racks.are_apart(NodeId(0), NodeId(other)))
        };
        assert_eq!(apart_from_first(["a:1", "b:1", "a:2"]), [true, false]);
        assert_eq!(apart_from_first(["a:1", "a:2", "a:3"]), [true, true]);
    }

    #[test]
    fn no_named_rack_has_half_of_a_groups_voters() {
        let layouts = [("abc", 3), ("aabc", 3), ("aaaaaabc", 3), ("abcd", 4), ("aaaabbbbc", 5)];
        for (layout, count) in layouts.into_iter().chain([("abcabcabcabcabcabc", 5)]) {
            let (racks, nodes) = named(layout);
            for voters in groups(4).map(|group| racks.voters(group, 4, &nodes)) {
                let counts = voters.iter().counts_by(|node| layout.as_bytes()[usize::from(node.0)]);
                assert_eq!(voters.iter().unique().count(), count, "{layout}");
                assert!(counts.values().all(|voters| voters * 2 < count), "{layout}");
            }
        }
    }

    #[test]
    fn a_large_clusters_voters_are_evenly_spaced_and_no_node_has_two_groups() {
        for (count, shards) in [(50, 4), (500, 31), (1000, 62)] {
            let (racks, nodes) = unnamed(count);
            let all =
                groups(shards).map(|it| racks.voters(it, shards.into(), &nodes)).collect_vec();
            assert!(all.iter().flatten().all_unique());
            for voters in &all {
                let places = voters.iter().map(|node| node.0).sorted();
                assert!(places.tuple_windows().all(|(one, next)| next - one == count / 5));
            }
            assert_eq!(racks.founders_first(&nodes)[..5], racks.voters(GroupId::Root, 4, &nodes));
        }
    }
}
