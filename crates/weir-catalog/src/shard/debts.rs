//! What the saver asks of a shard, and tells it.
//!
//! A path's debts may be in several shards, since its directory may have been replaced by another.
//! So a directory that comes to a saved path takes a *number* from the [`ERRANDS_SHARD`], and debts are
//! ranked by their directory's. One that leaves a saved path raises its parent's *floor*, so that a file
//! which takes its place is ranked after all that it held.

use std::collections::{BTreeMap, BTreeSet};
use weir_proto::shard_types::{Debts, OwedFile, SavingOp, SavingQuery, Site, Unsaved};

use serde::{Deserialize, Serialize};

use super::Shard;
use super::index::{Owing, target_key};
use super::thinned::Thinned;
use crate::{
    Answer, Fingerprint, GenId, Incarnation, Name, Outcome, OwedAt, Refusal, Request, ShardId,
    ShardOp,
};
use weir_proto::output::Output;
use weir_proto::shard_types::{Action, Errand, ErrandId};

/// The shard whose leader is the saver. It gives the numbers, and holds tasks' errands.
pub const ERRANDS_SHARD: ShardId = ShardId(0);
/// How many files, and how many errands, a shard lists at a time.
const MOST_LISTED: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub struct Saving {
    /// See [`SavingQuery::Earlier`].
    pub(super) earlier: BTreeMap<ErrandId, BTreeSet<u64>>,
    /// The folders that have been reached.
    pub(super) targets: BTreeMap<String, Site>,
    pub(super) arrived_at: u64,
    #[serde(default, deserialize_with = "crate::added")]
    pub(super) thinned: Thinned,
}

/// A number for a directory that is coming to a saved path, with `call` to make the request.
pub async fn take_number<F: Future<Output = Answer>>(
    call: impl Fn(Request) -> F,
) -> Result<u64, Refusal> {
    match call(Request::Shard(ERRANDS_SHARD, ShardOp::Saving(SavingOp::TakeNumber))).await? {
        Outcome::Numbers(numbers) if let [number] = numbers[..] => Ok(number),
        _ => Err(Refusal::Invalid("the catalog gave no number".into())),
    }
}

impl Saving {
    pub fn heap_bytes(&self) -> usize {
        self.earlier.values().map(|names| 24 * names.len()).sum::<usize>()
            + self.thinned.heap_bytes()
    }
}

impl Shard {
    pub(super) fn apply_saving(
        &mut self,
        sender: Option<Incarnation>,
        op: SavingOp,
        output: &mut Output,
    ) -> Answer {
        match op {
            SavingOp::TakeNumber => return Ok(Outcome::Numbers(vec![output.version])),
            SavingOp::Number { dir, number } => {
                if let Some(empty) = self.dirs.get_mut(&dir).filter(|it| it.entries.is_empty()) {
                    empty.info.number = number;
                    self.touched.push(dir);
                }
            }
            SavingOp::Link(parts) => {
                let linked = self.dispatch(sender, parts.0, output)?;
                self.add_errand(parts.1, output.version);
                return Ok(linked);
            }
            SavingOp::Add(errands) => {
                errands.into_iter().for_each(|errand| self.add_errand(errand, output.version))
            }
            SavingOp::MakeSure { path, number } => {
                let is_it = |errand: &&mut Errand| errand.number == number && errand.path == path;
                for errand in self.errands.0.values_mut().rev().filter(is_it) {
                    if let Action::NewFolder(folder) = &mut errand.action {
                        folder.is_sure = true;
                    }
                }
            }
            SavingOp::Bring { path, number, key } => {
                for (&id, errand) in &self.errands.0 {
                    if (errand.number, &errand.path) == (number, &path)
                        && matches!(errand.action, Action::NewFolder(_))
                    {
                        self.saving.earlier.entry(id).or_default().insert(key);
                    }
                }
            }
            SavingOp::RaiseFloor { dir, number } => {
                if let Some(parent) = self.dirs.get_mut(&dir) {
                    parent.info.floor = number.max(parent.info.floor);
                    self.touched.push(dir);
                }
            }
            SavingOp::Report { save_to, saved, mut done, missed, fingerprints } => {
                for id in missed {
                    let errand =
                        self.errands.0.get(&id).filter(|it| it.save_to == save_to).cloned();
                    done.extend(errand.is_some_and(|it| self.miss_copy(&it, output)).then_some(id));
                }
                self.report(&save_to, saved, &fingerprints, done, output)
            }
            SavingOp::Review { id, seen, listed, joined } => {
                if let Some(Errand { action: Action::NewFolder(folder), .. }) =
                    self.errands.0.get_mut(&id)
                    && folder.seen.reviews + 1 == seen.reviews
                {
                    folder.seen = seen;
                    let earlier = self.saving.earlier.entry(id).or_default();
                    earlier.extend(listed);
                    joined.iter().for_each(|name| _ = earlier.remove(name));
                }
            }
            SavingOp::Withhold(ids) => {
                for id in ids {
                    let is_kept = self.place(id).is_some_and(|(.., entry)| {
                        entry.file().is_some_and(|it| it.current.id != id)
                    });
                    if is_kept && self.debt_of(id).is_none() {
                        self.edit(id, output, |generation| generation.saved = true);
                    }
                }
            }
            SavingOp::Thin(by, names) => self.saving.thinned.note_in_edition_4(by, names),
            SavingOp::EndThinning { by, is_retry, edited } => {
                self.saving.thinned.end_in_edition_4(by, is_retry, edited, &self.rules.pipeline)
            }
            SavingOp::BeginRemovals { remover, path, store } => {
                self.saving.thinned.begin((sender.ok_or(Refusal::Retired)?, remover), path, store)
            }
            SavingOp::EndRemovals { remover } => {
                self.saving.thinned.end((sender.ok_or(Refusal::Retired)?, remover));
                self.drop_needless_last_names();
            }
            SavingOp::LastNames { store, keys } => {
                self.saving.thinned.last_names.entry(store).or_default().extend(keys);
                self.drop_needless_last_names();
            }
            SavingOp::Overtake(id) => self.overtake(id, output),
            SavingOp::Excuse(top) => {
                let lost = Vec::from_iter(self.lost_debts().filter(|it| it.path.is_within(&top)));
                lost.iter().for_each(|file| self.overtake(file.generation.id, output));
            }
            SavingOp::Forgive(id, path) => {
                if self.owed(id).is_some_and(|it| it.left_at.is_some() && it.path == path) {
                    self.settle(id, None, output);
                }
            }
            SavingOp::GiveUp(top) => {
                let stores = self.give_up_stores(&top);
                // The index leaves out those that have been overtaken.
                let nameless = self.dirs.get(&self.nameless()).map(|dir| dir.entries.whole());
                let nameless = nameless.into_iter().flat_map(|entries| entries.values());
                let overtaken = nameless.filter_map(|it| self.owed(it.file()?.current.id));
                let lost = overtaken.filter(|it| it.is_overtaken && it.generation.is_lost());
                let lost = lost.chain(self.lost_debts()).filter(|it| it.left_at.is_some());
                let lost = Vec::from_iter(lost.filter(|it| it.path.is_within(&top)));
                lost.iter().for_each(|file| self.settle(file.generation.id, None, output));
                return Ok(Outcome::Cleared { count: lost.len() as u64 + stores, subdirs: None });
            }
            SavingOp::Reached { save_to, site } => {
                self.saving.targets.insert(save_to, site);
            }
        }
        Ok(Outcome::Done)
    }

    fn overtake(&mut self, id: GenId, output: &mut Output) {
        if let Some(OwedFile { path, number, left_at: Some(left_at), .. }) = self.owed(id) {
            let owed_at = OwedAt { path, number, left_at, is_overtaken: true };
            self.edit(id, output, |generation| generation.rare.owed_at = Some(owed_at.into()));
        }
    }

    fn report(
        &mut self,
        save_to: &str,
        saved: Vec<(GenId, u64)>,
        fingerprints: &[Fingerprint],
        done: Vec<ErrandId>,
        output: &mut Output,
    ) {
        for id in done {
            if self.errands.0.get(&id).is_some_and(|errand| errand.save_to == save_to) {
                self.errands.0.remove(&id);
                self.saving.earlier.remove(&id);
            }
        }
        self.drop_needless_last_names();
        for (nth, (id, version)) in saved.into_iter().enumerate() {
            let debt = self.debt_of(id).filter(|_| self.elsewhere(id).is_none());
            if debt.is_some_and(|(_, entry, it)| entry.version == version && it.save_to == save_to)
            {
                self.settle(id, fingerprints.get(nth).copied(), output);
            }
        }
    }

    pub fn answer_saver(&self, query: &SavingQuery) -> Outcome {
        match query {
            SavingQuery::Call => Outcome::Done,
            SavingQuery::Store { top, version, first, after } => Outcome::Pages(
                self.store_pages(*top, *version, (*first, after.clone())).unwrap_or_default(),
            ),
            SavingQuery::Debts { save_to } => Outcome::Debts(Box::new(self.debts(save_to))),
            SavingQuery::Earlier(id) => Outcome::Numbers(
                self.saving.earlier.get(id).into_iter().flatten().copied().collect(),
            ),
            SavingQuery::Unsaved { top } => Outcome::Unsaved(self.unsaved(top)),
            SavingQuery::Doubtful { top, started_at } => Outcome::Doubtful {
                dirs: self.doubtful_within(top, *started_at),
                reformed_ns: self.reformed_ns,
            },
            SavingQuery::LeafMakers => {
                let errands = self.leaf_makers().into_iter().map(|it| ((0, 0), it)).collect();
                Outcome::Debts(Box::new(Debts { errands, ..Debts::default() }))
            }
            SavingQuery::Unsure { top, own } => {
                let stores = self.unsure_stores(*own).filter(|(path, _)| path.is_within(top));
                let mirror = |(path, store): (&Name, _)| {
                    ((0, 0), Errand::new(path.clone(), 0, Action::Mirror { store }))
                };
                let errands = BTreeSet::from_iter(stores).into_iter().map(mirror).collect();
                Outcome::Debts(Box::new(Debts { errands, ..Debts::default() }))
            }
            SavingQuery::LastNames(store) => Outcome::Numbers(
                self.saving.thinned.last_names.get(store).into_iter().flatten().copied().collect(),
            ),
            SavingQuery::LeftBy(last) => {
                let errands = self.left_by(*last).into_iter().map(|it| ((0, 0), it)).collect();
                Outcome::Debts(Box::new(Debts { errands, ..Debts::default() }))
            }
            SavingQuery::Withdrawals { save_to, subjects } => {
                let mut subjects = subjects.clone();
                let asked_for = self.errands.0.iter().filter(|(_, it)| {
                    it.is_withdrawal()
                        && it.save_to == *save_to
                        && it.subject().is_some_and(|it| subjects.remove(&it))
                });
                let errands = asked_for.map(|(&id, it)| (id, it.clone())).collect();
                Outcome::Debts(Box::new(Debts { errands, ..Debts::default() }))
            }
        }
    }

    /// Whether the saver has anything to do here.
    pub(super) fn needs_saver(&self) -> bool {
        self.index.unsaved.first().is_some_and(|first| !first.is_lost)
            || self.errands.0.values().any(|errand| !errand.is_dormant())
            || self.store_debts().any(|it| !it.is_lost)
    }

    /// What counts as unsaved beside files.
    pub(super) fn other_debts(&self) -> usize {
        let errands = self.errands.0.values().filter(|errand| errand.is_owed());
        self.moves.open.len() + errands.count() + self.store_debts().count()
    }

    fn owed(&self, id: GenId) -> Option<OwedFile> {
        let (dir, entry, debt) = self.debt_of(id)?;
        let generation = entry.generation(id)?.clone();
        Some(OwedFile {
            path: debt.path,
            number: debt.number,
            left_at: debt.left_at,
            is_overtaken: debt.is_overtaken,
            dir,
            inode: entry.inode,
            version: entry.version,
            meta: generation.rare.former.as_ref().map_or(entry.meta, |former| former.meta),
            generation,
        })
    }

    fn lost_debts(&self) -> impl Iterator<Item = OwedFile> {
        let lost = self.index.unsaved.range(Owing::first(true, 0)..);
        lost.filter_map(|owing| self.owed(owing.id))
    }

    fn debts(&self, save_to: &str) -> Debts {
        let target = target_key(save_to);
        let owing = |is_lost| {
            let from_first = self.index.unsaved.range(Owing::first(is_lost, target)..);
            from_first.take_while(move |it| (it.is_lost, it.target) == (is_lost, target))
        };
        let mut files =
            Vec::from_iter(owing(false).filter_map(|it| self.owed(it.id)).take(MOST_LISTED));
        let files_end = files.get(MOST_LISTED - 1).map(OwedFile::rank);
        let deleted = owing(true).filter(|it| it.left_at != u64::MAX);
        files.extend(deleted.filter_map(|it| self.owed(it.id)));

        let errands = self.errands.0.iter().filter(|(_, errand)| errand.save_to == save_to);
        // Debts of any rank may depend on these.
        let (all_listed, mut errands): (Vec<_>, Vec<_>) = errands.partition(|(_, errand)| {
            matches!(errand.action, Action::NewFolder(folder) if folder.seen.reviews > 0)
                || matches!(errand.action, Action::Carry { .. })
        });
        errands.sort_by_key(|(_, errand)| errand.rank());
        errands.truncate(MOST_LISTED);
        let errands_end = errands.get(MOST_LISTED - 1).map(|(_, errand)| errand.rank());
        let departures = self.errands.0.values().filter_map(|errand| match &errand.action {
            Action::Carry { from, .. } if from.save_to == save_to && !from.is_protected => {
                Some(from.clone())
            }
            _ => None,
        });
        let arrivals = self.errands.0.values();
        let arrivals = arrivals
            .filter(|it| matches!(it.action, Action::Carry { .. }) && it.save_to != save_to);
        Debts {
            files,
            arrivals: arrivals.map(|it| (it.path.clone(), it.rank())).collect(),
            departures: departures.collect(),
            rules_version: self.rules.version,
            errands: errands
                .into_iter()
                .chain(all_listed)
                .map(|(&id, it)| (id, it.clone()))
                .collect(),
            horizon: files_end.into_iter().chain(errands_end).min(),
            has_moves: !self.moves.open.is_empty(),
            site: self.saving.targets.get(save_to).cloned(),
            stores: self.owed_stores(save_to),
        }
    }

    fn unsaved(&self, top: &Name) -> Unsaved {
        // One that is owed under a path that it has left may be owed under its own as well.
        let is_within = |file: &OwedFile| {
            file.path.is_within(top)
                || !file.generation.saved
                    && (self.path_of(file.generation.id))
                        .is_some_and(|it| it.is_within(top) && self.save_to(&it).is_some())
        };
        let is_mirror_above =
            |it: &Errand| matches!(it.action, Action::Mirror { .. }) && top.is_within(&it.path);
        let held = self.index.unsaved.range(..Owing::first(true, 0));
        let mut errands = self.errands.0.values().filter(|errand| errand.is_owed());
        let stores =
            || self.store_debts().filter(|it| it.path.is_within(top) || top.is_within(it.path));
        let lost_store = stores().find(|it| it.is_lost).map(|it| (it.path.clone(), it.is_deleted));
        Unsaved {
            is_owed: errands.any(|it| it.path.is_within(top) || is_mirror_above(it))
                || self.saving.thinned.is_open(top)
                || stores().any(|it| !it.is_lost)
                || held.filter_map(|it| self.owed(it.id)).any(|file| is_within(&file)),
            lost: (self.lost_debts().find(is_within))
                .map(|it| (it.path, it.left_at.is_some()))
                .or(lost_store),
            moves: self.moves.open.keys().cloned().collect(),
            arrived_at: self.saving.arrived_at,
        }
    }
}
