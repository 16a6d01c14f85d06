//! What a shard owes to `save_to` beside copies of files: links, empty folders, names to take back,
//! and folders that may be a new version of a saved one.
//!
//! An errand is in the shard whose entry gave rise to it, or in the [`ERRANDS_SHARD`](super::ERRANDS_SHARD)
//! if a task did.

use std::collections::BTreeMap;
use weir_proto::shard_types::{Action, Errand, ErrandId, FolderReview, NewFolder};

use serde::{Deserialize, Serialize};
use weir_rules::Pipeline;

use super::{Dir, Shard};
use crate::{Attempt, DirId, DirInfo, Entry, Incarnation, Kind, Name, Refusal};
use weir_proto::shard_types::Since;

/// How many errands a log of edition 1 could hold.
const MOST_IN_EDITION_1: usize = 1 << 16;
/// About what an errand takes in memory.
const ERRAND_BYTES: usize = 320;

/// By the version that logged each, and its place in that request.
#[derive(Default, Serialize, Deserialize)]
pub struct Errands(pub(super) BTreeMap<ErrandId, Errand>);

fn link_errand(info: &DirInfo, name: &Name, entry: &Entry, at: u64) -> Option<Errand> {
    let Kind::Symlink(link) = &entry.kind else { return None };
    let action = Action::MakeLink { target: link.target.clone() };
    let errand = Errand::new(info.path.join(name), info.next_number(), action);
    Some(Errand { unless_running: link.maker.map(|maker| maker.number), at: Some(at), ..errand })
}

fn folder_errand(Dir { info, entries, .. }: &Dir) -> Option<Errand> {
    let errand = Errand::new(info.path.clone(), info.number, Action::MakeFolder);
    let unless_running = info.maker.map(|maker| maker.number);
    entries.is_empty().then_some(Errand { unless_running, ..errand })
}

impl Errands {
    pub fn heap_bytes(&self) -> usize {
        self.0.len() * ERRAND_BYTES
    }

    /// As logs of edition 1 did it.
    pub fn add(&mut self, errands: Vec<Errand>, version: u64) -> Result<(), Refusal> {
        if self.0.len() >= MOST_IN_EDITION_1 {
            return Err(Refusal::Invalid("too many names are waiting to be saved".into()));
        }
        self.0.extend((0..).map(|nth| (version, nth)).zip(errands));
        Ok(())
    }

    pub fn done(&mut self, ids: &[ErrandId]) {
        ids.iter().for_each(|id| drop(self.0.remove(id)));
    }
}

impl Shard {
    /// Does nothing if no rule saves its path.
    pub(super) fn add_errand(&mut self, errand: Errand, version: u64) {
        let save_to = errand.target(&self.rules.pipeline, &self.following);
        let Some(save_to) = save_to.filter(|_| self.keeps_debts()).map(str::to_owned) else {
            return;
        };
        let last = self.errands.0.last_key_value().filter(|(id, _)| id.0 == version);
        let id = (version, last.map_or(0, |(id, _)| id.1 + 1));
        self.errands.0.insert(id, Errand { save_to, ..errand });
    }

    /// Owes a link that has come to a path by other means than its making.
    pub(super) fn owe_link(&mut self, info: &DirInfo, name: &Name, entry: &Entry, version: u64) {
        if let Some(errand) = link_errand(info, name, entry, version) {
            self.add_errand(errand, version);
        }
    }

    /// Likewise for a directory, if it is empty.
    pub(super) fn owe_folder(&mut self, id: DirId, version: u64) {
        if let Some(errand) = self.dirs.get(&id).and_then(folder_errand) {
            self.add_errand(errand, version);
        }
    }

    /// Owes a link, or with none an empty directory, that an earlier release did not save. Before edition 4,
    /// even if its maker had failed.
    pub(super) fn owe_inherited(&mut self, id: DirId, link: Option<(&Name, &Entry)>, version: u64) {
        let Some(dir) = self.dirs.get(&id) else { return };
        let (errand, maker) = match link {
            Some((name, entry @ Entry { kind: Kind::Symlink(link), .. })) => {
                (link_errand(&dir.info, name, entry, version), link.maker)
            }
            Some(_) => return,
            None => (folder_errand(dir), dir.info.maker),
        };
        if let Some(errand) = errand {
            let unless_failed = maker.filter(|_| self.following.is(Since::FailedMakersAreNotSaved));
            self.add_errand(Errand { unless_failed, ..errand }, version);
        }
    }

    /// The errands for the links and empty folders that `last` and the earlier attempts of its task have made.
    pub(super) fn left_by(&self, last: Attempt) -> Vec<Errand> {
        let folders =
            self.dirs.values().filter(|it| it.info.maker.is_some_and(|it| it.key == last.key));
        let first = (last.key, DirId { maker: Incarnation(0), serial: 0 }, Name::default());
        let links = self.index.links.range(first..).take_while(|link| link.0 == last.key);
        let links = links.filter_map(|(_, dir, name)| {
            let entry = self.entry(*dir, name).ok()?;
            link_errand(&self.dir(*dir).ok()?.info, name, &entry, entry.version)
        });
        let is_due = |it: &Errand| {
            it.unless_running <= Some(last.number) && self.save_to(&it.path).is_some()
        };
        folders.filter_map(folder_errand).chain(links).filter(is_due).collect()
    }

    /// One link or empty folder under a saved name for each attempt that has made such, with that attempt in
    /// [`Errand::unless_failed`].
    pub(super) fn leaf_makers(&self) -> Vec<Errand> {
        let folders =
            self.dirs.values().filter_map(|it| Some((it.info.maker?, folder_errand(it)?)));
        let links = self.index.links.iter().filter_map(|(_, dir, name)| {
            let entry = self.entry(*dir, name).ok()?;
            let Kind::Symlink(link) = &entry.kind else { return None };
            Some((link.maker?, link_errand(&self.dir(*dir).ok()?.info, name, &entry, 0)?))
        });
        let saved = folders.chain(links).filter(|(_, it)| self.save_to(&it.path).is_some());
        let each = saved.map(|(by, it)| (by.number, Errand { unless_failed: Some(by), ..it }));
        BTreeMap::from_iter(each).into_values().collect()
    }

    /// Follows a directory's move to another path.
    pub(super) fn owe_moved_dir(&mut self, id: DirId, is_empty: bool, version: u64) {
        let Ok(DirInfo { path, number, maker, .. }) = self.dir(id).map(|dir| dir.info.clone())
        else {
            return;
        };
        let seen = FolderReview { is_moving: true, ..FolderReview::default() };
        let folder = NewFolder { maker, seen, ..NewFolder::default() };
        self.add_errand(Errand::new(path, number, Action::NewFolder(folder)), version);
        if is_empty {
            self.owe_folder(id, version);
        }
    }

    /// Follows new rules that send a directory to another folder. Its number is the least, since what
    /// was made in it while no rule saved it has none.
    pub(super) fn owe_resent_dir(&mut self, id: DirId, info: &DirInfo, version: u64) {
        let folder = NewFolder { maker: info.maker, is_resent: true, ..NewFolder::default() };
        self.add_errand(Errand::new(info.path.clone(), 0, Action::NewFolder(folder)), version);
        self.owe_folder(id, version);
    }

    /// Sends each errand to the folder that these rules give its path, or drops it.
    pub(super) fn redirect_errands(&mut self, rules: &Pipeline) {
        let (earlier, following) = (&mut self.saving.earlier, &self.following);
        self.errands.0.retain(|id, errand| {
            let save_to = errand.target(rules, following);
            if save_to != Some(&errand.save_to) {
                earlier.remove(id);
                errand.save_to = save_to.unwrap_or_default().to_owned();
                if let Action::NewFolder(folder) = &mut errand.action {
                    folder.seen = FolderReview { is_moving: true, ..FolderReview::default() };
                }
            }
            save_to.is_some()
        });
    }
}
