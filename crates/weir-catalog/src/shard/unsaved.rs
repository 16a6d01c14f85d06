//! The files that a shard owes to `save_to`, with or without holders, through renames and deletions.
//!
//! A generation that leaves a saved path before it is saved remembers that path, unless its new name
//! is saved too. If it loses its name it moves to a directory that no name leads to. There it is
//! repaired and claimed like any other, and it goes once saved.

use std::num::NonZeroI64;

use weir_rules::Pipeline;

use super::Shard;
use super::index::{Debt, Judged};
use crate::{
    DirId, DirInfo, Entry, File, Fingerprint, GenId, Generation, Incarnation, Kind, Name, OwedAt,
    State,
};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;
use weir_proto::shard_types::folder_key;

impl Shard {
    /// Before edition 2, holders saved their own files, and one without holders was not owed.
    pub(super) fn keeps_debts(&self) -> bool {
        self.following.is(Since::ShardsKeepDebts)
    }

    pub(super) fn save_to(&self, path: &[u8]) -> Option<&str> {
        self.rules.pipeline.save_to(path).filter(|_| self.keeps_debts())
    }

    pub(super) fn saves_within(&self, path: &[u8]) -> bool {
        self.keeps_debts() && self.rules.pipeline.saves_within(path)
    }

    /// The directory of the files without a name, which is made if need be.
    pub(super) fn make_nameless(&mut self) -> DirId {
        self.dirs.entry(self.nameless()).or_default();
        self.nameless()
    }

    pub(super) fn nameless(&self) -> DirId {
        DirId { maker: Incarnation(0), serial: 1 << 16 | u64::from(self.id.0) }
    }

    /// What is owed of the generation `id`, with its directory and entry.
    pub(super) fn debt_of(&self, id: GenId) -> Option<(DirId, Entry, Debt<'_>)> {
        let (dir, name, entry) = self.place(id)?;
        let info = &self.dir(dir).ok()?.info;
        let judged = Judged::new(&self.rules.pipeline, &self.following, info, &name);
        let debt = judged.debt(entry.generation(id)?)?;
        Some((dir, entry, debt))
    }

    /// An entry that is about to leave its name. What is owed of it remembers that path, as does a
    /// freed file, whose copy is there.
    pub(super) fn leaving(&self, from: &DirInfo, name: &Name, mut entry: Entry, at: u64) -> Entry {
        let path = from.path.join(name);
        let rule = self
            .rules
            .pipeline
            .file_rule(&path)
            .filter(|_| self.following.is(Since::RenamesAreTraced));
        if from.exists && rule.is_some_and(|it| !it.readers.is_empty()) && !entry.is_condensed() {
            each_generation(&mut entry, |generation| generation.leave(&path));
        }
        if let Some(save_to) = self.save_to(&path).filter(|_| from.exists) {
            // Another file's copy may have that size, which is all that is known of it.
            let is_unknown = entry.is_condensed()
                && entry.uncopied().is_some()
                && !entry.was_saved_to(save_to)
                && entry.file().is_some_and(|file| file.current.fingerprint.is_none());
            each_generation(&mut entry, |generation| {
                let number = match generation.state {
                    State::Committed(_) if !generation.saved => from.number.max(generation.number),
                    State::Freed(_) if !is_unknown => from.next_number(),
                    _ => return,
                };
                let owed_at =
                    OwedAt { path: path.clone(), number, left_at: at, is_overtaken: false };
                generation.rare.owed_at.get_or_insert(owed_at.into());
            });
        }
        entry
    }

    /// As [`Self::leaving`], for the entry that is under a name.
    pub(super) fn entry_leaving(&self, dir: DirId, name: &Name, entry: Entry, at: u64) -> Entry {
        match self.dir(dir) {
            Ok(from) => self.leaving(&from.info, name, entry, at),
            Err(_) => entry,
        }
    }

    /// An entry that a rename is about to give this name.
    pub(super) fn arriving(&mut self, dir: DirId, name: &Name, mut entry: Entry, at: u64) -> Entry {
        let was_saved = entry.is_condensed() && !self.follows_freed_copies();
        let likeness = entry.likeness();
        let (Kind::File(File { current, .. }), Ok(to)) = (&mut entry.kind, self.dir(dir)) else {
            return entry;
        };
        let is_saved_here = self.save_to(&to.info.path.join(name)).is_some();
        if !matches!(current.state, State::Freed(_)) {
            current.rare.owed_at.take_if(|_| is_saved_here);
        } else if let Some(errand) =
            likeness.and_then(|it| self.freed_arrival((&to.info, name), dir, (current, it), at))
        {
            self.add_errand(errand, at);
        }
        current.saved |= was_saved;
        if is_saved_here || current.rare.owed_at.is_some() {
            self.saving.arrived_at = at;
        }
        entry
    }

    /// Removes a name. What is committed under it and not saved yet is kept until it is, unless it is
    /// the current generation and its own writer removes it.
    pub(super) fn remove(
        &mut self,
        dir: DirId,
        name: &Name,
        is_by_writer: bool,
        output: &mut Output,
    ) {
        self.date(dir, output);
        if !self.keeps_debts() {
            return self.remove_in_edition_1(dir, name, is_by_writer, output);
        }
        if let Ok(entry) = self.entry(dir, name) {
            let mut left = self.entry_leaving(dir, name, entry.clone(), output.version);
            if let Kind::File(File { current, .. }) = &mut left.kind
                && (is_by_writer || matches!(current.state, State::Freed(_)))
            {
                current.rare.owed_at = None;
            }
            if left != entry {
                self.put(dir, name, Some(left), output);
            }
        }
        self.replace(dir, name, None, output);
    }

    /// Keeps a generation of `entry` that has just lost its name, if it is [spared](super::spared), in a store's last
    /// version, or owed under a path that it has left. Says whether it did.
    pub(super) fn keep_nameless(
        &mut self,
        (dir, name): (DirId, &Name),
        entry: &Entry,
        gone: &Generation,
        output: &mut Output,
    ) -> bool {
        if dir == self.nameless() || !matches!(gone.state, State::Committed(_)) {
            return false;
        }
        let maker = entry.maker.clone().filter(|by| gone.is_result_before(**by));
        let path = match (&gone.rare.owed_at, self.dir(dir)) {
            (_, Ok(dir)) if maker.is_some() || self.stores.holds(gone.id) => {
                dir.info.path.join(name)
            }
            (Some(it), _) if self.save_to(&it.path).is_some() => it.path.clone(),
            _ => return false,
        };
        let name = [&path[..], suffix(gone.id).as_bytes()].concat();
        let meta = gone.rare.former.as_ref().map_or(entry.meta, |former| former.meta);
        let mut current = Generation { saved: true, ..gone.clone() };
        (current.rare.brought, current.rare.former) = Default::default();
        let kind = Kind::File(File { current, previous: None });
        let nameless = self.make_nameless();
        self.put(
            nameless,
            &name[..].into(),
            Some(Entry { kind, meta, maker, ..entry.clone() }),
            output,
        );
        true
    }

    /// Strikes off what is owed of a generation. One without a name then goes, unless it is spared.
    pub(super) fn settle(&mut self, id: GenId, copy: Option<Fingerprint>, output: &mut Output) {
        let Some((dir, name, entry)) = self.place(id) else { return };
        self.edit(id, output, |generation| {
            generation.saved |= generation.rare.owed_at.take().is_none();
            generation.fingerprint = copy.or(generation.fingerprint);
            generation.dates.follows_ns.take_if(|_| copy.is_some());
        });
        if dir == self.nameless() && entry.maker.is_none() && !self.stores.holds(id) {
            self.replace(dir, &name, None, output);
        }
    }

    /// The [`Dates::follows_ns`](crate::Dates::follows_ns) of a generation of `entry` that commits.
    pub(super) fn followed_ns(&self, entry: &Entry) -> Option<NonZeroI64> {
        let previous = entry.file()?.previous.as_ref()?;
        let is_needed = self.following.is(Since::RewritesRecallCopies)
            && !self.rules.pipeline.targets().is_empty();
        let own_ns = previous.rare.former.as_ref().filter(|_| is_needed)?.meta.mtime_ns;
        let own_ns = previous.fingerprint.map_or(own_ns, |copy| copy.mtime_ns);
        previous.dates.follows_ns.or(NonZeroI64::new(own_ns))
    }

    /// A file whose mode or time has changed is owed again.
    pub(super) fn owe_again(&self, entry: &mut Entry) {
        if let Kind::File(File { current, .. }) = &mut entry.kind
            && matches!(current.state, State::Committed(_))
            && self.keeps_debts()
        {
            current.saved = false;
        }
    }

    /// Follows a change of rules. What they send to another folder is owed there.
    pub(super) fn follow_targets(&mut self, old: &Pipeline, output: &mut Output) {
        let new = self.rules.pipeline.clone();
        self.saving.targets.retain(|save_to, _| new.targets().contains(&save_to[..]));
        if !self.keeps_debts() || saves_alike(old, &new) {
            return self.drop_all_settled(output);
        }
        self.reindex();
        self.drop_all_settled(output);
        self.redirect_errands(&new);
        self.thin_new_targets(old, &new, output.version);
        // All that a folder has there is owed with it, since an earlier version may be set aside.
        let is_sent_anew = |path: &Name| {
            new.save_to(path).is_some_and(|now| {
                let mut folders = path.ancestors();
                folders.any(|it| {
                    let was_separate = old.saving_rule(it).is_some_and(|rule| rule.separate);
                    new.save_to(it) == Some(now) && old.save_to(it) != Some(now)
                        || was_separate && new.product_saved_to(it) == Some(now)
                })
            })
        };
        for id in Vec::from_iter(self.dirs.keys().copied()) {
            let (info, entries) = (self.dirs[&id].info.clone(), self.dirs[&id].entries.clone());
            if !info.exists || !new.saves_within(&info.path) {
                continue;
            }
            let is_resent_tree = self.following.is(Since::TreesHaveProducts)
                && new.save_to(&info.path).is_none()
                && new
                    .product_saved_to(&info.path)
                    .is_some_and(|now| old.product_saved_to(&info.path) != Some(now));
            if is_sent_anew(&info.path) || is_resent_tree {
                self.owe_resent_dir(id, &info, output.version);
            }
            let first_change = output.changes.len();
            let mut has_changed = false;
            for (name, mut entry) in entries.iter() {
                if !is_sent_anew(&info.path.join(&name)) {
                    continue;
                }
                self.owe_link(&info, &name, &entry, output.version);
                let follows = self.follows_freed_copies();
                if (follows || !entry.is_condensed())
                    && let Kind::File(File { current, .. }) = &mut entry.kind
                    && current.saved
                    && !self.is_leaving(id, &name)
                {
                    if follows && matches!(current.state, State::Freed(_)) {
                        let left_in = old.save_to(&info.path.join(&name)).map_or(0, folder_key);
                        (current.saved, current.rare.left_in) = (false, left_in);
                    }
                    self.owe_again(&mut entry);
                    self.put(id, &name, Some(entry), output);
                    output.changes.truncate(first_change);
                    has_changed = true;
                }
            }
            if has_changed {
                self.publish_whole(id, first_change, output);
            }
        }
    }

    /// Drops the deleted files that no rule asks to be saved any more.
    fn drop_all_settled(&mut self, output: &mut Output) {
        let entries = self.dirs.get(&self.nameless()).map(|dir| dir.entries.clone());
        for (name, _) in entries.iter().flat_map(|entries| entries.iter()) {
            self.drop_if_settled(&name, output);
        }
    }

    pub(super) fn drop_if_settled(&mut self, name: &Name, output: &mut Output) {
        if let Ok(entry) = self.entry(self.nameless(), name)
            && entry.maker.is_none()
            && entry.file().is_none_or(|file| !self.stores.holds(file.current.id))
            && entry.file().is_none_or(|file| self.debt_of(file.current.id).is_none())
        {
            self.replace(self.nameless(), name, None, output);
        }
    }
}

/// What follows its path in the name of a file that has lost that.
pub(super) fn suffix(id: GenId) -> String {
    format!(" (deleted, {id})")
}

pub(super) fn former_path(nameless: &Name, id: GenId) -> Option<Name> {
    nameless.strip_suffix(suffix(id).as_bytes()).map(Name::from)
}

/// Whether every path is saved in the same way under both.
fn saves_alike(one: &Pipeline, other: &Pipeline) -> bool {
    let [one, other] = [one, other].map(|pipeline| {
        let rules = pipeline.files.iter().filter(|_| !pipeline.targets().is_empty());
        Vec::from_iter(rules.map(|rule| (&rule.path, &rule.save_to, rule.separate)))
    });
    one == other
}

pub(super) fn each_generation(entry: &mut Entry, mut change: impl FnMut(&mut Generation)) {
    if let Kind::File(File { current, previous }) = &mut entry.kind {
        change(current);
        previous.as_deref_mut().into_iter().chain(&mut current.rare.brought).for_each(change);
    }
}
