//! How editions 0 and 1 saved files, and what a shard owes as it leaves them.

use crate::shard::Shard;
use crate::{DirId, Entry, File, Kind, Name, State};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

impl Shard {
    /// A deleted file was kept under its path.
    pub(in crate::shard) fn remove_in_edition_1(
        &mut self,
        dir: DirId,
        name: &Name,
        is_by_writer: bool,
        output: &mut Output,
    ) {
        let entry =
            self.entry(dir, name).ok().filter(|_| self.following.is(Since::DeletedFilesAreSaved));
        let owed = entry.and_then(|entry| {
            let mut generations = entry.generations().skip(is_by_writer.into());
            let owed = generations.find(|it| !it.is_lost() && self.debt_of(it.id).is_some())?;
            Some((self.path_of(owed.id)?, owed.clone(), entry.clone()))
        });
        let Some((path, owed, entry)) = owed.filter(|_| !self.is_leaving(dir, name)) else {
            return self.replace(dir, name, None, output);
        };
        // The first step releases the other generation, if there is one.
        let kept = Entry { kind: Kind::File(File { current: owed, previous: None }), ..entry };
        self.replace(dir, name, Some(kept.clone()), output);
        self.put(dir, name, None, output);
        let nameless = self.make_nameless();
        self.replace(nameless, &path, Some(kept), output);
    }

    /// In edition 1, a commit dropped the deleted file that was kept under its path.
    pub(in crate::shard) fn supersede(&mut self, dir: DirId, name: &Name, output: &mut Output) {
        let nameless = self.nameless();
        if !self.keeps_debts()
            && self.dirs.get(&nameless).is_some_and(|dir| !dir.entries.is_empty())
            && let Ok(Entry { kind: Kind::File(file), .. }) = self.entry(dir, name)
            && matches!(file.current.state, State::Committed(_))
            && let Some(path) = self.path_of(file.current.id)
            && self.entry(nameless, &path).is_ok()
        {
            self.replace(nameless, &path, None, output);
        }
    }

    /// Before edition 2, nothing was saved by the rule of a folder above it. Such files are owed once the
    /// index is rebuilt, but links and empty folders need errands.
    pub(in crate::shard) fn leave_edition_1(&mut self, from: u32, version: u64) {
        if from >= 2 || self.following.edition < 3 {
            return;
        }
        let rules = self.rules.pipeline.clone();
        let has_no_rule = |path: &Name| rules.file_rule(path).is_none();
        for id in Vec::from_iter(self.dirs.keys().copied()) {
            let (info, entries) = (self.dirs[&id].info.clone(), self.dirs[&id].entries.clone());
            if !info.exists || !rules.saves_within(&info.path) {
                continue;
            }
            if has_no_rule(&info.path) {
                self.owe_inherited(id, None, version);
            }
            for (name, entry) in entries.iter() {
                if has_no_rule(&info.path.join(&name)) {
                    self.owe_inherited(id, Some((&name, &entry)), version);
                }
            }
        }
    }
}
