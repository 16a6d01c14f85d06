//! The commands that make, move and remove names.

use weir_rules::DirCommit;

use super::index::Judged;
use super::kept::Kept;
use super::legacy::as_meant;
use super::{Dir, Shard};
use crate::{
    Answer, Author, Create, DirId, DirInfo, Entry, File, GenId, Generation, Incarnation, Kind,
    Meta, MetaChange, Name, Outcome, Over, Refusal, Rename, RenameSource, ShardOp, State, Topic,
};
use weir_proto::change::Change;
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// Few enough that the leader is not kept from its other work for long.
const CLEARED_AT_ONCE: usize = 2048;

impl Shard {
    pub(super) fn make_dir(&mut self, dir: DirId, info: DirInfo) -> Result<(), Refusal> {
        if dir.shard() != self.id {
            return Err(Refusal::CrossShard);
        }
        self.dirs.entry(dir).or_insert_with(|| {
            self.content_bytes += info.path.len();
            Dir { info, ..Dir::default() }
        });
        self.touched.push(dir);
        Ok(())
    }

    /// A directory that is already gone is dropped again without complaint, so that an `rmdir`
    /// that was cut off between its halves can be repeated.
    pub(super) fn drop_dir(&mut self, dir: DirId, output: &mut Output) -> Result<(), Refusal> {
        self.check_thawed(dir)?;
        if dir == DirId::ROOT || self.dirs.get(&dir).is_some_and(|dir| !dir.entries.is_empty()) {
            return Err(Refusal::NotEmpty);
        }
        if let Some(dropped) = self.dirs.remove(&dir) {
            self.content_bytes -= dropped.content_bytes();
            self.splits.remove(dir);
            self.scans.leave(dir);
            self.index.unfired.remove(&dir);
            self.index.uncopied.remove(&dir);
            self.moves.placed_at.remove(&dir);
            self.dropped_at = output.version;
            output.changes.push((Topic::Dir(dir), Change::Info(DirInfo::default().into())));
        }
        Ok(())
    }

    /// Under a new path a directory and its files are judged afresh.
    pub(super) fn set_path(
        &mut self,
        id: DirId,
        path: Name,
        number: u64,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if self.dir(id)?.info.path == path {
            return Ok(());
        }
        let (entries, first_change) = (self.dir(id)?.entries.clone(), output.changes.len());
        let old = self.dir(id)?.info.clone();
        let [rule, new_rule] = [&old.path, &path].map(|path| self.rules.pipeline.dir_rule(path));
        let rule = rule.filter(|_| rule == new_rule && self.following.is(Since::FiringsLast));
        // A count is kept through a place with no rule, but never lowers that of another rule.
        let outlasts_rule = |&expected: &u64| {
            self.following.is(Since::FailuresOutlastFiles)
                && new_rule.is_none_or(
                    |new| matches!(new.commit, DirCommit::Files { count, .. } if count < expected),
                )
        };
        let expected_files =
            old.expected_files.filter(|expected| rule.is_some() || outlasts_rule(expected));
        // Its step's success is not to be had again.
        let stays_fired = old.fired && rule.is_some_and(|rule| rule.commit == DirCommit::Exit);
        let stays_fired = stays_fired || old.short.is_some();
        if !stays_fired {
            self.splits.reopen(id);
        }
        let vacancies = self.dirs.get_mut(&id).map(|dir| std::mem::take(&mut dir.vacancies));
        let misses =
            stays_fired || rule.is_some() && self.following.is(Since::FailuresOutlastFiles);
        let vacancies = vacancies.filter(|_| misses).unwrap_or_default();
        let work = crate::Work { missing: if misses { old.work.missing } else { 0 }, ..old.work };
        for (name, _) in entries.iter() {
            self.put(id, &name, None, output);
            output.changes.truncate(first_change);
        }
        if let Some(dir) = self.dirs.get_mut(&id) {
            self.content_bytes = self.content_bytes - dir.info.path.len() + path.len();
            let DirInfo { removed_at, made_at, maker, crossed_at, .. } = dir.info;
            let forgotten = dir.info.forgotten.and(Some(0));
            dir.info =
                DirInfo { removed_at, made_at, maker, crossed_at, forgotten, ..Dir::at(path).info };
            (dir.info.number, dir.info.times) = (number, old.times.clone());
            (dir.info.short, dir.vacancies) = (old.short.clone(), Default::default());
        }
        let (new, version) = (self.dir(id)?.info.clone(), output.version);
        self.owe_moved_dir(id, entries.is_empty(), version);
        for (name, entry) in entries.iter() {
            self.owe_link(&new, &name, &entry, version);
            let entry = moved(self.leaving(&old, &name, entry, version));
            let entry = self.arriving(id, &name, entry, version);
            self.put(id, &name, Some(entry), output);
            output.changes.truncate(first_change);
        }
        if let Some(dir) = self.dirs.get_mut(&id) {
            (dir.info.expected_files, dir.info.fired) = (expected_files, stays_fired);
            (dir.info.work, dir.vacancies) = (work, vacancies);
        }
        self.publish_whole(id, first_change, output);
        self.touched.push(id);
        Ok(())
    }

    pub(super) fn link(
        &mut self,
        dir: DirId,
        name: Name,
        meta: Meta,
        kind: Kind,
        maker: Option<Box<crate::Attempt>>,
        output: &mut Output,
    ) -> Answer {
        if self.vacancy(dir, &name, false)?.is_some() {
            return Err(Refusal::Exists);
        }
        self.date(dir, output);
        self.enter(
            dir,
            &name,
            Entry { inode: self.new_inode(output), version: 0, maker, store: None, meta, kind },
            output,
        )
    }

    /// Removes a file or link, or with `child` that directory's name.
    /// [`Outcome::Absent`] has the name's current generation, if nothing is kept of that.
    pub(super) fn unlink(
        &mut self,
        (dir, name): (DirId, Name),
        child: Option<DirId>,
        is_by_writer: bool,
        output: &mut Output,
    ) -> Answer {
        let entry = self.entry(dir, &name)?;
        check_kind(&entry, child)?;
        self.remove(dir, &name, is_by_writer, output);
        let gone = entry.file().map(|file| file.current.id).filter(|&id| {
            self.following.is(Since::RemovalsNameTheirFiles) && self.place(id).is_none()
        });
        Ok(gone.map_or(Outcome::Done, |id| Outcome::Absent(vec![id])))
    }

    pub(super) fn clear(&mut self, dir: DirId, output: &mut Output) -> Answer {
        let (entries, first_change) = (self.dir(dir)?.entries.clone(), output.changes.len());
        let (mut count, mut subdirs) = (0, Vec::new());
        for (name, entry) in entries.iter() {
            match entry.kind {
                Kind::Dir(child) if subdirs.len() < CLEARED_AT_ONCE => subdirs.push((name, child)),
                Kind::Dir(_) => {}
                _ if count == CLEARED_AT_ONCE => break,
                _ => {
                    self.remove(dir, &name, false, output);
                    output.changes.truncate(first_change);
                    count += 1;
                }
            }
        }
        if count > 0 {
            self.publish_whole(dir, first_change, output);
        }
        let subdirs = (count < CLEARED_AT_ONCE).then_some(subdirs);
        Ok(Outcome::Cleared { count: count as u64, subdirs })
    }

    pub(super) fn create(
        &mut self,
        sender: Incarnation,
        create: Create,
        output: &mut Output,
    ) -> Answer {
        let Create {
            dir,
            name,
            generation: id,
            shape,
            meta,
            over,
            moved_from,
            author,
            inode: chosen,
            basis,
        } = create;
        if id.home != sender {
            return Err(Refusal::Retired);
        }
        if id.shard() != self.id || self.places.contains(id) {
            return Err(Refusal::Invalid(
                "the generation's id is not a new one of this shard".into(),
            ));
        }
        if let Over::Behind(front) = over {
            let interim = Generation::growing(id, shape, author);
            return self.create_behind(dir, name, front, interim, output);
        }
        let old = self.vacancy(dir, &name, !self.is_readers_edit(dir, &name, author))?;
        let old = old.as_ref();
        let over = old
            .and_then(Entry::file)
            .filter(|_| !self.following.is(Since::RetriesSeeFailures))
            .map_or(over, |file| as_meant(over, author, file));
        let renamer = moved_from.and(Some(sender)).filter(|_| self.keeps_all());
        match (over, old) {
            (Over::Nothing, Some(_)) => return Err(Refusal::Exists),
            (_, Some(old)) => check_replaceable(old, renamer)?,
            (Over::Something, None) => return Err(Refusal::NotFound),
            (_, None) => {}
        }
        let old_file = old.and_then(Entry::file);
        if matches!(over, Over::Generation(copied) if old_file.is_none_or(|file| file.current.id != copied))
        {
            return Err(Refusal::Changed);
        }
        if let Some((seen, id)) = basis.twins.zip(moved_from.or(old_file.map(|it| it.current.id)))
            && let Some(changed) = self.generation(id).filter(|it| it.state.sum().is_some())
            && !changed.rare.twins.iter().all(|twin| seen.contains(twin))
        {
            return Err(Refusal::Changed);
        }
        let mut replaced = old.map(|old| self.kept_of(dir, &name, old)).unwrap_or_default();
        let author = author.filter(|&author| self.may_go_back(author, old, &mut replaced));
        let (inode, meta, kept) = match (moved_from, old.filter(|_| old_file.is_some())) {
            (Some(source), _) => {
                let (inode, meta, source) = self.take_source(source, dir, output)?;
                let is_named = self.keeps_all() || matches!(over, Over::Generation(_));
                let replaced = if is_named { replaced } else { Kept::default() };
                (inode, meta, self.keep_both(source, replaced, output))
            }
            (None, Some(old)) => {
                old_file.inspect(|it| self.rewrites.note(it.current.id, output.version));
                (old.inode, Meta { mode: old.meta.mode, ..meta }, replaced)
            }
            (None, None) => (self.new_inode(output), meta, Kept::default()),
        };
        if old_file.is_none() {
            self.date(dir, output);
        }
        self.note_creator(dir, sender.node());
        let (has_moved, start_bytes) = (moved_from.is_some(), basis.bytes);
        let file = kept.behind(Generation {
            rare: crate::SpecialCases { has_moved, start_bytes, ..Default::default() }.into(),
            dates: crate::Dates { replaces_removed: basis.replaces_removed, ..Default::default() },
            ..Generation::growing(id, shape, author)
        });
        let entry = Entry {
            inode: chosen.unwrap_or(inode),
            version: 0,
            maker: None,
            store: None,
            meta,
            kind: Kind::File(file),
        };
        self.enter(dir, &name, entry, output)
    }

    /// Takes a committed file from its name, for a copy that has yet to meet a new name's rule.
    /// Returns its inode and attributes, and what to keep until that copy commits.
    fn take_source(
        &mut self,
        id: GenId,
        to: DirId,
        output: &mut Output,
    ) -> Result<(u64, Meta, Kept), Refusal> {
        let (dir, name, entry) = self.place(id).ok_or(Refusal::Changed)?;
        (entry.file().map(|file| &file.current))
            .filter(|source| source.id == id && source.state.sum().is_some())
            .ok_or(Refusal::Changed)?;
        let mut entry = self.entry_leaving(dir, &name, entry, output.version);
        let mut kept = self.kept_of(dir, &name, &entry);
        self.date_renamed(&mut entry, output);
        if let Some(source) = &mut kept.previous {
            // It has not met the rule whose `save_to` would publish it.
            (source.read_by, source.saved) = (Vec::new(), true);
        }
        self.put(dir, &name, None, output);
        self.note_crossing(dir, to, output);
        Ok((entry.inode, entry.meta, kept))
    }

    /// A rename sets `ctime`, by which `tar -g` finds a new file under an old name. A condensed entry has none.
    fn date_renamed(&self, entry: &mut Entry, output: &Output) {
        if self.following.is(Since::RenamesAreTraced)
            && (!matches!(entry.kind, Kind::Dir(_))
                || self.following.is(Since::FolderRenamesAreDated))
            && !entry.is_condensed()
        {
            entry.meta.ctime_ns = output.at_ns.max(entry.meta.ctime_ns.saturating_add(1));
        }
    }

    /// See [`ShardOp::Link`].
    pub(super) fn note_link(
        &mut self,
        original: GenId,
        twin: GenId,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        let (.., entry) = self.place(original).ok_or(Refusal::Changed)?;
        entry.file().filter(|file| file.current.id == original).ok_or(Refusal::Changed)?;
        self.edit(original, output, |generation| generation.rare.twins.push(twin));
        Ok(())
    }

    /// Dates both ends of a rename. Lets whoever sees one know that its view of the other may be behind.
    pub(super) fn note_crossing(&mut self, from: DirId, to: DirId, output: &Output) {
        self.date(from, output);
        self.date(to, output);
        for id in [from, to]
            .into_iter()
            .filter(|_| from != to && self.following.is(Since::RenamesCrossShards))
        {
            if let Some(dir) = self.dirs.get_mut(&id) {
                dir.info.crossed_at = output.version;
            }
        }
    }

    pub(super) fn rename(
        &mut self,
        sender: Incarnation,
        rename: Rename,
        output: &mut Output,
    ) -> Answer {
        let Rename { from_dir, from, to_dir, to, no_replace, replaces_dir, shape, source, .. } =
            rename;
        if from_dir.shard() != to_dir.shard() {
            return Err(Refusal::CrossShard);
        }
        let mut entry = self.entry(from_dir, &from)?;
        let found = match entry.kind {
            Kind::Dir(dir) => RenameSource::Pinned(dir),
            _ => RenameSource::NoDir,
        };
        if source.is_some_and(|source| source != found) {
            return Err(Refusal::Changed);
        }
        if (from_dir, &from) == (to_dir, &to) {
            return if no_replace { Err(Refusal::Exists) } else { Ok(Outcome::Entry(entry)) };
        }
        let mut replaced = Kept::default();
        let is_checked = |file: &File| !self.is_readers_edit(to_dir, &to, file.current.author);
        let is_member = entry.file().is_some_and(is_checked) || entry.store.is_some();
        if let Some(old) = self.vacancy(to_dir, &to, is_member)? {
            replaced = self.kept_of(to_dir, &to, &old);
            if let Kind::File(file) = &mut entry.kind {
                let author = &mut file.current.author;
                author.take_if(|author| !self.may_go_back(*author, Some(&old), &mut replaced));
            }
            match (&entry.kind, &old.kind) {
                _ if no_replace => return Err(Refusal::Exists),
                (Kind::Dir(_), Kind::Dir(child)) if replaces_dir == Some(*child) => {}
                (Kind::Dir(_), Kind::Dir(_)) => return Err(Refusal::NotEmpty),
                (Kind::Dir(_), _) => return Err(Refusal::NotDir),
                _ => check_replaceable(&old, Some(sender))?,
            }
        }
        match &mut entry.kind {
            Kind::Dir(child) if from_dir != to_dir && self.leads_to(*child, to_dir) => {
                return Err(Refusal::Invalid("a directory cannot hold itself".into()));
            }
            Kind::File(File { current, .. }) if current.state == State::Growing => {
                if current.id.home != sender {
                    return Err(Refusal::Busy { home: current.id.home });
                }
                let copies = current.shape.copies;
                current.shape = shape.unwrap_or(current.shape);
                current.raise_copies(copies);
            }
            _ => {}
        }
        let mut entry = self.entry_leaving(from_dir, &from, entry, output.version);
        self.date_renamed(&mut entry, output);
        self.put(from_dir, &from, None, output);
        self.note_crossing(from_dir, to_dir, output);
        if let Some(file) = entry.file().filter(|file| file.current.state.sum().is_none()) {
            let (mut current, mut source) =
                (file.current.clone(), self.kept_of(from_dir, &from, &entry));
            self.leave_behind(&mut current, &mut source, &replaced, output);
            entry.kind = Kind::File(self.keep_both(source, replaced, output).behind(current));
        }
        if self.keeps_debts() && matches!(entry.kind, Kind::Symlink(_) | Kind::Pipe) {
            // A file that this replaces has no successor to be saved in its place.
            self.remove(to_dir, &to, false, output);
        }
        let entry = self.arriving(to_dir, &to, moved(entry), output.version);
        self.enter(to_dir, &to, entry, output)
    }

    pub(super) fn set_meta(
        &mut self,
        dir: DirId,
        name: Name,
        change: MetaChange,
        output: &mut Output,
    ) -> Answer {
        let mut entry = self.entry(dir, &name)?;
        let old = entry.meta;
        entry.meta = Meta {
            mode: entry.meta.with_permissions(change.mode).mode,
            atime_ns: change.atime_ns.unwrap_or(entry.meta.atime_ns),
            mtime_ns: change.mtime_ns.unwrap_or(entry.meta.mtime_ns),
            ctime_ns: change.ctime_ns,
        };
        if (old.mode, old.mtime_ns) != (entry.meta.mode, entry.meta.mtime_ns) {
            self.owe_again(&mut entry);
        }
        self.enter(dir, &name, entry, output)
    }

    pub(super) fn set_twin_meta(
        &mut self,
        id: GenId,
        change: MetaChange,
        output: &mut Output,
    ) -> Answer {
        match self.place(id).filter(|(.., it)| it.file().is_some_and(|it| it.current.id == id)) {
            Some((dir, name, _)) => self.set_meta(dir, name, change, output),
            None => Ok(Outcome::Done),
        }
    }

    /// Whether `wanted` is `top`, or below it within this shard. Two nodes that each moved a directory
    /// into the other's would cut both off from the top.
    fn leads_to(&self, top: DirId, wanted: DirId) -> bool {
        let (mut pending, mut seen) = (vec![top], std::collections::BTreeSet::from([top]));
        while let Some(dir) = pending.pop() {
            let entries =
                self.dirs.get(&dir).into_iter().flat_map(|dir| dir.entries.whole().values());
            pending.extend(entries.filter_map(|entry| match entry.kind {
                Kind::Dir(child) if seen.insert(child) => Some(child),
                _ => None,
            }));
        }
        seen.contains(&wanted)
    }

    /// Refuses a link or a folder that the readers of a fired directory would have listed. A folder is
    /// no part of a count of files, and one that the rules give to another step is that step's output.
    pub(super) fn check_unfired(&self, op: &ShardOp) -> Result<(), Refusal> {
        let (dir, name) = match op {
            ShardOp::LinkDir { dir, name, .. }
            | ShardOp::Symlink { dir, name, .. }
            | ShardOp::MakePipe { dir, name, .. }
            | ShardOp::Rename(Rename { to_dir: dir, to: name, .. }) => (dir, name),
            _ => return Ok(()),
        };
        let pipeline = &self.rules.pipeline;
        let dir = self.dirs.get(dir).filter(|dir| dir.info.store().is_none()).filter(|dir| {
            dir.fired_without(name)
                || dir.info.fired && !dir.entries.contains(name) && !dir.has_had(name)
        });
        let rule = dir.and_then(|dir| pipeline.dir_rule(&dir.info.path));
        let Some((dir, rule)) =
            dir.zip(rule).filter(|(dir, rule)| pipeline.counts(rule, &dir.info.path, name))
        else {
            return Ok(());
        };
        let (is_folder, by) = match op {
            ShardOp::Rename(rename) => match self.entry(rename.from_dir, &rename.from)?.kind {
                // It is late, and will be left out.
                Kind::File(_) if dir.info.short.is_some() => return Ok(()),
                Kind::Dir(top) if self.store_around(top).is_some() => return Ok(()),
                Kind::File(it) if self.is_readers_edit(rename.to_dir, name, it.current.author) => {
                    return Ok(());
                }
                kind => (matches!(kind, Kind::Dir(_)), rename.by.as_deref().copied()),
            },
            ShardOp::LinkDir { by, .. } => (true, *by),
            _ => (false, None),
        };
        let path = dir.info.path.join(name);
        let is_readers =
            |by: crate::Attempt| pipeline.lets_reader_add(&path, |step| by.is_of(step));
        let may_come = pipeline.admits_folder(rule, &path) || by.is_some_and(is_readers);
        if is_folder && may_come { Ok(()) } else { Err(Refusal::Fired) }
    }

    /// Whether a file of this `author` may come after its directory has fired. No reader has missed it.
    pub(super) fn is_readers_edit(&self, id: DirId, name: &Name, author: Option<Author>) -> bool {
        let (Some(dir), Some(Author::Task(task))) = (self.dirs.get(&id), author) else {
            return false;
        };
        dir.info.fired
            && self.following.is(Since::ReadersEditStores)
            && self
                .rules
                .pipeline
                .lets_reader_add(&dir.info.path.join(name), |step| task.is_of(step))
    }

    /// What is under a name that is about to be given to a file, or to something else.
    pub(super) fn vacancy(
        &self,
        id: DirId,
        name: &Name,
        for_file: bool,
    ) -> Result<Option<Entry>, Refusal> {
        if !name.is_file_name() {
            return Err(Refusal::Invalid(format!("{name:?} cannot be a file name")));
        }
        if self.is_leaving(id, name) {
            return Err(Refusal::Leaving);
        }
        self.check_thawed(id)?;
        let dir = self.dir(id)?;
        let old = dir.entries.get(name);
        let adds_file = for_file && old.as_ref().and_then(Entry::member).is_none();
        if adds_file
            && dir.info.fired
            && dir.info.store().is_none()
            && !dir.has_had(name)
            && dir.info.short.is_none()
            && Judged::new(&self.rules.pipeline, &self.following, &dir.info, name).is_member
        {
            return Err(Refusal::Fired);
        }
        Ok(old)
    }

    pub(super) fn enter(
        &mut self,
        dir: DirId,
        name: &Name,
        entry: Entry,
        output: &mut Output,
    ) -> Answer {
        self.replace(dir, name, Some(entry), output);
        self.entry(dir, name).map(Outcome::Entry)
    }

    pub(super) fn new_inode(&self, output: &Output) -> u64 {
        output.version << 16 | u64::from(self.id.0)
    }
}

/// Under a new name, a file has been neither read nor saved.
fn moved(mut entry: Entry) -> Entry {
    entry.store.iter_mut().for_each(|whole| whole.read_by.clear());
    if let Kind::File(file) = &mut entry.kind {
        file.current.read_by.clear();
        file.current.rare.has_moved = file.current.state.sum().is_none();
        (file.current.saved, file.current.number, file.current.rare.left_in) = (false, 0, 0);
    }
    entry
}

pub(super) fn check_kind(entry: &Entry, child: Option<DirId>) -> Result<(), Refusal> {
    match (&entry.kind, child) {
        (Kind::Dir(dir), Some(child)) if *dir != child => Err(Refusal::Changed),
        (Kind::Dir(_), None) => Err(Refusal::IsDir),
        (Kind::Dir(_), Some(_)) | (_, None) => Ok(()),
        (_, Some(_)) => Err(Refusal::NotDir),
    }
}

/// A growing file gives way only to a rename by its own home.
fn check_replaceable(old: &Entry, renamer: Option<Incarnation>) -> Result<(), Refusal> {
    match old.file().map(|file| &file.current) {
        Some(current) if current.state == State::Growing && Some(current.id.home) != renamer => {
            Err(Refusal::Busy { home: current.id.home })
        }
        Some(current) => {
            super::kept::check_repeatable(current).and_then(|()| check_kind(old, None))
        }
        None => check_kind(old, None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Create, DirId, GenId, Incarnation, Meta, Over, Refusal, Rename, ShardOp};
    use crate::{Following, NodeId, ShardId, Upkeep};

    const RULES: &str = "[[directories]]\npath = 'set'\nwriter = 'w'\ncommit = 'exit'";
    const SET: DirId = DirId { serial: 1 << 16, ..DirId::ROOT };

    fn apply(shard: &mut Shard, op: ShardOp) -> Result<(), Refusal> {
        shard.apply(Some(Incarnation::new(NodeId(0), 2)), op, &mut Output::default()).map(drop)
    }

    /// A directory that fires just before each of these requests is applied.
    fn late_names() -> (Shard, [ShardOp; 3]) {
        let (mut shard, meta) = (Shard::new(ShardId(0)), Meta::default());
        let rules =
            Following { version: 1, rules_version: 1, rules: RULES.into(), ..Default::default() };
        let link = |dir| ShardOp::Symlink { dir, name: "link".into(), meta, link: "x".into() };
        for op in [
            ShardOp::Upkeep(Upkeep::Follow(Box::new(rules))),
            ShardOp::MakeDir {
                dir: SET,
                path: "set".into(),
                made_at: 0,
                maker: None,
                is_held: false,
            },
            link(DirId::ROOT),
            ShardOp::Upkeep(Upkeep::Fire { dir: SET, rules_version: 1, path: None }),
        ] {
            apply(&mut shard, op).unwrap();
        }
        let folder = ShardOp::LinkDir {
            dir: SET,
            name: "sub".into(),
            meta,
            child: DirId { serial: 2 << 16, ..SET },
            by: None,
        };
        let rename = ShardOp::Rename(Rename::new((DirId::ROOT, "link"), (SET, "moved")));
        (shard, [folder, link(SET), rename])
    }

    #[test]
    fn the_log_refuses_a_link_or_folder_that_follows_the_firing() {
        let (mut shard, late) = late_names();
        for op in late {
            assert_eq!(apply(&mut shard, op), Err(Refusal::Fired));
        }
    }

    #[test]
    fn a_firing_that_was_proposed_for_another_path_does_nothing() {
        let (mut shard, dir) = (late_names().0, DirId { serial: 3 << 16, ..SET });
        apply(
            &mut shard,
            ShardOp::MakeDir { dir, path: "set".into(), made_at: 0, maker: None, is_held: false },
        )
        .unwrap();
        for (path, fires) in [("before", false), ("set", true)] {
            let fire = Upkeep::fire(dir, &path.into(), 1);
            apply(&mut shard, ShardOp::Upkeep(fire)).unwrap();
            assert_eq!(shard.dirs[&dir].info.fired, fires);
        }
    }

    #[test]
    fn of_a_link_and_a_change_that_have_not_seen_each_other_the_later_is_refused() {
        let id = |nth: u64| GenId { home: Incarnation::new(NodeId(0), 2), serial: nth << 16 };
        let create = |nth, twins| {
            let basis = crate::Basis { bytes: 0, twins: Some(twins), replaces_removed: false };
            ShardOp::Create(Create {
                basis,
                ..Create::new(DirId::ROOT, "f".into(), id(nth), Over::Anything)
            })
        };
        let commit = |nth| {
            let (sum, second) = (crate::Sum { bytes: 0, crc: 0 }, Incarnation::new(NodeId(1), 2));
            ShardOp::Commit {
                generation: id(nth),
                sum,
                second,
                third: None,
                mtime_ns: None,
                made_from: Vec::new(),
                passage: None,
            }
        };
        let link = || ShardOp::Link { original: id(1), twin: id(9) };
        let shard = &mut Shard::new(ShardId(0));
        for op in [create(1, vec![]), commit(1), link()] {
            apply(shard, op).unwrap();
        }
        assert_eq!(apply(shard, create(2, vec![])), Err(Refusal::Changed));
        for change in [create(2, vec![id(9)]), commit(2)] {
            apply(shard, change).unwrap();
            assert_eq!(apply(shard, link()), Err(Refusal::Changed));
        }
    }

    #[test]
    fn an_older_log_keeps_the_links_and_folders_that_it_let_in() {
        let (mut shard, late) = late_names();
        for (op, position_in_format_2) in late.iter().zip([2, 5, 10]) {
            let mut logged = postcard::to_stdvec(op).unwrap();
            logged[0] = position_in_format_2;
            apply(&mut shard, weir_proto::encoding::load(&logged).unwrap()).unwrap();
        }
        assert_eq!(shard.dirs[&SET].entries.iter().count(), 3);
    }
}
