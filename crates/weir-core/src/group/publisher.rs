//! A leader's end of the push trees. It feeds its own node's view, which is the top of each tree,
//! and tells every other watcher whose child to be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::machine::Machine;
use super::members::Members;
use crate::{Awaited, DirId, Entries, NodeId, PROGRESS_EVERY, Racks, Roster, Topic};
use weir_catalog::shard::Shard;
use weir_catalog::view::{PULSE_EVERY, Views};
use weir_proto::change::Change;
use weir_proto::message::{Body, ToView, Update};
use weir_proto::outbox::Outbox;

/// The most children that a node below the leader has while none has failed.
const FAN_OUT: usize = 4;

/// In a tree of more than two levels, changes are gathered while more are being logged, for this long at most.
const GATHER_FOR: Duration = Duration::from_millis(10);

/// So many changes between two ticks are a burst, which [`Topic::Outputs`] waits out. Applying and sending them
/// would take a third of this leader's time, and then as much of the watcher's, which has commits of its own.
const BURST: usize = 32;
/// It waits for no more changes than this, nor for longer than a pulse.
const MOST_HELD: usize = 8192;
const MOST_SIFTED: usize = 512;

#[derive(Default)]
pub(super) struct Publisher {
    topics: BTreeMap<Topic, Published>,
    /// Topics with logged changes that are not pushed yet.
    dirty: BTreeSet<Topic>,
    pub members: Members,
}

#[derive(Default)]
struct Published {
    /// The version last pushed, once this node's view has asked for the topic.
    version: Option<u64>,
    pushed_at: Duration,
    /// A directory's firing is pushed at once.
    has_fired: bool,
    changes: Vec<Change>,
    /// For [`Topic::Outputs`]: how many names changed before the last tick, and since.
    paces: [usize; 2],
    tree: Tree,
}

/// The leader feeds one watcher in each rack, and the rest of that rack is in heap order below it.
/// A parent always has an earlier place than its child, so there are no cycles.
#[derive(Default)]
struct Tree {
    branches: BTreeMap<usize, Vec<Option<NodeId>>>,
    /// Each watcher's branch, and its place in that.
    places: BTreeMap<NodeId, (usize, usize)>,
}

impl Publisher {
    /// Gives this node's view the whole topic, and from now on its changes.
    pub fn start(&mut self, topic: Topic, version: u64, changes: Vec<Change>, out: &mut Outbox) {
        let published = self.topics.entry(topic).or_default();
        published.changes = changes;
        published.version = None;
        out.send(out.me, Body::View(topic, ToView::Parent(out.me)));
        published.push(topic, version, out);
    }

    pub fn place(
        &mut self,
        topic: Topic,
        node: NodeId,
        have: Option<u64>,
        avoid: Option<NodeId>,
        views: &mut Views,
        out: &mut Outbox,
    ) {
        let published = self.topics.entry(topic).or_default();
        if published.version.is_none() {
            views.watch_again(topic, out);
        }
        let mut parent = published.tree.parent_for(node, avoid, views.racks());
        while parent.is_some_and(|it| views.roster().slow.contains_key(&it)) {
            parent = published.tree.parent_for(node, parent, views.racks());
        }
        let parent = parent.unwrap_or(out.me);
        out.send(node, Body::View(topic, ToView::Parent(parent)));
        if parent == out.me {
            views.attach(topic, node, have, out);
        }
    }

    pub fn unwatch(&mut self, topic: Topic, node: NodeId, out: &Outbox) {
        if node == out.me {
            self.topics.remove(&topic);
            if let Topic::Members(dir) = topic {
                self.members.stop(dir);
            }
        } else if let Some(published) = self.topics.get_mut(&topic) {
            published.tree.remove(node);
        }
    }

    /// Keeps [`Topic::Members`] in step with a change of its directory.
    pub fn relist(&mut self, dir: DirId, change: &Change, shard: &Shard) {
        let Some(listed) = self.topics.get_mut(&Topic::Members(dir)) else { return };
        // Until the firing nobody reads them, so they wait for a tick.
        listed.changes.extend(self.members.follow(dir, change, shard));
        if matches!(change, Change::Info(info) if info.fired) && !listed.changes.is_empty() {
            self.dirty.insert(Topic::Members(dir));
        }
    }

    pub fn add(&mut self, topic: Topic, change: Change) {
        if let Topic::Dir(dir) = topic {
            self.add_output(Topic::Outputs(dir), &change);
        }
        if let Some(published) =
            self.topics.get_mut(&topic).filter(|published| published.version.is_some())
        {
            if !matches!(change, Change::Progress(..)) {
                self.dirty.insert(topic);
            }
            published.changes.push(change);
        }
    }

    fn add_output(&mut self, topic: Topic, change: &Change) {
        let Some(published) = self.topics.get_mut(&topic).filter(|it| it.version.is_some()) else {
            return;
        };
        match change {
            Change::Entry(name, entry) => {
                published.paces[1] += 1;
                published.changes.push(Change::Entry(
                    name.clone(),
                    entry.clone().filter(|it| Awaited::may_be(it)),
                ));
            }
            Change::Entries(_) => published.changes = vec![change.clone()],
            // Only its version counts, which a proof waits for.
            Change::Info(_) => {}
            _ => return,
        }
        if !published.is_held() {
            self.dirty.insert(topic);
        }
    }

    pub fn push(&mut self, machine: &Machine, is_busy: bool, out: &mut Outbox) {
        self.dirty.retain(|&topic| {
            let Some(published) = self.topics.get_mut(&topic) else { return false };
            let is_large = published.tree.places.len() > FAN_OUT * (FAN_OUT + 1);
            let has_fired =
                matches!(published.changes.last(), Some(Change::Info(info)) if info.fired);
            let is_news = !std::mem::replace(&mut published.has_fired, has_fired) && has_fired
                || matches!(topic, Topic::Members(_));
            let gathers =
                is_busy && is_large && !is_news && !out.is_due(published.pushed_at + GATHER_FOR);
            if !gathers {
                published.push(topic, version(topic, &self.members, machine), out);
            }
            gathers
        });
    }

    /// Pushes sizes, and a pulse where there is nothing to say.
    pub fn tick(&mut self, machine: &Machine, roster: &Roster, out: &mut Outbox) {
        for (&topic, published) in &mut self.topics {
            published.paces = [published.paces[1], 0];
            let period = match topic {
                _ if published.changes.is_empty() || published.is_held() => PULSE_EVERY,
                Topic::Outputs(_) => Duration::ZERO,
                _ => PROGRESS_EVERY,
            };
            if published.version.is_some() && out.since(published.pushed_at) >= period {
                published.push(topic, version(topic, &self.members, machine), out);
            }
        }
        if out.rng.u8(..10) == 0 {
            for member in roster.members.values().filter(|member| !member.is_live()) {
                self.topics.values_mut().for_each(|it| it.tree.remove(member.incarnation.node()));
            }
        }
    }
}

/// What [`Topic::Outputs`] starts with. Other files do no harm there, so they are sifted out only while few have committed.
pub(super) fn outputs(all: &Entries) -> Entries {
    let mut some = Entries::default();
    for (nth, (name, entry)) in all.iter().filter(|(_, it)| Awaited::may_be(it)).enumerate() {
        if nth == MOST_SIFTED {
            return all.clone();
        }
        some.set(&name, Some(&entry));
    }
    some
}

fn version(topic: Topic, members: &Members, machine: &Machine) -> u64 {
    let listed = if let Topic::Members(dir) = topic { members.version(dir) } else { None };
    listed.unwrap_or_else(|| machine.version(topic))
}

impl Published {
    fn is_held(&self) -> bool {
        self.paces.iter().any(|&it| it >= BURST) && self.changes.len() < MOST_HELD
    }

    fn push(&mut self, topic: Topic, to: u64, out: &mut Outbox) {
        let mut changes = std::mem::take(&mut self.changes);
        // Only the last of a directory's summaries matters.
        let mut summaries =
            changes.iter().filter(|change| matches!(change, Change::Info(_))).count();
        changes.retain(|change| {
            !matches!(change, Change::Info(_)) || {
                summaries -= 1;
                summaries == 0
            }
        });
        let update = Arc::new(Update::new(self.version.replace(to), to, changes));
        self.pushed_at = out.now;
        out.send(
            out.me,
            Body::View(topic, ToView::Update { update, age: Duration::ZERO, hops: 0 }),
        );
    }
}

impl Tree {
    /// The nearest ancestor of `node`'s place that is above `avoid`. `None` is the leader.
    fn parent_for(&mut self, node: NodeId, avoid: Option<NodeId>, racks: &Racks) -> Option<NodeId> {
        let (branch, place) = *self.places.entry(node).or_insert_with(|| {
            let places = self.branches.entry(racks.branch(node)).or_default();
            let place = places.iter().position(Option::is_none).unwrap_or(places.len());
            places.resize(places.len().max(place + 1), None);
            places[place] = Some(node);
            (racks.branch(node), place)
        });
        let above = |place: &usize| place.checked_sub(1).map(|place| place / FAN_OUT);
        let ancestors: Vec<NodeId> = std::iter::successors(above(&place), above)
            .filter_map(|place| self.branches[&branch][place])
            .collect();
        let skipped = ancestors
            .iter()
            .position(|&ancestor| Some(ancestor) == avoid)
            .map_or(0, |avoided| avoided + 1);
        ancestors.get(skipped).copied()
    }

    fn remove(&mut self, node: NodeId) {
        if let Some((branch, place)) = self.places.remove(&node) {
            self.branches.entry(branch).or_default()[place] = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parent_is_in_its_childs_rack_and_has_four_at_most_and_orphans_climb() {
        let rack = |node: NodeId| ["a", "b", "c", "d", "e"][usize::from(node.0 % 5)];
        let nodes = || (0..300).map(NodeId);
        let racks = &Racks::new(nodes().map(|node| (node, Some(rack(node)))), |_| false);
        let mut tree = Tree::default();
        let parents: Vec<_> = nodes().map(|node| tree.parent_for(node, None, racks)).collect();
        for (node, parent) in nodes().zip(&parents) {
            let children = parents.iter().filter(|other| *other == parent).count();
            match parent {
                Some(parent) => assert!(children <= FAN_OUT && rack(*parent) == rack(node)),
                None => assert_eq!(children, 5),
            }
        }
        let parent = parents[299].unwrap();
        let above = parents[usize::from(parent.0)];
        assert_eq!(tree.parent_for(NodeId(299), Some(parent), racks), above);
        assert_eq!(tree.parent_for(NodeId(5), Some(NodeId(0)), racks), None);
    }
}
