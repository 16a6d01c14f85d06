//! What must be true in the end, once the faults have stopped and the workload has finished.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::{
    DirId, DirInfo, Entry, GenId, Generation, Incarnation, Kind, Name, NodeId, State, StepState,
};

use super::rules::{RAW_FILES, RAW_READERS, area, is_member, sibling};
use crate::world::{Pid, World};

/// A directory as one node shows it.
#[derive(PartialEq)]
struct Listing {
    info: DirInfo,
    entries: BTreeMap<Name, Entry>,
}

type Tree = BTreeMap<DirId, Listing>;

/// Why the cluster is not at rest yet.
type Unsettled = Result<(), String>;

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Unsettled {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl World {
    /// `pids` are the servers that are members.
    pub fn check_settled(&mut self, pids: &[Pid]) -> Unsettled {
        let dirs: Vec<DirId> = self.ledger.dirs.keys().copied().chain([DirId::ROOT]).collect();
        // Every view is asked for before any is missed, so that they all load at once.
        let trees: Vec<_> = pids.iter().map(|&pid| self.tree(pid, pid == pids[0], &dirs)).collect();
        let trees = trees.into_iter().collect::<Result<Vec<Tree>, String>>()?;
        let tree = &trees[0];
        for &pid in pids {
            self.check_plane(pid)?;
            // The one that is left reports sizes.
            require(self.programs_on(pid) <= 1, || {
                let own = self.process(pid).map(|own| (own.answers.keys(), own.fates.keys()));
                format!("programs on node {} still wait, for {own:?}", pid.node.0)
            })?;
        }
        if let Some(id) = self.ledger.unsaved() {
            return Err(format!("{id} is not saved"));
        }
        let (mut listed, mut named) = (BTreeSet::new(), BTreeSet::new());
        for (dir, listing) in tree {
            self.check_rules(pids[0], *dir, listing, tree)?;
            self.check_paths(listing, tree)?;
            for generation in listing.entries.values().flat_map(Entry::generations) {
                let is_once = named.insert(generation.id) || self.ledger.may_forget;
                require(is_once, || format!("{} has two names", generation.id))?;
                self.check_holders(generation, pids)?;
                listed.extend(generation.holders.iter().map(|it| (generation.id, it.node())));
            }
        }
        self.check_copies(&listed, pids)?;
        self.check_reached(tree)?;
        for (dir, listing) in trees.iter().flatten() {
            require(*listing == tree[dir], || format!("views of {} differ", listing.info.path))?;
        }
        Ok(())
    }

    fn listing(&mut self, pid: Pid, dir: DirId) -> Result<Listing, String> {
        self.inspect(pid, dir);
        self.poll_soon(pid);
        let now = self.clock(pid.node);
        let view = self.process_mut(pid).and_then(|own| own.core.directory(now, dir));
        let view = view.ok_or_else(|| format!("{pid:?} has no view of {dir:?}"))?;
        let entries = view.entries().collect();
        Ok(Listing { info: view.info().clone(), entries })
    }

    /// Those of `dirs` that a node has looked at before, or all.
    fn tree(&mut self, pid: Pid, is_whole: bool, dirs: &[DirId]) -> Result<Tree, String> {
        let has_seen = |dir| self.process(pid).is_some_and(|own| own.sights.dirs.contains_key(dir));
        let dirs: Vec<&DirId> = dirs.iter().filter(|&dir| is_whole || has_seen(dir)).collect();
        let listings: Vec<_> =
            dirs.iter().map(|&&dir| Ok((dir, self.listing(pid, dir)?))).collect();
        listings.into_iter().collect()
    }

    /// Every rename of a directory has been carried through, even if its node died.
    fn check_paths(&self, listing: &Listing, tree: &Tree) -> Unsettled {
        for (name, entry) in listing.entries.iter().filter(|_| !self.ledger.may_forget) {
            if let Kind::Dir(child) = entry.kind
                && let Some(Listing { info, .. }) = tree.get(&child).filter(|it| it.info.exists)
            {
                let path = listing.info.path.join(name);
                require(info.path == path, || format!("{path} is judged as {}", info.path))?;
            }
        }
        Ok(())
    }

    /// What no path leads to is counted and kept, and cannot be removed.
    fn check_reached(&self, tree: &Tree) -> Unsettled {
        let (mut left, mut next) = (BTreeMap::from_iter(tree), vec![DirId::ROOT]);
        while let Some(dir) = next.pop() {
            for entry in left.remove(&dir).into_iter().flat_map(|it| it.entries.values()) {
                if let Kind::Dir(child) = entry.kind {
                    next.push(child);
                }
            }
        }
        let orphan = left.values().find(|it| !it.entries.is_empty() && !self.ledger.may_forget);
        orphan.map_or(Ok(()), |it| Err(format!("no path leads to {}", it.info.path)))
    }

    fn check_holders(&self, generation: &Generation, pids: &[Pid]) -> Unsettled {
        let Generation { id, state, holders, .. } = generation;
        let is_live = |holder: &Incarnation| self.serving_as(holder.node()) == Some(*holder);
        let is_right = match *state {
            State::Growing => false,
            State::Failed(_) | State::Freed(_) => true,
            State::Committed(sum) if holders.is_empty() => {
                self.ledger.may_be_lost(*id)
                    && !self.ledger.was_discarded(*id)
                    && !pids.iter().any(|pid| self.has_copy(pid.node, *id, sum))
            }
            State::Committed(sum) => {
                holders.len() == generation.shape.copies as usize
                    && holders.iter().all(|it| self.has_copy(it.node(), *id, sum))
            }
        };
        require(is_right && holders.iter().all(is_live), || format!("{id} is left {generation:?}"))
    }

    fn check_copies(&self, listed: &BTreeSet<(GenId, NodeId)>, pids: &[Pid]) -> Unsettled {
        for node in pids.iter().map(|pid| pid.node) {
            for &id in self.machine(node).copies.keys() {
                require(listed.contains(&(id, node)), || format!("{node:?} keeps garbage: {id}"))?;
            }
        }
        for (id, copies) in self.ledger.needed().filter(|_| !self.ledger.may_forget) {
            let left = pids.iter().filter(|pid| copies.contains(&pid.node)).count();
            // A rename that is refused may leave a third that no name asks for.
            let is_kept = left == self.ledger.wanted(id)
                || left == 3 && self.ledger.has_thirds
                || left == 0 && self.ledger.may_be_lost(id);
            require(is_kept, || format!("{id} is committed and has {left} copies"))?;
        }
        Ok(())
    }

    /// Whatever a rule calls for has been done.
    fn check_rules(&self, pid: Pid, dir: DirId, listing: &Listing, tree: &Tree) -> Unsettled {
        let (info, path) = (&listing.info, &listing.info.path);
        let commit_at = |other_area, name: &[u8]| {
            let file = resolve(tree, &sibling(path, other_area).join(name))?.file()?;
            file.current.state.sum().map(|_| &file.current)
        };
        let members = (listing.entries.iter().filter(|(name, _)| is_member(path, name)))
            .filter_map(|(name, entry)| Some((name, &entry.file()?.current)));
        let (mut committed, mut is_quiet) = (0, true);
        for (name, file) in members {
            committed += u64::from(file.state.sum().is_some());
            is_quiet &= file.state.sum().is_some();
            let is_owed = match area(path).0 {
                b"raw" => RAW_READERS.iter().all(|&step| file.read_by.contains(&step.into())),
                b"mid" if !name.ends_with(b".vis") => false,
                b"mid" if file.saved => {
                    commit_at("cal", name).is_some_and(|output| !output.is_lost())
                }
                b"mid" => !file.is_lost(),
                _ => false,
            };
            let is_kept = matches!(file.state, State::Committed(_));
            require(!(is_owed && is_kept), || format!("{path}/{name} is not saved or not freed"))?;
        }
        let step = self.process(pid).map(|own| own.core.roster().step("ingest"));
        let is_met = match area(path).0 {
            b"raw" => committed >= info.expected_files.unwrap_or(RAW_FILES),
            b"mid" => commit_at("raw", b"0.vis").is_some(),
            // One that the step has not made may be another night's, whatever is in it.
            b"end" => {
                step == Some(StepState::Succeeded)
                    && info.maker.is_some()
                    && !self.ledger.dirs[&dir].is_late
            }
            _ => false,
        };
        require(info.tally.committed == committed, || format!("{path} is miscounted"))?;
        // A failed input that was taken away holds one under `after`, until a file commits under that name.
        let is_vacant = |name: &Name| listing.entries.iter().all(|(other, _)| other != name);
        let is_held = area(path).0 == b"mid"
            && info.work.held_for.is_some()
            && self.ledger.generations.iter().any(|(&id, record)| {
                let may_have_failed = record.is_given_up
                    || self.serving_as(id.home.node()) != Some(id.home)
                    || self.ledger.removed.contains(&id.home.node());
                let was_taken = |slot @ (at, name): &(DirId, Name)| {
                    *at == dir && is_vacant(name) && self.ledger.may_have_left(slot, id)
                };
                may_have_failed
                    && !record.is_committed()
                    && record.names.iter().any(|(_, slot)| was_taken(slot))
            });
        require(info.fired || is_held || !(is_met && is_quiet), || format!("{path} has not fired"))
    }
}

fn resolve<'a>(tree: &'a Tree, path: &Name) -> Option<&'a Entry> {
    let (parent, name) = path.split();
    let dir = match parent {
        b"" => DirId::ROOT,
        _ if let Kind::Dir(dir) = resolve(tree, &parent.into())?.kind => dir,
        _ => return None,
    };
    tree.get(&dir)?.entries.get(name)
}
