//! A rename from one shard to another.
//!
//! 1. The source logs a *transfer*, which freezes the entry. It stays visible.
//! 2. The target runs the rename on a copy of the entry, once, and remembers how that ended.
//! 3. The source removes the entry, or thaws it.
//!
//! So the file always has a name. Its renamer carries the transfer from step to step, and if that is
//! slow or dead the source's leader does too. A generation's id still names the shard that made it,
//! so each shard that it leaves keeps a *forward* to the next, until the generation is gone.

use std::collections::BTreeMap;
use std::ops::Bound;
use weir_proto::shard_types::Transfer;

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{
    Answer, Create, DirId, Entry, GenId, Incarnation, Kind, Name, Outcome, Refusal, Rename,
    ShardId, ShardOp, Upkeep,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// How many outcomes are remembered beyond those that may yet be asked for.
const SPARE_OUTCOMES: usize = 1024;
/// What a forward costs in memory.
const FORWARD_BYTES: usize = 56;
/// How many forwards are checked at a time.
const BATCH: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Transfers {
    leaving: BTreeMap<(DirId, Name), Transfer>,
    arrived: BTreeMap<(u64, ShardId), Answer>,
    oldest_open: BTreeMap<ShardId, u64>,
    /// Where each generation went, and this shard's version then.
    forwards: BTreeMap<GenId, (ShardId, u64)>,
    /// The outcomes that only the source's leader has been told, and the renamer that is owed each.
    #[serde(default, deserialize_with = "crate::added")]
    owed: BTreeMap<(u64, ShardId), Incarnation>,
}

impl Transfers {
    pub fn open_count(&self) -> usize {
        self.leaving.len()
    }

    pub fn open(&self) -> impl Iterator<Item = &Transfer> {
        self.leaving.values()
    }

    pub(super) fn begin(&mut self, source: (DirId, Name), transfer: Transfer) {
        self.leaving.insert(source, transfer);
    }

    pub fn heap_bytes(&self) -> usize {
        self.forwards.len() * FORWARD_BYTES
    }

    pub fn forward(&self, id: GenId) -> Option<ShardId> {
        self.forwards.get(&id).map(|&(shard, _)| shard)
    }

    pub(super) fn forward_since(&self, id: GenId) -> Option<(ShardId, u64)> {
        self.forwards.get(&id).copied()
    }

    pub(super) fn forwarded(&self) -> impl Iterator<Item = GenId> {
        self.forwards.keys().copied()
    }

    pub(super) fn lead_on(&mut self, ids: Vec<GenId>, to: ShardId, version: u64) {
        self.forwards.extend(ids.into_iter().map(|id| (id, (to, version))));
    }

    /// The next few forwards by where they lead, with the latest version among them.
    pub fn next_forwards(
        &self,
        cursor: &mut Option<GenId>,
    ) -> BTreeMap<ShardId, (Vec<GenId>, u64)> {
        let start = cursor.take().map_or(Bound::Unbounded, Bound::Excluded);
        let mut next = BTreeMap::<_, (Vec<_>, u64)>::new();
        let forwards = self.forwards.range((start, Bound::Unbounded)).take(BATCH);
        for (nth, (&id, &(shard, version))) in (1..).zip(forwards) {
            let (ids, latest) = next.entry(shard).or_default();
            ids.push(id);
            *latest = version.max(*latest);
            *cursor = (nth == BATCH).then_some(id);
        }
        next
    }

    pub(super) fn forget(&mut self, ids: &[GenId], up_to: u64) {
        for id in ids {
            if self.forwards.get(id).is_some_and(|&(_, version)| version <= up_to) {
                self.forwards.remove(id);
            }
        }
    }
}

impl Shard {
    pub(super) fn is_leaving(&self, dir: DirId, name: &Name) -> bool {
        let leaving = &self.transfers.leaving;
        !leaving.is_empty() && leaving.contains_key(&(dir, name.clone()))
    }

    /// Whether a rename out of `dir` that began by `version` is still open.
    pub fn is_sending_off(&self, dir: DirId, version: u64) -> bool {
        self.transfers.leaving.iter().any(|((from, _), open)| *from == dir && open.id <= version)
    }

    /// The shard to ask about a generation that has left this one, or this one if it is leaving.
    pub fn elsewhere(&self, id: GenId) -> Option<ShardId> {
        let is_leaving = |transfer: &Transfer| transfer.entry.record(id).is_some();
        self.transfers.forward(id).or(self.transfers.open().any(is_leaving).then_some(self.id))
    }

    /// Refuses a question about a generation that has left.
    pub fn check_here(&self, id: GenId) -> Result<(), Refusal> {
        let forward = self.transfers.forward(id).filter(|_| !self.places.contains(id));
        forward.map_or(Ok(()), |shard| Err(Refusal::Elsewhere(shard)))
    }

    /// How a request for many generations ends: with those that are to be asked for again.
    pub(super) fn all_but_moved(&self, ids: impl Iterator<Item = GenId>) -> Outcome {
        let moved: Vec<_> = ids.filter_map(|id| Some((id, self.elsewhere(id)?))).collect();
        if moved.is_empty() { Outcome::Done } else { Outcome::Elsewhere(moved) }
    }

    /// Those that are neither here nor have a forward from here, once it can have forgotten none.
    pub fn absent(&self, ids: &[GenId]) -> Vec<GenId> {
        let is_known = |id| self.places.contains(id) || self.transfers.forward(id).is_some();
        ids.iter().copied().filter(|&id| !is_known(id) && !self.needs_mending()).collect()
    }

    /// The answer to an `op` that is not for this shard alone, or that must wait for a transfer.
    pub(super) fn divert(
        &mut self,
        sender: Option<Incarnation>,
        op: &ShardOp,
        output: &Output,
    ) -> Result<Option<Outcome>, Refusal> {
        let (source, target) = match op {
            _ if !self.following.is(Since::RenamesCrossShards) => return Ok(None),
            ShardOp::Rename(rename) if rename.from_dir.shard() != self.id => {
                return Err(Refusal::Elsewhere(rename.from_dir.shard()));
            }
            ShardOp::Rename(rename) => ((rename.from_dir, rename.from.clone()), rename.to_dir),
            ShardOp::Create(create) if let Some(source) = create.moved_from => {
                self.check_here(source)?;
                let is_first_asked = create.dir.shard() == self.id && source.shard() != self.id;
                let missing = if is_first_asked {
                    Refusal::Elsewhere(source.shard())
                } else {
                    Refusal::Changed
                };
                (self.places.get(source).ok_or(missing)?, create.dir)
            }
            ShardOp::SetPath { dir, .. } | ShardOp::Clear { dir }
                if self.transfers.leaving.keys().any(|(frozen, _)| frozen == dir) =>
            {
                return Err(Refusal::Leaving);
            }
            ShardOp::Commit { generation, .. }
            | ShardOp::Fail { generation, .. }
            | ShardOp::Reached { generation, .. }
            | ShardOp::MarkSaved { generation, .. }
            | ShardOp::Twin { generation, .. }
            | ShardOp::Link { original: generation, .. }
            | ShardOp::Cut(generation)
            | ShardOp::HasFlaws(generation, _)
            | ShardOp::RaiseCopies(generation, _)
            | ShardOp::Share(generation)
            | ShardOp::Unrepeatable(generation)
            | ShardOp::Join(generation, _)
            | ShardOp::Outdate(generation, _)
            | ShardOp::Date(generation, ..)
            | ShardOp::LoseInput(generation, _)
            | ShardOp::Touch(generation, _)
            | ShardOp::KeepTouch(generation, _)
            | ShardOp::MadeFrom(generation, _)
            | ShardOp::Incomplete(generation, _)
            | ShardOp::SetTwinMeta(generation, _)
            | ShardOp::Upkeep(Upkeep::Disown(generation)) => {
                self.check_here(*generation)?;
                return self.elsewhere(*generation).map_or(Ok(None), |_| Err(Refusal::Leaving));
            }
            _ => return Ok(None),
        };
        if self.is_leaving(source.0, &source.1) {
            return Err(Refusal::Leaving);
        } else if target.shard() == self.id {
            return Ok(None);
        }
        let entry = self.entry(source.0, &source.1)?;
        let entry = self.entry_leaving(source.0, &source.1, entry, output.version);
        let sender = sender.ok_or(Refusal::Retired)?;
        let transfer = self.transfer(sender, target.shard(), op.clone(), entry, output);
        self.transfers.begin(source, transfer.clone());
        Ok(Some(Outcome::Leaving(Box::new(transfer))))
    }

    pub(super) fn transfer(
        &self,
        sender: Incarnation,
        to: ShardId,
        op: ShardOp,
        entry: Entry,
        output: &Output,
    ) -> Transfer {
        Transfer {
            from: self.id,
            to,
            id: output.version,
            oldest_open: self.transfers.open().map(|open| open.id).fold(output.version, u64::min),
            sender,
            op,
            entry,
        }
    }

    pub(super) fn arrive(
        &mut self,
        asker: Option<Incarnation>,
        transfer: Transfer,
        output: &mut Output,
    ) -> Answer {
        let Transfer { from, id, oldest_open, sender, .. } = transfer;
        let known = self.transfers.oldest_open.entry(from).or_default();
        *known = oldest_open.max(*known);
        let is_over = id < *known;
        let is_first = !self.transfers.arrived.contains_key(&(id, from));
        let answer = match self.transfers.arrived.get(&(id, from)) {
            Some(answer) => answer.clone(),
            None if is_over => {
                return Err(Refusal::Invalid("it is too late to tell how it ended".into()));
            }
            None => self.receive(transfer, output),
        };
        let mut owed = std::mem::take(&mut self.transfers.owed);
        if asker == Some(sender) {
            owed.remove(&(id, from));
        } else if is_first && self.following.is(Since::RenamersAreAnswered) {
            owed.insert((id, from), sender);
        }
        owed.retain(|_, renamer| !self.is_retired(*renamer));
        self.transfers.owed = owed;
        let Transfers { arrived, oldest_open, owed, .. } = &mut self.transfers;
        arrived.insert((id, from), answer.clone());
        let is_over = |&(id, from): &(u64, ShardId), _: &mut Answer| {
            id < oldest_open[&from] && !owed.contains_key(&(id, from))
        };
        let excess = arrived.len().saturating_sub(SPARE_OUTCOMES);
        arrived.extract_if(.., is_over).take(excess).for_each(drop);
        Ok(Outcome::Arrived(Box::new(answer)))
    }

    /// Runs the rename from a place of the entry's own in this shard.
    pub(super) fn receive(&mut self, transfer: Transfer, output: &mut Output) -> Answer {
        let Transfer { id, sender, mut op, entry, .. } = transfer;
        let ids: Vec<GenId> = entry.generations().map(|generation| generation.id).collect();
        // It has come back before this shard has seen it off.
        if ids.iter().any(|&id| self.places.contains(id)) {
            return Err(Refusal::Leaving);
        }
        if let Kind::Dir(_) = entry.kind {
            // The paths that it is given from here must count as later than those from its source.
            output.version = output.version.max(id + 1);
        }
        let (dir, name) = (self.make_nameless(), Name::default());
        if let ShardOp::Rename(rename) = &mut op {
            (rename.from_dir, rename.from) = (dir, name.clone());
        }
        let inode = entry.inode;
        self.put(dir, &name, Some(entry), output);
        let answer = self.dispatch(Some(sender), op, output);
        match &answer {
            Ok(Outcome::Entry(entry)) => {
                ids.iter().for_each(|id| _ = self.transfers.forwards.remove(id));
                self.receipts.remove(inode);
                self.catch_up(entry, output);
            }
            _ => drop(self.put(dir, &name, None, output)),
        }
        answer
    }

    pub(super) fn see_off(&mut self, id: u64, answer: &Answer, output: &mut Output) {
        let open = self.transfers.leaving.extract_if(.., |_, open| open.id == id).next();
        let Some(((dir, name), Transfer { to, entry, op, .. })) = open else { return };
        if answer.is_err() {
            // Walks have passed a frozen directory over, so it needs one of its own, which must be later than
            // those. Renames from before log format 10 name no source, and left no such mark.
            if matches!(op, ShardOp::Rename(Rename { source: Some(_), .. }))
                && let Ok(thawed @ Entry { kind: Kind::Dir(_), .. }) = self.entry(dir, &name)
            {
                self.put(dir, &name, Some(thawed), output);
                self.moves.open.insert((dir, name.clone()), output.version);
            }
            // New rules may have asked for more copies meanwhile.
            if entry.generations().any(|it| self.is_behind_its_rule(it)) {
                self.put(dir, &name, self.entry(dir, &name).ok(), output);
            }
            return self.catch_up(&entry, output);
        }
        self.put(dir, &name, None, output);
        if let ShardOp::Rename(Rename { to_dir, .. })
        | ShardOp::Create(Create { dir: to_dir, .. }) = op
        {
            self.note_crossing(dir, to_dir, output);
        }
        let forwards = entry.generations().map(|generation| (generation.id, (to, output.version)));
        self.transfers.forwards.extend(forwards);
        // The log has no sizes, so a home must give its file's again.
        let growing = entry.generations().filter(|it| it.state == crate::State::Growing);
        output.moved.extend(growing.map(|it| (it.id.home.node(), it.id)));
        if let Ok(Outcome::Entry(arrived)) = answer
            && !arrived.is_condensed()
            && self.following.is(Since::TransfersHaveReceipts)
        {
            self.receipts.add((dir, name), entry, to, arrived);
        }
    }

    /// Applies to an entry the retirements that it missed while it was on its way.
    fn catch_up(&mut self, entry: &Entry, output: &mut Output) {
        if entry.generations().any(|generation| self.counts_on_retired(generation)) {
            self.retire(output);
        }
    }

    /// Whether a retired incarnation is listed as writing or holding `generation`.
    pub(super) fn counts_on_retired(&self, generation: &crate::Generation) -> bool {
        let home = (generation.state == crate::State::Growing).then_some(&generation.id.home);
        generation.holders.iter().chain(home).any(|&holder| self.is_retired(holder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Answer, Create, DirId, GenId, Incarnation, Outcome, Refusal, Rename, ShardId, ShardOp,
        Upkeep,
    };
    use crate::{Following, Meta, NodeId, Over, State};

    const HOME: Incarnation = Incarnation::new(NodeId(0), 2);
    const FILE: GenId = GenId { home: HOME, serial: 1 << 16 };
    const THERE: DirId = DirId { maker: HOME, serial: 2 << 16 | 1 };

    fn apply(shard: &mut Shard, version: u64, op: ShardOp) -> Answer {
        shard.apply(Some(HOME), op, &mut Output { version, ..Output::default() })
    }

    fn follow(shard: &mut Shard, version: u64, floor: Incarnation) {
        let floors = [(floor.node(), ("n1".into(), floor))].into();
        let following = Following { version, floors, edition: 1, ..Following::default() };
        drop(apply(shard, version, ShardOp::Upkeep(Upkeep::Follow(following.into()))));
    }

    /// Two shards, and a growing file that has begun to leave the first.
    fn under_way() -> (Shard, Shard, Transfer) {
        let [mut source, mut target] = [0, 1].map(|id| Shard::new(ShardId(id)));
        [&mut source, &mut target].into_iter().for_each(|shard| follow(shard, 1, HOME));
        let make = ShardOp::MakeDir {
            dir: THERE,
            path: "d".into(),
            made_at: 0,
            maker: None,
            is_held: false,
        };
        apply(&mut target, 2, make).unwrap();
        let create = Create::new(DirId::ROOT, "a".into(), FILE, Over::Nothing);
        apply(&mut source, 2, ShardOp::Create(create)).unwrap();
        let rename = Rename::new((DirId::ROOT, "a"), (THERE, "b"));
        let Ok(Outcome::Leaving(transfer)) = apply(&mut source, 3, ShardOp::Rename(rename)) else {
            panic!("no transfer began")
        };
        (source, target, *transfer)
    }

    fn has_failed(shard: &Shard) -> bool {
        matches!(shard.generation(FILE).unwrap().state, State::Failed(_))
    }

    #[test]
    fn a_file_whose_home_is_retired_on_its_way_fails_wherever_it_ends_up() {
        let (mut source, mut target, transfer) = under_way();
        let successor = Incarnation::new(HOME.node(), 9);
        [&mut source, &mut target].into_iter().for_each(|shard| follow(shard, 4, successor));
        apply(&mut target, 5, ShardOp::Arrive(transfer.into())).unwrap();
        assert!(has_failed(&target));
        let refused = ShardOp::SeeOff { id: 3, answer: Err(Refusal::Exists).into() };
        assert_eq!(apply(&mut source, 5, refused), Err(Refusal::Exists));
        assert!(has_failed(&source));
    }

    #[test]
    fn a_renamer_that_was_paused_is_told_how_its_rename_ended() {
        let (_, mut target, transfer) = under_way();
        target.following.edition = 2;
        let leader = Incarnation::new(NodeId(1), 3);
        let mut arrive = |asker, transfer: Transfer| {
            let output = &mut Output { version: 5, ..Output::default() };
            target.apply(Some(asker), ShardOp::Arrive(transfer.into()), output)
        };
        let ended = arrive(leader, transfer.clone());
        for id in 4..SPARE_OUTCOMES as u64 * 2 {
            let other = Transfer { id, oldest_open: id, sender: leader, ..transfer.clone() };
            arrive(leader, other).unwrap();
        }
        assert_eq!(arrive(HOME, transfer), ended);
        assert!(target.transfers.owed.is_empty());
    }

    /// journal/bugs/re-formed-shard-refuses-what-it-has-done.md
    #[test]
    fn a_shard_that_is_re_formed_during_a_transfer_answers_its_next_command_truly() {
        let (mut source, ..) = under_way();
        source.reform(3, 0, &mut Output { version: 9, ..Output::default() });
        let pipe = ShardOp::MakePipe {
            dir: DirId::ROOT,
            name: "p".into(),
            meta: Meta::default(),
            maker: None,
        };
        assert_eq!(
            apply(&mut source, 10, pipe),
            source.entry(DirId::ROOT, b"p").map(Outcome::Entry)
        );
    }

    #[test]
    fn a_name_is_frozen_until_it_has_left_and_its_forward_goes_with_the_file() {
        let (mut source, mut target, transfer) = under_way();
        let unlink = |dir, name: &str| ShardOp::Unlink { dir, name: name.into() };
        assert_eq!(apply(&mut source, 4, unlink(DirId::ROOT, "a")), Err(Refusal::Leaving));
        let Ok(Outcome::Arrived(answer)) = apply(&mut target, 4, ShardOp::Arrive(transfer.into()))
        else {
            panic!("it did not arrive")
        };
        apply(&mut source, 5, ShardOp::SeeOff { id: 3, answer }).unwrap();
        assert_eq!(source.check_here(FILE), Err(Refusal::Elsewhere(ShardId(1))));
        assert_eq!(target.absent(&[FILE]), []);

        apply(&mut target, 5, unlink(THERE, "b")).unwrap();
        let (ids, up_to) = source.transfers.next_forwards(&mut None).remove(&ShardId(1)).unwrap();
        let generations = target.absent(&ids);
        apply(&mut source, 6, ShardOp::ForgetForwards { generations, up_to }).unwrap();
        assert_eq!(source.transfers.heap_bytes(), 0);
    }
}
