//! Judges what nodes see: their views, their rosters, and the fates of what they track.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use weir_core::{DirId, Entry, Fate, GenId, Generation, Incarnation, Name, NodeId, State, Sum};

use super::{Act, Ledger, Slot, Ticket, rules};
use crate::world::{Pid, World};

/// What one process has seen so far.
#[derive(Default)]
pub struct Sights {
    pub(super) dirs: BTreeMap<DirId, Sight>,
    floors: BTreeMap<NodeId, Incarnation>,
}

#[derive(Default)]
pub(super) struct Sight {
    files: BTreeMap<Name, Generation>,
    left: BTreeSet<(Name, GenId)>,
    sizes: FxHashMap<GenId, u64>,
    has_fired: bool,
    /// The names that it spoke of, if it was partial.
    known: Option<BTreeSet<Name>>,
}

/// How far along its life a generation is.
fn age(state: &State) -> u8 {
    match state {
        State::Growing => 0,
        State::Committed(_) | State::Failed(_) => 1,
        State::Freed(_) => 2,
    }
}

impl World {
    /// Compares a node's view, if it would answer from it, with the last one and with the ledger.
    pub fn inspect(&mut self, pid: Pid, dir: DirId) {
        let now = self.clock(pid.node);
        let Some(process) = &mut self.machines[usize::from(pid.node.0)].process else { return };
        let Some(view) = process.core.known(now, dir) else { return };
        let (sight, ledger) = (process.sights.dirs.entry(dir).or_default(), &mut self.ledger);
        let at = |name: &Name| format!("{}/{name} on node {}", view.info().path, pid.node.0);
        let entries: BTreeMap<Name, Entry> = view.known_entries().collect();
        let known = std::mem::replace(&mut sight.known, view.known_names().cloned());
        let current = |name: &Name| Some(&entries.get(name)?.file()?.current);
        let mut changed = Vec::new();
        for (name, entry) in &entries {
            let Some(file) = entry.file().map(|file| &file.current) else { continue };
            let old = sight.files.get(name);
            if old.is_none()
                && sight.has_fired
                && known.as_ref().is_none_or(|known| known.contains(name))
                && rules::is_member(&view.info().path, name)
                && !ledger.may_have_returned(dir, name)
            {
                ledger.forgot("firing", format!("{} came after the firing", at(name)));
            }
            if old.is_some_and(|old| old.id == file.id && age(&old.state) > age(&file.state)) {
                ledger.forgot("views", format!("{} went back to {:?}", at(name), file.state));
            }
            if old != Some(file) {
                changed.push((name.clone(), entry.clone()));
            }
            if file.state.sum().is_none() {
                let size = view.progress(file.id).safe_bytes;
                ledger.check_size(file.id, sight.sizes.insert(file.id, size), size);
            }
        }
        sight.files.retain(|name, old| {
            let stays = !view.knows(name) || current(name).is_some_and(|file| file.id == old.id);
            if !stays {
                ledger.saw_leave(dir, name, old.id);
                sight.left.insert((name.clone(), old.id));
            }
            stays
        });
        for (name, file) in changed.iter().filter_map(|(name, _)| Some((name, current(name)?))) {
            if sight.left.remove(&(name.clone(), file.id))
                && !ledger.may_come_back(dir, name, file.id)
            {
                ledger.forgot("views", format!("{} went back to {}", at(name), file.id));
            }
            sight.files.insert(name.clone(), file.clone());
        }
        let has_fired = view.info().fired;
        let had_fired = std::mem::replace(&mut sight.has_fired, has_fired);
        let mut drops = ledger.dirs.get(&dir).into_iter().flat_map(|dir| &dir.drops);
        let may_be_dropped = drops.any(|(ticket, _)| !ledger.asks[ticket.0].is_refused);
        if had_fired && !has_fired && (view.info().exists || !may_be_dropped) {
            ledger.forgot("views", format!("{} is no longer fired", at(&Name::default())));
        }
        for (name, entry) in &changed {
            self.check_entry(dir, name, entry);
        }
        if has_fired && (!had_fired || !changed.is_empty()) {
            self.ledger.check_firing(dir);
        }
    }

    pub(super) fn check_entry(&mut self, dir: DirId, name: &Name, entry: &Entry) {
        let Some(file) = entry.file() else { return };
        let next = self.ledger.next();
        let history = self.ledger.slots.entry((dir, name.clone())).or_default();
        history.arrived.entry(file.current.id).or_insert(next);
        self.ledger.saw_named(dir, name, &file.current);
        entry.generations().for_each(|generation| self.check_generation(generation));
    }

    pub(super) fn check_generation(&mut self, generation: &Generation) {
        let (id, ledger) = (generation.id, &mut self.ledger);
        let created = ledger.generations.get(&id).map(|record| &ledger.asks[record.created.0]);
        if created.is_none_or(|ask| ask.is_refused) {
            return ledger.forgot("once", format!("{id} exists, though its create was refused"));
        }
        match &generation.state {
            State::Growing => {}
            State::Failed(_) => self.saw_failed(id),
            State::Committed(sum) => ledger.saw_committed(id, *sum, &generation.holders),
            State::Freed(sum) => {
                ledger.saw_committed(id, *sum, &generation.holders);
                if !ledger.may_be_freed(id) {
                    ledger.broken("keep", format!("{id} was freed before its rule said so"));
                }
            }
        }
    }

    pub fn check_fate(&mut self, id: GenId, fate: &Fate) {
        match fate {
            Fate::Committed { sum, holders } => self.ledger.saw_committed(id, *sum, holders),
            Fate::Failed(_) => self.saw_failed(id),
            Fate::Gone if self.ledger.may_be_gone(id) => {}
            Fate::Gone => {
                self.ledger.forgot("fate", format!("{id} is gone, and nobody deleted it"))
            }
        }
    }

    pub(super) fn saw_failed(&mut self, id: GenId) {
        let home = id.home.node();
        let is_healthy =
            self.serving_as(home) == Some(id.home) && !self.ledger.removed.contains(&home);
        if is_healthy && self.ledger.generations.get(&id).is_some_and(|it| !it.is_given_up) {
            self.ledger.forgot("fate", format!("{id} failed while its writer was being served"));
        }
        self.ledger.decide(id, false);
    }

    /// No node may serve as an incarnation that any roster shows as retired.
    pub fn check_roster(&mut self, pid: Pid) {
        let step = self.process(pid).map(|own| own.core.roster().step("ingest"));
        self.ledger.has_succeeded |= step == Some(weir_core::StepState::Succeeded);
        let Some(process) = self.process(pid) else { return };
        let floors: BTreeMap<NodeId, Incarnation> =
            (process.core.roster().members.iter()).map(|(&node, it)| (node, it.floor())).collect();
        let went_back =
            process.sights.floors.iter().any(|(node, old)| floors.get(node) < Some(old));
        if let Some(me) = process.core.incarnation()
            && *self.ledger.incarnations.entry(me).or_insert(pid) != pid
        {
            self.ledger.broken("ids", format!("incarnation {me} was given twice"));
        }
        if went_back {
            self.ledger.forgot("views", format!("the roster of node {} went back", pid.node.0));
        }
        for (&node, &floor) in &floors {
            if let Some(serving) = self.serving_as(node).filter(|&serving| serving < floor)
                && !self.ledger.removed.contains(&node)
            {
                self.ledger.broken("fencing", format!("{serving} is retired and still serves"));
            }
        }
        if let Some(process) = self.process_mut(pid) {
            process.sights.floors = floors;
        }
    }

    /// After a sync, a view must show all that anybody had seen or been told before it was asked.
    pub(super) fn check_synced(&mut self, pid: Pid, dir: DirId, asked: Ticket) {
        let now = self.clock(pid.node);
        let Some(process) = &mut self.machines[usize::from(pid.node.0)].process else { return };
        let (Some(view), ledger) = (process.core.known(now, dir), &self.ledger) else { return };
        let slots = ledger.slots.range((dir, Name::default())..);
        let stale = slots.take_while(|((other, _), _)| *other == dir).find(|(slot, history)| {
            let entry = view.get(&slot.1);
            let shown = entry.as_ref().and_then(Entry::file).map(|file| &file.current);
            let is_missing = history.arrived.iter().any(|(&id, &at)| {
                at <= asked && shown.is_none_or(|it| it.id != id) && !ledger.may_have_left(slot, id)
            });
            let is_old = shown.is_some_and(|shown| {
                let has_left = history.left.get(&shown.id).is_some_and(|&at| at <= asked);
                let fate = ledger.generations.get(&shown.id).and_then(|record| record.fate);
                (has_left && !ledger.may_come_back(dir, &slot.1, shown.id))
                    || (shown.state == State::Growing && fate.is_some_and(|(_, at)| at <= asked))
            });
            view.knows(&slot.1) && (is_missing || is_old)
        });
        let fired = ledger.dirs.get(&dir).and_then(|dir| dir.fired);
        let missed = (stale.map(|((_, name), _)| name.clone()))
            .or(fired.filter(|&at| at <= asked && !view.info().fired).map(|_| "its firing".into()));
        if let Some(name) = missed {
            let detail = format!("node {} missed {name} in {}", pid.node.0, view.info().path);
            self.ledger.forgot("sync", detail);
        } else if view.info().exists && !view.info().fired {
            self.ledger.saw_unfired(dir, asked);
        }
    }
}

impl Ledger {
    /// Whether a request under this name may have put `id` behind a newer generation, and a later restore
    /// have undone that.
    fn may_come_back(&self, dir: DirId, name: &Name, id: GenId) -> bool {
        let origin = (dir, name.clone());
        self.may_be_restored(&origin, None, |behind| behind.contains(&id))
    }

    /// Whether what the request `since` took to `slot` may have been restored to where it came from.
    pub(super) fn may_lead_back(&self, slot: &Slot, since: Ticket) -> bool {
        self.acts_since(slot, since).any(|act| act == Act::Restores)
            || self.may_be_restored(slot, Some(since), |behind| !behind.is_empty())
    }

    /// Follows the creates and renames that `carry` a generation from `origin`, in their order, to a restore.
    fn may_be_restored(
        &self,
        origin: &Slot,
        since: Option<Ticket>,
        carry: impl Fn(&[GenId]) -> bool,
    ) -> bool {
        let (mut pending, mut seen) = (vec![(origin, since)], BTreeSet::new());
        while let Some((slot, since)) = pending.pop() {
            for &ticket in self.slots.get(slot).into_iter().flat_map(|it| &it.asks) {
                let ask = &self.asks[ticket.0];
                let may_carry = !ask.is_refused
                    && ask.answered.is_none_or(|at| Some(at) > since)
                    && ask.carried.as_deref().is_none_or(&carry);
                let Some(to) = ask.target.as_ref().filter(|_| may_carry && seen.insert(ticket))
                else {
                    continue;
                };
                if self.acts_since(to, ticket).any(|act| act == Act::Restores) {
                    return true;
                }
                pending.push((to, Some(ticket)));
            }
        }
        false
    }

    fn saw_leave(&mut self, dir: DirId, name: &Name, id: GenId) {
        let (slot, next) = ((dir, name.clone()), self.next());
        if !self.may_have_left(&slot, id) {
            self.forgot("views", format!("{id} left {name}, and nobody asked for that"));
        }
        self.slots.entry(slot).or_default().left.entry(id).or_insert(next);
    }

    fn check_size(&mut self, id: GenId, before: Option<u64>, bytes: u64) {
        if self.generations.get(&id).is_some_and(|record| bytes > record.written_bytes) {
            self.broken("sizes", format!("{id} shows {bytes} bytes, ahead of its writer"));
        } else if before > Some(bytes) {
            self.forgot("sizes", format!("{id} shrank from {before:?} to {bytes} bytes"));
        }
    }

    pub(super) fn saw_committed(&mut self, id: GenId, sum: Sum, holders: &[Incarnation]) {
        let Some(record) = self.generations.get(&id) else { return };
        let nodes: BTreeSet<NodeId> = holders.iter().map(|holder| holder.node()).collect();
        if !self.may_be_committed(id) || record.commits.iter().any(|(_, asked)| *asked != sum) {
            self.broken("commit", format!("{id} is committed without enough whole copies"));
        } else if nodes.len() < holders.len() || !nodes.is_subset(&record.ever_held_by) {
            self.broken("commit", format!("{id} lists holders that never had it: {holders:?}"));
        } else if let Some(node) = record.suspect_discard {
            self.forgot("copies", format!("node {} discarded {id}, which is needed", node.0));
        }
        self.decide(id, true);
    }

    fn decide(&mut self, id: GenId, is_committed: bool) {
        let next = self.next();
        let Some(record) = self.generations.get_mut(&id) else { return };
        if record.fate.get_or_insert((is_committed, next)).0 != is_committed {
            self.forgot("fate", format!("{id} was seen both committed and failed"));
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::{Rename, Request, ShardId, ShardOp};

    use super::*;

    const FILE: GenId = GenId { home: Incarnation::new(NodeId(0), 2), serial: 1 << 16 };

    /// Whether `FILE` may be seen at `a` again after these requests. Each rename is from `a` to `b`.
    fn may_return(requests: &[&str]) -> bool {
        let (mut ledger, dir) = (Ledger::default(), DirId::ROOT);
        for &request in requests {
            let rename = Rename::new((dir, "a"), (dir, "b"));
            let op = match request.strip_prefix("restore ") {
                Some(name) => ShardOp::Restore { dir, name: name.into() },
                None => ShardOp::Rename(rename),
            };
            let ticket = ledger.asked(&Request::Shard(ShardId(0), op));
            let next = ledger.next();
            let ask = &mut ledger.asks[ticket.0];
            (ask.answered, ask.is_refused) = (Some(next), request == "refused rename");
            ask.carried = Some(Vec::from_iter((request != "rename of another").then_some(FILE)));
        }
        ledger.may_come_back(dir, &"a".into(), FILE)
    }

    #[test]
    fn only_a_restore_where_a_rename_took_it_brings_a_file_back() {
        assert!(!may_return(&["rename"]));
        assert!(!may_return(&["restore a", "rename"]));
        assert!(!may_return(&["rename", "restore c"]));
        assert!(!may_return(&["restore b", "rename"]));
        assert!(!may_return(&["refused rename", "restore b"]));
        assert!(!may_return(&["rename of another", "restore b"]));
        assert!(may_return(&["rename", "restore b"]));
    }
}
