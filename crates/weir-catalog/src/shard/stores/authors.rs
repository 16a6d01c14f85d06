//! Who may make and change a store, and what each one's end means for it.

use weir_proto::shard_types::Writer;
use weir_rules::DirCommit;

use super::PARTLY_FREED;
use crate::shard::{Dir, Shard, places};
use crate::{
    Answer, Attempt, Author, DirId, DirInfo, Entry, GenId, Generation, InStore, Incarnation, Kind,
    MadeFrom, Mark, Name, NewStoreFolder, Outcome, Refusal, Shape, State,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Unsound;
use weir_proto::shard_types::{Record, failure};

fn new_stand_in(id: GenId, author: Option<Writer>) -> Generation {
    Generation::growing(id, Shape::default(), author.map(|(task, _)| Author::Task(task)))
}

impl Shard {
    /// A store that has been moved to a path with no such rule is anybody's.
    pub(super) fn writes_store(&self, path: &Name, task: Attempt) -> bool {
        let rule = self.rules.pipeline.rule_of_store(path);
        rule.and_then(|rule| rule.writer.as_deref()).is_none_or(|step| task.is_of(step))
    }

    pub(super) fn make_store_folder(
        &mut self,
        sender: Incarnation,
        NewStoreFolder { dir, name, meta, child, made_at, maker, id }: NewStoreFolder,
        output: &mut Output,
    ) -> Answer {
        if self.vacancy(dir, &name, true)?.is_some() {
            return Err(Refusal::Exists);
        }
        self.will_add_to_store(dir)?;
        let (around, path) = (self.store_around(dir), self.dir(dir)?.info.path.join(&name));
        let author = maker.filter(|&it| self.writes_store(&path, it)).map(|it| (it, sender));
        let info = DirInfo { made_at, maker, ..Dir::at(path).info };
        self.make_store_dir(child, around.unwrap_or(child), info)?;
        self.date(dir, output);
        let (inode, kind) = (self.new_inode(output), Kind::Dir(child));
        let mut entry = Entry { inode, version: 0, meta, kind, maker: None, store: None };
        if around.is_none() {
            let record = Record::new((dir, name.clone()), author, Unsound::default());
            self.stores.records.insert(child, record);
            self.succeed_removed(child);
            entry = entry.with_store(new_stand_in(id, author));
        }
        self.enter(dir, &name, entry, output)
    }

    pub(super) fn make_store_dir(
        &mut self,
        dir: DirId,
        top: DirId,
        mut info: DirInfo,
    ) -> Result<(), Refusal> {
        info.times.lineage.store = Some(Box::new(InStore { top, version: 0, head: None }));
        self.make_dir(dir, info)
    }

    pub(super) fn adopt_folder(
        &mut self,
        (dir, name): (DirId, Name),
        top: DirId,
        id: GenId,
        author: Option<Writer>,
        output: &mut Output,
    ) -> Answer {
        let entry = self.entry(dir, &name)?;
        if entry.kind != Kind::Dir(top) || self.is_leaving(dir, &name) {
            return Err(Refusal::Changed);
        }
        let (tree, mut unsound) = (self.tree(top), Unsound::default());
        for (dir, _) in &tree {
            let found = self.dirs.get(dir).filter(|it| it.info.store().is_none());
            let entries = &found.ok_or(Refusal::CrossShard)?.entries;
            if entries.iter().any(|(name, _)| self.is_leaving(*dir, &name)) {
                return Err(Refusal::Changed);
            }
            entries.iter().for_each(|(_, entry)| unsound.count(Some(&entry), 1));
        }
        for (dir, _) in tree {
            let part = Box::new(InStore { top, version: 0, head: None });
            self.dirs.entry(dir).and_modify(|it| it.info.times.lineage.store = Some(part));
            self.touched.push(dir);
        }
        self.stores.records.insert(top, Record::new((dir, name.clone()), author, unsound));
        self.enter(dir, &name, entry.with_store(new_stand_in(id, author)), output)
    }

    pub(super) fn begin_version(
        &mut self,
        top: DirId,
        author @ (by, _): Writer,
        id: GenId,
        seen: Option<u64>,
        output: &mut Output,
    ) -> Answer {
        let mut whole = self.stand_in(top).ok_or(Refusal::NotFound)?;
        let (info, is_empty) = self.summary(top);
        let is_writer = self.writes_store(&info.path, by);
        let rule = self.rules.pipeline.rule_of_store(&info.path);
        let is_shared = is_writer
            && rule.is_some_and(|rule| rule.commit != DirCommit::Maker)
            && whole.task().is_none_or(|last| last.step == by.step);
        let record = &self.stores.records[&top];
        let is_repeated = |task: &Option<Attempt>| task.is_some_and(|it| it.precedes(by));
        let is_at_rest = record.authors.is_empty() && record.unsound.growing == 0;
        let starts_afresh = is_writer && is_empty && is_at_rest;
        let is_unclaimed = info.head().is_some_and(crate::Head::is_unclaimed);
        // Its writer's version is a new match, and has been read by nobody.
        let is_new = is_writer
            && !record.has_author(by)
            && (whole.state != State::Growing
                || record.last.as_ref().is_some_and(|it| it.whole.id == whole.id));
        match &whole.state {
            State::Growing if whole.task() == Some(by) => {}
            _ if record.has_author(by) => {}
            _ if seen.is_some_and(|seen| seen != record.version) => return Err(Refusal::Changed),
            State::Freed(_) if !is_writer => return Err(Refusal::Changed),
            State::Committed(_) | State::Freed(_) => {
                self.keep_last_version(top, &whole);
                (whole.state, whole.holders, whole.signature) = (State::Growing, Vec::new(), None);
            }
            _ if is_shared || starts_afresh || is_writer && is_unclaimed => {}
            State::Failed(failure) if !record.failures.iter().all(|it| is_repeated(&it.0)) => {
                return Err(Refusal::AlreadyFailed(failure.clone()));
            }
            State::Failed(_) => {}
            State::Growing => {
                let home = record.authors.first().map_or(whole.id.home, |&(_, node)| node);
                return Err(Refusal::Busy { home });
            }
        }
        let record = self.record(top)?;
        record.failures.retain(|(task, _)| !starts_afresh && !is_repeated(task));
        if !record.authors.contains(&author) {
            record.authors.push(author);
        }
        if is_new {
            // The other tasks that fill it have had their inputs.
            let is_kept = is_shared && whole.state != State::Growing;
            let old = std::mem::replace(&mut whole, new_stand_in(id, None));
            if is_kept {
                (whole.made_from, whole.rare.incomplete) =
                    (old.made_from, old.rare.incomplete.clone());
            }
        }
        whole.author = Some(Author::Task(by));
        self.set_stand_in(top, whole, output);
        self.store_entry(top).map(|(.., entry)| Outcome::Entry(entry)).ok_or(Refusal::NotFound)
    }

    /// Refuses a task that has been counted as failed here, or whose beginning a re-formed shard has lost.
    pub(super) fn check_author(&self, top: DirId, by: Attempt) -> Result<(), Refusal> {
        let Some(record) = self.stores.records.get(&top) else { return Ok(()) };
        let is_named = self.store_entry(top).is_some();
        match record.failures.iter().find(|(task, _)| task.is_none_or(|it| it == by)) {
            Some((_, failure)) if is_named => Err(Refusal::AlreadyFailed(failure.clone())),
            _ if is_named
                && record.unsound.failed > 0
                && record.failures.is_empty()
                && record.authors.iter().all(|&(author, _)| author == by) =>
            {
                Err(Refusal::Invalid("a file in it has failed".into()))
            }
            _ if is_named
                && record.last.is_none()
                && record.authors.iter().all(|&(author, _)| author == by)
                && self.has_freed_file(top) =>
            {
                Err(Refusal::Invalid(PARTLY_FREED.into()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn has_growing_file(&self, top: DirId, by: Attempt, home: Incarnation) -> bool {
        let first = places::key(GenId { home, serial: 0 });
        let ids = self.places.ids_from(&first);
        let is_it = |id: GenId| {
            let is_growing = |it: Generation| it.state == State::Growing && it.task() == Some(by);
            self.places.get(id).is_some_and(|(dir, _)| self.store_around(dir) == Some(top))
                && self.generation(id).is_some_and(is_growing)
        };
        self.stores.records.get(&top).is_some_and(|it| it.unsound.growing > 0)
            && ids.take_while(|id| id.home == home).any(is_it)
    }

    /// Gives the stand-in what a file gets from its task: the inputs that it frees, and what they lacked.
    pub(super) fn note_inputs(
        &mut self,
        top: DirId,
        by: Attempt,
        (made_from, mark): (Vec<MadeFrom>, Option<Mark>),
        output: &mut Output,
    ) {
        let is_author = self.record(top).is_ok_and(|record| record.has_author(by));
        if let Some(mut whole) = self.stand_in(top).filter(|_| is_author) {
            whole.made_from.extend(made_from);
            whole.made_from.sort_unstable();
            whole.made_from.dedup();
            mark.inspect(|mark| _ = Mark::add(&mut whole.rare.incomplete, mark));
            self.set_stand_in(top, whole, output);
        }
    }

    pub(super) fn fail_store(
        &mut self,
        top: DirId,
        by: Option<Attempt>,
        cause: String,
        output: &mut Output,
    ) {
        let whole = self.stand_in(top);
        match (by, whole) {
            (Some(by), _) if self.record(top).is_ok_and(|it| it.has_author(by)) => {}
            (None, Some(whole)) if whole.state.sum().is_some() => {
                self.keep_last_version(top, &whole);
                let (state, holders) = (State::Growing, Vec::new());
                self.set_stand_in(top, Generation { state, holders, ..whole }, output);
            }
            (None, Some(_)) => {}
            _ => return,
        }
        self.record(top).into_iter().for_each(|it| it.fail(by, failure(cause.clone(), output)));
    }

    /// Fails the versions of the tasks for which `cause` gives one.
    pub(in crate::shard) fn fail_authors(
        &mut self,
        output: &mut Output,
        cause: impl Fn(&Self, Attempt, Incarnation) -> Option<String>,
    ) {
        let mut lost = Vec::new();
        for (&top, record) in &self.stores.records {
            let authors = record.authors.iter();
            lost.extend(authors.filter_map(|&(by, node)| Some((top, by, cause(self, by, node)?))));
        }
        for (top, by, cause) in lost {
            self.fail_store(top, Some(by), cause, output);
        }
    }

    /// The stores that the earlier attempts of a task have failed by themselves, with their paths and the last of those.
    pub(in crate::shard) fn stores_left_by(&self, retry: Attempt) -> Vec<(DirId, Name, Attempt)> {
        let left = self.stores.records.iter().filter_map(|(&top, record)| {
            let mut tasks = record.failures.iter().filter_map(|&(task, _)| task);
            let task = tasks.rfind(|it| it.precedes(retry))?;
            Some((top, self.dirs.get(&top)?.info.path.clone(), task))
        });
        left.collect()
    }
}
