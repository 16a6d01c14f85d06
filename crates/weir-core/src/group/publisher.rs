//! A leader's end of the push trees. It feeds its own node's view, which is the top of each tree,
//! and tells every other watcher whose child to be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::machine::Machine;
use crate::change::Change;
use crate::message::{Body, ToView, Update};
use crate::outbox::Outbox;
use crate::view::{PULSE_EVERY, Views};
use crate::{NodeId, PROGRESS_EVERY, Roster, Topic};

/// The most children that a node has while none has failed.
const FAN_OUT: usize = 4;

/// In a tree of more than two levels, changes are gathered for this long after a push.
const GATHER_FOR: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Publisher {
    topics: BTreeMap<Topic, Published>,
    /// Topics with logged changes that are not pushed yet.
    dirty: BTreeSet<Topic>,
}

#[derive(Default)]
struct Published {
    /// The version last pushed, once this node's view has asked for the topic.
    version: Option<u64>,
    pushed_at: Duration,
    changes: Vec<Change>,
    tree: Tree,
}

/// Watchers in heap order below the leader. A parent always has an earlier place than its child,
/// so there are no cycles.
#[derive(Default)]
struct Tree {
    places: Vec<Option<NodeId>>,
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
        let parent = published.tree.parent_for(node, avoid).unwrap_or(out.me);
        out.send(node, Body::View(topic, ToView::Parent(parent)));
        if parent == out.me {
            views.attach(topic, node, have, out);
        }
    }

    pub fn unwatch(&mut self, topic: Topic, node: NodeId, out: &Outbox) {
        if node == out.me {
            self.topics.remove(&topic);
        } else if let Some(published) = self.topics.get_mut(&topic) {
            published.tree.remove(|watcher| watcher == node);
        }
    }

    pub fn add(&mut self, topic: Topic, change: Change) {
        if let Some(published) =
            self.topics.get_mut(&topic).filter(|published| published.version.is_some())
        {
            if !matches!(change, Change::Progress(..)) {
                self.dirty.insert(topic);
            }
            published.changes.push(change);
        }
    }

    pub fn push(&mut self, machine: &Machine, out: &mut Outbox) {
        self.dirty.retain(|&topic| {
            let Some(published) = self.topics.get_mut(&topic) else { return false };
            let is_large = published.tree.places.len() > FAN_OUT * (FAN_OUT + 1);
            let gathers = is_large && !out.is_due(published.pushed_at + GATHER_FOR);
            if !gathers {
                published.push(topic, machine.version(topic), out);
            }
            gathers
        });
    }

    /// Pushes sizes, and a pulse where there is nothing to say.
    pub fn tick(&mut self, machine: &Machine, roster: &Roster, out: &mut Outbox) {
        for (&topic, published) in &mut self.topics {
            let period = if published.changes.is_empty() { PULSE_EVERY } else { PROGRESS_EVERY };
            if published.version.is_some() && out.since(published.pushed_at) >= period {
                published.push(topic, machine.version(topic), out);
            }
        }
        if out.rng.u8(..10) == 0 {
            for published in self.topics.values_mut() {
                published.tree.remove(|watcher| {
                    roster.members.get(&watcher).is_some_and(|member| !member.is_live())
                });
            }
        }
    }
}

impl Published {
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
        let update = Arc::new(Update { from: self.version.replace(to), to, changes });
        self.pushed_at = out.now;
        out.send(
            out.me,
            Body::View(topic, ToView::Update { update, age: Duration::ZERO, hops: 0 }),
        );
    }
}

impl Tree {
    /// The nearest ancestor of `node`'s place that is above `avoid`. `None` is the leader.
    fn parent_for(&mut self, node: NodeId, avoid: Option<NodeId>) -> Option<NodeId> {
        let known = self.places.iter().position(|&place| place == Some(node));
        let place =
            known.or_else(|| self.places.iter().position(Option::is_none)).unwrap_or_else(|| {
                self.places.push(None);
                self.places.len() - 1
            });
        self.places[place] = Some(node);
        let above = |place: &usize| (place / FAN_OUT).checked_sub(1);
        let ancestors: Vec<NodeId> = std::iter::successors(above(&place), above)
            .filter_map(|place| self.places[place])
            .collect();
        let skipped = ancestors
            .iter()
            .position(|&ancestor| Some(ancestor) == avoid)
            .map_or(0, |avoided| avoided + 1);
        ancestors.get(skipped).copied()
    }

    fn remove(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        for place in &mut self.places {
            place.take_if(|watcher| is_gone(*watcher));
        }
        while self.places.pop_if(|place| place.is_none()).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_has_more_than_four_children_and_orphans_climb() {
        let mut tree = Tree::default();
        let parents: Vec<_> = (0..300).map(|node| tree.parent_for(NodeId(node), None)).collect();
        for parent in &parents {
            assert!(parents.iter().filter(|other| *other == parent).count() <= FAN_OUT);
        }
        let parent = parents[299].unwrap();
        assert_eq!(tree.parent_for(NodeId(299), Some(parent)), parents[usize::from(parent.0)]);
        assert_eq!(tree.parent_for(NodeId(5), Some(NodeId(0))), None);
    }
}
