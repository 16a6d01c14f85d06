//! What is still owed to `save_to` beside the files that have names.
//!
//! A committed file that is deleted before it is saved moves to a directory that no name leads to,
//! under its whole path. So it is repaired, claimed and saved like any other, and goes once saved.
//!
//! Links, empty folders and changes to what has been saved are *errands*. One shard holds them all,
//! since a folder's files may be in any, and its leader runs them in order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::output::Output;
use crate::{DirId, Entry, File, GenId, Incarnation, Kind, Name, Outcome, Refusal, ShardId, State};

/// The shard that holds the errands.
pub const ERRANDS_SHARD: ShardId = ShardId(0);
const MAX_ERRANDS: usize = 1 << 16;
const MAX_LISTED: usize = 1 << 15;
/// How many errands are given out at a time.
const BATCH: usize = 256;

/// Something to do at `path` in a `save_to` folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errand {
    pub path: Name,
    pub save_to: String,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    MakeFolder,
    MakeLink {
        target: Name,
    },
    /// Removes the copy of a file that its writer has deleted or renamed, if that is what is there.
    WithdrawFile {
        bytes: u64,
        mtime_ns: i64,
    },
    /// Likewise, if it is empty.
    WithdrawFolder,
    WithdrawLink {
        target: Name,
    },
    /// One task has made this folder afresh, so an earlier version of it is set aside.
    ReplaceFolder {
        /// What is there is an earlier version if it has one of these paths. The empty one is itself.
        if_it_has: Vec<Name>,
        /// The files of earlier versions that are to be saved first, in order.
        earlier: Vec<GenId>,
        /// Names the place where it is set aside. It is the same in all errands for one new version.
        at_ns: i64,
        /// What the new version may have had saved already.
        stays: Vec<Name>,
        /// One file is no new version of a folder. So only its namesake is set aside, and the rest
        /// follows if a second file comes.
        is_alone: bool,
    },
}

/// By the version that logged each, and its place in that request.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Errands(BTreeMap<ErrandId, Errand>);

pub type ErrandId = (u64, u32);

/// What a shard has yet to save at or below a path.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsaved {
    /// The first many.
    pub files: Vec<(GenId, Name)>,
    /// Errands, and renames that may bring more.
    pub others: u64,
    /// A file whose holders were lost before they had saved it.
    pub lost: Option<Name>,
}

impl Errands {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn add(&mut self, errands: Vec<Errand>, version: u64) -> Result<(), Refusal> {
        if self.0.len() >= MAX_ERRANDS {
            return Err(Refusal::Invalid(format!("{MAX_ERRANDS} names are waiting to be saved")));
        }
        self.0.extend((0..).map(|nth| (version, nth)).zip(errands));
        Ok(())
    }

    pub fn done(&mut self, ids: &[ErrandId]) {
        ids.iter().for_each(|id| drop(self.0.remove(id)));
    }

    /// The first few for each `save_to` folder, so that one which is out of reach delays no other.
    pub fn next(&self) -> Outcome {
        let mut counts = BTreeMap::<&str, usize>::new();
        let next = self.0.iter().filter(|(_, errand)| {
            let count = counts.entry(&errand.save_to).or_default();
            *count += 1;
            *count <= BATCH
        });
        Outcome::Errands(next.map(|(&id, errand)| (id, errand.clone())).collect())
    }

    /// Whether a file may be saved at `path` now, or must wait for an errand.
    pub fn allow(&self, path: &Name, id: GenId) -> bool {
        let mut covering = self.0.values().filter(|errand| path.is_within(&errand.path));
        let first = covering.find(|errand| errand.action != Action::MakeFolder);
        first.is_none_or(|errand| match &errand.action {
            Action::ReplaceFolder { earlier, .. } => earlier.binary_search(&id).is_ok(),
            _ => false,
        })
    }
}

impl Shard {
    /// The directory of the files without a name, which is made if need be.
    pub(super) fn make_nameless(&mut self) -> DirId {
        self.dirs.entry(self.nameless()).or_default();
        self.nameless()
    }

    fn nameless(&self) -> DirId {
        DirId { maker: Incarnation(0), serial: 1 << 16 | u64::from(self.id.0) }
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
        let entry = self.entry(dir, name).ok().filter(|_| self.following.edition > 0);
        let owed = entry.and_then(|entry| {
            let mut generations = entry.generations().skip(is_by_writer.into());
            let owed = generations.find(|it| self.index.unsaved.contains(&it.id))?.clone();
            Some((self.path_of(owed.id)?, owed, entry.clone()))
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

    /// Drops a deleted file that has been saved, or that no rule asks to be saved any more.
    pub(super) fn drop_if_settled(&mut self, path: &Name, output: &mut Output) {
        let is_owed = |entry: &Entry| {
            entry.file().is_some_and(|file| !file.current.saved)
                && self.rules.pipeline.file_rule(path).is_some_and(|rule| rule.save_to.is_some())
        };
        if self.entry(self.nameless(), path).is_ok_and(|entry| !is_owed(&entry)) {
            self.replace(self.nameless(), path, None, output);
        }
    }

    pub(super) fn drop_all_settled(&mut self, output: &mut Output) {
        let entries = self.dirs.get(&self.nameless()).map(|dir| dir.entries.clone());
        for (path, _) in entries.iter().flat_map(|entries| entries.iter()) {
            self.drop_if_settled(&path, output);
        }
    }

    /// A deleted file must not be saved over one that has since been committed at its path.
    pub(super) fn supersede(&mut self, dir: DirId, name: &Name, output: &mut Output) {
        let nameless = self.nameless();
        if self.dirs.get(&nameless).is_some_and(|dir| !dir.entries.is_empty())
            && let Ok(Entry { kind: Kind::File(file), .. }) = self.entry(dir, name)
            && matches!(file.current.state, State::Committed(_))
            && let Some(path) = self.path_of(file.current.id)
            && self.entry(nameless, &path).is_ok()
        {
            self.replace(nameless, &path, None, output);
        }
    }

    pub fn unsaved(&self, top: &Name) -> Unsaved {
        let within = |&id: &GenId| Some((id, self.path_of(id).filter(|path| path.is_within(top))?));
        let errands = self.errands.0.values().filter(|errand| errand.path.is_within(top));
        let mut deleted =
            self.dirs.get(&self.nameless()).into_iter().flat_map(|it| it.entries.iter());
        let is_lost = |entry: &Entry| entry.generations().any(crate::Generation::is_lost);
        let is_owed = |(id, path): &(GenId, Name)| {
            self.generation(*id).is_some_and(|generation| !generation.saved)
                && self.rules.pipeline.file_rule(path).is_some_and(|rule| rule.save_to.is_some())
        };
        let named = self.index.lost.iter().filter_map(within).find(is_owed).map(|it| it.1);
        Unsaved {
            files: self.index.unsaved.iter().filter_map(within).take(MAX_LISTED).collect(),
            others: (errands.count() + self.moves.open.len() + self.transfers.open_count()) as u64,
            lost: deleted
                .find(|(path, it)| path.is_within(top) && is_lost(it))
                .map(|it| it.0)
                .or(named),
        }
    }
}
