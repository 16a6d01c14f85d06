//! A store's versions: committing one, keeping the last until then, and going back to it.

use std::collections::BTreeSet;
use weir_proto::shard_types::LastVersion;

use crate::shard::{Dir, Shard};
use crate::{
    Answer, DirId, Entries, Entry, GenId, Generation, Kind, Mark, Name, Outcome, Refusal, State,
    Sum,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Writer;

impl Shard {
    pub(super) fn folders_of(&self, top: DirId) -> Vec<(DirId, Name, Entries)> {
        self.tree(top).into_iter().map(|(dir, path)| (dir, path, self.entries(dir))).collect()
    }

    /// Comes before a store that is committed or freed ceases to be so.
    pub(super) fn keep_last_version(&mut self, top: DirId, whole: &Generation) {
        let meta = self.store_entry(top).map(|(.., entry)| entry.meta).unwrap_or_default();
        let last = matches!(whole.state, State::Committed(_)).then(|| LastVersion {
            whole: whole.clone(),
            meta,
            folders: self.folders_of(top),
        });
        self.stores.held.extend(last.iter().flat_map(LastVersion::files));
        if let Ok(record) = self.record(top) {
            (record.has_changed, record.last) = (last.is_none(), last.map(Box::new));
        }
    }

    fn release_last_version(&mut self, top: DirId, output: &mut Output) {
        let last = self.record(top).ok().and_then(|record| record.last.take());
        for file in last.iter().flat_map(|last| last.files()) {
            self.stores.held.remove(&file);
            if let Some((_, name)) = self.places.get(file).filter(|it| it.0 == self.nameless()) {
                self.drop_if_settled(&name, output);
            }
        }
    }

    pub(super) fn commit_store(&mut self, top: DirId, whole: &mut Generation, output: &mut Output) {
        let survey = self.survey(top, whole.id);
        let Ok(record) = self.record(top) else { return };
        match &record.last {
            // Its task has only locked it, so its readers go on, and it is no new match.
            Some(last) if !record.has_changed => {
                let read_by =
                    [&whole.read_by, &last.whole.read_by][usize::from(whole.id != last.whole.id)];
                *whole = Generation { read_by: read_by.clone(), ..last.whole.clone() };
            }
            _ => {
                record.version = output.version;
                whole.signature = whole.task().map(|task| task.signature());
                survey.mark.inspect(|mark| _ = Mark::add(&mut whole.rare.incomplete, mark));
            }
        }
        let version = record.version;
        whole.state = State::Committed(Sum { bytes: survey.bytes, crc: 0 });
        (whole.author, whole.holders) = (None, survey.holders);
        self.release_last_version(top, output);
        for (dir, _) in self.tree(top) {
            let part = self.dirs.get_mut(&dir).and_then(|it| it.info.times.lineage.store.as_mut());
            if part.is_some_and(|part| std::mem::replace(&mut part.version, version) != version) {
                self.touched.push(dir);
            }
        }
    }

    pub(super) fn accept_store(&mut self, top: DirId, output: &mut Output) -> Result<(), Refusal> {
        let mut whole = self.stand_in(top).ok_or(Refusal::NotFound)?;
        let has_freed_file = self.has_freed_file(top);
        let (path, record) = (self.summary(top).0.path, self.record(top)?);
        if whole.state.sum().is_some() {
            return Ok(());
        } else if !record.authors.is_empty() || record.unsound.growing > 0 {
            return Err(Refusal::Busy { home: whole.id.home });
        } else if record.unsound.failed > 0 {
            return Err(Refusal::Invalid("a file in it has failed".into()));
        } else if has_freed_file {
            return Err(Refusal::Invalid(super::PARTLY_FREED.into()));
        } else if record.last.is_some() && record.has_changed && !record.failures.is_empty() {
            let why = "that would destroy its last committed version; `weir salvage --restore` puts that back";
            return Err(Refusal::Invalid(why.into()));
        } else if !std::mem::take(&mut record.failures).is_empty() && record.has_changed {
            let line = format!("{path:?} is only the part that survived its writer's failure");
            Mark::add(&mut whole.rare.incomplete, &Mark::of(&line));
        }
        self.commit_store(top, &mut whole, output);
        self.set_stand_in(top, whole, output);
        Ok(())
    }

    pub(super) fn restore_store(
        &mut self,
        top: DirId,
        retry: Option<(Writer, GenId)>,
        output: &mut Output,
    ) -> Answer {
        let (dir, name, entry) = self.store_entry(top).ok_or(Refusal::Changed)?;
        let (record, mut whole) = (self.record(top)?, *entry.store.ok_or(Refusal::Changed)?);
        let is_retried = |(task, _): &(Option<crate::Attempt>, _)| {
            retry.is_none_or(|((by, _), _)| task.is_some_and(|it| it.precedes(by)))
        };
        if !matches!(whole.state, State::Failed(_)) || !record.failures.iter().all(is_retried) {
            return Err(Refusal::Changed);
        } else if !record.authors.is_empty() || record.unsound.growing > 0 {
            return Err(Refusal::Busy { home: whole.id.home });
        }
        if record.last.is_none() && retry.is_none() {
            return Err(Refusal::NotFound);
        }
        (record.failures, record.has_changed) = (Vec::new(), false);
        let last = record.last.take();
        self.put_back(top, last.as_deref(), output)?;
        if last.is_none() {
            self.date(dir, output);
            self.put(dir, &name, None, output);
            return self.drop_dir(top, output).map(|()| Outcome::Done);
        }
        self.record(top)?.last = last;
        self.commit_store(top, &mut whole, output);
        self.set_stand_in(top, whole, output);
        match retry {
            Some((author, id)) => self.begin_version(top, author, id, None, output),
            None => self.entry(dir, &name).map(Outcome::Entry),
        }
    }

    /// Leaves a store with the names of its `last` version, or with none.
    fn put_back(
        &mut self,
        top: DirId,
        last: Option<&LastVersion>,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let folders = last.map_or(&[][..], |last| &last.folders);
        let staying = BTreeSet::from_iter(folders.iter().skip(1).map(|it| it.0).chain([top]));
        // The files of the last version go among the nameless, wherever they are by now.
        for (dir, _) in self.tree(top) {
            self.rewrite_folder(dir, output, |_, _| None);
            if !staying.contains(&dir) {
                self.replacements.remove(&dir);
                self.drop_dir(dir, output)?;
            }
        }
        let top_path = self.summary(top).0.path;
        for (dir, below, entries) in folders {
            // A store that was removed and made again has another top.
            let dir = if below.is_empty() { top } else { *dir };
            if dir != top {
                self.make_store_dir(dir, top, Dir::at(top_path.join(below)).info)?;
                self.set_path(dir, top_path.join(below), 0, output)?;
            }
            let first_change = output.changes.len();
            for (name, mut entry) in entries.iter() {
                if let Kind::File(file) = &mut entry.kind
                    && let Some((nameless, held_as, held)) = self.place(file.current.id)
                    && let Kind::File(held) = held.kind
                {
                    self.put(nameless, &held_as, None, output);
                    file.current = Generation { saved: file.current.saved, ..held.current };
                }
                self.put(dir, &name, Some(entry), output);
                output.changes.truncate(first_change);
            }
            self.date(dir, output);
            self.publish_whole(dir, first_change, output);
        }
        Ok(())
    }

    /// Gives a new store, made in place or moved there, the last version of the one that its maker has removed.
    pub(super) fn succeed_removed(&mut self, top: DirId) {
        let (records, new) = (&self.stores.records, &self.stores.records[&top]);
        let is_it = |old: &&DirId| {
            let old = &records[old];
            old.place == new.place
                && old.authors == new.authors
                && !old.authors.is_empty()
                && new.version == 0
        };
        let Some(&old) = self.stores.nameless.iter().find(is_it) else { return };
        self.stores.nameless.remove(&old);
        let owed = self.stores.owed.remove(&old);
        self.stores.owed.extend(owed.map(|path| (top, path)));
        if let Some((old, new)) = self.stores.records.remove(&old).zip(self.record(top).ok()) {
            (new.version, new.last, new.saved) = (old.version, old.last, old.saved);
        }
    }

    /// For a store that has lost its name. Its last version stays while that is owed to `save_to`, or its writer may
    /// yet fail. Then the store comes back as a failed one, whose stand-in this gives.
    pub(super) fn end_nameless(&mut self, top: DirId, output: &mut Output) -> Option<Generation> {
        let record = self.stores.records.get(&top)?;
        let (dir, name) = record.place.clone();
        let path = self.summary(dir).0.path.join(&name);
        let is_writers = |task| self.writes_store(&path, task);
        let was_nameless = self.stores.nameless.contains(&top);
        let has_failed =
            was_nameless && record.failures.iter().any(|it| it.0.is_some_and(is_writers));
        if let Some(last) = record.last.as_ref().filter(|_| has_failed)
            && self.vacancy(dir, &name, false) == Ok(None)
            && self.store_around(dir).is_none()
        {
            let whole =
                Generation { state: State::Growing, holders: Vec::new(), ..last.whole.clone() };
            let (inode, meta, kind) = (self.new_inode(output), last.meta, Kind::Dir(top));
            let entry = Entry { inode, version: 0, meta, kind, maker: None, store: None };
            self.make_store_dir(top, top, Dir::at(path).info).ok()?;
            self.stores.nameless.remove(&top);
            self.put(dir, &name, Some(entry.with_store(whole.clone())), output);
            return Some(whole);
        }
        let is_at_work = record.authors.iter().any(|&(task, _)| is_writers(task));
        let is_owed = self
            .stores
            .owed
            .get(&top)
            .is_some_and(|it| self.rules.pipeline.store_saved_to(it).is_some());
        if record.last.is_some() && (is_at_work || is_owed) {
            self.record(top).ok()?.failures.clear();
            self.stores.nameless.insert(top);
        } else {
            self.release_last_version(top, output);
            self.stores.records.remove(&top);
            self.stores.nameless.remove(&top);
            self.stores.owed.remove(&top);
        }
        None
    }
}
