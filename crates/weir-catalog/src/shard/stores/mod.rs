//! The one decision about a store: it commits, or it fails.
//!
//! A task *begins* a version before its first change, and *seals* it once it has exited 0. The store commits in the entry
//! after which no task is at work in it, all its files are committed and its rule is met. For an attempt of `weir work`
//! that is the commit of its last file, which follows its logged success even if its node is lost.

mod authors;
mod saving;
mod tree;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use weir_proto::shard_types::{Record, failure};

use serde::{Deserialize, Serialize};
use weir_rules::{DirCommit, Keep};

use super::Shard;
use crate::{
    Answer, Author, DirId, Entry, GenId, Generation, Head, Incarnation, Kind, Name, Outcome,
    Refusal, Rename, ShardOp, State, StoreOp,
};
use weir_proto::output::Output;

/// A record with its stand-in's head, and a file that a last version holds.
const RECORD_BYTES: usize = 512;
const HELD_BYTES: usize = 160;

const PARTLY_FREED: &str = "a file in it has been freed; remove the store, and write it anew";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stores {
    /// By their tops.
    records: BTreeMap<DirId, Record>,
    /// The files of all last versions. Those that lose their names stay among the nameless.
    held: BTreeSet<GenId>,
    /// The paths under which their committed versions are yet to be saved.
    owed: BTreeMap<DirId, Name>,
    /// Those that have lost their names.
    nameless: BTreeSet<DirId>,
    /// Those whose records the command being applied has changed.
    #[serde(skip)]
    touched: Vec<DirId>,
}

impl Stores {
    pub fn holds(&self, file: GenId) -> bool {
        self.held.contains(&file)
    }

    pub fn heap_bytes(&self) -> usize {
        self.records.len() * RECORD_BYTES + self.held.len() * HELD_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn owes_any(&self) -> bool {
        !self.owed.is_empty()
    }

    pub fn touch_all(&mut self) {
        self.touched.extend(self.records.keys());
    }

    /// Follows the change of a name in a directory, which may be a folder of the store `around`.
    pub fn follow_name(
        &mut self,
        (dir, name): (DirId, &Name),
        around: Option<DirId>,
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        for entry in old.into_iter().chain(new).filter(|it| it.store.is_some()) {
            if let Kind::Dir(top) = entry.kind
                && let Some(record) = self.records.get_mut(&top)
            {
                record.place = (dir, name.clone());
                self.touched.push(top);
            }
        }
        let Some((top, record)) = around.and_then(|top| Some((top, self.records.get_mut(&top)?)))
        else {
            return;
        };
        record.unsound.count(old, -1);
        record.unsound.count(new, 1);
        // Its task has sealed the store, so nothing else will tell of that task's failure.
        if let Some((old, new)) = old.and_then(Entry::member).zip(new.and_then(Entry::member))
            && let (State::Growing, State::Failed(failure)) = (&old.state, &new.state)
            && let Some(task) = new.task().filter(|&it| !record.has_author(it))
        {
            record.fail(Some(task), failure.clone());
            self.touched.push(top);
        }
    }
}

impl Shard {
    pub(super) fn apply_store(
        &mut self,
        sender: Incarnation,
        op: StoreOp,
        output: &mut Output,
    ) -> Answer {
        match op {
            StoreOp::Mkdir(folder) => return self.make_store_folder(sender, folder, output),
            StoreOp::Adopt { dir, name, top, id, author } => {
                return self.adopt_folder(
                    (dir, name),
                    top,
                    id,
                    author.map(|it| (it, sender)),
                    output,
                );
            }
            StoreOp::Begin { top, by, id, seen } => {
                return self.begin_version(top, (by, sender), id, seen, output);
            }
            StoreOp::Seal { top, by, too_soon, made_from, mark } => {
                self.check_author(top, by)?;
                self.note_inputs(top, by, (made_from, mark), output);
                if too_soon && !self.has_growing_file(top, by, sender) {
                    return Ok(Outcome::Settled(false));
                }
                self.record(top)
                    .into_iter()
                    .for_each(|it| it.authors.retain(|&it| it != (by, sender)));
            }
            StoreOp::Fail { top, by, cause } => self.fail_store(top, by, cause, output),
            StoreOp::Restore { top, retry } => {
                return self.restore_store(top, retry.map(|(by, id)| ((by, sender), id)), output);
            }
            StoreOp::Accept { top } => self.accept_store(top, output)?,
            StoreOp::Saved { top, version, path, save_to } => {
                self.note_saved(top, version, &path, &save_to)
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn store_around(&self, dir: DirId) -> Option<DirId> {
        Some(self.dirs.get(&dir)?.info.store()?.top)
    }

    /// A store's entry, unless it has lost its name.
    pub(super) fn store_entry(&self, top: DirId) -> Option<(DirId, Name, Entry)> {
        let (dir, name) = self.stores.records.get(&top)?.place.clone();
        let entry = self.entry(dir, &name).ok().filter(|it| it.kind == Kind::Dir(top))?;
        Some((dir, name, entry))
    }

    fn stand_in(&self, top: DirId) -> Option<Generation> {
        self.store_entry(top)?.2.store.map(|whole| *whole)
    }

    fn set_stand_in(&mut self, top: DirId, whole: Generation, output: &mut Output) {
        if let Some((dir, name, entry)) = self.store_entry(top)
            && entry.store() != Some(&whole)
        {
            self.put(dir, &name, Some(entry.with_store(whole)), output);
        }
    }

    fn record(&mut self, top: DirId) -> Result<&mut Record, Refusal> {
        self.stores.touched.push(top);
        self.stores.records.get_mut(&top).ok_or(Refusal::NotFound)
    }

    /// Comes before any command. A store's names change only under a version, and never cross its border.
    pub(super) fn guard_stores(
        &mut self,
        op: &ShardOp,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if self.stores.is_empty() {
            return Ok(());
        }
        match op {
            ShardOp::Create(create) if matches!(create.author, Some(Author::Remains(_))) => {
                self.will_take_from_store(create.dir, output)
            }
            ShardOp::Create(crate::Create { dir, .. })
            | ShardOp::Symlink { dir, .. }
            | ShardOp::MakePipe { dir, .. } => self.will_add_to_store(*dir)?,
            ShardOp::LinkDir { dir, .. } if self.store_around(*dir).is_some() => {
                return Err(Refusal::Changed);
            }
            ShardOp::Rename(Rename { from_dir, from, to_dir, .. }) => {
                let is_store = self.entry(*from_dir, from).is_ok_and(|it| it.store.is_some());
                if self.store_around(*from_dir) != self.store_around(*to_dir)
                    || is_store && to_dir.shard() != self.id
                {
                    return Err(Refusal::CrossShard);
                }
                self.will_add_to_store(*from_dir)?;
                self.will_add_to_store(*to_dir)?;
            }
            ShardOp::Unlink { dir, .. }
            | ShardOp::Retract { dir, .. }
            | ShardOp::UnlinkDir { dir, .. }
            | ShardOp::Leftover(crate::LeftoverOp::Spare { dir, .. }) => {
                self.will_take_from_store(*dir, output)
            }
            ShardOp::Clear { dir } => {
                if let Some(top) = self.store_around(*dir) {
                    self.fail_store(top, None, "`weir rm` has removed a part of it".into(), output);
                    self.note_store_change(*dir);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn will_add_to_store(&mut self, dir: DirId) -> Result<(), Refusal> {
        let Some(top) = self.store_around(dir) else { return Ok(()) };
        let is_open = self.stores.records.get(&top).is_some_and(|it| !it.authors.is_empty());
        match self.dir(top)?.info.head() {
            Some(head) if is_open || head.is_unclaimed() => {}
            Some(Head { state: State::Failed(failure), .. }) => {
                return Err(Refusal::AlreadyFailed(failure.clone()));
            }
            _ => return Err(Refusal::Changed),
        }
        self.note_store_change(dir);
        Ok(())
    }

    fn will_take_from_store(&mut self, dir: DirId, output: &mut Output) {
        let Some(top) = self.store_around(dir) else { return };
        let head = self.dirs.get(&top).and_then(|it| it.info.head());
        if head.is_some_and(|it| it.state.sum().is_some()) {
            self.fail_store(top, None, "a name has been removed from it".into(), output);
        }
        self.note_store_change(dir);
    }

    fn note_store_change(&mut self, id: DirId) {
        let part = self.dirs.get_mut(&id).and_then(|it| it.info.times.lineage.store.as_mut());
        let Some(part) = part else { return };
        if std::mem::take(&mut part.version) != 0 {
            self.touched.push(id);
        }
        self.stores.records.entry(part.top).and_modify(|it| it.has_changed = true);
    }

    /// Comes after a command, whose changes to these directories have been concluded.
    pub(super) fn conclude_stores(&mut self, dirs: &[DirId], output: &mut Output) {
        let is_idle =
            |top: &DirId| self.stores.records.get(top).is_some_and(|it| it.authors.is_empty());
        let around = dirs.iter().filter_map(|&dir| self.store_around(dir)).filter(is_idle);
        let mut tops = BTreeSet::from_iter(around);
        tops.extend(self.stores.touched.drain(..));
        for top in tops {
            self.conclude_store(top, output);
        }
        self.stores.touched.clear();
    }

    fn conclude_store(&mut self, top: DirId, output: &mut Output) {
        let Some(mut whole) = self.stand_in(top).or_else(|| self.end_nameless(top, output)) else {
            return;
        };
        if whole.state.sum().is_none() {
            self.succeed_removed(top);
            self.judge_store(top, &mut whole, output);
        }
        if let State::Committed(_) = whole.state {
            let is_lost = self.stores.records[&top].unsound.lost > 0;
            if is_lost != whole.is_lost() || whole.holders.iter().any(|&it| self.is_retired(it)) {
                whole.holders = self.survey(top, whole.id).holders;
            }
        }
        whole.saved = !self.owe_store(top, &whole);
        if self.is_read_by_all(top, &whole) {
            self.free_tree(top, &mut whole, output);
        }
        self.show_head(top, &whole);
        self.set_stand_in(top, whole, output);
    }

    fn judge_store(&mut self, top: DirId, whole: &mut Generation, output: &mut Output) {
        let (record, info) = (&self.stores.records[&top], self.summary(top).0);
        let is_met = match self.rules.pipeline.rule_of_store(&info.path) {
            Some(rule) if rule.commit != DirCommit::Maker => info.fired,
            _ => whole.author.is_some(),
        };
        let is_over = record.authors.is_empty() && record.unsound.growing == 0;
        if let Some((task, failure)) = record.failures.first() {
            whole.author = task.map(Author::Task);
            whole.state = State::Failed(failure.clone());
        } else if is_over && record.unsound.failed > 0 {
            if whole.state == State::Growing {
                whole.state = State::Failed(failure("a file in it has failed".into(), output));
            }
        } else if is_over && is_met && self.has_freed_file(top) {
            if whole.state == State::Growing {
                whole.state = State::Failed(failure(PARTLY_FREED.into(), output));
            }
        } else if is_over && is_met {
            self.commit_store(top, whole, output);
        } else {
            whole.state = State::Growing;
        }
    }

    fn is_read_by_all(&self, top: DirId, whole: &Generation) -> bool {
        let rule = || self.rules.pipeline.file_rule(&self.dirs.get(&top)?.info.path);
        whole.saved
            && matches!(whole.state, State::Committed(_))
            && !whole.read_by.is_empty()
            && rule().is_some_and(|rule| {
                rule.keep == Keep::UntilRead && rule.readers.iter().all(|it| whole.is_read_by(it))
            })
    }

    /// Frees a store whose `until` output has committed.
    pub(super) fn free_store(&mut self, entry: &Entry, output: &mut Output) {
        if let (&Kind::Dir(top), Some(mut whole)) = (&entry.kind, entry.store().cloned()) {
            self.free_tree(top, &mut whole, output);
            self.set_stand_in(top, whole, output);
        }
    }

    fn show_head(&mut self, top: DirId, whole: &Generation) {
        let version = self.stores.records[&top].version;
        let Some(info) = self.dirs.get_mut(&top).map(|dir| &mut dir.info) else { return };
        let incomplete = whole.rare.incomplete.clone().filter(|_| whole.state.sum().is_some());
        let head = Head {
            id: whole.id,
            state: whole.state.clone(),
            author: whole.task(),
            version,
            incomplete,
        };
        let rule = self.rules.pipeline.rule_of_store(&info.path);
        let fired = match rule.is_some_and(|rule| rule.commit == DirCommit::Maker) {
            true => head.state.sum().is_some(),
            false => info.fired || head.state.sum().is_some(),
        };
        if (info.head(), info.fired) != (Some(&head), fired)
            && let Some(part) = &mut info.times.lineage.store
        {
            (part.head, info.fired) = (Some(Box::new(head)), fired);
            self.touched.push(top);
        }
    }
}
