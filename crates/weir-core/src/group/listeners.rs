//! A leader's end of the [partial views](crate::view): which node listens for which names, and what it has been told.
//!
//! A node is told at once of its own names, and of what everybody waits for, such as a firing. The directory's
//! counts and times come with that, with a sync, or with the next pulse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::members::Members;
use crate::{DirId, DirInfo, Name, NodeId, Roster, Topic};
use weir_catalog::shard::{Duties, Shard};
use weir_catalog::view::{MOST_NAMES, PULSE_EVERY};
use weir_proto::change::Change;
use weir_proto::message::{Body, Listen, Notice, ToView};
use weir_proto::outbox::Outbox;

#[derive(Default)]
pub(super) struct Listeners {
    dirs: BTreeMap<DirId, Audience>,
    /// The directories with listeners that may be due a notice.
    stirred: BTreeSet<DirId>,
    pulsed_at: Duration,
}

#[derive(Default)]
struct Audience {
    listeners: BTreeMap<NodeId, Listener>,
    by_name: FxHashMap<Name, Vec<NodeId>>,
    due: BTreeSet<NodeId>,
    /// Those with new sizes, which wait for the next tick.
    grown: BTreeSet<NodeId>,
    standing: Standing,
}

#[derive(Default)]
struct Listener {
    serial: u64,
    names: Vec<Name>,
    /// The version of its last notice. With none, the next is to have all of its names.
    told: Option<u64>,
    /// How many names that had.
    told_names: usize,
    changes: Vec<Change>,
}

/// What all listeners are told of at once.
#[derive(Default, PartialEq)]
struct Standing {
    /// Without what changes with each file.
    info: DirInfo,
    is_broken: bool,
    is_empty: bool,
    final_members_at: Option<u64>,
}

impl Listeners {
    pub fn listen(&mut self, node: NodeId, listen: Listen) {
        let Listen { dir, serial, mut names, is_repeat } = listen;
        names.truncate(MOST_NAMES);
        let audience = self.dirs.entry(dir).or_default();
        let adds =
            |it: &Listener| serial == it.serial.wrapping_add(1) && names.starts_with(&it.names);
        if is_repeat || !audience.listeners.get(&node).is_some_and(adds) {
            audience.remove(node);
        }
        let listener = audience.listeners.entry(node).or_default();
        for name in &names[listener.names.len()..] {
            audience.by_name.entry(name.clone()).or_default().push(node);
        }
        (listener.serial, listener.names) = (serial, names);
        self.remind(dir, node);
    }

    pub fn unlisten(&mut self, dir: DirId, node: NodeId, serial: u64) {
        if let Some(audience) = self.dirs.get_mut(&dir)
            && audience.listeners.get(&node).is_some_and(|it| it.serial == serial)
        {
            audience.remove(node);
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.dirs.values().flat_map(|audience| audience.listeners.keys().copied())
    }

    /// The node is being given an answer that its part has to catch up with.
    pub fn remind(&mut self, dir: DirId, node: NodeId) {
        if let Some(audience) = self.dirs.get_mut(&dir) {
            audience.due.insert(node);
            self.stirred.insert(dir);
        }
    }

    /// Its standing may have changed.
    pub fn stir(&mut self, dir: DirId) {
        self.stirred.extend(self.dirs.contains_key(&dir).then_some(dir));
    }

    pub fn add(&mut self, dir: DirId, change: &Change, shard: &Shard) {
        let Some(Audience { listeners, by_name, due, grown, .. }) = self.dirs.get_mut(&dir) else {
            return;
        };
        let (nodes, waiting) = match change {
            Change::Entry(name, _) => (by_name.get(name), due),
            Change::Progress(id, _) => (shard.name_of(*id).and_then(|it| by_name.get(&it)), grown),
            Change::Entries(_) => {
                listeners.values_mut().for_each(|listener| listener.told = None);
                due.extend(listeners.keys());
                (None, due)
            }
            _ => (None, due),
        };
        for node in nodes.into_iter().flatten() {
            listeners.entry(*node).and_modify(|listener| listener.changes.push(change.clone()));
            waiting.insert(*node);
        }
        if !matches!(change, Change::Progress(..)) {
            self.stirred.insert(dir);
        }
    }

    /// Makes sizes and pulses due. All of a node's pulses leave together.
    pub fn tick(&mut self, roster: &Roster, out: &Outbox) {
        let pulses = out.every(PULSE_EVERY, &mut self.pulsed_at);
        self.dirs.retain(|&dir, audience| {
            audience.due.append(&mut audience.grown);
            if pulses {
                let is_gone =
                    |node: &&NodeId| roster.members.get(node).is_some_and(|it| !it.is_live());
                let gone = Vec::from_iter(audience.listeners.keys().filter(is_gone).copied());
                gone.into_iter().for_each(|node| audience.remove(node));
                audience.due.extend(audience.listeners.keys());
            }
            self.stirred.extend((!audience.due.is_empty()).then_some(dir));
            !audience.listeners.is_empty()
        });
    }

    pub fn push(&mut self, shard: &Shard, duties: &Duties, members: &Members, out: &mut Outbox) {
        for dir in std::mem::take(&mut self.stirred) {
            let Some(audience) = self.dirs.get_mut(&dir) else { continue };
            let (info, is_empty) = shard.summary(dir);
            let (to, members_at) = (shard.version(dir), members.version(dir));
            let standing = Standing::of(&info, is_empty, members_at);
            let info = Change::Info(info.into());
            if audience.standing != standing {
                audience.standing = standing;
                audience.due.extend(audience.listeners.keys());
            }
            for node in std::mem::take(&mut audience.due) {
                let Some(listener) = audience.listeners.get_mut(&node) else { continue };
                let (from, mut changes) =
                    (listener.told.replace(to), std::mem::take(&mut listener.changes));
                let (serial, names) = (listener.serial, listener.names.len());
                let names_before = std::mem::replace(&mut listener.told_names, names);
                if from.is_some() {
                    changes.extend(duties.named(shard, dir, &listener.names[names_before..]));
                } else {
                    changes = vec![Change::Entries(Default::default())];
                    changes.extend(duties.named(shard, dir, &listener.names));
                }
                changes.extend((from != Some(to)).then(|| info.clone()));
                audience.grown.remove(&node);
                let notice =
                    Notice { serial, names, names_before, from, to, changes, is_empty, members_at };
                out.send(node, Body::View(Topic::Dir(dir), ToView::Notice(notice.into())));
            }
        }
    }
}

impl Audience {
    fn remove(&mut self, node: NodeId) {
        for name in self.listeners.remove(&node).into_iter().flat_map(|listener| listener.names) {
            let nodes = self.by_name.entry(name.clone()).or_default();
            nodes.retain(|&other| other != node);
            if nodes.is_empty() {
                self.by_name.remove(&name);
            }
        }
    }
}

impl Standing {
    fn of(info: &DirInfo, is_empty: bool, members_at: Option<u64>) -> Self {
        let (tally, times, removed_at, crossed_at, floor) = Default::default();
        Self {
            info: DirInfo { tally, times, removed_at, crossed_at, floor, ..info.clone() },
            is_broken: info.is_broken(),
            is_empty,
            final_members_at: members_at.filter(|_| info.fired),
        }
    }
}
